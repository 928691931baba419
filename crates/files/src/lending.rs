//! What a child does to the files that it inherits is not in the rank's table, so the rank looks at them when it has ended.

use super::MOST_RECORDED;
use super::descriptors::SETTABLE;
use super::location::reopen;
use super::reopening::with_own;
use super::scratch::Attributes;
use super::table::{Kind, State};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::borrow;
use regrow_sys::loan::new_family;
use rustix::fs::{Mode, OFlags, SeekFrom};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::time::Duration;

/// The flags that the table and the kernel both hold. They may differ in `O_DIRECT`: see `set_flags`.
const SHARED: i32 = SETTABLE & !O_DIRECT;

/// An open file's offset, its size, and those of its flags that can be changed.
type Extent = (u64, u64, i32);

fn extent(fd: RawFd) -> Extent {
    let size = rustix::fs::fstat(borrow(fd)).map_or(0, |status| status.st_size as u64);
    let flags = rustix::fs::fcntl_getfl(borrow(fd)).map_or(0, |flags| flags.bits() as i32);
    (rustix::fs::tell(borrow(fd)).unwrap_or(0), size, flags & SHARED)
}

/// When a file was last changed, since a write in place shows in nothing else. With that goes a digest if the file is
/// in memory, where a seal or a store through a mapping may leave the time as it was.
type Stamp = (Duration, Option<u128>);

fn changed(fd: RawFd) -> Stamp {
    let time = |it: rustix::fs::Stat| Duration::new(it.st_ctime as u64, it.st_ctime_nsec as u32);
    let digest = rustix::fs::fcntl_get_seals(borrow(fd)).ok().map(|seals| {
        let mut hasher = xxhash_rust::xxh3::Xxh3::with_seed(seals.bits().into());
        let (mut piece, mut at) = (vec![0; MOST_RECORDED], 0);
        while let Ok(len @ 1..) = read_at(fd, &mut piece, at) {
            hasher.update(&piece[..len]);
            at += len as u64;
        }
        hasher.digest128()
    });
    (rustix::fs::fstat(borrow(fd)).map_or(Duration::MAX, time), digest)
}

/// The program's description may be for writing only.
pub(super) fn read_at(fd: RawFd, piece: &mut [u8], at: u64) -> rustix::io::Result<usize> {
    rustix::io::pread(borrow(fd), &mut *piece, at)
        .or_else(|_| with_own(fd, OFlags::RDONLY, |file| rustix::io::pread(file, piece, at)))
}

/// The same, once a further change is sure to give another time. `None` if times are kept in seconds, and it is too soon.
fn changed_for_certain(fd: RawFd) -> Option<Stamp> {
    let (before, time) = Some(changed(fd)).map(|it| (it, super::file_times::FileTime(it.0)))?;
    time.is_proof().then(|| time.wait_until_past()).map(|()| before)
}

/// What another process has written must not die in this machine's cache, since replay will not write it again.
/// Not every such write is seen, so this takes the file system of the working directory, besides those that have been noted.
pub fn sync_for_others() {
    let open = |path: &[u8]| rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    let working = open(b".");
    let device = working.iter().find_map(|it| rustix::fs::fstat(it).ok()).map(|it| it.st_dev);
    let board = regrow_shm::Board::inherited();
    if let Some(board) = board.as_ref().filter(|board| board.has_unseen_writes() && board.spans_hosts()) {
        // Whatever is still running may write more.
        board.set_unseen_writes(regrow_sys::loan::has_descendants() || regrow_sys::family::has_detached());
        // To open each mount would hang on one that is dead. This waits only for those that have something to write.
        rustix::fs::sync();
    }
    let others = board.map_or(Vec::new(), |board| super::writing_through::changed_mounts(&board, device));
    let others = others.iter().map(|mount| {
        // The top of a file system may be closed to the user.
        open(mount).inspect_err(|&errno| _ = (errno == rustix::io::Errno::ACCESS).then(rustix::fs::sync))
    });
    for directory in [working].into_iter().chain(others).flatten() {
        if super::own_disk::own_host(directory.as_fd()).is_none() {
            let _ = rustix::fs::syncfs(&directory);
            // That much does reach the server of a FUSE file system.
            let _ = rustix::fs::fsync(directory);
        }
    }
}

/// What the table does not follow, as it was before a child started.
#[derive(Default)]
pub struct Lent {
    scratch: Vec<(RawFd, Extent, Option<Stamp>)>,
    /// The descriptions on which the kernel showed locks.
    locked: Vec<RawFd>,
    pub family: u64,
    /// Whether what the child wrote has been synced since it ended.
    pub is_synced: bool,
}

impl Lent {
    /// Replay has been given a later state of the scratch files, so a return to this one would be a change too.
    pub fn outdate(&mut self) {
        self.scratch.clear();
    }
}

