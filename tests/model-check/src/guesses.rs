//! Every forecast that the ranks of a scenario could write, right or wrong, numbered.

use crate::{Scenario, Step};
use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::{ORIGIN, Rank};

impl Scenario {
    /// How many ways there are to fill in all of its `Foretell` steps.
    pub fn guesses(&self) -> usize {
        (0..self.programs.len()).map(|rank| self.options(rank).len()).product()
    }

    /// What the rank writes at `Foretell`, under the scenario's guess.
    pub(crate) fn forecasts(&self, rank: Rank) -> Vec<Forecast> {
        let before: usize = (0..rank as usize).map(|rank| self.options(rank).len()).product();
        let mut options = self.options(rank as usize);
        options.swap_remove(self.guess / before % options.len())
    }

    fn options(&self, rank: usize) -> Vec<Vec<Forecast>> {
        let program = self.programs[rank];
        let Some(foretell) = program.iter().position(|&step| step == Step::Foretell) else {
            return vec![Vec::new()];
        };
        let (before, program) = program.split_at(foretell);
        let first = |is_named: bool| ORIGIN + posts(before, is_named) as u64;
        let forecast = |first, outcomes| vec![Forecast { first, outcomes }];
        // Each wildcard gets a message from any rank, whether or not that sends one, or else has no forecast.
        let ranks = 0..self.programs.len() as Rank;
        let sources: Vec<Vec<Rank>> = ranks.chain([Rank::MAX]).map(|source| vec![source]).collect();
        let cycles =
            (0..posts(program, false)).fold(vec![Vec::new()], |cycles, _| product(&cycles, &sources));
        let wildcards = |cycle: Vec<Rank>| match cycle.len() as u32 {
            0 => Vec::new(),
            count => forecast(first(false), Outcomes::Wildcards { count, lead: 0, cycle }),
        };
        let mut options: Vec<_> = cycles.into_iter().map(wildcards).collect();
        if let named @ 1.. = posts(program, true) as u32 {
            options = product(
                &options,
                &Vec::from_iter((0..=named).map(|count| forecast(first(true), Outcomes::Named { count }))),
            );
        }
        if program.iter().any(|step| matches!(step, Step::WaitAny | Step::Poll | Step::Probe(_))) {
            options =
                product(&options, &[forecast(ORIGIN, Outcomes::Choices { count: u32::MAX }), Vec::new()]);
        }
        options
    }
}

fn posts(steps: &[Step], is_named: bool) -> usize {
    let names_source = |step: &Step| match step {
        Step::Post(source) => Some(source.is_some()),
        Step::PostTagged(_) => Some(true),
        _ => None,
    };
    steps.iter().filter(|step| names_source(step) == Some(is_named)).count()
}

/// Each of `heads`, followed by each of `tails`.
fn product<T: Clone>(heads: &[Vec<T>], tails: &[Vec<T>]) -> Vec<Vec<T>> {
    heads.iter().flat_map(|head| tails.iter().map(move |tail| [&head[..], tail].concat())).collect()
}
