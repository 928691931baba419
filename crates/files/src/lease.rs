//! Makes a change to a file only while the lease lasts, though the process may be paused at any instruction.
//!
//! To look at the clock and then make the call leaves a gap. So a timer is set for the end of the lease, and its handler
//! turns back a thread that has not yet entered the kernel. A call that is merely slow is not disturbed.

use crate::mapped_words::MappedWords;
use crate::session::Session;
use libc::*;
use regrow_shm::{Board, clock};
use regrow_sys::limits::imposed;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::{Kernel, Returned, Syscall, failure, raw};
use std::arch::global_asm;
use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// The C library keeps this signal for cancelling threads, so no program uses it.
const SIGNAL: usize = 32;
const SA_RESTORER: usize = 0x0400_0000;
/// The result of a call that was not made. No program gets it from the kernel.
const TOO_LATE: Returned = -513;

/// A change is begun only with this much of the lease left, and another is asked for at twice as much.
pub const LEASE_SLACK: Duration = Duration::from_millis(500);
pub const NAP: Duration = Duration::from_millis(2);
/// A process that has waited this long for a lease ends if its daemon has gone.
pub const ORPHANED: Duration = Duration::from_secs(5);

/// The C library's own handler, if it has set one.
static DISPLACED: AtomicUsize = AtomicUsize::new(0);
/// How often it has set one.
static ACTIONS_SET: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The serial number of the latest alarm that this thread has made.
    static OWN_ALARM: Cell<usize> = const { Cell::new(0) };
}

// The first function takes a `Syscall`, the end of the lease in nanoseconds, and a word to clear before the call.
// It keeps the time in the red zone.
global_asm!(
    ".pushsection .text.regrow_lease, \"ax\", @progbits",
    ".irp name, call, entered, too_late, return",
    ".globl regrow_lease_\\name",
    ".hidden regrow_lease_\\name",
    ".endr",
    "regrow_lease_call:",
    ".cfi_startproc",
    "mov r9, rdi",
    "mov r8, rsi",
    "mov eax, {clock_gettime}",
    "mov edi, {clock}",
    "lea rsi, [rsp - 16]",
    "syscall",
    "imul rax, qword ptr [rsp - 16], 1000000000",
    "add rax, [rsp - 8]",
    "cmp rax, r8",
    "jae regrow_lease_too_late",
    "mov qword ptr [rdx], 0",
    "mov rax, [r9]",
    "mov rdi, [r9 + 8]",
    "mov rsi, [r9 + 16]",
    "mov rdx, [r9 + 24]",
    "mov r10, [r9 + 32]",
    "mov r8, [r9 + 40]",
    "mov r9, [r9 + 48]",
    "syscall",
    "regrow_lease_entered:",
    "ret",
    "regrow_lease_too_late:",
    "mov rax, {too_late}",
    "ret",
    ".cfi_endproc",
    "nop",
    "regrow_lease_return:",
    "mov rax, {sigreturn}",
    "syscall",
    ".popsection",
    clock_gettime = const SYS_clock_gettime,
    clock = const CLOCK_BOOTTIME,
    too_late = const TOO_LATE,
    sigreturn = const SYS_rt_sigreturn,
);

unsafe extern "C" {
    fn regrow_lease_call(call: &Syscall, end: u64, word: *mut u64) -> Returned;
    fn regrow_lease_entered();
    fn regrow_lease_too_late();
    fn regrow_lease_return();
}

type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut ucontext_t);

unsafe extern "C" fn turn_back(signal: c_int, info: *mut siginfo_t, context: *mut ucontext_t) {
    let gap = regrow_lease_call as *const () as i64..regrow_lease_entered as *const () as i64;
    // SAFETY: the kernel has filled both. Within the gap the stack is as it was at the call, so it can return from anywhere.
    unsafe {
        let next = &mut (*context).uc_mcontext.gregs[REG_RIP as usize];
        if (*info).si_code == SI_TIMER && gap.contains(next) {
            *next = regrow_lease_too_late as *const () as i64;
        } else if let displaced @ 1.. = DISPLACED.load(Relaxed) {
            // It ignores a signal from a timer.
            std::mem::transmute::<usize, Handler>(displaced)(signal, info, context);
        }
    }
}

