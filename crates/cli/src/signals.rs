//! Ctrl-C and SIGTERM, as something to ask about between turns of a loop.

use crate::words::{Result, refusal};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub struct Signals(Arc<AtomicUsize>);

impl Signals {
    pub fn catch() -> Result<Signals> {
        let latest = Arc::new(AtomicUsize::new(0));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_usize(signal, latest.clone(), signal as usize)
                .map_err(|cause| refusal!("cannot catch signal {signal}: {cause}."))?;
        }
        Ok(Signals(latest))
    }

    /// The signal that has come since the last call, if any.
    pub fn take(&self) -> Option<i32> {
        Some(self.0.swap(0, Ordering::Relaxed) as i32).filter(|&signal| signal != 0)
    }
}
