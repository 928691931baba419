//! The daemon's end of the link to one rank.

use crate::holds::{Counts, Moment};
use crate::lane::{Grant, LaneMemory, MOST_STREAMS};
use crate::layout::{Header, INBOX, Mapping, SMALL_PAGE, Setup, VERSION};
use crate::receipt_ring::{self, Total};
use crate::record::{Record, Span, delivery_in, piece_label};
use crate::ring::{Corrupt, Reader, Writer};
use crate::tally::{Counted, Follower};
use crate::{Address, RingReader};
use regrow_protocol::lane::Clearance;
use regrow_protocol::lateness::Awaited;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Deliveries;
use regrow_protocol::{Mark, Rank};
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

pub struct DaemonEnd {
    pub ring: RingReader,
    empty_pages: Writer,
    inbox: Writer,
    outbox: Reader,
    counters: Follower,
    receipts: Total,
    /// Whether anything has been published that the rank may be waiting for.
    has_news: bool,
    pages: Pages,
    /// The link's file, open only for reading, and the lane whose receivers have that.
    readable: File,
    borrowers: Weak<LaneMemory>,
    /// The rank's count of its uses of files, when it was isolated.
    isolated_at: Option<u64>,
    /// The rank's count of urgent news, at the last look.
    urgent: u32,
    grants: OwnedFd,
    wake: OwnedFd,
    address: Address,
}

/// What the rank inherits as [`fd::LINK`](crate::fd::LINK), [`GRANTS`](crate::fd::GRANTS) and [`WAKE`](crate::fd::WAKE).
pub struct RankFiles {
    pub link: File,
    pub grants: OwnedFd,
    pub wake: OwnedFd,
}

/// Reads the sender log, from any thread.
#[derive(Clone)]
pub struct Pages {
    mapping: Arc<Mapping>,
    size: u32,
}

impl Pages {
    pub fn staging_gate(&self) -> &crate::StagingGate {
        &self.mapping.header().from_daemon.staging_gate
    }

    /// The caller must know that the rank has finished writing these bytes, and has not been given
    /// their page again. Otherwise they are garbage, though nothing worse happens.
    pub fn bytes(&self, span: Span) -> &[u8] {
        let offset = span.page as usize * self.size as usize + span.offset as usize;
        // SAFETY: `log` checks the bounds, and any bytes are valid.
        unsafe { std::slice::from_raw_parts(self.mapping.log(offset, span.len as usize), span.len as usize) }
    }
}

impl DaemonEnd {
    pub fn create(setup: &Setup) -> io::Result<(DaemonEnd, RankFiles)> {
        let file = File::from(crate::layout::shared_file("regrow-link", setup.file_size())?);
        let mut encoded = [0; 512];
        postcard::to_slice(setup, &mut encoded).map_err(io::Error::other)?;
        file.write_all_at(&VERSION.to_le_bytes(), std::mem::offset_of!(Header, version) as u64)?;
        file.write_all_at(&encoded, std::mem::offset_of!(Header, setup) as u64)?;

        let mapping = Arc::new(Mapping::among_others(file.as_fd(), setup.log_end() as usize)?);
        // SAFETY: the mapping is new, and is kept beside the rings.
        let [empty_pages, inbox, outbox] = unsafe { mapping.rings() };
        let (grants, ranks_grants) =
            rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let wake = crate::wake_socket::create()?;
        let end = DaemonEnd {
            ring: RingReader::open(file.as_fd(), setup)?,
            readable: File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?,
            borrowers: Weak::new(),
            urgent: 0,
            grants,
            address: Address::of(wake.as_fd())?,
            wake: wake.try_clone()?,
            empty_pages: empty_pages.writer(),
            inbox: inbox.writer(),
            outbox: outbox.reader(),
            counters: Follower::new(),
            receipts: Total::default(),
            has_news: false,
            isolated_at: None,
            pages: Pages { mapping, size: setup.page_size },
        };
        Ok((end, RankFiles { link: file, grants: ranks_grants, wake }))
    }

