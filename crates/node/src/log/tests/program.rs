//! A rank. In each step it sends to all, and then waits for all. It checks every byte.
//!
//! That includes itself, so its replay cannot go on while its sends are held.

use regrow_protocol::rank::{Arrival, Capture, LASTING_VERDICT, Port, Report};
use regrow_protocol::{Mark, ORIGIN, Rank};
use regrow_shm::RankEnd;

/// A source that is this far ahead is throttled.
const UNMATCHED: u64 = 16 << 10;

/// What a checkpoint holds: the step, how far each stream has been written, and how much of each has been taken.
pub type State = (u64, Vec<u64>, Vec<Mark>);

pub struct Program {
    pub end: RankEnd,
    pub state: State,
    /// How many more pieces it takes from its inbox.
    pub pieces_left: u64,
    longest: u64,
    throttled: Vec<bool>,
}

/// No byte is zero, so a page that has lost its memory shows.
fn byte(from: Rank, to: Rank, position: u64) -> u8 {
    ((position + position / 251 + u64::from(31 * from + 7 * to)) % 255) as u8 + 1
}

impl Program {
    pub fn new(mut end: RankEnd, state: Option<State>, longest: u64) -> Program {
        let ranks = end.setup().ranks as usize;
        end.report(Report::CaughtUp);
        let state = state.unwrap_or((0, vec![ORIGIN; ranks], vec![Mark::START; ranks]));
        Program { end, state, pieces_left: u64::MAX, longest, throttled: vec![false; ranks] }
    }

    /// Where a stream ends after so many steps.
    fn end_of(&self, from: Rank, to: Rank, steps: u64) -> u64 {
        let len =
            |step: u64| self.longest - (step * 7919 + u64::from(from * 613 + to * 2089)) % (self.longest / 2);
        ORIGIN + (0..steps).map(len).sum::<u64>()
    }

    pub fn run(&mut self, last_step: u64) {
        let (me, ranks) = (self.end.setup().rank, self.end.setup().ranks);
        while self.pieces_left > 0 && self.take(me) {
            self.pieces_left -= 1;
        }
        let step = self.state.0;
        let has_sent =
            step < last_step && (0..ranks).all(|to| self.send(me, to, self.end_of(me, to, step + 1)));
        let mut has_all = has_sent;
        for source in 0..ranks {
            let wanted = self.end_of(source, me, step + u64::from(has_sent));
            let taken = self.state.2[source as usize].position;
            has_all &= taken >= wanted;
            let is_ahead = taken > wanted + UNMATCHED;
            if std::mem::replace(&mut self.throttled[source as usize], is_ahead) != is_ahead {
                self.end.report(if is_ahead { Report::Throttle(source) } else { Report::Unthrottle(source) });
            }
        }
        self.state.0 += u64::from(has_all);
    }

    pub fn capture(&mut self, image_len: u64) {
        let taken =
            (0..).zip(self.state.2.iter().copied()).filter(|&(_, mark)| mark != Mark::START).collect();
        self.end.finish_capture(Capture { taken, unreplayed: 0, deliveries: 0 }, image_len);
    }

    fn take(&mut self, me: Rank) -> bool {
        let is_restarted = self.end.setup().incarnation > 0;
        let check = |Arrival { source, bytes, end, .. }: Arrival| {
            // That is no piece of the stream, and matters only to a rank that follows forecasts.
            if is_restarted && bytes.is_empty() && end == LASTING_VERDICT {
                return;
            }
            let taken = &mut self.state.2[source as usize];
            assert_eq!(taken.after(bytes), end);
            let is_right = (taken.position..).zip(bytes).all(|(at, &it)| it == byte(source, me, at));
            assert!(is_right, "rank {me} got wrong bytes from rank {source} after {}", taken.position);
            *taken = end;
        };
        self.end.take(check).is_some()
    }

    fn send(&mut self, me: Rank, to: Rank, end: u64) -> bool {
        let sent = &mut self.state.1[to as usize];
        while *sent < end {
            // Only a lane would need the digest.
            let appended = self.end.append(to, 4096.min(end - *sent) as usize, |room| {
                room.iter_mut().zip(*sent..).for_each(|(it, at)| *it = byte(me, to, at));
                *sent += room.len() as u64;
                0
            });
            if appended == 0 {
                return false;
            }
        }
        true
    }
}
