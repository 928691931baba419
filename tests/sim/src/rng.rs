//! The only source of chance. It uses no floating point, so a seed means the same on every machine.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};
use std::time::Duration;

pub struct Rng(Xoshiro256PlusPlus);

impl Rng {
    pub fn new(seed: u64) -> Rng {
        Rng(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.any()) * bound as u128) >> 64) as usize
    }

    /// Both ends are included.
    pub fn between(&mut self, least: usize, most: usize) -> usize {
        least + self.below(most - least + 1)
    }

    pub fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        chance > 0 && self.below(100) < chance
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    /// Every order of magnitude is about as likely as any other. `least` is at least 1.
    pub fn scale(&mut self, least: usize, most: usize) -> usize {
        let doublings = (most / least).ilog2() as usize;
        let floor = least << self.between(0, doublings);
        self.between(floor, most.min(2 * floor))
    }

    pub fn micros(&mut self, least: usize, most: usize) -> Duration {
        Duration::from_micros(self.scale(least, most) as u64)
    }

    pub fn millis(&mut self, least: usize, most: usize) -> Duration {
        self.micros(1000 * least, 1000 * most)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.between(0, most.as_micros() as usize) as u64)
    }
}

/// Folds `value` into `state`, so that any difference in either shows.
pub fn mix(state: u64, value: u64) -> u64 {
    let z = (state.rotate_left(23) ^ value).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}
