//! All that a rank decides about carrying. Its driver only moves the bytes.

use super::entry::Holders;
use super::table::{OWN, Slot, Table};
use super::{Entry, Malformed, Mode, Safe, Settings, frame};
use crate::IncarnationId;
use crate::lane::Clearance;
use crate::rank::Report;
use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::Range;

/// An entry that has become safe goes on as a bare mark, to streams that are no more than this many growths behind.
const MARKS_REMEMBERED: u64 = 256;
/// With fewer growths than this since the last frame, to share marks costs more than it saves.
const FLOOD: u64 = 32;

/// Which of its own receipts a rank has to send.
#[derive(Clone, Copy, Debug)]
pub enum Due {
    /// Those up to the latest observation that a send with this clearance follows.
    Cleared(Clearance),
    /// For its loggers.
    All,
}

/// One growth of a row of the table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Growth {
    slot: Slot,
    start: u64,
    /// Zero if only its safe mark is news.
    end: u64,
    /// Where its record begins in the ring.
    record: u64,
}

/// Buffers that are used again, and are no part of the state.
#[derive(Clone, Debug, Default)]
struct Scratch {
    frame: Vec<u8>,
    /// The cursors between which that leads, and whether it can be sent.
    framed: Option<(Range<u64>, bool)>,
    /// For each slot, the number of the latest frame that it is in.
    latest_frames: Vec<u64>,
    frames: u64,
    news: Vec<u8>,
    encoded: Vec<u8>,
    /// Where the rank's own receipts that were staged end.
    own_end: u64,
    staged: Vec<Staged>,
    marks: Vec<Slot>,
}

/// An entry with news, whose bytes are behind the end of its row.
#[derive(Clone, Debug)]
struct Staged {
    slot: Slot,
    /// Where its holders are in its frame.
    holders: Range<usize>,
    is_spread: bool,
}

/// There is one for each incarnation. It must see each report that reaches the daemon, and each append.
///
/// A *cursor* counts the table's growths, and so says what a stream has had. That of a new lane's stream is zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Carrier {
    settings: Settings,
    table: Table,
    growths: VecDeque<Growth>,
    /// How many came before those. They are safe.
    forgotten: u64,
    /// Each growth before this cursor is safe.
    safe_in_ring: u64,
    /// No stream has a greater cursor.
    framed: u64,
    ring_end: u64,
    shared: u64,
    told: Safe,
    /// Where the receipt of the latest observation ends, if there has been one since the last append.
    observed: Option<u64>,
    /// How far the rank's own receipts are to be carried, once the appends that need so much are cleared.
    due: VecDeque<(Clearance, u64)>,
    scratch: Scratch,
}

impl Carrier {
    pub fn new(own: IncarnationId, ranks: u32, settings: Settings) -> Carrier {
        Carrier {
            settings,
            table: Table::new(own, ranks),
            growths: VecDeque::new(),
            forgotten: 0,
            safe_in_ring: 0,
            framed: 0,
            ring_end: 0,
            shared: 0,
            told: Safe::default(),
            observed: None,
            due: VecDeque::new(),
            scratch: Scratch::default(),
        }
    }

    /// The job has come to have enough racks to survive the loss of one.
    pub fn span_racks(&mut self) {
        self.settings.spans_racks = true;
    }

    /// Where the receipts that the rank has made end.
    #[inline]
    pub fn made(&self) -> u64 {
        self.table[OWN].filled()
    }

    /// Drops the rank's own receipts, and goes on from `made`. What depends on them then waits until they are saved.
    pub fn skip_to(&mut self, made: u64) {
        self.table[OWN].start = made;
        self.table[OWN].bytes.clear();
    }

    /// Call with each report, which must have reached the daemon before the next frame is made.
    #[inline]
    pub fn note_report(&mut self, report: &Report) {
        let (Report::Receipt(receipt) | Report::Carried(receipt)) = report else { return };
        let is_observation = matches!(report, Report::Carried(_)) && receipt.holds_sends();
        let mut encoded = std::mem::take(&mut self.scratch.encoded);
        encoded.clear();
        receipt.encode(&mut encoded);
        self.note_encoded(&encoded, is_observation);
        self.scratch.encoded = encoded;
    }

