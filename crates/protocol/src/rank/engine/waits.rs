//! Waiting for requests, asking about them, and cancelling them.

use super::replay::{Missing, Recorded};
use super::{Engine, OTHER_CALLS, PIECES_PER_POLL, WhenFull};
use crate::lateness::{Foreseeable, Occasion, Reason};
use crate::rank::predictor::Timing;
use crate::rank::{Answer, Buffer, HowMany, Pattern, Port, Query, Request, Stall, Status};
use crate::receipt::{Outcome, Receipt};

/// The most requests that one answer names, which bounds the size of a receipt.
const MOST_INDICES: usize = 4096;

const POLL: Occasion = Occasion::Other(Reason::Poll);

impl<B: Buffer> Engine<B> {
    /// What a query that has no answer yet is waiting for.
    pub fn needs(&self, query: &Query) -> Vec<crate::rank::Need> {
        use crate::rank::Need;
        let of_requests = query.requests.iter().filter_map(|&request| self.mailbox.requests.need(request));
        let needs = Vec::from_iter(of_requests.chain(query.probe.map(Need::from)).take(Need::MOST + 1));
        if (1..=Need::MOST).contains(&needs.len()) { needs } else { vec![Need::ANY] }
    }

    /// Whether a wait for any of these would come further than when it was last pending.
    pub fn may_answer(&mut self, requests: &[Request], probe: Option<Pattern>) -> bool {
        let is_held_up =
            |probe: Pattern| self.throttled.iter().any(|&it| probe.source.is_none_or(|source| source == it));
        requests.iter().any(|&request| self.mailbox.requests.is_complete(request))
            || probe.is_some_and(is_held_up)
            || probe.is_some_and(|probe| self.mailbox.probe(probe).is_some())
    }

    /// Like [`note`](Self::note), for a wait that its driver ends early.
    pub fn note_end_of_wait(&mut self, port: &mut impl Port, outcome: Outcome) {
        self.note_for(POLL, port, Some(outcome));
    }

    /// Waits for a request, and uses it up.
    pub fn poll_wait(
        &mut self,
        port: &mut impl Port,
        request: Request,
    ) -> Result<(Status, Option<B>), Stall> {
        let is_send = self.mailbox.requests.is_send(request);
        loop {
            let missing = self.progress(port)?;
            // A predecessor that got past either end of a synchronous send made a receipt there.
            if self.is_in_replay()
                && !self.is_replaying_receipts()
                && (is_send || self.mailbox.owes_for(request))
            {
                self.break_new_ground(port);
                continue;
            }
            let next = self.is_replaying_receipts().then(|| self.replay_log.next_bound(self.call));
            let bound = match next.flatten() {
                Some(Receipt::Decided { call, .. }) if call <= self.call => return Err(OTHER_CALLS),
                Some(Receipt::Acknowledged { call }) => call <= self.call,
                // Its receipt is still to be made, which only a live rank can do.
                None => is_send && self.is_replaying_receipts(),
                _ => false,
            };
            let overtaken = if self.is_in_replay() { self.mailbox.overtaken_by(request) } else { None };
            if !bound
                && overtaken.is_none()
                && let Some((status, buffer)) = self.mailbox.requests.collect(request)
            {
                if is_send {
                    self.pass_synchronous_send(port)?;
                } else {
                    self.mailbox.reach.note_collected(Some(status.source).filter(|_| !status.cancelled));
                }
                self.record_passes(port);
                self.choices.note_wait();
                return Ok((status, buffer));
            }
            if self.is_in_replay() && missing != Some(Missing::Message) {
                if bound {
                    return Err(OTHER_CALLS);
                } else if let Some(needed) =
                    overtaken.or(self.mailbox.requests.posted(request).map(|_| request))
                {
                    self.follow_forecasts(port, &[needed])?;
                    continue;
                }
            }
            self.take_needed(port, Some(request))?;
        }
    }

    /// Answers a query, without using up its requests.
    pub fn poll_query(&mut self, port: &mut impl Port, query: Query) -> Result<Answer, Stall> {
        // Nothing else can be replayed before the last of the run.
        if !query.blocking && self.replay_log.misses_beyond(self.call) && self.acknowledgements.is_empty() {
            self.told_of_miss = self.call;
            return Ok(Answer::Missed);
        }
        let in_order = self.in_order(query);
        let answer = match self.replay_query(port, query, in_order)? {
            Some(answer) => answer,
            None => self.decide_query(port, query, in_order)?,
        };
        if let (Some(Pattern { source: None, context, .. }), Answer::Probed(found)) = (query.probe, &answer) {
            self.probed = Some(Pattern { source: Some(found.source), context, tag: Some(found.tag) });
        }
        if in_order.is_some() {
            self.record_passes(port);
            match answer {
                Answer::Probed(_) => self.choices.pass(),
                _ => self.choices.made(query.requests.len()),
            }
            if self.timing == Timing::Ahead
                && let Some(forecast) = self.choices.propose(self.evidence)
            {
                self.forecast(port, forecast);
            }
        }
        Ok(answer)
    }

