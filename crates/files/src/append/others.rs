//! A script or a child takes a [turn](super::turn) for each append on NFS, even if it is alone.
//!
//! It has no successor that would end the turn. So its link says which thread it is, and whoever waits ends the turn of one
//! that has gone. A thread on another computer may only be silent, and to end its turn leaves a doubt. That also answers for
//! a late call with which it takes or ends the turn.

use super::turn::{Pause, unless};
use crate::claims::{Key, Log, key};
use crate::lease;
use crate::location::Location;
use crate::outage::{halt_unless_dismissed, patiently};
use regrow_shm::{Board, clock};
use regrow_sys::masks::without_signals;
use regrow_sys::process::thread_id;
use regrow_sys::{Op, Returned, Syscall, borrow, returned, role};
use rustix::fs;
use rustix::io::{Errno, Result};
use std::cell::Cell;
use std::os::fd::{BorrowedFd, RawFd};

/// How often one turn is found before its holder is given up. That takes about a minute, of which an outage is no part.
const PATIENCE: u32 = 340;

thread_local! {
    /// The latest file whose appenders this thread has joined.
    static JOINED: Cell<Key> = const { Cell::new(0) };
}

/// Stands for all threads that know each other's numbers.
fn namespace() -> String {
    let name = fs::readlink(c"/proc/self/ns/pid", Vec::new()).unwrap_or_default();
    format!("{:x}", key(&(crate::this_host(), name.as_bytes())))
}

/// One wait for a turn.
#[derive(Default)]
pub struct Waiter {
    holder: String,
    times_found: u32,
}

impl Waiter {
    /// Call after each refusal.
    pub fn end_if_abandoned(&mut self, log: &Log, file: Key) -> Result<()> {
        let holder = log.holder_of_turn(file)?;
        let [place, thread, _] = holder.split('.').collect::<Vec<_>>()[..] else { return Ok(()) };
        self.times_found = if holder == self.holder { self.times_found + 1 } else { 0 };
        let has_gone =
            place == namespace() && fs::stat(format!("/proc/{thread}/cwd")).err() == Some(Errno::NOENT);
        // Only one may act on that, or the second would end the next turn.
        let is_first = || fs::symlink(c"-", log.path(format!("abandoned-{holder}").as_bytes())).is_ok();
        if has_gone && log.holder_of_turn_now(file)? == holder && is_first() {
            unless(Errno::NOENT, fs::unlink(log.turn_path(file)))?;
        } else if self.times_found >= PATIENCE {
            regrow_sys::doubt::note(
                "has appended to a file on NFS after a command or a script had fallen silent in an append to it, which \
                 could yet erase later lines",
            );
            unless(Errno::NOENT, fs::unlink(log.turn_path(file)))?;
        }
        self.holder = holder;
        Ok(())
    }
}

/// The file on NFS to which the call appends.
fn appended_by(call: Syscall) -> Option<(RawFd, Key)> {
    matches!(call.op(), Op::Write(_)).then_some(())?;
    let (fd, _) = call.changed_bytes().filter(|(_, range)| *range == (0..0))?;
    let look = || regrow_nfs::is_regular(borrow(fd))?.then(|| Location::of(borrow(fd))).transpose();
    Some((fd, crate::outage::others::look_before(call, look).ok()??.key()))
}

/// Runs `make`, which makes the `call` unless the lease has ended, and gives it a turn if it needs one.
pub fn in_turn(
    board: &Board<BorrowedFd>,
    call: Syscall,
    mut make: impl FnMut() -> Option<Returned>,
) -> Option<Returned> {
    let may_meet_others = board.spans_hosts() && !role::is_rank();
    let Some((fd, file)) = may_meet_others.then(|| appended_by(call)).flatten() else { return make() };
    let (log, mut pause, mut waiter) = (Log::of_rank(board), Pause::default(), Waiter::default());
    let own = format!("{}.{}.{}", namespace(), thread_id(), clock().as_nanos());
    let try_for_turn = |_| match fs::symlink(&own, log.turn_path(file)) {
        Err(Errno::EXIST) => Ok(log.holder_of_turn(file)? == own),
        linked => linked.map(|()| true),
    };
    let mut append = || {
        regrow_nfs::drop_pages(borrow(fd))?;
        make().map(|result| regrow_nfs::flush_stores(borrow(fd)).map(|()| result)).transpose()
    };
    let mut made = None;
    let mut take_turn = || {
        if JOINED.get() != file {
            let first = patiently(|_| log.other_first_appender(file))?;
            let look = || patiently(|_| first.map_or(Ok(None), |first| log.unended_append(first, file)));
            let begun = look()?.map(|it| it.1);
            while begun.is_some() && look()?.map(|it| it.1) == begun {
                pause.sleep();
            }
            JOINED.set(file);
        }
        loop {
            // No handler may append in the turn of its own thread, and few signals should end that thread in it.
            without_signals(|| {
                if patiently(try_for_turn)? {
                    made = Some(append().unwrap_or_else(|errno| Some(returned(Err(errno)))));
                    patiently(|_| log.end_turn_of(&own, file))?;
                }
                Ok(())
            })?;
            if made.is_some() {
                return Ok::<_, Errno>(());
            }
            patiently(|_| waiter.end_if_abandoned(&log, file))?;
            pause.sleep();
            lease::await_on(board);
        }
    };
    halt_unless_dismissed(board, take_turn());
    made.unwrap_or_else(make)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_is_ended_at_once_only_if_its_thread_is_known_to_have_gone() {
        let (home, mut log) = (tempfile::tempdir().unwrap(), Log::new((0, 2)));
        log.directory = home.path().as_os_str().as_encoded_bytes().into();
        log.other_first_appender(7).unwrap();
        let refusals = |place: &str, thread: u32| {
            let mut waiter = Waiter::default();
            fs::symlink(format!("{place}.{thread}.1"), log.turn_path(7)).unwrap();
            let is_free = |_: &u32| {
                waiter.end_if_abandoned(&log, 7).unwrap();
                log.holder_of_turn(7).unwrap().is_empty()
            };
            (0..).find(is_free)
        };
        assert_eq!(refusals(&namespace(), u32::MAX), Some(0));
        assert_eq!(refusals(&namespace(), std::process::id()), Some(PATIENCE));
        assert_eq!(refusals("elsewhere", u32::MAX), Some(PATIENCE));
    }
}
