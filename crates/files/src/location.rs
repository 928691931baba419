//! Which file this is, and how to find it again. Its path only says where to look first: another rank may have
//! moved it or any directory above it, and given its name to something else.

use super::claims::{Key, key};
use super::own_disk::this_host;
pub use super::reopening::reopen;
use crate::session::Session;
use regrow_shm::{Board, clock};
use regrow_sys::paths::{file_name, show};
use regrow_sys::process::sleep;
use regrow_sys::procfs::path_of;
pub use regrow_undo::identity::refresh;
use regrow_undo::identity::{FileId, Generation, is_own_disk, system_of};
use regrow_undo::outage::{is_outage, wait_out};
use regrow_undo::search::outwards;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

/// How long to search for a file without which the job would halt.
pub const THOROUGH: Duration = Duration::from_secs(10);
/// Such a search reads this many directories however slow they are.
const NEAREST: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Location {
    pub id: FileId,
    /// If it is on one machine's own disk, which machine's.
    pub host: Option<u32>,
    /// Where it was last seen: absolute, and without symbolic links.
    pub path: Vec<u8>,
}

impl Location {
    pub fn of(file: BorrowedFd) -> Result<Location> {
        Location::on(system_of(file)?, file)
    }

    /// The same, for a caller that knows the kind of file system.
    pub fn on(system: i64, file: BorrowedFd) -> Result<Location> {
        let host = is_own_disk(system).then(this_host);
        Ok(Location { id: FileId::on(system, file)?, host, path: path_of(file.as_raw_fd()) })
    }

    /// What claims call its bytes.
    pub fn key(&self) -> Key {
        key(&self.id)
    }

    pub fn is_on_another_host(&self) -> bool {
        self.host.is_some_and(|host| host != this_host())
    }

    /// The job was copied without it. No file has this inode number, so the original is not found in its place.
    pub fn give_up(&mut self) {
        self.id.inode = 0;
    }

    pub fn is_given_up(&self) -> bool {
        self.id.inode == 0
    }

    /// Opens it with `O_PATH`. Another rank's rename can hide it from one search, so each is followed by a longer one.
    pub fn find(&self, patience: Duration) -> Option<OwnedFd> {
        self.find_by(clock, patience)
    }

    fn find_by(&self, clock: impl Fn() -> Duration, patience: Duration) -> Option<OwnedFd> {
        let (deadline, mut allowed) = (clock() + patience, Duration::from_millis(50));
        loop {
            if let found @ Some(_) = self.at(&self.path) {
                return found;
            } else if self.is_given_up() {
                return None;
            } else if clock() >= deadline {
                return (patience >= THOROUGH).then(|| self.search(|read| read < NEAREST))?;
            }
            let until = deadline.min(clock() + allowed);
            if let found @ Some(_) = self.search(|_| clock() < until) {
                return found;
            }
            sleep(until.saturating_sub(clock()));
            allowed *= 2;
        }
    }

    /// The same, and notes where it is now.
    pub fn follow(&mut self, patience: Duration) -> Option<OwnedFd> {
        self.find(patience).inspect(|file| self.path = path_of(file.as_raw_fd()))
    }

    fn at(&self, path: &[u8]) -> Option<OwnedFd> {
        // An outage does not mean that the file has gone.
        let look = |_| {
            regrow_nfs::refresh(OsStr::from_bytes(path));
            open_path(CWD, path).and_then(|file| Ok((FileId::of(file.as_fd())?, file)))
        };
        let (id, file) = wait_out(|&errno| is_outage(errno), look).ok()?;
        // `regrow resume` brings a deleted file back as a copy.
        let is_remade =
            |board: Board<_>| regrow_undo::predecessors(&board.undo(), id).any(|it| it == self.id);
        (id == self.id || Board::inherited().is_some_and(is_remade)).then_some(file)
    }

