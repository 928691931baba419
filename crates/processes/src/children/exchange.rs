//! Calls on a pipe that a child has. Each answer is a receipt, and replay writes nothing.

use crate::Session;
use libc::*;
use regrow_files::MOST_RECORDED;
use regrow_files::pipes::{Kind, buffers};
use regrow_files::session::{Layer, Question};
use regrow_protocol::rank::Recalled;
use regrow_sys::masks::mask_signals;
use regrow_sys::process::raise;
use regrow_sys::{Returned, Syscall};
use regrow_threads::Patience;
use std::os::fd::RawFd;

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
        Session::enter(Patience::Endless, |session| {
            session.files().settle();
            if !is_replayed {
                session.recorder.await_lease();
            }
        })?;
    }
    let wait =
        |call: Syscall| regrow_clocks::wait_through_checkpoints(call).unwrap_or_else(|| call.execute());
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
            && Session::enter(Patience::Endless, |session| session.recorder.is_replaying_receipts())?;
    let held = (kind == Kind::Write).then(HeldSignal::begin);
    // This may wait for long, and another thread may need a session before the child can go on.
    let made = (!is_skipped).then(|| make(&mut bytes));
    let recorded = Session::enter(Patience::Endless, |session| {
        let question = Question::new(call.number, &asked);
        if kind == Kind::Read && std::mem::take(&mut session.processes.children.is_unheard) {
            return (session.remember_first_read(question, &mut bytes, made), false);
        }
        session.remember_filling(question, &mut bytes, |session, bytes| {
            if is_replayed {
                session.files().halt_for_child();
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

impl Session<'_> {
    /// Python learns of a child's `exec` from the end of a pipe. That costs no receipt, so the child can still be started anew.
    fn remember_first_read(
        &mut self,
        question: Question,
        bytes: &mut [u8],
        made: Option<Returned>,
    ) -> Returned {
        self.files.note_news();
        match self.recorder.recall() {
            Recalled::Missed => 0,
            Recalled::Found(outcome) => {
                question.decode(&outcome, bytes).unwrap_or_else(|| self.files().stray())
            }
            Recalled::Live => {
                let result = made.unwrap_or_else(|| self.files().halt_for_child());
                self.recorder
                    .note((result != 0).then(|| question.encode(&result, &bytes[..result.max(0) as usize])));
                result
            }
        }
    }
}
