//! Where the bytes of one rank's sender log are. The protocol decides what is kept; this decides where.
//!
//! As the log grows it first asks receivers to checkpoint, then spills, and last has no page to give,
//! which stops the sender.

mod budget;
mod kept;
mod page;
mod past;
mod reading;
mod scrub;
mod spill;
#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "a test has no event loop")]
mod tests;
mod watermark;

pub use budget::Budget;
pub use kept::KeptLog;
pub use page::{Block, Extents, LargeFile, Lent, Page, Part, Place};
pub use past::Past;
pub use spill::Spiller;

use crate::blocking::Workers;
use crate::checkpoint::Fetched;
use page::{Borrowed, Pool};
use reading::Reader;
use regrow_protocol::message::Pressure;
use regrow_protocol::{Destination, Mark, ORIGIN, Rank, Time};
use regrow_shm::{Corrupt, Cutter, DaemonEnd, MAPPED_AHEAD, Run, Setup, Span};
use scrub::Scrubber;
use spill::SpillFile;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use watermark::Watermark;

/// The most empty pages that wait with the rank. At 100 MB/s they last from one tick to the next, however calm.
const READY: usize = 224;
const _: () = assert!(2 * READY * (64 << 10) <= MAPPED_AHEAD);
/// The most pages that are being spilled at once.
const SPILLING: usize = 256;
/// Output that no console has taken stays in memory up to this size, and then it spills.
const OUTPUT_IN_MEMORY: u64 = 1 << 20;
const SPILL_RETRY: Duration = Duration::from_secs(1);
/// A log that has had no page to give for this long is full, even if a spill is under way. That may never end.
const SPILL_PATIENCE: Duration = Duration::from_millis(250);

struct Stream {
    extents: Extents,
    /// Where this incarnation's own bytes begin.
    origin: u64,
    /// Of a stream to a rank.
    run: Run,
    /// Of output: the page that is being filled, and how far.
    open: Option<(Arc<Page>, u32)>,
}

pub struct Log {
    page_size: u32,
    pub budget: Budget,
    /// No message is spilled while the spill holds this much. The machine has no room for more.
    pub spill_room: u64,
    /// The rank gets no page while its receivers lack this much. All of that is in its next checkpoint.
    pub most_unreceived: u64,
    /// The most memory that is given back in one tick.
    pub released_at_once: u64,
    /// The log is being made again, and checkpoints would have to include what has yet to be replayed.
    pub is_replaying: bool,
    /// No budget has been set for it yet. One that is chosen is the least until then.
    pub is_new: bool,
    /// The pages that are in circulation. Their number follows the budget.
    pages: usize,
    /// Those that have been taken out of it, and have no memory. They return before the rest of the mapping, the last first.
    withheld: Vec<u32>,
    pool: Arc<Pool>,
    /// How many pages at the bottom of the pool take no memory either.
    untouched: usize,
    /// The pages that the rank has been given and has not begun, in the order in which it will.
    ready: VecDeque<u32>,
    /// The pool had plenty when the rank was last supplied, and only supplying it takes any away.
    has_plenty: bool,
    cutter: Cutter,
    /// The pages that the rank may still add to, and how much it has put in each.
    filling: BTreeMap<u32, (Arc<Page>, u32)>,
    streams: BTreeMap<Destination, Stream>,
    /// The bytes kept for ranks, and for the console.
    backlog: u64,
    output: u64,
    watermark: Watermark,
    /// Pages in memory that nothing will be added to, oldest first. Some have been freed since.
    spillable: VecDeque<Weak<Page>>,
    output_spillable: VecDeque<Weak<Page>>,
    spill: Arc<SpillFile>,
    /// Pages that the spiller has been given, and that have not been collected from it.
    under_way: usize,
    spill_from: Time,
    /// Since when the rank has had no empty page.
    starved_since: Option<Time>,
    /// Until then nothing has to be looked for on disk.
    has_used_disk: bool,
    reader: Reader,
    scrubber: Scrubber,
    pub past: Past,
}

