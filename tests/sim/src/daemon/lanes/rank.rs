//! A rank's part in its lanes: the protocol's gate, backlogs and merger, and the two steps of shipping.

use super::carrying::Carrying;
use super::loggers::Asking;
use super::{End, Event, Lane, LanePiece, Shared, tell};
use crate::checkers::{Fact, Route};
use crate::daemon::{DaemonState, Process, State};
use crate::env::Env;
use crate::rng::Rng;
use crate::workload::Entry;
use crate::{Bug, Moment};
use regrow_protocol::lane::{Backlog, Clearance, Fit, Gate, Merger, Passage, Piece};
use regrow_protocol::machine::RankEvent;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::{Destination, IncarnationId, Mark, Rank};
use std::collections::{BTreeMap, VecDeque};

const EVERY_CLEARANCE: Clearance = Clearance { holds: u64::MAX, forecasts: u64::MAX };

pub struct RankLanes {
    pub gate: Gate,
    pub merger: Merger,
    pub carrying: Carrying,
    pub(super) asking: Option<Asking>,
    is_protected: bool,
    bug: Option<Bug>,
    /// By its daemon.
    pub(super) cleared: Clearance,
    /// It has left to its daemon whatever it could not ship, and no clearance wakes it.
    is_away: bool,
    pub(super) outlets: BTreeMap<Rank, (Shared, Backlog<()>)>,
    inlets: BTreeMap<Rank, Shared>,
    /// What has been claimed, and is not yet on its lane.
    claimed: VecDeque<(Shared, LanePiece)>,
    /// What has been taken in this turn, and what else has happened in it.
    taken: Vec<(IncarnationId, Vec<u8>, u64)>,
    pub noteworthy: Vec<&'static str>,
    pub rng: Rng,
}

impl RankLanes {
    pub fn new(own: IncarnationId, here: &DaemonState, env: &mut Env) -> RankLanes {
        RankLanes {
            gate: Gate::new(own.incarnation),
            carrying: Carrying::new(own, here, &env.scenario),
            asking: None,
            merger: Merger::new(env.scenario.workload.ranks()),
            is_protected: env.scenario.protected,
            bug: env.scenario.bug,
            cleared: Clearance::default(),
            is_away: false,
            outlets: BTreeMap::new(),
            inlets: BTreeMap::new(),
            claimed: VecDeque::new(),
            taken: Vec::new(),
            noteworthy: Vec::new(),
            rng: Rng::new(env.rng.any()),
        }
    }

    pub(super) fn learn(&mut self, lane: Shared, end: End) {
        let Lane { from, to, .. } = *lane.borrow();
        match end {
            _ if lane.borrow().is_closed(end) && self.rng.one_in(2) => {}
            End::Outlet => drop(self.outlets.insert(to.rank, (lane, Backlog::default()))),
            End::Inlet => drop(self.inlets.insert(from.rank, lane)),
        }
    }

    /// Says whether the rank has been looking out for this.
    pub(super) fn clear(&mut self, cleared: Clearance) -> bool {
        assert!(cleared.covers(self.cleared), "a clearance is never taken back");
        self.cleared = cleared;
        !self.is_away && self.outlets.values().any(|(_, backlog)| !backlog.pieces.is_empty())
    }

    /// The report as a rank with a deliberate bug makes it.
    pub fn bend(&self, report: Report) -> Report {
        match (self.bug, report) {
            (Some(Bug::CarryChoices), Report::Receipt(receipt @ Receipt::Decided { .. }))
            | (Some(Bug::CarryMisses), Report::Receipt(receipt @ Receipt::Missed { .. })) => {
                Report::Carried(receipt)
            }
            (
                Some(Bug::ServeUnrecorded),
                Report::Receipt(Receipt::Decided { call, outcome: Outcome::Served(_) }),
            ) => Report::Receipt(Receipt::Missed { through: call }),
            (
                Some(Bug::ServeInOtherOrder),
                Report::Receipt(Receipt::Decided { call, outcome: Outcome::Served(mut listed) }),
            ) => {
                listed.reverse();
                Report::Receipt(Receipt::Decided { call, outcome: Outcome::Served(listed) })
            }
            (_, report) => report,
        }
    }

    /// Says whether the report goes to the daemon.
    pub fn note_report(&mut self, report: &Report) -> bool {
        if matches!(report, Report::Receipt(_) | Report::Carried(_)) && !self.is_protected {
            return false;
        }
        self.carrying.follow_daemon();
        self.carrying.carrier.note_report(report);
        self.gate.note_report(report);
        self.merger.note_report(report);
        true
    }

