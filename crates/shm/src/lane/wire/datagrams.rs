//! Decides which writes of a lane go as UDP datagrams, which cost the two kernels half of what TCP does and need no packet in return.
//!
//! Datagrams carry the same [records](crate::lane::records) as the lane's connection, in one order with them. The receiver drops
//! whatever is not next, and confirms with its credit how far it has read. The sender keeps what is unconfirmed. At the first doubt it
//! *falls back*: it writes all of that again on the connection, and goes on there. So TCP makes every repair and meets all congestion.
//! Most doubts are only pauses. The next confirmation shows whether a datagram was really lost, and then no more are sent for a long time.
//!
//! A sender that has left MPI repairs nothing. The daemons then do, as for any lost frame. See journal/datagrams.md.

use crate::lane::MOST_STREAMS;
use crate::lane::frame::Frame;
use crate::lane::grant::Socket;
use rustix::net::SendFlags;
use std::ops::Range;
use std::time::Duration;

/// What unconfirmed writes may [cost](cost) together. That much fits in the buffer of a socket under the kernel's default limit.
pub const WINDOW: u64 = 192 << 10;
/// A longer write gains little, and is a burst that TCP should pace.
const LONGEST_WRITE: usize = 16 << 10;
/// A rank that has written nothing for this long may be waiting because of a loss. TCP would wait at least as long to find out.
pub const PATIENCE: Duration = Duration::from_millis(2);
/// So many short writes must follow each other quickly before a run begins. By then the connection is empty.
const LEAST_WAIT: u32 = 32;
/// A run of fewer writes saves less than its end costs. The wait then doubles, up to the second figure.
const SHORT_RUN: u32 = 8;
const WAIT_AFTER_SHORT_RUNS: u32 = 1 << 10;
/// A loss holds the whole job up, and TCP may be spared it, as when packets only overtake each other.
/// So the wait grows fourfold with each, and is halved only by so many datagrams with no loss.
const WAIT_AFTER_LOSS: Range<u32> = 1 << 10..1 << 26;
const REDEEMING: u32 = 1 << 20;

/// What a write of this length takes of the window. The kernel charges much for each packet, however short.
pub const fn cost(len: usize) -> u64 {
    len as u64 + (2 << 10)
}

/// What the receivers say with their credit.
#[derive(Clone, Copy, Default)]
pub struct Confirmation {
    /// How far records have been taken, by either way.
    pub taken: u64,
    /// How many bytes of records have come as datagrams, and were next or had been taken.
    pub arrived: u64,
    pub do_all_read: bool,
}

impl Confirmation {
    /// The frame's stream, which no lane has.
    pub const STREAM: usize = MOST_STREAMS;

    pub fn frame(self, room: &mut [u8; 8]) -> Frame<'_> {
        *room = self.arrived.to_le_bytes();
        Frame { carried: self.do_all_read.into(), ..Frame::new(Self::STREAM, self.taken, room) }
    }

    pub fn in_frame(frame: &Frame) -> Option<Confirmation> {
        let arrived =
            u64::from_le_bytes(frame.bytes.try_into().ok().filter(|_| frame.stream == Self::STREAM)?);
        Some(Confirmation { taken: frame.position, arrived, do_all_read: frame.carried == 1 })
    }
}

/// Chooses the way of each write.
pub struct Runs {
    /// How many more writes must take the connection, and how many will after the next short run, and the next loss.
    wait: u32,
    wait_after_short_run: u32,
    wait_after_loss: u32,
    /// How many datagrams the present run has had, and how many count towards redeeming a loss.
    run: u32,
    clean: u32,
    /// The bytes of all datagrams, less those that are known to be lost.
    expected: u64,
    /// The position at which the last run ended, until it is known whether that lost anything.
    unjudged: Option<u64>,
    last_write: Duration,
}

impl Runs {
    pub fn new() -> Runs {
        Runs {
            wait: LEAST_WAIT,
            wait_after_short_run: LEAST_WAIT,
            wait_after_loss: WAIT_AFTER_LOSS.start,
            run: 0,
            clean: 0,
            expected: 0,
            unjudged: None,
            last_write: Duration::ZERO,
        }
    }

