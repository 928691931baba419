//! One story for each trap that sender-based logging sets.

use regrow_protocol::machine::{Exit, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::rank::{Address, Pattern};
use regrow_protocol::{Destination, ORIGIN, Rank};
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Cut, Fault, Scenario, Sim, Story, Trigger};
use std::time::Duration;

const SENDER: Rank = 0;
const RECEIVER: Rank = 1;
const SECOND: Duration = Duration::from_secs(1);

fn receive(source: Rank, tag: i32) -> [Op; 2] {
    [Op::Post(Pattern { source: Some(source), context: 0, tag: Some(tag) }), Op::Wait]
}

fn long_ring() -> Story {
    Story::new(Scenario::calm(Workload::ring(4, 2000), 3))
}

#[test]
fn a_checkpoint_that_an_old_incarnation_finishes_late_frees_nothing() {
    let mut job = long_ring();
    job.run_steps(5).checkpoint(RECEIVER).run_steps(5);
    let old = job.machine_of(RECEIVER);
    job.start_checkpoint(RECEIVER).pause(old).await_incarnation(RECEIVER, 1);
    job.heal().run_steps(5).crash(RECEIVER);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[RECEIVER]);
}

#[test]
fn what_recovery_finds_on_one_machine_is_copied_before_it_counts() {
    let mut job = long_ring();
    let (home, partners) = (job.machine_of(RECEIVER), job.partners_of(RECEIVER));
    job.fill_disk_of(home);
    partners[1..].iter().for_each(|&partner| _ = job.fill_disk_of(partner));
    job.run_steps(5).start_checkpoint(RECEIVER).run_until(|job| job.holders_of(RECEIVER) == [partners[0]]);
    // Recovery may go by any three answers. Without these two, the holder's is one of them.
    let unheard = [partners[2], partners[3]].map(Peer::Machine);
    job.lose_messages(move |from, _, message| {
        matches!(message, Message::Sealed { .. }) && unheard.contains(&from)
    });
    job.crash(RECEIVER).await_incarnation(RECEIVER, 1).run_steps(5);
    assert_eq!(job.count("restarts from a checkpoint"), 1);
    job.lose([home, partners[0]]).heal();
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_replica_that_comes_back_empty_is_a_stranger() {
    let mut job = Story::ring(4, 3);
    job.run_steps(5).checkpoint(RECEIVER).run_steps(5);
    let (home, partner) = (job.machine_of(RECEIVER), job.partners_of(RECEIVER)[0]);
    job.restart(home).restart(partner);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_wrongly_declared_dead_affects_nothing() {
    let mut workload = Workload { sensitive: true, ..Workload::ring(4, 500) };
    (0..400).for_each(|step| workload.insert(RECEIVER, 8 * step, Op::Effect));
    (0..400).for_each(|step| workload.insert(RECEIVER, 8 * step, Op::Clock { coarse: false }));
    let mut job = Story::new(Scenario::calm(workload, 3));
    let zombie = job.machine_of(RECEIVER);
    job.run_steps(5).cut_off([zombie], Cut::Control).await_incarnation(RECEIVER, 1);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[RECEIVER]);
}

#[test]
fn replayed_sends_are_logged_again() {
    let mut job = long_ring();
    job.run_steps(10).crash(SENDER).await_incarnation(SENDER, 1).run_steps(20);
    job.crash(RECEIVER);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[SENDER, RECEIVER]);
}

#[test]
fn a_sender_takes_the_tail_of_its_log_into_its_checkpoint() {
    let mut job = Story::ring(4, 3);
    job.checkpoint(RECEIVER).run_steps(10).checkpoint(SENDER);
    job.lose_machines_of([SENDER, RECEIVER]);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[SENDER, RECEIVER]);
}

#[test]
fn a_checkpoint_keeps_the_messages_that_tags_have_passed_over() {
    let send =
        |tag| Op::Send { address: Address { to: RECEIVER, context: 0, tag }, len: 30, synchronous: false };
    let pause = [Op::Fold, Op::Compute(SECOND), Op::Compute(SECOND)];
    let receiver = [&receive(SENDER, 2)[..], &pause, &[Op::Compute(SECOND); 9], &receive(SENDER, 1)].concat();
    let mut job = Story::new(Scenario::calm(Workload::of([vec![send(1), send(2)], receiver]), 2));
    job.run_until(|job| job.steps_of(RECEIVER) == 1)
        .checkpoint(RECEIVER)
        .run_for(SECOND / 10)
        .crash(RECEIVER);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn ranks_that_recover_together_feed_each_other() {
    let mut job = Story::new(Scenario { log_size: 256, ..Scenario::calm(Workload::ring(3, 100), 4) });
    job.run_steps(50).lose_machines_of([0, 1, 2]);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0, 1, 2]);
}

