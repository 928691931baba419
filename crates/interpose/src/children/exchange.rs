//! Calls on a pipe that a child has. Each answer is a receipt, and replay writes nothing.

use crate::files::{self, MOST_RECORDED};
use crate::session::Question;
use crate::threads::{self, Patience};
use libc::*;
use regrow_protocol::rank::Recalled;
use regrow_sys::process::raise;
use regrow_sys::{Returned, Syscall, buffer};
use std::os::fd::RawFd;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Read,
    Write,
    /// `FIONREAD`.
    Count,
    /// An `fcntl` whose answer a child can change.
    Query,
    Poll,
    Select,
    Epoll,
    /// It moves bytes that are not recorded.
    Transfer,
}

pub fn kind(call: Syscall) -> Option<Kind> {
    Some(match call.number {
        SYS_read | SYS_readv => Kind::Read,
        SYS_write | SYS_writev => Kind::Write,
        SYS_ioctl if call.int(1) == FIONREAD as i32 => Kind::Count,
        SYS_fcntl if matches!(call.int(1), F_GETFL | F_GETPIPE_SZ | F_SETPIPE_SZ) => Kind::Query,
        SYS_poll | SYS_ppoll => Kind::Poll,
        SYS_select | SYS_pselect6 => Kind::Select,
        SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => Kind::Epoll,
        // Where one side is a file, or the work of `tee` has been taken over, these become reads and writes, which come back here.
        SYS_splice | SYS_sendfile if files::concerns_us(call) => return None,
        SYS_splice | SYS_sendfile | SYS_tee | SYS_vmsplice | SYS_preadv2 | SYS_pwritev2 => Kind::Transfer,
        _ => return None,
    })
}

/// The descriptors that the call uses.
pub fn descriptors(call: Syscall, kind: Kind) -> Vec<RawFd> {
    match (kind, call.number) {
        (Kind::Poll, _) => (0..call.args[1] as u32 as usize)
            .filter_map(|index| call.with(0, call.args[0] + index * size_of::<pollfd>()).input(0))
            .collect(),
        (Kind::Select, _) => {
            let sets = &buffers(call, kind)[..3];
            let has = |set: &[u8], fd: usize| set.get(fd / 8).is_some_and(|byte| byte >> (fd % 8) & 1 != 0);
            let is_asked = |&fd: &usize| sets.iter().any(|set| has(set, fd));
            (0..selected(call)).filter(is_asked).map(|fd| fd as RawFd).collect()
        }
        (_, SYS_splice) => vec![call.int(0), call.int(2)],
        (_, SYS_sendfile | SYS_tee) => vec![call.int(0), call.int(1)],
        _ => vec![call.int(0)],
    }
}

/// How many descriptors `select` looks at. Programs pass more than their sets hold, since the kernel stops at the end of
/// its table.
fn selected(call: Syscall) -> usize {
    let asked = call.int(0).max(0) as usize;
    if asked <= FD_SETSIZE {
        return asked;
    }
    let highest = files::open_descriptors().ok().and_then(|open| open.last().copied()).unwrap_or(0);
    asked.min(FD_SETSIZE.max(highest as usize + 1))
}

/// The program's memory that the call reads or fills.
fn buffers<'call>(call: Syscall, kind: Kind) -> Vec<&'call mut [u8]> {
    // SAFETY: the kernel would use these buffers.
    let at = |index: usize, len| unsafe { buffer(call.args[index], len) };
    match kind {
        Kind::Read | Kind::Write if matches!(call.number, SYS_readv | SYS_writev) => call.parts().collect(),
        Kind::Read | Kind::Write => vec![at(1, call.args[2])],
        Kind::Count => vec![at(2, size_of::<c_int>())],
        Kind::Poll => vec![at(0, call.args[1] as u32 as usize * size_of::<pollfd>())],
        Kind::Select => {
            let len = selected(call).div_ceil(64) * 8;
            vec![at(1, len), at(2, len), at(3, len), at(4, size_of::<timeval>())]
        }
        Kind::Epoll => vec![at(1, call.int(2).max(0) as usize * size_of::<epoll_event>())],
        Kind::Query | Kind::Transfer => Vec::new(),
    }
}

/// Gives the former mask.
pub fn mask_signals(how: i32, set: u64) -> u64 {
    let mut former = 0u64;
    let args = [how as usize, &raw const set as usize, &raw mut former as usize, size_of::<u64>(), 0, 0];
    Syscall { number: SYS_rt_sigprocmask, args }.execute();
    former
}

/// Blocks `SIGPIPE`, so that its handler runs after the write's receipt in every incarnation. It holds the former mask.
struct HeldSignal(u64);