impl Log {
    pub fn new(
        setup: &Setup,
        link: &DaemonEnd,
        budget: Budget,
        store: PathBuf,
        spill_limit: u64,
        workers: &Workers,
    ) -> Log {
        let pages = (budget.bytes / u64::from(setup.page_size)) as u32;
        Log {
            page_size: setup.page_size,
            budget,
            spill_room: u64::MAX,
            most_unreceived: u64::MAX,
            released_at_once: u64::MAX,
            is_replaying: false,
            is_new: true,
            pages: pages as usize,
            withheld: Vec::new(),
            untouched: pages as usize,
            pool: Arc::new(Pool { pages: link.pages(), free: Mutex::new((0..pages).rev().collect()) }),
            ready: VecDeque::new(),
            has_plenty: false,
            cutter: Cutter::new(setup.page_size),
            filling: BTreeMap::new(),
            streams: BTreeMap::new(),
            backlog: 0,
            output: 0,
            watermark: Watermark::new(budget.bytes),
            spillable: VecDeque::new(),
            output_spillable: VecDeque::new(),
            spill: SpillFile::new(store, setup.page_size.into(), spill_limit),
            under_way: 0,
            spill_from: Time::ZERO,
            starved_since: None,
            has_used_disk: false,
            reader: Reader::new(workers.clone()),
            scrubber: Scrubber::new(workers.clone()),
            past: Past::new(Some(0)),
        }
    }

    pub fn stream(&self, to: Destination) -> Option<&Extents> {
        self.streams.get(&to).map(|stream| &stream.extents)
    }

    /// All that it has of the stream to a rank, freed or not.
    pub fn recall(&self, to: Rank) -> Extents {
        self.stream(Destination::Rank(to)).map_or(Extents::starting_at(ORIGIN), |it| self.past.before(to, it))
    }

    pub fn recall_all(&self) -> BTreeMap<Rank, Extents> {
        let ranks = self
            .streams
            .keys()
            .filter_map(|&to| if let Destination::Rank(to) = to { Some(to) } else { None });
        ranks.map(|to| (to, self.recall(to))).collect()
    }

    pub fn origin(&self, to: Rank) -> u64 {
        self.streams.get(&Destination::Rank(to)).map_or(ORIGIN, |stream| stream.origin)
    }

    /// Whether [`visit`](Self::visit) may be called. If not, the range is read in the background.
    pub fn is_in_memory(&mut self, to: Destination, range: Range<u64>) -> bool {
        !self.has_used_disk || {
            let stream = &self.streams[&to].extents;
            stream.is_in_memory(range.clone()) || self.reader.bytes(to, stream, range).is_some()
        }
    }

    pub fn visit(&mut self, to: Destination, range: Range<u64>, mut visit: impl FnMut(Part)) {
        let stream = &self.streams[&to].extents;
        if self.has_used_disk && !stream.is_in_memory(range.clone()) {
            visit(Part::Elsewhere(self.reader.bytes(to, stream, range).expect("it has been read")));
        } else {
            assert!(stream.visit(range, visit), "it is in memory");
        }
    }

    /// `None` while it is worked out in the background.
    pub fn digest(&mut self, to: Destination, start: Mark, end: u64) -> Option<Mark> {
        let Some(stream) = self.streams.get(&to) else { return Some(start) };
        self.reader.digest(to, &stream.extents, start, end)
    }

    /// Says why the log cannot be read back from the disk, if it cannot.
    pub fn tick(&mut self, link: &DaemonEnd, now: Time, patience: Duration) -> Option<&str> {
        self.give_up_past_if_short(0);
        self.follow_budget(link);
        if let Err(error) = self.scrubber.tick(now) {
            self.reader.failure.get_or_insert_with(|| error.to_string());
        }
        self.reader.tick(patience);
        self.reader.failure.as_deref()
    }

    /// A budget that falls takes the free pages first. `wanted` more are about to be taken.
    fn give_up_past_if_short(&mut self, wanted: usize) {
        if self.past.size() > 0 && self.pool.free.lock().unwrap().len() < wanted + self.pages / 4 {
            self.past.clear();
        }
    }

