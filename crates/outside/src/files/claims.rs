//! Whose change was it? A rank that fails in the middle of an append, or of making or removing a name, looks
//! to see whether that happened. But another rank may have done the very same.
//!
//! So every rank writes down each such change before it makes it, and again with its outcome, in a file of
//! its own in the job directory. Only a successor that is in doubt ever reads those.

use crate::Session;
use regrow_shm::Board;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

/// Every entry is padded to this length, so that a file can be read from its end.
const ENTRY: usize = 64;
/// A file of this size makes way for a new one, and the one before it is dropped.
const FULL: u64 = 4 << 20;
/// How far the calendars of two computers may differ.
const SKEW: Duration = Duration::from_secs(5);
/// How long another rank is given to finish the change that it is making.
const PATIENCE: (u32, Duration) = (40, Duration::from_millis(50));

/// A digest of an absolute path.
pub type Key = u32;

pub fn key(path: &[u8]) -> Key {
    crc32fast::hash(path)
}

/// The machine's own calendar, which ranks on different machines can compare.
pub fn now() -> Duration {
    clock_gettime(ClockId::Realtime).try_into().unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Until it is made, `start` is only the least that it can be.
    Append { file: Key, start: u64, len: u64, digest: u32 },
    /// A rename does both.
    Name { removed: Option<Key>, made: Option<Key> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Begun,
    Made,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub change: Change,
    pub stage: Stage,
    time: Duration,
}

impl Claim {
    pub fn new(change: Change, stage: Stage) -> Claim {
        Claim { change, stage, time: now() }
    }
}

pub struct Claims {
    rank: u32,
    ranks: u32,
    spans_hosts: bool,
}

impl Claims {
    pub fn new((rank, ranks): (u32, u32)) -> Claims {
        Claims { rank, ranks, spans_hosts: false }
    }

    fn path(&self, rank: u32, suffix: &str) -> Vec<u8> {
        let directory = Board::inherited().map(|board| board.claims()).unwrap_or_default();
        [&directory[..], format!("/{rank}{suffix}").as_bytes()].concat()
    }

    fn open(&self) -> rustix::io::Result<OwnedFd> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::CLOEXEC;
        let (path, mode) = (self.path(self.rank, ""), Mode::RUSR | Mode::WUSR);
        rustix::fs::open(&path[..], flags, mode).or_else(|_| {
            let _ = rustix::fs::mkdir(super::parent(&path), Mode::RWXU);
            rustix::fs::open(&path[..], flags, mode)
        })
    }

    /// Lets others see that they share the directory with this rank, even if it never claims anything.
    pub fn begin(&mut self, spans_hosts: bool) {
        self.spans_hosts = spans_hosts;
        if spans_hosts {
            let _ = self.open();
        }
    }

    fn write(&self, claim: Claim) -> rustix::io::Result<()> {
        let (file, mut entry) = (self.open()?, [0; ENTRY]);
        postcard::to_slice(&claim, &mut entry).expect("an entry has room");
        if rustix::io::write(&file, &entry)? != ENTRY {
            return Err(Errno::NOSPC);
        }
        if claim.stage == Stage::Begun && super::attaching::own_host(file.as_fd()).is_none() {
            rustix::fs::fdatasync(&file)?;
        }
        if claim.stage != Stage::Begun && rustix::fs::tell(&file)? >= FULL {
            rustix::fs::rename(self.path(self.rank, ""), self.path(self.rank, ".old"))?;
            self.open()?;
        }
        Ok(())
    }

    /// What other ranks have done since `since`, or may be doing. `None` if that cannot be known.
    fn of_others(&self, since: Duration, is_shared: bool) -> Option<Vec<Claim>> {
        let since = since.saturating_sub(if self.spans_hosts { SKEW } else { Duration::ZERO });
        let mut all = Vec::new();
        for rank in (0..self.ranks).filter(|&rank| rank != self.rank) {
            let (mut entries, mut is_whole) = (Vec::new(), false);
            for suffix in ["", ".old"] {
                is_whole = match rustix::fs::open(self.path(rank, suffix), OFlags::CLOEXEC, Mode::empty()) {
                    // That rank has a copy of the job directory, and may yet share the file.
                    Err(Errno::NOENT) if suffix.is_empty() && self.spans_hosts && is_shared => return None,
                    Err(Errno::NOENT) => !suffix.is_empty(),
                    file => read_back(&file.ok()?, since, &mut entries)?,
                };
                if is_whole {
                    break;
                }
            }
            all.extend(outcomes(is_whole.then_some(entries)?, since));
        }
        Some(all)
    }
}

/// Adds entries, latest first, up to the first one before `since`. Says whether there was such a one.
fn read_back(file: &OwnedFd, since: Duration, entries: &mut Vec<Claim>) -> Option<bool> {
    let mut block = vec![0; 256 * ENTRY];
    let mut end = rustix::fs::fstat(file).ok()?.st_size as usize / ENTRY * ENTRY;
    while end > 0 {
        let len = end.min(block.len());
        end -= len;
        rustix::io::pread(file, &mut block[..len], end as u64).ok().filter(|&read| read == len)?;
        for entry in block[..len].rchunks(ENTRY) {
            let claim: Claim = postcard::from_bytes(entry).ok()?;
            entries.push(claim);
            if claim.time < since {
                return Some(true);
            }
        }
    }
    Some(false)
}

/// Of one rank's entries, latest first: the changes that it has made since `since`, and one that it is making.
/// Whoever finds one of its own unfinished either finishes it or halts, so only the latest can be.
fn outcomes(entries: Vec<Claim>, since: Duration) -> impl Iterator<Item = Claim> {
    entries.into_iter().enumerate().filter_map(move |(index, claim)| match claim.stage {
        Stage::Begun => (index == 0).then_some(claim),
        Stage::Made => (claim.time >= since).then_some(claim),
        Stage::Failed => None,
    })
}

impl Session<'_> {
    pub(super) fn claim(&mut self, change: Change, stage: Stage) {
        let claims = &self.outside.files.claims;
        if claims.ranks > 1
            && let Err(errno) = claims.write(Claim::new(change, stage))
        {
            self.recorder.halt(format!("it cannot write to the job directory: {errno}"));
        }
    }

    /// Settles a doubt about a change that was announced at `since`. `look` examines the file, and `judge`
    /// weighs that against the claims of other ranks, which are read after it. `None` if it never can.
    pub(super) fn weigh_claims<S, T>(
        &mut self,
        since: Duration,
        is_shared: bool,
        mut look: impl FnMut(&mut Self) -> S,
        judge: impl Fn(S, &[Claim]) -> Option<T>,
    ) -> Option<T> {
        // Until then, the earlier incarnation may still be about to make it.
        self.recorder.await_lease();
        (0..PATIENCE.0).find_map(|attempt| {
            if attempt > 0 {
                let _ = rustix::thread::nanosleep(&PATIENCE.1.try_into().expect("it is short"));
            }
            let seen = look(self);
            judge(seen, &self.outside.files.claims.of_others(since, is_shared)?)
        })
    }
}