/// A timer that signals the thread which made it.
struct Alarm {
    process: i32,
    /// Which of the process's alarms it is.
    serial: usize,
    /// [`ACTIONS_SET`] when the handler was last put in place.
    actions_seen: Option<usize>,
    id: usize,
}

impl Alarm {
    /// `None` if the user has as many timers as the system allows.
    fn new() -> Option<Alarm> {
        let (thread, mut id, mut event) = (rustix::thread::gettid(), 0i32, [0i32; 16]);
        event[2..5].copy_from_slice(&[SIGNAL as i32, SIGEV_THREAD_ID, thread.as_raw_nonzero().get()]);
        let args = [CLOCK_BOOTTIME as usize, &raw const event as usize, &raw mut id as usize, 0];
        static COUNT: AtomicUsize = AtomicUsize::new(1);
        let serial = COUNT.fetch_add(1, Relaxed);
        OWN_ALARM.set(serial);
        (raw(SYS_timer_create, args) == 0).then(|| Alarm {
            process: real_pid(),
            serial,
            actions_seen: None,
            id: id as usize,
        })
    }

    /// Zero stops it.
    fn set(&self, at: Duration) {
        let setting = [0, 0, at.as_secs(), at.subsec_nanos().into()];
        raw(SYS_timer_settime, [self.id, TIMER_ABSTIME as usize, &raw const setting as usize, 0]);
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        // A copy of the process has none of its timers.
        if self.process == real_pid() {
            raw(SYS_timer_delete, [self.id, 0, 0, 0]);
        }
    }
}

/// Call once the C library has set an action for `signal`.
pub fn note_action(signal: usize) {
    ACTIONS_SET.fetch_add((signal == SIGNAL).into(), Relaxed);
}

fn set_handler() {
    let (handler, flags) = (turn_back as Handler as usize, (SA_SIGINFO | SA_RESTART) as usize | SA_RESTORER);
    let (action, mut displaced) = ([handler, flags, regrow_lease_return as *const () as usize, 0], [0; 4]);
    raw(SYS_rt_sigaction, [SIGNAL, &raw const action as usize, &raw mut displaced as usize, 8]);
    if ![SIG_DFL, SIG_IGN, handler].contains(&displaced[0]) {
        DISPLACED.store(displaced[0], Relaxed);
    }
}

/// The real kernel.
#[derive(Default)]
struct Linux(Option<Alarm>);

/// The kernel that the rank's changes go to.
pub struct Way(pub Box<dyn Kernel>);

impl Default for Way {
    fn default() -> Way {
        Way(Box::new(Linux::default()))
    }
}

impl Kernel for Linux {
    /// `is_slow` is set once the timer has made the kernel give the call up. It then gets no timer, since it might never
    /// finish within a lease.
    fn change_before(
        &mut self,
        end: Duration,
        call: Syscall,
        token: &mut u64,
        is_slow: &mut bool,
    ) -> Option<Returned> {
        let alarm = &mut self.0;
        if alarm.as_ref().is_none_or(|alarm| alarm.serial != OWN_ALARM.get()) {
            *alarm = Alarm::new();
        }
        let actions = ACTIONS_SET.load(Relaxed);
        if alarm.as_mut().is_some_and(|alarm| alarm.actions_seen.replace(actions) != Some(actions)) {
            set_handler();
        }
        // The C library sets the mask as it likes, for example in `posix_spawn`.
        let (own, mut blocked) = (1u64 << (SIGNAL - 1), 0u64);
        raw(
            SYS_rt_sigprocmask,
            [SIG_UNBLOCK as usize, &raw const own as usize, &raw mut blocked as usize, 8],
        );

        alarm.iter().filter(|_| !*is_slow).for_each(|alarm| alarm.set(end));
        // SAFETY: it makes the call, which the program asked for, and follows the calling convention.
        let make = || unsafe { regrow_lease_call(&call, end.as_nanos() as u64, token) };
        let result = imposed(call.number, make);
        alarm.iter().for_each(|alarm| alarm.set(Duration::ZERO));

        if blocked & own != 0 {
            raw(SYS_rt_sigprocmask, [SIG_BLOCK as usize, &raw const own as usize, 0, 8]);
        }
        // A file system in user space may give up a call for any signal.
        let is_given_up = !*is_slow && result == failure(EINTR) && clock() >= end;
        *is_slow |= is_given_up;
        (result != TOO_LATE && !is_given_up).then_some(result)
    }

