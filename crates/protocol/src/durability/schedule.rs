//! When a rank captures. Nothing here bears on safety.
//!
//! Ranks that talk should pause together, and then their tails are short too. So a rank that needs a checkpoint first *calls*
//! the ranks that it has talked to since its last. Each of those that finds it worth while *joins*, and passes the call on before
//! it captures. A call thus takes one message's time for each hop, needs no common clock or interval, and never reaches a stranger.
//!
//! A rank that is still storing its last checkpoint would join late, and pause all that it is coupled to a second time. So it asks
//! for a *delay*, which spreads in the same way among those that captured with it. Only a full log overrides that.
//! Those with heavy tails also put off their pledges meanwhile, which would otherwise wait that long for their certificates.

use crate::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A rank that receives little joins at most this many calls in one interval.
const MOST_CALLS_JOINED: u32 = 4;
/// It joins one that is for a log only in this last fraction of its interval.
const NEARLY_DUE: u32 = 8;
/// A delay is for this fraction of the time that the deposit has taken so far. A quicker one needs none.
const DELAY: u32 = 4;
const SHORTEST_DELAY: Duration = Duration::from_millis(250);
const LONGEST_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Hint {
    Call(Call),
    /// Those that have joined the call with this number should make no other for so long.
    Delay {
        number: u64,
        lasts: Duration,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Call {
    /// One more than any that its caller had heard of. So neighbours that call at once make one call.
    pub number: u64,
    /// No checkpoint of the caller was due, but a log is filling.
    pub is_for_a_log: bool,
}

impl Call {
    /// Whether a rank that receives little should join, this long after its last capture.
    pub fn is_timely(self, rested: Duration, interval: Duration) -> bool {
        rested
            >= if self.is_for_a_log { interval - interval / NEARLY_DUE } else { interval / MOST_CALLS_JOINED }
    }
}

/// The calls that one rank knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Calls {
    heard: u64,
    joined: Call,
    delayed_until: Time,
    to_pass_on: Option<Hint>,
}

impl Calls {
    /// Says whether the rank has yet to join it, or any as late.
    pub fn hear(&mut self, call: Call) -> bool {
        self.heard = self.heard.max(call.number);
        call.number > self.joined.number
    }

    pub fn join(&mut self, call: Call) {
        (self.joined, self.to_pass_on) = (call, Some(Hint::Call(call)));
    }

    /// Makes a call of its own.
    pub fn call(&mut self, is_for_a_log: bool) {
        self.heard += 1;
        self.join(Call { number: self.heard, is_for_a_log });
    }

    pub fn joined(&self) -> Call {
        self.joined
    }

    /// Its own deposit has taken this long so far.
    pub fn note_deposit(&mut self, taken: Duration, now: Time) {
        if taken >= SHORTEST_DELAY * DELAY {
            self.hear_delay(self.joined.number, LONGEST_DELAY.min(taken / DELAY), now);
        }
    }

    /// One that adds little is ignored, so those of many slow machines spread as one.
    pub fn hear_delay(&mut self, number: u64, lasts: Duration, now: Time) {
        if number == self.joined.number && now.saturating_add(lasts / 2) > self.delayed_until {
            self.delayed_until = now.saturating_add(lasts);
            self.to_pass_on.get_or_insert(Hint::Delay { number, lasts });
        }
    }

    pub fn is_delayed(&self, now: Time) -> bool {
        now < self.delayed_until
    }

    /// Gives each call that it joins and each delay that it heeds once, for its neighbours.
    pub fn poll_hint(&mut self) -> Option<Hint> {
        self.to_pass_on.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_that_call_at_once_do_not_call_each_other_again() {
        let [mut one, mut other] = [Calls::default(); 2];
        one.call(false);
        other.call(true);
        assert!(!one.hear(other.joined()) && !other.hear(one.joined()));
    }

    #[test]
    fn a_rank_that_has_stayed_out_of_calls_is_heard_when_it_makes_one() {
        let [mut busy, mut quiet] = [Calls::default(); 2];
        for _ in 0..3 {
            busy.call(true);
            assert!(quiet.hear(busy.joined()));
        }
        quiet.call(false);
        assert!(busy.hear(quiet.joined()));
    }

    #[test]
    fn a_quiet_rank_joins_a_call_for_a_log_only_when_nearly_due() {
        let joins = |is_for_a_log, rested| {
            Call { number: 1, is_for_a_log }.is_timely(Duration::from_secs(rested), Duration::from_secs(80))
        };
        assert_eq!(
            [joins(true, 69), joins(true, 70), joins(false, 19), joins(false, 20)],
            [false, true, false, true]
        );
    }
}
