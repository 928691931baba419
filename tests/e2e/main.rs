//! Whole jobs, with real processes, sockets and files. They are one executable so that they can share out the cores.

mod coast;
mod commands;
mod endings;
mod faults;
mod install;
mod models;
mod mpi;
mod output;
mod promises;
mod recovery;
mod sender_log;
mod toolchains;
