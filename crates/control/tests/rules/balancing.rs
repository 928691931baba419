//! Ranks and copies that move by themselves.

use super::*;
use regrow_protocol::halt::CANNOT_REOPEN;
use regrow_protocol::roster::{Order, Pace, Size, Step, Task};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

/// A job with a clock.
struct Timed {
    job: Job,
    now_ms: u64,
}

impl Deref for Timed {
    type Target = Job;

    fn deref(&self) -> &Job {
        &self.job
    }
}

impl DerefMut for Timed {
    fn deref_mut(&mut self) -> &mut Job {
        &mut self.job
    }
}

fn with_cores(cores: u32, machine: Machine) -> Machine {
    Machine { size: Size { cores, ..Size::default() }, ..machine }
}

impl Timed {
    fn of(machines: impl IntoIterator<Item = Machine>) -> Timed {
        let ledger = Ledger::new(3, true).rebalancing_after(Some(Duration::from_secs(15)));
        Timed { job: Job::of(ledger, machines), now_ms: 0 }
    }

    fn on(machines: u64) -> Timed {
        Timed::of((0..machines).map(|id| with_cores(2, machine(id, 0))))
    }

    /// Ranks 2 and 3 are packed, and have been asked to go to machine 10.
    fn moving() -> Timed {
        let mut job = Timed::on(6);
        job.silence([1]).repair().join(10, machine(1, 0)).repair();
        assert_eq!(job.pass(15).moves(), [(2, 10), (3, 10)]);
        job
    }

    fn pass(&mut self, seconds: u64) -> &mut Timed {
        for _ in 0..seconds {
            self.now_ms += 1000;
            let review = self.job.0.due_balance_review(self.now_ms).map(Command::ReviewBalance);
            let spreadings = self.times_said("take over some copies");
            self.job.0.apply(self.now_ms, &review);
            if self.times_said("take over some copies") > spreadings {
                assert_eq!(self.can_lose(), 2);
                self.mend();
            }
        }
        // Any decision will do to date those that follow.
        let counts = self.job.0.roster().user_signals.map(|count| count + 1);
        self.job.0.apply(self.now_ms, [&Command::Propose(Proposal::UserSignals { counts })]);
        self
    }

    fn moves(&self) -> Vec<(Rank, u64)> {
        self.0.roster().balance.moves.iter().map(|(&rank, to)| (rank, to.0)).collect()
    }

    fn get_ready(&mut self, rank: Rank) -> &mut Timed {
        let (order, set) = (self.0.roster().balance.order, self.rank(rank).sets.last().unwrap().version);
        self.propose(rank, |incarnation_id| Proposal::Movable { incarnation_id, order, set });
        self
    }

    fn refuse(&mut self, rank: Rank) -> &mut Timed {
        let order = self.0.roster().balance.order;
        self.propose(rank, |incarnation_id| Proposal::Immovable {
            incarnation_id,
            order,
            reason: "has a child".into(),
        });
        self
    }

    fn finish_moves(&mut self) -> &mut Timed {
        for (rank, _) in self.moves() {
            assert_eq!(self.get_ready(rank).can_lose(), 2);
        }
        self.mend()
    }

    /// Like `repair`, and quick in a large job.
    fn mend(&mut self) -> &mut Timed {
        let mut commands = Vec::new();
        for (rank, placement) in (0..).zip(self.0.roster().ranks.iter()).filter(|(_, it)| it.sets.len() > 1) {
            let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
            let set = placement.sets.last().unwrap().version;
            commands.extend(
                [
                    Proposal::Settled { incarnation_id, set },
                    Proposal::CaughtUp { incarnation_id },
                    Proposal::Repaired { incarnation_id },
                ]
                .map(Command::Propose),
            );
        }
        self.job.0.apply(self.now_ms, &commands);
        self
    }

    fn report(&mut self, id: u64, processors: u64, speed: u32) -> &mut Timed {
        let (machine, report, pace) = (MachineId(id), self.now_ms, Pace { processors, speed });
        self.decide(Command::Propose(Proposal::Pace { machine, report, pace }));
        self
    }

    fn report_all(&mut self, speeds: [u32; 6]) -> &mut Timed {
        (0..).zip(speeds).fold(self, |job, (id, speed)| job.report(id, id, speed))
    }

