//! Gathers: how a machine finds the carried receipts of the ranks that it is recovering, whoever holds them.
//!
//! A receipt leaves a machine on a lane to a [peer](super::peers), in a batch for a logger, or in an answer to a successor.
//! The first machine on its way that is not lost still holds it. So a *direct* gather asks only **the loggers, the successors
//! and the peers of every incarnation that has been replaced since the last sweep**. The roster names the first two, and
//! their answers name the peers. It waits for all of them, so that ranks which recover together inherit the same past.
//!
//! If those are very many, or so many loggers are lost that the peers may be unknown, it asks all machines. The question then
//! spreads along the [tree](super::tree), and the answers are merged on their way back.
//!
//! A machine answers only in the era of the question. By then it has shut out every incarnation that was replaced,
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
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A repeated question brings the whole answer again, which must not fill a slow link.
const FIRST_REMINDER: Duration = Duration::from_millis(100);
const LAST_REMINDER: Duration = Duration::from_millis(800);
/// After this long a gather takes detours whatever pings say. A link may carry those, and lose every long answer.
const DISTRUST: Duration = Duration::from_secs(10);
/// With more loggers and successors than this, as after the loss of a rack, each successor would connect to most of the job.
const MOST_ASKED: usize = 64;

/// The fields of a [`Message::Gathered`].
pub struct Answer<'a> {
    pub part: Part,
    pub body: &'a [u8],
    pub peers: &'a [MachineId],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Gather {
    /// The neighbour that the question came from, unless it is this machine's own.
    asker: Option<MachineId>,
    wants: Vec<Want>,
    awaited: BTreeMap<MachineId, Parcel>,
    /// In a direct gather, the asker has all that it has asked here. Any other has the peers that it answers with.
    peers: BTreeSet<MachineId>,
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
    /// The peers that this machine knows of, for this era's gathers.
    leads: BTreeSet<MachineId>,
}

impl Gathers {
    pub fn begin_era(
        &mut self,
        leads: BTreeSet<MachineId>,
        seat: &Seat,
        pool: &Pool,
        cx: &mut Context<impl World>,
    ) {
        self.forget();
        self.leads = leads;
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
            let first = first_asked(cx);
            let id = GatherId { era: cx.roster.era, by: cx.config.me, number, is_direct: first.is_some() };
            let peers = first.map(|first| &first | &self.leads).unwrap_or_default();
            self.known.insert(id, Gather::begin(id, None, wants, peers, seat, pool, cx));
        }
    }

    /// What any machine has for `want`, once all that were asked have answered.
    pub fn found(&self, want: Want) -> Option<&Stretches> {
        self.own(want).filter(|gather| gather.awaited.is_empty()).map(|gather| &gather.found)
    }

    /// Those that have yet to answer, perhaps for their parts of the tree.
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
            let peers = if id.is_direct { self.leads.clone() } else { BTreeSet::new() };
            self.known.insert(id, Gather::begin(id, Some(asker), wants, peers, seat, pool, cx));
        }
    }

    pub fn handle_answer(
        &mut self,
        from: MachineId,
        id: GatherId,
        Answer { part, body, peers }: Answer,
        seat: &Seat,
        cx: &mut Context<impl World>,
    ) {
        if let Some(gather) = self.known.get_mut(&id)
            && let Some(list) = gather.awaited.get_mut(&from).and_then(|parcel| parcel.add(part, body))
        {
            gather.awaited.remove(&from);
            Stretch::all(&list).for_each(|stretch| gather.found.add(stretch));
            let question = Message::Gather { id, wants: gather.wants.clone() };
            for &peer in peers {
                if id.is_direct && gather.peers.insert(peer) && is_live_other(peer, cx) {
                    gather.awaited.insert(peer, Parcel::default());
                    seat.send(peer, &question, &[], cx);
                }
            }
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
        peers: BTreeSet<MachineId>,
        seat: &Seat,
        pool: &Pool,
        cx: &mut Context<impl World>,
    ) -> Gather {
        let others: Vec<_> = if id.is_direct {
            peers.iter().filter(|&&peer| asker.is_none() && is_live_other(peer, cx)).collect()
        } else {
            seat.parent.iter().chain(&seat.children).filter(|&&other| Some(other) != asker).collect()
        };
        let found = pool.find(&wants);
        let is_whole = asker.is_none() && wants.iter().all(|&want| pool.has_all(want, &found));
        let awaited =
            others.into_iter().filter(|_| !is_whole).map(|&other| (other, Parcel::default())).collect();
        let gather = Gather {
            asker,
            found,
            wants,
            awaited,
            peers,
            began: cx.now,
            asked: cx.now,
            reminder: FIRST_REMINDER,
        };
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
                seat.send(
                    asker,
                    &Message::Gathered { id, part, peers: self.peers.iter().copied().collect() },
                    body,
                    cx,
                );
            }
        }
    }
}

/// Where a direct gather begins. `None` if all machines have to be asked.
fn first_asked(cx: &Context<impl World>) -> Option<BTreeSet<MachineId>> {
    let unswept = &cx.roster.unswept;
    let knows_peers = |loggers: &Vec<MachineId>| {
        loggers.iter().filter(|&&logger| cx.roster.is_lost(logger)).count() < cx.config.replicas
    };
    let first = BTreeSet::from_iter(unswept.iter().flatten().copied());
    ((1..=MOST_ASKED).contains(&first.len()) && unswept.iter().all(knows_peers)).then_some(first)
}

fn is_live_other(machine: MachineId, cx: &Context<impl World>) -> bool {
    machine != cx.config.me && !cx.roster.is_lost(machine)
}
