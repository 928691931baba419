//! Why a job waits: what made its ranks late, what that cost, and what to do.
//!
//! Two facts bound what a cause has cost. It cannot have delayed a rank for longer than it lasted there. And no job
//! could be shorter than the work of its busiest rank, so a cause that this rank never waited for has cost nothing.
//! Nothing is averaged over ranks, since one that is late can delay thousands.

mod advice;
mod json;

pub use json::by_name;

use super::story;
use super::units::{duration, percent};
use regrow_job::Lateness;
use regrow_protocol::Rank;
use regrow_protocol::lateness::{Awaited, Foreseeable, Reason};
use std::collections::BTreeSet;

/// The summary names a cause that cost more than this share of the time, and at least this long.
const NOTABLE: f64 = 0.05;
const NOTABLE_US: f64 = 1e6;
/// Less than this share at the latest rank is not listed.
const NEGLIGIBLE: f64 = 0.001;
/// An incarnation that is this many times younger than the oldest says too little about the job.
const TOO_YOUNG: u64 = 10;

/// What protection can make a rank late by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Held(Reason),
    Waited(Awaited),
}

/// All shares are of the job's time, from 0 to 1.
#[derive(Clone, Debug)]
pub struct Delay {
    pub source: Source,
    /// The rank at which it lasted longest, and for what share.
    pub latest: Rank,
    pub lasted: f64,
    /// Those at which it lasted at least half as long.
    pub late: BTreeSet<Rank>,
    /// What it cost if those ranks were late at the same moments, and if they took turns.
    pub cost: f64,
    pub most: f64,
    span_us: u64,
}

impl Source {
    /// What a failure costs is told elsewhere, and waits for messages are the program's own.
    fn all() -> impl Iterator<Item = Source> {
        let held = Reason::ALL.into_iter().filter(|it| !matches!(it, Reason::Start | Reason::Recovery));
        let waited = Awaited::ALL
            .into_iter()
            .filter(|it| !matches!(it, Awaited::Message | Awaited::Poll | Awaited::Predecessor));
        held.map(Source::Held).chain(waited.map(Source::Waited))
    }

    fn us(self, lateness: &Lateness) -> u64 {
        match self {
            Source::Held(reason) => lateness.held_us[reason as usize],
            Source::Waited(awaited) => lateness.waited_us[awaited as usize],
        }
    }
}

/// The costliest first.
pub fn delays(ranks: impl IntoIterator<Item = (Rank, Lateness)>) -> Vec<Delay> {
    let mut ranks = Vec::from_iter(ranks.into_iter().filter(|(_, it)| it.age_us > 0));
    // The time since the last rank exited is no part of the job.
    let over_us = ranks.iter().map(|(_, it)| it.age_us.saturating_sub(it.running_us)).min().unwrap_or(0);
    ranks.iter_mut().for_each(|(_, it)| it.age_us -= over_us);
    let span_us = ranks.iter().map(|(_, it)| it.age_us).max().unwrap_or(0);
    ranks.retain(|(_, it)| it.age_us > span_us / TOO_YOUNG);
    ranks.sort_by_key(|&(rank, _)| rank);

    let share = |us: u64, of: &Lateness| (us as f64 / of.age_us as f64).min(1.0);
    let work = |it: &Lateness| it.waited_us.iter().fold(it.running_us, |left, &us| left.saturating_sub(us));
    let slack = 1.0 - ranks.iter().map(|(_, it)| share(work(it), it)).fold(0.0, f64::max);
    let delay = |source: Source| {
        let shares = || ranks.iter().map(|(rank, it)| (*rank, share(source.us(it), it)));
        let (latest, lasted) = shares().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let most = shares().map(|(_, share)| share).sum::<f64>().min(slack);
        // A rank that gets the outcome that it held out for would mostly have waited for that message anyway.
        let blamed = match source {
            Source::Waited(Awaited::Choice) => {
                ranks.iter().map(|(_, it)| share(it.in_vain_us, it)).fold(0.0, f64::max)
            }
            _ => lasted,
        };
        (lasted >= NEGLIGIBLE || most > NOTABLE).then(|| Delay {
            source,
            latest,
            lasted,
            late: shares().filter(|&(_, share)| share >= lasted / 2.0).map(|(rank, _)| rank).collect(),
            cost: blamed.min(lasted).min(slack),
            most,
            span_us,
        })
    };
    let mut delays = Vec::from_iter(Source::all().filter_map(delay));
    delays.sort_by(|a, b| b.cost.total_cmp(&a.cost).then(b.lasted.total_cmp(&a.lasted)));
    delays
}

/// A line for each cause that is worth acting on.
pub fn summary(delays: &[Delay]) -> Vec<String> {
    let line = |delay: &Delay| {
        format!(
            "slowed by {}, at {}: about {} ({}). {}",
            delay.source.what(),
            delay.ranks(),
            duration((delay.cost_us() / 1e3) as u64),
            percent(delay.cost),
            delay.source.advice()
        )
    };
    delays.iter().filter(|delay| delay.is_notable()).map(line).collect()
}

