//! The half of the protocol that lives in a daemon.
//!
//! A [`Machine`] hosts the ranks that the roster places on it, and is a replica for its partners'.
//! Its driver calls `handle` for whatever happens, `flush` after each round of that, and `tick` as
//! time passes. It acts through a [`World`].

mod archiving;
mod events;
mod host;
mod incoming;
mod inquest;
mod manifest;
mod misses;
mod outgoing;
mod recovery;
mod replica;
mod rounds;
mod routing;
mod saving;
mod sender_log;
mod storing;
mod tape;
mod window;
mod world;

pub use archiving::Task;
pub use events::{RankEvent, RankStatus, VaultEvent, diverged};
pub use manifest::{Exit, Manifest, Tail};
pub use misses::Misses;
pub use world::{Config, Limits, Peer, World};

use crate::roster::{Proposal, Roster};
use crate::{CheckpointId, Life, ORIGIN, Rank, Time};
use archiving::Archiving;
use host::Host;
use recovery::{Inheritance, Progress, Recovery};
use replica::Replica;
use rounds::{Opening, Rounds};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// How often `tick` should be called.
pub const TICK: Duration = Duration::from_millis(25);

/// For this long after it was last known to have no successor, a rank may change files. A
/// successor waits longer than this after sealing, before it touches any.
pub const LEASE: Duration = Duration::from_secs(2);

/// What every part needs while it handles one thing.
struct Context<'a, W> {
    now: Time,
    config: &'a Config,
    roster: &'a Roster,
    world: &'a mut W,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Tenant {
    Recovering(Box<Recovery>),
    Hosted(Box<Host>),
    /// It could not be recovered or started, and the consensus group has been told.
    Abandoned,
}

