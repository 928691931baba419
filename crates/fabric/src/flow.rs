//! One end of a pair of tunnels: turns their two streams of bytes into messages, and back.
//!
//! ```text
//! 0       16         24        32     40       48
//! | token | position | arrived | read | probes | bytes ...
//! ```
//!
//! `arrived` and `read` are about the other direction. Nothing is sent that the far tunnel has no room for, so a rank that
//! does not read holds up no other. Messages may pass each other. None is sent twice: a loss ends the tunnels.

use crate::MOST_STUCK_SWEEPS;
use crate::control::Token;
use regrow_shm::lane::{TUNNEL_CAPACITY, TUNNEL_STEP, Tunnel};
use std::collections::BTreeMap;

const TOKEN: usize = size_of::<Token>();
const HEADER: usize = TOKEN + 4 * 8;

pub struct Flow {
    pub tunnel: Tunnel,
    peer_token: Token,
    sent: u64,
    acknowledged: u64,
    /// How far it may send, which is zero until the peer has been heard from.
    limit: u64,
    arrived: u64,
    /// The starts and ends of what has arrived beyond a gap.
    early: BTreeMap<u64, u64>,
    told_read: u64,
    /// A probe asks for a message in return.
    owes_probe: bool,
    owes_answer: bool,
    stuck_sweeps: u32,
}

/// What a message has told the peer.
#[derive(Clone, Copy, Default)]
pub struct Told {
    sent: u64,
    read: u64,
}

/// The token of a message, and the rest.
pub fn split_token(message: &[u8]) -> Option<(Token, &[u8])> {
    message.split_first_chunk().map(|(token, rest)| (Token::from_le_bytes(*token), rest))
}

impl Flow {
    pub fn new(tunnel: Tunnel, peer_token: Token) -> Flow {
        Flow {
            tunnel,
            peer_token,
            sent: 0,
            acknowledged: 0,
            limit: 0,
            arrived: 0,
            early: BTreeMap::new(),
            told_read: 0,
            owes_probe: true,
            owes_answer: false,
            stuck_sweeps: 0,
        }
    }

    /// The end of what may be sent. A rank may have written anything over its position.
    fn sendable(&self) -> u64 {
        self.tunnel.outward().written().min(self.limit).max(self.sent)
    }

    pub fn has_message(&self) -> bool {
        self.sendable() > self.sent
            || self.owes_probe
            || self.owes_answer
            || self.tunnel.inward().read() / TUNNEL_STEP != self.told_read / TUNNEL_STEP
    }

    /// Writes the next message, and gives its length. Nothing changes until [`note_sent`](Self::note_sent).
    pub fn fill(&self, message: &mut [u8]) -> (usize, Told) {
        let (header, room) = message.split_at_mut(HEADER);
        let (len, read) = ((self.sendable() - self.sent).min(room.len() as u64), self.tunnel.inward().read());
        let words = [self.sent, self.arrived, read, self.owes_probe.into()];
        header[..TOKEN].copy_from_slice(&self.peer_token.to_le_bytes());
        header[TOKEN..].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        self.tunnel.outward().copy_out(self.sent, &mut room[..len as usize]);
        (HEADER + len as usize, Told { sent: self.sent + len, read })
    }

    pub fn note_sent(&mut self, told: Told) {
        if told.sent != self.sent {
            self.tunnel.outward().set_read(told.sent);
        }
        (self.sent, self.told_read, self.owes_probe, self.owes_answer) = (told.sent, told.read, false, false);
    }

    /// Takes a message without its token. Says whether the ranks have more to read.
    pub fn handle(&mut self, message: &[u8]) -> bool {
        let before = self.arrived;
        if self.try_handle(message).is_none() {
            self.tunnel.close();
        }
        self.arrived > before
    }

    fn try_handle(&mut self, message: &[u8]) -> Option<()> {
        let (words, bytes) = message.split_at_checked(HEADER - TOKEN)?;
        let [position, arrived, read, probes] = words.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        if read > self.sent || arrived > self.sent {
            return None;
        }
        if self.limit == 0 {
            self.tunnel.note_joined();
        }
        if arrived > self.acknowledged {
            (self.acknowledged, self.stuck_sweeps) = (arrived, 0);
        }
        self.limit = self.limit.max(read + TUNNEL_CAPACITY);
        self.owes_answer |= probes != 0;
        if bytes.is_empty() {
            return Some(());
        }
        let (inward, end) = (self.tunnel.inward(), position.checked_add(bytes.len() as u64)?);
        if position < self.arrived || end > self.told_read.saturating_add(TUNNEL_CAPACITY) {
            return None;
        }
        inward.copy_in(position, bytes);
        if position > self.arrived {
            self.early.insert(position, end);
            return Some(());
        }
        self.arrived = end;
        while let Some(end) = self.early.remove(&self.arrived) {
            self.arrived = end;
        }
        inward.set_written(self.arrived);
        Some(())
    }

