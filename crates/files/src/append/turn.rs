//! An NFS client sends an append as a write at the end that it knows, so only those of one machine are kept apart.
//! But a recovery parts neighbours. So ranks that append to one file take *turns*, by the job directory.
//!
//! ```text
//! claims/appends-9f/1f3a         the first rank that appended to that file, and one more byte once another wants to
//! claims/appends-9f/1f3a.turn    a hard link to the token of the rank whose turn it is
//! claims/appender-7-2/token      a symbolic link that says 7
//! ```
//!
//! The first rank needs no turn while it is alone. A turn outlasts a failure, so nobody else appends where a lost machine's
//! bytes may yet land. It is taken from and given back to the incarnation's own directory. A successor removes that, and
//! so a late call for either does nothing.

use super::others::Waiter;
use crate::claims::{Claim, Key, Log, Stage, key};
use crate::session::Session;
use regrow_shm::clock;
use regrow_sys::paths::parent;
use regrow_sys::process::sleep;
use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::time::Duration;

/// The first and the longest pause between two tries.
const PAUSES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(256));
const MOST_REMEMBERED: usize = 256;
/// The length of a list that has only its first rank.
const ALONE: usize = size_of::<u32>();

/// What one incarnation has learnt. To forget any of it is safe.
#[derive(Default)]
pub struct Appenders {
    learnt_by: Key,
    /// Whether others append to each file too.
    is_shared: BTreeMap<Key, bool>,
}

impl Appenders {
    pub fn is_shared(&self, file: Key) -> bool {
        self.is_shared[&file]
    }
}

fn list_name(file: Key) -> String {
    format!("appends-{:x}/{file:x}", file as u8)
}

/// Between two tries.
#[derive(Default)]
pub struct Pause(Duration);

impl Pause {
    pub fn sleep(&mut self) {
        self.0 = (2 * self.0).clamp(PAUSES.0, PAUSES.1);
        sleep(self.0 * (4 + clock().subsec_micros() % 4) / 8);
    }
}

pub fn unless(expected: Errno, result: Result<()>) -> Result<()> {
    result.or_else(|errno| if errno == expected { Ok(()) } else { Err(errno) })
}

impl Log {
    /// Returns the rank that was first, unless that has yet to say so, and will then see this one.
    fn join_appenders(&self, file: Key) -> Result<Option<u32>> {
        let open = |flags| {
            let list = self.open_despite_umask(list_name(file).as_bytes(), OFlags::RDWR | flags)?;
            regrow_nfs::bypass_cache(list.as_fd()).map(|_| list)
        };
        let (list, bytes, at) = match open(OFlags::CREATE | OFlags::EXCL) {
            Err(Errno::EXIST) => (open(OFlags::empty())?, vec![1], ALONE),
            list => (list?, (self.rank + 1).to_le_bytes().to_vec(), 0),
        };
        rustix::io::pwrite(&list, &bytes, at as u64)?;
        fs::fdatasync(&list)?;
        let mut first = [0; ALONE];
        rustix::io::pread(&list, &mut first, 0)?;
        Ok(u32::from_le_bytes(first).checked_sub(1))
    }

    /// Joins them. Returns the rank that may have begun an append without a turn.
    pub(super) fn other_first_appender(&self, file: Key) -> Result<Option<u32>> {
        match self.read(list_name(file).as_bytes(), u64::MAX) {
            Ok(Some((list, _))) if list == (self.rank + 1).to_le_bytes() => Ok(None),
            _ => Ok(self.join_appenders(file)?.filter(|&first| first != self.rank)),
        }
    }

    fn has_other_appenders(&self, file: Key) -> Result<bool> {
        let path = self.path(list_name(file).as_bytes());
        fs::statx(CWD, path, fs::AtFlags::STATX_FORCE_SYNC, fs::StatxFlags::SIZE)
            .map(|it| it.stx_size > ALONE as u64)
    }

    pub(super) fn turn_path(&self, file: Key) -> Vec<u8> {
        self.path(format!("{}.turn", list_name(file)).as_bytes())
    }

    fn appenders_path(&self, incarnation: u32, name: &str) -> Vec<u8> {
        self.path(format!("appender-{}-{incarnation}/{name}", self.rank).as_bytes())
    }

    /// It is empty if there is none.
    pub(super) fn holder_of_turn(&self, file: Key) -> Result<String> {
        match fs::readlink(self.turn_path(file), Vec::new()) {
            Err(Errno::NOENT | Errno::STALE) => Ok(String::new()),
            holder => Ok(holder?.to_string_lossy().into()),
        }
    }

    /// The same for a caller that has not just been refused.
    pub(super) fn holder_of_turn_now(&self, file: Key) -> Result<String> {
        regrow_nfs::refresh_at(CWD, parent(&self.turn_path(file)))?;
        self.holder_of_turn(file)
    }

    fn has_turn(&self, file: Key) -> Result<bool> {
        Ok(self.holder_of_turn(file)? == self.rank.to_string())
    }

    /// For a script or a child. This may be a second try.
    pub(super) fn end_turn_of(&self, holder: &str, file: Key) -> Result<()> {
        let is_held = self.holder_of_turn(file)? == holder;
        if is_held { unless(Errno::NOENT, fs::unlink(self.turn_path(file))) } else { Ok(()) }
    }

