//! Runs a scenario once for each fault at each step, and judges each run.

use crate::model::System;
use crate::processes::{self, with_world};
use crate::scenario::{Scenario, results_of};
use crate::world::{Fault, Step, World};
use std::fmt::{self, Display};

pub type Plan = Vec<(usize, Fault)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    Doubt(String),
    Halt(String),
    /// It would have exited with 0, or never.
    Broken(String),
}

impl Display for Verdict {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Verdict::Right => write!(to, "right"),
            Verdict::Doubt(text) => write!(to, "doubt: {text}"),
            Verdict::Halt(text) => write!(to, "halt: {text}"),
            Verdict::Broken(text) => write!(to, "BROKEN: {text}"),
        }
    }
}

pub fn run(scenario: &Scenario, plan: &[(usize, Fault)], is_traced: bool) -> (Verdict, Vec<Step>) {
    processes::begin_run(|| World::new(scenario, plan, is_traced));
    processes::take_turns();
    if processes::serve() {
        crate::rank::run(scenario);
    }
    processes::end_run();
    // SAFETY: no other process is left. What is taken from it here is copied out of the arena.
    let world = unsafe { &mut *with_world(|world| &raw mut *world) };
    (judge(scenario, world), world.steps.iter().take(world.last_step).copied().collect())
}

fn judge(scenario: &Scenario, world: &mut World) -> Verdict {
    let results = results_of(&mut world.model);
    let show = |it: Option<&Option<Vec<u8>>>| match it {
        Some(Some(bytes)) => format!("\"{}\"", bytes.escape_ascii()),
        Some(None) => "a directory".into(),
        None => "missing".into(),
    };
    let differs = results
        .keys()
        .chain(scenario.results.keys())
        .find(|it| results.get(*it) != scenario.results.get(*it));
    let winners = |name| world.races.iter().filter(|(key, answer)| &key.0 == name && *answer == "0").count();
    match (&world.breakdown, &world.halt, &world.doubt, &world.wrong) {
        (Some(text), ..) | (_, None, None, Some(text)) => Verdict::Broken(text.clone()),
        (_, Some(text), ..) => Verdict::Halt(text.clone()),
        (_, _, Some(text), _) => Verdict::Doubt(text.clone()),
        _ if let Some(path) = differs => {
            let (found, expected) = (show(results.get(path)), show(scenario.results.get(path)));
            Verdict::Broken(format!("{path} is {found}, and not {expected}"))
        }
        _ if world.races.keys().any(|key| winners(&key.0) != 1) => {
            Verdict::Broken("a race has not one winner".into())
        }
        _ => Verdict::Right,
    }
}

/// The faults that can make a difference at each of `steps`. One before a look is as one before the next change.
fn faults_for(scenario: &Scenario, steps: &[Step]) -> impl Iterator<Item = (usize, Fault)> {
    let is_shared = scenario.system != System::Own;
    steps.iter().enumerate().flat_map(move |(index, step)| {
        let faults = [
            (Fault::Kill, step.is_change),
            (Fault::Lose, step.is_change && is_shared),
            (Fault::Pause, step.is_change && !step.is_leased),
            (Fault::Freeze, step.is_change && step.is_leased),
            (Fault::Overtake, step.is_change && step.is_leased),
            (Fault::Refuse, step.asks_server),
            (Fault::Mislead, step.asks_server && step.is_change),
        ];
        faults.into_iter().filter(|it| it.1).map(move |it| (index, it.0))
    })
}

/// Which faults to try.
#[derive(clap::Args)]
pub struct Choice {
    /// Only these kinds of first fault.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Fault>,
    /// Only one in so many of them.
    #[arg(long, default_value_t = 1)]
    one_in: u32,
    /// Follow each by this kind, at each of the next steps in turn. By default a third get a second fault at random.
    #[arg(long)]
    then: Option<Fault>,
    /// How many steps that is tried at.
    #[arg(long, default_value_t = 3)]
    within: usize,
}

/// Runs it with no fault, and then with those of `choice`.
pub fn sweep(scenario: &Scenario, choice: &Choice, mut report: impl FnMut(&Plan, &Verdict)) {
    let mut rng = fastrand::Rng::with_seed(scenario.seed);
    // Returns the faults that could follow.
    let mut run = |plan: Plan| {
        let (mut verdict, steps) = run(scenario, &plan, false);
        if !is_excused(scenario, &verdict, &plan) {
            verdict = Verdict::Broken(format!("a needless {verdict}"));
        }
        report(&plan, &verdict);
        let is_later =
            |it: &(usize, Fault)| verdict == Verdict::Right && plan.iter().all(|last| last.0 < it.0);
        Vec::from_iter(faults_for(scenario, &steps).filter(is_later))
    };
    for first in
        run(Vec::new()).into_iter().filter(|it| choice.only.is_empty() || choice.only.contains(&it.1))
    {
        if rng.u32(..choice.one_in) > 0 {
            continue;
        }
        let mut later = run(vec![first]);
        // Most of the code that matters runs early in a recovery.
        let (soon, is_tried) = (rng.usize(1..200).min(later.len()), rng.u8(..3) == 0);
        later = match choice.then {
            Some(kind) => later.into_iter().filter(|it| it.1 == kind).take(choice.within).collect(),
            None => rng.choice(&later[..soon]).filter(|_| is_tried).into_iter().copied().collect(),
        };
        later.into_iter().for_each(|second| _ = run(vec![first, second]));
    }
}

/// One rank or machine that dies must be survived, unless nobody can tell whose a line is, or which of its ranks won a race.
fn is_excused(scenario: &Scenario, verdict: &Verdict, plan: &Plan) -> bool {
    match (verdict, &plan[..]) {
        (Verdict::Halt(text), [_])
            if text.contains("appending to /work/run/log") && scenario.has_alike_lines =>
        {
            true
        }
        (Verdict::Halt(text), [(_, Fault::Lose)]) => text.contains("creating /work/run/won"),
        // A pause just after a call looks like one within it.
        (Verdict::Halt(text), [(_, Fault::Pause)]) => text.contains("was paused in the middle of changing"),
        (Verdict::Halt(_) | Verdict::Doubt(_), [] | [(_, Fault::Kill | Fault::Lose)]) => false,
        _ => true,
    }
}
