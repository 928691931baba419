//! A rank's end of the link to its daemon.

use crate::doorbell::ASLEEP;
use crate::fd;
use crate::holds::{Hold, Reasons};
use crate::lane::{self, Grant, IncomingLanes, LaneMemory, OutgoingLanes, Role, Socket};
use crate::layout::{Header, MAPPED_AHEAD, Mapping, Setup, VERSION};
use crate::record::{Record, split_piece};
use crate::ring::{Reader, Writer, footprint};
use crate::runs::{Cutter, Run};
use crate::spin::{Pause, Spin};
use crate::sync;
use crate::tally::{Adder, Counted};
use regrow_protocol::lane::{Clearance, Gate};
use regrow_protocol::lateness::{Awaited, Occasion, Reason};
use regrow_protocol::rank::{Capture, Port, Report};
use regrow_protocol::receipt::{Receipt, is_glance};
use regrow_protocol::{Mark, Rank};
use rustix::process::{Resource, getrlimit};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::Duration;

const CORRUPT: &str = "the program has overwritten the memory that it shares with its daemon";

const SOURCES_IN_A_RECORD: usize = 16;

/// The daemon is woken once this many records have waited for it, or this few empty pages are left.
const MOST_UNHURRIED: u32 = 16 << 10;
const FEW_PAGES: u64 = 32;

/// What a hold is taken to cost until the daemon has timed one.
const FIRST_HOLD: Duration = Duration::from_micros(50);