impl Session<'_> {
    /// Live: a child is about to start.
    pub fn require_inherited_files(&mut self) {
        let table = &self.files.table;
        let is_inherited =
            |&fd: &RawFd| rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|flags| flags.is_empty());
        let inherited: Vec<_> = table.descriptors().filter(is_inherited).chain([AT_FDCWD]).collect();
        inherited.into_iter().for_each(|fd| self.require(fd));
    }

    pub fn lend_files(&self) -> Lent {
        let scratch = self.files.table.select(|file| file.state == State::Scratch);
        Lent {
            scratch: scratch.into_iter().map(|fd| (fd, extent(fd), changed_for_certain(fd))).collect(),
            locked: self.lend_locks(),
            family: new_family(),
            is_synced: false,
        }
    }

    /// Live. Claims that cannot be ended stay open, which is safe.
    pub(crate) fn end_claims_of_children(&self) {
        let has_gone = |family| !self.helpers.may_have(family);
        let _ = super::child_claims::end_claims_of_families(&self.files.claims, has_gone);
    }

    /// `lent` is `None` if an earlier incarnation ran the child.
    pub fn take_back_files(&mut self, question: Question, lent: Option<&Lent>) {
        self.files.has_had_helpers = true;
        self.files.remade.reads.note_anything();
        let mut is_live = false;
        let (used, locks, has_descendants, root, stdin_offset): (Vec<(RawFd, Extent)>, Vec<_>, bool, _, _) =
            self.remember(question, |session| {
                let lent = lent.unwrap_or_else(|| session.halt_for_child());
                is_live = true;
                let has_descendants = regrow_sys::loan::has_descendants();
                if !lent.is_synced {
                    sync_for_others();
                }
                session.end_claims_of_children();
                session.require_unchanged_copies();
                let table = &session.files.table;
                let is_used = |&(fd, now): &(RawFd, Extent)| match table[fd].state {
                    State::Scratch => !lent.scratch.contains(&(fd, now, Some(changed(fd)))),
                    State::Attached => {
                        !table[fd].is_known_at(now.0) || now.2 != table[fd].found.flags & SHARED
                    }
                    _ => false,
                };
                let open = table.select(|file| matches!(file.found.kind, Kind::Regular | Kind::Input));
                let used: Vec<_> = open.into_iter().map(|fd| (fd, extent(fd))).filter(is_used).collect();
                used.iter().for_each(|&(fd, _)| session.sync(fd));
                let root = session.wait_out("use the job directory", |session| session.find_root());
                (used, session.take_back_locks(&lent.locked), has_descendants, root, session.measure_stdin())
            });
        self.note_root(root);
        self.files.stdin_offset = stdin_offset;
        self.files.has_descendants = has_descendants;
        if !is_live {
            self.files.is_detached |= has_descendants || !locks.is_empty();
            locks.into_iter().for_each(|(fd, held)| self.files.table[fd].locks = held.lapsed());
        }
        for (fd, (offset, size, flags)) in used {
            let file = &mut self.files.table[fd];
            file.found.flags = file.found.flags & !SHARED | flags;
            if file.state != State::Detached {
                let flags = file.found.flags;
                self.set_flags(borrow(fd), flags);
            }
            let file = &mut self.files.table[fd];
            if file.state == State::Scratch {
                self.helpers.outdate_lent();
                self.take_back_scratch(question, fd, size, lent.is_none());
                let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(offset));
            } else {
                file.follow(offset);
                self.put_off_sync(fd);
            }
        }
    }

    /// Replay really writes such a file, so it needs what the child put there.
    fn take_back_scratch(&mut self, question: Question, fd: RawFd, size: u64, is_replayed: bool) {
        for start in (0..size).step_by(MOST_RECORDED) {
            let mut piece = vec![0; MOST_RECORDED.min((size - start) as usize)];
            let len = self.remember_filling(question, &mut piece, |session, piece| {
                if is_replayed {
                    session.halt_for_child();
                }
                let len = read_at(fd, piece, start).unwrap_or(0);
                (len, len)
            });
            let is_there = |mut own: Vec<u8>| read_at(fd, &mut own, start) == Ok(len) && own == piece[..len];
            if is_replayed && !is_there(vec![0; len]) {
                self.rewrite_scratch(fd, |file| {
                    let written = rustix::io::pwrite(file, &piece[..len], start)?;
                    if written == len { Ok(()) } else { Err(rustix::io::Errno::NOSPC) }
                });
            }
        }
        let attributes = self.remember(question, |_| Attributes::of(fd));
        if is_replayed {
            if extent(fd).1 != size {
                self.rewrite_scratch(fd, |file| rustix::fs::ftruncate(file, size));
            }
            attributes.apply(fd);
        }
    }

    /// The program's description may be for reading only, or for appending.
    fn rewrite_scratch(&mut self, fd: RawFd, change: impl FnOnce(BorrowedFd) -> rustix::io::Result<()>) {
        let file = &self.files.table[fd];
        let result = match file.is_writable() && file.found.flags & O_APPEND == 0 {
            true => change(borrow(fd)),
            false => reopen(fd, OFlags::WRONLY).and_then(|file| change(file.as_fd())),
        };
        result.unwrap_or_else(|errno| self.halt_for_scratch(fd, errno));
    }

    /// Replay has ended.
    pub(crate) fn require_children(&mut self) {
        if self.helpers.has_replayed() || self.files.has_descendants {
            self.halt_for_child();
        }
    }

    /// Live, before a capture. What a process in the background has written is synced once it has ended.
    pub(crate) fn look_for_descendants(&mut self) {
        if !self.files.has_descendants {
            return;
        } else if !regrow_sys::loan::has_descendants() {
            sync_for_others();
            self.files.has_descendants = false;
        }
        self.end_claims_of_children();
    }

    pub fn halt_for_unseen_exchange(&mut self) -> ! {
        self.recorder.halt(
            "it shared memory, a socket or an eventfd with a child process, or used a pipe to one from a second thread \
             or with `splice` or `EPOLLONESHOT`, or read a system file that it shared with one other than by `read` on the \
             main thread. That was not recorded, and nor is a pseudo-terminal. \
             Read and write pipes on the main thread, or use files"
                .into(),
        )
    }

    pub fn halt_for_child(&mut self) -> ! {
        self.recorder.halt(
            "it failed while a child process was running, and how far that got cannot be known. Run such \
             programs before or after the job, or wait for them as soon as they are started"
                .into(),
        )
    }
}
