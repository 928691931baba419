//! Every forecast that the ranks of a scenario could write, right or wrong, numbered.

use crate::{Scenario, Step};
use regrow_protocol::forecast::{Forecast, Outcomes, Turn};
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
        let posted = before.iter().filter(|step| matches!(step, Step::Post(_))).count() as u64;
        let mut cycles = vec![Vec::new()];
        for step in program {
            let &Step::Post(source) = step else { continue };
            let turns = self.turns(rank as Rank, source);
            let longer = |cycle: Vec<Turn>| turns.iter().map(move |&turn| [&cycle[..], &[turn]].concat());
            cycles = cycles.into_iter().flat_map(longer).collect();
        }
        let forecast = |first, outcomes| Forecast { first, outcomes };
        let mut options = Vec::new();
        for cycle in cycles {
            let deliveries =
                forecast(ORIGIN + posted, Outcomes::Deliveries { count: cycle.len() as u32, lead: 0, cycle });
            if program.contains(&Step::WaitAny) {
                options
                    .push(vec![deliveries.clone(), forecast(ORIGIN, Outcomes::Choices { count: u32::MAX })]);
            }
            options.push(vec![deliveries]);
        }
        options
    }

    /// No message, or any that a source which the receive accepts sends to the rank, or one more than that.
    /// A source that it does not accept counts as none.
    fn turns(&self, rank: Rank, named: Option<Rank>) -> Vec<Turn> {
        let mut turns = vec![Turn { source: Rank::MAX, sequence: 0, stride: 0 }];
        for (source, program) in (0..).zip(self.programs) {
            if named.map_or(source != rank, |named| source == named) {
                let sends = program.iter().filter(|&&step| step == Step::SendTo(rank)).count() as u64;
                turns.extend((ORIGIN..=ORIGIN + sends).map(|sequence| Turn { source, sequence, stride: 0 }));
            }
        }
        turns
    }
}