    pub fn set_budget(&mut self, bytes: u64) {
        (self.budget.bytes, self.is_new) = (bytes.min(self.budget.most), false);
        self.budget.is_outgrown = false;
        self.watermark.set_budget(self.budget.bytes);
    }

    /// Gives up for good the pages that the rank cannot map. None of them has been used.
    fn follow_mapping(&mut self, link: &DaemonEnd) {
        let page_size = u64::from(self.page_size);
        let Some(most) = link.most_pages().filter(|&most| u64::from(most) * page_size < self.budget.most)
        else {
            return;
        };
        self.budget.limit(u64::from(most) * page_size);
        self.budget.bytes = self.budget.bytes.min(self.budget.most);
        self.watermark.set_budget(self.budget.bytes);
        self.withheld.retain(|&page| page < most);
        let fewer = self.pool.free.lock().unwrap().extract_if(.., |page| *page >= most).count();
        (self.pages, self.untouched) = (self.pages - fewer, self.untouched.saturating_sub(fewer));
        self.has_plenty = false;
    }

    /// The least budget for the streams that it has so far. See [`Budget::of`].
    pub fn least_for_streams(&self) -> u64 {
        4 * self.streams.len() as u64 * u64::from(self.page_size)
    }

    /// The memory that it has touched, whether or not that holds anything now.
    pub fn resident(&self) -> u64 {
        (self.pages - self.untouched) as u64 * u64::from(self.page_size)
    }

    /// Puts more pages into circulation, or takes free ones out. A log that holds more than its budget is thus
    /// left with none, and spills like any that is full.
    fn follow_budget(&mut self, link: &DaemonEnd) {
        let page_size = u64::from(self.page_size);
        let allowed = (self.budget.bytes / page_size) as usize;
        if allowed == self.pages {
            return;
        }
        let mut free = self.pool.free.lock().unwrap();
        if let Some(more) = allowed.checked_sub(self.pages) {
            let unused = (self.pages + self.withheld.len()) as u32..allowed as u32;
            let returning = self.withheld.drain(self.withheld.len().saturating_sub(more)..);
            free.splice(..0, unused.rev().chain(returning));
            (self.pages, self.untouched) = (allowed, self.untouched + more);
            return;
        }
        let released = (self.released_at_once / page_size) as usize;
        let mut fewer = (self.pages - allowed).min(free.len()).min(self.untouched + released);
        if fewer > self.untouched && !link.release(&free[self.untouched..fewer]) {
            fewer = self.untouched;
        }
        link.release_unused(&free[..fewer.min(self.untouched)]);
        self.withheld.extend(free.drain(..fewer));
        (self.pages, self.untouched) = (self.pages - fewer, self.untouched.saturating_sub(fewer));
        self.has_plenty = false;
    }

    /// The bytes in memory and on disk, apart from its past, which gives way whenever room is wanted.
    pub fn usage(&self) -> (u64, u64) {
        let in_use = self.pages - self.ready.len() - self.pool.free.lock().unwrap().len();
        ((in_use as u64 * u64::from(self.page_size)).saturating_sub(self.past.size()), self.spill.bytes())
    }

    /// Starts the streams with the tails from a checkpoint.
    pub fn inherit(&mut self, checkpoint: &Fetched) {
        for (to, extents) in checkpoint.tails() {
            *self.total(to) += extents.size();
            self.streams.insert(to, Stream { origin: extents.range().end, extents, ..Stream::new() });
        }
        checkpoint.pages.iter().for_each(|page| self.scrubber.watch(page));
        self.has_used_disk = !checkpoint.pages.is_empty();
    }

    /// What is left of the run in which the rank last wrote to `to`.
    pub fn room(&self, to: Rank) -> Span {
        self.streams.get(&Destination::Rank(to)).map(|stream| stream.run.room()).unwrap_or_default()
    }

