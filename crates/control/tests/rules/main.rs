//! The rules alone, as stories. Machine `i` is named `m{i}`, and hosts the ranks `2i` and `2i + 1`.

mod orders;

use regrow_control::{Berth, Command, Founder, JobState, Ledger, Silence, What, deal_ranks};
use regrow_protocol::roster::{End, Machine, Placement, Proposal, Urgency};
use regrow_protocol::{Life, MachineId, Rank};
use std::collections::{BTreeMap, BTreeSet};

struct Job(Ledger);

fn machine(id: u64, rack: u64) -> Machine {
    let address = ([10, 0, 0, 1], id as u16).into();
    Machine { name: format!("m{id}"), rack: format!("r{rack}"), address, pid: 0, platform: 0, lost: false }
}

fn ids<const N: usize>(ids: [u64; N]) -> BTreeSet<MachineId> {
    ids.map(MachineId).into()
}

impl Job {
    fn on(machines: u64) -> Job {
        Job::in_racks(3, &[machines])
    }

    fn in_racks(k: usize, sizes: &[u64]) -> Job {
        let racks = (0..).zip(sizes).flat_map(|(rack, &size)| (0..size).map(move |_| rack));
        Job::of(Ledger::new(k, true), (0..).zip(racks).map(|(id, rack)| machine(id, rack)))
    }

    fn of(ledger: Ledger, machines: impl IntoIterator<Item = Machine>) -> Job {
        let berth = |(i, machine): (u32, Machine)| Berth {
            name: machine.name.clone(),
            ranks: 2 * i..2 * i + 2,
            machine: Some((MachineId(i.into()), machine)),
            voter: None,
        };
        let mut job = Job(ledger);
        job.decide(Command::Start((0..).zip(machines).map(berth).collect()));
        job
    }

    fn decide(&mut self, command: Command) -> &mut Job {
        self.0.apply(0, [&command]);
        assert!(self.0.is_void(&command), "{command:?} could be applied twice");
        self
    }

    fn join(&mut self, id: u64, machine: Machine) -> &mut Job {
        self.decide(Command::Join { id: MachineId(id), machine, born: id })
    }

    fn silence<const N: usize>(&mut self, machines: [u64; N]) -> &mut Job {
        self.decide(Command::Silence(Silence::overdue(ids(machines))))
    }

    fn give_up(&mut self) -> &mut Job {
        let overdue = self.0.suspects().iter().copied();
        self.decide(Command::Silence(Silence { expired: true, ..Silence::overdue(overdue) }))
    }

    fn propose(&mut self, rank: Rank, proposal: impl Fn(Life) -> Proposal) -> &mut Job {
        self.decide(Command::Propose(proposal(Life { rank, incarnation: self.rank(rank).incarnation })))
    }

    fn bad_link(&mut self, ends: [u64; 2], urgency: Urgency) -> &mut Job {
        self.decide(Command::Propose(Proposal::BadLink { ends: ends.map(MachineId), urgency }))
    }

    fn lost(&self) -> Vec<u64> {
        self.0.roster().machines.iter().filter(|(_, machine)| machine.lost).map(|(id, _)| id.0).collect()
    }

    fn crash(&mut self, rank: Rank, signal: i32, progress: u64) -> &mut Job {
        self.propose(rank, |life| Proposal::Crashed { life, signal, progress })
    }

    fn repair(&mut self) -> &mut Job {
        for rank in 0..self.0.roster().ranks.len() as Rank {
            let set = self.rank(rank).sets.last().unwrap().version;
            self.propose(rank, |life| Proposal::Settled { life, set });
            self.propose(rank, |life| Proposal::CaughtUp { life });
        }
        self
    }

    fn rank(&self, rank: Rank) -> &Placement {
        self.0.roster().placement(rank).unwrap()
    }

    fn set(&self, rank: Rank) -> Vec<u64> {
        self.rank(rank).sets.last().unwrap().members.iter().map(|member| member.0).collect()
    }

    fn can_lose(&self) -> u32 {
        self.0.can_lose(self.0.suspects())
    }

    fn end(&self) -> &End {
        self.0.roster().end.as_ref().expect("the job should have ended")
    }

    #[track_caller]
    fn assert_halted(&self, words: &[&str]) {
        let End { code: 70, halted: true, report } = self.end() else { panic!("{:?}", self.end()) };
        assert!(words.iter().all(|word| report.contains(word)), "{report}");
    }

