//! The lines with which a job ends.

use super::{Failure, Outcome, Timeline};
use crate::words::count;
use crate::words::units::{duration, percent};

impl Timeline {
    /// Empty for a job that never started.
    pub fn summary(&self) -> Vec<String> {
        if self.legs.is_empty() {
            return Vec::new();
        }
        let legs = if self.legs.len() > 1 { format!(" in {} legs", self.legs.len()) } else { String::new() };
        let mut lines = vec![format!("summary: ran for {}{legs}{}", duration(self.ran_ms()), self.fate())];
        if self.failures.iter().any(|failure| failure.outcome == Outcome::Survived || failure.lost_ms() > 0) {
            let longest =
                self.failures.iter().map(Failure::lost_ms).max().filter(|_| self.failures.len() > 1);
            lines.push(format!(
                "time lost: {} ({}), counted from each failure until its ranks had caught up{}",
                duration(self.lost_ms()),
                percent(self.share_lost()),
                longest.map_or(String::new(), |longest| format!("; the longest took {}", duration(longest))),
            ));
        }
        if let waited @ 1.. = self.file_wait_ms() {
            let what = if lines.len() > 1 { "of that was spent" } else { "was lost" };
            lines.push(format!("{} {what} waiting for a file server or a disk", duration(waited)));
        }
        if self.moves.ranks > 0 {
            let (ranks, took) = (count(self.moves.ranks, "rank"), duration(self.moves.took_ms));
            lines.push(format!("moved {ranks} off crowded or slow machines, which took {took}"));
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
            (total(|failure| failure.losses), "machine", " lost"),
            (total(|failure| failure.crashes), "rank", " crashed"),
            (total(|failure| usize::from(!failure.awaited.is_empty())), "wait", " for silent machines"),
        ];
        let parts = parts.into_iter().filter(|&(number, ..)| number > 0);
        Vec::from_iter(parts.map(|(number, noun, rest)| count(number, noun) + rest)).join(", ")
    }

    /// The failures that were not survived, as in "1 resumed from an archive".
    pub fn others_by_outcome(&self) -> impl Iterator<Item = String> {
        [Outcome::Resumed, Outcome::Fatal, Outcome::Interrupted, Outcome::Open].into_iter().filter_map(
            |outcome| {
                let number = self.with_outcome(outcome).count();
                outcome.label().filter(|_| number > 0).map(|label| format!("{number} {label}"))
            },
        )
    }

    fn fate(&self) -> String {
        if self.failures.is_empty() {
            // A halt need not be for a failure of any machine or rank, but nor did all go well.
            let is_in_doubt = self.legs.iter().any(|leg| leg.end.as_ref().is_none_or(|end| end.halted));
            return if is_in_doubt { "" } else { ", with no failures" }.to_owned();
        }
        let clauses = [
            (Outcome::Survived, "survived"),
            (Outcome::Resumed, "went on from an archive after"),
            (Outcome::Fatal, "did not recover from"),
            (Outcome::Interrupted, "was ended while it was recovering from"),
            (Outcome::Open, "is recovering from"),
        ];
        let clause = |(outcome, verb)| {
            let number = self.with_outcome(outcome).count();
            let toll =
                if outcome == Outcome::Survived { format!(" ({})", self.toll()) } else { String::new() };
            (number > 0).then(|| format!(", and {verb} {}{toll}", count(number, "failure")))
        };
        clauses.into_iter().filter_map(clause).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::words::timeline::examples::{self, START, Story};
    use crate::words::timeline::{Present, Timeline};
    use regrow_control::What;

    #[test]
    fn a_summary_says_what_was_survived_and_what_it_cost() {
        let summary = |events: &[_]| Timeline::of(events, Present::Unknown).summary();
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
            long[0].ends_with(
                "in 4 legs, and survived 86 failures (116 machines lost, 1 rank crashed), \
                 and went on from an archive after 1 failure"
            ),
            "{long:?}"
        );
        assert!(long[2].starts_with("done again"), "{long:?}");
    }

    #[test]
    fn machines_that_never_came_count_as_one_failure() {
        let mut story = Story::start(8);
        let start = story.events.remove(0).what;
        for machine in ["m8", "m9"].map(String::from) {
            let (rack, reason) = (String::new(), "it never started".into());
            story.tell(What::MachineLost { machine, rack, reason, silent_ms: 0 });
        }
        let timeline = Timeline::of(&story.tell(start).wait(2000).end(0).events, Present::Unknown);
        assert_eq!(timeline.summary()[0], "summary: ran for 2.0 s, and survived 1 failure (2 machines lost)");
        assert_eq!(timeline.failures[0].title(), "2 machines lost (m8, m9)");
        assert_eq!(timeline.machines, [(START, 8)]);
    }

    #[test]
    fn what_fails_again_within_one_recovery_counts_again() {
        let toll = |then: fn(&mut Story) -> &mut Story| {
            Timeline::of(&then(Story::start(8).wait(20_000)).wait(9000).end(0).events, Present::Unknown)
                .toll()
        };
        assert_eq!(toll(|story| story.lose(1..2).wait(500).lose(1..2).catch_up(8..16)), "2 machines lost");
        assert_eq!(toll(|story| story.crash(3).wait(500).crash(3).catch_up(3..4)), "2 ranks crashed");
    }

    #[test]
    fn every_failure_is_counted_once_by_what_became_of_it() {
        let fate = |then: fn(&mut Story) -> &mut Story| {
            Timeline::of(&then(Story::start(8).wait(20_000).archive()).events, Present::Unknown).fate()
        };
        let interrupted = ", and was ended while it was recovering from 1 failure";
        assert_eq!(fate(|story| story.lose(1..2).wait(500).end(143)), interrupted);
        assert_eq!(fate(|story| story.crash(3).wait(500).end(42)), interrupted);

        let resumed = ", and went on from an archive after 1 failure";
        assert_eq!(fate(|story| story.lose(1..4).end(70).wait(9000).resume(8).end(0)), resumed);
        assert_eq!(fate(|story| story.crash(3).wait(500).end(143).wait(9000).resume(8).end(0)), resumed);
        assert_eq!(fate(|story| story.wait(9000).resume(8).end(0)), resumed);
        assert_eq!(fate(|story| story.signal("m1").wait(9000).resume(8).end(0)), "");

        let fatal = ", and did not recover from 1 failure";
        assert_eq!(fate(|story| story.crash(17).catch_up(17..18).wait(50).end(70)), fatal);
        let crash_loop: fn(&mut Story) -> &mut Story = |story| {
            story.crash(3).catch_up(3..4).wait(900).crash(3).catch_up(3..4).wait(900);
            story.tell(What::RankGivenUp { rank: 3, since_ms: START + 20_000 }).end(139)
        };
        assert_eq!(fate(crash_loop), fatal);

        let survived = ", and survived 1 failure (1 rank crashed)";
        assert_eq!(fate(|story| story.crash(3).catch_up(3..4).wait(50).end(70)), survived);
    }
}
