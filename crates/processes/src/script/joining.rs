//! A program behind a script may have threads that use files when recording begins, in `MPI_Init`. Each of their calls must
//! be over before the rank lists its descriptors, or else be recorded.

use regrow_shm::clock;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::{Op, Syscall, borrow, role};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

const NAP: Duration = Duration::from_micros(200);
/// A call that takes longer is waiting for another process, as the opening of a FIFO does.
const PATIENCE: Duration = Duration::from_secs(10);

static HAS_THREADS: AtomicBool = AtomicBool::new(false);
/// Whether this program has started a process before `MPI_Init`.
static HAS_FORKED: AtomicBool = AtomicBool::new(false);
/// The process that is beginning to record. A copy of it has another id.
static JOINING: AtomicI32 = AtomicI32::new(0);
static PASSES: AtomicU32 = AtomicU32::new(0);

thread_local!(static MAY_PASS: Cell<bool> = const { Cell::new(false) });

/// Recording does not begin while this lives, so the call must be made before it is dropped.
pub struct Pass(());

impl Drop for Pass {
    fn drop(&mut self) {
        MAY_PASS.set(false);
        PASSES.fetch_sub(1, SeqCst);
    }
}

pub fn has_threads() -> bool {
    HAS_THREADS.load(SeqCst)
}

pub fn has_forked() -> bool {
    HAS_FORKED.load(SeqCst)
}

/// Comes before each call.
pub fn admit(call: Syscall) -> Option<Pass> {
    let is_start = call.op() == Op::Start;
    if is_start && role::is_in_script() && !regrow_sys::process::starts_thread(call) {
        HAS_FORKED.store(true, SeqCst);
    }
    if role::is_open() || !role::is_in_script() {
        return None;
    } else if regrow_sys::process::starts_thread(call) {
        HAS_THREADS.store(true, SeqCst);
    }
    let uses_file = || call.place().is_some() || call.op().takes_descriptor() && !may_wait(call);
    if !HAS_THREADS.load(SeqCst) || MAY_PASS.get() || !uses_file() {
        return None;
    }
    while !role::is_open() {
        PASSES.fetch_add(1, SeqCst);
        MAY_PASS.set(true);
        let pass = Pass(());
        if JOINING.load(SeqCst) != real_pid() {
            return Some(pass);
        }
        drop(pass);
        sleep(NAP);
    }
    None
}

/// Whether it is a call on a pipe, a socket or the like.
fn may_wait(call: Syscall) -> bool {
    use libc::{S_IFDIR, S_IFMT, S_IFREG};
    let status = rustix::fs::fstat(borrow(call.int(0).max(0)));
    status.is_ok_and(|status| ![S_IFREG, S_IFDIR].contains(&(status.st_mode & S_IFMT)))
}

/// They go on when recording has begun.
pub fn hold_other_threads() {
    if !HAS_THREADS.load(SeqCst) {
        return;
    }
    regrow_clocks::note_thread();
    MAY_PASS.set(true);
    JOINING.store(real_pid(), SeqCst);
    let deadline = clock() + PATIENCE;
    while PASSES.load(SeqCst) != 0 && clock() < deadline {
        sleep(NAP);
    }
}
