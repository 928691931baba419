//! The lines with which a job ends.

use super::{Chronicle, Failure};
use crate::words::count;
use crate::words::units::{duration, percent};

impl Chronicle {
    /// Empty for a job that never started.
    pub fn summary(&self) -> Vec<String> {
        if self.legs.is_empty() {
            return Vec::new();
        }
        let legs = if self.legs.len() > 1 { format!(" in {} legs", self.legs.len()) } else { String::new() };
        let mut lines = vec![format!("summary: ran for {}{legs}{}", duration(self.ran_ms()), self.fate())];
        if !self.failures.is_empty() {
            let longest =
                self.failures.iter().map(Failure::lost_ms).max().filter(|_| self.failures.len() > 1);
            lines.push(format!(
                "time lost: {} ({}), counted from each failure until its ranks had caught up{}",
                duration(self.lost_ms()),
                percent(self.share_lost()),
                longest.map_or(String::new(), |longest| format!("; the longest took {}", duration(longest))),
            ));
        }
        if self.redone_ms() > 0 {
            lines.push(format!("done again after resuming from archives: {}", duration(self.redone_ms())));
        }
        if self.missing > 0 {
            let missing = count(self.missing as usize, "event");
            lines.push(format!("this leaves out {missing} from while no console was attached"));
        }
        lines
    }

    pub fn share_lost(&self) -> f64 {
        self.lost_ms() as f64 / self.ran_ms().max(1) as f64
    }

    /// What the failures that were survived consisted of, as in "3 machines lost, 1 rank crashed".
    pub fn toll(&self) -> String {
        let total = |of: fn(&Failure) -> usize| self.survived().map(of).sum();
        let parts = [
            (total(|failure| failure.machines.len()), "machine", " lost"),
            (total(|failure| failure.crashed.len()), "rank", " crashed"),
            (total(|failure| usize::from(!failure.awaited.is_empty())), "wait", " for silent machines"),
        ];
        let parts = parts.into_iter().filter(|&(number, ..)| number > 0);
        Vec::from_iter(parts.map(|(number, noun, rest)| count(number, noun) + rest)).join(", ")
    }

    fn fate(&self) -> String {
        let (survived, all) = (self.survived().count(), self.failures.len());
        match survived {
            // What ends a whole leg at once, such as a power cut, leaves no events.
            _ if all == 0 && self.legs.iter().any(|leg| leg.end.as_ref().is_none_or(|end| end.halted)) => {
                String::new()
            }
            _ if all == 0 => ", with no failures".to_owned(),
            0 => format!(", and did not recover from {}", count(all, "failure")),
            _ if survived == all => format!(", and survived {} ({})", count(all, "failure"), self.toll()),
            _ => format!(", and survived {survived} of {all} failures ({})", self.toll()),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::words::chronicle::examples::{self, Story};
    use crate::words::chronicle::{Chronicle, Present};

    #[test]
    fn a_summary_says_what_was_survived_and_what_it_cost() {
        let summary = |events: &[_]| Chronicle::of(events, Present::Unknown).summary();
        assert_eq!(
            summary(&Story::start(8).wait(90_000).end(0).events),
            ["summary: ran for 1 min 30 s, with no failures"]
        );
        assert_eq!(
            summary(&examples::half_a_minute()),
            [
                "summary: ran for 30.0 s, and survived 1 failure (1 machine lost)",
                "time lost: 6.0 s (20%), counted from each failure until its ranks had caught up"
            ]
        );
        assert_eq!(summary(&Story::start(8).wait(2000).end(70).events), ["summary: ran for 2.0 s"]);
        let long = summary(&examples::three_weeks());
        assert!(
            long[0]
                .ends_with("in 4 legs, and survived 86 of 87 failures (116 machines lost, 1 rank crashed)"),
            "{long:?}"
        );
        assert!(long[2].starts_with("done again"), "{long:?}");
    }
}
