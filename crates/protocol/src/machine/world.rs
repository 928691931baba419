//! What a [`Machine`](super::Machine) asks of its driver, and the settings that it runs with.

use super::{Manifest, Stretch, Tail, Task};
use crate::lane::Clearance;
use crate::message::Message;
use crate::roster::{Proposal, Roster};
use crate::{CheckpointId, Copies, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, Rank, Time};
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// Possibly this machine itself.
    Machine(MachineId),
    Console,
}

/// All the resources that a machine acts on. A driver implements a trait for each.
///
/// No method blocks, and none calls back: what takes time is answered later, by a `handle_` call.
pub trait World:
    Network + Lanes + Rings + SenderLogs + RankProcesses + Vaults + ArchiveStore + Consensus
{
}

impl<W: Network + Lanes + Rings + SenderLogs + RankProcesses + Vaults + ArchiveStore + Consensus> World
    for W
{
}

/// Messages to other daemons, to this one, and to the console.
pub trait Network {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]);

    /// Whether a payload of `len` bytes may be shipped now. What is shipped is a second copy until it has left,
    /// and receipts queue behind it. After a refusal, call [`flush`](super::Machine::flush) when there is room.
    fn has_room(&mut self, _to: Peer, _len: u64) -> bool {
        true
    }

    /// False while messages go round a bad link, as checkpoints cannot.
    fn is_direct(&self, _to: MachineId) -> bool {
        true
    }

    /// Sends a [`Message::Payload`] whose body is this range of a stream in the sender log.
    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>);
}

/// The ends of the hosted ranks' [lanes](crate::lane). The driver decides which streams get one, and asks the machine
/// to open and close its ends. Only open ends are asked about, so a driver that has no lanes needs none of this.
pub trait Lanes {
    fn clear(&mut self, _rank: Rank, _cleared: Clearance) {}

    /// The receiver has what replay is yet to write before `end`, so nobody waits for the daemon to hear of that.
    fn note_repeated(&mut self, _rank: Rank, _to: Rank, _end: u64) {}

    fn outlet(&mut self, _rank: Rank, _to: Rank) -> OutletState {
        unreachable!("no outlet was opened")
    }

    /// Makes every later claim fail, and then gives the outlet's state.
    fn close_outlet(&mut self, _rank: Rank, _to: Rank) -> OutletState {
        unreachable!("no outlet was opened")
    }

    /// The latest mark that the rank has committed, if any. It is no older than the rank's latest event.
    fn inlet(&mut self, _rank: Rank, _from: Rank) -> Option<Mark> {
        unreachable!("no inlet was opened")
    }

    /// Makes every later commit fail, and then gives the last.
    fn close_inlet(&mut self, _rank: Rank, _from: Rank) -> Option<Mark> {
        unreachable!("no inlet was opened")
    }
}

/// What a rank has done with a stream that it ships by itself. The rank skips what [`Network::ship`] has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OutletState {
    /// No more than this can have left on the lane.
    pub claimed: u64,
    /// All before this has been sent, on the lane or by the daemon. It is no more than `claimed`.
    pub shipped: u64,
    /// The rank means to ship what follows this, and leaves what is before it to the daemon.
    pub kept_from: u64,
}

/// The rings in which the hosted ranks keep carried receipts: those that they have taken, and those of their own that they
/// have shared. Positions count from 0. A ring outlives its process, until [`RankProcesses::stop`].
///
/// A receipt that is before some end of a ring depends only on receipts that are before it too, or are safe.
/// Nothing here is called unless the job [carries](Config::carries).
pub trait Rings {
    /// It is no older than the rank's latest event.
    fn ring(&mut self, _rank: Rank) -> RingState {
        RingState::default()
    }

    /// Both ends of `range` have been given by [`ring`](Self::ring), and none of it has been freed.
    fn read_ring(&mut self, _rank: Rank, _range: Range<u64>, _each: impl FnMut(Stretch)) {
        unreachable!("the ring is empty")
    }

