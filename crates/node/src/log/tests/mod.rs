//! The real log under the real protocol, which the simulator and the model check never run together.
//!
//! Time is made up, and the test does the work of the disks itself, so a seed fixes all that happens.

mod job;
mod program;

use job::{Disks, Job, Shape};
use std::time::Duration;

const KIB: u64 = 1 << 10;

/// Two ranks that send each other several times what their logs hold, before either receives.
const HEAD_TO_HEAD: Shape = Shape { ranks: 2, page_size: 4096, budget: 128 * KIB, longest: 1024 * KIB };

/// Checkpoints are taken alone and at different points, so a receiver's ends inside the tail of its sender's.
fn kill_ranks(shape: Shape, seed: u64, kills: u32, mut meanwhile: impl FnMut(&mut Job)) -> Job {
    let mut job = Job::new(shape, seed);
    for _ in 0..kills {
        meanwhile(&mut job);
        let victim = job.roll(shape.ranks.into()) as u32;
        job.checkpoint_ahead_of_receivers(victim);
        job.advance(2);
        meanwhile(&mut job);
        job.kill(victim);
        job.advance(3);
    }
    job
}

#[test]
fn a_restarted_rank_goes_on_when_its_receivers_have_checkpointed_inside_its_inherited_tails() {
    let shape = Shape { ranks: 3, page_size: 4096, budget: 8192 * KIB, longest: 40 * KIB };
    for seed in 0..4 {
        assert!(kill_ranks(shape, seed, 4, |_| {}).reads > 0);
    }
}

#[test]
fn a_restarted_rank_goes_on_with_more_tails_than_it_may_read_at_once_from_a_slow_disk() {
    let shape = Shape { ranks: 24, page_size: 4096, budget: 8192 * KIB, longest: 12 * KIB };
    assert!(kill_ranks(shape, 0, 2, |job| job.disks = Disks::Slow).reads > 2 * 16);
}

#[test]
fn every_byte_arrives_while_budgets_change_and_logs_spill_and_disks_stall_and_ranks_die() {
    for (seed, page_size) in (0..6).zip([4096, 1024].into_iter().cycle()) {
        let shape = Shape { ranks: 4, page_size, budget: 512 * KIB, longest: 150 * KIB };
        let job = kill_ranks(shape, seed, 4, |job| {
            job.budget = (64 + job.roll(448)) * KIB;
            job.disks = match job.roll(3) {
                0 => Disks::Quick,
                1 => Disks::Slow,
                _ => Disks::HungUntil(job.now + Duration::from_secs(3)),
            };
        });
        assert!(job.spills > 0 && job.reads > 0);
    }
}

#[test]
fn a_stalemate_is_broken_while_a_spill_hangs() {
    let mut job = Job::new(HEAD_TO_HEAD, 0);
    job.disks = Disks::HungUntil(Duration::MAX);
    job.advance(3);
}

#[test]
fn a_rank_whose_spilled_log_cannot_be_read_is_started_elsewhere() {
    let mut job = Job::new(HEAD_TO_HEAD, 0);
    job.run_until("a log to spill what its receiver lacks", Job::has_spilled_what_is_needed);
    job.disks = Disks::HungUntil(Duration::MAX);
    job.run_until("a restart", |job| job.restarts() > 0);
    job.disks = Disks::Quick;
    job.advance(3);
}

#[test]
fn a_log_spills_no_more_than_its_machine_has_room_for() {
    let mut job = Job::new(HEAD_TO_HEAD, 0);
    job.spill_room = 0;
    job.advance(3);
    assert_eq!(job.spills, 0);
}

#[test]
fn a_log_shrinks_to_a_lower_budget_though_all_that_it_holds_only_awaits_checkpoints() {
    let mut job = Job::new(Shape { ranks: 2, page_size: 4096, budget: 1024 * KIB, longest: 16 * KIB }, 0);
    job.refuses_captures = true;
    while job.most_in_memory() < 512 * KIB {
        job.advance(1);
    }
    job.budget = 128 * KIB;
    job.run_until("the logs to shrink", |job| job.most_in_memory() <= job.budget);
    job.refuses_captures = false;
    job.advance(3);
}

#[test]
fn a_log_with_room_to_spill_keeps_its_rank_going_while_checkpoints_are_late() {
    let mut job = Job::new(Shape { ranks: 2, page_size: 4096, budget: 128 * KIB, longest: 16 * KIB }, 0);
    job.refuses_captures = true;
    while job.spills < 2 * 4 * 32 {
        job.advance(1);
    }
}
