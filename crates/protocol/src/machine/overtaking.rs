//! Finds out that a restarted rank has got further than all its predecessors, though it has never had to wait.
//!
//! The [wait-for probe](super::wait_for_probe) helps only a rank that stands still. The slowest rank of a job does not, and
//! would follow its forecasts to their end, acknowledging no synchronous send and taking no signal meanwhile.
//!
//! So each source is asked once where its stream ends. It answers on that probe's conditions: it ships to no predecessor
//! any more, and has nothing left to replay. Once the rank has been given that much, it is told that all the rest is new.

use super::incoming::Incoming;
use super::{Context, Peer, World};
use crate::message::Message;
use crate::rank::LASTING_VERDICT;
use crate::{IncarnationId, Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Most ranks break new ground sooner than this after they have caught up.
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Source {
    EndedAt(u64),
    Told,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Overtaking {
    sources: BTreeMap<Rank, Source>,
    asked: Option<Time>,
}

impl Overtaking {
    pub fn handle_end(&mut self, source: Rank, end: u64) {
        self.sources.entry(source).or_insert(Source::EndedAt(end));
    }

    pub fn tick(&mut self, by: IncarnationId, incoming: &Incoming, cx: &mut Context<impl World>) {
        if cx.now < *self.asked.get_or_insert(cx.now) + ASK_EVERY {
            return;
        }
        self.asked = Some(cx.now);
        for (source, delivered) in incoming.delivered_ends() {
            match (self.sources.get(&source), cx.roster.placement(source)) {
                (None, Some(placement)) => {
                    let message = Message::AskEnd { by, source, of: placement.incarnation };
                    cx.world.send(Peer::Machine(placement.machine), &message, &[]);
                }
                (Some(&Source::EndedAt(end)), _)
                    if delivered >= end && cx.world.deliver(by.rank, source, &[], LASTING_VERDICT) =>
                {
                    self.sources.insert(source, Source::Told);
                }
                _ => {}
            }
        }
    }
}
