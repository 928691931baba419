//! When a machine asks for an archive, when it gives one up, and what it deletes afterwards.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Config, Task};
use regrow_protocol::roster::{Archived, Phase, Proposal, Step};
use std::sync::Arc;
use std::time::Duration;

const EVERY: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

fn root() -> Lone {
    running(Config { archive_every: Some(EVERY), ..config() })
}

fn leaf() -> Lone {
    let mut lone = root();
    lone.decide(|roster| (roster.hosts, roster.layout) = (Arc::new(vec![B, ME]), roster.layout + 1));
    lone
}

fn begin(number: u64) -> Proposal {
    Proposal::Archive(Step::Begin { number })
}

fn give_up(reason: &str, is_lasting: bool) -> Proposal {
    Proposal::Archive(Step::GiveUp { number: 1, reason: reason.into(), is_lasting })
}

/// What it proposes after about this long. It must propose nothing before.
#[track_caller]
fn after(time: Duration, lone: &mut Lone) -> Vec<Proposal> {
    assert_eq!(proposed(&lone.wait(time - SECOND / 2)), [], "that is too soon");
    proposed(&lone.wait(SECOND))
}

fn fail(lone: &mut Lone) -> Vec<Act> {
    lone.decide(|roster| {
        roster.archives.attempt = None;
        roster.archives.failures += 1;
    })
}

#[test]
fn the_root_alone_asks_for_an_archive_in_each_interval_and_one_that_is_kept_is_not_deleted() {
    assert_eq!(after(EVERY, &mut leaf()), []);
    let mut lone = root();
    assert_eq!(after(EVERY, &mut lone), [begin(1)]);
    enter(&mut lone, 1, Phase::Preparing);
    let acts = lone.decide(|roster| {
        roster.archives.attempt = None;
        roster.archives.kept.push(Archived { number: 1, unix_ms: 0, bytes: 1000 });
    });
    assert_eq!(acts, [Act::Archive(Task::Prune)]);
    assert_eq!(after(EVERY, &mut lone), [begin(2)]);
}

#[test]
fn the_first_comes_after_a_minute_however_long_the_interval() {
    let mut lone = running(Config { archive_every: Some(HOUR), ..config() });
    assert_eq!(after(60 * SECOND, &mut lone), [begin(1)]);
    enter(&mut lone, 1, Phase::Preparing);
    lone.decide(|roster| {
        roster.archives.attempt = None;
        roster.archives.kept.push(Archived { number: 1, unix_ms: 0, bytes: 1000 });
    });
    assert_eq!(after(HOUR, &mut lone), [begin(2)]);
}

#[test]
fn a_stop_asks_for_one_as_soon_as_no_rank_is_recovering() {
    let mut lone = running(config());
    lone.decide(|roster| {
        roster.archives.is_stopping = true;
        roster.ranks.update(1, |rank| rank.recovering = true);
    });
    assert_eq!(proposed(&lone.wait(SECOND)), []);
    lone.decide(|roster| roster.ranks.update(1, |rank| rank.recovering = false));
    assert_eq!(proposed(&lone.wait(SECOND)), [begin(1)]);
}

#[test]
fn an_archive_that_was_given_up_is_deleted_and_tried_again_after_a_rest_that_grows() {
    let (mut root, mut leaf) = (root(), leaf());
    for archive in [1, 2] {
        for (lone, all) in [(&mut root, true), (&mut leaf, false)] {
            enter(lone, archive, Phase::Preparing);
            assert_eq!(fail(lone), [Act::Archive(Task::Discard { archive, all })]);
        }
        assert_eq!(after(EVERY / 4 * archive as u32, &mut root), [begin(archive + 1)]);
    }
}