    /// The same, but it may leave out what the rank has found to be safe.
    fn read_unsafe(&mut self, rank: Rank, range: Range<u64>, each: impl FnMut(Stretch)) {
        self.read_ring(rank, range, each);
    }

    /// Whether the program has written over it, so that what has been read of it may lack something.
    fn is_ring_damaged(&mut self, _rank: Rank) -> bool {
        false
    }

    /// From now on the ring gets nothing from an incarnation that `roster` has replaced, and nothing at all if its own
    /// rank is one. Their inlets have been closed.
    fn seal_ring(&mut self, _rank: Rank, _roster: &Roster) {}

    /// Comes before the [`Lanes::clear`] that follows from the same news.
    fn assure(&mut self, _rank: Rank, _assurance: Assurance) {}

    /// What this machine has answered for on logger lanes, and has not freed. Any count that grows will do.
    fn logged(&mut self) -> Range<u64> {
        0..0
    }

    fn free_logged(&mut self, _end: u64) {}

    /// Closes the logger lanes of the incarnations that `roster` has replaced. Then shows all that is
    /// [`logged`](Self::logged), with the incarnation that wrote it there.
    fn seal_logged(&mut self, _roster: &Roster, _each: impl FnMut(IncarnationId, Stretch)) {}
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RingState {
    /// The rank knows all before this to be safe.
    pub safe: u64,
    pub end: u64,
    /// How many bytes of its own receipts others may hold. It has reported all of those.
    pub shared: u64,
}

/// What a daemon tells a rank about carried receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Assurance {
    /// How many bytes of the rank's own receipts are saved. They may end within one.
    pub saved: u64,
    /// Up to where its ring is safe, and up to where it may be written over.
    pub safe: u64,
    pub freed: u64,
    /// Whether k holders make a receipt safe only if they are in two racks.
    pub spans_racks: bool,
}

/// The bytes of the hosted ranks' sender logs, of which the protocol knows only positions.
///
/// The older bytes may be on a disk. Those of a `RankEvent::Appended` stay in memory until that event has been
/// handled, and the rank is not [congested](super::Machine::is_congested).
pub trait SenderLogs {
    /// Whether this range of a stream in the sender log may be shipped now. If not, the driver reads it in the
    /// background, and then calls [`flush`](super::Machine::flush).
    fn is_in_memory(&mut self, _rank: Rank, _stream: Destination, _range: Range<u64>) -> bool {
        true
    }

    /// The mark at `end` of a stream in the sender log, given an earlier one. If that needs the disk, the driver works
    /// it out in the background, calls [`flush`](super::Machine::flush), and has it when it is asked again.
    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark>;

    /// Adds to the stream of a rank's stderr.
    fn append_stderr(&mut self, _: Rank, _bytes: &[u8]) {
        unreachable!("nothing was written there")
    }

    /// Tells of a [`Receipt::Backlog`](crate::receipt::Receipt::Backlog), for a driver that checks receipts.
    fn note_backlog(&mut self, _: IncarnationId, _bytes: u64) {}

    /// Frees a stream in the sender log up to `end`.
    fn free(&mut self, rank: Rank, stream: Destination, end: u64);

    /// Before [`RankProcesses::stop`]: keeps these parts of the rank's log for its
    /// successors on this machine, in place of any that were kept. A driver that keeps none survives fewer crashes.
    fn keep_log(&mut self, _rank: Rank, _tails: &[Tail]) {}

    /// Whether the driver knows which of the kept streams reach these tails, with the same digest. If not, it finds out in the
    /// background, and then calls [`flush`](super::Machine::flush).
    fn has_checked_kept(&mut self, _rank: Rank, _tails: &[Tail]) -> bool {
        true
    }

