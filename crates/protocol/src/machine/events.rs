//! What a driver tells a machine of its ranks and its vault, and what it may learn in return.

use super::Exit;
use crate::message::Pressure;
use crate::rank::{Capture, Report};
use crate::receipt::{Deliveries, Receipt};
use crate::{CheckpointId, CopyId, Destination, IncarnationId, MachineId};

/// What a hosted rank did, or what happened to it. These must be passed on in the order they happened.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RankEvent {
    Report(Report),
    /// The same as a report of each, and cheaper.
    Deliveries(Deliveries),
    /// A receipt that the driver has made in the rank's place, and that the rank does not count among its own.
    Inserted(Receipt),
    /// Any number of whole receipts that nothing waits for yet, as their rank encoded them.
    Readings(Vec<u8>),
    /// This many bytes were added to a stream of its sender log.
    Appended {
        to: Destination,
        len: u64,
    },
    /// It wrote this to stderr. What is no repeat comes back in [`append_stderr`](super::SenderLogs::append_stderr).
    Stderr(Vec<u8>),
    /// Timing may decide where among its calls it prints.
    OutputIsUnplaced,
    /// All that it had printed by [`Report::NewGround`] has been passed on.
    ReplayHasPrinted,
    /// It is about to affect the world outside, and waits for [`permit_effect`](super::RankProcesses::permit_effect).
    Effect,
    /// Its script or a child waits for [`lend_lease`](super::RankProcesses::lend_lease). They make no receipts.
    HelperWantsLease,
    /// Comes before a capture, if the rank has used a file or a child since [`isolate`](super::RankProcesses::isolate).
    UsedOutside,
    /// Comes just before a capture that is not sound.
    Judged(super::Verdict),
    /// A fence stands that the capture which follows does not end.
    StillFenced,
    /// It answered [`request_capture`](super::RankProcesses::request_capture).
    Captured {
        capture: Capture,
        image_len: u64,
    },
    /// It could not be restarted from where it began.
    WantsCheckpoint,
    /// Other ranks may have stood still until now, through no fault of their own.
    JobIsDisrupted {
        has_restarts: bool,
    },
    InboxHasRoom,
    Pressure(Pressure),
    Exited(Exit),
    /// It cannot go on to a right answer.
    Halt(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum VaultEvent {
    /// A copy has been written and synced on this machine.
    Arrived(CopyId),
    /// This machine's copy has turned out to be missing or wrong.
    Damaged(CopyId),
    DepositFailed {
        copy: CopyId,
        to: MachineId,
        reason: String,
    },
    /// `from` is any one of the fetch's holders that did not deliver.
    FetchFailed {
        id: CheckpointId,
        from: MachineId,
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RankStatus {
    pub incarnation_id: IncarnationId,
    pub checkpoints: u64,
    pub deliveries: u64,
    pub receipts_saved: u64,
}

/// Begins the reason of a failed transfer if the network may be to blame, so that another machine might succeed.
pub const CONNECTION_FAILED: &str = "the connection failed";
