//! Stability notices by gossip, as the rival of sending each straight to its sender.
//!
//! What a rank's durable checkpoint covers is a rumour. Every machine that hears it passes it on to a
//! few others, drawn at random, for a number of turns that grows with the logarithm of the job's size.

use super::{Context, Peer, World};
use crate::message::{Message, Rumour};
use crate::{MachineId, Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const TURN: Duration = Duration::from_millis(100);
const FAN_OUT: usize = 3;
const RUMOURS_IN_A_FRAME: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gossip {
    /// When the latest rumour about each rank was started, by its own incarnation's count.
    known: BTreeMap<Rank, (u32, u64)>,
    /// Rumours that are still being passed on, and for how many more turns.
    hot: BTreeMap<Rank, (Rumour, u32)>,
    spoke: Time,
    draws: u64,
}

impl Gossip {
    /// Says whether it is news.
    pub fn hear(&mut self, rumour: &Rumour, cx: &Context<impl World>) -> bool {
        let (known, version) =
            (self.known.entry(rumour.of.rank).or_default(), (rumour.of.incarnation, rumour.serial));
        let is_news = version > *known;
        if is_news {
            *known = version;
            // With three told in each turn, this leaves few machines that nobody tells.
            let turns = 2 + cx.roster.machines.len().max(1).ilog2() / 3;
            self.hot.insert(rumour.of.rank, (rumour.clone(), turns));
        }
        is_news
    }

    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        if self.hot.is_empty() || cx.now < self.spoke + TURN {
            return;
        }
        self.spoke = cx.now;
        let is_other = |id: &MachineId| *id != cx.config.me && !cx.roster.is_lost(*id);
        let mut others: Vec<MachineId> = cx.roster.machines.keys().copied().filter(is_other).collect();
        let rumours: Vec<Rumour> = self.hot.values().map(|(rumour, _)| rumour.clone()).collect();
        for _ in 0..FAN_OUT.min(others.len()) {
            let listener = others.swap_remove(self.draw(cx.config.me) % others.len());
            for some in rumours.chunks(RUMOURS_IN_A_FRAME) {
                cx.world.send(Peer::Machine(listener), &Message::Gossip(some.to_vec()), &[]);
            }
        }
        self.hot.values_mut().for_each(|(_, turns)| *turns -= 1);
        self.hot.retain(|_, (_, turns)| *turns > 0);
    }

    /// The protocol has no randomness of its own, so this hashes a count.
    fn draw(&mut self, me: MachineId) -> usize {
        self.draws += 1;
        let mixed = (me.0 << 32 ^ me.0 >> 32 ^ self.draws).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize
    }
}
