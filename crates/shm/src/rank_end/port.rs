//! What the protocol's engine calls: taking pieces, appending to the sender log, and reporting receipts.

use super::RankEnd;
use crate::holds::Hold;
use crate::lane::{Cargo, LONG_MESSAGE, is_worth_lending};
use crate::layout::{MAPPED_AHEAD, Mapping, RECEIPT_RING, Setup};
use crate::record::{Record, split_piece};
use crate::ring::footprint;
use crate::tally::Counted;
use regrow_protocol::lane::{Clearance, Passage};
use regrow_protocol::lateness::{Occasion, Reason};
use regrow_protocol::rank::{Arrival, Port, Report};
use regrow_protocol::receipt::{Receipt, is_glance};
use regrow_protocol::{Mark, Rank};
use rustix::process::{Resource, getrlimit};
use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const CORRUPT: &str = "the program has overwritten the memory that it shares with its daemon";

/// The daemon is woken once this few empty pages are left.
const FEW_PAGES: u64 = 32;
/// A message is copied, digested and shipped this much at a time. That stays in the nearest cache, and the receiver works meanwhile.
const PART: usize = 16 << 10;
const CACHE_LINE: usize = 64;
/// Beyond this the processor fetches ahead by itself.
const MOST_PREFETCHED: usize = 1 << 10;

/// A forecast that is written this many outcomes ahead waits for the daemon's next tick, unless so many are waiting already.
const LONG_LEAD: u64 = 8000;
const MOST_UNSAVED_FORECASTS: u64 = 3;

impl RankEnd {
    /// Reports a receipt that the daemon need not decode.
    #[inline]
    fn pass_on(&mut self, receipt: &Receipt, is_observation: bool) {
        if self.is_muted {
            return;
        }
        let (mut short, mut long) = ([0; _], std::mem::take(&mut self.encoded));
        let encoded = match receipt {
            Receipt::Short(receipt) => receipt.encode(&mut short),
            _ => {
                long.clear();
                receipt.encode(&mut long);
                &long
            }
        };
        self.carrying.note_encoded(encoded, is_observation);
        if encoded.len() <= RECEIPT_RING / 2 {
            self.mention_receipts(encoded);
        } else {
            self.mention(&Record::Report(Report::Carried(receipt.clone())));
        }
        self.encoded = long;
    }

    /// The log is never in the cache, and the next message of this length would have to wait for it before it could leave.
    #[inline]
    fn prefetch_room(&self, to: Rank, len: usize) {
        let room = self.runs[to as usize].room();
        let len = (len + CACHE_LINE).min(MOST_PREFETCHED).min(room.len as usize);
        let start =
            self.mapping.log(room.page as usize * self.setup.page_size as usize + room.offset as usize, len);
        for offset in (0..len).step_by(CACHE_LINE) {
            // SAFETY: every x86-64 has this instruction, which never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset).cast()) };
        }
    }

    /// That of the next `len` bytes for `to`.
    #[inline]
    fn passage(&self, to: Rank, len: u32) -> Passage {
        if self.sending.has_lane_to(to) {
            return Passage::Lane;
        }
        let repeats = self.mapping.repeats().get(to as usize).filter(|_| self.setup.incarnation > 0);
        let end = self.sending.appended_for(to) + u64::from(len);
        if repeats.is_some_and(|it| end < it.load(Relaxed)) { Passage::Repeat } else { Passage::Daemon }
    }

    /// Whether some receiver is known to have more from a predecessor than has been sent again.
    pub fn owes_sends(&self) -> bool {
        let mut repeats = (0..self.setup.ranks).zip(self.mapping.repeats());
        repeats.any(|(to, len)| self.sending.appended_for(to) < len.load(Relaxed))
    }

