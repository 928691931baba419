//! What is due to happen, earliest first. Events for the same instant keep the order of scheduling.

use regrow_protocol::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Agenda<T> {
    /// Nanoseconds, a count of scheduling, and a slot. Events are large, so the heap does not move them.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    vacant: Vec<usize>,
    scheduled: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Agenda { order: BinaryHeap::new(), slots: Vec::new(), vacant: Vec::new(), scheduled: 0 }
    }

    pub fn push(&mut self, at: Time, event: T) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.order.push(Reverse((at.as_nanos() as u64, self.scheduled, slot)));
    }

    pub fn pop(&mut self) -> Option<(Time, T)> {
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.vacant.push(slot);
        Some((Time::from_nanos(at), self.slots[slot].take()?))
    }
}
