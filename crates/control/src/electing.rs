//! Which machines should vote, and the next step towards that.

use crate::Ledger;
use crate::consensus::{Change, Consensus};
use crate::rules::VoterId;

/// Takes up to `wanted` candidates, round-robin over their racks, and otherwise in the order given.
pub(crate) fn spread<T>(mut candidates: Vec<(T, &str)>, wanted: usize) -> Vec<T> {
    let mut chosen: Vec<(T, &str)> = Vec::new();
    while chosen.len() < wanted {
        let rack_mates = |&i: &usize| chosen.iter().filter(|(_, rack)| *rack == candidates[i].1).count();
        let Some(best) = (0..candidates.len()).min_by_key(rack_mates) else { break };
        chosen.push(candidates.remove(best));
    }
    chosen.into_iter().map(|(candidate, _)| candidate).collect()
}

/// Those that are not gray, if they are as many and as well spread.
fn choose(candidates: Vec<(VoterId, &str)>, ledger: &Ledger) -> Vec<VoterId> {
    let machine = |voter| ledger.voters().machine(voter).expect("a candidate is enrolled");
    let is_well = |&(voter, _): &(VoterId, &str)| !ledger.roster().gray.contains_key(&machine(voter));
    let well = spread(candidates.iter().copied().filter(is_well).collect(), ledger.voters().wanted);
    let any = spread(candidates, ledger.voters().wanted);
    let most_in_a_rack = |voters: &[VoterId]| {
        let rack = |voter: &VoterId| &ledger.roster().machines[&machine(*voter)].rack;
        voters.iter().map(|one| voters.iter().filter(|other| rack(other) == rack(one)).count()).max()
    };
    if well.len() == any.len() && most_in_a_rack(&well) <= most_in_a_rack(&any) { well } else { any }
}

/// The leader's next change to the group. No step lowers the number of failures that it survives.
pub(crate) fn next_change(ledger: &Ledger, group: &Consensus) -> Option<Change> {
    let (voters, learners) = (group.voters(), group.learners());
    let mut members = voters.iter().chain(learners).copied();
    if let Some(lost) = members.find(|&voter| voter != group.id() && ledger.voters().machine(voter).is_none())
    {
        return Some(Change::Remove(lost));
    }

    let staying = || ledger.voters().roll().filter(|&(_, machine)| !ledger.roster().is_leaving(machine));
    let mut candidates: Vec<(VoterId, &str)> = staying()
        .filter(|(voter, machine)| voters.contains(voter) || !ledger.suspects().contains(machine))
        .map(|(voter, machine)| (voter, ledger.roster().machines[&machine].rack.as_str()))
        .collect();
    // One that has been passed over is still better than none.
    let is_promising = |(voter, _): &(VoterId, &str)| group.passed_over().all(|other| other != *voter);
    if candidates.iter().filter(|it| is_promising(it)).count() >= ledger.voters().wanted {
        candidates.retain(is_promising);
    }
    // Places only choose among newcomers. If they could oust a member, the group might never settle.
    let machine = |voter: &VoterId| ledger.voters().machine(*voter);
    let staying_members = Vec::from_iter(
        voters.iter().chain(learners).filter_map(machine).filter(|&id| !ledger.roster().is_leaving(id)),
    );
    candidates.sort_by_cached_key(|(voter, _)| {
        let newcomer = machine(voter).filter(|id| !staying_members.contains(id));
        let near = newcomer.map_or(0, |id| ledger.roster().places.near(id, staying_members.iter().copied()));
        (*voter != group.id(), !voters.contains(voter), !learners.contains(voter), near)
    });
    let wanted = choose(candidates, ledger);

    if let Some(&needless) = learners.iter().find(|learner| !wanted.contains(learner)) {
        Some(Change::Remove(needless))
    } else if let Some(&ready) = learners.iter().find(|&&learner| group.has_caught_up(learner)) {
        Some(Change::Promote(ready))
    } else if let Some(&new) =
        wanted.iter().find(|voter| !voters.contains(voter) && !learners.contains(voter))
    {
        Some(Change::Train(new))
    } else if !learners.is_empty() || voters.len() <= ledger.voters().wanted.min(staying().count()) {
        // A voter that is leaving keeps its vote for as long as those that could take it are suspect.
        None
    } else if let Some(&extra) = voters.iter().find(|&voter| !wanted.contains(voter) && *voter != group.id())
    {
        Some(Change::Remove(extra))
    } else {
        // The leader is the one that is leaving or gray, and none removes itself.
        let is_sound =
            |voter| ledger.voters().machine(voter).is_some_and(|id| !ledger.suspects().contains(&id));
        wanted.into_iter().find(|&voter| is_sound(voter) && group.is_level(voter)).map(Change::HandOver)
    }
}
