//! When a rank of a job with `--network verbs` loads libibverbs.
//!
//! That uses the program's heap, so every incarnation must do it at the same point. A failure leaves the rank's lanes on TCP.

use regrow_interpose::thread;
use regrow_verbs::annex;
use std::ffi::c_char;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The thread that is to load it at the end of its next MPI call, or else zero.
static LOADER: AtomicUsize = AtomicUsize::new(0);

fn load() {
    LOADER.store(0, Relaxed);
    let _ = annex::load(std::env::var(annex::VARIABLE).ok().as_deref());
}

/// Its libraries thus count among those that the program starts with.
///
/// # Safety
/// The process must have one thread, and that must be its environment.
pub unsafe fn load_at_start(environment: *const *const c_char) {
    unsafe extern "C" {
        static mut environ: *const *const c_char;
    }
    // SAFETY: the C library has not started yet, and will store the same.
    unsafe { environ = environment };
    load();
}

/// Call for each new link. A rank that began over TCP has been restored in some call, where the loader may not be safe to use.
pub fn note_link(has_verbs: bool) {
    LOADER.store(if has_verbs && !annex::has_been_sought() { thread() } else { 0 }, Relaxed);
}

/// Call outside the runtime, which then records this as if the program had loaded the libraries.
#[inline]
pub fn load_if_due() {
    #[cold]
    fn load_if_ours() {
        if LOADER.load(Relaxed) == thread() && !crate::runtime::is_inside() {
            load();
        }
    }
    if LOADER.load(Relaxed) != 0 {
        load_if_ours();
    }
}
