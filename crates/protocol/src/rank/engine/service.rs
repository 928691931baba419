//! Serving one-sided messages, for which the program posts no receive.
//!
//! Timing decides where in the program they are served, so that is a receipt: a wait or a poll ends early with all that have
//! arrived, and then begins anew. Replay ends the same call, and waits there for the same messages. A call that served nothing
//! needs no receipt, so a rank to which none come records just what it would without them.
//!
//! A restarted rank serves nothing between its last receipt and new ground. A predecessor may have gone further by its
//! forecasts, with its memory untouched.

use super::replay::Recorded;
use super::{Engine, OTHER_CALLS, WhenFull};
use crate::Rank;
use crate::lateness::{Occasion, Reason};
use crate::rank::{Buffer, OneSided, Port, Report, Stall};
use crate::receipt::{Outcome, Receipt};

/// The most sources that one receipt names, which bounds its size.
const MOST_SOURCES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Service {
    /// In how many ways each rank may send one-sided messages here. Empty if none may.
    origins: Vec<u32>,
    /// Whether the latest call ended early. The next then has its turn first, or a flood could keep it from ever ending.
    has_interrupted: bool,
}

impl Service {
    #[inline]
    pub fn is_open(&self) -> bool {
        !self.origins.is_empty()
    }

    pub fn is_open_to(&self, source: Rank) -> bool {
        self.origins.get(source as usize).is_some_and(|&ways| ways > 0)
    }
}

impl<B: Buffer> Engine<B> {
    /// These ranks may send one-sided messages from now on.
    pub fn open_service(&mut self, origins: impl IntoIterator<Item = Rank>) {
        self.service.origins.resize(self.mailbox.ranks() as usize, 0);
        origins.into_iter().for_each(|origin| self.service.origins[origin as usize] += 1);
    }

    /// Undoes one `open_service`.
    pub fn close_service(&mut self, origins: impl IntoIterator<Item = Rank>) {
        origins.into_iter().for_each(|origin| self.service.origins[origin as usize] -= 1);
        if self.service.origins.iter().all(|&ways| ways == 0) {
            self.service = Service::default();
        }
    }

    /// Goes on with `poll`, which is a wait or a poll of the program's, unless its call ends early with messages to serve.
    /// They are in the order in which to serve them.
    #[inline]
    pub fn poll_or_serve<P: Port, T>(
        &mut self,
        port: &mut P,
        is_blocking: bool,
        poll: impl FnOnce(&mut Self, &mut P) -> Result<T, Stall>,
    ) -> Result<Result<T, Vec<OneSided>>, Stall> {
        if !self.service.is_open() {
            return poll(self, port).map(Ok);
        }
        if let Some(served) = self.serve_first(port, is_blocking)? {
            return Ok(Err(served));
        }
        match poll(self, port) {
            Err(Stall::Pending) if self.may_serve() => self.serve(port).map(Err),
            Err(stall) => Err(stall),
            Ok(result) => {
                self.service.has_interrupted = false;
                Ok(Ok(result))
            }
        }
    }

    /// A poll for `poll_or_serve` that asks nothing, and so records nothing. Nor can it end replay, so a program that
    /// repeats it must now and then make one that is recorded.
    pub fn poll_nothing(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.record_passes(port);
        Ok(())
    }

    #[inline]
    fn serve_first(
        &mut self,
        port: &mut impl Port,
        is_blocking: bool,
    ) -> Result<Option<Vec<OneSided>>, Stall> {
        if self.is_in_replay() {
            return self.repeat_service(port);
        } else if self.service.has_interrupted {
            return Ok(None);
        } else if !is_blocking {
            self.take_within_limit(port)?;
        }
        self.may_serve().then(|| self.serve(port)).transpose()
    }

    /// No origin is throttled, so a rank that has fallen behind one must take no more than its calls need.
    fn take_within_limit(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        if self.mailbox.unexpected_bytes > self.unexpected_limit { Ok(()) } else { self.take_arrivals(port) }
    }

    #[inline]
    fn may_serve(&self) -> bool {
        self.mailbox.has_one_sided() && !self.is_in_replay() && !self.is_holding_out()
    }

    /// The receipt holds the answers until it is saved, so one covers all that can be had.
    #[cold]
    fn serve(&mut self, port: &mut impl Port) -> Result<Vec<OneSided>, Stall> {
        self.take_within_limit(port)?;
        let listed = self.mailbox.list_one_sided(MOST_SOURCES);
        let served = self.mailbox.take_one_sided(&listed);
        self.note_for(Occasion::Other(Reason::Delivery), port, Some(Outcome::Served(listed)));
        self.service.has_interrupted = true;
        Ok(served)
    }

    #[cold]
    fn repeat_service(&mut self, port: &mut impl Port) -> Result<Option<Vec<OneSided>>, Stall> {
        let has_receipt = matches!(
            self.replay_log.next_bound(self.call),
            Some(Receipt::Decided { call, .. } | Receipt::Acknowledged { call }) if call == self.call
        );
        if !has_receipt || !matches!(self.outcome_of(self.call), Some(Some(Outcome::Served(_)))) {
            return Ok(None);
        }
        let Recorded::Decided(Outcome::Served(listed)) = self.recorded(port, WhenFull::Leave)? else {
            return Err(OTHER_CALLS);
        };
        for &(source, last) in &listed {
            while !self.need(self.mailbox.find_one_sided(source, last))? {
                self.take_missing(port)?;
            }
        }
        for &(source, _) in listed.iter().filter(|(source, _)| self.throttled.contains(source)) {
            port.report(Report::Throttle(source));
        }
        let served = self.mailbox.take_one_sided(&listed);
        self.pop_and_replay(port)?;
        Ok(Some(served))
    }
}
