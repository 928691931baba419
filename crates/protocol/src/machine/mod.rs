//! The half of the protocol that lives in a daemon.
//!
//! A [`Machine`] hosts the ranks that the roster places on it, and is a replica for its partners'.
//! Its driver calls `handle` for whatever happens, `flush` after each round of that, and `tick` as
//! time passes. It acts through a [`World`].

mod archiving;
mod batches;
mod checkpoint_replicator;
mod events;
mod gathers;
mod holder;
mod hosted_rank;
mod incoming;
mod insertions;
mod logger_lanes;
mod manifest;
mod misses;
mod outgoing;
mod overtaking;
mod parcel;
mod partners;
mod peers;
mod pool;
mod receipt_buffer;
mod receipt_replicator;
mod recollection;
mod recovery;
mod replica;
mod ring;
mod routing;
mod sender_log;
mod standstill;
mod stderr;
mod stretches;
mod sweeps;
mod tree;
mod verdict;
mod wait_for_probe;
mod window;
mod world;

pub use archiving::Task;
pub use events::{CONNECTION_FAILED, RankEvent, RankStatus, VaultEvent};
pub use manifest::{Exit, Manifest, Tail};
pub use misses::Misses;
pub use recollection::Recollection;
pub use standstill::{HAS_WAITED, STANDSTILL};
pub use stderr::Unrepeated;
pub use stretches::Stretch;
pub use verdict::Verdict;
pub use world::{
    ArchiveStore, Assurance, Config, Consensus, Lanes, Limits, Network, OutletState, Peer, RankProcesses,
    RingState, Rings, SenderLogs, Vaults, World,
};

use crate::message::Pressure;
use crate::roster::{Proposal, Roster};
use crate::{CheckpointId, IncarnationId, MachineId, ORIGIN, Rank, Time};
use archiving::Archiving;
use batches::Batches;
use holder::Holder;
use hosted_rank::HostedRank;
use pool::Pool;
use recovery::{EarlyFetches, Inheritance, Progress, Recovery};
use replica::Replica;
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