#[test]
fn two_full_logs_do_not_wait_for_each_other() {
    let swap = |other| [&[Op::send(other, 0, 5000)][..], &receive(other, 0)].concat();
    let mut job =
        Story::new(Scenario { log_size: 256, ..Scenario::calm(Workload::of([swap(1), swap(0)]), 2) });
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_that_has_finished_still_serves_its_log() {
    let receiver = [&receive(SENDER, 0)[..], &[Op::Compute(20 * SECOND)]].concat();
    for (wait, last_checkpoints) in [(SECOND, 0), (10 * SECOND, 1)] {
        let workload = Workload::of([vec![Op::send(RECEIVER, 0, 30)], receiver.clone()]);
        let mut job = Story::new(Scenario::calm(workload, 3));
        job.run_until(|job| job.placement(SENDER).exit.is_some()).run_for(wait);
        job.lose_machines_of([SENDER, RECEIVER]).finish().assert_same_as_failure_free();
        assert_eq!(job.count("restarts after a last checkpoint"), last_checkpoints);
    }
}

#[test]
fn eighty_four_losses_wear_nothing_away() {
    let mut workload = Workload::ring(6, 3000);
    workload.linger(0);
    let calm = Scenario::calm(workload, 3);
    let mut job = Story::new(Scenario { replaced: 100, racks: 4, checkpoint_every: SECOND, ..calm });
    for loss in 0..84 {
        job.run_steps(3).lose_machines_of([1 + loss % 5]).run_for(SECOND / 10);
        job.run_until(|job| job.can_lose() == 2 && (0..6).all(|rank| !job.placement(rank).recovering));
    }
    job.finish().assert_same_as_failure_free();
    assert_eq!(job.count("jobs seen at rest"), 1);
}

#[test]
fn with_no_spare_left_ranks_are_packed_onto_survivors() {
    let mut job =
        Story::new(Scenario { machines: 4, spares: 0, ..Scenario::calm(Workload::ring(4, 100), 2) });
    job.run_steps(5).lose_machines_of([2]).await_incarnation(2, 1).run_until(|job| job.can_lose() == 1);
    job.lose_machines_of([3]).finish().assert_same_as_failure_free();
}

#[test]
fn a_replay_that_diverges_halts_the_job() {
    let mut workload = Workload::ring(4, 100);
    workload.insert(SENDER, 12, Op::Diverge);
    let mut job = Story::new(Scenario::calm(workload, 2));
    job.run_steps(10)
        .crash(SENDER)
        .finish()
        .assert_reported(70, "rank 0 on n0 cannot go on: its replay diverged");
}

#[test]
fn a_crash_that_repeats_ends_the_job() {
    let mut workload = Workload::ring(4, 100);
    workload.insert(RECEIVER, 60, Op::Crash);
    Story::new(Scenario::calm(workload, 2))
        .finish()
        .assert_reported(139, "SIGSEGV 3 times at the same point");
}

#[test]
fn positions_pass_two_to_the_thirty_second() {
    let mut job = Story::ring(2, 2);
    job.lose_messages(|_, _, message| matches!(message, Message::Payload { at, .. } if *at >= 1 << 32));
    job.run_for(SECOND);
    assert!(job.steps_of(0) <= ((1 << 32) - ORIGIN) / 40 + 1, "the very first steps get there");
    job.heal().run_steps(5).crash(SENDER).finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_is_never_replayed_on_a_machine_that_computes_other_bits() {
    let mut job = Story::new(Scenario { odd_platform: true, ..Scenario::calm(Workload::ring(4, 100), 2) });
    job.run_steps(5).beyond_limits().lose_machines_of([0]);
    job.finish().assert_reported(70, "rank 0 cannot be replayed");
}

#[test]
fn a_dead_logger_and_full_disks_stall_nobody() {
    let calm = Scenario::calm(Workload::ring(2, 100), 3);
    let never = 1000 * SECOND;
    let mut job = Story::new(Scenario { failure_timeout: never, checkpoint_every: SECOND / 5, ..calm });
    let ranks = [job.machine_of(0), job.machine_of(1)];
    let mut idle = job.partners_of(0).into_iter().filter(|partner| !ranks.contains(partner));
    job.run_steps(5).lose(idle.next());
    idle.for_each(|partner| _ = job.fill_disk_of(partner));
    let ending = job.finish();
    ending.assert_same_as_failure_free().assert_restarted_only(&[]);
    assert!(ending.outcome.time < 2 * SECOND, "a hundred steps of 10 ms took {:?}", ending.outcome.time);
}

#[test]
fn nothing_leaves_while_acknowledgements_are_withheld() {
    let mut job = Story::ring(4, 3);
    let home = Peer::Machine(job.machine_of(RECEIVER));
    job.run_steps(5).lose_messages(move |from, to, message| {
        to == home && from != home && matches!(message, Message::Saved { .. })
    });
    job.run_for(10 * SECOND);
    assert!(job.steps_of(RECEIVER + 1) <= 8);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn recovery_passes_over_damaged_copies() {
    let mut job = Story::ring(4, 3);
    job.run_steps(5).checkpoint(RECEIVER).run_steps(5);
    let (home, partner) = (job.machine_of(RECEIVER), job.partners_of(RECEIVER)[0]);
    job.damage_copies_on(home).damage_copies_on(partner).crash(RECEIVER);
    job.finish().assert_same_as_failure_free();
    assert!(job.count("damaged copies read") > 0);
}

#[test]
fn lost_copies_are_not_counted_while_no_disk_has_room_for_new_ones() {
    let mut job = Story::ring(5, 3);
    job.run_steps(5).checkpoint(RECEIVER);
    let (home, partners) = (job.machine_of(RECEIVER), job.partners_of(RECEIVER));
    // The job must not finish meanwhile.
    let is_payload = |_, _, message: &Message| matches!(message, Message::Payload { .. });
    job.lose_messages(is_payload);
    partners.iter().chain([&home]).for_each(|&machine| _ = job.fill_disk_of(machine));
    job.damage_copies_on(home).run_until(|job| job.can_lose() == 1);
    job.damage_copies_on(partners[0]).run_until(|job| job.can_lose() == 0).run_for(10 * SECOND);
    assert_eq!(job.can_lose(), 0);
    job.heal().lose_messages(is_payload).run_until(|job| job.can_lose() == 2);
    job.heal().lose([home, partners[1]]).finish().assert_same_as_failure_free();
}

#[test]
fn the_loss_of_every_copy_is_reported() {
    let mut job = Story::ring(4, 2);
    job.run_steps(5).checkpoint(RECEIVER).beyond_limits();
    let holders = job.holders_of(RECEIVER);
    job.lose(holders).finish().assert_reported(70, "cannot be recovered");
}

#[test]
fn the_job_waits_for_more_machines_than_it_can_lose() {
    let mut job = Story::ring(4, 2);
    let needed = [job.machine_of(RECEIVER), job.partners_of(RECEIVER)[0]];
    job.run_steps(5).cut_off(needed, Cut::Both).run_for(10 * SECOND).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn output_outlives_the_console_and_the_rank() {
    let mut job = Story::ring(4, 2);
    job.run_steps(5).kill_console().run_steps(5).checkpoint(SENDER).lose_machines_of([SENDER]);
    job.finish().assert_same_as_failure_free();
    assert!(job.count("output left for a later console") > 0);
}

#[test]
fn a_rank_that_exits_without_finalizing_ends_the_job() {
    let workload =
        Workload::of([vec![Op::Print(Destination::Stderr), Op::Exit(Exit::Early(3))], receive(0, 0).into()]);
    Story::new(Scenario::calm(workload, 2)).finish().assert_reported(3, "without calling MPI_Finalize");
}

#[test]
fn a_rack_of_senders_receivers_replicas_and_voters_is_lost_at_once() {
    let outcome = Sim::new(Scenario {
        machines: 12,
        spares: 0,
        racks: 3,
        real_control: true,
        failure_timeout: 3 * SECOND,
        checkpoint_every: SECOND / 5,
        faults: vec![(Trigger::After(SECOND), Fault::LoseRack)],
        ..Scenario::calm(Workload::ring(24, 200), 3)
    })
    .run();
    assert_eq!((outcome.violation, outcome.end.map(|end| end.code)), (None, Some(0)));
    assert_eq!((outcome.tally["fault: rack lost"], outcome.tally["restarts from a checkpoint"]), (1, 8));
}
