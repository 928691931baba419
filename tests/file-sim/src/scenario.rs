//! What a seed decides, and what a plain run of that gives.

use crate::model::{Model, System, WORKING_DIRECTORY};
use crate::program::{self, Action, Memory};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;

pub type Results = BTreeMap<String, Option<Vec<u8>>>;

pub struct Scenario {
    pub seed: u64,
    pub system: System,
    /// The last is a spare, unless it is the only one.
    pub machines: usize,
    pub programs: Vec<Vec<Action>>,
    /// For each rank and action.
    pub answers: Vec<Vec<String>>,
    pub results: Results,
    /// Whether one line of the log may be, or end with, another.
    pub has_alike_lines: bool,
}

/// The lines of the log may come in any order.
pub fn results_of(model: &mut Model) -> Results {
    let mut results = model.results();
    if let Some(Some(log)) = results.get_mut("./log") {
        let mut lines = Vec::from_iter(log.split_inclusive(|&byte| byte == b'\n'));
        lines.sort();
        *log = lines.concat();
    }
    results
}

pub fn model_with_inputs(system: System, machines: usize, ranks: usize) -> Model {
    let mut model = Model::new(system, machines);
    for (name, bytes) in program::inputs(ranks) {
        model.put(0, format!("{WORKING_DIRECTORY}/{name}").as_bytes(), Some(&bytes));
    }
    model
}

impl Scenario {
    pub fn new(seed: u64, overwrites: Option<NonZeroUsize>) -> Scenario {
        let mut rng = fastrand::Rng::with_seed(seed);
        let system = [System::Own, System::Coherent, System::Nfs, System::Nfs][seed as usize % 4];
        let (ranks, machines) = (rng.usize(2..4), if system == System::Own { 1 } else { rng.usize(3..5) });
        let has_alike_lines = seed % 8 < 4;
        let programs = if let Some(most) = overwrites {
            program::generate_overwrites(&mut rng, ranks, most)
        } else {
            program::generate(&mut rng, ranks, has_alike_lines)
        };

        let mut model = model_with_inputs(System::Own, 1, ranks);
        let (mut memories, mut answers) = (vec![Memory::default(); ranks], vec![Vec::new(); ranks]);
        (0..ranks).for_each(|_| _ = model.start(0, &[]));
        while answers[0].len() < programs[0].len() {
            for (rank, program) in programs.iter().enumerate() {
                let mut rounds =
                    program[answers[rank].len()..].split_inclusive(|it| matches!(it, Action::Barrier));
                let mut make = |call| model.execute(rank, call).expect("the model has a program's calls");
                answers[rank]
                    .extend(rounds.next().unwrap().iter().map(|it| memories[rank].perform(it, &mut make)));
            }
        }
        Scenario {
            seed,
            system,
            machines,
            has_alike_lines,
            programs,
            answers,
            results: results_of(&mut model),
        }
    }
}
