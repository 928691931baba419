//! The straight way from the log into a ring or a window, for a short message.
//!
//! It is taken only if nothing has to be decided: the piece is cleared, it is the stream's next, and there is credit for it.
//! Otherwise the piece joins its backlog like any other.

use super::{Cargo, OutgoingLanes};
use crate::lane::frame::{Frame, count_carried};
use crate::lane::memory::cost;
use crate::lane::window::Writer;
use crate::lane::wire::StraightWay;
use regrow_protocol::Rank;
use regrow_protocol::carry::Due;
use std::ops::Range;
use std::sync::atomic::Ordering::Acquire;

impl OutgoingLanes {
    /// Takes the place of [`append`](Self::append) for bytes that are cleared, if it returns true.
    /// The daemon must not have heard of them yet, so that their page cannot lose its memory.
    #[inline]
    pub fn ship_at_once(&mut self, to: Rank, log: Range<usize>, digest: u32, cargo: &mut Cargo) -> bool {
        let Some((lane, stream)) = self.routes[to as usize] else { return false };
        let lane = &mut self.lanes[usize::from(lane)];
        let Some(way) = lane.wire.straight_way() else { return false };
        let (stream, memory) = (&mut lane.streams[usize::from(stream)], &lane.memory);
        let (outlet, position) = (memory.outlet(stream.index), stream.origin + self.appended[to as usize]);
        if outlet.next() != Some(position) {
            return false;
        }
        if stream.is_short_of_credit() {
            let StraightWay::Rings(_) = way else { return false };
            stream.credit = memory.stream(stream.index).credit().load(Acquire);
        }
        let due = Due::Cleared(cargo.cleared);
        let Some((carried, cursor)) = cargo.carrying.frame_or_give_up(stream.cursor, due) else {
            return false;
        };
        if matches!(way, StraightWay::Window(..)) && !Writer::shares_turn(carried) {
            return false;
        }
        let bytes = cargo.log.written(log);
        let cost = cost(bytes.len()) + if carried.is_empty() { 0 } else { cost(carried.len()) };
        if !stream.can_afford(cost) || !outlet.claim(position, bytes.len() as u64) {
            return false;
        }
        if !carried.is_empty() {
            stream.cursor = cursor;
            count_carried(&mut stream.carried);
        }
        stream.spent += cost;
        self.appended[to as usize] += bytes.len() as u64;
        let piece =
            Frame { stream: stream.index, position, carried: stream.carried, digest: Some(digest), bytes };
        let posted = match way {
            StraightWay::Rings(rings) => rings.post_piece(carried, piece, memory),
            StraightWay::Window(window, socket) => window.post_piece(carried, piece, (socket, memory)),
        };
        match posted {
            Ok(()) => outlet.note_shipped(),
            Err(_) => lane.give_up(),
        }
        true
    }
}
