//! Opening a file. Replay gets a placeholder with the same number, since by then the file may be gone.

use super::attaching::own_host;
use super::naming::{Intent, path_of};
use super::paths::Place;
use super::racing::Names;
use super::reading::Asked;
use super::table::{Birth, File, Found, Inode, Kind, State, examine, inode_of};
use super::{parent, show};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, failure};
use libc::*;
use rustix::fs::{Mode, OFlags};
use rustix::io::FdFlags;
use std::os::fd::{AsRawFd, IntoRawFd, RawFd};

/// A file that nobody may write is checked instead of recorded, if it is at least this large.
const LARGE: u64 = 1 << 20;

/// `None` if the call does not open anything.
pub fn flags_of(call: Syscall, place: Place) -> Option<i32> {
    match call.number {
        SYS_open | SYS_openat => Some(call.int(place.argument + 1)),
        SYS_creat => Some(O_CREAT | O_WRONLY | O_TRUNC),
        _ => None,
    }
}

pub fn is_change(flags: i32) -> bool {
    flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0
}

impl Session<'_> {
    pub(super) fn open(&mut self, call: Syscall, place: Place, flags: i32, asked: Asked) -> Returned {
        let is_nameless = flags & O_TMPFILE == O_TMPFILE;
        // Such a file could be given a name later. NFS refuses too, so whoever asks has another way.
        if is_nameless && flags & O_EXCL == 0 {
            return failure(EOPNOTSUPP);
        }
        let exclusive = (flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL)
            .then(|| self.intend(asked.question, |session| session.outside.files.table.look_up(call, place)));
        let changes_now = flags & (O_CREAT | O_TRUNC) != 0;
        if changes_now {
            self.settle();
        }
        let mut inode = None;
        let (result, found) = self.remember(asked.question, |session| {
            session.require(asked.fd);
            session.refuse_if_left_behind(call, place, flags);
            let result = match &exclusive {
                Some(Intent { before, in_doubt }) => session.change_names(
                    call,
                    Names { removed: None, made: Some(before) },
                    *in_doubt,
                    |is_made| {
                        let flags = if is_made { flags & !O_EXCL } else { flags };
                        call.with(place.argument + 1, flags as usize).execute()
                    },
                ),
                None if changes_now => {
                    session.await_lease_for(call);
                    call.execute()
                }
                None => call.execute(),
            };
            let described = (result >= 0).then(|| session.describe(result as RawFd, flags)).flatten();
            inode = Some(described.as_ref().map_or((0, 0), |&(_, inode)| inode));
            (result, described.map(|(found, _)| found))
        });
        if result < 0 {
            return result;
        }
        let fd = result as RawFd;
        if inode.is_none() {
            self.open_placeholder(fd, flags);
        }
        let Some(found) = found else {
            let name = show(call.path(place.argument));
            if inode.is_none() {
                self.recorder.halt(format!("it used the pipe or device {name}, which cannot be replayed"));
            }
            self.warn_once("pipe", || {
                format!("opens the pipe or device {name}. The job will halt if that has to be replayed")
            });
            return result;
        };
        let (path, shown) = (found.path.clone(), found.shown);
        if is_change(flags) && !is_nameless {
            self.note_written(&found);
        }
        self.list(fd, found, inode);
        if is_nameless {
            self.become_scratch(Some(shown), Some(Vec::new()));
        } else if changes_now {
            self.note_changed(&path);
            self.put_off_sync(fd);
        }
        result
    }

    /// `inode` is `None` in replay.
    fn list(&mut self, fd: RawFd, found: Found, inode: Option<Inode>) {
        let files = &mut self.outside.files;
        files.is_detached |= inode.is_none();
        let state = if inode.is_some() { State::Attached } else { State::Detached };
        files.table.insert(fd, File::new(found, state, inode.unwrap_or_default()));
    }

    /// `None` for a pipe, a socket, or a device with a state of its own.
    fn describe(&self, fd: RawFd, flags: i32) -> Option<(Found, Inode)> {
        let status = examine(borrow(fd), b"").ok()?;
        let path = path_of(fd);
        let is_protected = status.stx_mode & 0o222 == 0
            || status.stx_size >= LARGE
                && rustix::fs::access(&path[..], rustix::fs::Access::WRITE_OK).is_err();
        let kind = match mode_t::from(status.stx_mode) & S_IFMT {
            S_IFDIR | S_IFLNK => Kind::Directory,
            S_IFREG if path.starts_with(b"/proc/") => Kind::Generated,
            S_IFREG if is_protected && status.stx_size >= LARGE && !is_change(flags) => Kind::Input,
            S_IFREG => Kind::Regular,
            // Null, zero, full and the random ones.
            S_IFCHR if status.stx_rdev_major == 1 => Kind::Generated,
            _ => return None,
        };
        let own = format!("/proc/{}/", crate::threads::real_pid());
        let path =
            path.strip_prefix(own.as_bytes()).map_or(path.clone(), |rest| [b"/proc/self/", rest].concat());
        let found = Found {
            kind,
            flags,
            offset: 0,
            size: status.stx_size,
            shown: self.outside.files.table.shown(inode_of(&status)),
            birth: Birth::of(&status),
            directory_birth: examine(rustix::fs::CWD, parent(&path))
                .as_ref()
                .map(Birth::of)
                .unwrap_or_default(),
            host: own_host(borrow(fd)).filter(|_| kind != Kind::Generated),
            path,
        };
        Some((found, inode_of(&status)))
    }

    fn open_placeholder(&mut self, fd: RawFd, flags: i32) {
        // Another thread may have the number for a moment, for a file that is not recorded.
        for _ in 0..1000 {
            let placed = rustix::fs::open(c"/dev/null", OFlags::CLOEXEC, Mode::empty()).and_then(|null| {
                if null.as_raw_fd() == fd { Ok(null) } else { rustix::io::fcntl_dupfd_cloexec(null, fd) }
            });
            if let Some(placed) = placed.ok().filter(|placed| placed.as_raw_fd() == fd) {
                if flags & O_CLOEXEC == 0 {
                    let _ = rustix::io::fcntl_setfd(&placed, FdFlags::empty());
                }
                let _ = placed.into_raw_fd();
                return;
            }
            let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 5_000_000 });
        }
        self.diverge(&format!("descriptor {fd} is in use, and was not the first time"));
    }

    /// Lists the files that the process was started with: its stdin, and whatever a script redirected.
    pub(crate) fn adopt_inherited_files(&mut self) {
        const MOST: RawFd = 64;
        let mut inodes = Vec::new();
        // A script that has run again may have found other files, and chosen other arguments.
        let arguments = std::fs::read("/proc/self/cmdline").unwrap_or_default();
        let inherited: Vec<(RawFd, Result<Found, RawFd>)> =
            self.remember(Question::new(SYS_execve, &arguments), |session| {
                let mut inherited: Vec<(RawFd, Result<Found, RawFd>)> = Vec::new();
                for fd in 0..MOST {
                    let Ok(flags) = rustix::fs::fcntl_getfl(borrow(fd)) else { continue };
                    let Some((mut found, inode)) = session.describe(fd, flags.bits() as i32) else {
                        continue;
                    };
                    if found.kind == Kind::Generated || !found.path.starts_with(b"/") {
                        continue;
                    }
                    found.offset = rustix::fs::tell(borrow(fd)).unwrap_or(0);
                    // As after `> log 2>&1`.
                    let original = inherited.iter().find(|(_, earlier)| {
                        earlier.as_ref().is_ok_and(|it| (it.shown, it.flags) == (found.shown, found.flags))
                    });
                    inherited.push((fd, original.map_or(Ok(found), |&(original, _)| Err(original))));
                    inodes.push(inode);
                }
                inherited
            });
        for (index, (fd, found)) in inherited.into_iter().enumerate() {
            match found {
                Err(original) => self.outside.files.table.duplicate(original, fd),
                Ok(found) => {
                    let inode = inodes.get(index).copied();
                    self.list(fd, found, inode);
                    let file = &mut self.outside.files.table[fd];
                    file.is_reopened_by_script = inode.is_none() && file.is_writable();
                }
            }
        }
    }
}
