//! Whole jobs, with real processes, sockets and files. They are one executable so that they can share out the cores.

mod archives;
mod batch;
mod children;
mod clocks;
mod coast;
mod commands;
mod drain;
mod endings;
mod faults;
mod files;
mod forecasts;
mod install;
mod kill;
mod limits;
mod models;
mod mpi;
mod output;
mod patterns;
mod promises;
mod recovery;
mod scripts;
mod sender_log;
mod ssh;
mod toolchains;
mod undoing;
mod watching;
