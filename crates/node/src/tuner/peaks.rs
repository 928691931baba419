//! Remembers how much memory each rank has lately held, since a model that grows at one output step does so at the next.
//!
//! Whatever comes round regularly is first seen at an age of no less than half its period or so. So a peak is remembered until
//! the rank has been here four to eight times as long. What a model needed only to start is thus soon forgotten.

use regrow_protocol::{Rank, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Peaks(BTreeMap<Rank, Peak>);

struct Peak {
    arrived: Time,
    /// The logarithm of its age in seconds.
    octave: u32,
    /// The most that it has held in that octave, and in the two before.
    most: [u64; 3],
}

impl Peak {
    fn highest(&self) -> u64 {
        self.most.into_iter().fold(0, u64::max)
    }
}

impl Peaks {
    /// Notes what each rank of the machine holds, and gives what they may take again.
    pub fn regrowth(&mut self, held: &BTreeMap<Rank, u64>, now: Time) -> u64 {
        self.0.retain(|rank, _| held.contains_key(rank));
        let regrowth = held.iter().map(|(&rank, &bytes)| {
            let peak = self.0.entry(rank).or_insert(Peak { arrived: now, octave: 0, most: [0; 3] });
            while peak.octave < now.saturating_sub(peak.arrived).as_secs().max(1).ilog2() {
                (peak.octave, peak.most) = (peak.octave + 1, [0, peak.most[0], peak.most[1]]);
            }
            peak.most[0] = peak.most[0].max(bytes);
            peak.highest() - bytes
        });
        regrowth.sum()
    }

    /// The rank was killed on its way to a peak that nobody has seen. That is taken to be `more` above its highest.
    pub fn raise(&mut self, rank: Rank, more: u64) {
        self.0.entry(rank).and_modify(|peak| peak.most[0] = peak.highest() + more);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn regrowth(peaks: &mut Peaks, bytes: u64, seconds: u64) -> u64 {
        peaks.regrowth(&BTreeMap::from([(7, bytes)]), Time::from_secs(seconds))
    }

    #[test]
    fn a_peak_that_returns_is_always_remembered_and_one_of_the_start_is_forgotten() {
        let mut peaks = Peaks::default();
        for second in 0..100_000 {
            let is_output = second % 3600 == 1900;
            let found = regrowth(
                &mut peaks,
                if second == 20 { 900 } else { 100 + 50 * u64::from(is_output) },
                second,
            );
            match second {
                21..80 => assert_eq!(found, 800),
                160..1900 => assert_eq!(found, 0),
                1900.. => assert_eq!(found, if is_output { 0 } else { 50 }),
                _ => {}
            }
        }
    }
}
