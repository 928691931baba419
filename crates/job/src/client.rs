//! What `regrow attach`, `status` and `events` say to a daemon, on the client lane.
//!
//! A frame is one encoded [`Request`] or [`Reply`]. After `Output` comes an encoded
//! [`Message`], and then that message's body.

use crate::{Costs, Pauses};
use regrow_control::View;
use regrow_protocol::message::Message;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Incarnation, Rank};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with one [`Reply::Status`].
    Status,
    /// Answered with a [`Reply::View`] now, and whenever the view changes.
    Watch,
    /// This connection is now the console, in place of any earlier one. The daemon offers its output.
    Collect,
    Propose(Proposal),
    /// A [`Message::Want`] follows.
    Output,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// A daemon reports only its own ranks.
    Status {
        ranks: Vec<RankReport>,
        costs: Costs,
        view: View,
    },
    View(View),
    /// A [`Message::Offer`] or a [`Message::Payload`] follows.
    Output,
}

/// The counters of one rank, as its own daemon sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankReport {
    pub rank: Rank,
    pub incarnation: Incarnation,
    /// 0 until the process has started.
    pub pid: u32,
    /// How many of its checkpoints have become durable.
    pub checkpoints: u64,
    /// Sender log in memory.
    pub log_bytes: u64,
    /// Sender log on disk.
    pub spilled_bytes: u64,
    pub deliveries: u64,
    pub receipts_saved: u64,
    /// How many of `deliveries` were in the checkpoint that this incarnation started from.
    pub restored_deliveries: u64,
    /// What this incarnation has sent to ranks, envelopes included.
    pub payload_bytes: u64,
    pub pauses: Pauses,
}

impl Request {
    /// Appends the request to `frame`.
    pub fn encode(&self, frame: &mut Vec<u8>) {
        postcard::to_io(self, frame).expect("a Vec accepts every write");
    }

    /// Appends [`Request::Output`] and `message` to `frame`.
    pub fn encode_output(message: &Message, frame: &mut Vec<u8>) {
        Request::Output.encode(frame);
        message.encode(frame);
    }

    /// Splits a frame into its request and what follows, which is for [`Message::decode`].
    pub fn decode(frame: &[u8]) -> Option<(Request, &[u8])> {
        postcard::take_from_bytes(frame).ok()
    }
}

impl Reply {
    /// Appends the reply to `frame`.
    pub fn encode(&self, frame: &mut Vec<u8>) {
        postcard::to_io(self, frame).expect("a Vec accepts every write");
    }

    /// Appends [`Reply::Output`] and `message` to `frame`. The message's body, if any, goes after it.
    pub fn encode_output(message: &Message, frame: &mut Vec<u8>) {
        Reply::Output.encode(frame);
        message.encode(frame);
    }

    /// Splits a frame into its reply and what follows, which is for [`Message::decode`].
    pub fn decode(frame: &[u8]) -> Option<(Reply, &[u8])> {
        postcard::take_from_bytes(frame).ok()
    }

    /// The counters and the roster's version from a [`Reply::Status`], without decoding its view.
    ///
    /// A view is as large as the job, and all machines send much the same one.
    pub fn skim_status(frame: &[u8]) -> Option<(Vec<RankReport>, Costs, u64)> {
        /// How a status starts: a view begins with its roster, and that with its version.
        #[derive(Deserialize)]
        enum Start {
            Status { ranks: Vec<RankReport>, costs: Costs, version: u64 },
        }
        let (Start::Status { ranks, costs, version }, _) = postcard::take_from_bytes(frame).ok()?;
        Some((ranks, costs, version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::roster::Roster;

    #[test]
    fn skimming_finds_what_decoding_would() {
        let view = View { roster: Roster { version: 777, ..Roster::default() }.into(), ..View::default() };
        let ranks = vec![RankReport { rank: 5, deliveries: 9, ..RankReport::default() }];
        let costs = Costs { logger_bytes: 3, ..Costs::default() };
        let (mut status, mut other) = (Vec::new(), Vec::new());
        Reply::Status { ranks: ranks.clone(), costs: costs.clone(), view: view.clone() }.encode(&mut status);
        Reply::View(view).encode(&mut other);
        assert_eq!(
            [Reply::skim_status(&status), Reply::skim_status(&other)],
            [Some((ranks, costs, 777)), None]
        );
    }
}
