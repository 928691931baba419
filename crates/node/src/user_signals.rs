//! `SIGUSR1` and `SIGUSR2`, which a launcher or a daemon passes on to every rank of its job.
//!
//! Consensus counts them, so a rank that is being restarted misses none.

use regrow_protocol::Time;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_shm::USER_SIGNALS;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// A scheduler signals all daemons, at about the same time.
pub const DAEMONS_ECHO: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SignalRelay {
    kinds: [Kind; 2],
    echo: Duration,
}

#[derive(Default)]
struct Kind {
    is_caught: Arc<AtomicBool>,
    /// How many the job is known to have had.
    count: u32,
    /// Until then one that is caught is taken for the latest of those.
    echoes_until: Time,
}

impl SignalRelay {
    /// Signals within `echo` of another count as one.
    pub fn catch(echo: Duration) -> std::io::Result<SignalRelay> {
        let relay = SignalRelay { echo, ..SignalRelay::default() };
        for (signal, kind) in USER_SIGNALS.into_iter().zip(&relay.kinds) {
            signal_hook::flag::register(signal, kind.is_caught.clone())?;
        }
        Ok(relay)
    }

    /// Says whether a new one has come.
    pub fn poll(&mut self, roster: &Roster, now: Time) -> bool {
        let mut has_news = false;
        for (kind, counted) in self.kinds.iter_mut().zip(roster.user_signals) {
            if kind.is_caught.swap(false, Relaxed) && now >= kind.echoes_until {
                (kind.count, kind.echoes_until, has_news) =
                    (kind.count.saturating_add(1), now + self.echo, true);
            }
            // This comes second, since it may be the same signal, which another process has passed on sooner.
            if counted > kind.count {
                (kind.count, kind.echoes_until) = (counted, now + self.echo);
            }
        }
        has_news
    }

    /// What `roster` does not have yet.
    pub fn proposal(&self, roster: &Roster) -> Option<Proposal> {
        let counts = self.kinds.each_ref().map(|kind| kind.count);
        roster.lacks_user_signals(counts).then_some(Proposal::UserSignals { counts })
    }
}
