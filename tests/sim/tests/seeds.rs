//! A few thousand seeds keep every promise, and between them meet every fault and reach every bound.

use regrow_sim::{Focus, Scenario, Sim, Summary, sweep};

fn run(seeds: std::ops::Range<u64>, draw: impl Fn(u64) -> Scenario + Sync) -> Summary {
    let summary = sweep(seeds, std::thread::available_parallelism().map_or(1, usize::from), draw);
    assert!(summary.violations.is_empty(), "see `regrow-sim --seed N --trace`: {:#?}", summary.violations);
    summary
}

#[test]
fn every_promise_holds_under_every_fault() {
    let summary = run(0..4000, Scenario::draw);
    for what in [
        "fault: machines lost",
        "fault: rack lost",
        "fault: machine restarted",
        "fault: machines paused",
        "fault: machines cut off",
        "fault: machines cut off one way",
        "fault: machines cut off from the control plane",
        "fault: too many cut off, then healed",
        "fault: rank crashed",
        "fault: many ranks crashed",
        "fault: rank could not start",
        "fault: links reset",
        "fault: copies damaged",
        "fault: disks full",
        "fault: disks slow",
        "fault: console killed",
        "fault: too many lost",
        "fault: every copy damaged",
        "fault: no matching machine left",
        "end: finished",
        "end: halted, diverged",
        "end: halted, too much lost",
        "end: the program failed",
        "captures during replay",
        "checkpoints that fell back",
        "certified checkpoints",
        "certified checkpoints fetched",
        "congested ranks",
        "damaged copies read",
        "damaged copies scrubbed",
        "shortages of copies reported",
        "forwarded copies",
        "full inboxes",
        "full logs",
        "jobs seen at rest",
        "leases",
        "machines joined",
        "output left for a later console",
        "reports on stores",
        "restarts after a last checkpoint",
        "restarts from a checkpoint",
        "restarts from the beginning",
        "runs with the real control plane",
        "throttles",
        "waits for a spilled log",
        "zombies dismissed",
        "fault: rank frozen",
        "lanes opened",
        "lane ends refused",
        "lanes that lost their tail",
        "pieces that waited for a clearance",
        "claims ahead of the daemon",
        "claims that needed a forecast",
        "claims by restarted ranks",
        "claims by zombies",
        "claims for zombies",
        "claims refused",
        "commits refused",
        "outlets closed between a claim and its shipping",
        "ranks frozen between a claim and its shipping",
        "ranks killed between a claim and its shipping",
        "inbox pieces that a lane had brought",
        "lane pieces that the inbox had brought",
        "pieces taken from a zombie's lane",
        "pieces that a zombie took from a lane",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
    assert!(summary.tally["pieces taken from lanes"] > summary.runs / 2, "{:?}", summary.tally);
}

#[test]
fn every_promise_holds_whatever_is_forecast() {
    let summary =
        run(0..400, |seed| Scenario::draw_with(seed, Focus { forecasts: true, ..Focus::default() }));
    for what in [
        "foreseen named receives",
        "foreseen wildcards",
        "foreseen choices",
        "corrected named receives",
        "corrected wildcards",
        "corrected choices",
        "choices that held out in vain",
        "foreseen probes",
        "captures while following forecasts",
        "crashes while replaying",
        "payloads shipped by zombies",
        "verdicts",
        "lasting verdicts",
        "wait-for probes that came round",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}

#[test]
fn every_promise_holds_while_ranks_serve_one_sided_messages() {
    let focus = |seed| Focus {
        one_sided: true,
        forecasts: seed % 3 == 1,
        readings: seed % 3 == 2,
        ..Focus::default()
    };
    let summary = run(0..450, |seed| Scenario::draw_with(seed, focus(seed)));
    for what in ["several origins served at once", "captures during replay", "throttles", "verdicts"] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}

#[test]
fn every_promise_holds_when_ranks_are_struck_on_their_lanes() {
    let summary = run(0..800, |seed| Scenario::draw_with(seed, Focus { lanes: true, ..Focus::default() }));
    for what in [
        "appends that a struck rank had not told of",
        "lanes locked by a frozen neighbour",
        "lanes locked by a dead neighbour",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}

#[test]
fn every_promise_holds_when_the_holders_of_carried_receipts_are_struck() {
    strike_holders(false);
}

#[test]
fn every_promise_holds_when_holders_are_struck_and_most_ranks_poll() {
    strike_holders(true);
}

fn strike_holders(polls: bool) {
    let focus = |seed| Focus {
        readings: true,
        polls,
        drains: seed % 4 == 0,
        archives: seed % 5 == 0,
        ..Focus::default()
    };
    let summary = run(0..600, |seed| Scenario::draw_with(seed, focus(seed)));
    for what in [
        "unsafe receipts passed on",
        "receipts inherited before they were safe",
        "observations that could not be carried",
        "pieces that got no frame",
        "full rings",
        "frames refused",
        "rings freed",
        "detours",
        "claims that loggers had cleared",
        "zombies' asks answered",
        "asks refused",
        "corrected choices",
        "fault: rack lost",
        "machines drained",
        "resumed runs that finished",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}

#[test]
fn every_promise_holds_while_machines_are_drained() {
    let summary = run(0..400, |seed| {
        Scenario::draw_with(seed, Focus { drains: true, real_control: seed % 4 == 0, ..Focus::default() })
    });
    assert!(summary.tally["machines drained"] > 100, "{:?}", summary.tally);
    assert!(summary.tally["movable ranks that had a lane"] > 20, "{:?}", summary.tally);
}

#[test]
fn every_promise_holds_when_shares_are_lost_damaged_stale_or_slow() {
    let focus = |seed| Focus {
        shares: true,
        drains: seed % 4 == 0,
        archives: seed % 5 == 0,
        readings: seed % 7 == 0,
        ..Focus::default()
    };
    let summary = run(0..2000, |seed| Scenario::draw_with(seed, focus(seed)));
    run(0..2000_u64.div_ceil(7), |nth| Scenario::draw_with(7 * nth, Focus { polls: true, ..focus(7 * nth) }));
    for what in [
        "restores from shares",
        "archives from shares",
        "shares rebuilt from shares",
        "whole copies rebuilt from shares",
        "whole copies in place of shares",
        "damaged shares read",
        "stale shares stored",
        "fetches that got too few shares",
        "fault: rack lost",
        "machines drained",
        "resumed runs that finished",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}

#[test]
fn raft_and_gossip_outlast_long_successions_of_losses() {
    run(0..20, |seed| {
        Scenario::draw_with(seed, Focus { real_control: true, marathon: true, ..Focus::default() })
    });
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..60 {
        let run = || {
            Sim::new(Scenario::draw_with(seed, Focus { real_control: seed % 3 == 0, ..Focus::default() }))
                .run()
        };
        assert_eq!(run(), run(), "seed {seed}");
    }
}
