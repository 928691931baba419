//! Gossip packets.
//!
//! ```text
//! | mark: 8 | sender: 8 | stamp: 8 | receiver: 8 | kind: 8 | payload | tag: 16 |
//! |             nonce              |            encrypted            |
//! ```
//!
//! Every machine uses the same key, with XChaCha20-Poly1305. Under `--no-encrypt` what would be encrypted is its associated data.
//!
//! **No packet is taken twice.** It names the daemon that it is for, whose id is drawn anew at each start, and that daemon remembers
//! each sender's latest stamps. A stamp is a time on the sender's own steady clock, and is compared with no other clock.
//!
//! A machine that is not in the job yet knows only addresses. A daemon that gets such a packet without its own id in it sends
//! it back. The sender learns the id from that and tries again, but only if it made the packet a moment ago.
//!
//! The first 8 bytes of a nonce are a mark, without which the receiver's kernel drops the packet. Otherwise a stranger's
//! garbage would crowd gossip out of the socket's queue. Each address has its own mark, since whoever takes a lost
//! machine's port is sent that one.

use crate::Credentials;
use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
use regrow_protocol::MachineId;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Instant;

const NONCE: usize = 24;
const HEADER: usize = 16;
const TAG: usize = 16;

/// How many bytes [`Datagrams::protect`] adds.
pub const DATAGRAM_OVERHEAD: usize = NONCE + HEADER + TAG;

/// In nanoseconds. A packet that is overtaken by one which is this much younger counts as lost.
const LONGEST_DELAY: u64 = 5_000_000_000;

/// The kinds of packet. One that has been sent back has its first stamp instead, which is greater.
const FOR_ONE_DAEMON: u64 = 0;
const FOR_ANY_DAEMON: u64 = 1;

/// One daemon's end of all its gossip.
pub struct Datagrams {
    credentials: Credentials,
    began: Instant,
    latest_stamp: u64,
    /// For each sender, its stamps within [`LONGEST_DELAY`] of the latest.
    seen: HashMap<u64, BTreeSet<u64>>,
    /// Who last sent a packet back from each address.
    listeners: HashMap<SocketAddr, u64>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Opened {
    Payload(Vec<u8>),
    /// A packet to send to where this one came from.
    Reply(Vec<u8>),
}

impl Datagrams {
    /// There must be only one for each identity.
    pub fn new(credentials: Credentials) -> Datagrams {
        let (seen, listeners) = Default::default();
        Datagrams { credentials, began: Instant::now(), latest_stamp: FOR_ANY_DAEMON, seen, listeners }
    }

    /// Makes a packet that only a holder of the job's key could have made. With no `to`, it is for whichever daemon is at `address`.
    pub fn protect(&mut self, to: Option<MachineId>, address: SocketAddr, payload: &[u8]) -> Vec<u8> {
        let header = match to {
            Some(to) => [to.0, FOR_ONE_DAEMON],
            None => [self.listeners.get(&address).copied().unwrap_or(0), FOR_ANY_DAEMON],
        };
        self.make(address, header, payload)
    }

    /// `None` unless the packet is from this job, for this daemon, and new.
    pub fn open(&mut self, source: SocketAddr, packet: &[u8]) -> Option<Opened> {
        let contents = unseal(&self.credentials, packet)?;
        let ([_, sender, stamp], [receiver, kind]) = (words(packet)?, words(&contents)?);
        let (payload, is_for_me) = (&contents[HEADER..], receiver == self.credentials.me.0);
        match kind {
            _ if !self.is_new(sender, stamp) => None,
            FOR_ANY_DAEMON if !is_for_me => Some(Opened::Reply(self.make(source, [sender, stamp], payload))),
            _ if !is_for_me => None,
            FOR_ONE_DAEMON | FOR_ANY_DAEMON => Some(Opened::Payload(payload.into())),
            first_stamp => (self.now().saturating_sub(first_stamp) <= LONGEST_DELAY).then(|| {
                self.listeners.insert(source, sender);
                Opened::Reply(self.make(source, [sender, FOR_ONE_DAEMON], payload))
            }),
        }
    }

