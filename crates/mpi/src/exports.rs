//! The entry points of MPICH's ABI and their twins for others, which are generated from `table/calls.txt`.

#![allow(non_snake_case, non_upper_case_globals, unused, clippy::all, clippy::undocumented_unsafe_blocks)]

use crate::abi::foreign::{Family, arguments, statuses};
use crate::abi::*;
use crate::comm::Comm;
use crate::datatype::Datatype;
use crate::error::handler::Errhandler;
use crate::error::{Error, Owner};
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;
use crate::io::{File, Reading, Writing};
use crate::op::Op;
use crate::point::probe::Message;
use crate::request::Request;
use crate::window::Win;

/// No session is ever made.
enum Session {}

include!(concat!(env!("OUT_DIR"), "/exports.rs"));