    /// Says what must be reported before these bytes.
    pub fn before_append(&mut self, to: Rank, at: u64, len: u64) -> Option<Report> {
        let carrier = &mut self.carrying.carrier;
        if carrier.must_hold() {
            self.noteworthy.push("observations that could not be carried");
            self.gate.demand_hold();
        }
        self.gate.note_passage(if self.outlets.contains_key(&to) { Passage::Lane } else { Passage::Daemon });
        let (hold, needs) = self.gate.before_append(to);
        carrier.note_append(needs);
        if let Some((_, backlog)) = self.outlets.get_mut(&to) {
            backlog.pieces.push_back(Piece { at, len, needs, place: () });
        }
        hold
    }

    pub fn has_mail(&self) -> bool {
        self.inlets.iter().any(|(&source, lane)| {
            let lane = lane.borrow();
            let mut arrived = lane.pieces.iter().take(lane.arrived);
            arrived.next().is_some_and(|piece| self.merger.fit(source, piece.at, &piece.bytes) != Fit::Early)
        })
    }

    /// The next piece of some lane, if any fits and can be committed.
    pub fn take(&mut self, diary: &mut Vec<Entry>) -> Option<(Rank, Vec<u8>, Mark)> {
        let mut sources = Vec::from_iter(self.inlets.keys().copied());
        self.rng.shuffle(&mut sources);
        sources.into_iter().find_map(|source| self.take_from(source, diary))
    }

    fn take_from(&mut self, source: Rank, diary: &mut Vec<Entry>) -> Option<(Rank, Vec<u8>, Mark)> {
        let lane = self.inlets[&source].clone();
        let lane = &mut *lane.borrow_mut();
        while lane.arrived > 0 {
            let LanePiece { frame, at, bytes } = &mut lane.pieces[0];
            if !frame.is_empty()
                && (lane.is_inlet_closed || !self.carrying.keep(&std::mem::take(frame), diary))
            {
                self.noteworthy.push(if lane.is_inlet_closed { "frames refused" } else { "full rings" });
                self.inlets.remove(&source);
                break;
            }
            let next = match self.merger.fit(source, *at, bytes) {
                Fit::Early => break,
                Fit::Stale => None,
                Fit::Next(..) if lane.is_inlet_closed => {
                    self.noteworthy.push("commits refused");
                    self.inlets.remove(&source);
                    break;
                }
                Fit::Next(fresh, end) => Some((fresh.to_vec(), end)),
            };
            lane.credit += bytes.len() as u64;
            lane.pieces.pop_front();
            lane.arrived -= 1;
            let Some((fresh, end)) = next else {
                self.noteworthy.push("lane pieces that the inbox had brought");
                continue;
            };
            lane.committed = Some(end);
            self.merger.advance(source, end);
            diary.push(Entry::Took { from: lane.from, end: end.position });
            self.taken.push((lane.from, fresh.clone(), end.position));
            return Some((source, fresh, end));
        }
        None
    }
}