/// A rank counts as waiting from this many missed polls in a row. One is how a program helps its messages along.
const POLLS_OF_A_WAIT: u32 = 2;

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
    /// One for each destination.
    runs: Vec<Run>,
    /// Whether the last append stopped for want of a page.
    needs_page: bool,
    counters: Adder,
    /// The latest count of forecasts that the daemon has been told of.
    forecasts: u64,
    /// Whether the daemon has something to hear that should not wait for its next tick.
    is_urgent: bool,
    /// How many records have been written since it was last woken for that reason.
    unhurried: u32,
    gate: Gate,
    spin: Spin,
    reasons: Reasons,
    /// How many polls have missed since it last sent, waited or found something.
    vain_polls: u32,
    sending: OutgoingLanes,
    receiving: IncomingLanes,
    lane_changes: u32,
    releases: u32,
    is_away: bool,
    /// Whether room has been made in the inbox, which the daemon may be waiting for.
    has_taken: bool,
    /// Whether a receipt has been made since an effect was last permitted.
    has_unsaved: bool,
    /// Whether the daemon has been told when the receipts since it was last woken were written.
    has_stamped: bool,
    captures: u32,
    scratch: Vec<u8>,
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
        Ok(RankEnd::new(mapping, setup))
    }

    pub(crate) fn new(mapping: Mapping, setup: Setup) -> RankEnd {
        // SAFETY: the mapping is kept beside the rings, and one process at a time is the rank.
        let [empty_pages, inbox, outbox] = unsafe { mapping.rings() };
        RankEnd {
            empty_pages: empty_pages.reader(),
            inbox: inbox.reader(),
            outbox: outbox.writer(),
            cutter: Cutter::new(setup.page_size),
            runs: vec![Run::default(); setup.ranks as usize],
            needs_page: false,
            counters: Adder::default(),
            forecasts: 0,
            is_urgent: false,
            unhurried: 0,
            gate: Gate::new(setup.incarnation),
            spin: Spin::default(),
            reasons: Reasons::new(),
            vain_polls: 0,
            sending: OutgoingLanes::new(setup.ranks, setup.page_size),
            receiving: IncomingLanes::new(setup.ranks),
            lane_changes: 0,
            releases: 0,
            is_away: false,
            has_taken: false,
            has_unsaved: setup.incarnation > 0,
            has_stamped: false,
            captures: 0,
            scratch: Vec::with_capacity(256),
            is_muted: false,
            setup,
            mapping,
        }
    }

    /// Drops a link that was captured in a checkpoint. Its mapping did not come back, and its
    /// address may belong to something else by now.
    pub fn discard_after_restore(self) {
        self.sending.discard_after_restore();
        self.receiving.discard_after_restore();
        std::mem::forget(self.mapping);
    }

    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// The outbox can have only one writer. So a process that may not be the one to call `MPI_Init` tells the daemon nothing.
    pub fn set_muted(&mut self, is_muted: bool) {
        self.is_muted = is_muted;
    }

    pub fn is_muted(&self) -> bool {
        self.is_muted
    }

    /// Goes on from where any other process has left the outbox. Returns the latest miss that the daemon has been told of.
    pub fn take_over(&mut self) -> u64 {
        self.is_muted = false;
        self.outbox.resume();
        self.header().from_rank.missed.load(Acquire)
    }

    /// Puts a record in the outbox, waiting for room. A short one allocates nothing.
    pub fn tell(&mut self, record: &Record) {
        self.mention(record);
        self.is_urgent = true;
    }

    /// The same, for a record that can wait for the daemon's next tick.
    fn mention(&mut self, record: &Record) {
        let only = if let Record::Appended { to, .. } = *record { Some(Counted::BytesFor(to)) } else { None };
        if self.is_muted {
            return;
        }
        while let Some(reading) = self.counters.next_to_repeat(&self.mapping.header().counters, only) {
            self.push(&Record::Counter(reading));
        }
        self.push(record);
    }

    #[inline]
    pub(crate) fn count(&mut self, counted: Counted, amount: u32) -> bool {
        self.counters.add(&self.mapping.header().counters, counted, amount)
    }

    fn push(&mut self, record: &Record) {
        self.unhurried += 1;
        self.is_urgent |= self.unhurried >= MOST_UNHURRIED;
        self.scratch.clear();
        postcard::to_io(record, &mut self.scratch).expect("a Vec accepts every write");
        while !self.outbox.push([&self.scratch]) {
            self.is_urgent = true;
            self.wake_daemon();
            // The daemon leaves the outbox alone while the rank is far ahead of its loggers.
            self.header().waits[Awaited::Receipts].start(crate::clock());
            let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 100_000 });
            self.header().waits[Awaited::Receipts].stop(crate::clock());
        }
    }

    /// Wakes the daemon, if it sleeps and there is anything urgent for it.
    #[inline]
    pub fn wake_daemon(&mut self) {
        self.has_stamped = false;
        if std::mem::take(&mut self.has_taken) && !self.is_urgent {
            // As with a doorbell: either the daemon sees the room when it dozes, or we see its flag.
            sync::fence(SeqCst);
            self.is_urgent = self.header().from_daemon.inbox_is_full.load(Relaxed) != 0;
        }
        if std::mem::take(&mut self.is_urgent) {
            self.unhurried = 0;
            let Header { from_rank, daemon_doorbell, .. } = self.header();
            from_rank.urgent.store(from_rank.urgent.load(Relaxed).wrapping_add(1), Release);
            if daemon_doorbell.ring() {
                sync::wake_daemon();
            }
        }
    }

    /// Call before returning to the program, or sleeping. Leaves to the daemon whatever could not be shipped.
    #[inline]
    pub fn leave(&mut self) {
        self.set_away(self.sending.is_stuck());
        self.wake_daemon();
    }

    #[inline]
    fn set_away(&mut self, is_away: bool) {
        if std::mem::replace(&mut self.is_away, is_away) != is_away {
            self.header().from_rank.is_away.store(is_away.into(), Release);
            self.is_urgent |= is_away;
        }
    }

    /// Ships all that may leave on lanes. Call before each wait or poll.
    #[inline]
    pub fn ship(&mut self) {
        if self.header().from_daemon.lane_changes.load(Acquire) != self.lane_changes {
            self.change_lanes();
        }
        if self.sending.is_stirred() {
            self.ship_from_log(OutgoingLanes::ship_all);
        }
    }

    /// The rank reads its log only in here, and no page loses its memory meanwhile. See [`DaemonEnd::release`](crate::DaemonEnd::release).
    #[inline]
    fn ship_from_log(&mut self, ship: impl FnOnce(&mut OutgoingLanes, &Mapping, Clearance)) {
        self.header().from_rank.is_shipping.store(1, Relaxed);
        sync::fence(SeqCst);
        self.follow_releases();
        let cleared = self.cleared();
        ship(&mut self.sending, &self.mapping, cleared);
        self.header().from_rank.is_shipping.store(0, Release);
    }

    #[inline]
    fn follow_releases(&mut self) {
        let releases = self.header().from_daemon.releases.load(Relaxed);
        if std::mem::replace(&mut self.releases, releases) != releases {
            self.is_urgent |= self.sending.forget_all();
        }
    }

    /// Call before each poll. A wait does this by itself.
    #[inline]
    pub fn read_sockets(&mut self) {
        self.receiving.read_sockets();
    }

    #[inline]
    fn cleared(&self) -> Clearance {
        let [holds, forecasts] = &self.header().from_daemon.cleared;
        match self.setup.protected {
            true => Clearance { holds: holds.load(Acquire), forecasts: forecasts.load(Acquire) },
            false => Clearance { holds: u64::MAX, forecasts: u64::MAX },
        }
    }

    #[cold]
    fn change_lanes(&mut self) {
        self.lane_changes = self.header().from_daemon.lane_changes.load(Acquire);
        loop {
            // The daemon retires a lane before it grants the one that replaces it.
            let granted = lane::receive_grant();
            self.sending.drop_retired();
            self.receiving.drop_retired();
            let Some(granted) = granted else { return };
            if granted.and_then(|granted| self.add_lane(granted)).is_none() {
                self.tell(&Record::RefusedLane);
            }
        }
    }

    fn add_lane(&mut self, (Grant { role, doorbells }, memory, socket): lane::Granted) -> Option<()> {
        let others = self.sending.memories().chain(self.receiving.memories());
        let memory = LaneMemory::open(memory.as_fd(), others).ok()?;
        let taken = self.sending.sockets().chain(self.receiving.sockets()).map(Socket::number);
        let socket = socket.map(|socket| Socket::install(socket, taken).ok_or(())).transpose().ok()?;
        match role {
            Role::Sender(to) => self.sending.add(memory, &to, socket, doorbells),
            Role::Receiver { source, stream } => {
                memory.protect_outlets().ok()?;
                self.receiving.add(memory, source, stream, socket, doorbells)
            }
        }
        Some(())
    }

    /// Does what the lanes need of a rank that waits, and says whether anything has arrived.
    #[inline]
    fn has_mail(&mut self) -> bool {
        self.ship();
        self.receiving.has_mail() || self.inbox.refresh() || {
            self.receiving.read_sockets();
            self.receiving.has_mail()
        }
    }

    /// Waits for something that could let a pending call go on, or for a capture to be wanted and
    /// the [`clock`](crate::clock) to have reached `capture_from`.
    pub fn wait(&mut self, capture_from: Duration) {
        self.wait_unless(capture_from, || false);
    }

    /// The same, or until `is_wanted`. The thread that makes that true must keep calling [`wake_self`].
    pub fn wait_unless(&mut self, capture_from: Duration, is_wanted: fn() -> bool) {
        self.wait_until(if self.needs_page { Awaited::Page } else { Awaited::Message }, |end| {
            end.has_mail()
                || end.needs_page && end.empty_pages.refresh()
                || end.is_capture_wanted() && crate::clock() >= capture_from
                || is_wanted()
        });
    }

    /// Holds out for a forecast outcome: waits for mail or for a capture, and says whether either has come by `deadline`.
    pub fn hold_out(&mut self, deadline: Duration, capture_from: Duration) -> bool {
        let is_ready =
            |end: &mut RankEnd| end.has_mail() || end.is_capture_wanted() && crate::clock() >= capture_from;
        crate::clock() < deadline && self.wait_at_most(deadline, Awaited::Choice, is_ready)
    }

    pub fn note_held_out_in_vain(&self, time: Duration) {
        self.header().counts.in_vain.add(time.as_nanos() as u64);
    }

    /// Call after each poll.
    #[inline]
    pub fn note_poll(&mut self, has_missed: bool) {
        if !has_missed {
            return self.end_polling();
        }
        self.vain_polls = self.vain_polls.saturating_add(1);
        if self.vain_polls == POLLS_OF_A_WAIT {
            self.header().waits[Awaited::Poll].start(crate::clock());
        }
    }

    #[inline]
    fn end_polling(&mut self) {
        if std::mem::take(&mut self.vain_polls) >= POLLS_OF_A_WAIT {
            self.header().waits[Awaited::Poll].stop(crate::clock());
        }
    }

    /// Gives the reason, and has the daemon time the hold. That wakes nobody.
    #[cold]
    fn note_held(&mut self, needs: Clearance, cleared: Clearance) -> Reason {
        let (reason, is_first) = self.reasons.explain(needs, cleared);
        if is_first {
            self.mention(&Record::Held(Hold { reason, needs, since: self.header().moment() }));
        }
        reason
    }

    pub fn is_capture_wanted(&self) -> bool {
        self.header().from_daemon.captures_wanted.load(Acquire) != self.captures
    }

    /// Times a capture, until the end of its [`pause`](Self::pause) or until it is given up.
    pub fn begin_capture(&mut self, now: Duration) {
        self.ship();
        self.leave();
        self.end_polling();
        self.header().waits[Awaited::Capture].start(now);
    }

    pub fn give_up_capture(&self) {
        self.header().waits[Awaited::Capture].stop(crate::clock());
    }

    /// Tells the daemon that no thread runs, and waits until it has read all output. Allocates nothing.
    pub fn pause(&mut self) {
        self.captures += 1;
        self.gate.note_capture();
        self.explain(Occasion::Other(Reason::Checkpoint));
        // The capture may be for an archive, and a change after it must then wait for all other ranks'.
        self.has_unsaved = true;
        self.tell(&Record::Paused);
        self.wait_until(Awaited::Capture, |end| {
            end.header().from_daemon.pauses_heard.load(Acquire) == end.captures
        });
    }

    /// Follows [`pause`](Self::pause), in the process that was captured.
    pub fn finish_capture(&mut self, capture: Capture, image_len: u64) {
        let Capture { taken, unreplayed, deliveries } = capture;
        taken.chunks(SOURCES_IN_A_RECORD).for_each(|few| self.tell(&Record::Taken(few.to_vec())));
        self.tell(&Record::Captured { unreplayed, deliveries, image_len });
        self.cutter = Cutter::new(self.setup.page_size);
        self.runs.fill(Run::default());
    }

    /// Says whether it may be using files. See [`DaemonEnd::isolate`](crate::DaemonEnd::isolate).
    pub fn note_outside_use(&self, is_using: bool) {
        let word = &self.header().from_rank.outside;
        let count = word.load(Relaxed);
        if count.is_multiple_of(2) != is_using && !self.is_muted {
            word.store(count + 1, Release);
        }
    }

    /// Waits until every receipt so far is saved, and this incarnation is sure to be the only one
    /// that changes files for at least `slack`. It must not be muted.
    pub fn await_lease(&mut self, slack: Duration) {
        self.note_outside_use(true);
        // Either a daemon that ends the lease sees that, or we see that it has.
        sync::fence(SeqCst);
        while self.has_unsaved || crate::clock() + slack >= self.lease_end() {
            let permitted = self.header().from_daemon.effects_permitted.load(Acquire);
            self.tell(&Record::Effect);
            self.wait_until(Awaited::Lease, |end| {
                end.header().from_daemon.effects_permitted.load(Acquire) != permitted
            });
            self.has_unsaved = false;
        }
    }

    /// By [`clock`](crate::clock).
    pub fn lease_end(&self) -> Duration {
        Duration::from_nanos(self.header().from_daemon.lease.load(Relaxed))
    }

    /// The cut that a change falls after, if it is made straight after [`await_lease`](Self::await_lease).
    pub fn cut(&self) -> u64 {
        self.header().from_daemon.cut.load(Relaxed)
    }

    /// What it usually costs that a receipt holds a send. Nothing does so with protection off.
    pub fn cost_of_hold(&self) -> Duration {
        let cost = Duration::from_micros(self.header().from_daemon.cost_of_hold.load(Relaxed).into());
        if self.setup.protected { cost.max(FIRST_HOLD) } else { Duration::ZERO }
    }

    pub fn note_progress(&self, progress: u64) {
        self.header().from_rank.progress.store(progress, Relaxed);
    }

    pub fn note_replay(&self, left: u64) {
        self.header().from_rank.left_to_replay.store(left, Relaxed);
    }

    fn wait_until(&mut self, awaited: Awaited, is_ready: impl FnMut(&mut RankEnd) -> bool) {
        self.wait_at_most(Duration::MAX, awaited, is_ready);
    }

    fn wait_at_most(
        &mut self,
        deadline: Duration,
        awaited: Awaited,
        is_ready: impl FnMut(&mut RankEnd) -> bool,
    ) -> bool {
        let serves_lanes = matches!(awaited, Awaited::Message | Awaited::Choice | Awaited::Page);
        self.end_polling();
        self.set_away(!serves_lanes && self.sending.is_stuck());
        self.wake_daemon();
        let began = crate::clock();
        self.header().waits[awaited].start(began);
        let is_in_time = self.spin_then_sleep(began, deadline, serves_lanes, is_ready);
        self.header().waits[awaited].stop(crate::clock());
        is_in_time
    }

    fn spin_then_sleep(
        &mut self,
        began: Duration,
        deadline: Duration,
        serves_lanes: bool,
        mut is_ready: impl FnMut(&mut RankEnd) -> bool,
    ) -> bool {
        let spin = Duration::from_micros(self.header().from_daemon.spin.load(Relaxed).into());
        while !is_ready(self) {
            let now = crate::clock();
            if now >= deadline {
                return false;
            }
            match self.spin.pause(began, now, spin) {
                Pause::Spin => std::hint::spin_loop(),
                Pause::Yield => rustix::thread::sched_yield(),
                Pause::Sleep => self.sleep(deadline - now, serves_lanes, &mut is_ready),
            }
        }
        true
    }

    fn sleep(&mut self, most: Duration, serves_lanes: bool, mut is_ready: impl FnMut(&mut RankEnd) -> bool) {
        self.leave();
        self.header().rank_doorbell.doze();
        self.receiving.doze();
        let lane_changes = self.lane_changes;
        // A lane that is new since then would not wake it.
        if !is_ready(self) && self.lane_changes == lane_changes {
            let sockets = if serves_lanes { self.receiving.polled() } else { &[] };
            sync::sleep_while(&self.header().rank_doorbell.0, ASLEEP, most, sockets);
        }
        self.header().rank_doorbell.rise();
        self.receiving.rise();
    }

    fn header(&self) -> &Header {
        self.mapping.header()
    }
}

