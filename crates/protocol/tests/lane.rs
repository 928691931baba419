//! A rank's part in its lanes: what each append waits for, what may be shipped, and what is taken.

use regrow_protocol::forecast::Forecast;
use regrow_protocol::lane::{Backlog, Clearance, Fit, Gate, Merger, Passage, Piece};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{Mark, ORIGIN};

const STREAM: &[u8] = b"0123456789";

fn clearance(holds: u64, forecasts: u64) -> Clearance {
    Clearance { holds, forecasts }
}

/// The mark after the first `len` bytes of the stream.
fn mark(len: usize) -> Mark {
    Mark::START.after(&STREAM[..len])
}

fn trim(merger: &mut Merger, start: usize, end: usize) -> Option<&'static [u8]> {
    merger.trim(1, &STREAM[start..end], mark(end))
}

fn fit(merger: &Merger, start: usize, end: usize) -> Fit<'static> {
    merger.fit(1, mark(start).position, &STREAM[start..end])
}

#[test]
fn one_hold_covers_the_appends_up_to_the_next_outcome_or_capture() {
    let mut gate = Gate::new(0);
    assert_eq!(gate.before_append(1), (Some(Report::Hold(1)), clearance(1, 0)));
    assert_eq!(gate.before_append(2), (None, clearance(1, 0)));
    gate.note_report(&Report::Receipt(Receipt::Missed { through: 7 }));
    gate.note_report(&Report::Receipt(Receipt::Forecast(Forecast::wildcard(ORIGIN, 1))));
    assert_eq!(gate.before_append(1), (Some(Report::Hold(2)), clearance(2, 0)));
    gate.note_capture();
    assert_eq!(gate.before_append(1), (Some(Report::Hold(3)), clearance(3, 0)));
    assert_eq!(gate.before_append(1), (None, clearance(3, 0)));
}

#[test]
fn a_forecast_is_waited_for_only_once_it_has_been_relied_on_and_needs_no_hold() {
    let mut gate = Gate::new(0);
    gate.before_append(1);
    gate.note_report(&Report::Receipt(Receipt::Forecast(Forecast::wildcard(ORIGIN, 1))));
    assert_eq!(gate.before_append(1), (None, clearance(1, 0)));
    gate.note_report(&Report::Foreseen { forecasts: 1, deliveries: 1 });
    assert_eq!(gate.before_append(1), (None, clearance(1, 1)));
}

#[test]
fn nothing_overtakes_a_restarted_ranks_first_bytes_for_a_receiver() {
    let mut gate = Gate::new(1);
    let holds = [1, 1, 1, 2, 1, 2].map(|to| gate.before_append(to).1.holds);
    assert_eq!(holds, [1, 2, 2, 2, 3, 3]);
}

#[test]
fn in_replay_a_lane_waits_for_whatever_could_show_a_divergence() {
    let mut gate = Gate::new(1);
    let holds = |gate: &mut Gate, passage| {
        gate.note_passage(passage);
        gate.before_append(1).1.holds
    };
    let passages = [
        Passage::Lane,
        Passage::Lane,
        Passage::Repeat,
        Passage::Lane,
        Passage::Daemon,
        Passage::Lane,
        Passage::Lane,
    ];
    assert_eq!(passages.map(|passage| holds(&mut gate, passage)), [1, 2, 2, 2, 2, 3, 3]);
    assert_eq!(gate.askable(clearance(2, 0)), None);
    gate.note_report(&Report::NewGround);
    assert_eq!(passages.map(|passage| holds(&mut gate, passage)), [4; 7]);
}

#[test]
fn a_backlog_offers_only_a_cleared_piece_that_leaves_no_gap() {
    let piece = |at, needs| Piece { at, len: 10, needs, place: () };
    let pieces = [piece(10, clearance(1, 0)), piece(20, clearance(2, 3)), piece(40, clearance(2, 3))];
    let mut backlog = Backlog { pieces: pieces.into() };
    let mut next = |sent, holds, forecasts| backlog.next(sent, clearance(holds, forecasts)).map(|it| it.at);
    assert_eq!(
        [next(9, 9, 9), next(10, 0, 9), next(10, 1, 0), next(19, 1, 0)],
        [None, None, Some(10), Some(10)]
    );
    assert_eq!([next(20, 2, 2), next(20, 1, 3), next(20, 2, 3)], [None, None, Some(20)]);
    assert_eq!([next(30, 9, 9), next(45, 9, 9), next(50, 9, 9)], [None, Some(40), None]);
    assert!(backlog.pieces.is_empty());
}

#[test]
fn a_lane_waits_for_the_inbox_to_say_where_its_stream_is() {
    let mut merger = Merger::new(2);
    assert_eq!(fit(&merger, 0, 4), Fit::Early);
    assert_eq!(trim(&mut merger, 0, 2), Some(&STREAM[..2]));
    assert_eq!(
        [fit(&merger, 0, 1), fit(&merger, 0, 2), fit(&merger, 3, 4)],
        [Fit::Stale, Fit::Stale, Fit::Early]
    );
    assert_eq!([fit(&merger, 0, 4), fit(&merger, 2, 4)], [Fit::Next(&STREAM[2..4], mark(4)); 2]);
}

#[test]
fn the_inbox_gives_only_what_no_lane_has_brought() {
    let mut merger = Merger::new(2);
    trim(&mut merger, 0, 2);
    merger.advance(1, mark(6));
    assert_eq!([trim(&mut merger, 2, 4), trim(&mut merger, 4, 6)], [None, None]);
    assert_eq!(fit(&merger, 6, 7), Fit::Next(&STREAM[6..7], mark(7)));
    merger.advance(1, mark(7));
    assert_eq!(trim(&mut merger, 6, 9), Some(&STREAM[7..9]));
    assert_eq!(fit(&merger, 7, 10), Fit::Next(&STREAM[9..], mark(10)));
}

#[test]
fn a_verdict_passes_although_it_is_empty() {
    assert_eq!(trim(&mut Merger::new(2), 0, 0), Some(&[][..]));
}

#[test]
fn a_verdict_passes_after_a_lanes_piece_unless_that_has_brought_more() {
    let mut merger = Merger::new(2);
    trim(&mut merger, 0, 2);
    merger.advance(1, mark(6));
    assert_eq!([trim(&mut merger, 4, 4), trim(&mut merger, 6, 6)], [None, Some(&[][..])]);
}

#[test]
fn the_lane_of_a_throttled_source_gives_nothing_new() {
    let mut merger = Merger::new(2);
    trim(&mut merger, 0, 2);
    merger.note_report(&Report::Throttle(1));
    assert_eq!([fit(&merger, 0, 2), fit(&merger, 2, 4)], [Fit::Stale, Fit::Early]);
    assert!(merger.note_report(&Report::Unthrottle(1)));
    assert_eq!(fit(&merger, 2, 4), Fit::Next(&STREAM[2..4], mark(4)));
}
