//! Lets a thread tell that parking alone has ended its wait.
//!
//! After any handler the kernel fails a sleep, a poll or a wait with a timeout with `EINTR`, and the signal's frame does
//! not say which call that was. So such a call is made from one known instruction, by a caller that can make it again.

use std::arch::global_asm;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use crate::park::{GATE, PARK_SIGNAL};
use crate::sys::{self, SignalAction, syscall};

/// No system call returns this.
const PARKED: i64 = i64::MIN;

/// In nanoseconds: how far [`running_time`] is ahead of this machine's monotonic clock, and what it showed at the capture.
static LEAD: AtomicI64 = AtomicI64::new(0);
static CAPTURED_AT: AtomicI64 = AtomicI64::new(0);

global_asm!(
    ".pushsection .text",
    ".irp name, regrow_attempt, regrow_attempt_made, regrow_attempt_parked",
    ".globl \\name",
    ".hidden \\name",
    ".endr",
    "regrow_attempt:",
    ".cfi_startproc",
    "cmp edx, [rip + {gate}]",
    "jne regrow_attempt_parked",
    "mov rax, rdi",
    "mov rdi, [rsi]", "mov rdx, [rsi + 16]", "mov r10, [rsi + 24]", "mov r8, [rsi + 32]", "mov r9, [rsi + 40]",
    "mov rsi, [rsi + 8]",
    "syscall",
    "regrow_attempt_made:",
    "ret",
    "regrow_attempt_parked:",
    "mov rax, {parked}",
    "ret",
    ".cfi_endproc",
    ".popsection",
    gate = sym GATE,
    parked = const PARKED,
);

unsafe extern "C" {
    fn regrow_attempt(number: i64, arguments: &[usize; 6], gate: u32) -> i64;
    fn regrow_attempt_made();
    fn regrow_attempt_parked();
}

/// One try at a wait. Its arguments are worked out after it has begun, so that none is from another machine's clock.
#[derive(Clone, Copy)]
pub struct Attempt {
    gate: u32,
}

impl Attempt {
    pub fn begin() -> Attempt {
        Attempt { gate: GATE.load(SeqCst) }
    }

    /// Whether threads have been parked since this began.
    pub fn has_parked(self) -> bool {
        GATE.load(SeqCst) != self.gate
    }

    /// What the kernel returns. `None` if the thread was parked before the call, or the call failed only for that.
    ///
    /// # Safety
    /// The arguments must be valid for the call, and its effect must break nothing that Rust relies on.
    pub unsafe fn call(self, number: i64, arguments: &[usize; 6]) -> Option<i64> {
        // SAFETY: it changes only registers that a function may, and the caller answers for the call itself.
        Some(unsafe { regrow_attempt(number, arguments, self.gate) }).filter(|&result| result != PARKED)
    }

    /// The same for a call that swaps the signal mask while it waits, so that no signal is ever missed. The thread parks only
    /// inside it: on the way back from a handler of the program's, that handler's `EINTR` would pass for parking's.
    ///
    /// # Safety
    /// As for [`Attempt::call`].
    pub unsafe fn call_with_mask(self, number: i64, arguments: &[usize; 6]) -> Option<i64> {
        let park = 1u64 << (PARK_SIGNAL - 1);
        // SAFETY: the kernel only reads the set, and the caller answers for the call.
        unsafe {
            let _ = syscall!(SYS_rt_sigprocmask, libc::SIG_BLOCK, &raw const park, 0, 8);
            let result = self.call(number, arguments);
            let _ = syscall!(SYS_rt_sigprocmask, libc::SIG_UNBLOCK, &raw const park, 0, 8);
            result
        }
    }
}

/// A monotonic clock that leaves out the time from a capture to its restore, as the process's timers do.
pub fn running_time() -> Duration {
    loop {
        let (lead, now) = (LEAD.load(SeqCst), machine());
        if lead == LEAD.load(SeqCst) {
            return Duration::from_nanos((now + lead) as u64);
        }
    }
}

/// Both of these are called while the other threads are parked.
pub(crate) fn note_capture() {
    CAPTURED_AT.store(running_time().as_nanos() as i64, SeqCst);
}

pub(crate) fn note_restore() {
    LEAD.store(CAPTURED_AT.load(SeqCst) - machine(), SeqCst);
}

fn machine() -> i64 {
    sys::monotonic().as_nanos() as i64
}

/// Called by the handler in which a thread has been parked, just before it returns.
pub(crate) fn report_parking(frame: &mut libc::ucontext_t) {
    let address = |label: *const ()| label as i64;
    let (made, registers) = (address(regrow_attempt_made as _), &frame.uc_mcontext.gregs);
    let (at, result) = (registers[libc::REG_RIP as usize], registers[libc::REG_RAX as usize]);
    if (address(regrow_attempt as _)..made).contains(&at)
        || at == made && result == -i64::from(libc::EINTR) && !is_handler_due(frame)
    {
        frame.uc_mcontext.gregs[libc::REG_RIP as usize] = address(regrow_attempt_parked as _);
    }
}

/// Whether a signal has come meanwhile that would have ended the wait too.
fn is_handler_due(frame: &libc::ucontext_t) -> bool {
    let mut pending = 0u64;
    // SAFETY: the kernel fills `pending`, and its signal set is the first word of libc's.
    let blocked = unsafe {
        let _ = syscall!(SYS_rt_sigpending, &raw mut pending, 8);
        (&raw const frame.uc_sigmask).cast::<u64>().read()
    };
    sys::signals_in(pending & !blocked)
        .any(|it| it != PARK_SIGNAL && SignalAction::of(it).handler > libc::SIG_IGN)
}
