//! One pass over a source, for all of its deposits.
//!
//! A thread, the *mover*, reads a stripe, [prepares](crate::preparer) it, and encrypts and sends each vault's block while all of that is
//! in its core's cache. So the deposits go at the pace of the slowest. That costs little, since a checkpoint is not durable before its last copy is.
//! But a peer that hangs or crawls must hold up no other, so it is soon left behind, with a mover of its own.

use crate::Failure;
use crate::block::{Digest, Head};
use crate::feed::{Fed, Feed, feed};
use crate::loan::Loan;
use crate::message::Channel;
use crate::preparer::Preparer;
use crate::priority::Priority;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

/// How long a deposit may leave the others idle for each block that it has taken. So none is held below 8 MiB of its copy a second.
/// At half that pace the protocol would take its vault for a slow one.
const FAIR_WAIT: Duration = Duration::from_millis(16);
/// How much of that it may save up, and how late it may begin, as after waiting for another rank's copy to be synced.
const ALLOWANCE: Duration = Duration::from_secs(2);
/// Waits are counted in these, so that a pause of the whole daemon counts as only one.
const SLICE: Duration = Duration::from_millis(100);
/// The deposits of a checkpoint are asked for one by one, within this time. One that comes later stands in for a vault that is silent.
const ASKED_WITHIN: Duration = Duration::from_millis(100);
/// No pass begins sooner after the first of them, or it might have no others.
const LEAST_WAIT: Duration = Duration::from_millis(2);

pub struct Pass {
    asked: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// The seats whose deposits are not ready yet.
    awaited: usize,
    is_hurried: bool,
    /// Those that are. A mover is waiting if there are any.
    takers: Vec<Taker>,
}

/// One deposit's place in a pass.
pub struct Seat {
    pass: Arc<Pass>,
    is_awaited: AtomicBool,
    is_given_up: AtomicBool,
}

struct Taker {
    loan: Arc<Loan>,
    /// Of the blocks that its vault has.
    digests: Vec<Option<Digest>>,
    outlet: Outlet,
    /// For how long it may yet leave the others idle.
    allowance: Duration,
}

enum Outlet {
    Here(Feed),
    There(Box<Channel>, Sender<(Channel, Result<(), Failure>)>),
}

impl Pass {
    pub fn first_seat() -> Seat {
        Arc::new(Pass { asked: Instant::now(), state: Mutex::default(), changed: Condvar::new() }).seat()
    }

    fn seat(self: Arc<Self>) -> Seat {
        self.change(|state| {
            state.awaited += 1;
            state.is_hurried |= self.asked.elapsed() > ASKED_WITHIN;
        });
        Seat { pass: self, is_awaited: true.into(), is_given_up: false.into() }
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.state.lock().unwrap());
        self.changed.notify_all();
        outcome
    }

    fn await_takers(&self) -> Vec<Taker> {
        std::thread::sleep(LEAST_WAIT.saturating_sub(self.asked.elapsed()));
        let is_early = |state: &mut State| state.awaited > 0 && !state.is_hurried;
        let mut state =
            self.changed.wait_timeout_while(self.state.lock().unwrap(), ALLOWANCE, is_early).unwrap().0;
        std::mem::take(&mut state.takers)
    }
}

impl Seat {
    pub fn beside(&self) -> Seat {
        Arc::clone(&self.pass).seat()
    }

    /// The others wait for this deposit no longer.
    pub fn give_up(&self) {
        self.is_given_up.store(true, SeqCst);
        self.end_wait();
    }

    fn end_wait(&self) {
        if self.is_awaited.swap(false, SeqCst) {
            self.pass.change(|state| state.awaited -= 1);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.end_wait();
    }
}

impl Loan {
    /// Sends the blocks that do not have these digests, and gives the channel back. The last of them may still be queued there.
    pub fn send_to(
        self: &Arc<Self>,
        to: Channel,
        digests: Vec<Option<Digest>>,
    ) -> (Channel, Result<(), Failure>) {
        let (give_back, outcome) = channel();
        self.join(Outlet::There(Box::new(to), give_back), digests);
        outcome.recv().expect("every taker is ended")
    }

    /// The same blocks, for this machine.
    pub fn blocks(self: &Arc<Self>, digests: Vec<Option<Digest>>) -> Fed {
        let (feed, fed) = feed(self.shape);
        self.join(Outlet::Here(feed), digests);
        fed
    }

