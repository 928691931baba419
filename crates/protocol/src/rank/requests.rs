//! The receives and synchronous sends that are in progress.

use super::predictor::Serial;
use super::{Need, Pattern, Request, Status};
use crate::Rank;
use crate::forecast::{Forecast, Outcomes};

/// The source that a forecast gives to a receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Expected {
    pub source: Rank,
    pub serial: Serial,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum State<B> {
    /// A receive with no message yet. Receives are numbered in the order of posting.
    Posted {
        number: u64,
        /// Its number among the named receives, or among the wildcards, by which it is forecast.
        index: u64,
        pattern: Pattern,
        expected: Option<Expected>,
        buffer: B,
    },
    /// A receive whose message is still arriving.
    Filling {
        status: Status,
        sequence: u64,
        buffer: B,
    },
    /// A synchronous send that its receiver has not acknowledged.
    Unacknowledged(Rank),
    Complete {
        status: Status,
        buffer: Option<B>,
        /// The rank whose stream completed it, and the number of the first message there that did not come earlier.
        place: Option<(Rank, u64)>,
    },
    Vacant,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Slot<B> {
    state: State<B>,
    forgotten: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Requests<B> {
    slots: Vec<Slot<B>>,
    vacant: Vec<Request>,
}

impl<B> Requests<B> {
    pub fn new() -> Self {
        Requests { slots: Vec::new(), vacant: Vec::new() }
    }

    #[inline(always)]
    pub fn insert(&mut self, state: State<B>) -> Request {
        let request = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(Slot { state: State::Vacant, forgotten: false });
            Request(self.slots.len() as u32 - 1)
        });
        *self.slot(request) = Slot { state, forgotten: false };
        request
    }

    pub fn get(&self, request: Request) -> &State<B> {
        &self.slots[request.0 as usize].state
    }

    pub fn need(&self, request: Request) -> Option<Need> {
        match *self.get(request) {
            State::Posted { pattern, .. } => Some(pattern.into()),
            State::Filling { status, .. } => {
                Some(Need::Message { from: Some(status.source), tag: Some(status.tag) })
            }
            State::Unacknowledged(by) => Some(Need::Receive { by }),
            State::Complete { .. } | State::Vacant => None,
        }
    }

    pub fn get_mut(&mut self, request: Request) -> &mut State<B> {
        &mut self.slot(request).state
    }

    /// Moves a request's state out, for the caller to put its successor in.
    pub fn take(&mut self, request: Request) -> State<B> {
        std::mem::replace(self.get_mut(request), State::Vacant)
    }

    pub fn is_complete(&self, request: Request) -> bool {
        matches!(self.get(request), State::Complete { .. })
    }

    pub fn is_send(&self, request: Request) -> bool {
        match self.get(request) {
            State::Complete { status, buffer, .. } => buffer.is_none() && !status.cancelled,
            state => matches!(state, State::Unacknowledged(_)),
        }
    }

    /// The rank whose stream will complete a request, if that is known.
    pub fn peer(&self, request: Request) -> Option<Rank> {
        match *self.get(request) {
            State::Filling { status, .. } => Some(status.source),
            State::Unacknowledged(receiver) => Some(receiver),
            _ => None,
        }
    }

    /// The number and pattern of a receive that has no message yet.
    pub fn posted(&self, request: Request) -> Option<(u64, Pattern)> {
        match *self.get(request) {
            State::Posted { number, pattern, .. } => Some((number, pattern)),
            _ => None,
        }
    }

    pub fn expected(&self, request: Request) -> Option<Expected> {
        if let State::Posted { expected, .. } = *self.get(request) { expected } else { None }
    }

    /// For a receive that has a receipt.
    pub fn forget_forecast(&mut self, request: Request) {
        if let State::Posted { expected, .. } = self.get_mut(request) {
            *expected = None;
        }
    }

    /// Gives a forecast to the receives of its kind that have no message yet, from its first on.
    pub fn expect(&mut self, serial: Serial, forecast: &Forecast) {
        let is_for_named = matches!(forecast.outcomes, Outcomes::Named { .. });
        for slot in &mut self.slots {
            if let State::Posted { index, pattern, expected, .. } = &mut slot.state
                && pattern.source.is_some() == is_for_named
                && *index >= forecast.first
            {
                *expected =
                    forecast.source_for(*index, pattern.source).map(|source| Expected { source, serial });
            }
        }
    }

    /// Every receive that has no message yet, in the order of posting.
    pub fn all_posted(&self) -> Vec<Request> {
        let mut all: Vec<_> = (0..self.slots.len() as u32).map(Request).collect();
        all.retain(|&request| self.posted(request).is_some());
        all.sort_by_key(|&request| self.posted(request).map(|(number, _)| number));
        all
    }

    #[inline(always)]
    pub fn complete(
        &mut self,
        request: Request,
        status: Status,
        buffer: Option<B>,
        place: Option<(Rank, u64)>,
    ) {
        *self.get_mut(request) = State::Complete { status, buffer, place };
        if self.slot(request).forgotten {
            self.forget(request);
        }
    }

    /// Uses up a request, if it is complete.
    #[inline(always)]
    pub fn collect(&mut self, request: Request) -> Option<(Status, Option<B>)> {
        if !self.is_complete(request) {
            return None;
        }
        let State::Complete { status, buffer, .. } = self.take(request) else { unreachable!() };
        self.vacant.push(request);
        Some((status, buffer))
    }

    #[cold]
    pub fn forget(&mut self, request: Request) {
        self.slot(request).forgotten = true;
        self.collect(request);
    }

    fn slot(&mut self, request: Request) -> &mut Slot<B> {
        &mut self.slots[request.0 as usize]
    }
}