    /// The same, for a receipt that has been encoded already.
    #[inline]
    pub fn note_encoded(&mut self, receipt: &[u8], is_observation: bool) {
        let own = &mut self.table[OWN];
        if self.settings.mode != Mode::Daemon {
            own.trim();
            own.bytes.extend_from_slice(receipt);
        }
        let made = own.filled();
        if made - own.start.max(own.end) > self.settings.bounds.frame {
            self.skip_to(made);
        }
        if is_observation {
            self.observed = Some(made);
        }
    }

    /// Whether there has been an observation since the last append.
    #[inline]
    pub fn has_observed(&self) -> bool {
        self.observed.is_some()
    }

    /// Whether the next append has to wait for the observations before it after all.
    #[inline]
    pub fn must_hold(&self) -> bool {
        let (Some(observed), own) = (self.observed, &self.table[OWN]) else { return false };
        let from = self.due.back().map_or(0, |due| due.1).max(own.end);
        let is_too_much = observed > from && (from < own.start || observed - from > self.settings.bounds.own);
        self.settings.mode != Mode::Carry || is_too_much
    }

    /// Call with what each append needs.
    #[inline]
    pub fn note_append(&mut self, needs: Clearance) {
        if let Some(observed) = self.observed.take()
            && self.settings.mode == Mode::Carry
        {
            self.due.pop_back_if(|due| due.0 == needs);
            self.due.push_back((needs, observed));
        }
    }

    /// Call with the daemon's latest word, having read the clearance first.
    #[inline]
    pub fn follow(&mut self, safe: Safe) {
        if std::mem::replace(&mut self.told, safe) != safe {
            self.note_told();
        }
    }

    #[cold]
    fn note_told(&mut self) {
        let saved = self.told.saved.min(self.made());
        self.table[OWN].note_safe(saved);
        while self.due.pop_front_if(|due| due.1 <= saved).is_some() {}
        let unsafe_ones = self.growths.range((self.safe_in_ring - self.forgotten) as usize..);
        for growth in unsafe_ones.take_while(|it| it.record < self.told.kept) {
            self.table[growth.slot].note_safe(growth.end);
        }
        self.forget_safe();
    }

    /// The cursor of a stream that has had the latest frame.
    #[inline]
    pub fn cursor(&self) -> u64 {
        self.forgotten + self.growths.len() as u64
    }

    /// Call before each [`frame`](Self::frame). Gives the entry of the rank's own receipts that have become due, if any.
    /// Write it to the ring as one record, and call [`keep_own`](Self::keep_own).
    ///
    /// `None` if some have been dropped. Then, or if the ring is full, nothing may be sent until more is safe.
    #[inline]
    pub fn stage_own(&mut self, due: Due) -> Option<&[u8]> {
        let own = &self.table[OWN];
        while self.due.pop_front_if(|due| due.1 <= own.end).is_some() {}
        let end = match due {
            Due::Cleared(cleared) => {
                self.due.iter().take_while(|due| cleared.covers(due.0)).last().map_or(0, |due| due.1)
            }
            Due::All => own.filled(),
        };
        if end <= own.end {
            return Some(&[]);
        }
        self.scratch.news.clear();
        own.entry(own.end..end)?.0.encode(&mut self.scratch.news);
        self.scratch.own_end = end;
        Some(&self.scratch.news)
    }

    /// What was staged last is at `record` in the ring.
    #[inline]
    pub fn keep_own(&mut self, record: Range<u64>) {
        (self.shared, self.ring_end) = (self.scratch.own_end, record.end);
        if self.settings.replicas == 1 {
            self.table[OWN].note_safe(self.shared);
        }
        self.grow(OWN, self.shared, record.start);
    }

    /// How far the rank's own receipts can have left it.
    #[inline]
    pub fn shared(&self) -> u64 {
        self.shared
    }

