//! Gathers. This machine is the root of the tree, and every other is its child.

use crate::carrying::*;
use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Peer, Stretch};
use regrow_protocol::message::{GatherId, Message, OwnEnd, ReceiptLog, Want, Writer};
use regrow_protocol::{IncarnationId, MachineId, ORIGIN};
use std::sync::Arc;

const OTHERS: [MachineId; 4] = [B, C, D, E];
const NEIGHBOURS_FIRST: IncarnationId = IncarnationId { rank: 1, incarnation: 0 };

/// Rank 1 is restarted on C.
pub fn restart_neighbour(lone: &mut Lone) -> Vec<Act> {
    lone.place(1, &[set(3, 0, &[B, C, D]), set(20, 1, &[C, B, D])])
}

fn lose(lone: &mut Lone, machine: MachineId) -> Vec<Act> {
    lone.decide(|roster| {
        Arc::make_mut(&mut roster.machines).get_mut(&machine).unwrap().lost = true;
        roster.era += 1;
    })
}

/// Each of these machines answers the first gather of `by` in this era.
fn answer(lone: &mut Lone, from: &[MachineId], by: MachineId, era: u64, found: &[Stretch]) -> Vec<Act> {
    let (id, list) = (GatherId { era, by, number: 0, is_direct: false }, list(found));
    from.iter()
        .flat_map(|&from| {
            lone.hear(from, Message::Gathered { id, part: whole(&list), peers: Vec::new() }, &list)
        })
        .collect()
}

/// C asks for rank 1's receipts from `start`.
fn ask(lone: &mut Lone, era: u64, start: u64) -> Vec<Act> {
    let wants = vec![Want { origin: NEIGHBOURS_FIRST, start }];
    lone.hear(C, Message::Gather { id: GatherId { era, by: C, number: 0, is_direct: false }, wants }, &[])
}

fn handed_over(acts: &[Act]) -> Option<Vec<u8>> {
    acts.iter().find_map(|act| match act {
        Act::Send(Peer::Machine(C), Message::Gathered { .. }, body) => Some(body.clone()),
        _ => None,
    })
}

/// What this machine alone gives C.
fn gathered(lone: &mut Lone, start: u64) -> Vec<u8> {
    let era = lone.machine.roster().era;
    ask(lone, era, start);
    handed_over(&answer(lone, &[B, D, E], C, era, &[])).expect("all have answered")
}

fn asked(acts: &[Act]) -> Vec<MachineId> {
    let is_asked = |&to: &MachineId| sent_to(to, acts).iter().any(|it| matches!(it, Message::Gather { .. }));
    OTHERS.into_iter().filter(is_asked).collect()
}

/// A logger says that it has this much of the log of rank 0's first incarnation, if it has heard of that.
fn sealed(lone: &mut Lone, from: MachineId, log: Option<(u64, OwnEnd)>) -> Vec<Act> {
    let receipts = log.map(|(len, own)| ReceiptLog { writer: 0, base: ORIGIN, end: ORIGIN + len, own });
    lone.hear(
        from,
        Message::Sealed { by: incarnation_id(1), receipts, copies: Vec::new(), durable: None, pledge: None },
        &[],
    )
}

/// Rank 0's recovery has read these bytes from C, which is the only logger that has any.
fn having_read(bytes: &[u8], own: OwnEnd) -> Lone {
    let mut lone = recovering(carrying());
    sealed(&mut lone, C, Some((bytes.len() as u64, own)));
    assert_eq!(asked(&sealed(&mut lone, B, None)), OTHERS);
    let acts = lone.hear(C, Message::Excerpt { by: incarnation_id(1), writer: 0, at: ORIGIN }, bytes);
    assert_eq!(replayed(&acts), None);
    lone
}

fn replayed(acts: &[Act]) -> Option<Vec<u8>> {
    acts.iter()
        .find_map(|act| if let Act::Start { receipts, .. } = act { Some(receipts.clone()) } else { None })
}