    /// Whether the pending query could be answered now, though not as forecast. Its driver must then
    /// call `stop_holding_out` soon, since the forecast outcome may never come.
    pub fn is_holding_out(&self) -> bool {
        self.choices.is_holding_out
    }

    /// For as long as how many corrections would take it is worth holding out.
    pub fn patience(&self) -> u32 {
        self.choices.patience
    }

    /// Whether the program has yet to use up some of the requests that it last chose among.
    pub fn has_requests_left(&self) -> bool {
        self.choices.left > 0
    }

    pub fn stop_holding_out(&mut self) {
        self.choices.give_up();
    }

    /// Cancels a receive, unless it has been matched. Either way it must still be waited for.
    pub fn poll_cancel(&mut self, port: &mut impl Port, request: Request) -> Result<(), Stall> {
        // One that came too late had its message, which no other receive may get on new ground.
        if self.is_in_replay() && !self.has_correction(port)? && self.is_replaying_receipts() {
            self.follow_forecasts(port, &[request])?;
        }
        let recorded = self.recorded(port, WhenFull::Wait)?;
        let outcome =
            self.mailbox.requests.posted(request).map(|(receive, _)| Outcome::Cancelled { receive });
        let is_wanted = match &recorded {
            Recorded::Decided(decided) => outcome.as_ref() == Some(decided),
            other => matches!(other, Recorded::Nothing),
        };
        let cancelled = if is_wanted { self.mailbox.cancel(request) } else { None };
        if let Some((Pattern { source: None, .. }, wildcard)) = cancelled {
            self.cycles.note_cancelled(wildcard);
        }
        match (recorded, cancelled) {
            (Recorded::Missed, _) => {}
            (Recorded::Decided(_), Some(_)) => self.pop_and_replay(port)?,
            (Recorded::Decided(_), None) => return Err(OTHER_CALLS),
            (Recorded::Nothing, Some(_)) => self.note_for(POLL, port, outcome),
            (Recorded::Nothing, None) => self.note_for(POLL, port, None),
        }
        Ok(())
    }

