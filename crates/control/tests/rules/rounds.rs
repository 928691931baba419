//! Rounds of checkpoints.

use super::*;

#[test]
fn a_round_is_committed_only_if_no_rank_or_replica_has_changed_since_it_opened() {
    let commit = |job: &Job| Command::Propose(Proposal::Commit { round: job.0.roster().round });
    let mut job = Job::on(8);
    let first = commit(&job);
    assert_eq!(job.decide(first).0.roster().committed, 1);

    let before_a_crash = commit(&job);
    assert!(job.crash(0, 9, 0).0.is_void(&before_a_crash));
    let before_a_loss = commit(&job);
    assert!(job.silence([5]).0.is_void(&before_a_loss));
    assert_eq!(job.0.roster().committed, 1);

    let before_a_catching_up = commit(&job);
    job.propose(0, |incarnation_id| Proposal::CaughtUp { incarnation_id });
    assert_eq!(job.decide(before_a_catching_up).0.roster().committed, 4);
}

#[test]
fn a_loss_moves_only_as_many_machines_in_the_tree_of_rounds_as_were_lost() {
    let mut job = Job::in_racks(3, &[32; 16]);
    let before = job.0.roster().hosts.clone();
    job.join(1000, machine(1000, 5)).join(1001, machine(1001, 6));
    assert_eq!(job.0.roster().hosts, before, "spares take no part in rounds");

    let roster = job.decide(Command::Silence(Silence::overdue((0..32).map(MachineId)))).0.roster();
    assert_eq!(before.iter().zip(roster.hosts.iter()).filter(|(old, new)| old != new).count(), 32);
    let homes = BTreeSet::from_iter(roster.ranks.iter().map(|rank| rank.machine));
    assert_eq!((roster.hosts.len(), BTreeSet::from_iter(roster.hosts.to_vec())), (482, homes));
}
