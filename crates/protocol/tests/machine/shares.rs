//! Rank 0 runs here, in a job that codes its checkpoints.

use crate::hosting::{NEIGHBOUR, append, running, save, writer};
use crate::lone::*;
use regrow_protocol::machine::{Config, Limits, RankEvent, VaultEvent};
use regrow_protocol::message::Message;
use regrow_protocol::rank::Capture;
use regrow_protocol::roster::{Ailment, Gray};
use regrow_protocol::{Copies, CopyId, MachineId, Share};
use std::sync::Arc;
use std::time::Duration;

const ALL: [MachineId; 5] = [ME, B, C, D, E];

fn placed_on(copies: Copies, members: &[MachineId]) -> Lone {
    let mut lone = Lone::new(Config { replicas: 3, copies, ..config() });
    lone.place(0, &[set(2, 0, members)]);
    lone
}

fn large() -> u64 {
    Limits::default().least_coded
}

/// What each vault is sent of the next checkpoint.
fn deposits(lone: &mut Lone, image_len: u64) -> Vec<(MachineId, Option<Share>)> {
    let capture = Capture { taken: Vec::new(), unreplayed: 0, deliveries: 0 };
    let acts = lone.rank(0, RankEvent::Captured { capture, image_len });
    let mut deposits = Vec::from_iter(acts.into_iter().filter_map(|act| match act {
        Act::Deposit(_, to) => Some((to, None)),
        Act::DepositShare(_, share, to) => Some((to, Some(share))),
        _ => None,
    }));
    deposits.sort();
    deposits
}

/// With two of parity, of which the first vault has the last.
fn shares_on(vaults: &[MachineId]) -> Vec<(MachineId, Option<Share>)> {
    let count = vaults.len() as u8;
    vaults
        .iter()
        .zip((0..count).rev())
        .map(|(&to, index)| (to, Some(Share { index, data: count - 2, parity: 2 })))
        .collect()
}

#[test]
fn five_machines_get_a_share_each_and_the_ranks_own_gets_parity_or_the_whole() {
    assert_eq!(deposits(&mut placed_on(Copies::Coded, &ALL), large()), shares_on(&ALL));
    let with_whole = [&[(ME, None)], &shares_on(&ALL)[1..]].concat();
    assert_eq!(deposits(&mut placed_on(Copies::WholeAtHome, &ALL), large()), with_whole);
}

#[test]
fn a_small_checkpoint_or_one_on_only_k_machines_is_stored_whole() {
    let whole = [ME, B, C].map(|to| (to, None));
    assert_eq!(deposits(&mut placed_on(Copies::Coded, &ALL), large() - 1), whole);
    assert_eq!(deposits(&mut placed_on(Copies::Coded, &ALL[..3]), large()), whole);
}

#[test]
fn a_store_that_is_full_gets_no_share() {
    let mut lone = placed_on(Copies::Coded, &ALL);
    lone.decide(|roster| roster.full_stores = Arc::new([C].into()));
    assert_eq!(deposits(&mut lone, large()), shares_on(&[ME, B, D, E]));
}

#[test]
fn a_gray_machine_gets_no_share_of_others_unless_they_would_need_whole_copies() {
    let gray = Gray { ailment: Ailment::Store, is_lasting: false };
    for (ill, vaults) in [(&[C][..], &[ME, B, D, E][..]), (&[C, D], &ALL), (&[ME], &ALL)] {
        let mut lone = placed_on(Copies::Coded, &ALL);
        lone.decide(|roster| roster.gray = Arc::new(ill.iter().map(|&id| (id, gray)).collect()));
        assert_eq!(deposits(&mut lone, large()), shares_on(vaults));
    }
}

#[test]
fn a_machine_that_is_in_everybodys_set_gets_no_share() {
    let mut lone = placed_on(Copies::Coded, &ALL);
    for rank in 1..=10 {
        lone.place(rank, &[set(2, 0, &[MachineId(100 + u64::from(rank)), E])]);
    }
    assert_eq!(deposits(&mut lone, large()), shares_on(&ALL[..4]));
}

