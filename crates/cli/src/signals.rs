//! Ctrl-C, SIGTERM and the signals that are for the ranks, as something to ask about between turns of a loop.

use crate::words::{Result, refusal};
use regrow_node::SignalRelay;
use regrow_protocol::Time;
use regrow_protocol::roster::{Proposal, Roster};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub struct Signals {
    latest: Arc<AtomicUsize>,
    for_ranks: RefCell<SignalRelay>,
}

impl Signals {
    pub fn catch() -> Result<Signals> {
        let latest = Arc::new(AtomicUsize::new(0));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_usize(signal, latest.clone(), signal as usize)
                .map_err(|cause| refusal!("cannot catch signal {signal}: {cause}."))?;
        }
        let relay =
            SignalRelay::catch(Time::ZERO).map_err(|cause| refusal!("cannot catch SIGUSR1: {cause}."))?;
        Ok(Signals { latest, for_ranks: relay.into() })
    }

    /// What has yet to be passed on to the ranks.
    pub fn for_ranks(&self, roster: &Roster, now: Time) -> Option<Proposal> {
        let mut relay = self.for_ranks.borrow_mut();
        relay.poll(roster, now);
        relay.proposal(roster)
    }

    /// The signal that has come since the last call, if any.
    pub fn take(&self) -> Option<i32> {
        Some(self.latest.swap(0, Ordering::Relaxed) as i32).filter(|&signal| signal != 0)
    }
}