    /// Takes note of what the rank has written to its pages.
    pub fn appended(&mut self, to: Rank, span: Span) -> Result<(), Corrupt> {
        let stream = self.streams.entry(Destination::Rank(to)).or_insert_with(Stream::new);
        let empty_page = || {
            let index = self.ready.pop_front()?;
            let page = Page::new(Place::Shared(Arc::new(Borrowed { pool: self.pool.clone(), index })));
            self.filling.insert(index, (page, 0));
            Some(index)
        };
        if span.len == 0 || self.cutter.place(&mut stream.run, span.len as usize, empty_page) != Some(span) {
            return Err(Corrupt);
        }
        let (page, filled) = self.filling.get_mut(&span.page).expect("a page with room is being filled");
        stream.extents.push(page, span.offset.into(), span.len.into());
        self.backlog += u64::from(span.len);
        *filled += span.len;
        if *filled == self.page_size {
            self.spillable.push_back(Arc::downgrade(page));
            self.filling.remove(&span.page);
        }
        Ok(())
    }

    /// The rank has been captured, and will add nothing to the pages that it had begun.
    pub fn close_pages(&mut self) {
        self.past.note_capture();
        self.cutter = Cutter::new(self.page_size);
        self.streams.values_mut().for_each(|stream| stream.run = Run::default());
        let closed = std::mem::take(&mut self.filling).into_values();
        self.spillable.extend(closed.map(|(page, _)| Arc::downgrade(&page)));
    }

    pub fn append_output(&mut self, to: Destination, mut bytes: &[u8]) {
        self.output += bytes.len() as u64;
        let stream = self.streams.entry(to).or_insert_with(Stream::new);
        while !bytes.is_empty() {
            let (page, filled) = stream.open.get_or_insert_with(|| (Page::new(Place::Heap(Vec::new())), 0));
            let (part, rest) = bytes.split_at(bytes.len().min((self.page_size - *filled) as usize));
            if let Place::Heap(page) = &mut *page.0.write().unwrap() {
                page.extend_from_slice(part);
            }
            self.output_spillable.extend(stream.advance(part.len() as u32, self.page_size));
            bytes = rest;
        }
    }

    /// Whether the rank should wait before it prints more.
    pub fn is_output_full(&self) -> bool {
        self.output_in_memory() > 4 * OUTPUT_IN_MEMORY
    }

    pub fn free(&mut self, to: Destination, end: u64) {
        let extents = &mut self.streams.get_mut(&to).expect("what is freed was written").extents;
        if let Destination::Rank(to) = to {
            self.past.note_backlog(self.backlog);
            self.past.keep(to, extents, end);
        }
        let before = extents.size();
        extents.free_before(end);
        let freed = before - extents.size();
        *self.total(to) -= freed;
        self.reader.free(to, end);
        for spillable in [&mut self.spillable, &mut self.output_spillable] {
            while spillable.pop_front_if(|page| page.strong_count() == 0).is_some() {}
        }
    }

    pub fn is_spilling(&self) -> bool {
        self.under_way > 0
    }

    /// Frees the memory of the pages that have been written to disk.
    pub fn collect_spilled(&mut self, now: Time) {
        for (weak, written) in self.spill.take_finished() {
            self.under_way -= 1;
            let Some(page) = weak.upgrade() else { continue };
            if let Some(block) = written {
                *page.0.write().unwrap() = Place::Disk(block);
                self.scrubber.watch(&page);
                self.has_used_disk = true;
            } else {
                self.spill_from = now + SPILL_RETRY;
                let is_output = matches!(*page.0.read().unwrap(), Place::Heap(_));
                if is_output { &mut self.output_spillable } else { &mut self.spillable }.push_front(weak);
            }
        }
    }