    /// After [`RankProcesses::start`]: puts what was kept in front of this tail, if it reaches there.
    /// Gives the mark at which the stream then begins.
    fn prepend_kept(&mut self, _rank: Rank, tail: Tail) -> Mark {
        tail.base
    }

    /// Whether the rank has to wait before it can print more, and what is left with the job would outlive this machine.
    fn is_output_full(&mut self, _: Rank) -> bool {
        false
    }

    /// Keeps output of a rank that has exited, or has no room for more, where a later console will look for it, which need not be done while a console
    /// is at work. Says whether it has been done, and is asked again after each flush until it has.
    fn leave_output(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool;
}

/// The processes of the ranks on this machine.
pub trait RankProcesses {
    /// Puts a piece of a stream in a rank's inbox. After a refusal, report `RankEvent::InboxHasRoom`.
    /// An empty piece answers [`Report::Awaiting`](crate::rank::Report::Awaiting).
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool;

    /// Starts a rank, with the receipts that it must replay. With a checkpoint, which has been
    /// fetched, its tail becomes the sender log, and it is pinned under the new id. If that
    /// checkpoint was taken after the rank's exit, there is no process to start.
    /// A driver that cannot do this proposes [`Proposal::Unfit`] itself, and returns false.
    fn start(
        &mut self,
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: &[u8],
    ) -> bool;

    /// Kills a rank, if it runs, and drops its sender log and whatever is pinned or fetched for it.
    fn stop(&mut self, rank: Rank);

    /// Answers `RankEvent::Effect`: the rank's receipts are saved, and no successor acts before `until`.
    fn permit_effect(&mut self, rank: Rank, until: Time);

    /// Answers `RankEvent::HelperWantsLease`: no successor acts before `until`.
    fn lend_lease(&mut self, _rank: Rank, _until: Time) {}

    /// Asks a rank to capture itself. Answered by `RankEvent::Captured`.
    fn request_capture(&mut self, rank: Rank);

    /// Whether the rank leaves such a request unanswered for now, since there is no room for its image.
    fn is_capture_put_off(&self, _rank: Rank) -> bool {
        false
    }

    /// A checkpoint of the rank has become durable, so it will never start from nothing again.
    fn note_durable(&mut self, _rank: Rank, _covered_receipts: u64) {}

    /// Ends a rank's lease. Says whether it is sure to change no file without another, which it is not in the middle
    /// of a call or while a child runs. If so, report `RankEvent::UsedOutside` if it reads one before it next captures.
    fn isolate(&mut self, _rank: Rank) -> bool {
        false
    }
}

/// Checkpoints: those that are pinned here, and their copies in this machine's vault and in others.
pub trait Vaults {
    /// Keeps the latest capture, and the tails that `manifest` names, even if they are freed.
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest);

    /// Gives the pinned capture another id, and tails that are parts of those that it was first pinned
    /// with. Deposits under its earlier id are abandoned.
    fn repin(&mut self, id: CheckpointId, manifest: &Manifest);

    /// Lets go of the rank's pinned checkpoint, and abandons its deposits.
    fn unpin(&mut self, rank: Rank);

    /// The same for one that has just been pinned, and will never be durable.
    fn discard(&mut self, rank: Rank) {
        self.unpin(rank);
    }

    /// Sends the pinned checkpoint, or a share of it, to a vault. Answered there by `VaultEvent::Arrived`, or here by
    /// `VaultEvent::DepositFailed`.
    fn deposit(&mut self, copy: CopyId, to: MachineId);

    /// Sends this vault's whole copy to another.
    fn forward(&mut self, id: CheckpointId, to: MachineId);

    /// Reads a checkpoint as `fetch` does, and deposits it or a share of it. Unpinning does not abandon that.
    fn rebuild(&mut self, copy: CopyId, from: &[Holder], to: MachineId);

    /// Reads one whole copy, or as many of these shares as it takes, by preference the first.
    /// Answered by `handle_fetched` or `VaultEvent::FetchFailed`.
    fn fetch(&mut self, id: CheckpointId, from: &[Holder]);

