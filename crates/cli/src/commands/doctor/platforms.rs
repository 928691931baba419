//! Whether machines can take over each other's ranks. That needs the same CPU features.
//! Their kernels may differ, and so may their libraries, since ranks run the copies in the job directory.

use super::findings::{Findings, Topic};
use super::visits::Machine;
use crate::words::count;
use regrow_job::Description;
use std::collections::BTreeMap;

pub fn compare(job: &Description, machines: &[Machine], findings: &mut Findings) {
    // A machine on which no daemon could start has no platform.
    let machines = machines.iter().filter(|machine| machine.facts.cpu != 0);
    if job.protection {
        let is_worker = Vec::from_iter(job.dealt().iter().map(|ranks| !ranks.is_empty()));
        compare_kinds(machines, &is_worker, job.k as usize, findings);
    }
}

fn compare_kinds<'a>(
    machines: impl Iterator<Item = &'a Machine>,
    is_worker: &[bool],
    k: usize,
    findings: &mut Findings,
) {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    machines.for_each(|machine| kinds.entry(machine.facts.cpu).or_default().push(machine));
    let mut kinds = Vec::from_iter(kinds.into_values());
    kinds.sort_by_key(|kind| (std::cmp::Reverse(kind.len()), kind[0].place));
    let Some((usual, unusual)) = kinds.split_first() else { return };
    for kind in unusual {
        let has_ranks = kind.iter().any(|machine| is_worker[machine.place]);
        let consequence = match kind.len() {
            _ if !has_ranks => "cannot stand in for that one".into(),
            1 => "no other can take its ranks, and its loss would halt the job".into(),
            few if few < k => format!("the job can lose only {} of this kind", count(few - 1, "machine")),
            _ => "its ranks can move only to machines of its own kind".into(),
        };
        let text = format!(
            "it has other CPU features ({}) than {}, and so {consequence}. Use machines that are alike, or give each kind {k} or more.",
            kind[0].facts.hardware, usual[0].name
        );
        for machine in kind {
            if has_ranks && kind.len() == 1 && k > 1 {
                findings.on(&machine.name).fatal(Topic::Cpus, &text);
            } else {
                findings.on(&machine.name).warn(Topic::Cpus, &text);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::dialogue::Facts;
    use super::*;

    /// A test cannot give a machine another CPU, so this one only says that it has.
    #[test]
    fn a_cpu_of_its_own_kind_is_fatal_only_under_ranks() {
        let machine = |(place, cpu)| {
            let facts = Facts { cpu, hardware: "Opteron".into(), ..Facts::default() };
            Machine { name: format!("m{place}"), place, facts, ..Machine::default() }
        };
        let machines = Vec::from_iter([1, 1, 1, 1, 2].into_iter().enumerate().map(machine));
        for has_ranks in [false, true] {
            let mut findings = Findings::default();
            compare_kinds(machines.iter(), &[true, true, true, true, has_ranks], 3, &mut findings);
            assert!(findings.to_string().contains("m4: it has other CPU features (Opteron)"));
            assert_eq!(findings.has_fatal(), has_ranks);
        }
    }
}