    /// Whether the next frame is worth a call of [`share_marks`](Self::share_marks).
    #[inline]
    pub fn is_flooded(&self) -> bool {
        self.cursor() - self.framed >= FLOOD
    }

    /// Trades the safe marks of what is about to be sent with the other ranks of this machine. `exchange` gets this
    /// rank's, and gives any that one of them has had.
    ///
    /// A receipt travels one rank in each step, and so does the news that it is safe. Without this shortcut that news may
    /// never catch up, and the receipt goes all over its rack.
    pub fn share_marks(&mut self, mut exchange: impl FnMut(IncarnationId, u64) -> u64) {
        for growth in self.growths.range(self.framed.saturating_sub(self.forgotten) as usize..) {
            let row = &mut self.table[growth.slot];
            row.note_safe(exchange(row.origin, row.safe).min(row.end));
        }
        self.forget_safe();
    }

    /// What must go before any cleared bytes of a stream with this cursor, which may be nothing.
    /// `None` if that is too much. Those bytes must then wait until more is safe.
    #[inline]
    pub fn frame(&mut self, cursor: u64) -> Option<&[u8]> {
        let span = cursor..self.cursor();
        if span.is_empty() {
            return Some(&[]);
        }
        self.framed = span.end;
        let fits = match &self.scratch.framed {
            Some((framed, fits)) if *framed == span => *fits,
            _ => self.make_frame(cursor).is_some(),
        };
        self.scratch.framed = Some((span, fits));
        fits.then_some(&self.scratch.frame)
    }

    fn make_frame(&mut self, cursor: u64) -> Option<()> {
        let Scratch { frame, latest_frames, frames, .. } = &mut self.scratch;
        frame::begin(self.settings.holder, frame);
        *frames += 1;
        for growth in self.growths.range(cursor.saturating_sub(self.forgotten) as usize..) {
            if latest_frames.len() <= growth.slot as usize {
                latest_frames.resize(growth.slot as usize + 1, 0);
            }
            if std::mem::replace(&mut latest_frames[growth.slot as usize], *frames) == *frames {
                continue;
            }
            let row = &self.table[growth.slot];
            let (entry, holders) = row.entry(growth.start..row.end)?;
            if entry.bytes.len() as u64 > self.settings.bounds.frame {
                return None;
            }
            entry.encode_with(holders, frame);
            if frame.len() as u64 > self.settings.bounds.frame {
                return None;
            }
        }
        if frame.len() == frame::HEADER {
            frame.clear();
        }
        Some(())
    }

    /// A frame with all that is unsafe of what has been kept since this cursor, and one entry for each origin. No stream gets it.
    /// If it is written to the ring, call [`keep_summary`](Self::keep_summary).
    pub fn summary(&mut self, cursor: u64) -> Option<&[u8]> {
        self.scratch.framed = None;
        self.make_frame(cursor).map(|()| &self.scratch.frame[..])
    }

    pub fn keep_summary(&mut self, record: Range<u64>) {
        self.ring_end = record.end;
    }

    /// Enough loggers have all that the frames up to this cursor carried.
    pub fn note_logged(&mut self, cursor: u64) {
        for index in self.safe_in_ring..cursor {
            let growth = &self.growths[(index - self.forgotten) as usize];
            self.table[growth.slot].note_safe(growth.end);
        }
        self.forget_safe();
    }

