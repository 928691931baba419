//! A rank's end of the link to its daemon.

mod capture;
mod handover;
mod lanes;
mod lease;
mod linger;
mod loggers;
mod outbox;
mod port;
#[cfg(all(test, not(loom)))]
mod tests;
mod wait;

use crate::carrying::Carrying;
use crate::displacement::Displacement;
use crate::fd;
use crate::holds::Reasons;
use crate::lane::{IncomingLanes, OutgoingLanes, OwnAdapter};
use crate::layout::{Header, Mapping, Setup, VERSION};
use crate::log_growth::LogGrowth;
use crate::ring::{Reader, Writer};
use crate::runs::{Cutter, Run};
use crate::spin::Spin;
use crate::tally::Adder;
use loggers::LoggerLanes;
use regrow_protocol::lane::Gate;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// What a hold is taken to cost until the daemon has timed one.
const FIRST_HOLD: Duration = Duration::from_micros(50);
/// A correction that is carried holds nothing, but it lengthens the frames of a dozen ranks.
const CARRIED_CORRECTION: Duration = Duration::from_micros(20);

/// Ends the sleep of this process's rank, from another of its threads.
pub fn wake_self() {
    crate::wake_socket::wake_owner(fd::inherited(fd::WAKE));
}

pub struct RankEnd {
    setup: Setup,
    empty_pages: Reader,
    inbox: Reader,
    outbox: Writer,
    cutter: Cutter,
    log_growth: LogGrowth,
    /// One for each destination.
    runs: Vec<Run>,
    /// Whether the last append stopped for want of a page.
    needs_page: bool,
    counters: Adder,
    /// The latest count of forecasts that the daemon has been told of.
    forecasts: u64,
    forecasts_written: u64,
    /// Whether the forecast that is about to be reported need not wake the daemon.
    can_forecast_wait: bool,
    /// Whether the daemon has something to hear that should not wait for its next tick.
    is_urgent: bool,
    /// How many records have been written since it was last woken for that reason.
    unhurried: u32,
    gate: Gate,
    carrying: Carrying,
    /// Whether the latest send that followed an observation was spared a hold.
    has_carried: bool,
    spin: Spin,
    displacement: Displacement,
    reasons: Reasons,
    /// How many polls have missed since it last sent, waited or found something.
    vain_polls: u32,
    is_wait_described: bool,
    sending: OutgoingLanes,
    receiving: IncomingLanes,
    loggers: LoggerLanes,
    /// It goes after the queue pairs of the lanes.
    adapter: OwnAdapter,
    lane_changes: u32,
    releases: u32,
    is_away: bool,
    /// How long it may still wait with nothing to do, for the long messages of this call.
    may_linger: Duration,
    /// Whether room has been made in the inbox, which the daemon may be waiting for.
    has_taken: bool,
    /// Whether a receipt has been made since an effect was last permitted.
    has_unsaved: bool,
    /// Whether the daemon has been told when the receipts since it was last woken were written.
    has_stamped: bool,
    /// Whether its latest stamp had a time.
    is_stamping: bool,
    captures: u32,
    scratch: Vec<u8>,
    /// Room for a receipt.
    encoded: Vec<u8>,
    is_muted: bool,
    mapping: Mapping,
}

impl RankEnd {
    /// Opens the link that this process inherited. `None` if no daemon started it.
    pub fn open() -> io::Result<Option<RankEnd>> {
        let name = rustix::fs::readlink(format!("/proc/self/fd/{}", fd::LINK), Vec::new());
        if !name.is_ok_and(|name| name.as_bytes().starts_with(b"/memfd:regrow-link")) {
            return Ok(None);
        }
        RankEnd::of(fd::inherited(fd::LINK)).map(Some)
    }

    /// Opens the link that is in this file.
    pub fn of(link: BorrowedFd) -> io::Result<RankEnd> {
        let mapping = Mapping::new(link)?;
        if mapping.header().version != VERSION {
            return Err(io::Error::other("the library and the daemon are from different versions of Regrow"));
        }
        let setup: Setup = postcard::from_bytes(&mapping.header().setup).map_err(io::Error::other)?;
        Ok(RankEnd::new(mapping, Carrying::open(link, &setup)?, setup))
    }

    pub(crate) fn new(mapping: Mapping, carrying: Carrying, setup: Setup) -> RankEnd {
        // SAFETY: the mapping is kept beside the rings, and one process at a time is the rank.
        let [empty_pages, inbox, outbox] = unsafe { mapping.rings() };
        RankEnd {
            empty_pages: empty_pages.reader(),
            inbox: inbox.reader(),
            outbox: outbox.writer(),
            cutter: Cutter::new(setup.page_size),
            log_growth: LogGrowth::default(),
            runs: vec![Run::default(); setup.ranks as usize],
            needs_page: false,
            counters: Adder::default(),
            forecasts: 0,
            forecasts_written: 0,
            can_forecast_wait: false,
            is_urgent: false,
            unhurried: 0,
            gate: Gate::new(setup.incarnation),
            carrying,
            has_carried: false,
            spin: Spin::default(),
            displacement: Displacement::default(),
            reasons: Reasons::new(),
            vain_polls: 0,
            is_wait_described: false,
            sending: OutgoingLanes::new(setup.ranks, setup.page_size),
            receiving: IncomingLanes::new(setup.ranks),
            loggers: LoggerLanes::default(),
            adapter: OwnAdapter::default(),
            lane_changes: 0,
            releases: 0,
            is_away: false,
            may_linger: Duration::ZERO,
            has_taken: false,
            has_unsaved: setup.incarnation > 0,
            has_stamped: false,
            is_stamping: false,
            captures: 0,
            scratch: Vec::with_capacity(256),
            encoded: Vec::new(),
            is_muted: false,
            setup,
            mapping,
        }
    }

    /// Drops a link that was captured in a checkpoint. Its mapping did not come back, and its
    /// address may belong to something else by now.
    pub fn discard_after_restore(self) {
        self.adapter.discard_after_restore();
        self.sending.discard_after_restore();
        self.receiving.discard_after_restore();
        self.carrying.discard_after_restore();
        self.loggers.discard_after_restore();
        std::mem::forget(self.mapping);
    }

    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// What it usually costs that a choice needs a receipt. None does with protection off.
    pub fn cost_of_correction(&self) -> Duration {
        if self.has_carried {
            return CARRIED_CORRECTION;
        }
        let cost = Duration::from_micros(self.header().from_daemon.cost_of_hold.load(Relaxed).into());
        if self.setup.protected { cost.max(FIRST_HOLD) } else { Duration::ZERO }
    }

    #[inline]
    pub fn note_progress(&self, progress: u64) {
        self.header().from_rank.progress.store(progress, Relaxed);
    }

    #[inline]
    pub fn note_pass(&self, pass: u64) {
        self.header().from_rank.pass.store(pass, std::sync::atomic::Ordering::Release);
    }

    #[inline]
    pub fn note_written(&self, digest: u64) {
        self.header().from_rank.wrote.store(digest, Relaxed);
    }

    pub fn note_replay(&self, left: u64) {
        self.header().from_rank.left_to_replay.store(left, Relaxed);
    }

    #[inline]
    fn header(&self) -> &Header {
        self.mapping.header()
    }
}
