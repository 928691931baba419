//! What is said on [`Channel::Bundle`]. Each [`Ask`] is answered with a length or a reason, and then with so many bytes.

use super::history::Account;
use regrow_job::JobDir;
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Rank};
use regrow_transport::{Channel, Connection, dial};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

/// The bytes of an answer come in pieces of this length.
pub const PIECE: u64 = 1 << 20;
/// A daemon that takes longer to accept a call is paused, or gone.
const CALL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// An encoded [`Account`].
    Account(Rank),
    Checkpoint {
        rank: Rank,
        number: u64,
    },
    /// As much of it as the sender has. It is refused if that lacks its start.
    Stream(Stretch),
    /// An encoded `Option<Found>`.
    FirstNan(Stretch),
    /// Answered only with empty frames, for as long as the daemon waits for bundles to be written.
    Await,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub from: Rank,
    pub to: Rank,
    pub range: Range<u64>,
}

pub type Head = Result<u64, String>;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec accepts every write")
}

pub fn time_left(deadline: Instant) -> io::Result<Duration> {
    deadline
        .checked_duration_since(Instant::now())
        .ok_or_else(|| io::Error::other("the time for bundles is up"))
}

/// The caller's end.
pub struct Call {
    pub machine: MachineId,
    connection: Connection,
    deadline: Instant,
}

impl Call {
    pub fn to(machine: MachineId, roster: &Roster, job: &JobDir, deadline: Instant) -> io::Result<Call> {
        let name = roster.name(machine);
        let known = roster.machines.get(&machine).filter(|it| !it.lost);
        let address = known.ok_or_else(|| io::Error::other(format!("machine {name} is lost")))?.address;
        let connection = dial(address, &job.credentials(), Channel::Bundle, Some(machine), CALL)
            .map_err(|cause| io::Error::other(format!("machine {name} does not answer: {cause}")))?;
        Ok(Call { machine, connection, deadline })
    }

    pub fn send(&mut self, ask: &Ask) -> io::Result<()> {
        self.connection.send(&encode(ask)).map_err(io::Error::other)
    }

    /// The next frame, if it comes within `patience`.
    pub fn receive(&mut self, patience: Duration) -> io::Result<&[u8]> {
        let left = time_left(self.deadline)?;
        self.connection.recv_timeout(patience.min(left)).map_err(io::Error::other)
    }

    pub fn head(&mut self) -> io::Result<u64> {
        let head: Head = postcard::from_bytes(self.receive(Duration::MAX)?).map_err(io::Error::other)?;
        head.map_err(io::Error::other)
    }

    pub fn body(&mut self, len: u64, mut put: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        (0..len.div_ceil(PIECE)).try_for_each(|_| put(self.receive(Duration::MAX)?))
    }

    pub fn ask<T: DeserializeOwned>(&mut self, ask: &Ask) -> io::Result<T> {
        let (len, mut bytes) = (self.send(ask).and_then(|()| self.head())?, Vec::new());
        self.body(len, |piece| {
            bytes.extend_from_slice(piece);
            Ok(())
        })?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }

    pub fn account(&mut self, rank: Rank) -> io::Result<Account> {
        self.ask(&Ask::Account(rank))
    }
}
