//! Calls that change nothing outside. What they find is a receipt, because the file may be another by
//! the time of the replay: this rank or any other may have rewritten it.

use super::MOST_RECORDED;
use super::table::{Kind, State};
use crate::renumbering::{recount_links, renumber};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_protocol::rank::Recalled;
use regrow_sys::{Filled, Returned, Role, Syscall, borrow, buffer};
use std::os::fd::RawFd;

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

impl Session<'_> {
    /// Records a call that fills as many bytes at `argument` as it returns.
    pub fn observe_counted(&mut self, call: Syscall, argument: usize) -> Returned {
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
        let (mut answer, place) = (vec![0; room], call.place());
        let (result, len, device, sighting) =
            self.remember_filling(asked.question, &mut answer, |session, answer| {
                session.require_all(asked);
                session.refuse_if_missed(call);
                let mut make = || {
                    if call.number != SYS_fcntl && !answer.is_empty() && call.args[argument] != 0 {
                        let call = call.with(argument, answer.as_mut_ptr() as usize);
                        return (regrow_sys::upcalls::get().list_processes)(call)
                            .unwrap_or_else(|| call.execute());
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
                    let board = Role::Rank.board();
                    crate::undoing::times::show(&board, call.number, &mut answer[..len])
                });
                let table = &mut session.files.table;
                let mut real = (0, 0);
                let shown = renumber(call.number, &mut answer[..len], |inode| {
                    real = inode;
                    table.shown(inode)
                });
                let at = place.map(|it| (regrow_sys::at(it.directory), call.path(it.argument)));
                let sighting =
                    at.zip(shown).and_then(|(at, shown)| table.numbers.introduce_at(at, real, shown));
                ((result, len, shown.and_then(|(device, _)| table.devices.introduce(device)), sighting), len)
            });
        let table = &mut self.files.table;
        table.devices.learn(device);
        table.numbers.learn(sighting);
        recount_links(call.number, &mut answer[..len], |shown, links| table.links(shown, links));
        // SAFETY: the kernel would have filled this much of the buffer.
        let given = unsafe { buffer(call.args[argument], len) };
        given.copy_from_slice(&answer[..given.len()]);
        result
    }

    /// Comes before a call that uses the file's offset, which a signal handler or a child may have moved unseen.
    /// Only a difference costs a receipt. Returns whether the kernel's offset is the real one, as it is when live.
    pub(super) fn follow_offset(&mut self, fd: RawFd) -> bool {
        let file = &self.files.table[fd];
        if file.state == State::Scratch || !matches!(file.found.kind, Kind::Regular | Kind::Input) {
            return false;
        }
        let recalled = self.recorder.recall();
        let file = &self.files.table[fd];
        let is_real = file.state == State::Attached && !self.files.run.is_in_doubt;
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
        self.files.table[fd].follow(offset);
        self.put_off_sync(fd);
        // The next write then begins a run, and so waits until this receipt is safe.
        self.settle();
        is_real
    }

    /// Only a seek that depends on the file's contents needs a receipt. HDF5 seeks before every write.
    pub(super) fn seek(&mut self, call: Syscall, asked: Asked) -> Returned {
        let fd = call.int(0);
        let is_relative = call.int(2) == SEEK_CUR && self.follow_offset(fd);
        let file = &self.files.table[fd];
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
            Some(offset) if is_relative && call.args[1] == 0 => offset,
            Some(offset) => {
                let absolute = call.with(1, offset as usize).with(2, SEEK_SET as usize);
                (if is_relative { call } else { absolute }).execute();
                offset
            }
            None => self.ask(call, asked, Filled::Whole(0, 0)),
        };
        if result >= 0 {
            self.files.table[fd].found.offset = result as u64;
        }
        result
    }
}
