//! Calls that change nothing outside. What they find is a receipt, because the file may be another by
//! the time of the replay: this rank or any other may have rewritten it.

use super::MOST_RECORDED;
use super::location::{THOROUGH, path_of, reopen};
use super::table::{Kind, State};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, buffer, returned};
use libc::*;
use regrow_protocol::rank::Recalled;
use rustix::fs::{Advice, Mode, OFlags};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// A question, and the open files that have to be there for it to be asked live.
#[derive(Clone, Copy)]
pub struct Asked {
    pub question: Question,
    pub fds: [Option<RawFd>; 2],
}

impl Asked {
    pub fn plain(question: Question) -> Asked {
        Asked { question, fds: [None; 2] }
    }

    pub fn of(question: Question, fd: RawFd) -> Asked {
        Asked { question, fds: [Some(fd), None] }
    }
}

/// What a call writes in the program's memory.
#[derive(Clone, Copy)]
pub enum Filled {
    /// At this argument, this many bytes, if it succeeds.
    Whole(usize, usize),
    /// At this argument, as many bytes as it returns. The next argument says how many fit.
    Counted(usize),
}

impl Session<'_> {
    /// Records a call that fills `len` bytes at `argument`.
    pub(crate) fn observe(&mut self, call: Syscall, argument: usize, len: usize) -> Returned {
        self.ask(call, Asked::plain(Question::about(call.number, 0)), Filled::Whole(argument, len))
    }

    /// Records a call that fills as many bytes at `argument` as it returns.
    pub(crate) fn observe_counted(&mut self, call: Syscall, argument: usize) -> Returned {
        self.ask(call, Asked::plain(Question::about(call.number, 0)), Filled::Counted(argument))
    }

    pub(super) fn ask(&mut self, call: Syscall, asked: Asked, filled: Filled) -> Returned {
        let (call, argument, room) = match filled {
            Filled::Whole(argument, len) => (call, argument, len),
            Filled::Counted(argument) => {
                let room = (call.args[argument + 1] as u32 as usize).min(MOST_RECORDED);
                (call.with(argument + 1, room), argument, room)
            }
        };
        // The kernel fills ours, so that it and Rust never have the program's buffer at the same time.
        let (mut answer, place) = (vec![0; room], crate::route::place_of(call));
        let (result, len) = self.remember_filling(asked.question, &mut answer, |session, answer| {
            session.require_all(asked);
            session.refuse_if_missed(call);
            let mut make = || {
                if call.number != SYS_fcntl && !answer.is_empty() && call.args[argument] != 0 {
                    let call = call.with(argument, answer.as_mut_ptr() as usize);
                    return crate::script::ids::list_in_rank(call).unwrap_or_else(|| call.execute());
                }
                let result = call.execute();
                // SAFETY: the kernel has just used this buffer.
                let given = unsafe { buffer(call.args[argument], if result < 0 { 0 } else { room }) };
                answer[..given.len()].copy_from_slice(given);
                result
            };
            let result = match place {
                Some(place) => session.look_for_program(|| call.path(place.argument), make),
                None if matches!(call.number, SYS_fstat | SYS_getdents64) => {
                    session.look_for_program(|| b"an open file", make)
                }
                None => make(),
            };
            let len = match filled {
                _ if result < 0 => 0,
                Filled::Whole(..) => room,
                Filled::Counted(_) => room.min(result as usize),
            };
            session.wait_out("read JOB/undo", |_| {
                let board = regrow_shm::Board(borrow(regrow_shm::fd::BOARD));
                crate::undoing::times::show(&board, call.number, &mut answer[..len])
            });
            session.disguise_inode(call.number, &mut answer[..len]);
            ((result, len), len)
        });
        // SAFETY: the kernel would have filled this much of the buffer.
        let given = unsafe { buffer(call.args[argument], len) };
        given.copy_from_slice(&answer[..given.len()]);
        result
    }

    fn disguise_inode(&mut self, number: i64, answer: &mut [u8]) {
        let table = &self.outside.files.table;
        // SAFETY: a successful call of each kind has filled `answer` with the structure that is read.
        unsafe {
            match number {
                _ if answer.is_empty() => {}
                SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat => {
                    let mut status = answer.as_ptr().cast::<stat>().read_unaligned();
                    (status.st_dev, status.st_ino) = table.shown((status.st_dev, status.st_ino));
                    answer.as_mut_ptr().cast::<stat>().write_unaligned(status);
                }
                SYS_statx => {
                    let mut status = answer.as_ptr().cast::<statx>().read_unaligned();
                    let (device, inode) =
                        table.shown((makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino));
                    (status.stx_dev_major, status.stx_dev_minor) = (major(device), minor(device));
                    status.stx_ino = inode;
                    answer.as_mut_ptr().cast::<statx>().write_unaligned(status);
                }
                _ => {}
            }
        }
    }

    /// Comes before a call that uses the file's offset, which a signal handler or a child may have moved unseen.
    /// Only a difference costs a receipt. Returns whether the kernel's offset is the real one, as it is when live.
    pub(super) fn follow_offset(&mut self, fd: RawFd) -> bool {
        let file = &self.outside.files.table[fd];
        if file.state == State::Scratch || !matches!(file.found.kind, Kind::Regular | Kind::Input) {
            return false;
        }
        let recalled = self.recorder.recall();
        let file = &self.outside.files.table[fd];
        let is_real = file.state == State::Attached && !self.outside.files.run.is_in_doubt;
        let (known, question) = (file.found.offset, Question::about(SYS_lseek, fd as usize));
        let offset = match recalled {
            Recalled::Missed => return false,
            Recalled::Found(outcome) => question.decode(&outcome, &mut []).unwrap_or_else(|| self.stray()),
            Recalled::Live => {
                let offset = is_real.then(|| rustix::fs::tell(borrow(fd)).ok()).flatten().unwrap_or(known);
                if file.is_known_at(offset) {
                    self.recorder.pass();
                    return is_real;
                }
                // Replay will not write again what moved it.
                self.sync(fd);
                self.recorder.note(Some(question.encode(&offset, &[])));
                offset
            }
        };
        self.outside.files.table[fd].follow(offset);
        self.put_off_sync(fd);
        // The next write then begins a run, and so waits until this receipt is safe.
        self.settle();
        is_real
    }

    pub(super) fn read(&mut self, fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> Returned {
        if at.is_none() {
            self.follow_offset(fd);
        }
        if self.is_private_scratch(fd) {
            return self.read_despite_outage(fd, buffer, at);
        }
        let file = &self.outside.files.table[fd];
        let (is_input, start) = (file.found.kind == Kind::Input, at.unwrap_or(file.found.offset));
        let asked = [fd as u64, start, buffer.len() as u64].map(u64::to_le_bytes);
        let question = Question::new(SYS_read, asked.as_flattened());
        let mut is_live = false;
        let (result, digest) = self.remember_filling(question, buffer, |session, buffer| {
            session.require(fd);
            session.require_no_intruder_in(fd);
            if session.outside.files.table[fd].found.at.host.is_some() {
                session.refuse_if_missed(Syscall { number: SYS_read, args: [fd as usize, 0, 0, 0, 0, 0] });
            }
            is_live = true;
            let found = &session.outside.files.table[fd].found;
            if found.flags & O_DIRECT != 0 && found.at.host.is_none() {
                // The kernel is not given that flag, by which the program may mean to see other machines' writes.
                let _ = rustix::fs::fadvise(borrow(fd), 0, None, Advice::DontNeed);
            }
            let is_own_status = at.is_none() && start == 0 && found.at.path == b"/proc/self/stat";
            let mut result = session.read_despite_outage(fd, buffer, at);
            if is_own_status
                && let Some(len) = crate::identity::disguise_status(buffer, result.max(0) as usize)
            {
                result = len as Returned;
            }
            let len = result.max(0) as usize;
            if is_input { ((result, crc32fast::hash(&buffer[..len])), 0) } else { ((result, 0), len) }
        });
        self.note_read_under_locks(fd);
        let len = result.max(0) as usize;
        if is_input && !is_live {
            self.read_again(fd, &mut buffer[..len], start, digest);
        }
        if at.is_none() {
            self.outside.files.table[fd].found.offset += len as u64;
        }
        result
    }

    /// The program would take a file server's error for an answer, and a scratch file's would not come again in replay.
    fn read_despite_outage(&mut self, fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> Returned {
        let mut read = || {
            returned(match at {
                Some(at) => rustix::io::pread(borrow(fd), &mut *buffer, at),
                None => rustix::io::read(borrow(fd), &mut *buffer),
            })
        };
        let result = read();
        if self.outage_in(fd, result).is_none() {
            return result;
        }
        let file = &self.outside.files.table[fd];
        let (doing, is_scratch, is_written) =
            (format!("read {}", file.name()), file.state == State::Scratch, file.written.is_some());
        self.wait_out(&doing, |session| {
            // Only a sync tells whether the rank's own writes have outlasted the outage.
            if is_scratch || is_written {
                let result = returned(rustix::io::pread(borrow(fd), &mut [0][..], 0));
                session.outage_in(fd, result).map_or(Ok(()), Err)?;
                if is_scratch { session.sync(fd) } else { session.sync_run(fd) }
            }
            let mut result = read();
            if result == crate::syscall::failure(ESTALE) {
                session.replace_stale_input(fd);
                result = read();
            }
            session.outage_in(fd, result).map_or(Ok(result), Err)
        })
    }

    fn read_again(&mut self, fd: RawFd, buffer: &mut [u8], start: u64, digest: u32) {
        let at = self.outside.files.table[fd].found.at.clone();
        let mut is_in = |file: OwnedFd| {
            rustix::io::pread(file, &mut *buffer, start) == Ok(buffer.len())
                && crc32fast::hash(buffer) == digest
        };
        // The digest is the proof, so any file will do that has these bytes.
        if !rustix::fs::open(&at.path[..], OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
            .is_ok_and(&mut is_in)
        {
            self.await_server(&at.path);
            let moved = at.find(THOROUGH).and_then(|file| reopen(file.as_raw_fd(), OFlags::RDONLY).ok());
            if let Some(path) = moved.and_then(|file| Some(path_of(file.as_raw_fd())).filter(|_| is_in(file)))
            {
                return self.outside.files.table[fd].found.at.path = path;
            }
            self.recorder.halt(format!(
                "{} is not what it was when the rank read it. It was protected against writing, so its \
                 contents were not recorded",
                super::show(&at.path)
            ));
        }
    }

    /// Only a seek that depends on the file's contents needs a receipt. HDF5 seeks before every write.
    pub(super) fn seek(&mut self, call: Syscall, asked: Asked) -> Returned {
        let fd = call.int(0);
        let is_relative = call.int(2) == SEEK_CUR && self.follow_offset(fd);
        let file = &self.outside.files.table[fd];
        let known = match call.int(2) {
            _ if !matches!(file.found.kind, Kind::Regular | Kind::Input)
                || file.found.flags & O_PATH != 0 =>
            {
                None
            }
            SEEK_SET => Some(call.args[1] as i64),
            SEEK_CUR => (file.found.offset as i64).checked_add(call.args[1] as i64),
            _ => None,
        };
        // Beyond this, some file systems refuse.
        let result = match known.filter(|offset| (0..1 << 40).contains(offset)) {
            Some(offset) => {
                let absolute = call.with(1, offset as usize).with(2, SEEK_SET as usize);
                (if is_relative { call } else { absolute }).execute();
                offset
            }
            None => self.ask(call, asked, Filled::Whole(0, 0)),
        };
        if result >= 0 {
            self.outside.files.table[fd].found.offset = result as u64;
        }
        result
    }
}