    /// If the query is of a kind that can be forecast, the requests that it then returns. No poll is: replay waits for
    /// a forecast outcome, and a poll must not wait for a source that is itself in replay.
    fn in_order<'a>(&self, query: Query<'a>) -> Option<&'a [Request]> {
        let chosen = match query.how_many {
            _ if !query.blocking => return None,
            _ if let Some(probe) = query.probe => {
                return (probe.source.is_some() && query.requests.is_empty()).then_some(&[]);
            }
            HowMany::One => query.requests.get(..1)?,
            HowMany::Several if (1..=MOST_INDICES).contains(&query.requests.len()) => query.requests,
            HowMany::Several | HowMany::All => return None,
        };
        chosen.iter().all(|&request| !self.mailbox.requests.is_send(request)).then_some(chosen)
    }

    /// What a predecessor was told, or may have been. `None` on new ground.
    fn replay_query(
        &mut self,
        port: &mut impl Port,
        query: Query,
        in_order: Option<&[Request]>,
    ) -> Result<Option<Answer>, Stall> {
        if let Some(chosen) = in_order.filter(|_| self.is_in_replay())
            && !self.has_correction(port)?
            && self.choices.forecast().is_some()
        {
            match query.probe {
                Some(probe @ Pattern { source: Some(source), .. }) => {
                    self.follow(port, |mailbox| mailbox.follow_probe(source, probe))?;
                }
                _ => self.follow_forecasts(port, chosen)?,
            }
            if self.is_in_replay() {
                let outcome = self.forecast_outcome(query, chosen).expect("it has been followed");
                return self.repeat_answer(port, query, &outcome).map(Some);
            }
        }
        match self.recorded(port, WhenFull::Wait)? {
            Recorded::Missed if query.blocking => Err(OTHER_CALLS),
            Recorded::Missed => Ok(Some(Answer::Missed)),
            Recorded::Decided(outcome) => {
                let answer = self.repeat_answer(port, query, &outcome)?;
                self.pop_and_replay(port)?;
                Ok(Some(answer))
            }
            Recorded::Nothing => Ok(None),
        }
    }

    /// What a choice that is to return `chosen` answers by its forecast, once that is known.
    fn forecast_outcome(&mut self, query: Query, chosen: &[Request]) -> Option<Outcome> {
        Some(match (query.probe, query.how_many) {
            (Some(probe), _) => {
                let (source, sequence) = self.mailbox.probe(probe)?;
                self.mailbox
                    .reach
                    .includes(source, sequence)
                    .then_some(Outcome::Probed { source, sequence })?
            }
            (None, HowMany::One) => Outcome::One(0),
            (None, HowMany::Several) => Outcome::Several((0..chosen.len() as u32).collect()),
            (None, HowMany::All) => Outcome::All,
        })
    }

    fn repeat_answer(
        &mut self,
        port: &mut impl Port,
        query: Query,
        outcome: &Outcome,
    ) -> Result<Answer, Stall> {
        let named = named(query, outcome)?;
        self.follow_forecasts(port, &named)?;
        loop {
            let incomplete =
                named.iter().copied().find(|&request| !self.mailbox.requests.is_complete(request));
            let is_here = match *outcome {
                Outcome::Probed { source, sequence } => {
                    let cleared = self.mailbox.clear_way(source, sequence, u64::MAX);
                    self.report_matches(port);
                    self.need(cleared)?
                }
                _ => incomplete.is_none(),
            };
            if is_here {
                return self.answer(outcome).ok_or(OTHER_CALLS);
            }
            self.take_needed(port, incomplete)?;
        }
    }

    fn decide_query(
        &mut self,
        port: &mut impl Port,
        query: Query,
        in_order: Option<&[Request]>,
    ) -> Result<Answer, Stall> {
        let forecast = in_order.and_then(|chosen| Some((chosen, self.choices.forecast()?)));
        let may_hold_out = forecast.is_some()
            && query.probe.is_none()
            && self.choices.is_worth_waiting(query.requests.len(), self.evidence);
        let mut pieces = 0;
        loop {
            if let Some((chosen, serial)) = forecast
                && chosen.iter().all(|&request| self.mailbox.requests.is_complete(request))
                && let Some(outcome) = self.forecast_outcome(query, chosen)
            {
                self.reliance.rely_on(serial);
                return Ok(self.answer(&outcome).expect("it is here"));
            }
            if !(may_hold_out && self.choices.is_holding_out)
                && let Some(outcome) = self.decide(query)
            {
                if !may_hold_out {
                    let answer = self.answer(&outcome).expect("it was decided by what is here");
                    self.note_for(occasion(query, forecast.is_some()), port, Some(outcome));
                    return Ok(answer);
                }
                self.choices.is_holding_out = true;
            }
            pieces += 1;
            match self.take_or_stall(port, query.probe) {
                // Only the driver knows the deadline, and a flood may never leave the inbox empty.
                Ok(()) if query.blocking && self.choices.is_holding_out && pieces >= PIECES_PER_POLL => {
                    return Err(Stall::Pending);
                }
                Ok(()) if query.blocking || pieces < PIECES_PER_POLL => self.progress(port)?,
                Ok(()) | Err(Stall::Pending) if !query.blocking => {
                    self.note_for(POLL, port, None);
                    return Ok(Answer::Missed);
                }
                stall => return stall.map(|()| unreachable!("a blocking query goes on")),
            };
        }
    }

    /// The outcome that what has arrived allows, if any.
    fn decide(&mut self, query: Query) -> Option<Outcome> {
        if let Some((source, sequence)) = query.probe.and_then(|pattern| self.mailbox.probe(pattern)) {
            return Some(Outcome::Probed { source, sequence });
        }
        let requests = &self.mailbox.requests;
        let mut complete =
            (0..).zip(query.requests).filter(|&(_, &r)| requests.is_complete(r)).map(|(i, _)| i);
        match query.how_many {
            HowMany::One => complete.next().map(Outcome::One),
            HowMany::Several => {
                let indices: Vec<u32> = complete.take(MOST_INDICES).collect();
                (!indices.is_empty()).then_some(Outcome::Several(indices))
            }
            HowMany::All => (complete.count() == query.requests.len()).then_some(Outcome::All),
        }
    }

    /// The answer that an outcome stands for.
    fn answer(&mut self, outcome: &Outcome) -> Option<Answer> {
        match outcome {
            &Outcome::Probed { source, sequence } => {
                self.mailbox.probed(source, sequence).map(Answer::Probed)
            }
            &Outcome::One(index) => Some(Answer::One(index)),
            Outcome::Several(indices) => Some(Answer::Several(indices.clone())),
            Outcome::All => Some(Answer::All),
            _ => None,
        }
    }

    /// Timing decided nothing here. But without a receipt, a replay that has diverged and waits for an
    /// acknowledgement that will never come would look just like a faithful one.
    fn pass_synchronous_send(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.told_of_miss = self.call;
        if self.is_in_replay() {
            return self.replay_receipts(port).map(drop);
        }
        port.explain(Occasion::Other(Reason::Synchronous));
        self.record(port, Receipt::Missed { through: self.call });
        Ok(())
    }
}

fn occasion(query: Query, was_forecast: bool) -> Occasion {
    let is_choice = query.blocking && query.probe.is_none();
    if is_choice { Occasion::Unforeseen { outcome: Foreseeable::Choice, was_forecast } } else { POLL }
}

/// The requests that were complete, if the outcome can be one of this query.
fn named(query: Query, outcome: &Outcome) -> Result<Vec<Request>, Stall> {
    let request = |&index: &u32| query.requests.get(index as usize).copied().ok_or(OTHER_CALLS);
    match (outcome, query.how_many) {
        (Outcome::Probed { .. }, _) if query.probe.is_some() => Ok(Vec::new()),
        (Outcome::One(index), HowMany::One) => Ok(vec![request(index)?]),
        (Outcome::Several(indices), HowMany::Several) => indices.iter().map(request).collect(),
        (Outcome::All, HowMany::All) => Ok(query.requests.to_vec()),
        _ => Err(OTHER_CALLS),
    }
}
