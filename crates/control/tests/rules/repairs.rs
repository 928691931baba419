//! What a restart means for the layout, and for further losses.

use super::*;

#[test]
fn losses_count_against_the_next_until_every_restarted_rank_is_repaired() {
    let mut job = Job::on(16);
    for (machine, left) in [(0, 1), (9, 0)] {
        job.silence([machine]);
        for rank in 0..32 {
            let set = job.rank(rank).sets.last().unwrap().version;
            job.propose(rank, |incarnation_id| Proposal::Settled { incarnation_id, set });
            job.propose(rank, |incarnation_id| Proposal::CaughtUp { incarnation_id });
        }
        assert_eq!(job.can_lose(), left);
    }
    for rank in [0, 1, 18] {
        assert_eq!(job.propose(rank, |incarnation_id| Proposal::Repaired { incarnation_id }).can_lose(), 0);
    }
    assert_eq!(job.propose(19, |incarnation_id| Proposal::Repaired { incarnation_id }).can_lose(), 2);
}

#[test]
fn a_loss_moves_only_as_many_machines_among_the_hosts_as_were_lost() {
    let mut job = Job::in_racks(3, &[32; 16]);
    let before = job.0.roster().hosts.clone();
    job.join(1000, machine(1000, 5)).join(1001, machine(1001, 6));
    assert_eq!(job.0.roster().hosts, before, "spares host nothing");

    let roster = job.decide(Command::Silence(Silence::overdue((0..32).map(MachineId)))).0.roster();
    assert_eq!(before.iter().zip(roster.hosts.iter()).filter(|(old, new)| old != new).count(), 32);
    let homes = BTreeSet::from_iter(roster.ranks.iter().map(|rank| rank.machine));
    assert_eq!((roster.hosts.len(), BTreeSet::from_iter(roster.hosts.to_vec())), (482, homes));
}
