//! Lanes: shortcuts on which a rank ships a stream to its receiver by itself, with no daemon on the way.
//!
//! ```text
//!   sender ---- outlet ================= lane ================= inlet ---- receiver
//!      | sender log                                                           ^ inbox
//!   its daemon ------------------------------------------------------> its daemon
//! ```
//!
//! A lane may lose anything, and be closed at any moment. Every byte is in the sender log all the same, and the daemons
//! repair a stream as they would after a lost frame. Three rules make a lane as safe as their own path:
//!
//! 1. A rank ships only what its daemon would have released. Each append needs a [`Clearance`], which passes
//!    through the same queue as held sends. See [`Gate`] and [`Backlog`].
//! 2. A rank *claims* bytes at the outlet before it ships them, and *commits* them at the inlet before it takes
//!    them. Each is one atomic step, which fails once the daemon has closed that end. So a daemon that closes an end
//!    knows exactly how far the stream has gone, even if the rank is frozen or dead.
//! 3. A daemon closes an end before it answers or fences another incarnation of the rank at the far end.
//!
//! This module is the rank's part. The daemon's is in `machine`, which reaches the ends through
//! [`Lanes`](crate::machine::Lanes).

mod asks;
mod merger;

pub use asks::Asks;
pub use merger::{Fit, Merger};

use crate::rank::Report;
use crate::{Incarnation, Rank};
use std::collections::{BTreeSet, VecDeque};

/// How much of what a rank has reported is saved, or has to be. Both counts only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Clearance {
    /// The number of a [`Report::Hold`].
    pub holds: u64,
    /// A count of this incarnation's forecasts.
    pub forecasts: u64,
}

impl Clearance {
    pub fn covers(self, needed: Clearance) -> bool {
        self.holds >= needed.holds && self.forecasts >= needed.forecasts
    }
}

/// How an append reaches its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    Lane,
    Daemon,
    /// The receiver has these bytes from a predecessor, and some that follow them.
    Repeat,
}

/// Works out what each append has to wait for. There is one for each incarnation, and it must see all that the rank does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gate {
    needed: Clearance,
    /// Whether anything has happened since the last hold that the daemon would hold a send for.
    must_hold: bool,
    /// In a restarted rank, the receivers that it has written to.
    written_to: Option<BTreeSet<Rank>>,
    /// The latest hold that is for more than receipts, so that only the daemon may clear it. It may have yet to begin.
    daemons_hold: u64,
    /// What answers on logger lanes have cleared.
    by_loggers: Clearance,
    is_in_replay: bool,
    /// Whether the daemon may find that replay has diverged, by something since the last append to a lane.
    is_unchecked: bool,
}

impl Gate {
    pub fn new(incarnation: Incarnation) -> Gate {
        Gate {
            needed: Clearance::default(),
            must_hold: true,
            written_to: (incarnation > 0).then(BTreeSet::new),
            daemons_hold: 1,
            by_loggers: Clearance::default(),
            is_in_replay: incarnation > 0,
            is_unchecked: false,
        }
    }

    /// Call with each report that reaches the daemon.
    #[inline]
    pub fn note_report(&mut self, report: &Report) {
        match *report {
            Report::Receipt(ref receipt) => self.must_hold |= receipt.holds_sends(),
            Report::Foreseen { forecasts, .. } => self.needed.forecasts = forecasts,
            Report::NewGround => (self.is_in_replay, self.is_unchecked) = (false, true),
            _ => {}
        }
    }

    /// What follows a capture may be behind the cut of an archive, or be put aside for a drain.
    pub fn note_capture(&mut self) {
        self.hold_for_daemon();
    }

    /// Call before [`before_append`](Self::before_append). Nothing on a lane may overtake the bytes that complete a
    /// comparison with the first run, or the news that replay has ended.
    #[inline]
    pub fn note_passage(&mut self, passage: Passage) {
        match passage {
            Passage::Lane if std::mem::take(&mut self.is_unchecked) => self.hold_for_daemon(),
            Passage::Daemon => self.is_unchecked |= self.is_in_replay,
            Passage::Lane | Passage::Repeat => {}
        }
    }

    fn hold_for_daemon(&mut self) {
        self.daemons_hold = self.needed.holds + 1;
        self.must_hold = true;
    }

    /// The observations since the last append [cannot be carried](crate::carry::Carrier::must_hold).
    pub fn demand_hold(&mut self) {
        self.must_hold = true;
    }

    /// Call before each append, once it is certain that a byte will be written. Says what must be reported first, and
    /// what those bytes need.
    #[inline]
    pub fn before_append(&mut self, to: Rank) -> (Option<Report>, Clearance) {
        let hold = self.must_hold.then(|| {
            self.needed.holds += 1;
            Report::Hold(self.needed.holds)
        });
        // Nothing may overtake the first bytes for a receiver that has yet to say what it got the first time.
        self.must_hold = self.written_to.as_mut().is_some_and(|written_to| written_to.insert(to));
        if self.must_hold {
            self.daemons_hold = self.needed.holds + 1;
        }
        (hold, self.needed)
    }

    /// What the latest append needs.
    pub fn needed(&self) -> Clearance {
        self.needed
    }

    /// How much the rank may ship.
    #[inline]
    pub fn cleared(&self, by_daemon: Clearance) -> Clearance {
        let Clearance { holds, forecasts } = self.by_loggers;
        Clearance { holds: holds.max(by_daemon.holds), forecasts: forecasts.max(by_daemon.forecasts) }
    }

    /// What an [ask](Asks) would clear. `None` while no receipt may leave the rank by a lane: until a new incarnation's
    /// inheritance is saved again, and after a capture, which may be the last before a move or a stop.
    #[inline]
    pub fn askable(&self, by_daemon: Clearance) -> Option<Clearance> {
        (by_daemon.holds >= self.daemons_hold).then_some(self.needed)
    }
}

/// Some bytes of a stream, and where the driver keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Piece<P> {
    pub at: u64,
    pub len: u64,
    pub needs: Clearance,
    pub place: P,
}

/// The newest bytes of one stream, which the rank may still ship by itself. Whatever it forgets, its daemon ships.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backlog<P> {
    pub pieces: VecDeque<Piece<P>>,
}

impl<P> Backlog<P> {
    /// The piece that goes on from `sent`, which is as far as the rank or its daemon has shipped, if it may leave.
    /// It may begin earlier.
    #[inline]
    pub fn next(&mut self, sent: u64, cleared: Clearance) -> Option<&Piece<P>> {
        while self.pieces.pop_front_if(|piece| piece.at + piece.len <= sent).is_some() {}
        self.pieces.front().filter(|piece| piece.at <= sent && cleared.covers(piece.needs))
    }
}