    /// Reads a frame, which must follow all earlier ones of its stream, and gives the entries that are news.
    ///
    /// If there are any, write them to the ring as one record, which counts only if the inlet then admits it. Only if
    /// it does, call [`keep`](Self::keep) and go on with that stream.
    #[inline]
    pub fn stage(&mut self, frame: &[u8]) -> Result<&[u8], Malformed> {
        let Scratch { news, staged, marks, .. } = &mut self.scratch;
        news.clear();
        staged.clear();
        marks.clear();
        let (sender, mut list) = frame::split(frame)?;
        while !list.is_empty() {
            let (entry, holders) = Entry::split_off(&mut list).ok_or(Malformed)?;
            let Some(slot) = self.table.slot_of(entry.origin) else { continue };
            let row = &mut self.table[slot];
            if entry.end() <= row.safe {
                marks.extend((!entry.bytes.is_empty()).then_some(slot));
                continue;
            } else if entry.at > row.end.max(entry.safe) || slot == OWN && entry.end() > row.filled() {
                return Err(Malformed);
            }
            let was_unsafe = row.safe < row.end;
            row.note_safe(entry.safe);
            if entry.end() > row.end && slot != OWN {
                let bytes = &entry.bytes[(row.end - entry.at) as usize..];
                Entry { safe: row.safe, at: row.end, bytes, ..entry }.encode(news);
                row.stage(bytes);
                let end = frame.len() - list.len() - entry.bytes.len();
                staged.push(Staged {
                    slot,
                    holders: end - size_of_val(holders.machines)..end,
                    is_spread: holders.is_spread,
                });
                continue;
            } else if (row.safe + 1..=row.end).contains(&entry.end()) {
                row.count(entry.end(), sender, holders, &self.settings);
            }
            marks.extend((was_unsafe && row.safe == row.end).then_some(slot));
        }
        while let Some(slot) = self.scratch.marks.pop() {
            self.announce(slot);
        }
        if self.scratch.staged.is_empty() {
            self.forget_safe();
        }
        Ok(&self.scratch.news)
    }

    /// The news in `frame`, which was the last to be staged, is at `record` in the ring. So this machine holds it.
    #[inline]
    pub fn keep(&mut self, frame: &[u8], record: Range<u64>) {
        let (sender, _) = frame::split(frame).expect("it was staged");
        for index in 0..self.scratch.staged.len() {
            let Staged { slot, holders, is_spread } = self.scratch.staged[index].clone();
            let (end, machines) = (self.table[slot].filled(), frame[holders].as_chunks().0);
            if self.grow(slot, end, record.start) {
                self.table[slot].count(end, sender, Holders { machines, is_spread }, &self.settings);
            }
        }
        self.ring_end = record.end;
        self.forget_safe();
    }

    /// All in the ring before this position is safe.
    #[inline]
    pub fn unsafe_from(&self) -> u64 {
        let first = self.growths.get((self.safe_in_ring - self.forgotten) as usize);
        first.map_or(self.ring_end, |growth| growth.record)
    }

    /// Has the row's safe mark sent to every stream, since a neighbour takes more to be unsafe. One entry that it never
    /// heard of again would make its daemon read all that follows that in its ring, and send it to the loggers.
    #[inline]
    fn announce(&mut self, slot: Slot) {
        if self.table[slot].changed <= self.framed {
            self.push(Growth { slot, start: self.table[slot].end, end: 0, record: self.ring_end });
        }
    }

    #[inline]
    fn push(&mut self, growth: Growth) {
        self.table[growth.slot].changed = self.cursor() + 1;
        self.growths.push_back(growth);
    }

    #[inline]
    fn grow(&mut self, slot: Slot, end: u64, record: u64) -> bool {
        let start = self.table[slot].end;
        if start < end {
            self.table[slot].extend_to(end);
            self.push(Growth { slot, start, end, record });
        }
        start < end
    }

    #[inline]
    fn forget_safe(&mut self) {
        let is_safe = |growth: &Growth| growth.end <= self.table[growth.slot].safe;
        while self.growths.get((self.safe_in_ring - self.forgotten) as usize).is_some_and(is_safe) {
            self.safe_in_ring += 1;
        }
        let forgotten = self.safe_in_ring.min(self.cursor().saturating_sub(MARKS_REMEMBERED));
        self.growths.drain(..(forgotten - std::mem::replace(&mut self.forgotten, forgotten)) as usize);
        self.scratch.framed = None;
    }
}

impl PartialEq for Scratch {
    fn eq(&self, _: &Scratch) -> bool {
        true
    }
}

impl Eq for Scratch {}

impl Hash for Scratch {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