    /// A client asks its server about a name that is to be made, so what follows a refusal is not stale.
    fn try_for_turn(&self, file: Key) -> Result<bool> {
        let own = |name| self.appenders_path(self.incarnation, name);
        match fs::link(own("token"), self.turn_path(file)) {
            Err(Errno::EXIST) => self.has_turn(file),
            // A successor may have removed it, so the next try needs a lease.
            Err(Errno::NOENT) => {
                crate::require_own_directory()?;
                unless(Errno::EXIST, fs::mkdir(own(""), Mode::RWXU))?;
                fs::chmod(own(""), Mode::RWXU)?;
                unless(Errno::EXIST, fs::symlink(self.rank.to_string(), own("token"))).map(|()| false)
            }
            linked => linked.map(|()| true),
        }
    }

    fn end_turn(&self, file: Key) -> Result<()> {
        let spent = self.appenders_path(self.incarnation, "spent");
        // This may be a second try.
        if self.has_turn(file)? {
            fs::rename(self.turn_path(file), &spent[..])?;
        }
        unless(Errno::NOENT, fs::unlink(spent))
    }

    fn remove_earlier_tokens(&self) -> Result<()> {
        for incarnation in 0..self.incarnation {
            let path = |name| self.appenders_path(incarnation, name);
            for path in ["token", "spent"].map(path) {
                unless(Errno::NOENT, regrow_nfs::refresh_at(CWD, &path).and_then(|()| fs::unlink(path)))?;
            }
            match fs::rmdir(path("")) {
                Err(Errno::NOTEMPTY) => return self.remove_earlier_tokens(),
                removed => unless(Errno::NOENT, removed)?,
            }
        }
        Ok(())
    }
}

impl Session<'_> {
    fn poll_job_directory(&mut self, mut is_done: impl FnMut(&Log) -> Result<bool>) {
        let mut pause = Pause::default();
        // A rank that has been replaced gets no further lease.
        self.recorder.await_lease();
        while !self.in_job_directory(|log| is_done(log)) {
            pause.sleep();
            self.recorder.await_lease();
        }
    }

    fn await_turn(&mut self, file: Key) {
        let mut waiter = Waiter::default();
        self.poll_job_directory(|log| {
            Ok(log.try_for_turn(file)? || waiter.end_if_abandoned(log, file).map(|()| false)?)
        });
    }

    /// Live, before an append. It has been announced, so a successor will come here too, and is then `in_doubt`.
    pub(super) fn take_turn_to_append(&mut self, claim: &Claim, in_doubt: bool) {
        let (file, files) = (claim.key, &mut self.files);
        let learnt_by = key(&(&files.claims.directory, files.claims.incarnation));
        if files.appenders.learnt_by != learnt_by || files.appenders.is_shared.len() > MOST_REMEMBERED {
            files.appenders = Appenders { learnt_by, ..Appenders::default() };
        }
        if in_doubt {
            self.in_job_directory(|log| log.remove_earlier_tokens());
        }
        if !self.files.appenders.is_shared.contains_key(&file) {
            if let Some(other) = self.in_job_directory(|log| log.other_first_appender(file)) {
                // That one may have begun an append without a turn. Its successor may need the turn of this one's predecessor.
                let look = |log: &Log| {
                    let found = log.unended_append(other, file)?;
                    Ok(found.filter(|it| it.0 == Stage::Begun || !in_doubt).map(|it| it.1))
                };
                let begun = self.in_job_directory(|log| look(log));
                self.poll_job_directory(|log| Ok(begun.is_none() || look(log)? != begun));
            }
            let is_shared = self.in_job_directory(|log| log.has_other_appenders(file));
            self.files.appenders.is_shared.insert(file, is_shared);
        }
        if self.files.appenders.is_shared(file) {
            self.await_turn(file);
        }
    }

    /// The append has been claimed as begun. Of this rank and one that is joining, at least one sees the other.
    pub(super) fn confirm_turn(&mut self, claim: &Claim) -> bool {
        let file = claim.key;
        if self.files.appenders.is_shared(file) || !self.in_job_directory(|log| log.has_other_appenders(file))
        {
            return true;
        }
        self.claim(Stage::Doubted, vec![claim.clone()], None);
        self.files.appenders.is_shared.insert(file, true);
        self.await_turn(file);
        false
    }

    pub(super) fn end_turn_to_append(&mut self, file: Key) {
        if self.files.appenders.is_shared(file) {
            self.recorder.await_lease();
            self.in_job_directory(|log| log.end_turn(file));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(home: &tempfile::TempDir, rank: u32, incarnation: u32) -> Log {
        let mut log = Log::new((rank, 3));
        log.directory = home.path().as_os_str().as_encoded_bytes().into();
        log.begin(incarnation).unwrap();
        log
    }

    #[test]
    fn a_turn_passes_to_a_successor_and_late_calls_neither_end_it_nor_take_it() {
        let home = tempfile::tempdir().unwrap();
        let [old, new, other] = [(1, 0), (1, 1), (2, 0)].map(|(rank, it)| log(&home, rank, it));
        // The first makes the token.
        let try_twice = |it: &Log| it.try_for_turn(7).and_then(|_| it.try_for_turn(7));
        assert_eq!((old.join_appenders(7), old.has_other_appenders(7)), (Ok(Some(1)), Ok(false)));
        assert_eq!((other.join_appenders(7), old.has_other_appenders(7)), (Ok(Some(1)), Ok(true)));
        assert_eq!([&old, &other].map(try_twice), [Ok(true), Ok(false)]);

        new.remove_earlier_tokens().unwrap();
        assert_eq!(old.end_turn(7), Err(Errno::NOENT));
        assert_eq!([&other, &new].map(try_twice), [Ok(false), Ok(true)]);
        new.end_turn(7).unwrap();
        assert_eq!(fs::link(old.appenders_path(0, "token"), old.turn_path(7)), Err(Errno::NOENT));
        assert_eq!(other.try_for_turn(7), Ok(true));
    }
}
