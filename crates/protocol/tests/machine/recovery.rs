//! Rank 0 is restarted here. Its predecessors wrote to B, C and D, of which any two acknowledged.

use crate::lone::*;
use regrow_protocol::machine::{CONNECTION_FAILED, Manifest, Peer, Task, VaultEvent};
use regrow_protocol::message::{Message, ReceiptLog};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{CheckpointId, Incarnation, MachineId, ORIGIN};
use std::time::Duration;

const RESTARTED: Incarnation = 2;
const SECOND: Duration = Duration::from_secs(1);

fn restarted() -> Lone {
    let mut lone = Lone::new(config());
    lone.place(0, &[set(1, 0, &[B, C, D]), set(2, 1, &[B, C, D]), set(3, RESTARTED, &[ME, C, D])]);
    lone
}

fn answer(
    lone: &mut Lone,
    from: MachineId,
    receipts: Option<ReceiptLog>,
    checkpoint: Option<CheckpointId>,
) -> Vec<Act> {
    lone.hear(
        from,
        Message::Sealed {
            by: incarnation_id(RESTARTED),
            receipts,
            copies: Vec::from_iter(checkpoint.map(Into::into)),
            durable: None,
            pledge: None,
        },
        &[],
    )
}

fn excerpt(lone: &mut Lone, from: MachineId, writer: Incarnation, at: u64, body: &[u8]) -> Vec<Act> {
    lone.hear(from, Message::Excerpt { by: incarnation_id(RESTARTED), writer, at }, body)
}

/// Four bytes for each.
fn deliveries(sources: &[u32]) -> Vec<u8> {
    let mut log = Vec::new();
    sources.iter().for_each(|&source| Receipt::Delivery { source, sequence: 1, receive: 1 }.encode(&mut log));
    log
}

fn manifest(receipts: u64) -> Manifest {
    Manifest {
        receipts,
        deliveries: 0,
        taken: Vec::new(),
        tails: Vec::new(),
        printed: regrow_protocol::Mark::START,
        unrepeated: Default::default(),
        image_len: 1,
        verdict: Default::default(),
        exit: None,
    }
}

fn fail_fetch(lone: &mut Lone, id: CheckpointId, from: MachineId) -> Vec<Act> {
    lone.vault(VaultEvent::FetchFailed { id, from, reason: "the link broke".to_string() })
}

fn replays(acts: &[Act]) -> Option<&[u8]> {
    acts.iter().find_map(|act| if let Act::Start { receipts, .. } = act { Some(&receipts[..]) } else { None })
}

fn halts(acts: &[Act]) -> bool {
    acts.iter().any(|act| matches!(act, Act::Propose(Proposal::Halt { .. })))
}

/// Only B has the checkpoint, and has been asked for it.
fn fetching(id: CheckpointId) -> Lone {
    let mut lone = restarted();
    answer(&mut lone, B, None, Some(id));
    assert!(answer(&mut lone, C, None, None).contains(&Act::Fetch(id, B)));
    lone
}

#[test]
fn an_older_checkpoint_that_a_predecessor_was_fetching_is_not_started_from() {
    let mut lone = fetching(checkpoint(1, 5));
    assert!(!lone.machine.handle_fetched(checkpoint(0, 4), &manifest(ORIGIN)));
    assert!(lone.machine.handle_fetched(checkpoint(1, 5), &manifest(ORIGIN)));
}

#[test]
fn the_failure_of_a_predecessors_fetch_does_not_disown_the_one_under_way() {
    let mut lone = fetching(checkpoint(1, 5));
    fail_fetch(&mut lone, checkpoint(0, 4), B);
    assert!(lone.machine.handle_fetched(checkpoint(1, 5), &manifest(ORIGIN)));
}

#[test]
fn the_archive_is_read_only_if_no_vault_has_a_checkpoint_and_then_once() {
    let mut lone = restarted();
    lone.decide(|roster| roster.archives.is_resumed = true);
    answer(&mut lone, B, None, None);
    assert!(
        !lone.machine.handle_loaded(incarnation_id(RESTARTED), 3, &manifest(ORIGIN)),
        "C and D may have a later one"
    );

    let load = Act::Archive(Task::Load(incarnation_id(RESTARTED)));
    assert!(answer(&mut lone, C, None, None).contains(&load));
    assert!(!lone.wait(SECOND).contains(&load));
    assert!(lone.machine.handle_loaded(incarnation_id(RESTARTED), 3, &manifest(ORIGIN)));
}

#[test]
fn a_checkpoint_that_cannot_be_fetched_halts_the_job_only_after_the_whole_wait() {
    let id = checkpoint(1, 5);
    let mut lone = fetching(id);
    let began = lone.now;
    while !halts(&[fail_fetch(&mut lone, id, B), lone.wait(SECOND)].concat()) {
        assert!(lone.now < began + 2 * WAIT_FOR_MACHINES, "it never gives up");
    }
    assert!(lone.now > began + WAIT_FOR_MACHINES);
}

#[test]
fn a_checkpoint_behind_a_connection_that_fails_for_the_whole_wait_is_tried_from_another_machine() {
    let id = checkpoint(1, 5);
    let mut lone = fetching(id);
    let (began, mut acts) = (lone.now, Vec::new());
    while !acts.iter().any(|act| matches!(act, Act::Propose(Proposal::Unfit { .. }))) {
        let failure = VaultEvent::FetchFailed { id, from: B, reason: CONNECTION_FAILED.into() };
        acts = [lone.vault(failure), lone.wait(SECOND)].concat();
        assert!(!halts(&acts) && lone.now < began + 2 * WAIT_FOR_MACHINES, "it is not moved");
    }
    assert!(lone.now > began + WAIT_FOR_MACHINES);
}

