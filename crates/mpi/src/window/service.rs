//! Orders that a target carries out in any wait or poll of its own.
//!
//! They are [one-sided messages](regrow_rank::ONE_SIDED), so replay carries them out at the same points. One thread does it,
//! which makes every operation atomic. A rank that computes serves nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use regrow_rank::{Address, ONE_SIDED, OneSided, Payload};
use serde::{Deserialize, Serialize};

use super::active::Phase;
use super::locks::{Lock, Locks};
use super::{Win, answer, operation};
use crate::comm::Context;
use crate::global::Global;

static WINDOWS: Global<BTreeMap<Context, Rc<Win>>> = Global::new(BTreeMap::new());

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    /// Apply the operations that follow. All other orders are answered.
    Apply,
    Lock(Lock),
    Unlock,
    Flush,
}

#[derive(Serialize, Deserialize)]
struct Header {
    window: [u8; 8],
    phase: Phase,
    order: Order,
}

#[derive(Default)]
pub struct Service {
    locks: Locks,
    /// Messages from origins that are ahead of this rank in their active epochs.
    early: Vec<OneSided>,
    /// Origins that have yet to be told that an operation failed.
    refused: BTreeSet<usize>,
}

impl Service {
    pub fn note_refusal(&mut self, origin: usize) {
        self.refused.insert(origin);
    }

    pub fn take_refusal(&mut self, origin: usize) -> bool {
        self.refused.remove(&origin)
    }
}

/// Some bytes, and then an operand that is still in the program's memory.
struct Joined<'a>(&'a [u8], &'a dyn Payload);

impl Payload for Joined<'_> {
    fn size(&self) -> usize {
        self.0.len() + self.1.size()
    }

    fn read(&self, offset: usize, room: &mut [u8]) {
        let first = self.0.get(offset..).unwrap_or_default();
        let (start, rest) = room.split_at_mut(first.len().min(room.len()));
        start.copy_from_slice(&first[..start.len()]);
        self.1.read(offset.saturating_sub(self.0.len()), rest);
    }
}

/// A window of one rank is sent nothing, and so costs its waits nothing.
pub fn open(win: &Rc<Win>) {
    WINDOWS.with(|windows| windows.insert(win.comm.context.get(), win.clone()));
    if win.len() > 1 {
        regrow_rank::open_service(win.comm.group.members(), serve);
    }
}

pub fn close(win: &Win) {
    WINDOWS.with(|windows| windows.remove(&win.comm.context.get()));
    if win.len() > 1 {
        regrow_rank::close_service(win.comm.group.members());
    }
}

/// For a call that waits for nobody, and that a program may repeat until another rank has changed its window.
pub fn look(win: &Win) {
    if win.len() > 1 {
        crate::progress::poll_background();
        regrow_rank::serve();
    }
}

pub fn send(win: &Win, target: usize, order: Order, operations: &[u8], operand: &dyn Payload) {
    let phase = win.active.borrow().phase_towards(target);
    let header = Header { window: win.comm.context.get().to_bytes(), phase, order };
    let header = postcard::to_stdvec(&header).expect("a Vec accepts every write");
    let (message, to) = (Joined(&header, &Joined(operations, operand)), win.comm.group.world_rank(target));
    if target == win.comm.rank {
        let mut payload = vec![0; message.size()];
        message.read(0, &mut payload);
        serve(vec![OneSided { source: to, payload }]);
    } else {
        regrow_rank::send(Address { to, context: ONE_SIDED, tag: 0 }, &message);
    }
}

/// Call when this rank has come to another phase.
pub fn catch_up(win: &Win) {
    let early = std::mem::take(&mut win.service.borrow_mut().early);
    serve(early);
}

/// Says whether the lock is granted now. If not, an answer will grant it.
pub fn lock(win: &Win, origin: usize, lock: Lock) -> bool {
    win.service.borrow_mut().locks.request(origin, lock)
}

pub fn unlock(win: &Win) {
    let granted = win.service.borrow_mut().locks.release();
    granted.into_iter().for_each(|origin| answer::send(win, origin, &[]));
}

fn serve(messages: Vec<OneSided>) {
    for message in messages {
        let (Header { window, phase, order }, operations) =
            postcard::take_from_bytes(&message.payload).expect("this library encoded it");
        let win = WINDOWS.with(|windows| windows.get(&Context::from_bytes(window)).cloned());
        let win = win.expect("no rank frees a window until all have had their answers");
        let origin = win.comm.group.rank_of(message.source).expect("only members use a window");
        if win.active.borrow().has_reached(phase, origin) {
            carry_out(&win, origin, order, operations);
        } else {
            win.service.borrow_mut().early.push(message);
        }
    }
}

fn carry_out(win: &Win, origin: usize, order: Order, operations: &[u8]) {
    match order {
        Order::Apply => {
            if operation::apply_all(win, origin, operations).is_err() {
                win.service.borrow_mut().note_refusal(origin);
            }
        }
        Order::Lock(wanted) if !lock(win, origin, wanted) => {}
        Order::Lock(_) | Order::Flush => answer::send(win, origin, &[]),
        Order::Unlock => {
            answer::send(win, origin, &[]);
            unlock(win);
        }
    }
}
