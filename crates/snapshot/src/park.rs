//! Stops every other thread in a signal handler, and starts them all again after a restore.
//!
//! The kernel's signal frame holds a parked thread's registers, on its own stack and so inside the
//! image. Beside it lies the thread's link in a list, so there is no table and no limit on threads.

use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicI32, AtomicPtr, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{iter, mem, ptr};

use rustix::io::Result;
use rustix::thread::futex::{self, Flags, Timespec};

use crate::context::{self, SPAWNED};
use crate::restore::{self, abandon};
use crate::scratch::Table;
use crate::sys::{self, Handler, SignalAction, syscall};
use crate::thread::Thread;
use crate::{loader, owners, procfs, step_out, waits};

/// glibc's own SIGSETXID. It will not let a program block, catch or wait for this signal, so even a
/// thread that "blocks everything" parks. Its handler ignores the signal when it is queued, as ours are.
pub const PARK_SIGNAL: i32 = 33;

/// How long to wait for a thread that has the signal blocked, and for one that is only slow.
const PATIENCE_IF_BLOCKED: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);

/// Odd while threads must park.
pub static GATE: AtomicU32 = AtomicU32::new(0);
static LINKS: AtomicPtr<Link> = AtomicPtr::new(ptr::null_mut());
static PARKED: AtomicU32 = AtomicU32::new(0);
static REVIVED: AtomicU32 = AtomicU32::new(0);
static IN_HANDLER: AtomicU32 = AtomicU32::new(0);
static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

/// The thread that is to run [`ERRAND`], until it has. Zero if none is.
static RUNNER: AtomicI32 = AtomicI32::new(0);
static ERRAND: AtomicPtr<&mut dyn FnMut()> = AtomicPtr::new(ptr::null_mut());

/// A thread's place in the list of those that the image holds.
pub struct Link {
    pub thread: Thread,
    next: AtomicPtr<Link>,
}

impl Link {
    pub fn for_this_thread() -> Link {
        Link { thread: Thread::save(), next: AtomicPtr::default() }
    }

    fn join(&self) {
        let _ = LINKS.fetch_update(SeqCst, SeqCst, |head| {
            self.next.store(head, SeqCst);
            Some(ptr::from_ref(self).cast_mut())
        });
        // From here on memory may be copied, so this is the last thing that a parking thread changes.
        count(&PARKED);
    }

    /// What each thread does first in a restored process. The main thread is resumed by the restore
    /// script, so that its tid is the pid again, and starts the others.
    pub fn resume(&self, message: NonZeroUsize) {
        if message.get() != SPAWNED {
            // SAFETY: any other message comes from the script, which has now finished.
            unsafe { restore::take_over(message) };
            crate::revived::forget_all();
            crate::revived::skip_ids(|| linked().map(|thread| thread.past.first_tid));
            for other in linked().filter(|other| !ptr::eq(*other, &self.thread)) {
                // SAFETY: only the main thread runs so far, and each of the others is started once.
                if unsafe { other.context.spawn(other.pointer) }.is_err() {
                    abandon("a thread could not be started; raise the limit on processes (ulimit -u)");
                }
            }
        }
        self.thread.revive();
        count(&REVIVED);
    }
}

/// The parked threads and the capturing one. Valid only while the gate is closed.
fn linked<'gate>() -> impl Iterator<Item = &'gate Thread> {
    // SAFETY: each link is on the stack of a thread that stays put until the gate opens.
    let follow = |link: &AtomicPtr<Link>| unsafe { link.load(SeqCst).as_ref() };
    iter::successors(follow(&LINKS), move |link| follow(&link.next)).map(|link| &link.thread)
}

fn count(counter: &AtomicU32) {
    counter.fetch_add(1, SeqCst);
    let _ = futex::wake(counter, Flags::PRIVATE, 1);
}

/// Other threads stay parked until this is dropped. Only one may exist at a time.
pub struct Parked<'own> {
    own: &'own Link,
    displaced: SignalAction,
    complete: bool,
}

impl<'own> Parked<'own> {
    /// Parks every thread that will. The caller has blocked its own signals.
    pub fn all(own: &'own Link, text: &mut Table<u8>) -> Result<Self> {
        let tasks = procfs::open(c"/proc/self/task")?;
        while IN_HANDLER.load(SeqCst) != 0 {
            rustix::thread::sched_yield();
        }
        LINKS.store(ptr::null_mut(), SeqCst);
        PARKED.store(0, SeqCst);
        REVIVED.store(0, SeqCst);
        own.join();

        let displaced = SignalAction::of(PARK_SIGNAL);
        GLIBC_HANDLER.store(displaced.handler, SeqCst);
        // SAFETY: `handle` is async-signal-safe.
        unsafe { SignalAction::calling(handle).install(PARK_SIGNAL) };
        GATE.fetch_add(1, SeqCst);

        let mut parked = Parked { own, displaced, complete: false };
        parked.complete = gather(&tasks, text)?;
        waits::note_capture();
        Ok(parked)
    }

    pub fn threads(&self) -> impl Iterator<Item = &Thread> {
        linked()
    }