#[test]
fn recovery_waits_for_every_machine_and_appends_the_chosen_writers_receipts_up_to_a_gap() {
    // One receipt of the rank's, and half of one of its daemon's.
    let mut lone = having_read(&[1, 5, 1], OwnEnd { made: 2, torn: 1 });
    let successors = Stretch { origin: incarnation_id(1), ..stretch(0, 6, &[1, 99]) };
    let acts =
        answer(&mut lone, &[B, C, D], ME, 1, &[stretch(0, 4, &[1, 7]), stretch(0, 8, &[1, 9]), successors]);
    assert_eq!((replayed(&acts), asked(&lone.wait(2 * SECOND))), (None, vec![E]));
    let acts = answer(&mut lone, &[E], ME, 1, &[stretch(0, 0, &[1, 5, 1, 6])]);
    assert_eq!(replayed(&acts), Some(vec![1, 5, 1, 6, 1, 7]));
}

#[test]
fn a_first_incarnation_that_no_logger_has_heard_of_is_replayed_by_its_carried_receipts() {
    let mut lone = recovering(carrying());
    [B, C].into_iter().for_each(|logger| _ = sealed(&mut lone, logger, None));
    assert_eq!(replayed(&answer(&mut lone, &OTHERS, ME, 1, &[stretch(0, 0, &[1, 5])])), Some(vec![1, 5]));
}

#[test]
fn a_loss_during_a_gather_voids_its_answers() {
    let mut lone = having_read(&[1, 5], OwnEnd { made: 2, torn: 0 });
    answer(&mut lone, &[B, C, D], ME, 1, &[]);
    assert_eq!(asked(&lose(&mut lone, E)), [B, C, D]);
    assert_eq!(replayed(&answer(&mut lone, &OTHERS, ME, 1, &[])), None);
    let acts = answer(&mut lone, &[B, C, D], ME, 2, &[stretch(0, 2, &[1, 6])]);
    assert_eq!(replayed(&acts), Some(vec![1, 5, 1, 6]));
}

#[test]
fn receipts_from_a_logger_that_is_lost_before_the_gather_ends_are_not_replayed() {
    let mut lone = having_read(&[1, 5], OwnEnd { made: 2, torn: 0 });
    sealed(&mut lone, D, None);
    lose(&mut lone, C);
    assert_eq!(replayed(&answer(&mut lone, &[B, D, E], ME, 2, &[])), Some(Vec::new()));
}

#[test]
fn a_successor_gives_its_loggers_what_was_gathered_ahead_of_the_receipts_that_may_depend_on_it() {
    let mut lone = having_read(&[1, 5], OwnEnd { made: 2, torn: 0 });
    let found = [stretch(0, 2, &[1, 6]), stretch(1, 0, b"ebb")];
    let frames = batches(B, &answer(&mut lone, &OTHERS, ME, 1, &found));
    let [(Message::Carried { end, .. }, legacy), (Message::Receipts { carrying: Some(carrying), .. }, _)] =
        &frames[..]
    else {
        panic!("{frames:?}")
    };
    assert!(*legacy == list(&found) && carrying.ring_safe < *end && *end == carrying.ring_end);
    restart_neighbour(&mut lone);
    assert_eq!(gathered(&mut lone, 0), list(&found), "its own machine holds them too");
}

#[test]
fn a_question_that_overtakes_its_roster_is_passed_on_only_once_the_replaced_rank_is_shut_out() {
    let mut lone = running(carrying());
    receive(&mut lone, 1);
    lone.step(|machine, now, world| {
        assert!(machine.open_inlet(NEIGHBOURS_FIRST, incarnation_id(0), now, world))
    });
    assert_eq!(ask(&mut lone, 1, 0), []);
    let acts = restart_neighbour(&mut lone);
    let [closed, sealed] =
        [Act::CloseInlet(1), Act::SealRing(0)].map(|act| acts.iter().position(|it| *it == act).unwrap());
    assert!(closed < sealed && asked(&acts[..sealed]).is_empty());
    assert_eq!(asked(&acts), [B, D, E]);
    log_for_neighbour(&mut lone, &[stretch(1, 0, b"late")]);
    assert_eq!(lone.machine.pooled_bytes(), 0);
}

