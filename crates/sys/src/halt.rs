//! Halting the job from any process of a rank, with no session.

use regrow_shm::Board;
use rustix::process::Signal;
use std::os::fd::BorrowedFd;

/// Halts the job from a process that is not the rank.
pub fn halt_by(board: &Board<BorrowedFd>, reason: &str) -> ! {
    board.complain(reason);
    end_incarnation(board)
}

/// The daemon ends all the others when it sees the first process go.
pub fn end_incarnation(board: &Board<BorrowedFd>) -> ! {
    loop {
        if board.kill_first_process() {
            let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
        }
        rustix::thread::sched_yield();
    }
}
