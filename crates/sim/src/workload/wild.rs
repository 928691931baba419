//! Forecasts that the engine would never make: right, nearly right and absurd. No promise may depend on them.

use super::Op;
use crate::dice::Dice;
use regrow_protocol::forecast::{Forecast, Outcomes, Turn};
use regrow_protocol::{ORIGIN, Rank};

/// `next` numbers the next receive and choice. `claimed` is how many messages of each source
/// have a receive, as far as the program knows, and `coming` are the ops that it has left.
pub fn draw(dice: &mut Dice, next: [u64; 2], claimed: &[u64], coming: &[Op]) -> Forecast {
    let count = if dice.one_in(4) { u32::MAX } else { dice.below(12) as u32 };
    let (next, outcomes) = match dice.below(7) {
        0 | 1 => (next[1], Outcomes::Choices { count }),
        2 => {
            let cycle = (0..dice.below(4)).map(|_| absurd(dice, claimed)).collect();
            (next[0], Outcomes::Deliveries { count, lead: dice.pick(&[0, 1, u32::MAX]), cycle })
        }
        _ => {
            let cycle = plausible(dice, claimed.to_vec(), coming);
            (next[0], Outcomes::Deliveries { count: count.max(cycle.len() as u32), lead: 0, cycle })
        }
    };
    Forecast { first: next + if dice.one_in(8) { dice.scale(1, 20) as u64 } else { 0 }, outcomes }
}

fn absurd(dice: &mut Dice, claimed: &[u64]) -> Turn {
    let source = dice.between(0, claimed.len());
    let next = ORIGIN + claimed.get(source).unwrap_or(&0);
    let sequence = dice.pick(&[0, ORIGIN, next - 1, next, next + 1, next + 1000, u64::MAX]);
    Turn { source: source as Rank, sequence, stride: dice.pick(&[0, 1, u32::MAX]) }
}

/// Gives each coming receive the next message of its source, or of any, and sometimes mixes them up.
fn plausible(dice: &mut Dice, mut claimed: Vec<u64>, coming: &[Op]) -> Vec<Turn> {
    let patterns = coming.iter().filter_map(|op| match op {
        Op::Post(pattern) | Op::Probe { pattern, .. } => Some(pattern),
        _ => None,
    });
    let mut cycle = Vec::new();
    for pattern in patterns.take(dice.scale(1, 24)) {
        let source = pattern.source.unwrap_or_else(|| dice.below(claimed.len()) as Rank);
        cycle.push(Turn { source, sequence: ORIGIN + claimed[source as usize], stride: 1 });
        claimed[source as usize] += 1;
    }
    for index in 1..cycle.len() {
        match dice.below(16) {
            0 => cycle.swap(index - 1, index),
            1 => cycle[index].sequence += 1,
            _ => {}
        }
    }
    cycle
}
