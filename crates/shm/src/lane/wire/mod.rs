//! The ways by which the frames of a lane leave a rank.

pub mod ring;
pub mod tcp;
