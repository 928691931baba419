//! How full a sender log gets before it asks its receivers to checkpoint.
//!
//! Each checkpoint costs the whole job, so the later the better. But the log goes on filling until they are
//! durable, and must not have to spill. So it leaves room for half as much again as came meanwhile last time.

pub struct Watermark {
    budget: u64,
    level: u64,
    /// The most that the log has held since it passed the level, or zero.
    peak: u64,
}

impl Watermark {
    pub fn new(budget: u64) -> Watermark {
        Watermark { budget, level: budget / 2, peak: 0 }
    }

    /// Keeps the level at the same fraction.
    pub fn set_budget(&mut self, budget: u64) {
        self.level = (u128::from(self.level) * u128::from(budget) / u128::from(self.budget)) as u64;
        (self.budget, self.level) = (budget, self.level.max(budget / 2));
    }

    pub fn is_passed_by(&mut self, backlog: u64) -> bool {
        if backlog > self.level {
            self.peak = self.peak.max(backlog);
        } else if let peak @ 1.. = std::mem::take(&mut self.peak) {
            let room = self.budget / 8 + peak.saturating_sub(self.level) * 3 / 2;
            self.level = self.budget.saturating_sub(room).clamp(self.budget / 2, self.budget * 3 / 4);
        }
        self.peak > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the log until it asks, adds `meanwhile`, and trims it. Returns what it held when it asked.
    fn cycle(watermark: &mut Watermark, meanwhile: u64) -> u64 {
        let asked = (0..).find(|&backlog| watermark.is_passed_by(backlog)).unwrap();
        assert!(watermark.is_passed_by(asked + meanwhile) && !watermark.is_passed_by(0));
        asked
    }

    #[test]
    fn a_log_asks_later_after_quick_checkpoints_and_sooner_again_after_slow_ones() {
        let mut watermark = Watermark::new(1000);
        assert_eq!([10, 120, 400, 0].map(|meanwhile| cycle(&mut watermark, meanwhile)), [501, 751, 695, 501]);
    }
}