#[test]
fn answers_are_merged_on_their_way_and_repeated_if_the_question_is() {
    let mut lone = running(carrying());
    lone.ring = Ring { records: vec![stretch(1, 0, b"eb")], safe: 1, shared: 0 };
    restart_neighbour(&mut lone);
    ask(&mut lone, 1, 0);
    assert_eq!(
        handed_over(
            &[answer(&mut lone, &[B, B, D], C, 1, &[stretch(1, 1, b"bb")]), ask(&mut lone, 1, 0)].concat()
        ),
        None
    );
    let merged = Some(list(&[stretch(1, 0, b"ebbs")]));
    assert_eq!(handed_over(&answer(&mut lone, &[E], C, 1, &[stretch(1, 3, b"s")])), merged);
    assert_eq!(handed_over(&ask(&mut lone, 1, 0)), merged);
}

#[test]
fn a_holder_hands_over_unsafe_receipts_of_others_only_if_what_is_wanted_is_unsafe_too() {
    let [early, wanted, other] = [stretch(2, 0, b"neap"), stretch(1, 0, b"flood"), stretch(3, 0, b"slack")];
    for (safe, start, expected) in
        [(1, 0, vec![wanted, other]), (2, 3, vec![stretch(1, 3, b"od")]), (1, 5, vec![])]
    {
        let mut lone = running(carrying());
        lone.ring = Ring { records: vec![early, wanted, other], safe, shared: 0 };
        restart_neighbour(&mut lone);
        assert_eq!(gathered(&mut lone, start), list(&expected));
    }
}

#[test]
fn a_logger_hands_over_what_its_copy_may_depend_on_until_that_is_safe() {
    let taken = [stretch(2, 0, b"neap")];
    for (safe, expected) in [(0, &taken[..]), (1, &[])] {
        let mut lone = running(carrying());
        log_for_neighbour(&mut lone, &taken);
        batch_of_neighbour(&mut lone, safe, 1);
        restart_neighbour(&mut lone);
        assert_eq!(gathered(&mut lone, 2), list(expected));
    }
}

#[test]
fn a_rank_that_crashes_alone_leaves_its_whole_ring_to_its_daemon() {
    let (mut lone, taken) = (running(carrying()), stretch(1, 0, b"ebb"));
    lone.ring = Ring { records: vec![taken, stretch(0, 0, &[1, 5])], safe: 1, shared: 2 };
    lone.place(0, &[set(2, 0, &[ME, B, C]), set(9, 1, &[ME, B, C])]);
    lone.ring = Ring::default();
    let acts = Vec::from_iter([B, C].into_iter().flat_map(|logger| sealed(&mut lone, logger, None)));
    assert_eq!(replayed(&acts), Some(vec![1, 5]));
    restart_neighbour(&mut lone);
    assert_eq!(gathered(&mut lone, 0), list(&[taken]));
}

#[test]
fn the_start_of_a_resumed_job_needs_no_gather() {
    let mut lone = Lone::new(carrying());
    lone.decide(|roster| roster.archives.is_resumed = true);
    let acts = lone.place(0, &[set(3, 1, &[ME, B, C])]);
    assert!(matches!(acts[..], [Act::Archive(_)]), "{acts:?}");
}

#[test]
fn a_gather_takes_a_detour_only_to_a_neighbour_that_answers_no_ping() {
    let mut lone = running(carrying());
    restart_neighbour(&mut lone);
    ask(&mut lone, 1, 0);
    let mut detoured = std::collections::BTreeSet::new();
    for _ in 0..50 {
        for act in lone.wait(std::time::Duration::from_millis(100)) {
            match act {
                Act::Send(Peer::Machine(to), Message::Ping, _) if to != D => {
                    lone.hear(to, Message::Pong, &[]);
                }
                Act::Send(_, Message::Detour { to, .. }, _) => _ = detoured.insert(to),
                _ => {}
            }
        }
    }
    assert_eq!(detoured, [D].into());
}

