//! One module for each subcommand of `regrow`, and for the other names that it answers to.

pub mod archive;
pub mod attach;
pub mod bundle;
pub mod compiler;
pub mod demo;
pub mod doctor;
pub mod drain;
pub mod events;
pub mod init;
pub mod join;
pub mod kill;
pub mod manual;
pub mod mpiexec;
pub mod node;
mod node_log;
mod node_restart;
pub mod replay;
pub mod report;
pub mod resume;
pub mod run;
pub mod slurm_task;
pub mod status;
pub mod stop;
pub mod sweeper;
pub mod targets;
pub mod top;
pub mod waits;