    /// Has one of [`Parked::threads`] do what only it can, while the caller waits.
    pub fn run_on(&self, thread: &Thread, mut errand: impl FnMut() -> Result<()>) -> Result<()> {
        if ptr::eq(thread, &self.own.thread) {
            return errand();
        }
        let mut result = Ok(());
        let mut errand: &mut dyn FnMut() = &mut || result = errand();
        ERRAND.store((&raw mut errand).cast(), SeqCst);
        RUNNER.store(thread.tid.load(SeqCst), SeqCst);
        // The gate does not change, so a thread that is just about to wait there misses a call.
        while RUNNER.load(SeqCst) != 0 {
            let _ = futex::wake(&GATE, Flags::PRIVATE, i32::MAX as u32);
            let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: 50_000 });
        }
        result
    }

    pub fn main_thread(&self) -> Option<&Thread> {
        let pid = sys::pid();
        self.threads().find(|thread| thread.captured_tid == pid)
    }

    /// Visits the tid of each thread that would not park.
    pub fn for_each_straggler(&self, visit: impl FnMut(i32) -> Result<()>) -> Result<()> {
        if self.complete { Ok(()) } else { for_each_running(&procfs::open(c"/proc/self/task")?, visit) }
    }

    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// In a restored process: revives the capturing thread, and waits until all are revived.
    pub fn resume(&self, message: NonZeroUsize) {
        self.own.resume(message);
        waits::note_restore();
        loop {
            match REVIVED.load(SeqCst) {
                revived if revived == PARKED.load(SeqCst) => return,
                revived => _ = futex::wait(&REVIVED, Flags::PRIVATE, revived, None),
            }
        }
    }
}

impl Drop for Parked<'_> {
    fn drop(&mut self) {
        // SAFETY: ignoring a signal discards those still queued. Then the old action is back.
        unsafe {
            if !self.complete || self.displaced.handler == libc::SIG_DFL {
                SignalAction { handler: libc::SIG_IGN, ..SignalAction::default() }.install(PARK_SIGNAL);
            }
            self.displaced.install(PARK_SIGNAL);
        }
        GATE.fetch_add(1, SeqCst);
        let _ = futex::wake(&GATE, Flags::PRIVATE, i32::MAX as u32);
    }
}

/// Signals until all have parked, since running threads may start others. False if one never does.
fn gather(tasks: &OwnedFd, text: &mut Table<u8>) -> Result<bool> {
    let began = sys::monotonic();
    let mut interval = Duration::from_micros(200);
    let mut next_round = began;
    loop {
        // In this order: if all the threads that exist were parked beforehand, no more can appear.
        let parked = PARKED.load(SeqCst);
        if u64::from(parked) + 2 == rustix::fs::fstat(tasks)?.st_nlink {
            return Ok(true);
        }
        let now = sys::monotonic();
        if now >= next_round {
            let mut hopeless = now - began > PATIENCE;
            for_each_running(tasks, |tid| {
                hopeless |= now - began > PATIENCE_IF_BLOCKED && cannot_park(tid, text);
                ask_to_park(tid);
                Ok(())
            })?;
            if hopeless {
                return Ok(false);
            }
            interval = (interval + interval / 8).min(Duration::from_millis(50));
            next_round = now + interval;
        }
        let timeout = Timespec { tv_sec: 0, tv_nsec: (next_round - now).subsec_nanos().into() };
        let _ = futex::wait(&PARKED, Flags::PRIVATE, parked, Some(&timeout));
    }
}

fn for_each_running(tasks: &OwnedFd, mut visit: impl FnMut(i32) -> Result<()>) -> Result<()> {
    let is_parked = |tid| linked().any(|thread| thread.captured_tid == tid);
    procfs::for_each_number(tasks, |tid| if is_parked(tid) { Ok(()) } else { visit(tid) })
}

/// Whether a thread has the signal blocked, or is a main thread that has exited before the others.
fn cannot_park(tid: i32, text: &mut Table<u8>) -> bool {
    procfs::signal_set(tid, "SigBlk:", text).is_ok_and(|blocked| {
        blocked >> (PARK_SIGNAL - 1) & 1 == 1
            || procfs::value(text, "State:").is_ok_and(|it| it.starts_with(b"Z"))
    })
}

fn ask_to_park(tid: i32) {
    // SAFETY: zeroes are a valid `siginfo_t`, and the kernel only reads it. The thread may be gone.
    unsafe {
        let mut info: libc::siginfo_t = mem::zeroed();
        info.si_code = libc::SI_QUEUE;
        let _ = syscall!(SYS_rt_tgsigqueueinfo, sys::pid(), tid, PARK_SIGNAL, &raw const info);
    }
}

extern "C" fn handle(signal: i32, info: &libc::siginfo_t, frame: &mut libc::ucontext_t) {
    if info.si_code != libc::SI_QUEUE {
        let theirs = GLIBC_HANDLER.load(SeqCst);
        if theirs > libc::SIG_IGN {
            // SAFETY: a real `setuid` is under way, and this is the handler that glibc installed for it.
            unsafe { mem::transmute::<usize, Handler>(theirs)(signal, info, frame) };
        }
    } else if step_out::is_in_vdso(frame) {
        step_out::begin(frame, park);
    } else if !loader::is_at_lock(frame) {
        park();
        owners::adopt_awaited(frame);
        waits::report_parking(frame);
        crate::traps::apply_to(frame);
    }
}

/// Called in a handler that blocks every signal. A request that comes too late finds the gate open.
fn park() {
    IN_HANDLER.fetch_add(1, SeqCst);
    let gate = GATE.load(SeqCst);
    if gate % 2 == 1 {
        let wait_at_gate = || {
            while GATE.load(SeqCst) == gate {
                if RUNNER.load(SeqCst) == sys::tid() {
                    // SAFETY: `run_on` keeps the errand alive, and leaves it alone until it has been run.
                    unsafe { (*ERRAND.load(SeqCst))() };
                    RUNNER.store(0, SeqCst);
                }
                let _ = futex::wait(&GATE, Flags::PRIVATE, gate, None);
            }
        };
        let link = Link::for_this_thread();
        let resumed = context::mark(&link.thread.context, &mut || {
            link.join();
            wait_at_gate();
        });
        if let Some(message) = resumed {
            link.resume(message);
            wait_at_gate();
        }
    }
    IN_HANDLER.fetch_sub(1, SeqCst);
}
