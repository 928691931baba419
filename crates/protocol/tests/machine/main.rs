//! Stories about one machine, for safeguards that the simulator's seeds reach too rarely, or that hide behind others.

mod lone;
mod recovery;
mod replica;
mod saving;
mod storing;