#[test]
fn fetches_that_all_fail_slowly_halt_the_job_although_one_is_always_open() {
    let (id, mut lone) = (checkpoint(1, 5), restarted());
    let mut acts = [B, C, D].map(|holder| answer(&mut lone, holder, None, Some(id))).concat();
    let (began, mut open) = (lone.now, Vec::new());
    while !halts(&acts) {
        assert!(lone.now < began + WAIT_FOR_MACHINES + 100 * SECOND, "it never gives up");
        for act in std::mem::replace(&mut acts, lone.wait(SECOND)) {
            if let Act::Fetch(_, from) = act {
                open.push((from, lone.now + 15 * SECOND));
            }
        }
        let now = lone.now;
        for (from, _) in open.extract_if(.., |(_, end)| *end <= now) {
            acts.extend(fail_fetch(&mut lone, id, from));
        }
    }
    assert!(lone.now > began + WAIT_FOR_MACHINES);
}

#[test]
fn a_long_fetch_is_not_given_up_because_an_earlier_one_failed() {
    let id = checkpoint(1, 5);
    let mut lone = fetching(id);
    fail_fetch(&mut lone, id, B);
    let acts = lone.wait(3 * WAIT_FOR_MACHINES);
    assert!(acts.contains(&Act::Fetch(id, B)) && !halts(&acts));
    assert!(lone.machine.handle_fetched(id, &manifest(ORIGIN)));
}

#[test]
fn the_receipts_of_two_incarnations_are_never_spliced() {
    let log = |writer| Some(ReceiptLog { writer, base: ORIGIN, end: ORIGIN + 8, own: Default::default() });
    let mut lone = restarted();
    answer(&mut lone, B, log(1), None);
    answer(&mut lone, C, log(0), None);
    answer(&mut lone, D, log(0), None);
    // Only B has what incarnation 1 wrote, so none of that was saved. B falls silent halfway through it.
    excerpt(&mut lone, B, 1, ORIGIN, &deliveries(&[7]));

    let from_the_start = Message::Read { by: incarnation_id(RESTARTED), writer: 0, at: ORIGIN };
    assert!(sent_to(C, &lone.wait(SECOND)).contains(&from_the_start));
    let saved = deliveries(&[1, 2]);
    assert_eq!(replays(&excerpt(&mut lone, C, 0, ORIGIN, &saved)), Some(&saved[..]));
}

#[test]
fn a_reading_goes_on_at_a_logger_that_has_trimmed_more() {
    let (id, end) = (checkpoint(1, 5), ORIGIN + 12);
    let mut lone = restarted();
    answer(
        &mut lone,
        B,
        Some(ReceiptLog { writer: 1, base: ORIGIN, end, own: Default::default() }),
        Some(id),
    );
    answer(
        &mut lone,
        C,
        Some(ReceiptLog { writer: 1, base: ORIGIN + 4, end, own: Default::default() }),
        Some(id),
    );
    assert!(lone.machine.handle_fetched(id, &manifest(ORIGIN + 4)));
    lone.wait(SECOND / 10);
    excerpt(&mut lone, B, 1, ORIGIN, &deliveries(&[1, 2]));

    lone.wait(SECOND);
    let acts = excerpt(&mut lone, C, 1, ORIGIN + 8, &deliveries(&[3]));
    assert_eq!(replays(&acts), Some(&deliveries(&[2, 3])[..]));
}

#[test]
fn a_reading_over_a_slow_link_does_not_fill_it_with_copies() {
    const BATCHES: u64 = 100;
    let log =
        Some(ReceiptLog { writer: 1, base: ORIGIN, end: ORIGIN + 4 * BATCHES, own: Default::default() });
    let mut lone = restarted();
    let mut acts = [B, C, D].map(|from| answer(&mut lone, from, log, None)).concat();
    // The link carries one excerpt in two seconds, in the order of the reads.
    let mut link = std::collections::VecDeque::new();
    for _ in 0..2 * BATCHES {
        acts.extend(lone.wait(2 * SECOND));
        link.extend(acts.iter().filter_map(|act| match *act {
            Act::Send(Peer::Machine(to), Message::Read { at, .. }, _) => Some((to, at)),
            _ => None,
        }));
        let (from, at) = link.pop_front().expect("a read is open");
        acts = excerpt(&mut lone, from, 1, at, &deliveries(&[1]));
        if let Some(receipts) = replays(&acts) {
            return assert_eq!(receipts, deliveries(&[1; BATCHES as usize]));
        }
    }
    panic!("the link has carried twice what was needed, and {} excerpts wait for it", link.len());
}

#[test]
fn the_checkpoint_that_recovery_found_is_not_counted_as_durable() {
    let id = checkpoint(1, 5);
    let mut lone = fetching(id);
    lone.machine.handle_fetched(id, &manifest(ORIGIN));
    lone.wait(SECOND);
    assert_eq!(lone.machine.statuses().map(|status| status.checkpoints).collect::<Vec<_>>(), [4]);
}