/// Call when the rank begins a page. If the mapping cannot keep ahead, the daemon is told to give no page beyond it.
#[inline]
fn map_ahead(mapping: &mut Mapping, setup: &Setup, page: u32) {
    let page_size = setup.page_size as usize;
    let (begun, whole) = ((page as usize + 1) * page_size, setup.pages as usize * page_size);
    if whole.min(begun + MAPPED_AHEAD) <= mapping.log_len()
        || mapping.header().from_rank.most_pages.load(Relaxed) != 0
    {
        return;
    }
    let wanted = whole.min(begun + 2 * MAPPED_AHEAD);
    // Most of the address space is left to the program. But each stream may have a page open, which is never freed.
    let share = getrlimit(Resource::As).current.map_or(usize::MAX, |limit| limit as usize / 4);
    if wanted > share.max(4 * setup.ranks as usize * page_size) || !mapping.grow(wanted) {
        mapping.header().from_rank.most_pages.store((mapping.log_len() / page_size) as u32, Release);
    }
}

impl Port for RankEnd {
    fn take<T>(&mut self, consume: impl FnOnce(Rank, &[u8], Mark) -> T) -> Option<T> {
        while let Some((record, next)) = self.inbox.peek().expect(CORRUPT) {
            let (source, bytes, end) = split_piece(record).expect(CORRUPT);
            self.has_taken = true;
            if let Some(fresh) = self.receiving.merger.trim(source, bytes, end) {
                let consumed = consume(source, fresh, end);
                self.inbox.advance(next);
                return Some(consumed);
            }
            self.inbox.advance(next);
        }
        self.receiving.take(consume)
    }

