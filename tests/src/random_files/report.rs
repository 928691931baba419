//! Tells of a failure, and makes it smaller.

use super::batch::Batch;
use super::trial::{self, Failure, REFUSED, Verdict};
use super::{Settings, Tally};
use std::fmt::Write;

/// Says what went wrong, how to see it again, and lists one program that is to blame.
pub fn describe(batch: &Batch, failure: &Failure, settings: &Settings) -> String {
    let Batch { seed, class, programs, is_on_tmpfs, .. } = batch;
    let place = if *is_on_tmpfs { "tmpfs" } else { "disk" };
    let mut text = format!("FAILED seed {seed}, {class:?}, {:?}: {}\n", failure.flaw, failure.summary);
    writeln!(text, "  {programs} programs on {place}, with {}", batch.options()).unwrap();
    for (program, complaints) in failure.programs.iter().take(5) {
        complaints.iter().take(3).for_each(|complaint| writeln!(text, "  p{program}: {complaint}").unwrap());
    }
    if failure.programs.len() > 5 {
        writeln!(text, "  and {} programs more", failure.programs.len() - 5).unwrap();
    }
    failure.kept.iter().for_each(|kept| writeln!(text, "  kept in {}", kept.display()).unwrap());
    let again = format!("tests/random-files --seed {seed} --batches 1{}", settings.arguments());
    writeln!(text, "  again:   {again}\n  smaller: {again} --shrink").unwrap();

    let first = batch.lines.iter().find_map(|line| line.program()).filter(|_| *programs <= 4);
    let culprit = failure.programs.keys().next().copied().or(first);
    let mut blows = failure.blows.clone();
    blows.sort_by_key(|blow| blow.line);
    let mut blows = blows.into_iter().peekable();
    for (line, _) in batch.script() {
        while let Some(blow) = blows.next_if(|blow| blow.line <= line.number) {
            writeln!(text, "  | {:6} *** {}", blow.line, blow.story).unwrap();
        }
        let is_collective =
            ["barrier", "allreduce", "bcast", "report"].iter().any(|it| line.text.starts_with(it));
        if culprit.is_none()
            || line.call.is_some() && line.program() != culprit
            || is_collective && line.rank > 0
        {
            continue;
        }
        let who = if is_collective { "all   ".into() } else { format!("rank {}", line.rank) };
        let (expected, actual) = (failure.expected.get(&line.number), failure.actual.get(&line.number));
        let call = line.text.replace('\t', "  ");
        let listed = format!("  | {:6} {who} {call:60}{}", line.number, expected.map_or("", String::as_str));
        writeln!(text, "{}", listed.trim_end()).unwrap();
        // A rank gives a program up once a call that it relies on has failed.
        if let Some(actual) = actual.filter(|&actual| {
            Some(&actual.replace(REFUSED, "")) != expected && !actual.ends_with("ECANCELED")
        }) {
            writeln!(text, "  | {:>74}{actual}", "!!! under Regrow:").unwrap();
        }
    }
    text
}

/// Leaves out programs, then faults, then calls, for as long as the batch fails in the same way.
///
/// Checkpoints fall by the clock, so a smaller batch may pass by chance, and the result need not be the smallest.
pub fn shrink(mut batch: Batch, mut failure: Box<Failure>, jobs: usize) -> (Batch, Box<Failure>) {
    let suspects: Vec<_> = if failure.programs.is_empty() {
        (0..batch.programs).collect()
    } else {
        failure.programs.keys().copied().collect()
    };
    let flaw = failure.flaw;
    let mut improve = |batch: &mut Batch, candidates: Vec<Batch>| {
        for group in candidates.chunks(jobs) {
            let verdicts: Vec<_> = std::thread::scope(|scope| {
                let run = |candidate| scope.spawn(move || trial::run(candidate, false, &mut Tally::new()));
                Vec::from_iter(group.iter().map(run)).into_iter().map(|job| job.join().unwrap()).collect()
            });
            for (candidate, verdict) in group.iter().zip(verdicts) {
                if let Verdict::Failed(smaller) = verdict
                    && smaller.flaw == flaw
                {
                    (*batch, failure) = (candidate.clone(), smaller);
                    eprintln!("down to {} lines and {} faults", batch.script().len(), batch.faults.len());
                    return true;
                }
            }
        }
        false
    };

    let alone =
        suspects.into_iter().cycle().take(jobs.max(4)).map(|program| batch.with_only(program)).collect();
    let is_alone = improve(&mut batch, alone);
    while let fewer = with_fewer_faults(&batch)
        && improve(&mut batch, fewer)
    {}
    while let fewer = with_fewer_calls(&batch)
        && is_alone
        && improve(&mut batch, fewer)
    {}
    (batch, failure)
}

fn with_fewer_faults(batch: &Batch) -> Vec<Batch> {
    let all = &batch.faults;
    let singles = all.iter().map(|&fault| vec![fault]).filter(|_| all.len() > 2);
    let others = (0..all.len()).map(|left_out| [&all[..left_out], &all[left_out + 1..]].concat());
    let choices = (all.len() > 1).then(Vec::new).into_iter().chain(singles).chain(others);
    choices.map(|faults| Batch { faults, ..batch.clone() }).collect()
}

/// Each lacks one run of calls, and what then no longer applies. The shortest come first. The last closes always stay.
fn with_fewer_calls(batch: &Batch) -> Vec<Batch> {
    let script = batch.script();
    let lines = script.iter().map(|entry| entry.0);
    let calls = lines.filter(|line| line.call.as_ref().is_some_and(|call| !call.turn.is_last));
    let numbers: Vec<_> = calls.map(|line| line.number).collect();
    let mut candidates = Vec::new();
    for length in
        std::iter::successors(Some(numbers.len() / 2), |length| Some(length / 2)).take_while(|&it| it > 0)
    {
        for run in numbers.chunks(length) {
            let mut candidate = batch.clone();
            let stays = |number| numbers.contains(&number) && !run.contains(&number);
            candidate
                .lines
                .retain(|line| line.call.as_ref().is_none_or(|call| call.turn.is_last || stays(line.number)));
            candidates.push(candidate);
        }
    }
    candidates.sort_by_cached_key(|candidate| candidate.script().len());
    candidates
}