    /// Call for each write. If it should be a datagram, follow with [`note_sent`](Self::note_sent), and otherwise [`end`](Self::end) the run.
    pub fn admits(&mut self, len: usize, now: Duration) -> bool {
        let is_fit = len <= LONGEST_WRITE && !self.is_overdue(now);
        self.last_write = now;
        self.wait = if is_fit { self.wait.saturating_sub(1) } else { self.wait.max(LEAST_WAIT) };
        self.wait == 0 && self.unjudged.is_none()
    }

    pub fn note_sent(&mut self, len: usize) {
        (self.run, self.clean) = (self.run.saturating_add(1), self.clean.saturating_add(1));
        self.expected += len as u64;
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now.saturating_sub(self.last_write) >= PATIENCE
    }

    /// No datagram went beyond this position.
    pub fn end(&mut self, position: u64) {
        if self.wait > 0 && self.run == 0 || self.unjudged.is_some() {
            return;
        }
        let is_short = std::mem::take(&mut self.run) < SHORT_RUN;
        self.wait_after_short_run =
            if is_short { WAIT_AFTER_SHORT_RUNS.min(2 * self.wait_after_short_run) } else { LEAST_WAIT };
        (self.wait, self.unjudged) = (self.wait_after_short_run, Some(position));
    }

    /// Whether only a [verdict](Self::judge) is lacking for the next run.
    pub fn awaits_verdict(&self) -> bool {
        self.wait == 0 && self.unjudged.is_some()
    }

    pub fn judge(&mut self, latest: Confirmation) {
        if self.unjudged.take_if(|end| latest.taken >= *end).is_none() {
            self.wait = LEAST_WAIT / 4;
        } else if std::mem::replace(&mut self.expected, latest.arrived) > latest.arrived {
            let halvings = std::mem::take(&mut self.clean) / REDEEMING;
            self.wait = WAIT_AFTER_LOSS.start.max(self.wait_after_loss.unbounded_shr(halvings));
            self.wait_after_loss = WAIT_AFTER_LOSS.end.min(4 * self.wait);
        }
    }
}

/// The kernel cuts it into packets that fit the path. Says whether it has left.
pub fn send(socket: &Socket, records: &[u8]) -> bool {
    rustix::net::send(socket, records, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Ok(records.len())
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    /// Makes a million writes, each of a length and after so many microseconds. Every `nth` datagram is lost, which ends its run.
    /// Gives how many were datagrams, and how many were lost.
    fn datagrams(write: impl Fn(u64) -> (usize, u64), nth: u32) -> (u32, u32) {
        let (mut runs, mut now, mut count, mut arrived) = (Runs::new(), Duration::ZERO, 0, 0);
        for (number, (len, gap)) in (0..1_000_000).map(|number| (number, write(number))) {
            now += Duration::from_micros(gap);
            if runs.admits(len, now) {
                runs.note_sent(len);
                count += 1;
                if count % nth != 0 {
                    arrived += len as u64;
                    continue;
                }
            }
            runs.end(number);
            if runs.awaits_verdict() {
                runs.judge(Confirmation { taken: number, arrived, do_all_read: true });
            }
        }
        (count, count / nth)
    }

    #[test]
    fn only_short_writes_that_follow_each_other_quickly_are_datagrams() {
        assert!(datagrams(|_| (3000, 200), u32::MAX).0 > 999_900);
        assert_eq!(datagrams(|_| (3000, 5000), u32::MAX).0, 0);
        assert_eq!(datagrams(|write| (if write % 20 == 0 { 100_000 } else { 3000 }, 200), u32::MAX).0, 0);
    }

    #[test]
    fn pauses_that_are_no_loss_put_datagrams_off_only_briefly() {
        assert!(datagrams(|write| (3000, if write % 200 == 0 { 5000 } else { 200 }), u32::MAX).0 > 800_000);
    }

    #[test]
    fn a_network_that_forbids_or_loses_datagrams_is_seldom_tried() {
        for nth in [1, 100, 10_000] {
            assert!((1..=6).contains(&datagrams(|_| (3000, 200), nth).1));
        }
    }
}