    fn append(&mut self, to: Rank, mut parts: [&[u8]; 2]) -> usize {
        let (mut appended, mut held_for) = (0, None);
        self.needs_page = false;
        self.end_polling();
        // These bytes may be stuck too, and then `leave` would find nothing new to say.
        self.is_urgent |= self.is_away;
        if self.header().from_daemon.lane_changes.load(Acquire) != self.lane_changes {
            self.change_lanes();
        }
        // An earlier release need not keep these bytes off their lane.
        self.follow_releases();
        let page_size = self.setup.page_size as usize;
        while parts.iter().any(|part| !part.is_empty()) {
            let empty_page = || {
                self.empty_pages.refresh();
                self.is_urgent |= self.empty_pages.unread() < FEW_PAGES * footprint(size_of::<u32>()) as u64;
                let page = self.empty_pages.pop(|page| u32::from_le_bytes(page.try_into().expect(CORRUPT)));
                let page = page.expect(CORRUPT)?;
                map_ahead(&mut self.mapping, &self.setup, page);
                self.sending.forget(page as usize * page_size..(page as usize + 1) * page_size);
                Some(page)
            };
            let len = parts[0].len() + parts[1].len();
            let is_same_run = self.runs[to as usize].room().len > 0;
            let Some(span) = self.cutter.place(&mut self.runs[to as usize], len, empty_page) else {
                self.needs_page = true;
                break;
            };
            let (hold, needs) = self.gate.before_append(to);
            if let Some(hold) = hold.filter(|_| self.setup.protected) {
                self.reasons.note_hold();
                self.tell(&Record::Report(hold));
            }
            let cleared = self.cleared();
            if !cleared.covers(needs) {
                held_for = Some(self.note_held(needs, cleared));
            }
            let start = span.page as usize * page_size + span.offset as usize;
            let (mut at, end) = (start, start + span.len as usize);
            for part in &mut parts {
                let (now, later) = part.split_at(part.len().min(end - at));
                // SAFETY: `log` checks the bounds, and the daemon reads only what it has been told of.
                unsafe { self.mapping.log(at, now.len()).copy_from_nonoverlapping(now.as_ptr(), now.len()) };
                at += now.len();
                *part = later;
            }
            appended += span.len as usize;
            let has_lane = self.sending.append(to, start..end, needs);
            self.is_urgent |= !has_lane;
            let is_whole = parts.iter().all(|part| part.is_empty());
            if has_lane {
                self.ship_from_log(|sending, log, cleared| sending.ship_latest(to, is_whole, log, cleared));
            }
            if !(has_lane && is_same_run && self.count(Counted::BytesFor(to), span.len)) {
                self.mention(&Record::Appended { to, span });
            }
            if !is_whole && self.is_urgent {
                self.wake_daemon();
            }
        }
        if let Some(reason) = held_for.filter(|_| !self.needs_page) {
            self.header().counts.note_held_send(reason);
        }
        appended
    }