    /// Wakes the daemon for a hold. If no receipt has done that, it is to time the saving from now.
    #[cold]
    fn hand_over_hold(&mut self) {
        self.is_urgent = true;
        // Only a rank that could ask its loggers has a use for that time.
        if self.loggers.asking.is_none() {
            return;
        }
        if !self.is_stamping {
            self.mention(&Record::Stamp(Some(crate::clock())));
        }
        (self.has_stamped, self.is_stamping) = (false, false);
        self.mention(&Record::Stamp(None));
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
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        while let Some((record, next)) = self.inbox.peek().expect(CORRUPT) {
            let (source, bytes, end) = split_piece(record).expect(CORRUPT);
            self.has_taken = true;
            if let Some(fresh) = self.receiving.merger.trim(source, bytes, end) {
                let consumed = consume(Arrival { source, bytes: fresh, end, is_digested: false });
                self.inbox.advance(next);
                return Some(consumed);
            }
            self.inbox.advance(next);
        }
        let consumed = self.receiving.take(&mut self.carrying, consume);
        if std::mem::take(&mut self.carrying.is_full) {
            self.tell(&Record::RefusedLane);
        }
        consumed
    }

    fn take_into(&mut self, source: Rank, room: &mut [u8]) -> Option<Mark> {
        self.receiving.take_into(source, room)
    }

    fn append(&mut self, to: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        let (mut appended, mut held_for) = (0, None);
        self.needs_page = false;
        self.end_polling();
        if self.is_away && len >= LONG_MESSAGE && self.sending.has_lane_to(to) {
            self.set_away(false);
        }
        // These bytes may be stuck too, and then `leave` would find nothing new to say.
        self.is_urgent |= self.is_away;
        if self.header().from_daemon.lane_changes.load(Acquire) != self.lane_changes {
            self.change_lanes();
        }
        // An earlier release need not keep these bytes off their lane.
        self.follow_releases();
        let page_size = self.setup.page_size as usize;
        let has_lane = self.sending.has_lane_to(to);
        if has_lane && len >= LONG_MESSAGE {
            self.sending.expect_long_message(to, is_worth_lending(len, self.log_growth.has_huge_pages()));
        }
        while appended < len {
            let empty_page = || {
                self.empty_pages.refresh();
                self.is_urgent |= self.empty_pages.unread() < FEW_PAGES * footprint(size_of::<u32>()) as u64;
                let page = self.empty_pages.pop(|page| u32::from_le_bytes(page.try_into().expect(CORRUPT)));
                let page = page.expect(CORRUPT)?;
                map_ahead(&mut self.mapping, &self.setup, page);
                self.log_growth.begin_page(&self.mapping, page as usize * page_size, page_size);
                self.sending.forget(page as usize * page_size..(page as usize + 1) * page_size);
                Some(page)
            };
            let is_same_run = self.runs[to as usize].room().len > 0;
            let Some(span) = self.cutter.place(&mut self.runs[to as usize], len - appended, empty_page)
            else {
                self.needs_page = true;
                break;
            };
            if self.carrying.carrier.has_observed() {
                // The daemon's path carries nothing, so those bytes wait in any case. This way that is counted.
                let must_hold = self.carrying.carrier.must_hold() || !self.sending.has_lane_to(to);
                self.reasons.end_observations(must_hold);
                must_hold.then(|| self.gate.demand_hold());
            }
            let passage = self.passage(to, span.len);
            self.gate.note_passage(passage);
            let (hold, needs) = self.gate.before_append(to);
            self.carrying.carrier.note_append(needs);
            let is_new_hold = hold.is_some() && self.setup.protected;
            if let Some(hold) = hold.filter(|_| is_new_hold) {
                self.reasons.note_hold();
                self.mention(&Record::Report(hold));
            }
            let cleared = self.cleared();
            if !cleared.covers(needs) {
                held_for = Some(self.note_held(needs, cleared));
            }
            let is_minded = has_lane && !cleared.covers(needs) && self.mind(needs, cleared);
            self.is_urgent |= passage == Passage::Daemon;
            if is_new_hold && !is_minded {
                self.hand_over_hold();
            }
            let start = span.page as usize * page_size + span.offset as usize;
            let end = start + span.len as usize;
            for at in (start..end).step_by(PART) {
                let part = PART.min(end - at);
                // SAFETY: `log` checks the bounds, and the daemon reads only what it has been told of.
                let digest =
                    fill(unsafe { std::slice::from_raw_parts_mut(self.mapping.log(at, part), part) });
                appended += part;
                if len < LONG_MESSAGE && cleared.covers(needs) {
                    let cargo = &mut Cargo { log: &self.mapping, cleared, carrying: &mut self.carrying };
                    if self.sending.ship_at_once(to, at..at + part, digest, cargo) {
                        continue;
                    }
                }
                self.sending.append(to, at..at + part, digest, needs);
                if has_lane {
                    self.ship_from_log(|sending, cargo| sending.ship_latest(to, len - appended, cargo));
                }
            }
            if !(passage != Passage::Daemon && is_same_run && self.count(Counted::BytesFor(to), span.len)) {
                self.mention(&Record::Appended { to, span });
            }
            if appended < len && self.is_urgent {
                self.wake_daemon();
            }
        }
        if let Some(reason) = held_for.filter(|_| !self.needs_page) {
            self.header().counts.note_held_send(reason);
        }
        self.prefetch_room(to, len);
        if has_lane && len >= LONG_MESSAGE {
            self.allow_lingering(appended);
            self.log_growth.note_long_message(len);
        }
        appended
    }

