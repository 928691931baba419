//! What a child leaves behind in things that replay really has: the bytes in a pipe, the offset of a file of the operating
//! system's, and the rank's stack. Each is a receipt, and replay puts it back.

use super::pipes;
use crate::Session;
use libc::{SYS_getdents64, SYS_lseek, SYS_read};
use regrow_files as files;
use regrow_files::MOST_RECORDED;
use regrow_files::session::{Layer, Question};
use regrow_sys::process::thread;
use regrow_sys::{Op, Returned, Syscall, Transfer, borrow, buffer, procfs, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use rustix::fs::{FileType, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, Result};
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use std::os::fd::RawFd;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The inodes of the [`Offsets`] that children have been given, until the last child has ended. It is written only in a session.
static SHARED: RwLock<Vec<u64>> = RwLock::new(Vec::new());
/// Whether that has any. A forked process may have copied the lock while it was held.
static IS_SHARING: AtomicBool = AtomicBool::new(false);
/// Whether the rank has used one of those. Replay then moves its offset, and must be told if a child has moved it back.
static HAS_USED_SHARED: AtomicBool = AtomicBool::new(false);

/// The open files whose reads are not recorded, each with its inode and its offset.
#[derive(Default)]
pub struct Offsets(Vec<(RawFd, u64, u64)>);

impl Offsets {
    /// A child is about to start, or did so here the first time.
    pub fn share() -> Offsets {
        let (offsets, mut shared) = (Offsets::now(), SHARED.write().expect("no holder panics"));
        shared.extend(offsets.0.iter().map(|offset| offset.1));
        shared.sort_unstable();
        shared.dedup();
        IS_SHARING.store(!shared.is_empty(), Relaxed);
        offsets
    }

    fn now() -> Offsets {
        let open = Vec::from_iter(procfs::list("/proc/thread-self/fd").map(|fd| fd as RawFd));
        Offsets(open.into_iter().filter(|&fd| files::is_unrecorded(fd)).filter_map(Offsets::of).collect())
    }

    fn of(fd: RawFd) -> Option<(RawFd, u64, u64)> {
        let status = rustix::fs::fstat(borrow(fd)).ok()?;
        let is_file =
            matches!(FileType::from_raw_mode(status.st_mode), FileType::RegularFile | FileType::Directory);
        let is_read = rustix::fs::fcntl_getfl(borrow(fd)).ok()? & OFlags::ACCMODE == OFlags::RDONLY;
        (is_file && is_read).then_some((fd, status.st_ino, rustix::fs::tell(borrow(fd)).ok()?))
    }

    fn moved(&self) -> Vec<(RawFd, u64)> {
        if !IS_SHARING.load(Relaxed) {
            return Vec::new();
        }
        let has_moved = |now: &_| HAS_USED_SHARED.load(Relaxed) || !self.0.contains(now);
        let moved = Offsets::now().0.into_iter().filter(|now| is_shared(now.1) && has_moved(now));
        moved.map(|(fd, _, offset)| (fd, offset)).collect()
    }
}

fn is_shared(inode: u64) -> bool {
    SHARED.read().expect("no holder panics").contains(&inode)
}

/// Answers a call that depends on an offset that a child may be moving, with a receipt.
pub fn use_shared_offset(call: Syscall) -> Option<Returned> {
    IS_SHARING.load(Relaxed).then_some(())?;
    let fd = match call.op() {
        Op::Read(Transfer { fd, at: None, .. }) | Op::Seek { fd, .. } | Op::List(fd) => fd,
        Op::Copy { from, .. } => from.fd,
        _ => return None,
    };
    let is_programs = files::is_unrecorded(fd) && role::is_rank() && !threads::is_inside();
    if !is_programs || !is_shared(Offsets::of(fd)?.1) {
        return None;
    } else if !threads::is_recorded_thread() || !matches!(call.number, SYS_read | SYS_lseek | SYS_getdents64)
    {
        pipes::miss_a_call();
        return None;
    }
    HAS_USED_SHARED.store(true, Relaxed);
    let record = |call: Syscall| {
        Session::enter(Patience::Endless, |session| {
            let (question, mut is_live) = (Question::about(SYS_lseek, fd as usize), false);
            let result = match call.number {
                SYS_lseek => session.remember(question, |_| call.execute()),
                _ => session.files().observe_counted(call, 1),
            };
            // The rank may go on alone from here, if only a process in the background had it too.
            let offset = session.remember(question, |_| {
                is_live = true;
                rustix::fs::tell(borrow(fd)).ok()
            });
            if let Some(offset) = offset.filter(|_| !is_live) {
                let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(offset));
            }
            result
        })
    };
    if call.number != SYS_read {
        return record(call);
    }
    files::in_pieces(call.args[2], MOST_RECORDED, |done, len| {
        record(call.with(1, call.args[1] + done).with(2, len))
    })
}

/// The innermost frames of a thread that calls `vfork` or `posix_spawn`. A child that fails to `exec` says why in them.
#[derive(Default)]
pub struct Frames {
    start: usize,
    bytes: Vec<u8>,
}