#[test]
fn a_checkpoint_that_mostly_repeats_the_last_ones_tails_is_stored_whole() {
    let mut lone = running(Config { copies: Copies::Coded, ..config() });
    append(&mut lone, NEIGHBOUR, 4 * large());
    save(&mut lone);
    for (vault, share) in deposits(&mut lone, large()) {
        assert!(share.is_some(), "these tails are new");
        let copies = vec![CopyId { checkpoint: checkpoint(0, 1), share }];
        lone.hear(vault, Message::Holding { writer: writer(&lone), copies, recount: 0 }, &[]);
    }
    assert_eq!(deposits(&mut lone, large()), [(ME, None), (B, None)]);
}

#[test]
fn a_recovery_waits_only_a_moment_to_hear_of_shares_that_it_could_do_without() {
    for last_answers in [false, true] {
        let mut lone = Lone::new(Config { replicas: 3, ..config() });
        lone.place(0, &[set(2, 0, &ALL), set(3, 1, &ALL)]);
        let (heard, mut acts) = (4 + usize::from(last_answers), Vec::new());
        for (vault, share) in shares_on(&ALL).into_iter().take(heard) {
            let copies = vec![CopyId { checkpoint: checkpoint(0, 1), share }];
            let sealed = Message::Sealed {
                by: incarnation_id(1),
                receipts: None,
                copies,
                durable: None,
                pledge: None,
            };
            acts.extend(lone.hear(vault, sealed, &[]));
        }
        acts.extend(lone.wait(Duration::from_millis(if last_answers { 0 } else { 50 })));
        acts.retain(|act| matches!(act, Act::FetchShares(..)));
        assert!(matches!(&acts[..], [Act::FetchShares(_, from)] if from.len() == heard), "{acts:?}");
    }
}

fn whole_and_share() -> Vec<CopyId> {
    [None, shares_on(&ALL)[0].1].map(|share| CopyId { checkpoint: checkpoint(0, 1), share }).into()
}

#[test]
fn a_recovery_reads_the_share_of_a_vault_whose_whole_copy_has_failed() {
    let mut lone = Lone::new(Config { replicas: 3, ..config() });
    lone.place(0, &[set(2, 0, &ALL), set(3, 1, &ALL)]);
    for (vault, share) in shares_on(&ALL).into_iter().take(3) {
        let copies = if vault == ME {
            whole_and_share()
        } else {
            vec![CopyId { checkpoint: checkpoint(0, 1), share }]
        };
        lone.hear(
            vault,
            Message::Sealed { by: incarnation_id(1), receipts: None, copies, durable: None, pledge: None },
            &[],
        );
    }
    lone.vault(VaultEvent::FetchFailed { id: checkpoint(0, 1), from: ME, reason: "damaged".into() });
    assert!(lone.wait(Duration::from_secs(1)).iter().any(|act| matches!(act, Act::FetchShares(..))));
}

#[test]
fn a_vault_does_not_offer_the_share_beside_a_damaged_whole_copy() {
    let mut lone = running(config());
    let writer = writer(&lone);
    lone.hear(ME, Message::Inquire { writer, durable: None }, &[]);
    whole_and_share().into_iter().for_each(|copy| drop(lone.vault(VaultEvent::Arrived(copy))));
    let acts = lone.vault(VaultEvent::Damaged(checkpoint(0, 1).into()));
    assert_eq!(sent_to(ME, &acts), [Message::Holding { writer, copies: Vec::new(), recount: 0 }]);
}

#[test]
fn a_repair_that_took_long_does_not_delay_the_retries_of_the_next() {
    let mut lone = placed_on(Copies::Coded, &ALL);
    let tell = |lone: &mut Lone, (vault, share), has_it: bool| {
        let copies = Vec::from_iter(has_it.then_some(CopyId { checkpoint: checkpoint(0, 1), share }));
        lone.hear(vault, Message::Holding { writer: writer(lone), copies, recount: 0 }, &[]);
    };
    let shares = deposits(&mut lone, large());
    shares.iter().for_each(|&share| tell(&mut lone, share, true));
    for _ in 0..2 {
        tell(&mut lone, shares[1], false);
        let acts = lone.wait(Duration::from_secs(30));
        assert!(acts.iter().filter(|act| matches!(act, Act::Rebuild(_, _, B))).count() >= 3);
        tell(&mut lone, shares[1], true);
    }
}
