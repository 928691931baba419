//! Forecasts that the engine would never make: right, nearly right and absurd. No promise may depend on them.

use crate::rng::Rng;
use regrow_protocol::Rank;
use regrow_protocol::forecast::{Forecast, Outcomes};

/// `next` numbers the next named receive, wildcard receive and choice.
pub fn draw(rng: &mut Rng, next: [u64; 3], ranks: u32) -> Forecast {
    let count = if rng.one_in(4) { u32::MAX } else { rng.below(12) as u32 };
    let (next, outcomes) = match rng.below(7) {
        0 | 1 => (next[2], Outcomes::Choices { count }),
        2 | 3 => (next[0], Outcomes::Named { count }),
        kind => {
            // The first kind may have no source at all, or one that is no rank.
            let (len, sources) =
                if kind == 4 { (rng.below(4), ranks + 1) } else { (rng.scale(1, 24), ranks) };
            let cycle = (0..len).map(|_| rng.below(sources as usize) as Rank).collect();
            (next[1], Outcomes::Wildcards { count, lead: rng.pick(&[0, 1, u32::MAX]), cycle })
        }
    };
    Forecast { first: next + if rng.one_in(8) { rng.scale(1, 20) as u64 } else { 0 }, outcomes }
}