    fn before_capture(&mut self) {
        self.0 = None;
    }
}

impl Session<'_> {
    /// Live: makes a call that changes a file.
    pub(crate) fn execute_leased(&mut self, call: Syscall) -> Returned {
        let (mut threshold, mut unused, mut is_slow) = (self.files.threshold.take(), 0, false);
        let token = threshold.as_mut().map_or(&mut unused, MappedWords::first);
        loop {
            self.recorder.await_lease();
            let Some(end) = self.recorder.lease_end() else { return call.execute() };
            if let Some(result) = self.files.kernel.0.change_before(end, call, token, &mut is_slow) {
                return result;
            }
        }
    }
}

/// In a script, a child or a signal handler: waits for a lease, if the call may change a file.
pub fn await_for(board: &Board<BorrowedFd>, call: Syscall) {
    if clock() + 2 * LEASE_SLACK >= board.lease() && crate::may_change(call) {
        await_on(board);
    }
}

/// The same whatever follows.
pub fn await_on(board: &Board<BorrowedFd>) {
    let began = clock();
    board.wish_for_lease();
    while clock() + LEASE_SLACK >= board.lease() {
        // The path of the `regrow` command leads through the daemon's directory in `/proc`.
        if clock() > began + ORPHANED
            && rustix::fs::stat(board.regrow()).err() == Some(rustix::io::Errno::NOENT)
        {
            let _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
        sleep(NAP);
        board.wish_for_lease();
    }
}

/// In a script, a child or a signal handler: makes `form`, which is the program's `call` or stands for it. `None` if
/// that changes no file, and has not been made.
pub fn change(board: &Board<BorrowedFd>, call: Syscall, form: Syscall) -> Option<Returned> {
    // These change nothing by themselves, and others have more to do with them.
    let is_indirect = matches!(call.number, SYS_execve | SYS_execveat | SYS_mmap | SYS_flock | SYS_fcntl);
    let mut is_slow = false;
    while !is_indirect && crate::may_change(call) {
        await_for(board, call);
        crate::note_helpers_change(board, call);
        let make = || Linux::default().change_before(board.lease(), form, &mut 0, &mut is_slow);
        if let Some(result) = crate::in_turn(board, call, make) {
            if result >= 0 && clock() >= board.lease() {
                crate::note_late_call(board, call);
            }
            return Some(result);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::fd::AsRawFd;

    #[test]
    fn a_call_is_made_only_before_the_end() {
        let (reader, writer) = std::io::pipe().unwrap();
        let args = [writer.as_raw_fd() as usize, c"x".as_ptr() as usize, 1, 0, 0, 0];
        let write = |end| {
            Linux::default().change_before(end, Syscall { number: SYS_write, args }, &mut 0, &mut false)
        };
        assert_eq!([write(clock()), write(clock() + Duration::from_secs(3600))], [None, Some(1)]);
        assert_eq!(rustix::io::ioctl_fionread(&reader), Ok(1));
    }

    /// The kernel puts an interrupted thread back in front of its instruction, which is the very end of the gap.
    #[test]
    fn a_thread_in_front_of_its_call_is_turned_back() {
        let ((reader, _writer), mut byte) = (std::io::pipe().unwrap(), 0u8);
        let args = [reader.as_raw_fd() as usize, &raw mut byte as usize, 1, 0, 0, 0];
        let end = clock() + Duration::from_millis(100);
        assert_eq!(
            Linux::default().change_before(end, Syscall { number: SYS_read, args }, &mut 0, &mut false),
            None
        );
    }

    /// A sleep stands for a file system that gives up a call for any signal.
    #[test]
    fn a_call_that_outlasts_every_lease_is_finished() {
        let (time, mut is_slow) = ([0u64, 300_000_000], false);
        let call = Syscall { number: SYS_nanosleep, args: [&raw const time as usize, 0, 0, 0, 0, 0] };
        let attempt = |_| {
            Linux::default().change_before(clock() + Duration::from_millis(50), call, &mut 0, &mut is_slow)
        };
        assert_eq!((0..100).find_map(attempt), Some(0));
    }
}
