//! The machines whose output the console collects, and the way to each.
//!
//! Neither end can see a connection to the other break if relays are between them. So the console
//! calls on every machine each second, and goes round a relay that does not answer.

use crate::contact::client::Client;
use regrow_control::View;
use regrow_job::{Request, Route, Tree};
use regrow_protocol::{MachineId, Time};
use regrow_transport::{Failure, Mesh};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CALL_EVERY: Duration = Duration::from_secs(1);
/// Gossip finds a failed relay sooner. This is for one that only the console cannot reach, or a job with no quorum.
const SILENCE: Duration = Duration::from_secs(5);
/// A console that has been turned away leaves a new machine to the other for this long, so that they do not split the output.
const YIELD_FOR: Duration = Duration::from_secs(5);
/// One whose predecessor has died is turned away for less, until the daemons have noticed.
const TELL_AFTER: Duration = Duration::from_secs(15);
const SHUN_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Sources {
    sources: BTreeMap<MachineId, Source>,
    /// How often the console has stopped collecting. It may then have less than it had said.
    term: u32,
    next_call: Time,
    /// Machines that are not to relay, and until when.
    shunned: BTreeMap<MachineId, Time>,
    routes_are_stale: bool,
    /// Machines that have nothing more to hand over. They are not dialled again.
    departed: BTreeSet<MachineId>,
    /// The first and the latest time at which daemons have said that they have another console.
    turned_away: Option<(Time, Time)>,
}

struct Source {
    route: Route,
    /// When it last answered, or got this route.
    heard: Time,
    /// Frames may have been lost, so its streams are to be offered anew.
    must_insist: bool,
    first_call: Time,
}

impl Sources {
    pub fn heard_from(&mut self, machine: MachineId, now: Time) {
        if let Some(source) = self.sources.get_mut(&machine) {
            source.heard = now;
        }
    }

    pub fn note_view(&mut self) {
        self.routes_are_stale = true;
    }

    pub fn note_goodbye(&mut self, machine: MachineId) {
        self.departed.insert(machine);
    }

    /// Says whether it has just become plain that the other console is there to stay.
    pub fn note_taken(&mut self, now: Time) -> bool {
        let (first, last) =
            self.turned_away.filter(|&(_, last)| now < last + YIELD_FOR).unwrap_or((now, now));
        self.turned_away = Some((first, now));
        last < first + TELL_AFTER && now >= first + TELL_AFTER
    }

    pub fn note_failure(&mut self, failure: &Failure, now: Time, job_has_ended: bool) {
        let Some(peer) = failure.peer else { return };
        for source in self.sources.values_mut().filter(|source| source.route.first_hop() == peer) {
            source.must_insist = true;
        }
        if job_has_ended || failure.error.is_refusal() {
            self.note_refusal(peer, now, job_has_ended);
        }
    }

    pub fn note_refusal(&mut self, machine: MachineId, now: Time, job_has_ended: bool) {
        if job_has_ended {
            self.departed.insert(machine);
        }
        self.shun(machine, now);
    }

    /// Keeps the client's routes up to date, which a console that does not collect needs too.
    pub fn choose_routes(&mut self, client: &mut Client, view: &View, now: Time) {
        let is_fresh =
            |relay: &MachineId| self.sources.get(relay).is_some_and(|relay| now < relay.heard + SILENCE / 2);
        let is_to_blame =
            |source: &Source| now >= source.heard + SILENCE && source.route.relays().iter().all(is_fresh);
        let silent: Vec<_> =
            self.sources.iter().filter(|(_, it)| is_to_blame(it)).map(|(&id, _)| id).collect();
        self.routes_are_stale |= self.shunned.extract_if(.., |_, until| now >= *until).count() > 0;
        silent.into_iter().for_each(|machine| self.shun(machine, now));

        if std::mem::take(&mut self.routes_are_stale) {
            let (me, shunned) = (client.me, self.shunned.keys().copied().collect());
            let tree = Tree::shunning(view, &shunned);
            client.reroute(&view.roster, |to| tree.route_by_trunk(me, to));
        }
    }

    /// Becomes, and remains, the console of every machine.
    pub fn collect(&mut self, client: &mut Client, now: Time) {
        self.sources.retain(|machine, _| client.routes.contains_key(machine));
        for (&machine, (route, _)) in &client.routes {
            if self.sources.get(&machine).is_none_or(|source| source.route != *route) {
                let yields = self.turned_away.is_some_and(|(_, last)| now < last + YIELD_FOR);
                let first_call = match self.sources.get(&machine) {
                    Some(source) => source.first_call,
                    None if yields => now + YIELD_FOR,
                    None => now,
                };
                let heard = now.max(first_call);
                self.sources
                    .insert(machine, Source { route: route.clone(), heard, must_insist: true, first_call });
            }
        }
        let is_due = now >= self.next_call;
        if is_due {
            self.next_call = now + CALL_EVERY;
        }
        for (&machine, source) in self.sources.iter_mut().filter(|(_, source)| now >= source.first_call) {
            let (first_hop, insists) = (source.route.first_hop(), std::mem::take(&mut source.must_insist));
            let has_left = self.departed.contains(&first_hop) && !client.mesh.is_connected(first_hop);
            if (is_due || insists) && !has_left {
                client.send(machine, |frame| Request::Collect { term: self.term, insists }.encode(frame));
            }
        }
    }

    /// Lets the daemons know that they have no console, and that relays may leave. Gives those hung up on.
    pub fn stop_collecting(&mut self, mesh: &mut Mesh) -> BTreeSet<MachineId> {
        self.term += 1;
        let sources = std::mem::take(&mut self.sources);
        let first_hops: BTreeSet<_> = sources.values().map(|source| source.route.first_hop()).collect();
        first_hops.iter().for_each(|&machine| mesh.forget(machine));
        first_hops
    }

    /// The first hop towards each machine that may have output still to hand over.
    pub fn awaited(&self, view: &View) -> impl Iterator<Item = MachineId> {
        self.sources.iter().filter_map(move |(machine, Source { route, .. })| {
            let is_gone = self.departed.contains(machine) || view.suspects.contains(machine);
            let is_excused = !route.is_direct() && self.shunned.contains_key(machine);
            (!is_gone && !is_excused).then(|| route.first_hop())
        })
    }

    /// If half of the job seems at fault, then other routes will be no better.
    fn shun(&mut self, machine: MachineId, now: Time) {
        if self.shunned.len() < self.sources.len() / 2 || self.departed.contains(&machine) {
            self.routes_are_stale |= self.shunned.insert(machine, now + SHUN_FOR).is_none();
        }
    }
}
