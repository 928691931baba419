//! Stories about one machine, for safeguards that the simulator's seeds reach too rarely, or that hide behind others.

mod archiving;
mod backlogs;
mod captures;
mod carrying;
mod checkpoint_replicator;
mod cuts;
mod diverging;
mod endings;
mod gathers;
mod hosting;
mod lanes;
mod leaning;
mod leases;
mod lone;
mod moving;
mod receipt_replicator;
mod receiving;
mod recovery;
mod replica;
mod restarts;
mod sending;
mod shares;
mod sweeps;
