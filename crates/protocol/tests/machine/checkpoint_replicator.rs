//! Rank 0 runs here, and has taken a checkpoint.

use crate::hosting::{capture, receive, running, save, stream_status};
use crate::lone::*;
use regrow_protocol::machine::{Config, RankEvent, VaultEvent};
use regrow_protocol::message::{Message, Pressure, Writer};
use regrow_protocol::rank::Capture;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{CheckpointId, MachineId};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// With set 2, of which `replicas` must store it.
fn captured(replicas: usize, members: &[MachineId]) -> Lone {
    let mut lone = Lone::new(Config { replicas, ..config() });
    lone.place(0, &[set(2, 0, members)]);
    lone.rank(0, RankEvent::WantsCheckpoint);
    let capture = Capture { taken: Vec::new(), unreplayed: 0, deliveries: 0 };
    lone.rank(0, RankEvent::Captured { capture, image_len: 1000 });
    lone
}

/// Each of `vaults` says, as a member of `set`, whether it has the checkpoint.
fn tell(lone: &mut Lone, vaults: &[MachineId], set: u64, has_it: bool) {
    let copies = Vec::from_iter(has_it.then_some(checkpoint(0, 1).into()));
    let holding =
        Message::Holding { recount: 0, writer: Writer { incarnation_id: incarnation_id(0), set }, copies };
    vaults.iter().for_each(|&vault| drop(lone.hear(vault, holding.clone(), &[])));
}

fn is_durable(lone: &Lone) -> bool {
    lone.machine.statuses().all(|status| status.checkpoints == 1)
}

#[test]
fn only_members_of_the_current_set_make_a_checkpoint_durable() {
    let mut lone = captured(2, &[ME, B, C]);
    lone.place(0, &[set(2, 0, &[ME, B, C]), set(9, 0, &[ME, B, D])]);
    tell(&mut lone, &[ME], 9, true);
    // B may have been told to retire since it answered for the old set.
    tell(&mut lone, &[B], 2, true);
    tell(&mut lone, &[C], 9, true);
    assert!(!is_durable(&lone));
    tell(&mut lone, &[B], 9, true);
    assert!(is_durable(&lone));
}

#[test]
fn a_fresh_checkpoint_is_taken_once_every_vault_has_lost_the_last() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME, B], 2, true);
    tell(&mut lone, &[ME], 2, false);
    assert!(!lone.wait(SECOND).contains(&Act::RequestCapture(0)), "B's copy can be forwarded");
    tell(&mut lone, &[B], 2, false);
    assert!(lone.wait(SECOND).contains(&Act::RequestCapture(0)));
}

#[test]
fn a_checkpoint_that_no_disk_takes_halts_the_job_with_the_reason() {
    let mut lone = captured(2, &[ME, B]);
    let began = lone.now;
    let reason = loop {
        let reason = "no space left".to_string();
        lone.vault(VaultEvent::DepositFailed { copy: checkpoint(0, 1).into(), to: B, reason });
        if let Some(Act::Propose(Proposal::Halt { reason, .. })) =
            lone.wait(SECOND).into_iter().find(|act| matches!(act, Act::Propose(Proposal::Halt { .. })))
        {
            break reason;
        }
        assert!(lone.now < began + 3 * WAIT_FOR_MACHINES, "it tries for ever");
    };
    assert!(lone.now >= began + 2 * WAIT_FOR_MACHINES, "it gave up early");
    assert_eq!(reason, "its checkpoint cannot be stored on 2 machines (n2: no space left)");
}

/// Whether the rank is moved, or else halts the job, once every connection for this checkpoint has failed for long enough.
fn is_moved_for_connections(mut lone: Lone, id: CheckpointId) -> bool {
    let began = lone.now;
    loop {
        let reason = regrow_protocol::machine::CONNECTION_FAILED.into();
        lone.vault(VaultEvent::DepositFailed { copy: id.into(), to: B, reason });
        for act in lone.wait(SECOND) {
            if let Act::Propose(end @ (Proposal::Unfit { .. } | Proposal::Halt { .. })) = act {
                assert!(lone.now >= began + 2 * WAIT_FOR_MACHINES, "it gave up early");
                return matches!(end, Proposal::Unfit { .. });
            }
        }
        assert!(lone.now < began + 3 * WAIT_FOR_MACHINES, "it tries for ever");
    }
}

#[test]
fn a_rank_whose_checkpoint_no_connection_carries_is_tried_on_another_machine() {
    assert!(is_moved_for_connections(captured(2, &[ME, B]), checkpoint(0, 1)));
}

/// A known issue. It cannot tell this from stores that hang, for which ranks must not move for ever.
#[test]
#[should_panic(expected = "it halts the job")]
fn known_issue_a_successor_whose_checkpoint_no_connection_carries_is_tried_on_another_machine() {
    let mut lone = crate::diverging::restored(&[], &[]);
    for logger in [ME, B, C] {
        let writer = Writer { incarnation_id: incarnation_id(1), set: 2 };
        lone.hear(logger, Message::Holding { recount: 0, writer, copies: Vec::new() }, &[]);
    }
    save(&mut lone);
    assert!(is_moved_for_connections(lone, checkpoint(1, 1)), "it halts the job");
}

