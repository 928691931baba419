//! The one place where the library waits.
//!
//! An operation of several steps, such as a collective, is an `async fn` that awaits one request of
//! `regrow_rank` at a time. [`block_on`] runs it to its end, and [`spawn`] leaves it in the background.
//! While anything is in the background, every wait is a `wait_any` that includes it. The choice is
//! recorded, so replay takes each background step at the same point of the program.
//!
//! Recorded choices cost a round trip before the next send. With nothing in the background, which is the
//! usual case, waiting records none.
//!
//! Under `MPI_THREAD_MULTIPLE` other threads come in during any wait. They may take steps in the background too, so the
//! wait then ends with nothing, and is made anew.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use regrow_rank::{Pattern, Request, Status};

use crate::global::Global;

/// What the future that was polled last is waiting for.
static AWAITED: Global<Option<Request>> = Global::new(None);
static BACKGROUND: Global<Vec<Operation>> = Global::new(Vec::new());

struct Operation {
    awaited: Request,
    rest: Pin<Box<dyn Future<Output = ()>>>,
}

/// The outcome of a background operation, once it has one.
pub struct Task<T>(Rc<Cell<Option<T>>>);

impl<T> Task<T> {
    pub fn take_outcome(&self) -> Option<T> {
        self.0.take()
    }
}

/// Waits for `request` and uses it up, from inside an operation.
pub async fn completion(request: Request) -> Status {
    let mut announced = false;
    poll_fn(|_| match std::mem::replace(&mut announced, true).then(|| regrow_rank::wait(request)).flatten() {
        Some(status) => Poll::Ready(status),
        None => {
            AWAITED.with(|awaited| *awaited = Some(request));
            Poll::Pending
        }
    })
    .await
}

/// Runs an operation until it ends or needs a request.
fn step<T>(operation: Pin<&mut (impl Future<Output = T> + ?Sized)>) -> Result<T, Request> {
    match operation.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => Ok(outcome),
        Poll::Pending => Err(AWAITED.with(Option::take).expect("operations await only `completion`")),
    }
}

pub fn block_on<T>(operation: impl Future<Output = T>) -> T {
    let mut operation = pin!(operation);
    loop {
        match step(operation.as_mut()) {
            Ok(outcome) => return outcome,
            Err(awaited) => serve_background_until(awaited),
        }
    }
}

/// Takes an operation's first step now, and the others inside later calls.
pub fn spawn<T: 'static>(operation: impl Future<Output = T> + 'static) -> Task<T> {
    let outcome = Rc::new(Cell::new(None));
    let task = Task(outcome.clone());
    resume(Box::pin(async move { outcome.set(Some(operation.await)) }));
    task
}

fn resume(mut rest: Pin<Box<dyn Future<Output = ()>>>) {
    if let Err(awaited) = step(rest.as_mut()) {
        BACKGROUND.with(|background| background.push(Operation { awaited, rest }));
    }
}

fn advance(index: usize) {
    resume(BACKGROUND.with(|background| background.remove(index)).rest);
    regrow_rank::threads::rouse(None);
}

#[inline]
fn is_idle() -> bool {
    BACKGROUND.with(|background| background.is_empty())
}

fn background_requests() -> Vec<Request> {
    BACKGROUND.with(|background| background.iter().map(|operation| operation.awaited).collect())
}

#[inline]
fn serve_background_until(request: Request) {
    while !is_idle() && wait_any(&[request]).is_none() {}
}

/// Waits for `request` and uses it up.
#[inline]
pub fn wait(request: Request) -> Status {
    loop {
        if let Some(status) = try_wait(request) {
            return status;
        }
    }
}

/// The same, or `None` after a step in the background, or when other threads have been in.
#[inline]
pub fn try_wait(request: Request) -> Option<Status> {
    if !is_idle() {
        wait_any(&[request])?;
    }
    regrow_rank::wait(request)
}

/// The index of a target that may now be waited for, or `None` after a step in the background.
/// There must be a target or something in the background.
pub fn wait_any(targets: &[Request]) -> Option<usize> {
    choose_by(targets, |requests| if requests.len() == 1 { Some(0) } else { regrow_rank::wait_any(requests) })
}

/// The same for a caller that another thread may satisfy too, which then [rouses](regrow_rank::threads::rouse) it.
pub fn wait_any_or_thread(targets: &[Request]) -> Option<usize> {
    choose_by(targets, regrow_rank::wait_any)
}

#[inline]
fn choose_by(targets: &[Request], choose: impl Fn(&[Request]) -> Option<usize>) -> Option<usize> {
    if is_idle() {
        return choose(targets);
    }
    let mut requests = background_requests();
    let in_background = requests.len();
    requests.extend(targets);
    let chosen = choose(&requests)?;
    if chosen < in_background {
        advance(chosen);
    }
    chosen.checked_sub(in_background)
}

/// Like [`wait_any`], but for one or more targets. Empty after a step in the background.
pub fn wait_some(targets: &[Request]) -> Vec<usize> {
    if is_idle() && targets.len() > 1 {
        return regrow_rank::wait_some(targets).unwrap_or_default();
    }
    wait_any(targets).into_iter().collect()
}

pub fn probe(pattern: Pattern) -> Status {
    loop {
        match regrow_rank::probe_or_wait_any(pattern, &background_requests()) {
            Some(Ok(status)) => return status,
            Some(Err(index)) => advance(index),
            None => {}
        }
    }
}

/// Takes every background step that needs no waiting. Calls that test begin with this.
pub fn poll_background() {
    while !is_idle() {
        match regrow_rank::test_any(&background_requests()) {
            Some(index) => advance(index),
            None => return,
        }
    }
}
