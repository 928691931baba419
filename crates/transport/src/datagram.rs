//! Gossip packets.
//!
//! ```text
//! | nonce: 24 | payload, encrypted under the switch | tag: 16 |
//! ```
//!
//! Every machine uses the same key and keeps no counter, so nonces are random. XChaCha20-Poly1305's
//! are long enough for that. Without encryption the payload is its associated data.
//!
//! The first 8 bytes of a nonce are a mark, without which the receiver's kernel drops the packet. Otherwise a stranger's
//! garbage would crowd gossip out of the socket's queue. Each address has its own mark, since whoever takes a lost
//! machine's port is sent that one.

use crate::Credentials;
use crate::credentials::random;
use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
use std::io;
use std::net::{SocketAddr, UdpSocket};

const NONCE: usize = 24;
const TAG: usize = 16;

/// How many bytes [`protect`] adds.
pub const DATAGRAM_OVERHEAD: usize = NONCE + TAG;

/// Makes a packet that only a holder of the job's key could have made.
pub fn protect(credentials: &Credentials, payload: &[u8]) -> Vec<u8> {
    seal(credentials, random(), payload)
}

/// The same, for a socket at `address` that has been given to [`keep_strangers_out`].
pub fn protect_for(address: SocketAddr, credentials: &Credentials, payload: &[u8]) -> Vec<u8> {
    let mut nonce = random::<NONCE>();
    nonce[..8].copy_from_slice(&mark(address, credentials));
    seal(credentials, nonce, payload)
}

/// Has the kernel drop every packet but those from [`protect_for`].
pub fn keep_strangers_out(socket: &UdpSocket, credentials: &Credentials) -> io::Result<()> {
    crate::socket::require_prefix(socket, mark(socket.local_addr()?, credentials))
}

fn mark(address: SocketAddr, credentials: &Credentials) -> [u8; 8] {
    let purpose = format!("mark for {} {}", address.ip().to_canonical(), address.port());
    *credentials.key.derive(&purpose).first_chunk().expect("a secret is longer")
}

fn seal(credentials: &Credentials, nonce: [u8; NONCE], payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::with_capacity(payload.len() + DATAGRAM_OVERHEAD);
    packet.extend(nonce.iter().chain(payload));
    let (clear, secret) = divide(credentials, &mut packet[NONCE..]);
    let tag = cipher(credentials).encrypt_inout_detached(&nonce.into(), clear, secret.into());
    packet.extend(tag.expect("a datagram is far below the cipher's limit"));
    packet
}

/// The payload of a packet from this job. A recorded packet opens again, as a duplicated one would.
pub fn open(credentials: &Credentials, packet: &[u8]) -> Option<Vec<u8>> {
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