#[test]
fn holders_take_turns_to_forward_so_that_a_stuck_one_cannot_keep_redundancy_from_coming_back() {
    let mut lone = captured(3, &[ME, B, C]);
    tell(&mut lone, &[ME, B, C], 2, true);
    tell(&mut lone, &[C], 2, false);
    let acts = lone.wait(10 * SECOND);
    for holder in [ME, B] {
        assert!(sent_to(holder, &acts).contains(&Message::Forward { checkpoint: checkpoint(0, 1), to: C }));
    }
}

#[test]
fn another_vault_is_tried_when_one_never_finishes_the_first_checkpoint() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME], 2, true);
    let deposit = Act::Deposit(checkpoint(0, 1), C);
    assert!(!lone.wait(SECOND).contains(&deposit));
    assert!(lone.wait(10 * SECOND).contains(&deposit));
}

fn shortages(acts: &[Act]) -> Vec<u32> {
    let lacking = |act: &Act| match act {
        Act::Propose(Proposal::Copies { shortage, .. }) => Some(shortage.lacking),
        _ => None,
    };
    acts.iter().filter_map(lacking).collect()
}

fn capture_again(lone: &mut Lone) -> Vec<Act> {
    lone.rank(0, RankEvent::WantsCheckpoint);
    let capture = Capture { taken: Vec::new(), unreplayed: 0, deliveries: 0 };
    lone.rank(0, RankEvent::Captured { capture, image_len: 1000 })
}

#[test]
fn the_durable_checkpoint_is_watched_and_repaired_while_its_successor_cannot_be_stored() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME, B], 2, true);
    capture_again(&mut lone);
    tell(&mut lone, &[B], 2, false);
    let acts = lone.wait(SECOND);
    assert_eq!(shortages(&acts), [1]);
    assert!(sent_to(ME, &acts).contains(&Message::Forward { checkpoint: checkpoint(0, 1), to: C }));
    tell(&mut lone, &[C], 2, true);
    assert_eq!(shortages(&lone.wait(SECOND)), [0]);
}

#[test]
fn only_what_a_vault_has_said_since_its_recount_began_answers_that() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME, B], 2, true);
    let mut acts = lone.decide(|roster| roster.recounts = std::sync::Arc::new([(B, 7)].into()));
    tell(&mut lone, &[B], 2, true);
    acts.extend(lone.wait(SECOND));
    assert_eq!(shortages(&acts), []);
    assert!(sent_to(B, &acts).iter().any(|it| matches!(it, Message::Inquire { .. })));
    let writer = Writer { incarnation_id: incarnation_id(0), set: 2 };
    lone.hear(B, Message::Holding { writer, copies: Vec::new(), recount: 7 }, &[]);
    assert!(lone.wait(SECOND).iter().any(|act| matches!(
        act,
        Act::Propose(Proposal::Copies { shortage, .. }) if (shortage.lacking, shortage.recounted) == (1, 7)
    )));
}

#[test]
fn a_new_set_is_no_shortage_but_a_loss_in_the_old_one_is() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME, B], 2, true);
    lone.place(0, &[set(2, 0, &[ME, B, C]), set(9, 0, &[ME, C, D])]);
    tell(&mut lone, &[C, D], 9, false);
    assert_eq!(shortages(&lone.wait(SECOND)), []);
    tell(&mut lone, &[B], 2, false);
    assert_eq!(shortages(&lone.wait(SECOND)), [1]);
}

#[test]
fn a_vault_that_has_lost_a_copy_is_passed_over_for_later_checkpoints() {
    let mut lone = captured(2, &[ME, B, C]);
    tell(&mut lone, &[ME, B], 2, true);
    tell(&mut lone, &[B], 2, false);
    tell(&mut lone, &[C], 2, true);
    lone.wait(120 * SECOND);
    let mut acts = capture_again(&mut lone);
    acts.retain(|act| matches!(act, Act::Deposit(..)));
    assert_eq!(acts, [ME, C].map(|to| Act::Deposit(checkpoint(0, 2), to)));
}

/// Whether C is asked within a second to store what B has been sent. C answers inquiries, and B may.
fn tries_another(pressure: Pressure, does_b_answer: bool) -> bool {
    let mut lone = running(config());
    receive(&mut lone, 10);
    lone.hear(B, Message::StreamStatus(stream_status(10, pressure)), &[]);
    assert!(capture(&mut lone, 10).contains(&Act::Deposit(checkpoint(0, 1), B)));
    (0..10).any(|_| {
        tell(&mut lone, &[ME], 2, true);
        tell(&mut lone, if does_b_answer { &[B, C] } else { &[C] }, 2, false);
        lone.wait(SECOND / 10).contains(&Act::Deposit(checkpoint(0, 1), C))
    })
}

#[test]
fn a_silent_vault_is_passed_over_at_once_while_a_sender_is_stopped() {
    assert!(tries_another(Pressure::Full, false));
    assert!(!tries_another(Pressure::Full, true), "it is only slow");
    assert!(!tries_another(Pressure::Filling, false), "nobody is waiting");
}
