//! What `regrow attach`, `status` and `events` say to a daemon, on the client channel.
//!
//! A frame is one encoded [`Request`] or [`Reply`]. After `Output` comes an encoded
//! [`Message`], and then that message's body. A [`Route`](crate::Route) may come before it all.

use crate::{Costs, Lateness, Pauses, ViewSummary};
use regrow_control::View;
use regrow_protocol::message::Message;
use regrow_protocol::roster::{Proposal, Stop};
use regrow_protocol::{Incarnation, MachineId, Rank};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with one [`Reply::Status`].
    Status,
    /// Answered with one [`Reply::View`].
    View,
    /// Answered with one [`Reply::ViewSummary`].
    ViewSummary,
    /// Answered with a [`Reply::ViewSummary`] now and whenever the view changes, and with the view that ends the job.
    Watch,
    /// A console's call, which it repeats. The daemon offers its output, and answers with a [`Reply::ViewSummary`].
    Collect {
        /// Changes when the console may have forgotten some of what it has received.
        term: u32,
        /// Whether to start afresh in any case. No call takes the place of a console that is still there.
        insists: bool,
    },
    Propose(Proposal),
    /// A [`Message::Ack`] follows.
    Output,
    /// From a daemon to its parent in the tree. It only keeps their connection open.
    Greeting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// A daemon reports only its own ranks.
    Status {
        ranks: Vec<RankReport>,
        costs: Box<Costs>,
        view_summary: ViewSummary,
    },
    ViewSummary(ViewSummary),
    View(View),
    /// A [`Message::StreamStatus`] or a [`Message::Payload`] follows.
    Output,
    /// The job has ended, and this daemon has no more output for the console.
    Goodbye,
    /// To the console, from a relay: nothing listens where this machine should.
    Refused(MachineId),
    /// Answers a [`Request::Collect`] while another console collects this machine's output.
    Taken,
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
    /// Since the newest of those was captured, or else since this incarnation started.
    pub checkpoint_age_ms: u64,
    /// Sender log in memory.
    pub log_bytes: u64,
    /// The most that its log may keep in memory at present.
    #[serde(default)]
    pub log_budget_bytes: u64,
    /// Sender log on disk.
    pub spilled_bytes: u64,
    pub deliveries: u64,
    pub receipts_saved: u64,
    /// How many of `deliveries` were in the checkpoint that this incarnation started from.
    pub restored_deliveries: u64,
    /// What this incarnation has sent to ranks, envelopes included.
    pub payload_bytes: u64,
    pub pauses: Pauses,
    pub lateness: Lateness,
    /// How far it is through the receipts that it inherited. It means nothing once the rank has caught up.
    pub replayed_percent: u8,
    pub stopped: Option<Stop>,
    pub wait: Option<Wait>,
    /// Those that it is bound to, if it is.
    pub cpus: Vec<crate::binding::Cpu>,
    /// Why its latest checkpoint could not be restored on another machine.
    pub rooted: Option<String>,
}

/// What a rank is waiting for at this moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub awaited: regrow_protocol::lateness::Awaited,
    /// The rank tells this only of a long wait for other ranks.
    pub blocked: Option<regrow_protocol::rank::Blocked>,
    /// Since it did.
    pub ms: u64,
    pub has_held_sends: bool,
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
}
