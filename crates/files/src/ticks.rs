//! The order of changes. Calendars cannot order two that are one message apart. The length of a file can.
//!
//! ```text
//! claims/clock             its length is the time, since writing never shortens it
//! claims/owners-9f/1f3a    a link to the number of the rank that *owns* a file or a name, having been first to change it
//! ```
//!
//! A rank reads the time before a change and after it. So one that was finished after another was announced never has
//! an earlier time, and that alone keeps a successor from doing harm.
//!
//! It would halt without need if a change that was finished before had the same time. So a rank advances the clock before and
//! after it changes what it does not own. Of any two ranks one does, and ranks that keep to their own files write nothing in common.

use super::claims::{Action, Claim, Kept, Key, Log, key};
use crate::session::Session;
use regrow_undo::identity::true_size_where;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;

pub type Tick = u64;

const MOST_REMEMBERED: usize = 256;
/// The clock's bytes are given back whenever it has gained so many.
const HOLE: u64 = 1 << 20;
const FAN: u32 = 16;
/// A synced write takes about as long as so many readings.
const LOOKS_FOR_A_WRITE: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// It made the file at this time, and has no link yet. Any other rank advances the clock before it first changes that.
    Creator(Tick),
    /// With the time of its latest change.
    Owner(Tick),
    Guest,
}

#[derive(Default)]
pub struct Ticks {
    /// The clock is known to have come this far.
    pub latest: Option<Tick>,
    /// How much the rank's log has grown since it came there.
    logged: usize,
    standings: BTreeMap<Key, Standing>,
}

/// A name is owned in one directory, and a file as a whole.
fn subject(claim: &Claim) -> Key {
    match claim.action {
        Action::MakeName | Action::RemoveName => key(&(claim.key, claim.range.start)),
        _ => claim.key,
    }
}

/// When many ranks need a later time at once, one write serves them all. A file server makes writes to one file wait for each
/// other, and readings not. So at most [`FAN`] ranks write at once, and the others first look whether somebody has.
fn looks_before_advancing(rank: u32, ranks: u32) -> u32 {
    let levels = ranks.saturating_sub(1).checked_ilog(FAN).unwrap_or(0);
    LOOKS_FOR_A_WRITE * levels.saturating_sub(rank.trailing_zeros() / FAN.ilog2())
}

impl Ticks {
    pub fn note_created(&mut self, file: Key, at: Tick) {
        self.standings.insert(file, Standing::Creator(at));
    }

    /// It has a clock and links of its own.
    pub fn enter_leg(&mut self) {
        self.standings.retain(|_, it| std::mem::replace(it, Standing::Creator(Tick::MAX)) != Standing::Guest);
    }

    pub fn note_logged(&mut self, len: usize) {
        self.logged += len;
    }

    fn set(&mut self, tick: Tick) -> Tick {
        if self.latest.replace(tick) != Some(tick) {
            self.logged = 0;
        }
        tick
    }
}

impl Log {
    pub(super) fn tick(&mut self) -> Result<Tick> {
        let tick = self.with_file(Kept::Clock, |log, file| {
            // A reading from a descriptor that cannot advance the clock must not be carried over to one that can.
            rustix::io::write(file, &[])?;
            let tick = true_size_where(file, log.is_remote && !log.has_true_sizes)?;
            // A neighbour may have yet to sync its advance, and a time that has been read must not be lost with the machine.
            if log.is_remote && log.ticks.latest != Some(tick) {
                rustix::fs::fdatasync(file)?;
            }
            Ok(tick)
        })?;
        Ok(self.ticks.set(tick))
    }

    pub(super) fn latest_tick(&mut self) -> Result<Tick> {
        self.ticks.latest.map_or_else(|| self.tick(), Ok)
    }

    /// Returns a time that is later than the latest reading.
    pub(super) fn advance(&mut self) -> Result<Tick> {
        let tick = self.latest_tick()?;
        for _ in 0..looks_before_advancing(self.rank, self.ranks) {
            if self.tick()? > tick {
                return self.latest_tick();
            }
        }
        self.with_file(Kept::Clock, |log, file| {
            rustix::fs::seek(file, SeekFrom::Start(tick))?;
            log.write(file, &[0])?;
            if tick % HOLE == HOLE - 1 {
                let _ = rustix::fs::fallocate(
                    file,
                    FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                    0,
                    tick,
                );
            }
            Ok(())
        })?;
        Ok(self.ticks.set(tick + 1))
    }

    /// The time of a change that has just been finished.
    pub(super) fn tick_after(&mut self, claims: &[Claim]) -> Result<Tick> {
        let tick = self.tick()?;
        // A successor reads each log back to an earlier time, so there must soon be one. The first ranks see to that for all.
        let mut advances = self.ticks.logged > 1024 * (6 + self.rank.min(8) as usize);
        for subject in claims.iter().map(subject) {
            let standing = match self.ticks.standings.get(&subject) {
                Some(&Standing::Creator(at)) if at == tick => continue,
                Some(Standing::Creator(_)) => self.take(subject, tick),
                Some(Standing::Owner(_)) => Standing::Owner(tick),
                _ => Standing::Guest,
            };
            self.ticks.standings.entry(subject).and_modify(|it| *it = standing);
            advances |= standing == Standing::Guest;
        }
        if advances { self.advance().map(|_| tick) } else { Ok(tick) }
    }