    fn report(&mut self, report: Report) {
        if let Report::Foreseen { forecasts, deliveries } = report {
            return self.report_foreseen(forecasts, deliveries);
        } else if let Report::Receipt(_) | Report::Carried(_) = report {
            if !self.setup.protected {
                return;
            }
            self.has_unsaved = true;
        }
        // A daemon that a reading woke would take the rank's core inside the very interval that the program is timing.
        // Whatever has to wait for one of these receipts wakes the daemon.
        match &report {
            Report::Carried(receipt) => return self.pass_on(receipt, receipt.holds_sends()),
            Report::Receipt(receipt @ Receipt::Short(_)) => {
                self.reasons.note_receipt();
                self.gate.note_report(&report);
                return self.pass_on(receipt, false);
            }
            _ => {}
        }
        let mut can_wait = match report {
            Report::Receipt(Receipt::Decided { call, .. }) => is_glance(call),
            Report::Receipt(Receipt::Sent(_) | Receipt::Missed { .. }) => true,
            Report::Receipt(Receipt::Forecast(_)) => std::mem::take(&mut self.can_forecast_wait),
            // The daemon asks about a wait only once it has lasted for a tick.
            Report::Awaiting { .. } => true,
            // This comes again with each message that is received, and only shows that there is no stalemate.
            Report::Throttle(source) => self.receiving.merger.is_throttled(source),
            _ => false,
        };
        if matches!(&report, Report::Receipt(receipt) if receipt.holds_sends()) {
            self.reasons.note_receipt();
            can_wait |= self.keeps_quiet();
            if can_wait {
                self.has_stamped = false;
                if std::mem::take(&mut self.is_stamping) {
                    self.mention(&Record::Stamp(None));
                }
            } else if !std::mem::replace(&mut self.has_stamped, true) {
                self.is_stamping = true;
                self.tell(&Record::Stamp(Some(crate::clock())));
            }
        }
        if !self.is_muted {
            self.carrying.note_report(&report);
        }
        self.gate.note_report(&report);
        self.receiving.note_report(&report);
        match report {
            Report::Needs { source, .. } if self.receiving.has_lane_from(source) => {
                self.mention(&Record::Report(report))
            }
            _ if can_wait => self.mention(&Record::Report(report)),
            _ => self.tell(&Record::Report(report)),
        }
    }

    #[inline]
    fn report_foreseen(&mut self, forecasts: u64, deliveries: u64) {
        if !self.setup.protected {
            return;
        }
        self.has_unsaved = true;
        self.gate.note_report(&Report::Foreseen { forecasts, deliveries });
        let is_same = std::mem::replace(&mut self.forecasts, forecasts) == forecasts;
        if !(is_same
            && deliveries <= u16::MAX.into()
            && self.count(Counted::ForeseenDeliveries, deliveries as u32))
        {
            self.mention(&Record::Report(Report::Foreseen { forecasts, deliveries }));
        }
    }

    fn missed(&mut self, call: u64) {
        self.has_unsaved = true;
        if !self.is_muted {
            self.header().from_rank.missed.store(call, Release);
        }
    }

    fn note_forecast(&mut self, lead: u64) {
        let unsaved = self.forecasts_written.saturating_sub(self.cleared_by_daemon().forecasts);
        self.can_forecast_wait = lead >= LONG_LEAD && unsaved < MOST_UNSAVED_FORECASTS;
        self.forecasts_written += 1;
    }

    #[inline]
    fn explain(&mut self, occasion: Occasion) {
        if self.setup.protected {
            self.reasons.note(occasion, &self.mapping.header().counts);
        }
    }
}