#[test]
fn a_rank_that_can_be_neither_captured_nor_isolated_holds_up_the_others_briefly_and_only_once() {
    let reason =
        "rank 0 cannot be captured now, and is starting, ending, using a file or running another program";
    for failures in 0..6 {
        let mut lone = leaf();
        lone.decide(|roster| roster.archives.failures = failures);
        enter(&mut lone, 1, Phase::Preparing);
        enter(&mut lone, 1, Phase::Cutting);
        assert_eq!(after(2 * SECOND, &mut lone), [give_up(reason, false)]);

        fail(&mut lone);
        enter(&mut lone, 2, Phase::Preparing);
        let at_once = Step::GiveUp { number: 2, reason: reason.into(), is_lasting: false };
        assert_eq!(proposed(&enter(&mut lone, 2, Phase::Cutting)), [Proposal::Archive(at_once)]);
    }
}

#[test]
fn a_stop_lets_the_others_go_on_while_it_waits_for_a_rank_and_is_refused_in_the_end() {
    let mut lone = leaf();
    lone.is_computing = true;
    lone.decide(|roster| roster.archives.is_stopping = true);
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    let reason = "rank 0 is computing, and the others go on until it can be captured";
    assert_eq!(after(2 * SECOND, &mut lone), [give_up(reason, false)]);

    fail(&mut lone);
    assert_eq!(proposed(&enter(&mut lone, 2, Phase::Preparing)), []);
    let reason =
        "after 30 s, rank 0 has not called MPI, or used a file or a clock, and only there can it be captured";
    let refusal = Step::GiveUp { number: 2, reason: reason.into(), is_lasting: true };
    assert_eq!(after(WAIT_FOR_MACHINES, &mut lone), [Proposal::Archive(refusal)]);
}

#[test]
fn a_stop_is_put_off_and_not_refused_for_a_rank_that_cannot_be_isolated() {
    let mut lone = leaf();
    lone.decide(|roster| roster.archives.is_stopping = true);
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    let proposals = after(2 * SECOND, &mut lone);
    assert!(matches!(proposals[..], [Proposal::Archive(Step::GiveUp { is_lasting: false, .. })]));
}

#[test]
fn a_stop_that_has_been_put_off_once_waits_at_its_cut() {
    let mut lone = leaf();
    lone.decide(|roster| (roster.archives.failures, roster.archives.is_stopping) = (1, true));
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    let reason =
        "after 30 s, rank 0 has not called MPI, or used a file or a clock, and only there can it be captured";
    assert_eq!(after(WAIT_FOR_MACHINES, &mut lone), [give_up(reason, true)]);
}

#[test]
fn ranks_get_longer_to_prepare_after_each_failure() {
    for (failures, seconds) in [(0, 5), (1, 10), (2, 20)] {
        let mut lone = leaf();
        lone.decide(|roster| roster.archives.failures = failures);
        capture(&mut lone, 0);
        enter(&mut lone, 1, Phase::Preparing);
        let reason = format!("after {seconds} s, rank 0 is still storing an earlier checkpoint");
        assert_eq!(after(Duration::from_secs(seconds), &mut lone), [give_up(&reason, true)]);
    }
}

#[test]
fn the_root_gives_up_on_a_silent_machine_except_for_a_stop() {
    let (mut root, mut stopping, mut leaf) = (root(), root(), leaf());
    stopping.decide(|roster| roster.archives.is_stopping = true);
    for lone in [&mut root, &mut stopping, &mut leaf] {
        cut(lone);
    }
    assert_eq!(after(10 * SECOND, &mut root), [give_up("some machine has not answered for 5 s", false)]);
    assert_eq!(after(2 * WAIT_FOR_MACHINES, &mut stopping), []);
    assert_eq!(after(2 * WAIT_FOR_MACHINES, &mut leaf), []);
}

#[test]
fn a_slow_job_directory_gets_hours_and_a_stuck_one_no_more() {
    let mut lone = root();
    cut(&mut lone);
    enter(&mut lone, 1, Phase::Writing);
    store(&mut lone, 1);
    lone.now += 4 * HOUR - 2 * SECOND;
    assert_eq!(after(2 * SECOND, &mut lone), [give_up("writing it took more than 14400 s", true)]);
}

#[test]
fn nothing_is_given_up_once_the_job_has_ended() {
    let mut lone = root();
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    end(&mut lone);
    assert_eq!(after(EVERY, &mut lone), []);
}