/// Rank 0's first incarnation had these loggers, and has been restarted here.
fn asking_directly(loggers: &[MachineId], lost: &[MachineId]) -> (Lone, Vec<Act>) {
    let mut lone = recovering(carrying());
    lone.decide(|roster| roster.unswept = Arc::new([loggers.to_vec()].into()));
    lost.iter().for_each(|&machine| _ = lose(&mut lone, machine));
    let acts = Vec::from_iter([B, C].into_iter().flat_map(|logger| sealed(&mut lone, logger, None)));
    (lone, acts)
}

fn answer_directly(lone: &mut Lone, from: MachineId, peers: &[MachineId], found: &[Stretch]) -> Vec<Act> {
    let (id, list) = (GatherId { era: 1, by: ME, number: 0, is_direct: true }, list(found));
    lone.hear(from, Message::Gathered { id, part: whole(&list), peers: peers.to_vec() }, &list)
}

#[test]
fn a_direct_gather_waits_for_the_loggers_and_the_peers_that_they_name_and_for_nobody_else() {
    let (mut lone, acts) = asking_directly(&[B, C], &[]);
    assert_eq!(asked(&acts), [B, C]);
    assert_eq!(asked(&answer_directly(&mut lone, B, &[ME, D], &[])), [D]);
    assert_eq!(answer_directly(&mut lone, C, &[B, D], &[]), []);
    assert_eq!(replayed(&answer_directly(&mut lone, D, &[], &[stretch(0, 0, &[1, 5])])), Some(vec![1, 5]));
}

#[test]
fn a_gather_asks_all_machines_if_the_loggers_that_knew_the_peers_may_all_be_lost() {
    let is_direct = |lost| {
        let (_, acts) = asking_directly(&[C, D, E], lost);
        sent_to(C, &acts)
            .iter()
            .find_map(|it| if let Message::Gather { id, .. } = it { Some(id.is_direct) } else { None })
    };
    assert_eq!([is_direct(&[D]), is_direct(&[D, E])], [Some(true), Some(false)]);
}

#[test]
fn a_logger_names_a_replaced_ranks_peers_until_a_sweep_and_notes_none_for_a_zombie() {
    let mut lone = running(carrying());
    let writer = Writer { incarnation_id: NEIGHBOURS_FIRST, set: 3 };
    let name = |lone: &mut Lone, peer| {
        sent_to(B, &lone.hear(B, Message::Peers { writer, count: 1, peers: vec![peer] }, &[]))
    };
    let named = |lone: &mut Lone| {
        lone.decide(|roster| roster.era += 1);
        let id = GatherId { era: lone.machine.roster().era, by: C, number: 0, is_direct: true };
        let wants = vec![Want { origin: NEIGHBOURS_FIRST, start: 0 }];
        let acts = lone.hear(C, Message::Gather { id, wants }, &[]);
        let [Message::Gathered { peers, .. }] = &sent_to(C, &acts)[..] else { panic!("{acts:?}") };
        peers.clone()
    };
    lone.place(1, &[set(3, 0, &[B, ME, C])]);
    assert_eq!(name(&mut lone, D), [Message::PeersSaved { writer, count: 1 }]);
    lone.decide(|roster| roster.unswept = Arc::new([vec![B, ME, C]].into()));
    // Its successor has settled on other loggers.
    lone.place(1, &[set(20, 1, &[C, B, D])]);
    assert_eq!((name(&mut lone, E), named(&mut lone)), (vec![], vec![D]));
    lone.decide(|roster| roster.unswept = Arc::default());
    assert_eq!(named(&mut lone), []);
}