impl Frames {
    pub fn above(start: usize) -> Frames {
        // A second thread's variables lie above its stack, so there only the C library's frames are taken.
        let mut bytes = vec![0; if thread() < start { 16 << 10 } else { 1 << 10 }];
        // This read stops where the stack does.
        let memory =
            rustix::fs::open(c"/proc/thread-self/mem", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        let len = memory.and_then(|memory| rustix::io::pread(memory, &mut bytes, start as u64));
        bytes.truncate(len.unwrap_or(0));
        Frames { start, bytes }
    }

    pub fn changes(&self) -> Vec<(usize, u8)> {
        // SAFETY: these bytes could be read a moment ago, and their thread has been waiting since.
        let now = unsafe { buffer(self.start, self.bytes.len()) };
        now.iter().copied().enumerate().filter(|&(at, byte)| byte != self.bytes[at]).collect()
    }

    pub fn change(start: usize, changes: &[(usize, u8)]) {
        for &(at, byte) in changes {
            // SAFETY: the child stored this in the same frames, at the same point in the program.
            unsafe { buffer(start + at, 1)[0] = byte };
        }
    }
}

/// A pipe's capacity and its contents, which stay in it.
fn look_into(fd: RawFd) -> Result<(usize, Vec<u8>)> {
    let capacity = pipe::fcntl_getpipe_size(borrow(fd))?;
    let mut bytes = vec![0; rustix::io::ioctl_fionread(borrow(fd))? as usize];
    if !bytes.is_empty() {
        let (copy, into_copy) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
        pipe::fcntl_setpipe_size(&into_copy, capacity)?;
        let reader = files::reopen(fd, OFlags::RDONLY | OFlags::NONBLOCK)?;
        pipe::tee(reader, into_copy, bytes.len(), SpliceFlags::NONBLOCK)?;
        if rustix::io::read(copy, &mut bytes)? != bytes.len() {
            return Err(Errno::IO);
        }
    }
    Ok((capacity, bytes))
}

fn refill(fd: RawFd, capacity: usize, bytes: &[u8]) -> Result<()> {
    let mut own = vec![0; rustix::io::ioctl_fionread(borrow(fd))? as usize];
    if own.is_empty() && bytes.is_empty() && pipe::fcntl_getpipe_size(borrow(fd))? == capacity {
        return Ok(());
    }
    // The program may have closed either end.
    let both = files::reopen(fd, OFlags::RDWR | OFlags::NONBLOCK)?;
    let is_emptied = rustix::io::read(&both, &mut own)? == own.len();
    pipe::fcntl_setpipe_size(&both, capacity)?;
    if is_emptied && rustix::io::write(&both, bytes)? == bytes.len() { Ok(()) } else { Err(Errno::IO) }
}

impl Session<'_> {
    /// A child has ended. `offsets` is `None` if an earlier incarnation ran it.
    pub(super) fn take_back_descriptors(&mut self, question: Question, offsets: Option<&Offsets>) {
        let children = &self.processes.children;
        let is_last = !children.has_unreaped() && !self.files.has_descendants;
        let mut contents = Vec::new();
        let (moved, ends, is_whole) = self.remember(question, |session| {
            let offsets = offsets.unwrap_or_else(|| session.files().halt_for_child());
            let mut end = |fd| {
                let (flags, (capacity, bytes)) = (rustix::fs::fcntl_getfl(borrow(fd))?, look_into(fd)?);
                contents.extend_from_slice(&bytes);
                Ok((fd, flags.bits(), capacity, bytes.len()))
            };
            let ends: Result<Vec<_>> = pipes::lent().filter(|_| is_last).map(&mut end).collect();
            let is_whole = !pipes::has_missed_a_call(is_last) && ends.is_ok();
            (offsets.moved(), ends.unwrap_or_default(), is_whole)
        });
        let is_replayed = offsets.is_none();
        if is_replayed && !is_whole {
            self.files().halt_for_unseen_exchange();
        }
        contents.resize(ends.iter().map(|end| end.3).sum(), 0);
        for piece in contents.chunks_mut(MOST_RECORDED) {
            self.remember_filling(question, piece, |session, piece| {
                if is_replayed {
                    session.files().halt_for_child();
                }
                ((), piece.len())
            });
        }
        if is_replayed {
            let mut rest = &contents[..];
            let refilled = ends.into_iter().try_for_each(|(fd, flags, capacity, len)| {
                let bytes = rest.split_off(..len).expect("it has them all");
                // Another thread may have closed it sooner than the first time.
                if !pipes::lent().any(|lent| lent == fd) {
                    return Ok(());
                }
                refill(fd, capacity, bytes)?;
                rustix::fs::fcntl_setfl(borrow(fd), OFlags::from_bits_retain(flags))
            });
            let seek = |(fd, offset)| rustix::fs::seek(borrow(fd), SeekFrom::Start(offset)).map(drop);
            if refilled.and_then(|()| moved.into_iter().try_for_each(seek)).is_err() {
                self.files().halt_for_unseen_exchange();
            }
        }
        if is_last {
            pipes::take_back();
            SHARED.write().expect("no holder panics").clear();
            IS_SHARING.store(false, Relaxed);
            HAS_USED_SHARED.store(false, Relaxed);
        }
    }
}