impl<W> Context<'_, W> {
    /// Whether this machine's ranks do without that replica where they can.
    fn is_shunned(&self, member: MachineId) -> bool {
        member != self.config.me && self.roster.gray.contains_key(&member)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum RankSlot {
    Recovering(Box<Recovery>),
    Hosted(Box<HostedRank>),
    /// It could not be recovered or started, and the consensus group has been told.
    Abandoned,
}

type Slots = BTreeMap<Rank, (IncarnationId, RankSlot)>;

impl RankSlot {
    fn start(
        incarnation_id: IncarnationId,
        inheritance: Inheritance,
        pool: &mut Pool,
        cx: &mut Context<impl World>,
    ) -> RankSlot {
        HostedRank::start(incarnation_id, inheritance, pool, cx)
            .map_or(RankSlot::Abandoned, |hosted_rank| RankSlot::Hosted(Box::new(hosted_rank)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    config: Config,
    roster: Arc<Roster>,
    slots: Slots,
    replicas: BTreeMap<Rank, Replica>,
    holder: Holder,
    early_fetches: EarlyFetches,
    batches: Batches,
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
            slots: BTreeMap::new(),
            replicas: BTreeMap::new(),
            holder: Holder::default(),
            early_fetches: EarlyFetches::default(),
            batches: Batches::default(),
            archiving: Archiving::default(),
            is_stalled: false,
        }
    }

    /// Changes [`Config::checkpoint_every`], also for the intervals that have begun. Returns what it now is,
    /// which is longer if its neighbours [wish](crate::durability::Wishes) for that.
    pub fn wish_for_interval(&mut self, interval: Duration, now: Time) -> Duration {
        self.config.checkpoint_every = self.batches.wishes.choose(interval, now);
        self.config.checkpoint_every
    }

    /// For those that follow the room that the machine has. Machines need not agree on them.
    pub fn limits_mut(&mut self) -> &mut Limits {
        &mut self.config.limits
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn statuses(&self) -> impl Iterator<Item = RankStatus> {
        self.hosted_ranks().map(HostedRank::status)
    }

    /// Whether the driver should leave the rank's events where they are, until its loggers or vaults catch up,
    /// or until it is decided whether the rank moves.
    pub fn is_congested(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(|hosted_rank| hosted_rank.is_congested(&self.config.limits))
    }

    /// Whether the rank has repeated all that its predecessors are known to have done.
    pub fn is_level(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(HostedRank::is_level)
    }

    /// Whether the driver may make a [`Receipt::Wrote`](crate::receipt::Receipt::Wrote) for the rank now.
    pub fn may_witness(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(HostedRank::may_witness)
    }

    /// Whether the job cannot go on without a checkpoint of the rank.
    pub fn is_checkpoint_pressing(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(|it| it.is_checkpoint_pressing(&self.config.limits))
    }

    /// Makes a checkpoint of the rank due now. One that is under way counts as that.
    pub fn bring_checkpoint_forward(&mut self, of: IncarnationId) {
        running(&mut self.slots, of).into_iter().for_each(|it| it.need_checkpoint(Pressure::Filling));
    }

    /// The bytes of a rank's sender log that have been received, and only await receivers' checkpoints.
    pub fn received_backlog(&self, rank: Rank) -> u64 {
        self.hosted_rank(rank).map_or(0, HostedRank::received_backlog)
    }

    /// Whether another rank may yet get something that this one has sent.
    pub fn has_bytes_under_way(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(HostedRank::has_bytes_under_way)
    }

    /// The positions of a rank's receipts that are not saved yet.
    pub fn unsaved(&self, rank: Rank) -> Option<Range<u64>> {
        self.hosted_rank(rank).map(HostedRank::unsaved)
    }

    /// Whether what the rank does now has to wait until all ranks have captured for an archive.
    pub fn awaits_cut(&self, rank: Rank) -> bool {
        self.hosted_rank(rank).is_some_and(HostedRank::awaits_cut)
    }

    /// Whether a checkpoint of some rank here has lately had to do without that machine's vault.
    pub fn is_late_vault(&self, vault: MachineId, now: Time) -> bool {
        self.hosted_ranks().any(|hosted_rank| hosted_rank.is_late_vault(vault, now))
    }

    /// The receipts that this machine keeps as a logger.
    pub fn logger_bytes(&self) -> u64 {
        self.replicas.values().map(Replica::logger_bytes).sum()
    }

    /// The carried receipts that it holds outside its ranks' rings.
    pub fn pooled_bytes(&self) -> u64 {
        self.holder.pool.bytes()
    }

    /// Whether anything waits for a logger. `flush` should then be called every few milliseconds.
    pub fn is_waiting(&self) -> bool {
        self.hosted_ranks().any(HostedRank::is_waiting)
    }

    /// Whether a rank has output that no console has taken over.
    pub fn has_output(&self) -> bool {
        self.hosted_ranks().any(HostedRank::has_output)
    }

    /// Leaves such output with the job, as the daemon's last act.
    pub fn leave_output(&self, now: Time, world: &mut impl World) {
        self.hosted_ranks().for_each(|hosted_rank| hosted_rank.leave_output(context!(self, now, world)));
    }

    pub fn handle_roster(&mut self, roster: Arc<Roster>, now: Time, world: &mut impl World) {
        if roster.version <= self.roster.version {
            return;
        }
        self.roster = roster;
        let cx = context!(self, now, world);
        for (rank, (_, slot)) in
            self.slots.extract_if(.., |_, (incarnation_id, _)| cx.roster.has_replaced(*incarnation_id))
        {
            self.batches.handle_restart(rank, &slot, cx);
            if let (RankSlot::Hosted(mut hosted_rank), true) = (slot, cx.config.carries) {
                hosted_rank.seal_ring(&mut self.holder.pool, cx);
            }
            cx.world.stop(rank);
        }
        self.archiving.handle_roster(cx);
        self.replicas.retain(|&rank, replica| !replica.retire(rank, cx));
        for rank in cx.roster.ranks.on(cx.config.me) {
            let placement = &cx.roster.ranks[rank as usize];
            let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
            match self.slots.get_mut(&rank) {
                Some((_, RankSlot::Hosted(hosted_rank))) => hosted_rank.handle_roster(cx),
                Some(_) => {}
                None if cx.roster.end.is_some() => {}
                None if incarnation_id.incarnation == 0 => {
                    let nothing = Inheritance {
                        sealed: Time::ZERO,
                        checkpoint: None,
                        durable: 0,
                        base: ORIGIN,
                        receipts: Vec::new(),
                        legacy: Vec::new(),
                        pledge: None,
                        promised: None,
                    };
                    let slot = RankSlot::start(incarnation_id, nothing, &mut self.holder.pool, cx);
                    self.slots.insert(rank, (incarnation_id, slot));
                }
                None => {
                    let recovery = self.early_fetches.recover(incarnation_id, cx);
                    self.slots.insert(rank, (incarnation_id, RankSlot::Recovering(Box::new(recovery))));
                }
            }
        }
        self.early_fetches.handle_roster(cx);
        self.holder.handle_roster(&mut self.slots, cx);
    }

    /// A console has connected, and knows nothing of what was offered to earlier ones.
    pub fn handle_new_console(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        hosted_ranks_mut(&mut self.slots).for_each(|hosted_rank| hosted_rank.handle_new_console(cx));
    }

    pub fn handle_rank(&mut self, rank: Rank, event: RankEvent, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        let Some((_, RankSlot::Hosted(hosted_rank))) = self.slots.get_mut(&rank) else { return };
        hosted_rank.handle_rank(event, cx);
    }

    /// Has the rank's loggers note that it may carry receipts to that machine, and says whether they have yet to. No outlet
    /// opens until then, so call this before making a lane.
    pub fn is_naming_peer(&mut self, from: IncarnationId, peer: MachineId) -> bool {
        running(&mut self.slots, from).is_some_and(|it| !it.name_peer(peer, &self.config, &self.roster))
    }

    /// Says whether `from` may have a lane to `to`, and from which position it would ship. The driver must then have
    /// that outlet for [`Lanes`], before it calls anything else.
    pub fn open_outlet(
        &mut self,
        from: IncarnationId,
        to: IncarnationId,
        now: Time,
        world: &mut impl World,
    ) -> Option<u64> {
        running(&mut self.slots, from)?.open_outlet(to, context!(self, now, world))
    }

    /// Likewise for the other end, on the receiver's machine.
    pub fn open_inlet(
        &mut self,
        from: IncarnationId,
        to: IncarnationId,
        now: Time,
        world: &mut impl World,
    ) -> bool {
        running(&mut self.slots, to).is_some_and(|it| it.open_inlet(from, context!(self, now, world)))
    }

    /// The driver may close an end at any time. It does nothing if that has been closed already.
    pub fn close_outlet(&mut self, from: IncarnationId, to: Rank, now: Time, world: &mut impl World) {
        running(&mut self.slots, from)
            .into_iter()
            .for_each(|it| it.close_outlet(to, context!(self, now, world)));
    }

    pub fn close_inlet(&mut self, from: Rank, to: IncarnationId, now: Time, world: &mut impl World) {
        running(&mut self.slots, to)
            .into_iter()
            .for_each(|it| it.close_inlet(from, context!(self, now, world)));
    }

    pub fn handle_vault(&mut self, event: VaultEvent, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        match event {
            VaultEvent::Arrived(id) => {
                self.replicas.entry(id.checkpoint.rank).or_default().handle_arrival(id, cx)
            }
            VaultEvent::Damaged(id) => {
                self.replicas.entry(id.checkpoint.rank).or_default().handle_damage(id, cx)
            }
            VaultEvent::DepositFailed { copy, to, reason } => {
                if let Some((_, RankSlot::Hosted(hosted_rank))) = self.slots.get_mut(&copy.checkpoint.rank) {
                    hosted_rank.handle_deposit_failure(copy, to, &reason, cx);
                }
            }
            VaultEvent::FetchFailed { id, from, reason } => {
                if let Some(recovery) = self.recovery(id.rank) {
                    recovery.handle_fetch_failure(id, from, &reason, now);
                }
            }
        }
    }

    /// A checkpoint has been fetched. Says whether the driver must keep it for [`RankProcesses::start`].
    pub fn handle_fetched(&mut self, id: CheckpointId, manifest: &Manifest) -> bool {
        self.recovery(id.rank).is_some_and(|recovery| recovery.handle_fetched(id, manifest))
    }

    /// The same for the checkpoint of this number in the archive that the job went on from.
    pub fn handle_loaded(&mut self, incarnation_id: IncarnationId, number: u64, manifest: &Manifest) -> bool {
        match self.slots.get_mut(&incarnation_id.rank) {
            Some((own, RankSlot::Recovering(recovery))) if *own == incarnation_id => {
                recovery.handle_loaded(number, manifest)
            }
            _ => false,
        }
    }

    /// The driver has fetched the rank's checkpoint for an archive. Call again once it `is_written` and synced.
    pub fn handle_copy(&mut self, archive: u64, rank: Rank, is_written: bool) {
        if let Some((_, RankSlot::Hosted(hosted_rank))) = self.slots.get_mut(&rank) {
            hosted_rank.handle_copy(archive, is_written);
        }
    }

    pub fn flush(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        // Whichever rank goes first takes the room on a full link, so that must not always be the same.
        if std::mem::take(&mut self.is_stalled) {
            let first = now.subsec_micros() as usize % self.slots.len().max(1);
            hosted_ranks_mut(&mut self.slots)
                .nth(first)
                .into_iter()
                .for_each(|hosted_rank| hosted_rank.flush(cx));
        }
        self.early_fetches.advance(cx);
        self.holder.gather(&self.slots, cx);
        for &mut (incarnation_id, ref mut slot) in self.slots.values_mut() {
            if let RankSlot::Recovering(recovery) = slot
                && cx.roster.end.is_none()
            {
                match recovery.advance(&self.holder.gathers, cx) {
                    Progress::Working => {}
                    Progress::Done(inheritance) => {
                        *slot = RankSlot::start(incarnation_id, inheritance, &mut self.holder.pool, cx)
                    }
                    Progress::Unfit(reason) => {
                        cx.world.propose(Proposal::Unfit { incarnation_id, reason });
                        *slot = RankSlot::Abandoned;
                    }
                    Progress::Hopeless(reason) => {
                        cx.world.propose(Proposal::Halt { incarnation_id, reason });
                        *slot = RankSlot::Abandoned;
                    }
                }
            }
            if let RankSlot::Hosted(hosted_rank) = slot {
                hosted_rank.flush(cx);
                self.is_stalled |= hosted_rank.is_stalled();
            }
        }
        self.holder.advance_sweep(&mut self.slots, cx);
        self.advance_checkpoints(now, world);
    }

    /// Does what time alone brings on: reminders, retries and checkpoints.
    pub fn tick(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        for (_, slot) in self.slots.values_mut() {
            match slot {
                RankSlot::Recovering(recovery) => recovery.tick(&self.holder.gathers, cx),
                RankSlot::Hosted(hosted_rank) => hosted_rank.tick(cx),
                RankSlot::Abandoned => {}
            }
        }
        self.replicas.values_mut().for_each(|replica| replica.tick(cx));
        self.holder.tick(&mut self.slots, cx);
        self.archiving.tick(cx);
        self.advance_checkpoints(now, world);
    }

    /// Starts the checkpoints that are needed, and takes those that are under way further.
    fn advance_checkpoints(&mut self, now: Time, world: &mut impl World) {
        let cx = context!(self, now, world);
        if cx.roster.prepares_for(cx.config.me).is_some() || !cx.roster.balance.moves.is_empty() {
            let is_any_away =
                hosted_ranks_mut(&mut self.slots).any(|hosted_rank| hosted_rank.delays_move(cx));
            let is_any_in_replay = hosted_ranks_mut(&mut self.slots).any(|it| it.replays_before_move());
            hosted_ranks_mut(&mut self.slots)
                .for_each(|hosted_rank| hosted_rank.begin_moving(is_any_away, is_any_in_replay, cx));
        }
        self.archiving.advance(&mut self.slots, cx);
        self.batches.advance(&mut self.slots, cx);
    }

    fn recovery(&mut self, rank: Rank) -> Option<&mut Recovery> {
        match self.slots.get_mut(&rank) {
            Some((_, RankSlot::Recovering(recovery))) => Some(recovery),
            Some(_) => None,
            None => self.early_fetches.get(rank),
        }
    }

    fn hosted_rank(&self, rank: Rank) -> Option<&HostedRank> {
        if let Some((_, RankSlot::Hosted(hosted_rank))) = self.slots.get(&rank) {
            Some(hosted_rank)
        } else {
            None
        }
    }

    fn hosted_ranks(&self) -> impl Iterator<Item = &HostedRank> {
        self.slots.values().filter_map(|(_, slot)| {
            if let RankSlot::Hosted(hosted_rank) = slot { Some(&**hosted_rank) } else { None }
        })
    }
}

fn running(slots: &mut Slots, id: IncarnationId) -> Option<&mut HostedRank> {
    match slots.get_mut(&id.rank)? {
        (own, RankSlot::Hosted(hosted_rank)) if *own == id => Some(hosted_rank),
        _ => None,
    }
}

fn hosted_ranks_mut(slots: &mut Slots) -> impl Iterator<Item = &mut HostedRank> {
    slots.values_mut().filter_map(|(_, slot)| {
        if let RankSlot::Hosted(hosted_rank) = slot { Some(&mut **hosted_rank) } else { None }
    })
}
