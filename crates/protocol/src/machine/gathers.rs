//! Gathers: how a machine finds the carried receipts of the ranks that it is recovering, whoever holds them.
//!
//! The question spreads along the [tree](super::tree) from the machine that asks, and the answers are merged on their way
//! back. A machine answers only in the era of the question. By then it has shut out every incarnation that was replaced,
//! and has pooled what it got from those. A new era voids all gathers, since a machine that has answered may have got
//! more from one that now never will.
//!
//! A machine that restarts a rank of its own has that rank's ring, and so asks nobody.

use super::parcel::{self, Parcel};
use super::pool::Pool;
use super::stretches::{Stretch, Stretches};
use super::tree::Seat;
use super::{Context, World};
use crate::message::{GatherId, Message, Part, Want};
use crate::{MachineId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A repeated question brings the whole answer again, which must not fill a slow link.
const FIRST_REMINDER: Duration = Duration::from_millis(100);
const LAST_REMINDER: Duration = Duration::from_millis(800);
/// After this long a gather takes detours whatever pings say. A link may carry those, and lose every long answer.
const DISTRUST: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Gather {
    /// The neighbour that the question came from, unless it is this machine's own.
    asker: Option<MachineId>,
    wants: Vec<Want>,
    awaited: BTreeMap<MachineId, Parcel>,
    found: Stretches,
    began: Time,
    asked: Time,
    reminder: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gathers {
    /// Those that are complete stay, in case the answer is lost.
    known: BTreeMap<GatherId, Gather>,
    /// Questions that have overtaken their roster.
    early: BTreeMap<GatherId, (MachineId, Vec<Want>)>,
}

impl Gathers {
    pub fn begin_era(&mut self, seat: &Seat, pool: &Pool, cx: &mut Context<impl World>) {
        self.forget();
        for (id, (asker, wants)) in std::mem::take(&mut self.early) {
            self.handle_question(asker, id, wants, seat, pool, cx);
        }
    }

    pub fn forget(&mut self) {
        self.known.clear();
    }

    /// Asks for those of `wants` that this machine has not asked for in this era.
    pub fn ask(&mut self, mut wants: Vec<Want>, seat: &Seat, pool: &Pool, cx: &mut Context<impl World>) {
        wants.retain(|&want| self.own(want).is_none());
        if !wants.is_empty() {
            let number = self.known.values().filter(|gather| gather.asker.is_none()).count() as u32;
            let id = GatherId { era: cx.roster.era, by: cx.config.me, number };
            self.known.insert(id, Gather::begin(id, None, wants, seat, pool, cx));
        }
    }

    /// What all machines have for `want`, once they have answered.
    pub fn found(&self, want: Want) -> Option<&Stretches> {
        self.own(want).filter(|gather| gather.awaited.is_empty()).map(|gather| &gather.found)
    }

    /// The neighbours that have yet to answer for their parts of the tree.
    pub fn awaited(&self, want: Want) -> impl Iterator<Item = MachineId> {
        self.own(want).into_iter().flat_map(|gather| gather.awaited.keys().copied())
    }

    pub fn handle_question(
        &mut self,
        asker: MachineId,
        id: GatherId,
        wants: Vec<Want>,
        seat: &Seat,
        pool: &Pool,
        cx: &mut Context<impl World>,
    ) {
        if id.era > cx.roster.era {
            self.early.insert(id, (asker, wants));
        } else if let Some(gather) = self.known.get(&id) {
            gather.answer(id, seat, cx);
        } else if id.era == cx.roster.era {
            self.known.insert(id, Gather::begin(id, Some(asker), wants, seat, pool, cx));
        }
    }

    pub fn handle_answer(
        &mut self,
        from: MachineId,
        id: GatherId,
        part: Part,
        body: &[u8],
        seat: &Seat,
        cx: &mut Context<impl World>,
    ) {
        if let Some(gather) = self.known.get_mut(&id)
            && let Some(list) = gather.awaited.get_mut(&from).and_then(|parcel| parcel.add(part, body))
        {
            gather.awaited.remove(&from);
            Stretch::all(&list).for_each(|stretch| gather.found.add(stretch));
            gather.answer(id, seat, cx);
        }
    }

    pub fn remind(&mut self, seat: &mut Seat, cx: &mut Context<impl World>) {
        for (&id, gather) in &mut self.known {
            if !gather.awaited.is_empty() && cx.now >= gather.asked + gather.reminder {
                (gather.asked, gather.reminder) = (cx.now, LAST_REMINDER.min(gather.reminder * 2));
                for &other in gather.awaited.keys() {
                    if cx.now < gather.began + DISTRUST {
                        seat.note_silence(other, gather.began, cx);
                    } else {
                        seat.go_round(other, gather.began, cx.now);
                    }
                }
                gather.pass_on(id, seat, cx);
            }
        }
    }

    fn own(&self, want: Want) -> Option<&Gather> {
        let covers = |asked: &Want| asked.origin == want.origin && asked.start <= want.start;
        self.known.values().find(|gather| gather.asker.is_none() && gather.wants.iter().any(covers))
    }
}

impl Gather {
    fn begin(
        id: GatherId,
        asker: Option<MachineId>,
        wants: Vec<Want>,
        seat: &Seat,
        pool: &Pool,
        cx: &mut Context<impl World>,
    ) -> Gather {
        let others = seat.parent.iter().chain(&seat.children).filter(|&&other| Some(other) != asker);
        let found = pool.find(&wants);
        let is_whole = asker.is_none() && wants.iter().all(|&want| pool.has_all(want, &found));
        let awaited = others.filter(|_| !is_whole).map(|&other| (other, Parcel::default())).collect();
        let gather =
            Gather { asker, found, wants, awaited, began: cx.now, asked: cx.now, reminder: FIRST_REMINDER };
        gather.pass_on(id, seat, cx);
        gather.answer(id, seat, cx);
        gather
    }

    fn pass_on(&self, id: GatherId, seat: &Seat, cx: &mut Context<impl World>) {
        let question = Message::Gather { id, wants: self.wants.clone() };
        self.awaited.keys().for_each(|&other| seat.send(other, &question, &[], cx));
    }

    fn answer(&self, id: GatherId, seat: &Seat, cx: &mut Context<impl World>) {
        if let Some(asker) = self.asker.filter(|_| self.awaited.is_empty()) {
            for (part, body) in parcel::parts(&self.found.encode(), cx.config.limits.parcel) {
                seat.send(asker, &Message::Gathered { id, part }, body, cx);
            }
        }
    }
}
