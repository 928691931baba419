//! The name of the call to MPI that the program made last, for telling what the rank waits in.

use regrow_protocol::rank::{Blocked, Need};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

static NAME: AtomicPtr<&'static str> = AtomicPtr::new(std::ptr::from_ref(&"MPI_Init").cast_mut());

#[inline(always)]
pub fn name_call(name: &'static &'static str) {
    NAME.store(std::ptr::from_ref(name).cast_mut(), Relaxed);
}

pub fn blocked(mut needs: Vec<Need>, is_polling: bool) -> Blocked {
    // SAFETY: it was made from a static reference.
    let call = unsafe { *NAME.load(Relaxed) };
    // Those of a collective would mean nothing to the user.
    let has_tags = ["ecv", "robe", "Wait", "Test"].iter().any(|part| call.contains(part));
    for need in needs.iter_mut().filter(|_| !has_tags) {
        if let Need::Message { tag, .. } = need {
            *tag = None;
        }
    }
    Blocked { call: call.into(), needs, is_polling }
}
