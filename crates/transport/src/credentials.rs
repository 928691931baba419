//! Who is speaking, and what for.

use crate::Error;
use regrow_protocol::MachineId;
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use std::fmt;
use std::net::IpAddr;

/// The longest frame that every channel carries. See [`Channel::max_frame`].
pub const MAX_FRAME: usize = (1 << 20) + (4 << 10);

/// A job's secret. Whoever holds it is part of the job.
#[derive(Clone)]
pub struct Key(pub(crate) [u8; 32]);

impl Key {
    pub fn generate() -> Key {
        Key(random())
    }

    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }

    /// Ignores white space around the digits.
    pub fn from_hex(text: &str) -> Result<Key, Error> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| Error::MalformedKey)?;
        Ok(Key(bytes))
    }

    /// A secret for one purpose, so that no two algorithms ever share a key.
    pub(crate) fn derive(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

#[derive(Clone, Debug)]
pub struct Credentials {
    pub key: Key,
    /// Whether to encrypt and authenticate every frame. Both ends must agree.
    pub encrypt: bool,
    /// Whether lanes are encrypted even if those are not.
    pub encrypts_lanes: bool,
    pub me: MachineId,
    /// The address to dial from. `None` leaves it to the routing table.
    pub source: Option<IpAddr>,
    /// The same in all legs of a job, whose keys differ. It is no secret, and only explains a refusal.
    pub job: u64,
}

impl Credentials {
    /// Credentials under a new random identity, as a client or a starting daemon needs.
    pub fn fresh(key: Key, encrypt: bool) -> Credentials {
        let me = MachineId(u64::from_le_bytes(random()).max(1));
        Credentials { key, encrypt, encrypts_lanes: false, me, source: None, job: 0 }
    }
}

/// What a connection is for. Channels have separate connections, so that none queues behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Channel {
    /// Payloads and receipts.
    Data,
    /// Consensus and membership.
    Control,
    /// Checkpoints.
    Bulk,
    /// `regrow status`, `regrow attach` and the like.
    Client,
    /// Made by two daemons for their ranks, which use the socket by themselves after one frame each way.
    Lane,
    /// What it takes to replay a rank alone.
    Bundle,
}

impl Channel {
    pub(crate) const ALL: [Channel; 6] =
        [Channel::Data, Channel::Control, Channel::Bulk, Channel::Client, Channel::Lane, Channel::Bundle];

    /// The longest frame on this channel. A whole roster or status report must fit in one.
    pub const fn max_frame(self) -> usize {
        match self {
            Channel::Data | Channel::Bulk | Channel::Lane | Channel::Bundle => MAX_FRAME,
            Channel::Control | Channel::Client => 32 << 20,
        }
    }
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}