    /// Whether the rank can announce a change to these without advancing the clock.
    fn owns(&mut self, claims: &[Claim]) -> bool {
        self.forget_standings();
        let mut owns_all = true;
        for claim in claims {
            let subject = subject(claim);
            let before = self.ticks.standings.get(&subject).copied();
            if matches!(before, None | Some(Standing::Creator(_))) {
                let standing = self.take(subject, 0);
                self.ticks.standings.insert(subject, standing);
            }
            // A file's creator makes its first change without a link.
            let may_follow_creator = before.is_none() && claim.key == subject;
            owns_all &= self.ticks.standings[&subject] != Standing::Guest && !may_follow_creator;
        }
        owns_all
    }

    /// The job's id keeps a link out of the directory of another job, should that have taken this one's place.
    fn link_name(subject: Key) -> String {
        format!("owners-{:x}/{subject:x}", regrow_shm::Board::inherited().map_or(0, |board| board.job_id()))
    }

    /// After any error the rank is a guest, which is always right.
    fn take(&self, subject: Key, tick: Tick) -> Standing {
        let (path, rank) = (self.path(Log::link_name(subject).as_bytes()), self.rank.to_string());
        let link = || rustix::fs::symlink(&rank, &path[..]);
        let is_own = match link() {
            Err(Errno::NOENT) => {
                self.open(Log::link_name(0).as_bytes(), OFlags::empty()).and_then(|_| link()).is_ok()
            }
            Err(_) => {
                rustix::fs::readlink(&path[..], Vec::new()).is_ok_and(|it| it.as_bytes() == rank.as_bytes())
            }
            Ok(()) => true,
        };
        if is_own { Standing::Owner(tick) } else { Standing::Guest }
    }

    /// A link can go once the clock has passed its owner's changes.
    fn forget_standings(&mut self) {
        if self.ticks.standings.len() < MOST_REMEMBERED {
            return;
        }
        for (subject, standing) in std::mem::take(&mut self.ticks.standings) {
            match standing {
                Standing::Owner(tick) if Some(tick) >= self.ticks.latest => {
                    _ = self.ticks.standings.insert(subject, standing)
                }
                Standing::Owner(_) => _ = rustix::fs::unlink(self.path(Log::link_name(subject).as_bytes())),
                _ => {}
            }
        }
    }
}

impl Session<'_> {
    pub(super) fn read_tick(&mut self) -> Tick {
        self.in_job_directory(Log::tick)
    }

    /// A time that is later than that of every change so far.
    pub(super) fn new_tick(&mut self) -> Tick {
        self.in_job_directory(|log| log.tick().and_then(|_| log.advance()))
    }

    /// Follows a reading, before a change to `claims`. Gives a later time, unless other ranks' changes to those have earlier ones.
    pub(super) fn tick_as_guest(&mut self, claims: &[Claim]) -> Option<Tick> {
        (!self.files.claims.owns(claims)).then(|| self.in_job_directory(Log::advance))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::ffi::OsStrExt;

    fn logs(home: &tempfile::TempDir) -> [Log; 3] {
        [0, 1, 2].map(|rank| {
            let mut log = Log::new((rank, 3));
            log.directory = home.path().as_os_str().as_bytes().to_vec();
            log
        })
    }

    /// When the change was announced, and when it was finished.
    fn change(log: &mut Log, name: Key) -> (Tick, Tick) {
        let (claims, now) = ([Claim::whole(name, Action::MakeName)], log.tick().unwrap());
        (if log.owns(&claims) { now } else { log.advance().unwrap() }, log.tick_after(&claims).unwrap())
    }

    #[test]
    fn ranks_that_keep_to_their_own_names_leave_the_clock_alone() {
        let home = tempfile::tempdir().unwrap();
        let mut logs = logs(&home);
        assert!((0..30).all(|turn| change(&mut logs[turn % 3], 1 + turn as u64 % 6) == (0, 0)));
    }

    #[test]
    fn a_change_is_announced_later_than_any_other_rank_has_finished_with_that_name_however_many_are_forgotten()
     {
        let home = tempfile::tempdir().unwrap();
        let (mut logs, mut ends) = (logs(&home), BTreeMap::new());
        for turn in 0..20_000 {
            let [rank, name, is_stray] = [3, 2000, 8].map(|limit| key(&(turn, limit)) % limit);
            let rank = if is_stray == 0 { rank } else { name % 3 };
            let (announced, finished) = change(&mut logs[rank as usize], 1 + name);
            assert!((0..3).all(|other| other == rank || ends.get(&(name, other)) < Some(&announced)));
            ends.insert((name, rank), finished);
        }
        assert!(home.path().join("owners-0").read_dir().unwrap().count() <= 3 * MOST_REMEMBERED + 1);
    }
}
