//! The real [`World`] that the protocol acts on: sockets, processes, pages and the vault.

use crate::archivist::{Archivist, Fence};
use crate::blocking::{Job, Workers, drop_elsewhere};
use crate::checkpoint::{Fetched, Pinned};
use crate::clients::{self, Console};
use crate::clock::Clock;
use crate::cores::Cores;
use crate::gauges::Totals;
use crate::log::{Log, Part};
use crate::loopback::Loopback;
use crate::member::Member;
use crate::process::Launcher;
use crate::stops::StopDetector;
use crate::tenant::{Premises, Tenant, cannot_start};
use crate::time_to_saved::TimeToSaved;
use mio::Registry;
use regrow_job::{Reply, Sent};
use regrow_protocol::machine::{Manifest, Peer, Task, World};
use regrow_protocol::message::Message;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{CheckpointId, Destination, Life, MachineId, Mark, Rank, Time};
use regrow_vault::{Place, Vault};
use regrow_wire::Mesh;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

/// More is likely to follow a piece this long, so its receiver starts on it before the round is over.
const LONG_PIECE: usize = 16 << 10;

/// Payloads stay in the sender log while this much waits for their link. Short ones may pass, up to twice as much.
const MOST_QUEUED: usize = 256 << 10;
const SHORT_PAYLOAD: u64 = 4 << 10;

pub struct Site {
    pub me: MachineId,
    pub name: String,
    pub job: Job,
    pub store: PathBuf,
    pub clock: Clock,
    pub launcher: Arc<Launcher>,
    pub registry: Arc<Registry>,
    pub workers: Workers,
    pub stops: StopDetector,
    pub member: Member,
    pub vault: Vault,
    pub archivist: Archivist,
    /// Set once the job could be resumed.
    pub fence: Option<Fence>,
    pub roster: Arc<Roster>,
    pub cores: Cores,
    pub tenants: BTreeMap<Rank, Tenant>,
    pub fetched: BTreeMap<Rank, Fetched>,
    /// What ranks that have stopped left on their boards, for a successor on this machine.
    pub writes_made: BTreeMap<Rank, [u64; 2]>,
    pub console: Option<Console>,
    /// When output was last transmitted to a console.
    pub last_output: Time,
    pub totals: Totals,
    pub sent: Sent,
    pub time_to_saved: TimeToSaved,
    pub most_logger_bytes: u64,
    pub loopback: Loopback,
    /// Peers whose links have had no room for a payload, since the last flush.
    pub full_links: Vec<MachineId>,
}

/// The site with its two meshes, which are lent out separately while their frames are handled.
pub struct Surroundings<'a> {
    pub site: &'a mut Site,
    pub peers: &'a mut Mesh,
    pub clients: &'a mut Mesh,
}

impl Site {
    /// Whether a link that had no room has some now. No event says so, if its socket took all that was queued.
    pub fn has_new_room(&mut self, peers: &Mesh) -> bool {
        self.full_links.drain(..).any(|peer| peers.queued(peer) < MOST_QUEUED)
    }

    fn place(&self, machine: MachineId) -> Option<Place> {
        if machine == self.me {
            Some(Place::Here)
        } else {
            Some(Place::There(machine, self.roster.machines.get(&machine)?.address))
        }
    }

    pub fn is_leaving_output(&mut self) -> bool {
        let now = self.clock.now();
        self.tenants
            .iter_mut()
            .any(|(&rank, tenant)| tenant.left.values_mut().any(|left| left.is_writing(rank, now)))
    }
}

impl Surroundings<'_> {
    fn frame(
        &mut self,
        to: Peer,
        message: &Message,
        body: impl FnOnce(&mut BTreeMap<Rank, Tenant>, &mut Vec<u8>),
    ) {
        let site = &mut *self.site;
        let fill = |frame: &mut Vec<u8>| {
            message.encode(frame);
            body(&mut site.tenants, frame);
        };
        match to {
            Peer::Machine(machine) => {
                let fill = |frame: &mut Vec<u8>| {
                    let start = frame.len();
                    fill(frame);
                    site.sent.count(message, frame.len() - start);
                };
                match site.roster.machines.get(&machine) {
                    Some(known) if known.lost => false,
                    Some(known) if message.can_wait() => self.peers.send_later(machine, known.address, fill),
                    Some(known) => self.peers.send(machine, known.address, fill),
                    None => self.peers.reply(machine, fill),
                };
            }
            Peer::Console => {
                let now = site.clock.now();
                if let Some(console) = site.console.as_ref().filter(|it| it.is_present(self.clients, now)) {
                    if matches!(message, Message::Payload { .. }) {
                        site.last_output = now;
                    }
                    clients::send(self.clients, &site.roster, &console.route, |frame| {
                        Reply::Output.encode(frame);
                        fill(frame);
                    });
                }
            }
        }
    }

    fn tenant(&mut self, rank: Rank) -> Option<&mut Tenant> {
        self.site.tenants.get_mut(&rank)
    }
}

