//! The locks of children and scripts. Only the kernel knows of those, but they respect the ranks' records.

use super::claims::Log;
use super::kernel_locks::*;
use super::location::Location;
use super::lock_holders::{self, PATIENCE, STILL_HELD, Vigil};
use super::lock_records::Strength;
use crate::outage::halt_unless_dismissed;
use libc::EINTR;
use regrow_shm::{Board, clock};
use regrow_sys::{Op, Returned, Syscall, borrow, failure, halt_by};
use std::os::fd::BorrowedFd;

fn halt_for_holder(board: &Board<BorrowedFd>) -> ! {
    halt_by(board, &format!("a command cannot lock a file: {STILL_HELD}"))
}

/// Takes a lock or asks about it. `None` if the call is for something else.
pub fn lock_for_child(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let fd = Some(call.int(0)).filter(|&fd| fd >= 0 && matches!(call.op(), Op::Lock { .. }))?;
    let flags = rustix::fs::fcntl_getfl(borrow(fd)).ok()?.bits() as i32;
    let wanted =
        request(call, flags, |whence| origin(fd, whence)).filter(|it| it.strength != Strength::None)?;
    let key = Location::of(borrow(fd)).ok()?.key();
    // Its own rank is alive, so the kernel knows that one's locks.
    let log = Log::of_rank(board);
    super::leg::await_all_ranks_once(board);
    let own = || log.recorded_locks(key, log.rank).ok()?.into_iter().find(|it| it.excludes(&wanted));
    let mut vigil = Vigil::default();
    let mut asks_again = || {
        if vigil.is_in_vain() {
            halt_for_holder(board);
        }
        log.obstacle(key, &wanted) == Ok(None)
            && own().is_none()
            && vigil.asks_again(lock_holders::is_replaced_one_alive(&log) == Ok(true))
    };
    if matches!(call.op(), Op::Lock { is_query: true, .. }) {
        loop {
            let recorded = log.obstacle(key, &wanted).unwrap_or_default();
            let look = || lock_holders::query(&log, fd, key, &wanted, recorded.as_ref()).ok();
            let found = own().is_none().then(look).flatten().unwrap_or_else(|| test(fd, &wanted));
            if !matches!(found, Ok(Some(_))) || !asks_again() {
                return Some(answer(call, found));
            }
        }
    }
    // A rank that borrowed a shared lock in order to write would not meet this one.
    if wanted.strength == Strength::Shared {
        halt_unless_dismissed(
            board,
            crate::outage::patiently(|_| log.note_unrecorded(key, Strength::Shared)),
        );
    }
    let (held, mut pauses, began) = (shown_locks_replaced_by(fd, &wanted), None, clock());
    // The kernel might wait for good.
    while waits(call)
        && is_taken(set(fd, &wanted))
        && lock_holders::abandoned(&log, fd, key, &wanted).is_ok_and(|it| !it.is_empty())
    {
        if clock() > began + PATIENCE.1 {
            halt_for_holder(board);
        } else if pauses.get_or_insert_with(Pauses::begin).pause() {
            return Some(failure(EINTR));
        }
    }
    pauses = None;
    let mut result = call.execute();
    while !waits(call) && is_taken(result) && asks_again() {
        result = set(fd, &wanted);
    }
    loop {
        if result == 0 && log.obstacle(key, &wanted) != Ok(None) {
            result = give_back(fd, &wanted, &held);
        }
        if !is_taken(result) || !waits(call) {
            return Some(result);
        } else if pauses.get_or_insert_with(Pauses::begin).pause() {
            return Some(failure(EINTR));
        }
        result = set(fd, &wanted);
    }
}