impl Tenant {
    fn start(life: Life, inheritance: Inheritance, cx: &mut Context<impl World>) -> Tenant {
        Host::start(life, inheritance, cx).map_or(Tenant::Abandoned, |host| Tenant::Hosted(Box::new(host)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    config: Config,
    roster: Arc<Roster>,
    tenants: BTreeMap<Rank, (Life, Tenant)>,
    replicas: BTreeMap<Rank, Replica>,
    rounds: Rounds,
    archiving: Archiving,
    /// Whether the last flush left any rank waiting for room on a link.
    is_stalled: bool,
}

/// Borrows a machine's settings as a [`Context`], leaving its other fields free.
macro_rules! context {
    ($machine:ident, $now:ident, $world:ident) => {
        &mut Context { now: $now, config: &$machine.config, roster: &$machine.roster, world: &mut *$world }
    };
}
use context;

impl Machine {
    pub fn new(config: Config) -> Machine {
        Machine {
            config,
            roster: Arc::default(),
            tenants: BTreeMap::new(),
            replicas: BTreeMap::new(),
            rounds: Rounds::default(),
            archiving: Archiving::default(),
            is_stalled: false,
        }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn statuses(&self) -> impl Iterator<Item = RankStatus> {
        self.hosts().map(Host::status)
    }

    /// Whether the driver should leave the rank's events where they are, until its loggers or vaults catch up,
    /// or until it is decided whether the rank moves.
    pub fn is_congested(&self, rank: Rank) -> bool {
        self.host(rank).is_some_and(|host| host.is_congested(&self.config.limits))
    }

    /// The bytes of a rank's sender log that have been received, and only await receivers' checkpoints.
    pub fn received_backlog(&self, rank: Rank) -> u64 {
        self.host(rank).map_or(0, Host::received_backlog)
    }

    /// The positions of a rank's receipts that are not saved yet.
    pub fn unsaved(&self, rank: Rank) -> Option<Range<u64>> {
        self.host(rank).map(Host::unsaved)
    }

    /// The receipts that this machine keeps as a logger.
    pub fn logger_bytes(&self) -> u64 {
        self.replicas.values().map(Replica::logger_bytes).sum()
    }

    /// Whether anything waits for a logger. `flush` should then be called every few milliseconds.
    pub fn is_waiting(&self) -> bool {
        self.hosts().any(Host::is_waiting)
    }

    /// Whether a rank has output that no console has taken over.
    pub fn has_output(&self) -> bool {
        self.hosts().any(Host::has_output)
    }

    /// Leaves such output with the job, as the daemon's last act.
    pub fn leave_output(&self, now: Time, world: &mut impl World) {
        self.hosts().for_each(|host| host.leave_output(context!(self, now, world)));
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Time, world: &mut impl World) {
        if roster.version <= self.roster.version {
            return;
        }
        self.roster = roster;
        let cx = context!(self, now, world);
        for (rank, _) in self.tenants.extract_if(.., |_, (life, _)| cx.roster.has_replaced(*life)) {
            cx.world.stop(rank);
        }
        self.rounds.handle_roster(cx);
        if self.archiving.handle_roster(cx) {
            self.rounds.hear_call(cx.roster.round);
        }
        self.replicas.retain(|&rank, replica| !replica.retire(rank, cx));
        for rank in cx.roster.ranks.on(cx.config.me) {
            let placement = &cx.roster.ranks[rank as usize];
            let life = Life { rank, incarnation: placement.incarnation };
            match self.tenants.get_mut(&rank) {
                Some((_, Tenant::Hosted(host))) => host.handle_roster(cx),
                Some(_) => {}
                None if cx.roster.end.is_some() => {}
                None if life.incarnation == 0 => {
                    let nothing =
                        Inheritance { checkpoint: None, durable: 0, base: ORIGIN, receipts: Vec::new() };
                    self.tenants.insert(rank, (life, Tenant::start(life, nothing, cx)));
                }
                None => {
                    let recovery = Recovery::new(life, &placement.sets);
                    self.tenants.insert(rank, (life, Tenant::Recovering(Box::new(recovery))));
                }
            }
        }
    }

    /// A console has connected, and knows nothing of what was offered to earlier ones.
    pub fn handle_new_console(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        hosts_mut(&mut self.tenants).for_each(|host| host.handle_new_console(cx));
    }

    pub fn handle_rank(&mut self, rank: Rank, event: RankEvent, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        let Some((_, Tenant::Hosted(host))) = self.tenants.get_mut(&rank) else { return };
        host.handle_rank(event, cx);
    }

    pub fn handle_vault(&mut self, event: VaultEvent, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        match event {
            VaultEvent::Arrived(id) => self.replicas.entry(id.rank).or_default().handle_arrival(id, cx),
            VaultEvent::Damaged(id) => self.replicas.entry(id.rank).or_default().handle_damage(id, cx),
            VaultEvent::DepositFailed { id, to, reason } => {
                if let Some((_, Tenant::Hosted(host))) = self.tenants.get_mut(&id.rank) {
                    host.handle_deposit_failure(id, to, &reason, cx);
                }
            }
            VaultEvent::FetchFailed { id, from, reason } => {
                if let Some((_, Tenant::Recovering(recovery))) = self.tenants.get_mut(&id.rank) {
                    recovery.handle_fetch_failure(id, from, &reason, now);
                }
            }
        }
    }

    /// A checkpoint has been fetched. Says whether the driver must keep it for [`World::start`].
    pub fn handle_fetched(&mut self, id: CheckpointId, manifest: &Manifest) -> bool {
        match self.tenants.get_mut(&id.rank) {
            Some((_, Tenant::Recovering(recovery))) => recovery.handle_fetched(id, manifest),
            _ => false,
        }
    }

    /// The same for the checkpoint of this number in the archive that the job went on from.
    pub fn handle_loaded(&mut self, life: Life, number: u64, manifest: &Manifest) -> bool {
        match self.tenants.get_mut(&life.rank) {
            Some((own, Tenant::Recovering(recovery))) if *own == life => {
                recovery.handle_loaded(number, manifest)
            }
            _ => false,
        }
    }

    /// The driver has fetched the rank's checkpoint for an archive. Call again once it `is_written` and synced.
    pub fn handle_copy(&mut self, archive: u64, rank: Rank, is_written: bool) {
        if let Some((_, Tenant::Hosted(host))) = self.tenants.get_mut(&rank) {
            host.handle_copy(archive, is_written);
        }
    }

    pub fn flush(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        // Whichever rank goes first takes the room on a full link, so that must not always be the same.
        if std::mem::take(&mut self.is_stalled) {
            let first = now.subsec_micros() as usize % self.tenants.len().max(1);
            hosts_mut(&mut self.tenants).nth(first).into_iter().for_each(|host| host.flush(cx));
        }
        for &mut (life, ref mut tenant) in self.tenants.values_mut() {
            if let Tenant::Recovering(recovery) = tenant
                && cx.roster.end.is_none()
            {
                match recovery.advance(cx) {
                    Progress::Working => {}
                    Progress::Done(inheritance) => *tenant = Tenant::start(life, inheritance, cx),
                    Progress::Hopeless(reason) => {
                        cx.world.propose(Proposal::Halt { life, reason });
                        *tenant = Tenant::Abandoned;
                    }
                }
            }
            if let Tenant::Hosted(host) = tenant {
                host.flush(cx);
                self.is_stalled |= host.is_stalled();
            }
        }
        self.advance_round(now, world);
    }

    /// Does what time alone brings on: reminders, retries and checkpoints.
    pub fn tick(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        hosts_mut(&mut self.tenants).for_each(|host| host.tick(cx));
        self.replicas.values_mut().for_each(|replica| replica.tick(cx));
        self.rounds.remind(cx);
        self.archiving.tick(cx);
        self.advance_round(now, world);
    }

    /// Starts the checkpoints that are needed, in a round where that can be done, and reports on the round.
    fn advance_round(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        if cx.roster.prepares_for(cx.config.me).is_some() {
            let is_any_away = hosts_mut(&mut self.tenants).any(|host| host.is_away(cx));
            hosts_mut(&mut self.tenants).for_each(|host| host.begin_moving(is_any_away, cx));
        }
        let is_needed = hosts_mut(&mut self.tenants).any(|host| host.is_in_need(cx));
        if is_needed && self.rounds.opening(cx) == Opening::Uncalled {
            self.rounds.hear_call(cx.roster.round);
        }
        begin_round(&mut self.rounds, &mut self.tenants, cx);
        for host in hosts_mut(&mut self.tenants).filter(|_| is_needed) {
            if host.is_in_need(cx) {
                host.meet_need(self.rounds.opening(cx), cx);
            }
        }
        let is_ready = |(_, tenant): &(Life, Tenant)| match tenant {
            Tenant::Hosted(host) => host.is_ready(&self.roster),
            Tenant::Recovering(_) | Tenant::Abandoned => false,
        };
        self.rounds.report(|| self.tenants.values().all(is_ready), cx);
        self.archiving.advance(&mut self.tenants, cx);
    }

    fn host(&self, rank: Rank) -> Option<&Host> {
        if let Some((_, Tenant::Hosted(host))) = self.tenants.get(&rank) { Some(host) } else { None }
    }

    fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.tenants
            .values()
            .filter_map(|(_, tenant)| if let Tenant::Hosted(host) = tenant { Some(&**host) } else { None })
    }
}

/// Begins the round on this machine, if it has been called.
fn begin_round(
    rounds: &mut Rounds,
    tenants: &mut BTreeMap<Rank, (Life, Tenant)>,
    cx: &mut Context<impl World>,
) {
    if rounds.begin(cx) {
        hosts_mut(tenants).for_each(|host| host.handle_call(cx));
    }
}

fn hosts_mut(tenants: &mut BTreeMap<Rank, (Life, Tenant)>) -> impl Iterator<Item = &mut Host> {
    tenants
        .values_mut()
        .filter_map(|(_, tenant)| if let Tenant::Hosted(host) = tenant { Some(&mut **host) } else { None })
}