    /// Call in each sweep. Finds losses, which a provider need not report.
    pub fn sweep(&mut self) {
        self.owes_probe |= self.limit == 0 || self.acknowledged < self.tunnel.outward().written();
        let is_awaiting_peer = self.limit == 0 || self.acknowledged < self.sendable();
        self.stuck_sweeps = if is_awaiting_peer { self.stuck_sweeps + 1 } else { 0 };
        // A wild store that sets a position back would leave bytes in the tunnel for ever.
        let is_damaged =
            self.tunnel.outward().written() < self.sent || self.tunnel.inward().written() != self.arrived;
        if self.stuck_sweeps > MOST_STUCK_SWEEPS || is_damaged {
            self.tunnel.close();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::IoSlice;

    /// Two flows, and the messages on their way to each.
    struct Pair {
        flows: [Flow; 2],
        flying: [Vec<Vec<u8>>; 2],
    }

    impl Pair {
        fn new() -> Pair {
            Pair {
                flows: [1, 0].map(|peer| Flow::new(Tunnel::create().unwrap().0, peer)),
                flying: [vec![], vec![]],
            }
        }

        fn send(&mut self, from: usize) -> bool {
            let (flow, mut message) = (&mut self.flows[from], vec![0; 16 << 10]);
            flow.has_message() && {
                let (len, told) = flow.fill(&mut message);
                flow.note_sent(told);
                self.flying[1 - from].push(message[TOKEN..len].to_vec());
                true
            }
        }

        fn settle(&mut self) {
            while self.send(0) | self.send(1) {
                for (flow, flying) in self.flows.iter_mut().zip(&mut self.flying) {
                    flying.drain(..).for_each(|message| _ = flow.handle(&message));
                }
            }
        }

        fn sweep_long(&mut self) {
            for _ in 0..=MOST_STUCK_SWEEPS + 1 {
                self.flows.iter_mut().for_each(Flow::sweep);
                self.settle();
            }
        }

        fn write(&self, bytes: &[u8]) -> usize {
            self.flows[0].tunnel.write(&[IoSlice::new(bytes)]).unwrap_or(0)
        }
    }

    #[test]
    fn bytes_arrive_in_order_when_messages_pass_each_other() {
        for seed in 0..20 {
            let (mut rng, mut pair) = (fastrand::Rng::with_seed(seed), Pair::new());
            let (mut sent, mut got) = (vec![0; 1 << 20], vec![0; 1 << 20]);
            let (mut written, mut read) = (0, 0);
            rng.fill(&mut sent);
            for _ in 0..20_000 {
                let (side, len) = (rng.usize(..2), rng.usize(1..40_000));
                match rng.u8(..5) {
                    0 => written += pair.write(&sent[written..sent.len().min(written + 2 * len)]),
                    1 => {
                        read +=
                            pair.flows[1].tunnel.read(&mut got[read..sent.len().min(read + len)]).unwrap_or(0)
                    }
                    2 if !pair.flying[side].is_empty() => {
                        let message = pair.flying[side].swap_remove(len % pair.flying[side].len());
                        pair.flows[side].handle(&message);
                    }
                    _ => _ = pair.send(side),
                }
            }
            assert!(read == sent.len() && got == sent, "seed {seed}: {read} bytes");
        }
    }

    #[test]
    fn the_silent_loss_of_the_last_message_closes_the_tunnel() {
        let mut pair = Pair::new();
        pair.settle();
        pair.write(b"lost");
        pair.send(0);
        pair.flying[1].clear();
        pair.sweep_long();
        assert!(pair.flows[0].tunnel.is_closed());
    }

    #[test]
    fn a_full_tunnel_stays_open_and_goes_on_though_the_news_of_room_is_lost() {
        let (mut pair, mut bytes) = (Pair::new(), vec![7; TUNNEL_CAPACITY as usize]);
        for _ in 0..2 {
            assert_eq!(pair.write(&bytes), bytes.len());
            pair.sweep_long();
        }
        assert_eq!(pair.write(&bytes), 0);
        for _ in 0..2 {
            assert_eq!(pair.flows[1].tunnel.read(&mut bytes), Ok(TUNNEL_CAPACITY as usize));
            assert!(pair.send(1));
            pair.flying[0].clear();
            pair.sweep_long();
        }
    }

    #[test]
    fn a_message_with_impossible_positions_closes_the_tunnel_and_delivers_nothing() {
        for words in [[TUNNEL_CAPACITY, 0, 0, 0], [u64::MAX, 0, 0, 0], [0, 1, 0, 0], [0, 0, u64::MAX, 0]] {
            let [mut flow, _] = Pair::new().flows;
            assert!(!flow.handle(&[words.map(u64::to_le_bytes).as_flattened(), b"bytes"].concat()));
            assert!(flow.tunnel.is_closed(), "{words:?}");
        }
    }
}
