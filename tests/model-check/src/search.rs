//! Visits every state that a scenario can reach, depth first.

use crate::node::Input;
use crate::packet::Content;
use crate::steps::{Steps, machine_id};
use crate::system::{Action, System, TO_THE_END};
use crate::{Property, Scenario};
use rustc_hash::FxHashSet;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// How much a search saw.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub searches: usize,
    pub states: usize,
    pub transitions: u64,
    /// The distinct states of single machines.
    pub machine_states: usize,
    /// The states in which nothing more would happen by itself, from which recovery was run to its end.
    pub recoveries: u64,
}

pub struct Counterexample {
    pub broken: Property,
    /// What happened, one event a line.
    pub story: Vec<String>,
}

struct Search {
    steps: Steps,
    /// Fingerprints. Among 10^8 states, the chance that any two share one is 1 in 3,700.
    seen: FxHashSet<u64>,
    path: Vec<Action>,
    coverage: Coverage,
}

impl Scenario {
    /// Makes one search for each of its guesses.
    pub fn check(self) -> Result<Coverage, Counterexample> {
        (0..self.guesses()).try_fold(Coverage::default(), |sum, guess| {
            let more = self.guess(guess).search()?;
            Ok(Coverage {
                searches: sum.searches + 1,
                states: sum.states + more.states,
                transitions: sum.transitions + more.transitions,
                machine_states: sum.machine_states + more.machine_states,
                recoveries: sum.recoveries + more.recoveries,
            })
        })
    }

    /// Makes the search for its own `guess` alone.
    pub fn search(self) -> Result<Coverage, Counterexample> {
        let steps = Steps::new(self);
        let mut search =
            Search { steps, seen: FxHashSet::default(), path: Vec::new(), coverage: Coverage::default() };
        match System::start(&mut search.steps).and_then(|system| search.visit(&system)) {
            Ok(()) => Ok(Coverage {
                states: search.seen.len(),
                machine_states: search.steps.nodes.count(),
                ..search.coverage
            }),
            Err(broken) => Err(Counterexample {
                broken,
                story: (0..self.programs.len() as u32)
                    .flat_map(|rank| {
                        self.forecasts(rank)
                            .into_iter()
                            .map(move |it| format!("rank {rank} foretells {it:?}"))
                    })
                    .chain(search.path.iter().map(|&action| search.tell(action)))
                    .collect(),
            }),
        }
    }
}

impl Search {
    fn visit(&mut self, system: &System) -> Result<(), Property> {
        if !self.seen.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(system)) {
            return Ok(());
        }
        system.check(&self.steps)?;
        let mut actions = system.ordinary_actions(TO_THE_END, &mut self.steps);
        if actions.is_empty() {
            self.coverage.recoveries += 1;
            system.clone().check_recovery(&mut self.steps)?;
        }
        system.add_faults(&mut actions, &mut self.steps);
        system.add_mishaps(&mut actions, &mut self.steps);
        system.add_whims(&mut actions, &mut self.steps);
        for action in actions {
            self.coverage.transitions += 1;
            self.path.push(action);
            let mut next = system.clone();
            next.apply(action, &mut self.steps)?;
            self.visit(&next)?;
            self.path.pop();
        }
        Ok(())
    }

    fn tell(&self, action: Action) -> String {
        match action {
            Action::Local { machine, input }
            | Action::Befall { machine, input }
            | Action::Whim { machine, input } => match &self.steps.inputs[input] {
                Input::Roster(roster) => format!("{:?} learns {:?}", machine_id(machine), roster.ranks),
                input => format!("{:?}: {input:?}", machine_id(machine)),
            },
            Action::Deliver { flight, mishap } => {
                let packet = self.steps.packet(flight);
                let what = match &packet.content {
                    Content::Message(message, body) => format!("{message:?} {body:?}"),
                    Content::Deposit(id, _) => format!("Deposit({id:?})"),
                    other => format!("{other:?}"),
                };
                let how = mishap.map(|mishap| format!(" ({mishap:?})")).unwrap_or_default();
                format!("{:?} -> {:?}{how}: {what}", packet.from, packet.to)
            }
            Action::Lose { flight } => format!("lost: {:?}", self.steps.packet(flight).content),
            Action::Decide { command } | Action::Strike { command, .. } => {
                format!("decided: {:?}", self.steps.commands[command])
            }
        }
    }
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} does not hold after:\n  {}", self.broken, self.story.join("\n  "))
    }
}
