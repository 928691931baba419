//! Checks what this machine's ranks keep in `JOB/reads`. A rank whose piece has gone bad takes a checkpoint, after
//! which no replay needs that.

use crate::blocking::{Blocking, Pending};
use crate::daemon_state::DaemonState;
use regrow_protocol::machine::Machine;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{IncarnationId, Time};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// In bytes a second, for the whole job.
const RATE: f64 = (16 << 20) as f64;
/// Listing the directory counts as reading this much.
const LISTING: usize = 1 << 20;
const LEAST_REST: Duration = Duration::from_secs(5);

type Damaged = BTreeSet<(IncarnationId, PathBuf)>;

#[derive(Default)]
pub struct KeptReads {
    pass: Option<Pending<Damaged>>,
    due: Time,
    known: Damaged,
}

impl KeptReads {
    pub fn tick(&mut self, machine: &mut Machine, state: &DaemonState, now: Time) {
        let hosts = state.roster.hosts.len();
        let time_for = move |bytes: usize| Duration::from_secs_f64((bytes * hosts) as f64 / RATE);
        if let Some(outcome) = self.pass.as_ref().and_then(Pending::poll) {
            (self.pass, self.due) = (None, now + time_for(LISTING).max(LEAST_REST));
            let damaged = outcome.unwrap_or_default();
            for &(incarnation_id, _) in damaged.difference(&self.known) {
                let text =
                    "takes a checkpoint, since a copy of what it has read is damaged in JOB/reads".into();
                state.member.propose(Proposal::Warn { incarnation_id, text });
            }
            damaged.iter().for_each(|&(of, _)| machine.bring_checkpoint_forward(of));
            self.known = damaged;
        } else if self.pass.is_none() && now >= self.due && !state.rank_processes.is_empty() {
            let (reads, leg) = (state.job.path().join(regrow_undo::READS), state.job.leg());
            let ranks = Vec::from_iter(state.rank_processes.values().map(|it| it.incarnation_id));
            let pass = move |blocking: &Blocking| check(&reads, leg, &ranks, time_for, blocking);
            self.pass = Some(state.workers.run("reads-scrub", pass));
        }
    }
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn check(
    reads: &Path,
    leg: u32,
    ranks: &[IncarnationId],
    time_for: impl Fn(usize) -> Duration,
    _: &Blocking,
) -> io::Result<Damaged> {
    let mut damaged = Damaged::new();
    for holder in regrow_nfs::read_dir(reads)?.flatten() {
        let name = holder.file_name().to_string_lossy().into_owned();
        let Some(&of) = ranks.iter().find(|of| name.starts_with(&format!("{leg}.{}.", of.rank))) else {
            continue;
        };
        // Its rank may release any of them meanwhile.
        for piece in regrow_nfs::read_dir(holder.path()).into_iter().flatten().flatten() {
            let Ok(digest) = u128::from_str_radix(&piece.file_name().to_string_lossy(), 16) else { continue };
            let Ok(bytes) = regrow_nfs::read(piece.path()) else { continue };
            if xxhash_rust::xxh3::xxh3_128(&bytes) != digest {
                // Or the next rank to read the same bytes would rely on it too.
                let _ = std::fs::remove_file(reads.join(piece.file_name()));
                damaged.insert((of, piece.path()));
            }
            std::thread::sleep(time_for(bytes.len()));
        }
    }
    Ok(damaged)
}
