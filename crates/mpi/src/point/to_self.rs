//! Synchronous sends from a rank to itself.
//!
//! Their acknowledgements go through the sender log like any other, and so take a while. But a program
//! that has received its own message knows that the send is complete, and expects the next test to agree.

use regrow_rank::{Address, Pattern, Request};

use crate::comm::Context;
use crate::environment;
use crate::global::Global;

/// Those that the program has not yet completed or freed.
static PENDING: Global<Vec<Request>> = Global::new(Vec::new());

pub fn note_started(send: Request, to: u32) {
    if to == environment::world_rank() {
        PENDING.with(|pending| pending.push(send));
    }
}

pub fn note_ended(send: Request) {
    PENDING.with(|pending| pending.retain(|&other| other != send));
}

/// Call once a receive has been waited for, by which time its acknowledgement is in the log.
#[inline(always)]
pub(super) fn note_received(from: u32) {
    if from == environment::world_rank() && PENDING.with(|pending| !pending.is_empty()) {
        await_acknowledgements(from);
    }
}

/// A channel keeps its order, so they have all arrived when an empty message sent after them has.
#[cold]
fn await_acknowledgements(own: u32) {
    let context = Context::ECHO.point_to_point();
    regrow_rank::send(Address { to: own, context, tag: 0 }, &[]);
    let pattern = Pattern { source: Some(own), context, tag: Some(0) };
    // SAFETY: nothing is written to a buffer of no bytes.
    let echo = unsafe { regrow_rank::receive(pattern, std::ptr::dangling_mut(), 0) };
    while regrow_rank::wait(echo).is_none() {}
}