    fn report(&mut self, report: Report) {
        if let Report::Receipt(_) | Report::Foreseen { .. } = report {
            if !self.setup.protected {
                return;
            }
            self.has_unsaved = true;
        }
        // A daemon that a reading woke would take the rank's core inside the very interval that the program is timing.
        // The other two come before a reading's receipt. Whatever has to wait for any of them wakes the daemon.
        let can_wait = match report {
            Report::Receipt(Receipt::Decided { call, .. }) => is_glance(call),
            Report::Receipt(Receipt::Sent(_) | Receipt::Missed { .. }) => true,
            _ => false,
        };
        if matches!(&report, Report::Receipt(receipt) if receipt.holds_sends()) {
            self.reasons.note_receipt();
            if can_wait {
                self.has_stamped = false;
                self.mention(&Record::Stamp(None));
            } else if !std::mem::replace(&mut self.has_stamped, true) {
                self.tell(&Record::Stamp(Some(crate::clock())));
            }
        }
        self.gate.note_report(&report);
        self.receiving.note_report(&report);
        match report {
            Report::Foreseen { forecasts, deliveries } => {
                let is_same = std::mem::replace(&mut self.forecasts, forecasts) == forecasts;
                if !(is_same
                    && deliveries <= u16::MAX.into()
                    && self.count(Counted::ForeseenDeliveries, deliveries as u32))
                {
                    self.mention(&Record::Report(report));
                }
            }
            Report::Needs { source, .. } if self.receiving.has_lane_from(source) => {
                self.mention(&Record::Report(report))
            }
            _ if can_wait => self.mention(&Record::Report(report)),
            _ => self.tell(&Record::Report(report)),
        }
    }

