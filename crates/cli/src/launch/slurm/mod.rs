//! Running inside a Slurm allocation.
//!
//! Slurm owns the daemons, as the tasks of one job step, and the daemons own the ranks. Only Slurm's
//! commands are used, never its library, whose interface changes with each release.

mod allocation;
mod borrowing;
mod commands;
mod no_kill;
mod nodes;
mod reboots;
mod standby_launcher;
mod step_log;
mod task;

pub use allocation::Allocation;
pub use borrowing::Borrower;
pub use reboots::watch_for_reboots;
pub use step_log::{NO_LOG, StepLog};
pub use task::Task;