/// For each kind of outcome: how many missed their forecasts, how many had none, and the rank that had most of both.
pub fn forecasts(ranks: &[(Rank, Lateness)]) -> Vec<[String; 4]> {
    let row = |outcome: Foreseeable| {
        let counts = |it: &Lateness| [it.missed[outcome as usize], it.unforecast[outcome as usize]];
        let sum =
            |kind: usize| ranks.iter().fold(0, |sum: u64, (_, it)| sum.saturating_add(counts(it)[kind]));
        let both = ranks.iter().map(|(rank, it)| (counts(it)[0].saturating_add(counts(it)[1]), rank));
        let (most, rank) = both.max().filter(|&(most, _)| most > 0)?;
        let name = outcome.name().replace('_', " ");
        Some([name, sum(0).to_string(), sum(1).to_string(), format!("rank {rank} ({most})")])
    };
    Foreseeable::ALL.into_iter().filter_map(row).collect()
}

impl Delay {
    fn cost_us(&self) -> f64 {
        self.cost * self.span_us as f64
    }

    pub fn is_costly(&self) -> bool {
        self.cost > NOTABLE
    }

    /// In a very short job, starting up can look like anything.
    fn is_notable(&self) -> bool {
        self.is_costly() && self.cost_us() >= NOTABLE_US
    }

    /// "rank 7", or "ranks 0-63, most at 7".
    pub fn ranks(&self) -> String {
        match self.late.len() {
            ..=1 => story::ranks(&self.late),
            _ => format!("{}, most at {}", story::ranks(&self.late), self.latest),
        }
    }

    /// What it is, the held sends if any, how long it lasted, its cost, the most that it can have cost, and where.
    pub fn row(&self, total: &Lateness) -> [String; 6] {
        let sends = match self.source {
            Source::Held(reason) => total.held_sends[reason as usize].to_string(),
            Source::Waited(_) => "-".to_owned(),
        };
        let [lasted, cost, most] = [self.lasted, self.cost, self.most].map(percent);
        [self.source.what().to_owned(), sends, lasted, cost, most, self.ranks()]
    }
}

pub fn total(ranks: &[(Rank, Lateness)]) -> Lateness {
    ranks.iter().fold(Lateness::default(), |sum, &(_, it)| sum.plus(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A rank of a job of 100 s, with the seconds for which it waited and for which a clock held its sends.
    fn rank(waited: u64, held: u64) -> Lateness {
        let mut it = Lateness { age_us: 100_000_000, running_us: 100_000_000, ..Lateness::default() };
        it.waited_us[Awaited::Message as usize] = waited * 1_000_000;
        it.held_us[Reason::Clock as usize] = held * 1_000_000;
        it
    }

    fn summary_of(of: impl Fn(Rank) -> Lateness) -> String {
        summary(&delays((0..4096).map(|rank| (rank, of(rank))))).concat()
    }

    #[test]
    fn one_late_rank_among_thousands_is_named() {
        let said = summary_of(|it| rank(40, if it == 2817 { 30 } else { 0 }));
        assert!(said.contains("clock, at rank 2817: about 30.0 s (30%)"), "{said}");
    }

    #[test]
    fn holds_cost_no_more_than_the_busiest_rank_waited() {
        assert_eq!(summary_of(|it| if it == 9 { rank(2, 0) } else { rank(90, 80) }), "");
        assert!(summary_of(|it| if it == 9 { rank(8, 0) } else { rank(90, 80) }).contains("(8.0%)"));
    }

    #[test]
    fn holding_out_is_blamed_only_where_it_was_in_vain() {
        let holding_out = |in_vain_s: u64| {
            let mut it = Lateness { in_vain_us: in_vain_s * 1_000_000, ..rank(0, 0) };
            it.waited_us[Awaited::Choice as usize] = 50_000_000;
            summary_of(|_| it)
        };
        assert_eq!(holding_out(1), "");
        assert!(holding_out(20).contains("(20%)"));
    }

    #[test]
    fn short_holds_at_all_ranks_are_not_added_up_but_bound_the_cost() {
        assert_eq!(summary_of(|_| rank(50, 2)), "");
        let [Delay { cost, most, .. }] = delays((0..4096).map(|it| (it, rank(50, 2))))[..] else { panic!() };
        assert_eq!((cost, most), (0.02, 0.5));
    }

    #[test]
    fn a_rank_that_left_early_or_has_just_restarted_hides_nothing_and_is_blamed_for_nothing() {
        let early = Lateness { running_us: 1_000_000, ..rank(0, 0) };
        let young = Lateness { age_us: 2_000_000, running_us: 2_000_000, ..rank(0, 2) };
        let said =
            summary_of(|it| [early, young, rank(40, 30)].get(it as usize).map_or(rank(40, 0), |&it| it));
        assert!(said.contains("at rank 2: about 30.0 s"), "{said}");
    }
}
