//! What becomes of a rank's output and its exit code, when it or the job ends.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::Destination::Stdout;
use regrow_protocol::ORIGIN;
use regrow_protocol::machine::{Exit, Peer, RankEvent};
use regrow_protocol::roster::{Finish, Proposal};

/// Ten bytes have been released, and no console has taken them.
fn printed() -> Lone {
    let mut lone = running(config());
    append(&mut lone, Stdout, 10);
    save(&mut lone);
    lone
}

const LEFT: Act = Act::LeaveOutput(0, Stdout, ORIGIN..ORIGIN + 10);

fn last_act(lone: &mut Lone) -> Vec<Act> {
    lone.step(|machine, now, world| machine.leave_output(now, world))
}

fn collect(lone: &mut Lone) {
    let ack = ack(incarnation_id(0), Stdout, 10, 10);
    lone.step(|machine, now, world| machine.handle_message(Peer::Console, &ack, &[], now, world));
}

#[test]
fn a_daemon_that_ends_leaves_the_output_that_no_console_has_taken() {
    let mut lone = printed();
    assert!(lone.machine.has_output());
    assert!(last_act(&mut lone).contains(&LEFT));
    collect(&mut lone);
    assert!(!lone.machine.has_output());
    assert!(!last_act(&mut lone).contains(&LEFT));
}

#[test]
fn a_daemon_that_ends_waits_for_output_whose_receipts_are_still_being_saved() {
    let mut lone = running(config());
    append(&mut lone, Stdout, 10);
    assert!(lone.machine.has_output());
}

#[test]
fn a_daemon_that_ends_neither_waits_for_nor_leaves_the_output_of_a_halted_rank() {
    let mut lone = printed();
    lone.rank(0, RankEvent::Halt("its replay diverged".into()));
    assert!(!lone.machine.has_output());
    assert!(!last_act(&mut lone).contains(&LEFT));
}

#[test]
fn a_stop_hands_over_what_was_printed_before_the_cut_and_nothing_after() {
    let mut lone = printed();
    lone.decide(|roster| roster.archives.is_stopping = true);
    cut(&mut lone);
    append(&mut lone, Stdout, 5);
    save(&mut lone);
    assert!(!lone.machine.roster().is_stopped());
    end(&mut lone);
    assert!(lone.machine.roster().is_stopped());
    assert!(lone.machine.has_output());
    assert!(last_act(&mut lone).contains(&LEFT));
    collect(&mut lone);
    assert!(!lone.machine.has_output());
}

#[test]
fn an_exit_waits_a_little_for_a_console_and_then_leaves_the_output() {
    let mut lone = printed();
    let acts = [lone.rank(0, RankEvent::Exited(Exit::Orderly(0))), lone.wait(SECOND)].concat();
    assert!(!acts.contains(&LEFT) && proposed(&acts).is_empty());
    let acts = lone.wait(2 * SECOND);
    assert!(acts.contains(&LEFT));
    let finish = Finish { printed: [10, 0], ..Finish::default() };
    assert_eq!(proposed(&acts), [Proposal::Exited { incarnation_id: incarnation_id(0), code: 0, finish }]);
}

#[test]
fn the_others_get_time_to_follow_a_rank_that_did_not_finalize_and_more_if_it_succeeded() {
    for (code, grace) in [(0, 10 * SECOND), (3, SECOND)] {
        let mut lone = running(config());
        lone.rank(0, RankEvent::Exited(Exit::Early(code)));
        let mut acts = lone.decide(|roster| roster.ranks.update(0, |rank| rank.exit = Some(code)));
        acts.extend(lone.wait(grace * 9 / 10));
        assert_eq!(proposed(&acts), []);
        assert_eq!(
            proposed(&lone.wait(grace / 5)),
            [Proposal::Deserted { incarnation_id: incarnation_id(0) }]
        );
    }
}

#[test]
fn a_machine_that_hears_of_its_rank_only_after_the_end_starts_no_process() {
    let mut lone = Lone::new(config());
    end(&mut lone);
    assert_eq!(lone.place(0, &[set(2, 0, &[ME, B, C])]), []);
}