    fn slow(&self) -> Vec<(u64, u32)> {
        self.0.roster().balance.slow.iter().map(|(id, &percent)| (id.0, percent)).collect()
    }

    fn times_said(&self, words: &str) -> usize {
        self.0.events().iter().filter(|event| event.what.to_string().contains(words)).count()
    }

    fn homes(&self) -> Vec<u64> {
        self.0.roster().ranks.iter().map(|rank| rank.machine.0).collect()
    }

    /// The most ranks for which a machine has one of the first so many places, in percent of its share.
    fn greatest_duty(&self, places: usize) -> usize {
        let mut duties = BTreeMap::<MachineId, usize>::new();
        for rank in self.0.roster().ranks.iter() {
            rank.sets.last().unwrap().members[..places]
                .iter()
                .for_each(|&id| *duties.entry(id).or_default() += 1);
        }
        100 * duties.values().max().unwrap() * self.0.roster().hosts.len() / duties.values().sum::<usize>()
    }
}

#[test]
fn packed_neighbours_go_together_to_a_machine_that_returns_and_no_other_rank_restarts() {
    let mut job = Timed::moving();
    assert_eq!(job.finish_moves().homes(), [0, 0, 10, 10, 2, 2, 3, 3, 4, 4, 5, 5]);
    assert!((0..12).all(|rank| job.rank(rank).incarnation == if rank / 2 == 1 { 2 } else { 0 }));
    job.join(11, machine(11, 0));
    assert_eq!(job.pass(100).moves(), []);
    assert_eq!(job.0.due_balance_review(u64::MAX), None, "a balanced job needs no more decisions");
}

#[test]
fn no_move_begins_until_the_repair_is_done() {
    let mut job = Timed::on(6);
    job.silence([1]).join(10, machine(1, 0));
    assert_eq!(job.pass(100).moves(), []);
    assert_eq!(job.mend().pass(1).moves().len(), 2);
}

#[test]
fn a_move_gives_way_to_a_silence_a_loss_a_drain_an_archive_a_stop_and_a_mark() {
    let task = Task::Drain { machines: ids([5]), is_forced: false };
    for command in [
        Command::Silence(Silence { suspects: ids([4]), ..Silence::default() }),
        Command::Silence(Silence::overdue(ids([10]))),
        Command::Propose(Proposal::Order(Order { number: 0, ticket: 0, task })),
        Command::Propose(Proposal::Archive(Step::Begin { number: 1 })),
        Command::Propose(Proposal::Archive(Step::Stop { refused: 0 })),
        Command::Propose(Proposal::Mark { machine: MachineId(4), doubt: String::new() }),
    ] {
        let mut job = Timed::moving();
        job.get_ready(2).decide(command.clone());
        assert_eq!(job.get_ready(3).pass(5).moves(), [], "{command:?}");
        assert_eq!([2, 3].map(|rank| job.rank(rank).incarnation), [1, 1], "{command:?}");
    }
}

#[test]
fn a_move_is_called_off_if_its_target_is_drained_in_one_decision() {
    let mut job = Timed::on(7);
    job.silence([1]).repair().join(10, machine(1, 0));
    assert_eq!(job.pass(15).moves().len(), 2);
    let task = Task::Drain { machines: ids([10]), is_forced: false };
    job.decide(Command::Propose(Proposal::Order(Order { number: 0, ticket: 0, task })));
    assert_eq!((job.lost(), job.moves()), (vec![1, 10], vec![]));
}

#[test]
fn nothing_moves_in_a_job_that_any_restart_would_halt() {
    let mut job = Timed::on(6);
    job.silence([1]).repair().join(10, machine(1, 0)).repair();
    for number in 0..30 {
        job.propose(0, |incarnation_id| Proposal::Warn {
            incarnation_id,
            text: format!("has habit {number}"),
        });
    }
    job.decide(Command::Propose(Proposal::ForbidMoves { rank: 0, text: "changes /usr".into() }));
    assert_eq!((job.pass(20).moves(), job.times_said("changes /usr")), (vec![], 1));
}

