//! Moves the bytes of [carrying](regrow_protocol::carry) between a rank's table, its lanes and its ring.

pub mod marks;
pub mod reader;
pub mod ring;
mod summary;

use crate::layout::Setup;
use marks::SharedMarks;
use regrow_protocol::IncarnationId;
use regrow_protocol::carry::{Carrier, Due};
use regrow_protocol::lane::{Asks, Clearance, Gate};
use regrow_protocol::rank::Report;
use ring::{KeptRing, Refusal};
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;
use summary::Summaries;

/// Away from the program's own mappings, and from the lanes.
const ASIDE: usize = 0x22ff << 32;

/// The rank's side.
pub struct Carrying {
    pub carrier: Carrier,
    /// Whether a frame has found the ring full, which the daemon has yet to hear.
    pub is_full: bool,
    /// Whether bytes have been left to the daemon for want of a frame, and it has yet to be woken for them.
    pub has_given_up: bool,
    /// They come with the rank's first outgoing lane.
    pub marks: Option<SharedMarks>,
    ring: KeptRing,
    summaries: Summaries,
}

impl Carrying {
    pub fn open(link: BorrowedFd, setup: &Setup) -> io::Result<Carrying> {
        let own = IncarnationId { rank: setup.rank, incarnation: setup.incarnation };
        Ok(Carrying {
            carrier: Carrier::new(own, setup.ranks, setup.carrying),
            is_full: false,
            has_given_up: false,
            marks: None,
            ring: setup.map_ring(link, ASIDE)?,
            summaries: Summaries::default(),
        })
    }

    /// Its mappings did not come back.
    pub fn discard_after_restore(self) {
        std::mem::forget((self.ring, self.marks));
    }

    /// Goes on from the receipts that any other process has made.
    pub fn take_over(&mut self) {
        self.carrier.skip_to(self.ring.header().from_rank.made.load(Relaxed));
    }

    #[inline]
    pub fn note_report(&mut self, report: &Report) {
        if let Report::Receipt(_) | Report::Carried(_) = report {
            self.add_own(|carrier| carrier.note_report(report));
        }
    }

    #[inline]
    pub fn note_encoded(&mut self, receipt: &[u8], is_observation: bool) {
        self.add_own(|carrier| carrier.note_encoded(receipt, is_observation));
    }

    #[inline]
    fn add_own(&mut self, add: impl FnOnce(&mut Carrier)) {
        self.follow();
        add(&mut self.carrier);
        self.ring.header().from_rank.made.store(self.carrier.made(), Relaxed);
    }

    /// Whether the rank has anything in its ring that it does not know to be safe.
    pub fn has_unsafe(&mut self) -> bool {
        self.follow();
        self.carrier.unsafe_from() < self.ring.end()
    }

    /// The frame for a stream with this cursor, and the cursor that follows it. `None` if the daemon has to take over.
    #[inline]
    pub fn frame_or_give_up(&mut self, cursor: u64, due: Due) -> Option<(&[u8], u64)> {
        let next = self.share(due).map(|()| self.carrier.cursor());
        if let Some(marks) = self.marks.as_ref().filter(|_| next.is_some() && self.carrier.is_flooded()) {
            self.carrier.share_marks(|origin, safe| marks.exchange(origin, safe));
        }
        let frame = next.and_then(|_| self.carrier.frame(cursor)).zip(next);
        self.has_given_up |= frame.is_none();
        frame
    }

    #[inline]
    fn share(&mut self, due: Due) -> Option<()> {
        self.follow();
        let own = self.carrier.stage_own(due)?;
        if !own.is_empty() {
            let record = self.ring.push(own, || true).ok()?;
            self.carrier.keep_own(record);
            self.ring.header().from_rank.shared.store(self.carrier.shared(), Release);
        }
        Some(())
    }

    /// Makes an [ask](Asks::ask), at `now`.
    pub fn ask(
        &mut self,
        asks: &mut Asks<Duration>,
        gate: &Gate,
        by_daemon: Clearance,
        now: Duration,
    ) -> Option<(u64, &[u8])> {
        gate.askable(by_daemon).and_then(|_| self.share(Due::All))?;
        asks.ask(gate, &mut self.carrier, by_daemon, |_| unreachable!("all have been shared"), now)
    }

    /// [Settles](Asks::settle) the oldest ask.
    pub fn settle(&mut self, asks: &mut Asks<Duration>, gate: &mut Gate) -> Option<Duration> {
        let asked = asks.settle(gate, &mut self.carrier)?;
        self.ring.header().from_rank.safe.store(self.carrier.unsafe_from(), Release);
        Some(asked)
    }

    /// Keeps what is new in a frame, and says whether its stream may go on.
    #[inline]
    pub fn keep(&mut self, frame: &[u8], is_open: impl Fn() -> bool) -> bool {
        self.follow();
        if self.ring.header().from_daemon.spans_racks.load(Relaxed) != 0 {
            self.carrier.span_racks();
        }
        let Some(Ok(news)) = is_open().then(|| self.carrier.stage(frame)) else { return false };
        if !news.is_empty() {
            let pushed = self.ring.push(news, is_open);
            self.is_full |= pushed == Err(Refusal::Full);
            let Ok(record) = pushed else { return false };
            self.carrier.keep(frame, record.clone());
            self.summaries.note_record(record.end, &mut self.carrier, &self.ring);
        }
        self.ring.header().from_rank.safe.store(self.carrier.unsafe_from(), Release);
        true
    }

    #[inline]
    fn follow(&mut self) {
        self.carrier.follow(self.ring.header().from_daemon.safe());
    }
}
