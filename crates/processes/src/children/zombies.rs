//! Children that have ended, and that the program has yet to wait for. Python leaves one after `os.popen(...).read()`.
//!
//! The rank takes in what such a child has left as if it had waited. Only its status remains, which is plain memory, and
//! answers the program's wait whenever that comes. The kernel keeps the child until then, so that no other gets its id.

use super::waiting::{CODE, INFO, USAGE};
use crate::Processes;
use libc::*;
use regrow_sys::{Returned, Syscall, raw};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Where a `siginfo_t` has `si_status`.
const STATUS: usize = 24;

static ARE_ANY: AtomicBool = AtomicBool::new(false);

/// A `siginfo_t`, and then a `rusage`.
pub type Ending = Vec<u8>;

#[derive(Default)]
pub struct Zombies(BTreeMap<i32, Ending>);

/// Any thread may ask, without a lock.
pub fn are_any() -> bool {
    ARE_ANY.load(Relaxed)
}

/// `None` while the child runs. The error says that it has been reaped.
pub fn look_at(pid: i32) -> Result<Option<Ending>, ()> {
    let (mut ending, flags) = ([0u8; INFO + USAGE], WEXITED | WNOHANG | WNOWAIT);
    let start = ending.as_mut_ptr() as usize;
    let args = [P_PID as usize, pid as usize, start, flags as usize, start + INFO, 0];
    match (Syscall { number: SYS_waitid, args }).execute_for_regrow() {
        0 => Ok((ending[CODE] != 0).then(|| ending.into())),
        _ => Err(()),
    }
}

impl Zombies {
    pub fn insert(&mut self, pid: i32, ending: Ending) {
        self.0.insert(pid, ending);
        ARE_ANY.store(true, Relaxed);
    }

    /// Says whether that child was one.
    pub fn forget(&mut self, pid: i32) -> bool {
        let was_one = self.0.remove(&pid).is_some();
        ARE_ANY.store(!self.0.is_empty(), Relaxed);
        was_one
    }

    /// The program has been told of its end.
    pub fn reap(&mut self, pid: i32) {
        if self.forget(pid) {
            raw(SYS_wait4, [pid as usize, 0, WNOHANG as usize, 0]);
        }
    }

    /// Does what the kernel would, if the wait is for one of these.
    pub fn answer(&self, wait: Syscall, filled: &mut [u8]) -> Option<Returned> {
        let is_meant = |pid: i32| match (wait.number, wait.int(0) as idtype_t) {
            (SYS_wait4, _) => [-1, 0, pid, -pid].contains(&wait.int(0)),
            _ if wait.int(3) & WEXITED == 0 => false,
            (_, P_PID) => wait.int(1) == pid,
            (_, P_PGID) => [0, pid].contains(&wait.int(1)),
            (_, kind) => kind == P_ALL,
        };
        let (&pid, ending) = self.0.iter().find(|it| is_meant(*it.0))?;
        filled.copy_from_slice(ending);
        if wait.number != SYS_wait4 {
            return Some(0);
        }
        let status = match (i32::from(ending[CODE]), i32::from(ending[STATUS])) {
            (CLD_EXITED, code) => W_EXITCODE(code, 0),
            (CLD_DUMPED, signal) => signal | 0x80,
            (_, signal) => signal,
        };
        filled[..size_of_val(&status)].copy_from_slice(&status.to_ne_bytes());
        Some(pid.into())
    }
}

impl Processes {
    /// The children that a checkpoint can do without.
    pub fn ended_children(&self) -> Vec<i32> {
        self.children.zombies.0.keys().copied().collect()
    }
}