#[test]
fn unless_moves_are_asked_for_crowded_and_slow_machines_are_only_named() {
    let machines = (0..6).map(|id| with_cores(2, machine(id, 0)));
    let mut job = Timed { job: Job::of(Ledger::new(3, true).rebalancing_after(None), machines), now_ms: 0 };
    job.report_all([100, 100, 100, 100, 100, 45]).silence([1]).repair();
    job.join(10, machine(1, 0)).join(11, machine(11, 0)).repair();
    for _ in 0..300 {
        assert_eq!(job.pass(1).moves(), []);
    }
    assert_eq!(
        (job.slow(), job.times_said("crowded"), job.times_said("regrow drain")),
        (vec![(5, 45)], 1, 1)
    );
}

#[test]
fn a_rank_that_refuses_is_asked_ever_more_seldom_and_in_the_end_joins_its_neighbour() {
    let mut job = Timed::moving();
    job.refuse(2).finish_moves();
    for seconds in [30, 60, 120] {
        assert_eq!(job.pass(seconds - 1).moves(), []);
        assert_eq!(job.pass(1).moves(), [(2, 10)]);
        job.refuse(2);
    }
    assert_eq!(job.pass(240).finish_moves().homes()[2..4], [10, 10]);
}

#[test]
fn a_rank_that_is_ready_is_not_held_for_one_that_computes() {
    let mut job = Timed::moving();
    assert_eq!(job.get_ready(2).pass(2).homes()[2], 10);
    assert_eq!(job.mend().pass(57).moves(), [(3, 10)]);
    assert_eq!(job.pass(1).moves(), []);
}

#[test]
fn a_rank_goes_back_from_a_machine_on_which_it_cannot_run_and_stays_there() {
    let troubles: [fn(IncarnationId) -> Proposal; 2] = [
        |incarnation_id| Proposal::Unfit { incarnation_id, reason: "no such file".into() },
        |incarnation_id| Proposal::Halt { incarnation_id, reason: format!("it had x open, {CANNOT_REOPEN}") },
    ];
    for trouble in troubles {
        let mut job = Timed::moving();
        let before = job.homes();
        job.finish_moves().propose(2, trouble).propose(3, trouble).repair();
        assert_eq!((job.pass(20).moves(), job.homes(), job.0.state()), (vec![], before, JobState::Running));
    }
}

#[test]
fn a_machine_that_keeps_failing_waits_ever_longer_for_ranks() {
    let mut job = Timed::moving();
    for (id, seconds) in [(10, 120), (11, 960), (12, 7680)] {
        job.finish_moves().silence([id]).repair().join(id + 1, machine(1, 0)).repair();
        assert_eq!(job.pass(seconds - 1).moves(), []);
        assert_eq!(job.pass(1).moves().len(), 2);
    }
}

#[test]
fn a_spare_that_comes_and_goes_does_not_keep_ranks_from_a_sound_one() {
    let mut job = Timed::on(6);
    job.silence([1]).repair().join(10, machine(1, 0));
    for life in 20..29 {
        job.join(life, machine(20, 0)).repair();
        job.pass(5);
    }
    assert_eq!(job.moves(), [(2, 10), (3, 10)]);
}

#[test]
fn ranks_do_not_go_to_another_platform_a_full_store_or_too_few_cores() {
    let mut job = Timed::on(6);
    job.silence([1])
        .join(10, Machine { platform: 1, ..machine(10, 0) })
        .join(11, with_cores(1, machine(11, 0)));
    let full = Proposal::Store { machine: MachineId(12), report: 1, trouble: Some("full".into()) };
    job.join(12, machine(12, 0)).decide(Command::Propose(full)).repair();
    assert_eq!(job.pass(20).moves(), []);
}

#[test]
fn a_machine_gets_ranks_only_once_it_has_the_mounts_that_all_hosts_have() {
    let mut job = Timed::on(6);
    let report = |id, report, mounts: &[u32]| {
        Command::Propose(Proposal::Mounts {
            machine: MachineId(id),
            report,
            mounts: mounts.iter().copied().collect(),
        })
    };
    (0..6).for_each(|id| _ = job.decide(report(id, 1, &[7, 8, 100 + id as u32])));
    job.silence([1]).join(10, machine(1, 0)).decide(report(10, 1, &[7])).repair();
    assert_eq!(job.pass(60).moves(), []);
    job.decide(report(10, 2, &[7, 8]));
    assert_eq!(job.pass(1).moves(), [(2, 10), (3, 10)]);
}