    /// `goes_on` is told how many directories have been read.
    fn search(&self, goes_on: impl Fn(usize) -> bool) -> Option<OwnedFd> {
        let last = Path::new(OsStr::from_bytes(&self.path));
        outwards(last.parent().map(Into::into), [])
            .enumerate()
            .take_while(|(read, _)| goes_on(*read))
            .flat_map(|(_, entries)| entries)
            .filter(|entry| entry.inode == self.id.inode || entry.path.file_name() == last.file_name())
            .find_map(|entry| self.at(entry.path.as_os_str().as_bytes()))
    }
}

impl Session<'_> {
    /// Live, for a file that has been found again. With only its inode number to go by, it may be a later file.
    pub(super) fn doubt_unless_identified(&mut self, at: &Location) {
        let name = file_name(&at.path);
        if at.id.generation == Generation::Unknown
            && self.in_job_directory(|log| log.has_another_removed(name))
        {
            regrow_sys::doubt::note(&format!(
                "has opened {} again after the job removed a file of that name, on a file system that cannot tell a \
                 new file from a deleted one",
                show(&at.path)
            ));
        }
    }
}

/// A symbolic link is not followed. Closing the result drops no locks.
pub fn open_path(directory: BorrowedFd, path: &[u8]) -> Result<OwnedFd> {
    rustix::fs::openat(directory, path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
}

/// NFS keeps a deleted file under a hidden name while it is open.
pub fn is_deleted(status: &rustix::fs::Stat, path: &[u8]) -> bool {
    status.st_nlink == 0 || regrow_undo::identity::is_hidden(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_file_is_found_wherever_it_has_gone_and_another_is_not_taken_for_it() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().join(path);
        let make = || fs::create_dir_all(at("a/b")).and_then(|()| fs::write(at("a/b/file"), "same")).unwrap();
        make();
        let location = Location::of(fs::File::open(at("a/b/file")).unwrap().as_fd()).unwrap();

        fs::create_dir_all(at("c/d")).unwrap();
        fs::rename(at("a"), at("c/d/e")).unwrap();
        fs::rename(at("c/d/e/b/file"), at("c/d/e/b/other")).unwrap();
        make();
        assert!(path_of(location.find(THOROUGH).unwrap().as_raw_fd()).ends_with(b"/c/d/e/b/other"));

        fs::remove_dir_all(at("c")).unwrap();
        assert!(location.find(Duration::from_millis(100)).is_none());
    }

    #[test]
    fn a_thorough_search_finds_a_file_nearby_however_slow_the_computer_is() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().join(path);
        let location = Location::of(fs::File::create(at("copy")).unwrap().as_fd()).unwrap();
        fs::create_dir(at("kept")).and_then(|()| fs::rename(at("copy"), at("kept/copy"))).unwrap();

        let now = std::cell::Cell::new(Duration::ZERO);
        let racing_clock = || now.replace(now.get() + 2 * THOROUGH);
        assert!(location.find_by(racing_clock, THOROUGH).is_some());
    }

    #[test]
    fn an_outage_is_not_taken_for_a_file_that_has_gone() {
        use std::sync::mpsc::{RecvTimeoutError, channel};
        let file = std::fs::File::open("/").unwrap();
        let (location, (sender, outcome)) = (Location::of(file.as_fd()).unwrap(), channel());
        std::thread::spawn(move || {
            let rule = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
            let mut rules = [
                rule(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
                rule(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_openat as u32, 1),
                rule(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EIO as u32, 0),
                rule(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
            ];
            let program = libc::sock_fprog { len: 4, filter: rules.as_mut_ptr() };
            // SAFETY: the kernel copies the rules, which make every open of this thread alone fail.
            unsafe {
                assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64), 0);
                assert_eq!(
                    libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program),
                    0
                );
            }
            sender.send(location.at(b"/").is_some())
        });
        assert_eq!(outcome.recv_timeout(Duration::from_millis(500)), Err(RecvTimeoutError::Timeout));
    }
}