    /// Keeps the rank supplied with pages, spilling if need be, and says how full the log is.
    /// `received` gives the bytes in it that only await their receivers' checkpoints.
    pub fn tend(
        &mut self,
        link: &mut DaemonEnd,
        spiller: &Spiller,
        now: Time,
        received: impl FnOnce() -> u64,
    ) -> Pressure {
        self.follow_mapping(link);
        let unreceived_pages = (self.most_unreceived / u64::from(self.page_size)) as usize;
        let wanted = READY.min(self.pages.min(unreceived_pages) / 16).max(1);
        let budget = self.pages as u64 * u64::from(self.page_size);
        self.budget.note_backlog(self.backlog);
        self.past.note_backlog(self.backlog);
        let is_small = self.backlog + self.output < OUTPUT_IN_MEMORY.min(budget / 2);
        let is_easy = self.has_plenty && self.backlog <= budget / 2 && self.output < OUTPUT_IN_MEMORY;
        let is_high = self.watermark.is_passed_by(self.backlog);
        if self.ready.len() >= wanted && (is_small || is_easy && budget <= self.budget.bytes) {
            return Pressure::None;
        }
        self.give_up_past_if_short(wanted);
        link.set_log_pages(self.pages as u32);
        let received = received();
        let is_too_far_ahead = self.backlog.saturating_sub(received) > self.most_unreceived;
        let free = {
            let mut free = self.pool.free.lock().unwrap();
            while self.ready.len() < wanted
                && !is_too_far_ahead
                && let Some(page) = free.pop_if(|&mut page| link.give_page(page))
            {
                self.ready.push_back(page);
            }
            free.len()
        };
        self.untouched = self.untouched.min(free);
        if free < self.pages / 8 && received > budget / 2 {
            self.budget.note_outgrown();
        }
        // It spills even what only awaits checkpoints, since those may be late for a machine that the rank never talks to.
        let reserve = (self.pages / 16).clamp(1, SPILLING);
        self.has_plenty = free >= reserve.max(self.pages / 8);
        let excess = self.pages.saturating_sub((self.budget.bytes / u64::from(self.page_size)) as usize);
        let shortage = reserve.max(excess).saturating_sub(free);
        self.spill_as_needed(shortage.min(SPILLING), spiller, now);
        self.starved_since = self.ready.is_empty().then(|| self.starved_since.unwrap_or(now));
        if self.starved_since.is_some_and(|since| !self.is_spilling() || now >= since + SPILL_PATIENCE) {
            Pressure::Full
        } else if is_high || free < self.pages / 8 {
            Pressure::Filling
        } else {
            Pressure::None
        }
    }

    fn spill_as_needed(&mut self, shortage: usize, spiller: &Spiller, now: Time) {
        if self.spillable.len() > 2 * self.pages {
            self.spillable.retain(|page| page.strong_count() > 0);
        }
        while now >= self.spill_from {
            let under_way = self.under_way;
            let queue =
                if under_way < shortage && !self.spillable.is_empty() && self.spill.bytes() < self.spill_room
                {
                    &mut self.spillable
                } else if self.output_in_memory() > OUTPUT_IN_MEMORY && under_way < SPILLING / 4 {
                    &mut self.output_spillable
                } else {
                    return;
                };
            let Some(slot) = self.spill.reserve() else { return };
            spiller.spill(queue.pop_front().expect("it was just seen to have pages"), slot);
            self.under_way += 1;
        }
    }

    fn output_in_memory(&self) -> u64 {
        self.output_spillable.len() as u64 * u64::from(self.page_size)
    }

    fn total(&mut self, to: Destination) -> &mut u64 {
        if let Destination::Rank(_) = to { &mut self.backlog } else { &mut self.output }
    }
}

impl Stream {
    fn new() -> Stream {
        Stream { extents: Extents::starting_at(ORIGIN), origin: ORIGIN, run: Run::default(), open: None }
    }

    /// Adds the next `len` bytes of the open page. Returns the page if that fills it.
    fn advance(&mut self, len: u32, page_size: u32) -> Option<Weak<Page>> {
        let (page, filled) = self.open.as_mut().expect("a page is open");
        self.extents.push(page, (*filled).into(), len.into());
        *filled += len;
        self.open.take_if(|&mut (_, filled)| filled == page_size).map(|(page, _)| Arc::downgrade(&page))
    }
}