#[test]
fn a_rack_of_a_thousand_machines_gets_its_ranks_back_in_one_move() {
    let mut job = Timed::of((0..1000).map(|id| machine(id, id / 40)));
    job.decide(Command::Silence(Silence::overdue((0..40).map(MachineId))));
    for id in 0..40 {
        job.join(2000 + id, machine(id, 0));
        job.mend().pass(id % 2);
    }
    assert_eq!(job.pass(15).moves().len(), 80);
    let homes = job.finish_moves().homes();
    assert!(homes.chunks(2).all(|pair| pair[0] == pair[1]) && BTreeSet::from_iter(homes).len() == 1000);
}

/// Also prints the figures in `journal/rebalancing.md`.
#[test]
#[expect(clippy::disallowed_macros, reason = "the journal quotes these figures")]
fn after_84_losses_each_machine_has_one_block_and_its_share_of_copies_and_any_rack_can_be_lost() {
    for (machines, racks) in [(512, 16), (24, 3), (12, 1)] {
        let mut job = Timed::of((0..machines).map(|id| machine(id, id % racks)));
        for loss in 0..84 {
            let victim = job.rank((loss * 74 % (2 * machines)) as Rank).machine;
            let returning = job.0.roster().machines[&victim].clone();
            job.silence([victim.0]);
            job.mend().join(1000 + loss, Machine { name: format!("n{loss}"), ..returning });
            job.mend().pass(15).finish_moves().pass(21);
        }
        assert_eq!(job.0.roster().hosts.len() as u64, machines);
        assert!(job.homes().chunks(2).all(|pair| pair[0] == pair[1]));
        for rank in (0..2 * machines as Rank).filter(|_| racks > 1) {
            let set =
                Vec::from_iter(job.set(rank).iter().map(|&id| &job.0.roster().machines[&MachineId(id)].rack));
            assert!(set.iter().all(|rack| set.iter().filter(|&other| other == rack).count() <= 2), "{set:?}");
        }
        let duties = [3, 5].map(|places| job.greatest_duty(places));
        println!("{machines} machines: the greatest duties are {duties:?}%");
        assert!(duties.iter().all(|&percent| percent <= 120), "{duties:?}");
    }
}

#[test]
fn a_machine_that_stays_slow_is_named_and_replaced_once_there_is_a_spare() {
    let mut job = Timed::on(6);
    assert_eq!(job.report_all([100, 110, 45, 90, 100, 105]).pass(10).slow(), []);
    assert_eq!((job.pass(10).slow(), job.moves()), (vec![(2, 45)], vec![]));
    job.join(10, machine(10, 0)).repair();
    assert_eq!(job.pass(15).get_ready(4).pass(5).homes()[4], 2, "its ranks go together");
    assert_eq!(job.finish_moves().homes()[4..6], [10, 10]);
    job.silence([0]).repair();
    assert!(!job.pass(20).finish_moves().homes().contains(&2), "it is the last choice");
    assert_eq!(job.pass(3600).moves(), [(0, 2), (1, 2)], "and is tried again after an hour");
}

#[test]
fn slowness_that_follows_the_ranks_uses_up_no_second_spare() {
    let mut job = Timed::on(6);
    job.join(10, machine(10, 0)).join(11, machine(11, 0)).repair();
    job.report_all([100, 100, 45, 100, 100, 100]).pass(30).finish_moves().report(10, 10, 45).pass(60);
    assert_eq!((job.slow(), job.moves()), (vec![(2, 45), (10, 45)], vec![]));
    assert_eq!(job.report(10, 10, 95).pass(1).slow(), [(2, 45)]);
}

#[test]
fn no_machine_is_slow_for_a_moment_or_with_all_others_or_among_those_that_share_its_processors() {
    let mut job = Timed::on(6);
    assert_eq!(job.report_all([100, 100, 30, 100, 100, 100]).pass(10).report(2, 2, 70).pass(60).slow(), []);
    assert_eq!(job.report(0, 0, 30).pass(10).report_all([30; 6]).pass(60).slow(), []);
    (0..6).for_each(|id| _ = job.report(id, 7, 10 + 50 * id as u32));
    assert_eq!(job.pass(60).slow(), []);
}
