//! Checks the archives that the job keeps, so that one that is damaged is replaced while the job can still write another.
//!
//! The machines that host ranks share the parts out, and together read no more than [`RATE`] from the file server.

use crate::blocking::Blocking;
use crate::member::Member;
use regrow_job::JobDir;
use regrow_protocol::roster::{Archived, Proposal, Step};
use regrow_protocol::{MachineId, Rank};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

/// In bytes a second, for the whole job.
const RATE: f64 = (16 << 20) as f64;
/// Opening a part counts as reading this much.
const LEAST_READ: usize = 1 << 20;
/// The most passes from one archive to the next.
const PASSES: u32 = 4;
/// The least and the most time from the start of one pass to that of the next, if it is over by then.
const PERIOD: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(3600)];
/// How soon it lets go of an archive that is no longer kept.
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Scrubber<'a> {
    pub job: &'a JobDir,
    pub member: &'a Member,
    pub me: MachineId,
    pub _blocking: &'a Blocking,
}

impl Scrubber<'_> {
    /// Returns when the job ends.
    pub fn run(&self) {
        let every = self.job.description().archive_every;
        let period = every.map_or(PERIOD[1], |every| (every / PASSES).clamp(PERIOD[0], PERIOD[1]));
        let mut began = Instant::now();
        while self.rest_until(began + period, None).is_ok() {
            began = Instant::now();
            let roster = self.member.view().roster;
            let Some(place) = roster.hosts.iter().position(|&host| host == self.me) else { continue };
            for archived in roster.archives.kept.iter().rev() {
                self.check(archived, place, roster.hosts.len());
            }
        }
    }

    fn check(&self, &Archived { number, .. }: &Archived, place: usize, hosts: usize) {
        let archive = self.job.kept_archive(number);
        let pace = |bytes: usize| {
            let rest = Duration::from_secs_f64((bytes.max(LEAST_READ) * hosts) as f64 / RATE);
            self.rest_until(Instant::now() + rest, Some(number))
        };
        let mut share = (place as Rank..self.job.description().ranks).step_by(hosts);
        let index = if place == 0 { archive.index().map(drop) } else { Ok(()) };
        let Err(finding) = index.and_then(|()| share.try_for_each(|rank| archive.check_part(rank, pace)))
        else {
            return;
        };
        match finding.kind() {
            ErrorKind::InvalidData => _ = archive.mark_damaged(&finding.to_string()),
            // Perhaps only this machine cannot see it, so a resume is left to judge for itself.
            ErrorKind::NotFound => {}
            _ => return tracing::debug!("did not check archive {number}: {finding}"),
        }
        self.member.propose(Proposal::Archive(Step::Damaged { number, reason: finding.to_string() }));
    }

    /// Fails once the job has ended, or no longer keeps the `archive`.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn rest_until(&self, end: Instant, archive: Option<u64>) -> io::Result<()> {
        loop {
            let roster = self.member.view().roster;
            if roster.end.is_some() || archive.is_some_and(|number| !roster.archives.keeps(number)) {
                return Err(io::Error::other("it is no longer wanted"));
            }
            let Some(left) = end.checked_duration_since(Instant::now()) else { return Ok(()) };
            std::thread::sleep(left.min(LOOK_EVERY));
        }
    }
}