    /// How many machines' sets name each machine.
    fn loads(&self) -> BTreeMap<MachineId, usize> {
        let sets = self.0.roster().ranks.iter().map(|rank| &rank.sets.last().unwrap().members);
        let mut loads = BTreeMap::new();
        for &member in sets.collect::<BTreeSet<_>>().into_iter().flat_map(|set| set.iter()) {
            *loads.entry(member).or_default() += 1;
        }
        loads
    }
}

#[test]
fn ranks_are_dealt_in_blocks() {
    let deal = |ranks, founders: &[(Option<u32>, bool)]| {
        let address = machine(0, 0).address;
        let founder =
            |&(slots, spare)| Founder { name: String::new(), address, rack: String::new(), slots, spare };
        deal_ranks(ranks, &founders.iter().map(founder).collect::<Vec<_>>())
    };
    assert_eq!(deal(5, &[(None, false), (None, true), (None, false)]), [0..3, 3..3, 3..5]);
    assert_eq!(deal(5, &[(Some(4), false); 3]), [0..4, 4..5, 5..5]);
    assert_eq!(deal(6, &[(Some(1), false), (Some(3), false)]), [0..2, 2..6]);
}

#[test]
fn a_lost_machines_ranks_move_to_a_spare_and_nobody_else_restarts() {
    let mut job = Job::on(10);
    job.join(10, machine(10, 0)).silence([1]);
    for rank in 0..20 {
        let Placement { machine, incarnation, recovering, sets, .. } = job.rank(rank);
        let expected = if rank / 2 == 1 { (10, 1, true) } else { (u64::from(rank / 2), 0, false) };
        assert_eq!((machine.0, *incarnation, *recovering), expected);
        assert_eq!(sets.len(), if rank < 10 { 2 } else { 1 }, "only the lost machine's group changes");
    }
    assert_eq!(job.set(0), [0, 2, 3, 4, 10]);
    assert_eq!((job.0.state(), job.can_lose()), (JobState::Recovering, 1));

    job.repair();
    assert_eq!((job.0.state(), job.can_lose()), (JobState::Running, 2));
    assert_eq!(job.0.events().last().unwrap().what, What::RedundancyRestored { can_lose: 2 });
}

#[test]
fn a_machine_that_has_returned_is_the_last_spare_to_be_used() {
    let mut job = Job::on(10);
    job.join(10, machine(10, 0)).silence([1]).repair();
    job.join(11, machine(1, 0)).join(12, machine(12, 0));
    assert_eq!(job.silence([2]).repair().rank(4).machine, MachineId(12));
    assert_eq!(job.silence([3]).repair().rank(6).machine, MachineId(11));
}

#[test]
fn without_a_spare_ranks_are_packed_evenly_until_k_machines_are_left() {
    let mut job = Job::on(6);
    assert_eq!(job.silence([0]).repair().can_lose(), 2);
    assert_eq!(job.silence([1]).repair().can_lose(), 1);
    assert_eq!(job.silence([2]).repair().can_lose(), 0);
    assert!((3..6).all(|id| (0..12).filter(|&rank| job.rank(rank).machine.0 == id).count() == 4));

    job.silence([3]);
    assert!(!job.0.roster().is_lost(MachineId(3)));
    job.join(6, machine(6, 0)).silence([3]);
    assert!(job.0.roster().is_lost(MachineId(3)), "a joiner ends the wait");
    job.repair().silence([4]).give_up().assert_halted(&["only 2 machines are left", "m4"]);
}

#[test]
fn machines_that_hold_the_only_copies_are_waited_for() {
    let mut job = Job::on(10);
    let before = job.0.roster().clone();
    job.silence([0, 1, 2]);
    assert_eq!((job.0.roster(), job.0.state(), job.can_lose()), (&before, JobState::Recovering, 0));
    job.silence([]);
    assert_eq!((job.0.roster(), job.0.state(), job.can_lose()), (&before, JobState::Running, 2));

    job.silence([0, 1, 2]).give_up();
    job.assert_halted(&["ranks 0, 1, 2, 3, 4, 5 cannot be recovered", "(m0, m1, m2)", "No wrong result"]);
}

#[test]
fn no_verdict_counts_on_a_suspect() {
    let mut job = Job::on(10);
    job.decide(Command::Silence(Silence { suspects: ids([1, 2]), ..Silence::overdue(ids([0])) }));
    assert!(!job.0.roster().is_lost(MachineId(0)));
    job.decide(Command::Silence(Silence { suspects: ids([1]), ..Silence::overdue(ids([0])) }));
    assert!(job.0.roster().is_lost(MachineId(0)));
    assert!(![job.rank(0).machine, job.rank(1).machine].contains(&MachineId(1)));
}

