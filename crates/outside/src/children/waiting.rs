//! `wait4` and `waitid`. How a child ended is a receipt.

use super::UNREAPED;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, failure};
use crate::threads::{self, Patience};
use crate::time::Used;
use libc::*;
use std::sync::atomic::Ordering::Relaxed;

const INFO: usize = size_of::<siginfo_t>();
const USAGE: usize = size_of::<rusage>();
/// Where a `siginfo_t` has `si_code` and `si_pid`.
const CODE: usize = 8;
const PID: usize = 16;

pub fn wait(call: Syscall) -> Option<Returned> {
    if UNREAPED.load(Relaxed) == 0 || call.number == SYS_rt_sigsuspend {
        return None;
    }
    let is_wait4 = call.number == SYS_wait4;
    let (status_at, usage_at) = if is_wait4 { (1, 3) } else { (2, 4) };
    let has_news = |result: Returned| result > 0 || result == 0 && !is_wait4;
    let mut filled = [0; INFO + USAGE];

    let is_replayed = threads::enter(Patience::Endless, |session| session.outside.children.has_replayed())?;
    // This may wait for long, and another thread may need a session before the child can end.
    let made = (!is_replayed).then(|| {
        let start = filled.as_mut_ptr() as usize;
        call.with(status_at, start).with(usage_at, start + INFO).execute()
    });
    threads::enter(Patience::Endless, |session| {
        let question = Question::about(call.number, call.args[0] as u32 as usize);
        let result = session.remember_filling(question, &mut filled, |session, filled| {
            let result = made.unwrap_or_else(|| session.halt_for_child());
            (result, if has_news(result) { filled.len() } else { 0 })
        });
        if result == failure(ECHILD) && is_wait4 {
            // A program that ignores `SIGCHLD` learns in this way that its children have ended.
            let is_meant = |&pid: &i32| [-1, pid].contains(&call.int(0));
            let ended = Vec::from_iter(session.outside.children.unreaped.keys().copied().filter(is_meant));
            ended.into_iter().for_each(|pid| session.bury_child(pid));
        }
        if !has_news(result) {
            return result;
        }
        let (info, usage) = filled.split_first_chunk::<INFO>().expect("it has room");
        let int = |at: usize| i32::from_ne_bytes(*info[at..].first_chunk().expect("it has room"));
        let usage = usage.first_chunk::<USAGE>().expect("it has room");
        call.output(usage_at, *usage);
        let (pid, has_ended) = if is_wait4 {
            call.output(status_at, int(0));
            (result as i32, WIFEXITED(int(0)) || WIFSIGNALED(int(0)))
        } else {
            call.output(status_at, *info);
            (
                int(PID),
                matches!(int(CODE), CLD_EXITED | CLD_KILLED | CLD_DUMPED) && call.int(3) & WNOWAIT == 0,
            )
        };
        if has_ended {
            session.outside.clocks.reaped.add(Used::from_bytes(usage));
            session.bury_child(pid);
        }
        result
    })
}
