//! When a rank of a job with `--network verbs` loads libibverbs.
//!
//! That uses the program's heap, so every incarnation must do it at the same point, and with the same outcome. It is done as the
//! first MPI call ends, and is recorded as if the program had loaded the libraries. A rank that began over TCP does it as the first
//! call ends after its restore, which may itself be inside `malloc` or the loader.

use regrow_verbs::annex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_DUE: AtomicBool = AtomicBool::new(false);

/// Call for each new link.
pub fn note_link(has_verbs: bool) {
    IS_DUE.store(has_verbs && !annex::has_been_sought(), Relaxed);
}

/// Call outside the runtime. A failure leaves the rank's lanes on TCP.
#[inline]
pub fn load_if_due() {
    #[cold]
    fn load() {
        if !crate::runtime::is_inside() {
            IS_DUE.store(false, Relaxed);
            let _ = annex::load(std::env::var(annex::VARIABLE).ok().as_deref());
        }
    }
    if IS_DUE.load(Relaxed) {
        load();
    }
}