    pub fn pages(&self) -> Pages {
        self.pages.clone()
    }

    /// Says whether the rank has said anything. `next_record` gives what it had said by now.
    pub fn look(&mut self) -> bool {
        self.counters.read(&self.pages.mapping.header().counters) | self.outbox.refresh()
    }

    /// Whether the rank has news that should not wait, since [`note_urgent_news`](Self::note_urgent_news).
    pub fn has_urgent_news(&self) -> bool {
        self.header().from_rank.urgent.load(Acquire) != self.urgent
    }

    /// Call before a look. Says whether there was any.
    pub fn note_urgent_news(&mut self) -> bool {
        let urgent = self.header().from_rank.urgent.load(Acquire);
        std::mem::replace(&mut self.urgent, urgent) != urgent
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    /// `files` are the lane's memory, and its socket if it has one.
    pub fn grant(&mut self, grant: &Grant, files: &[BorrowedFd]) -> io::Result<()> {
        crate::lane::send_grant(self.grants.as_fd(), grant, files).map(|()| self.announce_lanes())
    }

    /// Gives the file from which the receivers on the rank's lane within this machine read long pieces. Any earlier such
    /// lane must have been retired.
    pub fn lend_log(&mut self, lane: &Arc<LaneMemory>) -> io::Result<File> {
        self.borrowers = Arc::downgrade(lane);
        self.readable.try_clone()
    }

    /// Makes the rank look for lanes that have been granted or retired.
    pub fn announce_lanes(&mut self) {
        self.header().from_daemon.lane_changes.fetch_add(1, Release);
        self.has_news = true;
    }

    pub fn clear(&self, cleared: Clearance) {
        let [holds, forecasts] = &self.header().from_daemon.cleared;
        holds.store(cleared.holds, Release);
        forecasts.store(cleared.forecasts, Release);
    }

    /// The rank need not wake the daemon for the first `len` bytes that it writes to `to`, but for the last of them.
    pub fn set_repeats(&self, to: Rank, len: u64) {
        self.pages.mapping.repeats().get(to as usize).into_iter().for_each(|it| it.store(len, Relaxed));
    }

    /// Whether the rank has left what it could not ship on its lanes to the daemon.
    pub fn is_away(&self) -> bool {
        self.header().from_rank.is_away.load(Acquire) != 0
    }

    /// The next record that is not a delivery's receipt. Those on the way to it go into `deliveries`.
    pub fn next_record(&mut self, deliveries: &mut Deliveries) -> Result<Option<Record>, Corrupt> {
        loop {
            let mut record = None;
            let is_valid = self.outbox.pop_seen(|bytes| match delivery_in(bytes) {
                Some(encoded) => deliveries.push(encoded),
                None => postcard::from_bytes(bytes).map(|other| record = Some(other)).is_ok(),
            })?;
            let reading = match (is_valid, record) {
                (Some(false), _) | (_, Some(Record::Receipts(_))) => return Err(Corrupt),
                (Some(true), None) => continue,
                (Some(true), Some(Record::Counter(reading))) => Some(reading),
                (Some(true), record) => return Ok(record),
                (None, _) => self.counters.next_ahead(),
            };
            let Some(reading) = reading else { return Ok(None) };
            match self.counters.take(reading) {
                Some((Counted::BytesFor(to), len)) => return Ok(Some(Record::Extended { to, len })),
                Some((Counted::ForeseenDeliveries, count)) => {
                    return Ok(Some(Record::Report(Report::Foreseen {
                        forecasts: 0,
                        deliveries: count.into(),
                    })));
                }
                Some((Counted::Receipts, _)) => {
                    let taken = receipt_ring::take(&self.pages.mapping, &mut self.receipts, reading.total())?;
                    return Ok(Some(Record::Receipts(taken)));
                }
                None => {}
            }
        }
    }

    /// Puts a piece of a stream in the inbox, if there is room. If not, the rank rings when it makes some.
    pub fn deliver(&mut self, source: Rank, bytes: &[u8], end: Mark) -> bool {
        let delivered = self.inbox.push([&piece_label(source, end), bytes]);
        self.has_news = true;
        if !delivered {
            self.header().from_daemon.inbox_is_full.store(1, Relaxed);
        }
        delivered
    }

    /// Whether an inbox that was full is worth trying again.
    pub fn inbox_has_emptied(&self) -> bool {
        self.header().from_daemon.inbox_is_full.load(Relaxed) != 0 && self.inbox.unread() < INBOX as u64 / 2
    }

    pub fn forget_inbox_was_full(&self) {
        self.header().from_daemon.inbox_is_full.store(0, Relaxed);
    }

    /// Gives the rank an empty page, if it has room for another.
    pub fn give_page(&mut self, page: u32) -> bool {
        self.has_news = true;
        self.empty_pages.push([&page.to_le_bytes()])
    }

    /// How many pages the rank can map, once it has met a limit. It has been given none beyond those yet.
    pub fn most_pages(&self) -> Option<u32> {
        Some(self.header().from_rank.most_pages.load(Acquire)).filter(|&most| most != 0)
    }

    /// Gives the memory of free pages back to the kernel, unless the rank is shipping just now. Says whether it did.
    ///
    /// A page that was spilled is free, though the rank may still mean to ship from it. So the rank is first made to
    /// leave all that it has not shipped to the daemon, and all that it has lent is recalled.
    #[must_use]
    pub fn release(&self, pages: &[u32]) -> bool {
        self.header().from_daemon.releases.fetch_add(1, Relaxed);
        // Either the rank sees that before it next reads its log, or we see that it is reading.
        crate::sync::fence(SeqCst);
        if self.header().from_rank.is_shipping.load(Acquire) != 0 {
            return false;
        }
        if let Some(lane) = self.borrowers.upgrade() {
            (0..MOST_STREAMS).map(|index| lane.outlet(index)).for_each(|it| it.recall(it.state().claimed));
        }
        self.release_unused(pages);
        true
    }

    /// The same for pages that hold nothing of the rank's. It may have taken their memory in advance.
    pub fn release_unused(&self, pages: &[u32]) {
        let Pages { mapping, size } = &self.pages;
        let size = *size as usize;
        // The kernel would round a smaller page up, and empty its neighbours too.
        for run in pages.chunk_by(|&page, &next| page == next + 1).filter(|_| size >= SMALL_PAGE) {
            let (start, len) = (run[run.len() - 1] as usize * size, run.len() * size);
            // SAFETY: `log` checks the bounds. The mapping stays, and reads as zeros, which the rank could have written too.
            unsafe { libc::madvise(mapping.log(start, len).cast(), len, libc::MADV_REMOVE) };
        }
    }

    /// Says how long the rank should look for what it waits for, before it sleeps, and which core is its own.
    pub fn set_cores(&self, spin: Duration, own_core: Option<u32>) {
        self.set_spin(spin);
        self.header().from_daemon.own_core.store(own_core.map_or(0, |core| core + 1), Relaxed);
    }

    pub fn set_spin(&self, spin: Duration) {
        self.header().from_daemon.spin.store(spin.as_micros() as u32, Relaxed);
    }

    pub fn post_signal(&mut self, kind: usize, leg: u32, count: u32) {
        self.has_news |= self.user_signals().post(kind, leg, count);
    }

    pub fn user_signals(&self) -> &crate::UserSignals {
        &self.header().user_signals
    }

    /// A hold costs the job its time to saved, and `more`.
    pub fn set_cost_of_hold(&self, time_to_saved: Duration, more: Duration) {
        self.header().from_daemon.time_to_saved.store(time_to_saved.as_micros() as u32, Relaxed);
        self.header().from_daemon.cost_of_hold.store((time_to_saved + more).as_micros() as u32, Relaxed);
    }

    pub fn set_log_pages(&self, pages: u32) {
        self.header().from_daemon.log_pages.store(pages, Relaxed);
    }

    /// Has the rank grow its staging to this size, in huge pages, when it next captures.
    pub fn want_staging(&self, len: u64) {
        self.header().from_daemon.staging_len.store(len, Relaxed);
    }

    pub fn want_capture(&mut self) {
        self.header().from_daemon.captures_wanted.fetch_add(1, Release);
        self.has_news = true;
    }

    pub fn hear_pause(&mut self) {
        self.header().from_daemon.pauses_heard.fetch_add(1, Release);
        self.has_news = true;
    }

    /// `until` is by [`clock`](crate::clock).
    pub fn permit_effect(&mut self, until: Duration, cut: u64) {
        self.header().from_daemon.cut.store(cut, Relaxed);
        self.header().from_daemon.lease.store(until.as_nanos() as u64, Relaxed);
        self.header().from_daemon.effects_permitted.fetch_add(1, Release);
        self.has_news = true;
    }

    /// Ends the lease of a rank that is using no file. Says whether it is sure to change none until it is given another.
    pub fn isolate(&mut self) -> bool {
        let header = self.header();
        let at_rest = || Some(header.from_rank.outside.load(Acquire)).filter(|count| count % 2 == 1);
        // One that is in a call needs its lease to get out of that, and to its capture.
        self.isolated_at = at_rest().and_then(|_| {
            header.from_daemon.lease.store(0, Relaxed);
            crate::sync::fence(SeqCst);
            at_rest()
        });
        self.isolated_at.is_some()
    }

    /// Call while the rank is paused. Says whether it was isolated, and has used a file since.
    pub fn end_isolation(&mut self) -> bool {
        self.isolated_at.take().is_some_and(|count| count != self.header().from_rank.outside.load(Acquire))
    }

    /// The latest poll that missed, or zero. Every receipt before it is in the outbox.
    pub fn missed(&self) -> u64 {
        self.header().from_rank.missed.load(Acquire)
    }

    /// The latest call that was passed and has no receipt in the outbox, or zero.
    pub fn pass(&self) -> u64 {
        self.header().from_rank.pass.load(Acquire)
    }

    pub fn wrote(&self) -> u64 {
        self.header().from_rank.wrote.load(Relaxed)
    }

    pub fn progress(&self) -> u64 {
        self.header().from_rank.progress.load(Relaxed)
    }

    /// The bytes of its receipts that a restarted rank has yet to replay, once it has said.
    pub fn left_to_replay(&self) -> Option<u64> {
        Some(self.header().from_rank.left_to_replay.load(Relaxed)).filter(|&left| left != 0)
    }

    /// How long the rank has waited for each of [`Awaited::ALL`], up to this moment.
    pub fn waited(&self) -> [Duration; Awaited::COUNT] {
        Awaited::ALL.map(|awaited| self.header().waits[awaited].read(crate::clock))
    }

    pub fn counts(&self) -> &Counts {
        &self.header().counts
    }

    pub fn moment(&self) -> Moment {
        self.header().moment()
    }

    /// Whether the rank is blocked in one of those waits, or was when it died.
    pub fn is_waiting(&self) -> bool {
        self.awaited().is_some()
    }

    pub fn awaited(&self) -> Option<Awaited> {
        Awaited::ALL.into_iter().find(|&it| it != Awaited::Poll && self.header().waits[it].is_running())
    }

    /// Wakes the rank, if it sleeps and there is anything for it.
    pub fn wake_rank(&mut self) {
        if std::mem::take(&mut self.has_news) && self.header().rank_doorbell.ring() {
            crate::sync::wake_rank(&self.address, self.wake.as_fd());
        }
    }

    /// Asks the rank to write to [`fd::DOORBELL`](crate::fd::DOORBELL) when it next has urgent news. Look once more after this.
    pub fn doze(&self) {
        self.header().daemon_doorbell.doze();
    }

    pub fn rise(&self) {
        self.header().daemon_doorbell.rise();
    }

    fn header(&self) -> &Header {
        self.pages.mapping.header()
    }
}