#[test]
fn a_third_loss_waits_until_the_first_two_are_repaired() {
    let mut job = Job::on(10);
    job.silence([0, 1]).silence([2]);
    assert!(!job.0.roster().is_lost(MachineId(2)));
    job.repair().silence([2]);
    assert!(job.0.roster().is_lost(MachineId(2)));
}

#[test]
fn a_returning_name_means_that_the_old_daemon_is_dead() {
    let mut job = Job::on(5);
    job.join(100, machine(2, 0));
    assert!(job.0.roster().is_lost(MachineId(2)));
    assert_eq!((job.rank(4).machine.0, job.rank(4).incarnation), (100, 1));
    job.join(101, machine(3, 0))
        .join(102, machine(4, 0))
        .assert_halted(&["cannot be recovered", "m2, m3, m4"]);
}

#[test]
fn ranks_move_only_to_their_own_platform() {
    let odd = |id| Machine { platform: u64::from(id < 2), ..machine(id, 0) };
    let mut job = Job::of(Ledger::new(3, true), (0..8).map(odd));
    assert_eq!(job.can_lose(), 1);
    job.join(8, machine(8, 0)).silence([0]).repair();
    assert_eq!((job.rank(0).machine.0, job.rank(1).machine.0, job.can_lose()), (1, 1, 0));
    job.silence([1]).give_up().assert_halted(&["ranks 0, 1, 2, 3 cannot be replayed", "m1"]);
}

#[test]
fn a_crash_that_repeats_at_one_point_ends_the_job() {
    let mut job = Job::on(5);
    job.crash(3, 11, 50).crash(3, 11, 50).crash(3, 11, 60).crash(3, 11, 60);
    assert_eq!((job.rank(3).machine.0, job.rank(3).incarnation, job.rank(3).sets.len()), (1, 4, 5));
    job.crash(3, 11, 60);
    assert_eq!((job.end().code, job.end().halted), (139, false));

    let mut job = Job::on(5);
    for _ in 0..7 {
        assert!(job.crash(3, 9, 0).0.roster().end.is_none());
    }
    assert_eq!(job.crash(3, 9, 0).end().code, 137);
}

#[test]
fn a_replaced_incarnation_decides_nothing() {
    let mut job = Job::on(5);
    let (life, set) = (Life { rank: 0, incarnation: 0 }, job.crash(0, 9, 1).rank(0).sets[1].version);
    for proposal in
        [Proposal::Abort { life, code: 3 }, Proposal::CaughtUp { life }, Proposal::Settled { life, set }]
    {
        assert!(job.0.is_void(&Command::Propose(proposal)));
    }
}

#[test]
fn an_unfit_rank_tries_two_other_machines() {
    let mut job = Job::on(5);
    for _ in 0..3 {
        job.propose(0, |life| Proposal::Unfit { life, reason: "no such file".into() });
    }
    job.assert_halted(&["rank 0 could not be started on m0, m1, m2: no such file."]);
}

#[test]
fn an_exited_rank_is_restarted_for_its_log_and_keeps_its_code() {
    let mut job = Job::on(5);
    job.propose(7, |life| Proposal::Exited { life, code: 9 });
    job.propose(2, |life| Proposal::Exited { life, code: 4 }).silence([1]);
    assert_eq!((job.rank(2).incarnation, job.rank(2).exit), (1, Some(4)));
    job.propose(2, |life| Proposal::Restored { life, checkpoint: 1 });
    for rank in 0..10 {
        job.propose(rank, |life| Proposal::Exited { life, code: 0 });
    }
    assert_eq!((job.end().code, job.0.state()), (4, JobState::Finished));
}

#[test]
fn a_job_does_not_end_while_an_exited_rank_is_running_again() {
    let mut job = Job::on(5);
    job.propose(2, |life| Proposal::Exited { life, code: 0 }).silence([1]);
    job.propose(2, |life| Proposal::CaughtUp { life });
    for rank in (0..10).filter(|&rank| rank != 2) {
        job.propose(rank, |life| Proposal::Exited { life, code: 0 });
    }
    assert_eq!(job.0.roster().end, None);
    assert_eq!(job.propose(2, |life| Proposal::Exited { life, code: 0 }).end().code, 0);
}

#[test]
fn a_late_request_from_a_dead_daemon_does_not_oust_its_successor() {
    let mut job = Job::on(5);
    job.join(101, machine(2, 0)).join(100, machine(2, 0));
    assert!(!job.0.roster().is_lost(MachineId(101)));
}