    /// Whether this vault's copy cannot be read at present. It is kept, and is not counted meanwhile.
    fn is_in_doubt(&mut self, _copy: CopyId) -> bool {
        false
    }

    /// Deletes this vault's copy.
    fn remove(&mut self, copy: CopyId);
}

/// The archives in the job's directory.
pub trait ArchiveStore {
    /// Does something about an archive, in the background.
    fn archive(&mut self, task: Task);
}

/// The consensus group, which decides the roster.
pub trait Consensus {
    /// Asks the consensus group for a change, until it is decided or void.
    fn propose(&mut self, proposal: Proposal);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    pub me: MachineId,
    /// k.
    pub replicas: usize,
    /// Without protection nothing is saved or stored, and a payload is freed once it has arrived.
    pub protected: bool,
    /// Whether ranks may hand each other receipts that are not saved. It is the same on all machines, and needs protection.
    pub carries: bool,
    pub copies: Copies,
    /// A rank's checkpoint falls due this long after its last, and it then calls its neighbours.
    pub checkpoint_every: Duration,
    pub archive_every: Option<Duration>,
    pub wait_for_machines: Duration,
    pub limits: Limits,
}

/// Sizes are in bytes. The simulator shrinks them, to reach every bound with little data.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Limits {
    /// The largest body of a payload frame, and so the largest piece in an inbox.
    pub piece: u64,
    /// The largest body of a frame of receipts.
    pub batch: u64,
    /// The largest body of a frame of carried receipts.
    pub parcel: u64,
    /// Whether a stream's first bytes get [a receipt](crate::receipt::Receipt::Receiver). Only the model check turns that off,
    /// where one message stands for any. See journal/bugs/diverged-replay-reaches-a-survivor.md.
    pub notes_receivers: bool,
    /// The least and the most that one source may send ahead of what its receiver has taken.
    pub window: Range<u64>,
    /// What all of a receiver's windows should add up to.
    pub windows: u64,
    /// Receipts that may be on their way to one logger.
    pub receipts_in_flight: u64,
    /// Unsaved receipts and held sends, beyond which a rank has to wait.
    pub unsaved: u64,
    /// Receipts since the last checkpoint that bring on the next. With twice as many, a rank waits for it.
    pub receipts_per_checkpoint: u64,
    /// The most stderr since a rank's last capture that its receipts hold. It may print much before it can be captured.
    pub stderr_per_checkpoint: u64,
    /// Tails that add up to no more than this are not worth waiting for receivers.
    pub short_tails: u64,
    /// A smaller checkpoint is stored whole. Its shares would cost more in connections and syncs than they save.
    pub least_coded: u64,
    /// Tails that add up to more than this are worth a long wait for receivers, and their captures.
    pub heavy_tails: u64,
    /// The stores may have no room for more than this of one rank's tails.
    pub longest_tails: u64,
    /// A rank that has received this much since its last capture joins any call, however recent that is.
    pub busy_receiver: u64,
    /// However small its tails, a rank waits this long for a neighbour.
    pub least_patience: Duration,
    /// The least time from one sweep to the next. A carried receipt is held for two to three times as long.
    pub between_sweeps: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            piece: 64 << 10,
            batch: 256 << 10,
            parcel: 256 << 10,
            notes_receivers: true,
            window: 4 << 10..4 << 20,
            windows: 8 << 20,
            receipts_in_flight: 2 << 20,
            unsaved: 4 << 20,
            receipts_per_checkpoint: 32 << 20,
            stderr_per_checkpoint: 64 << 20,
            short_tails: 64 << 10,
            least_coded: 16 << 20,
            heavy_tails: 64 << 20,
            longest_tails: u64::MAX,
            busy_receiver: 16 << 20,
            least_patience: Duration::from_millis(250),
            between_sweeps: Duration::from_millis(200),
        }
    }
}