    fn now(&self) -> u64 {
        self.began.elapsed().as_nanos() as u64
    }

    fn is_new(&mut self, sender: u64, stamp: u64) -> bool {
        let seen = self.seen.entry(sender).or_default();
        let is_new = seen.insert(stamp);
        let oldest = seen.last().map_or(0, |latest| latest.saturating_sub(LONGEST_DELAY));
        *seen = seen.split_off(&oldest);
        is_new && stamp >= oldest
    }

    fn make(&mut self, address: SocketAddr, header: [u64; 2], payload: &[u8]) -> Vec<u8> {
        self.latest_stamp = self.now().max(self.latest_stamp + 1);
        let [sender, stamp] = [self.credentials.me.0, self.latest_stamp].map(u64::to_le_bytes);
        let nonce = [mark(address, &self.credentials), sender, stamp];
        let contents = [header.map(u64::to_le_bytes).as_flattened(), payload].concat();
        seal(&self.credentials, nonce.as_flattened().try_into().expect("it has three words"), &contents)
    }
}

fn words<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes))
}

/// Has the kernel drop every packet but those that this job has made for this socket.
pub fn keep_strangers_out(socket: &UdpSocket, credentials: &Credentials) -> io::Result<()> {
    crate::socket::require_prefix(socket, mark(socket.local_addr()?, credentials))
}

fn mark(address: SocketAddr, credentials: &Credentials) -> [u8; 8] {
    let purpose = format!("mark for {} {}", address.ip().to_canonical(), address.port());
    *credentials.key.derive(&purpose).first_chunk().expect("a secret is longer")
}

fn seal(credentials: &Credentials, nonce: [u8; NONCE], payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::with_capacity(NONCE + payload.len() + TAG);
    packet.extend(nonce.iter().chain(payload));
    let (clear, secret) = divide(credentials, &mut packet[NONCE..]);
    let tag = cipher(credentials).encrypt_inout_detached(&nonce.into(), clear, secret.into());
    packet.extend(tag.expect("a datagram is far below the cipher's limit"));
    packet
}

fn unseal(credentials: &Credentials, packet: &[u8]) -> Option<Vec<u8>> {
    let (nonce, rest) = packet.split_first_chunk::<NONCE>()?;
    let (payload, tag) = rest.split_last_chunk::<TAG>()?;
    let mut payload = payload.to_vec();
    let (clear, secret) = divide(credentials, &mut payload);
    cipher(credentials).decrypt_inout_detached(nonce.into(), clear, secret.into(), tag.into()).ok()?;
    Some(payload)
}

fn divide<'a>(credentials: &Credentials, payload: &'a mut [u8]) -> (&'a mut [u8], &'a mut [u8]) {
    payload.split_at_mut(if credentials.encrypt { 0 } else { payload.len() })
}

fn cipher(credentials: &Credentials) -> XChaCha20Poly1305 {
    let purpose = if credentials.encrypt { "secret datagram" } else { "clear datagram" };
    XChaCha20Poly1305::new(&credentials.key.derive(purpose).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;
    use std::time::Duration;

    #[test]
    fn an_old_packet_is_ignored_though_its_stamp_is_forgotten_or_its_receiver_is_new() {
        let (key, address) = (Key::generate(), "127.0.0.1:1".parse().unwrap());
        let [mut sender, mut receiver, mut successor] =
            [(); 3].map(|()| Datagrams::new(Credentials::fresh(key.clone(), true)));
        let to = Some(receiver.credentials.me);
        let [old, hello] = [to, None].map(|to| sender.protect(to, address, b"old"));
        sender.began -= Duration::from_nanos(2 * LONGEST_DELAY);
        for packet in [&old, &sender.protect(to, address, b"new")] {
            assert!(receiver.open(address, packet).is_some());
        }
        assert_eq!(receiver.seen[&sender.credentials.me.0].len(), 1);
        assert_eq!(receiver.open(address, &old), None);

        let Some(Opened::Reply(back)) = successor.open(address, &hello) else {
            panic!("it was not sent back")
        };
        assert_eq!(sender.open(address, &back), None);
    }
}
