//! What goes through the outbox and the inbox.

use crate::holds::{Hold, Moment};
use crate::tally::Reading;
use regrow_protocol::lane::Clearance;
use regrow_protocol::rank::Report;
use regrow_protocol::{Mark, Rank};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// From a rank to its daemon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Appended {
        to: Rank,
        span: Span,
    },
    Report(Report),
    /// This process has called `MPI_Init`, or has been restored after it.
    Initialized {
        pid: u32,
    },
    Finalized,
    /// The process is in `exit`. This matters only if it is not the one that the daemon started.
    Exiting,
    /// A capture is complete, and no thread runs. All output so far belongs to it.
    Paused,
    /// Follows `Paused`, with only facts about the capture in between. Together they are a `Capture`.
    Captured {
        unreplayed: u64,
        deliveries: u64,
        image_len: u64,
    },
    /// The rank waits for its receipts to be saved, and for a lease.
    Effect,
    Abort(i32),
    /// The rank has had to pass over a lane, for want of descriptors, of address space, or of room in its ring.
    RefusedLane,
    /// A wait has become long, or such a wait has ended.
    Blocked(Option<regrow_protocol::rank::Blocked>),
    /// Something that the user should know.
    Warn(String),
    /// From a rank that has no board to leave it on.
    Doubt(String),
    /// The rank cannot be restored on this machine.
    Unfit(String),
    /// The rank cannot go on to a right answer anywhere.
    Halt(String),
    /// The program goes on, having stood still for a capture.
    Resumed {
        after: Duration,
    },
    /// The receipts that follow were written in one go, from this time by [`clock`](crate::clock). `None` for those
    /// that were left for the daemon's next look, which count from then.
    Stamp(Option<Duration>),
    /// How much a capture contains of the next few sources' streams. All of them might not fit in the outbox.
    Taken(Vec<(Rank, Mark)>),
    /// On the capture that is being finished.
    Judged(regrow_protocol::machine::Verdict),
    /// Files may have been written for the rank that its captures do not sync.
    LeftUnsynced,
    /// More bytes in the run that the last `Appended` to that rank was in.
    Extended {
        to: Rank,
        len: u32,
    },
    /// A counter that has grown. The daemon's end turns it into the record that it stands for.
    Counter(Reading),
    /// The send that follows is held. This only serves to time it.
    Held(Hold),
    /// A file that the capture has open, as `regrow_undo::copies::OpenFile` encodes it.
    OpenFile(Vec<u8>),
    /// Encoded receipts, which the daemon's end has taken from [their ring](crate::receipt_ring).
    Receipts(Vec<u8>),
    /// Its loggers have answered on their lanes. This too only serves to time holds.
    Answered {
        cleared: Clearance,
        at: Moment,
    },
    /// Why the restart of any rank would halt the job.
    ForbidsMoves(String),
}

/// How the record of a delivery's receipt begins. The receipt itself starts with the last of these bytes.
const DELIVERY: [u8; 3] = [1, 0, 0];

/// The encoded receipt in a record, if that claims to be a delivery's.
pub(crate) fn delivery_in(record: &[u8]) -> Option<&[u8]> {
    record.starts_with(&DELIVERY).then(|| &record[DELIVERY.len() - 1..])
}

/// Some bytes of one page of the sender log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub page: u32,
    pub offset: u32,
    pub len: u32,
}

/// What precedes a piece of a stream in the inbox: its source, and the mark at its end.
pub(crate) fn piece_label(source: Rank, end: Mark) -> [u8; 20] {
    let mut label = [0; _];
    label[..4].copy_from_slice(&source.to_le_bytes());
    label[4..].copy_from_slice(&(u128::from(end.digest) | u128::from(end.position) << 64).to_le_bytes());
    label
}

pub(crate) fn split_piece(record: &[u8]) -> Option<(Rank, &[u8], Mark)> {
    let (source, rest) = record.split_first_chunk()?;
    let (end, bytes) = rest.split_first_chunk()?;
    let end = u128::from_le_bytes(*end);
    Some((
        Rank::from_le_bytes(*source),
        bytes,
        Mark { digest: end as u64, position: (end >> 64) as u64, line: 0 },
    ))
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use regrow_protocol::receipt::Receipt;

    #[test]
    fn only_a_delivery_is_found_in_its_record_and_as_loggers_keep_it() {
        let record = |receipt| postcard::to_stdvec(&Record::Report(Report::Receipt(receipt))).unwrap();
        let (delivery, mut encoded) =
            (Receipt::Delivery { source: 7, sequence: 1 << 40, receive: 9 }, vec![]);
        delivery.encode(&mut encoded);
        assert_eq!(delivery_in(&record(delivery)), Some(&encoded[..]));
        assert_eq!(delivery_in(&record(Receipt::Missed { through: 0 })), None);
    }
}
