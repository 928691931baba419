//! What `regrow status` says of a job with `--network verbs`.

use super::story;
use crate::commands::status::MachineStatus;
use regrow_job::VerbsUse;
use std::collections::{BTreeMap, BTreeSet};

/// More causes than this are in the JSON.
const MOST_TROUBLES: usize = 5;

pub fn lines(machines: &[MachineStatus]) -> Vec<String> {
    let uses = machines
        .iter()
        .filter(|it| it.state != "lost")
        .filter_map(|it| Some((it.name, it.costs.verbs.as_ref()?)));
    let total = |count: fn(&VerbsUse) -> u32| uses.clone().map(|(_, it)| count(it)).sum::<u32>();
    let mut troubles = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, trouble) in uses.clone().filter_map(|(name, it)| Some((name, it.trouble.as_ref()?))) {
        troubles.entry(trouble).or_default().insert(name);
    }
    let summary = uses.clone().next().map(|_| {
        format!(
            "lanes between machines: {} over verbs, {} over TCP",
            total(|it| it.lanes),
            total(|it| it.lanes_on_tcp)
        )
    });
    let troubles =
        troubles.into_iter().map(|(trouble, names)| format!("TCP from {} {trouble}", story::names(names)));
    summary.into_iter().chain(troubles.take(MOST_TROUBLES)).collect()
}