impl HeldSignal {
    const BIT: u64 = 1 << (SIGPIPE - 1);

    fn begin() -> HeldSignal {
        HeldSignal(mask_signals(SIG_BLOCK, Self::BIT))
    }

    fn is_pending(&self) -> bool {
        let mut set = 0u64;
        Syscall { number: SYS_rt_sigpending, args: [&raw mut set as usize, size_of::<u64>(), 0, 0, 0, 0] }
            .execute();
        set & Self::BIT != 0
    }
}

impl Drop for HeldSignal {
    fn drop(&mut self) {
        mask_signals(SIG_UNBLOCK, Self::BIT & !self.0);
    }
}

/// `is_replayed` says that the child was an earlier incarnation's, so that the real pipe knows nothing.
pub fn exchange(call: Syscall, kind: Kind, fds: &[RawFd], is_replayed: bool) -> Option<Returned> {
    let mut parts = buffers(call, kind);
    let room = parts.iter().map(|part| part.len()).sum::<usize>();
    let mut bytes =
        vec![0; if matches!(kind, Kind::Read | Kind::Epoll) { room.min(MOST_RECORDED) } else { room }];
    let mut asked: Vec<u8> = fds.iter().flat_map(|fd| fd.to_le_bytes()).collect();
    if kind == Kind::Write {
        asked.extend(parts.concat());
        // The child may act on what it is told.
        threads::enter(Patience::Endless, |session| {
            session.settle();
            if !is_replayed {
                session.recorder.await_lease();
            }
        })?;
    }
    let wait = |call: Syscall| crate::time::wait_through_checkpoints(call).unwrap_or_else(|| call.execute());
    let make = |bytes: &mut [u8]| {
        let (start, len) = (bytes.as_mut_ptr() as usize, bytes.len());
        match kind {
            Kind::Read => Syscall { number: SYS_read, ..call.with(1, start).with(2, len) }.execute(),
            Kind::Epoll => wait(call.with(1, start).with(2, len / size_of::<epoll_event>())),
            Kind::Write => call.execute(),
            _ => {
                let result = wait(call);
                bytes.copy_from_slice(&parts.concat());
                result
            }
        }
    };
    let filled = |result: Returned| match kind {
        Kind::Read => result.max(0) as usize,
        Kind::Epoll => result.max(0) as usize * size_of::<epoll_event>(),
        Kind::Write => 0,
        _ => room,
    };
    // The order of an epoll's events depends on those that replay has left out, so it is not asked again.
    let is_skipped = is_replayed
        || kind == Kind::Epoll
            && threads::enter(Patience::Endless, |session| session.recorder.is_replaying_receipts())?;
    let held = (kind == Kind::Write).then(HeldSignal::begin);
    // This may wait for long, and another thread may need a session before the child can go on.
    let made = (!is_skipped).then(|| make(&mut bytes));
    let recorded = threads::enter(Patience::Endless, |session| {
        let question = Question::new(call.number, &asked);
        if kind == Kind::Read && std::mem::take(&mut session.outside.children.is_unheard) {
            return (session.remember_first_read(question, &mut bytes, made), false);
        }
        session.remember_filling(question, &mut bytes, |session, bytes| {
            if is_replayed {
                session.halt_for_child();
            }
            let result = made.unwrap_or_else(|| make(bytes));
            let is_broken = result < room as i64 && held.as_ref().is_some_and(HeldSignal::is_pending);
            ((result, is_broken), filled(result))
        })
    });
    let (result, is_broken) = recorded.or(made.map(|result| (result, false)))?;
    if is_broken {
        // Live, this merges with the one that is pending.
        raise(SIGPIPE);
    }
    drop(held);
    let mut rest = &bytes[..filled(result)];
    for part in &mut parts {
        let (now, later) = rest.split_at(part.len().min(rest.len()));
        part[..now.len()].copy_from_slice(now);
        rest = later;
    }
    Some(result)
}

impl crate::Session<'_> {
    /// Python learns of a child's `exec` from the end of a pipe. That costs no receipt, so the child can still be started anew.
    fn remember_first_read(
        &mut self,
        question: Question,
        bytes: &mut [u8],
        made: Option<Returned>,
    ) -> Returned {
        self.outside.files.note_news();
        match self.recorder.recall() {
            Recalled::Missed => 0,
            Recalled::Found(outcome) => question.decode(&outcome, bytes).unwrap_or_else(|| self.stray()),
            Recalled::Live => {
                let result = made.unwrap_or_else(|| self.halt_for_child());
                self.recorder
                    .note((result != 0).then(|| question.encode(&result, &bytes[..result.max(0) as usize])));
                result
            }
        }
    }
}
