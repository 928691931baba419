//! The ends of a stream in a lane. A daemon that closes one must know exactly how far the rank has gone.

use crate::doorbell::Doorbell;
use crate::lane::{Inlet, Outlet};
use crate::sync::{AtomicU64, fence};
use loom::sync::Arc;
use regrow_protocol::Mark;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

/// Runs both sides, and gives `judge` what each returned.
fn race<T: Default + Send + Sync + 'static, R: Send + 'static, D: 'static>(
    prepare: fn(&T),
    rank: fn(&T) -> R,
    daemon: fn(&T) -> D,
    judge: fn(R, D),
) {
    loom::model(move || {
        let end = Arc::new(T::default());
        prepare(&end);
        let ranks_end = end.clone();
        let process = loom::thread::spawn(move || rank(&ranks_end));
        let seen = daemon(&end);
        judge(process.join().unwrap(), seen);
    });
}

const OPENED_AT: u64 = 100;

/// Tries to ship two pieces, and says where those end that it was allowed to.
fn ship_twice(outlet: &Outlet) -> u64 {
    let mut end = OPENED_AT;
    for _ in 0..2 {
        if let Some(at) = outlet.next().filter(|&at| outlet.claim(at, 10)) {
            end = at + 10;
            outlet.note_shipped();
        }
    }
    end
}

#[test]
fn a_closed_outlet_shows_every_claim_that_succeeds() {
    race(
        |outlet: &Outlet| outlet.open(OPENED_AT),
        ship_twice,
        Outlet::close,
        |end, state| {
            assert_eq!(state.claimed, end);
            assert!((OPENED_AT..=end).contains(&state.shipped));
        },
    );
}

#[test]
fn a_closed_outlet_shows_every_claim_when_the_rank_goes_on_from_where_the_daemon_has_shipped() {
    race(
        |outlet: &Outlet| outlet.open(OPENED_AT),
        ship_twice,
        |outlet| {
            outlet.note_shipped_by_daemon(OPENED_AT + 15);
            outlet.close()
        },
        |end, state| assert_eq!(state.claimed, end),
    );
}

/// A mark that is made of two others shows.
fn mark(number: u32) -> Mark {
    Mark { position: number.into(), digest: number.into(), line: 0 }
}

/// The third goes where the first was. Gives the last that succeeded.
fn commit_thrice(inlet: &Inlet) -> Option<Mark> {
    (1..=3).map(mark).filter(|&mark| inlet.commit(mark)).fold(None, |_, mark| Some(mark))
}

#[test]
fn a_closed_inlet_shows_the_last_commit_that_succeeds() {
    race(|_| {}, commit_thrice, Inlet::close, |committed, shown| assert_eq!(committed, shown));
}

#[test]
fn an_open_inlet_shows_only_marks_that_are_whole() {
    race(
        |inlet: &Inlet| assert!(inlet.commit(mark(1))),
        |inlet| (2..=3).for_each(|number| assert!(inlet.commit(mark(number)))),
        Inlet::taken,
        |(), shown| {
            assert!(shown.is_none_or(|shown| (1..=3).any(|number| shown == Some(mark(number)))), "{shown:?}")
        },
    );
}

#[test]
fn a_receiver_that_goes_to_sleep_sees_a_piece_or_its_claim_or_else_is_woken() {
    race(
        |(outlet, ..): &(Outlet, Doorbell, AtomicU64)| outlet.open(OPENED_AT),
        |(outlet, doorbell, written)| {
            assert!(outlet.claim(OPENED_AT, 10));
            fence(SeqCst);
            written.store(1, Release);
            let wakes = doorbell.ring_after_notice();
            outlet.note_shipped();
            wakes
        },
        |(outlet, doorbell, written)| {
            doorbell.doze();
            outlet.is_under_way() || written.load(Acquire) == 1
        },
        |is_woken, stays_up| assert!(is_woken || stays_up),
    );
}