impl Process {
    /// Ends a turn. Nothing else happens during one, so this is as early as a claim can be made.
    pub(in crate::daemon) fn serve_lanes(&mut self, env: &mut Env) {
        let (incarnation_id, Some(lanes)) = (self.incarnation_id, &mut self.link.lanes) else { return };
        lanes.noteworthy.drain(..).for_each(|what| env.count(what));
        for (from, bytes, end) in lanes.taken.drain(..) {
            let (source, lane) = (from.rank, Some(from.incarnation));
            env.observe(Fact::Delivered { incarnation_id, source, bytes: &bytes, end, lane });
            env.count("pieces taken from lanes");
            if env.checkers.is_replaced(from) {
                env.count("pieces taken from a zombie's lane");
            }
            if env.checkers.is_replaced(incarnation_id) {
                env.count("pieces that a zombie took from a lane");
            }
        }
        if self.state == State::Dead {
            return;
        }
        lanes.ask_loggers(env);
        let is_ignored = !lanes.is_protected || env.has(Bug::ShipUncleared);
        let cleared = if is_ignored { EVERY_CLEARANCE } else { lanes.gate.cleared(lanes.cleared) };
        let (settings, before) = (env.scenario.lanes.expect("the job has lanes"), lanes.claimed.len());
        // A rank that is about to be stopped or descheduled cannot say that it will be away.
        lanes.is_away = env.rng.one_in(2);
        lanes.outlets.retain(|&rank, (shared, backlog)| {
            let (lane, to) = (&mut *shared.borrow_mut(), Destination::Rank(rank));
            let Some(stream) = self.link.streams.get(&to) else { return true };
            if !backlog.pieces.is_empty() && env.rng.percent(settings.forgotten) {
                backlog.pieces.remove(env.rng.below(backlog.pieces.len()));
            }
            while let at = lane.outlet.claimed.max(lane.by_daemon)
                && let Some(&piece) = backlog.next(at, cleared)
                && lane.credit > 0
            {
                if lane.is_outlet_closed {
                    env.count("claims refused");
                    return false;
                }
                let frame = match lanes.carrying.frame(&mut lane.cursor, cleared) {
                    Some(_) if !lane.has_socket() && env.has(Bug::CarryNothingWithinMachine) => Vec::new(),
                    Some(frame) => frame,
                    None if env.has(Bug::ShipPastBound) => Vec::new(),
                    None => {
                        env.count("pieces that got no frame");
                        backlog.pieces.clear();
                        lane.outlet.kept_from = u64::MAX;
                        break;
                    }
                };
                let end = (piece.at + piece.len).min(at + lane.credit);
                (lane.outlet.claimed, lane.credit) = (end, lane.credit - (end - at));
                // The receiver may have had these bytes from an earlier lane, and let the daemon free them.
                let bytes = &stream.bytes[(at - stream.start) as usize..(end - stream.start) as usize];
                // From here on nothing can keep them back, so this is when the checkers judge them.
                env.observe(Fact::Shipped { incarnation_id, to, at, bytes, route: Route::Lane });
                lanes.claimed.push_back((shared.clone(), LanePiece { frame, at, bytes: bytes.to_vec() }));
                env.count("pieces claimed for lanes");
                let circumstances = [
                    (end > stream.announced, "claims ahead of the daemon"),
                    (piece.needs.forecasts > 0, "claims that needed a forecast"),
                    (!lanes.cleared.covers(piece.needs) && !is_ignored, "claims that loggers had cleared"),
                    (incarnation_id.incarnation > 0, "claims by restarted ranks"),
                    (env.checkers.is_replaced(incarnation_id), "claims by zombies"),
                    (env.checkers.is_replaced(lane.to), "claims for zombies"),
                ];
                circumstances.into_iter().filter(|it| it.0).for_each(|(_, what)| env.count(what));
            }
            if backlog.pieces.front().is_some_and(|piece| !cleared.covers(piece.needs)) {
                env.count("pieces that waited for a clearance");
            }
            let written = stream.start + stream.bytes.len() as u64;
            let start = backlog.pieces.front().map_or(written, |piece| piece.at);
            // A real rank moves this on only when it forgets something.
            lane.outlet.kept_from = match lanes.is_away {
                true => u64::MAX,
                false if env.rng.one_in(4) => start,
                false => start.min(lane.outlet.kept_from),
            };
            true
        });
        if lanes.claimed.len() > before {
            env.reach(Moment::Claim, self.node, incarnation_id.rank);
            env.reach(Moment::Ship, self.node, incarnation_id.rank);
            if before == 0 {
                self.put_later(env);
            }
        }
    }

    /// Whether it has claimed bytes that are not yet on their lane.
    pub fn is_in_mid_frame(&self) -> bool {
        self.link.lanes.as_ref().is_some_and(|lanes| !lanes.claimed.is_empty())
    }

    /// Whether all that its daemon has yet to read is an append, which the rank was struck too soon to tell of.
    pub(in crate::daemon) fn withholds_append(&self, env: &Env) -> bool {
        env.scenario.lanes.is_some_and(|lanes| lanes.ships_first)
            && (self.state == State::Dead || env.now < self.frozen_until)
            && self.link.events.len() == 1
            && matches!(self.link.events[0], RankEvent::Appended { .. })
    }

    fn put_later(&mut self, env: &mut Env) {
        let machine = self.link.lanes.as_ref().expect("the job has lanes").claimed[0].0.borrow().machines[0];
        let delay = self.frozen_until.saturating_sub(env.now) + env.rng.up_to(env.scenario.reaction);
        tell(machine, delay, Event::Put(self.incarnation_id), env);
    }

    pub(super) fn put_claimed(&mut self, env: &mut Env) {
        if self.state == State::Dead {
            return;
        }
        let claimed = &mut self.link.lanes.as_mut().expect("the job has lanes").claimed;
        while env.now >= self.frozen_until
            && !env.rng.one_in(8)
            && let Some((lane, piece)) = claimed.pop_front()
        {
            Lane::put(&lane, piece, env);
        }
        if !claimed.is_empty() {
            self.put_later(env);
        }
    }
}
