//! Forecasts that the engine would never make: right, nearly right and absurd. No promise may depend on them.

use crate::dice::Dice;
use regrow_protocol::Rank;
use regrow_protocol::forecast::{Forecast, Outcomes};

/// `next` numbers the next named receive, wildcard receive and choice.
pub fn draw(dice: &mut Dice, next: [u64; 3], ranks: u32) -> Forecast {
    let count = if dice.one_in(4) { u32::MAX } else { dice.below(12) as u32 };
    let (next, outcomes) = match dice.below(7) {
        0 | 1 => (next[2], Outcomes::Choices { count }),
        2 | 3 => (next[0], Outcomes::Named { count }),
        kind => {
            // The first kind may have no source at all, or one that is no rank.
            let (len, sources) =
                if kind == 4 { (dice.below(4), ranks + 1) } else { (dice.scale(1, 24), ranks) };
            let cycle = (0..len).map(|_| dice.below(sources as usize) as Rank).collect();
            (next[1], Outcomes::Wildcards { count, lead: dice.pick(&[0, 1, u32::MAX]), cycle })
        }
    };
    Forecast { first: next + if dice.one_in(8) { dice.scale(1, 20) as u64 } else { 0 }, outcomes }
}
