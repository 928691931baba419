//! Searches and random walks for the models that are plain data: [`neighbours`](crate::neighbours) and [`peers`](crate::peers).

use rustc_hash::FxHashSet;
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

const STEPS_OF_A_WALK: u64 = 250;

pub trait Model {
    type State: Clone + Hash;
    type Action: Copy + Debug;

    /// All that is possible, and perhaps more.
    fn actions(&self, state: &Self::State) -> Vec<Self::Action>;
    fn after(&self, state: &Self::State, action: Self::Action) -> Option<Self::State>;
    /// Whether the job has to finish without it. No state may come round again by the others.
    fn is_fault(&self, action: Self::Action) -> bool;
    fn check(&self, state: &Self::State) -> Result<(), String>;
    fn is_finished(&self, state: &Self::State) -> bool;

    /// How often a walk takes it.
    fn weight(&self, _: &Self::State, _: Self::Action) -> u32 {
        1
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Explored {
    pub states: u64,
    /// Those in which nothing but a fault could happen. All were finished, and every other state leads to one.
    pub ends: u64,
}

fn fingerprint(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn tell(why: &str, path: &[impl Debug]) -> String {
    format!("{why}, after {path:?}")
}

/// If it `expects_bug` it goes breadth first, and finds one of the shortest counterexamples. That keeps far more states in memory.
pub fn search<M: Model>(model: &M, start: M::State, expects_bug: bool) -> Result<Explored, String> {
    let (mut seen, mut ends) = (FxHashSet::from_iter([fingerprint(&start)]), 0);
    let mut queue = std::collections::VecDeque::from([(start, Vec::new())]);
    while let Some((state, path)) = if expects_bug { queue.pop_front() } else { queue.pop_back() } {
        let mut is_end = true;
        for action in model.actions(&state) {
            let Some(next) = model.after(&state, action) else { continue };
            is_end &= model.is_fault(action);
            if seen.insert(fingerprint(&next)) {
                let path = [&path[..], &[action]].concat();
                model.check(&next).map_err(|why| tell(&why, &path))?;
                queue.push_back((next, path));
            }
        }
        ends += u64::from(is_end);
        if is_end && !model.is_finished(&state) {
            return Err(tell("the job cannot finish", &path));
        }
    }
    Ok(Explored { states: seen.len() as u64, ends })
}

/// Each walk has faults at first, and then runs to its end. Its number is its seed.
pub fn walk<M: Model>(model: &M, start: &M::State, walks: u64) -> Result<Explored, String> {
    let mut states = 0;
    for seed in 0..walks {
        let (mut state, mut path) = (start.clone(), Vec::new());
        for step in 0.. {
            // Taking the least of these draws each action in proportion to its weight.
            let key = |(nth, action): (usize, M::Action)| {
                let uniform = (fingerprint((seed, step, nth)) >> 11) as f64 / (1_u64 << 53) as f64;
                (-uniform.ln() / f64::from(model.weight(&state, action)), action)
            };
            let allowed = |&action: &M::Action| step < STEPS_OF_A_WALK || !model.is_fault(action);
            let mut drawn =
                Vec::from_iter(model.actions(&state).into_iter().filter(allowed).enumerate().map(key));
            drawn.sort_by(|a, b| a.0.total_cmp(&b.0));
            let next = drawn.into_iter().find_map(|(_, action)| Some((action, model.after(&state, action)?)));
            let Some((action, next)) = next else { break };
            path.push(action);
            (state, states) = (next, states + 1);
            model.check(&state).map_err(|why| tell(&format!("in walk {seed} {why}"), &path))?;
        }
        if !model.is_finished(&state) {
            return Err(tell(&format!("walk {seed} cannot finish"), &path));
        }
    }
    Ok(Explored { states, ends: walks })
}
