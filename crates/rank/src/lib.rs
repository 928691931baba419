//! The part of Regrow that lives inside a rank. It knows world ranks and bytes, and nothing else of MPI.
//!
//! Every answer that timing decides is recorded, and given again on replay. The caller must be
//! deterministic given those answers. Any call may take a checkpoint, and may therefore return in
//! a new process on another machine. Threads take turns, and so do the calls that
//! `regrow_interpose` diverts here from the C library.

mod abort;
mod annex;
mod call_name;
mod checkpoint;
mod foreign_launcher;
mod guest;
mod heap;
mod hold_out;
mod leaving;
mod link;
mod lost_link;
mod owner_lock;
mod program_buffer;
mod recorder;
mod runtime;
mod solo;
mod stack;
mod start;
pub mod threads;

pub use abort::abort;
pub use call_name::name_call;
pub use leaving::send_unless_finalized;
pub use program_buffer::Scattered;
pub use regrow_interpose::CLOCK_RESOLUTION;
pub use regrow_protocol::rank::{Address, ONE_SIDED, OneSided, Pattern, Payload, Request, Status};
pub use runtime::Server;
pub use stack::{allow_trampolines, apart, apart_for_call, wipe_for_callback};

use program_buffer::{Outgoing, ProgramBuffer};
use regrow_interpose::Patience;
use regrow_interpose::entries::{self, Purpose};
use regrow_protocol::FirstPlacement;
use regrow_protocol::rank::{Answer, HowMany, Query};
use regrow_shm::Record;
use runtime::{Runtime, through_interruptions, try_with, until_other_threads, with};

regrow_snapshot::interpose_locks!();

/// Joins the job, and returns this rank and the number of ranks. A program that Regrow did not start is a job of one.
///
/// The third result says that ranks may have scripts, as in any protected job. Then none may return to the program until all have come this far.
pub fn init() -> (u32, u32) {
    let (rank, size) = with(Runtime::init);
    regrow_interpose::take_over_from_tee();
    with(Runtime::outlive_script);
    with(Runtime::await_other_ranks);
    (rank, size)
}

/// Which of the job's programs this is, from 0.
pub fn appnum() -> u32 {
    with(Runtime::appnum)
}

/// Which ranks shared a machine when the job began. It is the same for every rank and incarnation.
pub fn first_placement() -> FirstPlacement {
    with(Runtime::first_placement)
}

/// Notes that the program has passed the barrier of `MPI_Finalize`. It may exit at once: the daemon has all that was sent.
pub fn finalize() {
    with(|runtime| {
        runtime.call(|engine, link| engine.poll_finish(link));
        runtime.session(|session| session.clocks().check_readings());
        runtime.last_messages.clear();
        runtime.reach(Record::Finalized);
        regrow_interpose::note_finalized();
    });
}

/// The job's answer may be wrong. `text` follows the words "rank N".
pub fn doubt(text: &str) {
    if regrow_shm::Board::inherited().is_some() {
        regrow_interpose::doubt::note(text);
    } else if !runtime::is_ranks_child() {
        // With protection off, which has no board.
        try_with(Patience::Brief, |runtime| runtime.tell(Record::Doubt(text.into())));
    }
}

/// Tells the user of something that this rank did. `text` follows the words "rank N".
pub fn warn(text: String) {
    if !runtime::is_ranks_child() {
        with(|runtime| runtime.tell(Record::Warn(text)));
    }
}

/// The name of the machine to which the rank was first dealt, wherever it is now.
pub fn machine_name() -> String {
    start::MACHINE.get().cloned().unwrap_or_else(link::host_name)
}

/// Seconds on a recorded clock that never runs backwards. A signal handler that has interrupted Regrow gets no receipt.
/// Nor does a thread that `may_be_watchdog` while another is in a call, since that call may never end.
pub fn seconds(may_be_watchdog: bool) -> f64 {
    if runtime::is_ranks_child() || may_be_watchdog && regrow_interpose::has_own_timers() {
        return unrecorded_seconds();
    }
    let patience = if may_be_watchdog { Patience::Brief } else { Patience::Endless };
    let mut wait = regrow_interpose::Wait::default();
    let mut entry = None;
    loop {
        let (mut recorded, is_shared) = (None, entries::is_shared());
        if is_shared && entry.is_none() {
            entry = apart_for_call(|| entries::enter(Purpose::Reading));
        }
        try_with(patience, |runtime| {
            recorded = Some((is_shared == entries::is_shared()).then(|| runtime.time(&mut wait)).flatten())
        });
        match recorded {
            None => return unrecorded_seconds(),
            Some(None) => wait.nap(),
            Some(Some(time)) => return time.as_secs_f64(),
        }
    }
}

/// The same clock with no receipt, for a thread that may run beside the one that calls in.
pub fn unrecorded_seconds() -> f64 {
    regrow_interpose::now_for_any_thread().as_secs_f64()
}