#[test]
fn without_protection_only_a_spare_may_be_lost() {
    let unprotected = || Job::of(Ledger::new(1, false), (0..3).map(|id| machine(id, 0)));
    let mut job = unprotected();
    assert!(job.join(3, machine(3, 0)).silence([3]).0.roster().end.is_none());
    job.silence([1]).assert_halted(&["m1", "protection is off"]);
    unprotected().crash(0, 9, 0).assert_halted(&["SIGKILL", "protection is off"]);
}

#[test]
fn any_rack_can_be_lost_however_uneven_the_racks() {
    for k in 2..=4 {
        for sizes in [&[6, 6, 6][..], &[20, 2, 2], &[9, 4, 1, 1], &[7, 5, 3, 3, 2, 1], &[32; 16]] {
            let mut first = 0;
            for &size in sizes {
                let mut job = Job::in_racks(k, sizes);
                job.decide(Command::Silence(Silence::overdue((first..first + size).map(MachineId))));
                assert!(job.0.roster().is_lost(MachineId(first)), "k = {k}, racks of {sizes:?}");
                first += size;
            }
        }
    }
}

#[test]
fn a_joiner_improves_short_sets_and_sets_poor_in_racks() {
    let mut job = Job::on(3);
    assert_eq!(job.join(3, machine(3, 0)).set(0), [0, 1, 2, 3]);

    let mut job = Job::in_racks(3, &[4, 4]);
    let set = job.join(8, machine(8, 2)).set(0);
    assert!(set[..3].contains(&8) && set.iter().filter(|&&member| member < 4).count() == 2, "{set:?}");

    let mut job = Job::in_racks(3, &[5, 5, 5]);
    assert_eq!(job.join(15, machine(15, 3)).rank(0).sets.len(), 1, "a good set is left alone");
}

/// Also prints the figures in `journal/replica-sets.md`.
#[test]
#[expect(clippy::disallowed_macros, reason = "the journal quotes these figures")]
fn load_stays_even_and_sets_few_through_many_losses() {
    let mut job = Job::in_racks(3, &[32; 16]);
    assert!(job.loads().values().all(|&load| load == 5));
    let mut changed = 0;
    for loss in 0..200 {
        if [0, 84].contains(&loss) {
            let distinct: BTreeSet<BTreeSet<u64>> =
                (0..1024).map(|rank| job.set(rank).into_iter().collect()).collect();
            let most = job.loads().into_values().max().unwrap();
            println!(
                "{loss} losses: {} distinct sets, load up to {most}, {changed} sets changed",
                distinct.len()
            );
        }
        let victim = job.rank(loss * 74 % 1024).machine.0;
        job.join(1000 + u64::from(loss), machine(1000 + u64::from(loss), u64::from(loss) % 16))
            .silence([victim]);
        changed += job.0.roster().ranks.iter().step_by(2).filter(|rank| rank.sets.len() > 1).count();
        assert_eq!(job.repair().can_lose(), 2);
        assert!(job.loads().values().all(|&load| load <= 7));
    }
    assert_eq!(job.0.roster().machines.len(), 512 + 128, "the oldest lost machines are forgotten");
}

#[test]
fn a_replayed_hello_ousts_nobody_even_when_its_daemon_has_been_forgotten() {
    let mut job = Job::on(6);
    for id in 100..300 {
        job.join(id, machine(6, 0)).repair();
    }
    assert!(!job.0.roster().machines.contains_key(&MachineId(100)));
    assert!(!job.join(100, machine(6, 0)).0.roster().is_lost(MachineId(299)));
}

#[test]
fn the_end_with_the_most_bad_links_is_lost() {
    let mut job = Job::on(8);
    assert_eq!(job.bad_link([1, 5], Urgency::Noted).bad_link([5, 6], Urgency::Noted).lost(), [0; 0]);
    assert_eq!(job.bad_link([1, 5], Urgency::Overdue).bad_link([5, 6], Urgency::Overdue).lost(), [5]);
}

#[test]
fn a_bad_link_to_a_spare_is_put_up_with_for_longer_and_then_costs_the_spare() {
    let mut job = Job::on(6);
    assert_eq!(job.join(6, machine(6, 0)).bad_link([1, 6], Urgency::Overdue).lost(), [0; 0]);
    assert_eq!(job.bad_link([1, 6], Urgency::Expired).lost(), [6]);
}

#[test]
fn a_bad_link_between_machines_that_are_both_needed_halts_the_job_after_the_wait() {
    let mut job = Job::in_racks(1, &[2]);
    assert_eq!(job.bad_link([0, 1], Urgency::Overdue).0.state(), JobState::Running);
    job.bad_link([0, 1], Urgency::Expired).assert_halted(&["m0 and m1", "TCP"]);
}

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
    job.propose(0, |life| Proposal::CaughtUp { life });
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
