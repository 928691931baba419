//! Sweeps: how the holders of carried receipts learn that those are saved, and may be freed.
//!
//! The root of the [tree](super::tree) calls a sweep once the one before has ended. A machine reports when all that its
//! ranks had shared by the call is saved, and those below it have reported. What a machine held when it heard of sweep n
//! was made before n+1 was called. So it is saved when n+1 ends, which the call of n+2 shows.
//!
//! Each era but the first begins with two sweeps, and its roster is the call of the first. When that ends, no rank is
//! waiting for a gather, and nobody listens to a lost machine any more. When the second ends, no receipt that is unsaved
//! counts one among its holders, and consensus is told. Further sweeps are called only while some machine holds something.

use super::tree::Seat;
use super::{Context, World};
use crate::message::Message;
use crate::roster::Proposal;
use crate::{MachineId, Time};
use std::time::Duration;

const REMINDER: Duration = Duration::from_millis(200);
/// The sweep that ends a repair.
const REPAIRING: u64 = 2;

/// Where something that sweeps free ended at the last two calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ends([u64; 2]);

impl Ends {
    /// Call as sweep `number` begins. Says up to where it may be freed.
    pub fn turn(&mut self, number: u64, end: u64) -> u64 {
        // The last sweep of the era before may not have ended.
        let [swept, last] = if number == 1 { [0; 2] } else { self.0 };
        self.0 = [last, end];
        swept
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sweeps {
    /// The latest of this era that has begun here, or 0.
    number: u64,
    /// This machine has yet to report on it.
    is_open: bool,
    /// The children that have not reported.
    awaited: Vec<MachineId>,
    /// This machine or one below it holds something.
    is_next_wanted: bool,
    began: Time,
    /// When it last had something new to say, and when it last said that.
    since: Time,
    spoke: Time,
}

impl Sweeps {
    pub fn begin(&mut self, number: u64, seat: &Seat, cx: &mut Context<impl World>) {
        let awaited = seat.children.clone();
        *self = Sweeps { number, is_open: true, awaited, began: cx.now, ..Sweeps::default() };
        self.speak(seat, cx);
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether every restarted rank has got its receipts, and has saved them again.
    pub fn are_gathers_over(&self) -> bool {
        self.number >= REPAIRING
    }

    /// Says whether that sweep is to begin.
    pub fn hear_call(&mut self, number: u64, seat: &Seat, cx: &mut Context<impl World>) -> bool {
        if number == self.number && !self.is_open {
            self.repeat(seat, cx);
        }
        number == self.number + 1 && !self.is_open
    }

    pub fn hear_report(
        &mut self,
        child: MachineId,
        number: u64,
        wants_next: bool,
        seat: &Seat,
        cx: &mut Context<impl World>,
    ) {
        if number == self.number {
            self.awaited.retain(|&awaited| awaited != child);
            if wants_next {
                self.want_next(seat, cx);
            }
        }
    }

    pub fn want_next(&mut self, seat: &Seat, cx: &mut Context<impl World>) {
        if !std::mem::replace(&mut self.is_next_wanted, true) && !self.is_open {
            self.speak(seat, cx);
        }
    }

    /// Call while it is open, once this machine's own ranks are ready.
    pub fn report(&mut self, seat: &Seat, cx: &mut Context<impl World>) {
        if self.awaited.is_empty() {
            self.is_open = false;
            self.speak(seat, cx);
            if seat.parent.is_none() && self.number == REPAIRING && cx.roster.era > 0 {
                cx.world.propose(Proposal::Swept { era: cx.roster.era });
            }
        }
    }

    /// At the root, the sweep that is to begin now.
    pub fn due(&self, seat: &Seat, cx: &Context<impl World>) -> Option<u64> {
        let is_due = cx.roster.era > 0 && self.number < REPAIRING
            || self.is_next_wanted && cx.now >= self.began + cx.config.limits.between_sweeps;
        (is_due && seat.parent.is_none() && !self.is_open).then_some(self.number + 1)
    }

    /// A parent asks for reports. Only a wish for the next sweep is the child's to repeat.
    pub fn remind(&mut self, seat: &mut Seat, cx: &mut Context<impl World>) {
        let patience = if self.is_open { REMINDER } else { REMINDER + cx.config.limits.between_sweeps };
        if (self.is_open || self.is_next_wanted) && cx.now >= self.spoke + patience {
            for &neighbour in self.awaited.iter().chain(&seat.parent.filter(|_| !self.is_open)) {
                seat.note_silence(neighbour, self.since, cx);
            }
            self.repeat(seat, cx);
        }
    }

    fn speak(&mut self, seat: &Seat, cx: &mut Context<impl World>) {
        self.since = cx.now;
        self.repeat(seat, cx);
    }

    fn repeat(&mut self, seat: &Seat, cx: &mut Context<impl World>) {
        self.spoke = cx.now;
        let (era, number) = (cx.roster.era, self.number);
        for &child in &self.awaited {
            seat.send(child, &Message::Sweep { era, number }, &[], cx);
        }
        if let Some(parent) = seat.parent.filter(|_| !self.is_open) {
            let report = Message::Swept { era, number, wants_next: self.is_next_wanted };
            seat.send(parent, &report, &[], cx);
        }
    }
}