    fn missed(&mut self, call: u64) {
        self.has_unsaved = true;
        if !self.is_muted {
            self.header().from_rank.missed.store(call, Release);
        }
    }

    #[inline]
    fn explain(&mut self, occasion: Occasion) {
        if self.setup.protected {
            self.reasons.note(occasion, &self.mapping.header().counts);
        }
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use crate::DaemonEnd;
    use regrow_protocol::ORIGIN;

    fn link(incarnation: u32, page_size: u32) -> (DaemonEnd, RankEnd) {
        let setup = Setup {
            rank: 0,
            incarnation,
            ranks: 3,
            protected: true,
            is_resumed: false,
            daemon: 0,
            machine: String::new(),
            created: Duration::ZERO,
            page_size,
            pages: 8,
            first_placement: Default::default(),
        };
        let (daemon, files) = DaemonEnd::create(&setup).unwrap();
        (daemon, RankEnd::of(files.link.as_fd()).unwrap())
    }

    #[test]
    fn a_muted_process_leaves_the_outbox_to_the_rank() {
        let (mut daemon, mut rank) = link(0, 4096);
        rank.missed(7);
        rank.set_muted(true);
        rank.missed(8);
        rank.tell(&Record::Exiting);
        assert_eq!(rank.take_over(), 7);
        rank.tell(&Record::Finalized);
        daemon.look();
        assert!(matches!(daemon.next_record(&mut Default::default()), Ok(Some(Record::Finalized))));
    }

    #[test]
    fn a_lane_ships_nothing_from_a_page_that_has_lost_its_memory() {
        let (mut daemon, mut sender) = link(0, 4096);
        let (memory, file) = LaneMemory::create().unwrap();
        let open = || LaneMemory::open(file.as_fd(), [].into_iter()).unwrap();
        let outlet = memory.outlet(0);
        outlet.open(ORIGIN);
        daemon.clear(Clearance { holds: u64::MAX, forecasts: u64::MAX });
        sender.sending.add(open(), &[Some((1, ORIGIN))], None, vec![daemon.address().clone()]);
        assert!(daemon.give_page(0) && daemon.give_page(1));
        // The receiver has given no credit, so this stays in the log. The daemon spills it, and needs the memory.
        assert_eq!(sender.append(1, [&[7; 4096], &[]]), 4096);
        assert!(daemon.release(&[0]));

        let mut receiver = IncomingLanes::new(3);
        receiver.add(open(), 0, 0, None, Vec::new());
        sender.ship();
        assert!(!receiver.has_mail());
        assert_eq!(outlet.state().kept_from, ORIGIN + 4096);

        outlet.note_shipped_by_daemon(ORIGIN + 4096);
        assert_eq!(sender.append(1, [&[7; 100], &[]]), 100);
        assert_eq!(outlet.state().shipped, ORIGIN + 4196);
    }

    #[test]
    fn a_reading_of_a_clock_leaves_the_daemon_asleep_until_a_send_waits_for_it() {
        let (mut daemon, mut rank) = link(0, 4096);
        assert!((0..8).all(|page| daemon.give_page(page)));
        let reading = Receipt::Decided { call: 2, outcome: regrow_protocol::receipt::Outcome::Number(5) };
        for receipt in [Receipt::Sent(Default::default()), Receipt::Missed { through: 1 }, reading] {
            rank.report(Report::Receipt(receipt));
        }
        rank.leave();
        assert!(!daemon.has_urgent_news());
        rank.append(1, [&[7; 8], &[]]);
        rank.leave();
        assert!(daemon.has_urgent_news());
    }

    #[test]
    fn no_page_loses_its_memory_while_the_rank_ships() {
        let (mut daemon, mut rank) = link(0, 4096);
        assert!(daemon.give_page(0));
        rank.append(1, [&[7; 4096], &[]]);
        rank.ship_from_log(|_, log, _| assert!(!daemon.release(&[0]) && log.written(0..4096) == [7; 4096]));
        assert!(daemon.release(&[0]) && rank.mapping.written(0..4096) == [0; 4096]);
    }

    #[test]
    fn a_small_page_takes_no_neighbour_with_it() {
        let (mut daemon, mut rank) = link(0, 1024);
        assert!((0..4).all(|page| daemon.give_page(page)));
        rank.append(1, [&[7; 4096], &[]]);
        assert!(daemon.release(&[0]) && rank.mapping.written(1024..4096) == [7; 3072]);
    }

    #[test]
    fn a_hold_follows_a_restarted_ranks_first_bytes_for_a_receiver_even_if_they_had_to_wait_for_a_page() {
        let (mut daemon, mut rank) = link(1, 4096);
        assert_eq!(rank.append(1, [b"first", &[]]), 0);
        assert!(daemon.give_page(0) && daemon.give_page(1));
        assert_eq!([1, 2].map(|to| rank.append(to, [b"first", &[]])), [5; 2]);

        daemon.look();
        let records =
            Vec::from_iter(std::iter::from_fn(|| daemon.next_record(&mut Default::default()).unwrap()));
        let first = records.iter().position(|it| matches!(it, Record::Appended { to: 1, .. })).unwrap();
        assert!(matches!(records[first + 1], Record::Report(Report::Hold(_))), "{records:?}");
    }
}