/// Copies `payload` into the sender log. The send is then complete.
pub fn send(address: Address, payload: &dyn Payload) {
    with(|runtime| runtime.send(address, Outgoing::Gathered(payload), false));
}

/// The same, and quicker.
pub fn send_bytes(address: Address, bytes: &[u8]) {
    with(|runtime| runtime.send(address, Outgoing::Contiguous(bytes), false));
}

/// Like `send`, with a request that completes once a receive has matched the message.
pub fn send_synchronous(address: Address, payload: &dyn Payload) -> Request {
    with(|runtime| runtime.send(address, Outgoing::Gathered(payload), true))
        .expect("a synchronous send has a request")
}

/// Posts a receive.
///
/// # Safety
/// `buffer` must stay valid for writes of `capacity` bytes until the request completes.
pub unsafe fn receive(pattern: Pattern, buffer: *mut u8, capacity: usize) -> Request {
    // SAFETY: the caller's promise.
    let buffer = unsafe { ProgramBuffer::new(buffer, capacity) };
    with(|runtime| runtime.receive(pattern, buffer))
}

/// Posts a receive into memory that is not in one piece.
///
/// # Safety
/// `memory` must stay valid until the request completes. Any thread that calls in may write to it.
pub unsafe fn receive_scattered(pattern: Pattern, memory: *const dyn Scattered) -> Request {
    // SAFETY: the caller's promise.
    let buffer = unsafe { ProgramBuffer::scattered(memory) };
    with(|runtime| runtime.receive(pattern, buffer))
}

/// Waits for a request and uses it up. Returns at once if another call has reported it complete.
///
/// This and the other waits give `None` if other threads have been in the library meanwhile.
pub fn wait(request: Request) -> Option<Status> {
    let query = Query { requests: &[request], how_many: HowMany::One, probe: None, blocking: true };
    until_other_threads(|runtime| runtime.wait(&query, |engine, link| engine.poll_wait(link, request)))
        .map(|it| it.0)
}

/// The index of a complete request. With no `requests` it waits only for another thread.
pub fn wait_any(requests: &[Request]) -> Option<usize> {
    await_answer(requests, HowMany::One, None)?.index()
}

/// The indices of one or more complete requests, ascending. `requests` must not be empty.
pub fn wait_some(requests: &[Request]) -> Option<Vec<usize>> {
    await_answer(requests, HowMany::Several, None).map(|it| it.indices())
}

pub fn test_any(requests: &[Request]) -> Option<usize> {
    ask(requests, HowMany::One, None).index()
}

pub fn test_some(requests: &[Request]) -> Vec<usize> {
    ask(requests, HowMany::Several, None).indices()
}

pub fn test_all(requests: &[Request]) -> bool {
    ask(requests, HowMany::All, None) == Answer::All
}

pub fn try_probe(pattern: Pattern) -> Option<Status> {
    ask(&[], HowMany::One, Some(pattern)).probed()
}

/// Waits until a request completes (`Err(index)`) or a message can be probed (`Ok(status)`).
pub fn probe_or_wait_any(pattern: Pattern, requests: &[Request]) -> Option<Result<Status, usize>> {
    let answer = await_answer(requests, HowMany::One, Some(pattern))?;
    Some(answer.probed().ok_or_else(|| answer.index().expect("a wait does not miss")))
}

/// Lets these ranks send messages in the context [`ONE_SIDED`]. `server` gets them inside any later wait or poll.
pub fn open_service(mut origins: impl Iterator<Item = u32>, server: Server) {
    with(|runtime| runtime.open_service(&mut origins, server));
}

/// Undoes one [`open_service`].
pub fn close_service(mut origins: impl Iterator<Item = u32>) {
    with(|runtime| runtime.close_service(&mut origins));
}

/// Serves the one-sided messages that have arrived. Replay serves just the same ones.
pub fn serve() {
    through_interruptions(Runtime::look_for_one_sided);
}

/// Cancels a receive that has not been matched. Either way, the request must still be waited for.
pub fn cancel(request: Request) {
    with(|runtime| runtime.call(|engine, link| engine.poll_cancel(link, request)));
}

/// Lets a request complete unobserved.
pub fn forget(request: Request) {
    with(|runtime| runtime.forget(request));
}

fn ask(requests: &[Request], how_many: HowMany, probe: Option<Pattern>) -> Answer {
    through_interruptions(|runtime| runtime.ask(Query { requests, how_many, probe, blocking: false }))
}

fn await_answer(requests: &[Request], how_many: HowMany, probe: Option<Pattern>) -> Option<Answer> {
    until_other_threads(|runtime| runtime.ask(Query { requests, how_many, probe, blocking: true }))
}

/// Call before returning to the program.
#[inline]
pub fn end_call() {
    runtime::end_call();
    annex::load_if_due();
}
