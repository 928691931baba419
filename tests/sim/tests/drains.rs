//! Drains, as stories. `regrow-sim --drains` aims random faults at them.

use regrow_protocol::message::Message;
use regrow_sim::Story;
use std::time::Duration;

#[test]
fn a_drained_rank_repeats_no_step_that_another_has_seen() {
    let mut job = Story::ring(4, 3);
    let (home, steps) = (job.machine_of(1), job.run_steps(40).steps_of(1));
    job.drain(home).await_incarnation(1, 1);
    assert!(job.steps_of(1) >= steps);
    job.run_until(|job| {
        assert_eq!(job.can_lose(), 2);
        job.count("machines drained") == 1
    });
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[1]);
}

#[test]
fn two_machines_may_fail_while_a_rank_is_on_its_way() {
    for home_fails in [false, true] {
        let mut job = Story::ring(4, 3);
        let (home, partners) = (job.machine_of(1), job.partners_of(1));
        job.run_steps(10).lose_messages(|_, _, message| matches!(message, Message::Seal { .. }));
        job.drain(home).run_until(|job| job.machine_of(1) != home);
        job.lose([partners[0], if home_fails { home } else { partners[1] }]).heal();
        job.finish().assert_same_as_failure_free();
    }
}

#[test]
fn a_rank_that_was_held_goes_on_where_it_is_when_the_drain_is_called_off() {
    let mut job = Story::ring(4, 3);
    let home = job.machine_of(1);
    job.run_steps(10).lose_messages(|_, _, message| matches!(message, Message::Holding { .. }));
    let steps = job.drain(home).run_for(Duration::from_secs(10)).steps_of(0);
    assert_eq!(job.run_for(Duration::from_secs(10)).steps_of(0), steps);
    job.run_steps(5).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}