    fn join(self: &Arc<Self>, outlet: Outlet, digests: Vec<Option<Digest>>) {
        let (pass, loan) = (Arc::clone(&self.seat.pass), Arc::clone(self));
        let is_first = pass.change(|state| {
            state.takers.push(Taker { loan, digests, outlet, allowance: ALLOWANCE });
            state.takers.len() == 1
        });
        self.seat.end_wait();
        if is_first {
            start_mover(0, move || pass.await_takers());
        }
    }
}

fn start_mover(first: usize, takers: impl FnOnce() -> Vec<Taker> + Send + 'static) {
    // A thread that cannot be started does not give its closure back.
    let takers = Arc::new(Mutex::new(Some(takers)));
    let take = move || takers.lock().unwrap().take().expect("it runs once")();
    let mover = take.clone();
    let started = std::thread::Builder::new().name("vault-move".into()).spawn(move || {
        Priority::Background.apply();
        move_stripes(first, mover());
    });
    if let Err(error) = started {
        end_all(take(), &Failure::NoThread(error));
    }
}

fn move_stripes(first: usize, mut takers: Vec<Taker>) {
    let (shape, profile) = (takers[0].loan.shape, Arc::clone(&takers[0].loan.profile));
    let mut preparer = Preparer::new(profile, shape);
    for stripe in first..shape.blocks() {
        drain_all(stripe, &mut takers);
        if takers.is_empty() {
            return;
        }
        // Any of them may end meanwhile.
        let read = |buffer: &mut [u8], at| {
            let mut outcomes = takers.iter().map(|taker| taker.loan.read(buffer, at));
            outcomes.find(|it| !matches!(it, Err(Failure::Abandoned))).unwrap_or(Err(Failure::Abandoned))
        };
        let columns = Vec::from_iter(takers.iter().map(|taker| taker.column(stripe)));
        if let Err(failure) = preparer.prepare(stripe, &columns, &read) {
            return end_all(takers, &failure);
        }
        for (index, &column) in columns.iter().enumerate().rev() {
            if let Err(failure) = takers[index].send(stripe, preparer.block(column)) {
                takers.remove(index).end(Err(failure));
            }
        }
    }
    takers.into_iter().for_each(|taker| taker.end(Ok(())));
}

/// Waits until each can take its block of `stripe`, has ended, or has been left behind.
fn drain_all(stripe: usize, takers: &mut Vec<Taker>) {
    for index in (0..takers.len()).rev() {
        let mut taker = takers.remove(index);
        match taker.drain(takers) {
            Ok(true) => takers.insert(index, taker),
            Ok(false) => start_mover(stripe, move || vec![taker]),
            Err(failure) => taker.end(Err(failure)),
        }
    }
}

fn end_all(takers: Vec<Taker>, failure: &Failure) {
    takers.into_iter().for_each(|taker| taker.end(Err(Failure::Reported(failure.to_string()))));
}

impl Taker {
    fn column(&self, stripe: usize) -> (usize, Option<Digest>) {
        (self.loan.shape.column(), self.digests.get(stripe).copied().flatten())
    }

    /// Says whether it is ready for a block. Otherwise it has held `others` up for too long.
    fn drain(&mut self, others: &[Taker]) -> Result<bool, Failure> {
        self.allowance = (self.allowance + FAIR_WAIT).min(ALLOWANCE);
        let (mut limit, mut waited) = (Duration::ZERO, Duration::ZERO);
        loop {
            let since = Instant::now();
            let is_ready = match &mut self.outlet {
                _ if self.loan.is_taken_back() => return Err(Failure::Abandoned),
                Outlet::There(channel, _) if waited >= channel.patience => {
                    return Err(regrow_transport::Error::TimedOut.into());
                }
                Outlet::There(channel, _) => channel.drain(limit)?,
                Outlet::Here(feed) => feed.drain(limit)?,
            };
            if limit > Duration::ZERO {
                let wait = since.elapsed().min(2 * SLICE);
                waited += wait;
                // Behind one slow link all are late, and a pass for each would only add work.
                let mut backlogs = others.iter().filter_map(Taker::backlog).peekable();
                if backlogs.peek().is_none() || backlogs.any(|backlog| backlog == 0) {
                    self.allowance = self.allowance.saturating_sub(wait);
                }
            }
            let is_given_up = self.loan.seat.is_given_up.load(SeqCst) && waited > Duration::ZERO;
            if !others.is_empty() && (self.allowance.is_zero() || waited >= ALLOWANCE || is_given_up) {
                return Ok(false);
            } else if is_ready {
                return Ok(true);
            }
            limit = SLICE;
        }
    }

    fn backlog(&self) -> Option<u64> {
        if let Outlet::There(channel, _) = &self.outlet { Some(channel.backlog()) } else { None }
    }

    fn send(&mut self, stripe: usize, block: Option<(Head, &[u8])>) -> Result<(), Failure> {
        match &mut self.outlet {
            Outlet::Here(feed) => feed.send(block),
            Outlet::There(channel, _) => channel.offer(stripe, block),
        }
    }

    fn end(self, outcome: Result<(), Failure>) {
        match self.outlet {
            Outlet::Here(feed) => outcome.unwrap_or_else(|failure| feed.fail(failure)),
            Outlet::There(channel, give_back) => _ = give_back.send((*channel, outcome)),
        }
    }
}