fn log_of(tenants: &mut BTreeMap<Rank, Tenant>, rank: Rank) -> &mut Log {
    &mut tenants.get_mut(&rank).expect("the protocol reads only the logs of ranks that it has started").log
}

impl World for Surroundings<'_> {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        if to == Peer::Machine(self.site.me) {
            return self.site.loopback.push(message.clone(), Part::Elsewhere(body));
        }
        self.frame(to, message, |_, frame| frame.extend_from_slice(body));
    }

    fn has_room(&mut self, to: Peer, len: u64) -> bool {
        let Peer::Machine(peer) = to else { return true };
        let has_room = self.peers.queued(peer) < MOST_QUEUED * if len <= SHORT_PAYLOAD { 2 } else { 1 };
        self.site.full_links.extend((!has_room).then_some(peer));
        has_room
    }

    fn is_in_memory(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        self.tenant(rank).is_some_and(|tenant| tenant.log.is_in_memory(stream, range))
    }

    fn ship(&mut self, to: Peer, from: Life, stream: Destination, range: Range<u64>) {
        let mut at = range.start;
        if to == Peer::Machine(self.site.me) {
            return log_of(&mut self.site.tenants, from.rank).visit(stream, range, |part| {
                let message = Message::Payload { from, to: stream, at };
                at += part.bytes().len() as u64;
                self.site.loopback.push(message, part);
            });
        }
        self.frame(to, &Message::Payload { from, to: stream, at }, |tenants, frame| {
            log_of(tenants, from.rank).visit(stream, range, |part| frame.extend_from_slice(part.bytes()));
        });
    }

    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        log_of(&mut self.site.tenants, rank).digest(stream, start, end)
    }

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        if let Some(tenant) = self.tenant(rank) {
            tenant.log.free(stream, end);
        }
    }

    fn leave_output(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        let (now, site) = (self.site.clock.now(), &mut *self.site);
        let Some(tenant) = site.tenants.get_mut(&rank) else { return true };
        let left = tenant.left.entry(stream).or_default();
        let is_writing = left.is_writing(rank, now);
        if left.has_reached(range.end) {
            return true;
        }
        if !is_writing
            && left.may_retry(now)
            && !site.console.as_ref().is_some_and(|console| console.is_present(self.clients, now))
        {
            let output = tenant.log.stream(stream).expect("output is in the log").part(range);
            left.begin(&site.job, (rank, stream), output, &site.workers);
        }
        false
    }

    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool {
        let Some(tenant) = self.tenant(rank) else { return false };
        let is_delivered = tenant.link.deliver(source, bytes, end);
        if bytes.len() >= LONG_PIECE {
            tenant.link.wake_rank();
        }
        is_delivered
    }

    fn start(&mut self, life: Life, checkpoint: Option<CheckpointId>, receipts: &[u8]) -> bool {
        let site = &mut *self.site;
        let fetched = site.fetched.remove(&life.rank);
        assert_eq!(fetched.is_some(), checkpoint.is_some(), "a rank starts from what was fetched for it");
        let undo = regrow_undo::Undo::in_job(site.job.path());
        let premises = Premises {
            undo: undo.directory(),
            writes_made: site.writes_made.remove(&life.rank).unwrap_or_default(),
            job: &site.job,
            machine: &site.name,
            store: &site.store,
            launcher: &site.launcher,
            registry: &site.registry,
            workers: &site.workers,
            now: site.clock.now(),
        };
        match Tenant::start(&premises, life, fetched.as_ref(), receipts) {
            Ok(tenant) => {
                tracing::debug!("starts {life:?} from {checkpoint:?}");
                tenant.link.set_spin(site.cores.spin());
                site.tenants.insert(life.rank, tenant);
                true
            }
            Err(error) => {
                site.member.propose(cannot_start(life, &site.job, &error));
                false
            }
        }
    }

    fn stop(&mut self, rank: Rank) {
        self.unpin(rank);
        self.site.fetched.remove(&rank);
        if let Some(mut tenant) = self.site.tenants.remove(&rank) {
            tenant.evict();
            self.site.writes_made.insert(rank, tenant.writes_made());
            drop_elsewhere(tenant);
        }
    }

    fn permit_effect(&mut self, rank: Rank, until: Time) {
        let (until, cut) = (self.site.clock.on_machine(until), self.site.roster.archives.cut);
        let until = self.site.fence.as_ref().map_or(until, |fence| fence.limit(until));
        if let Some(tenant) = self.tenant(rank) {
            tenant.link.permit_effect(until, cut);
        }
    }

    fn request_capture(&mut self, rank: Rank) {
        if let Some(tenant) = self.tenant(rank) {
            tenant.link.want_capture();
        }
    }

    fn isolate(&mut self, rank: Rank) -> bool {
        let is_isolated = self.tenant(rank).is_some_and(|tenant| tenant.link.isolate());
        if is_isolated {
            tracing::debug!("archive: rank {rank} is isolated until it captures");
        }
        is_isolated
    }

    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        tracing::debug!(
            "captured {id:?}: {} bytes of image, {} in all",
            manifest.image_len,
            manifest.bytes()
        );
        let now = self.site.clock.now();
        if let Some(tenant) = self.tenant(id.rank) {
            tenant.gauges.note_capture(now);
            tenant.image_len = manifest.image_len;
            tenant.pinned = Some(Pinned::new(manifest, &tenant.staging, &tenant.log));
        }
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        tracing::debug!("stores its capture as {id:?}: {} bytes in all", manifest.bytes());
        if let Some(pinned) = self.tenant(id.rank).and_then(|tenant| tenant.pinned.as_mut()) {
            pinned.revoke();
            *pinned = pinned.with_tails_of(manifest);
        }
        self.site.vault.cancel(id.rank);
    }

    fn unpin(&mut self, rank: Rank) {
        tracing::debug!("let go of the checkpoint of rank {rank}");
        if let Some(pinned) = self.tenant(rank).and_then(|tenant| tenant.pinned.take()) {
            pinned.revoke();
        }
        self.site.vault.cancel(rank);
    }

    fn deposit(&mut self, id: CheckpointId, to: MachineId) {
        let site = &mut *self.site;
        if let Some(Tenant { pinned: Some(pinned), image_len, .. }) = site.tenants.get(&id.rank)
            && let Some(place) = site.place(to)
        {
            if place != Place::Here {
                site.sent.images += image_len;
                // The vault counts the rest, since it sends only what the other lacks.
                site.sent.tails += pinned.head_len;
            }
            site.vault.deposit(id, pinned.clone(), place);
        }
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        if let Some(place) = self.site.place(to) {
            self.site.vault.forward(id, place);
        }
    }

    fn fetch(&mut self, id: CheckpointId, from: MachineId) {
        if let Some(place) = self.site.place(from) {
            self.site.vault.fetch(id, place);
        }
    }

    fn is_in_doubt(&mut self, id: CheckpointId) -> bool {
        self.site.vault.is_in_doubt(id)
    }

    fn remove(&mut self, id: CheckpointId) {
        self.site.vault.remove(id);
    }

    fn archive(&mut self, task: Task) {
        tracing::debug!("archive: {task:?}");
        let site = &mut *self.site;
        match task {
            Task::Copy { archive, id, from } => {
                if let Some(flaw) = site.tenants.get(&id.rank).and_then(|tenant| tenant.flaw.as_ref()) {
                    return site.archivist.give_up(archive, format!("rank {} {flaw}", id.rank), true);
                }
                if site.tenants.get(&id.rank).is_some_and(|it| it.has_left_unsynced || !it.is_running()) {
                    site.archivist.sync_own_disk(archive);
                }
                site.archivist.expect(archive, id);
                self.fetch(id, from);
            }
            Task::Publish { archive } => site.archivist.publish(archive, &site.member.view()),
            Task::Discard { archive, all } => site.archivist.discard(archive, all),
            Task::Prune => site.archivist.prune(&site.roster.archives.kept),
            Task::Load(life) => site.archivist.load(life),
        }
    }

    fn propose(&mut self, proposal: Proposal) {
        tracing::debug!("proposes {proposal:?}");
        self.site.member.propose(proposal);
    }
}
