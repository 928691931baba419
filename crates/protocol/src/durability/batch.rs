//! The rule that makes a leaning checkpoint durable. It is all in [`Durability`], of which each machine has one.

use super::Positions;
use crate::Rank;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// For how many hops between machines all that a stored batch leans on is stored too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Depth {
    /// Along any path.
    pub any: u32,
    /// Along paths that leave its rack only with their last hop.
    pub in_rack: u32,
}

/// What the job is to survive, as one machine sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reach {
    /// k.
    pub replicas: u32,
    /// The machines of its rack that are live or unrepaired, itself included. It is 0 if no rack's loss is to be survived.
    pub rack_size: u32,
}

/// A stream, and how much of it the receiver's capture has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub sender: Rank,
    pub receiver: Rank,
    pub taken: u64,
}

/// From one machine to another that sends to it: these captures are in a batch that is stored to this depth.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notice {
    pub depth: Depth,
    /// The greatest that it knows of. A machine with a stale roster might otherwise overlook one that has joined.
    pub rack_size: u32,
    pub streams: Vec<Stream>,
}

/// Proof that a rank's leaning checkpoint is durable once this is saved on k replicas. Only [`Durability`] can make one.
#[derive(Debug)]
pub struct Certificate(());

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    taken: Positions,
    /// Where the tails of its stored checkpoint begin, for the receivers that it leans on. `None` until it is stored.
    floors: Option<Positions>,
    /// How far each receiver's durable checkpoint is known to reach.
    covered: Positions,
    /// How far each receiver's stored one reaches, and the depth that leaning on it gives.
    heard: BTreeMap<Rank, (u64, Depth)>,
}

/// A machine's batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Durability {
    members: BTreeMap<Rank, Member>,
    /// The depth that others may have been told. From then on none may join, since that speaks for all members.
    told: Option<Depth>,
    is_certified: bool,
    /// Members that were restarted after that. Until they are repaired they may jump to their part of this batch, so what
    /// that leans on still counts.
    restarted: BTreeSet<Rank>,
    rack_size: u32,
    /// The depth that certifies it.
    needed: Depth,
    /// Working the depth out takes a look at every stream, so that is done only after news.
    has_news: bool,
}

impl Depth {
    const BOUNDLESS: Depth = Depth { any: u32::MAX, in_rack: u32::MAX };

    fn each(self, other: Depth, choose: fn(u32, u32) -> u32) -> Depth {
        Depth { any: choose(self.any, other.any), in_rack: choose(self.in_rack, other.in_rack) }
    }

    fn reaches(self, needed: Depth) -> bool {
        self.any >= needed.any && self.in_rack >= needed.in_rack
    }
}

impl Durability {
    /// Whether a capture may join. One that may not either waits, or keeps its whole tails.
    pub fn is_open(&self) -> bool {
        self.told.is_none()
    }

    /// Whether it stays closed until some rank has been repaired.
    pub fn awaits_repair(&self) -> bool {
        !self.restarted.is_empty()
    }

    pub fn has(&self, rank: Rank) -> bool {
        self.members.contains_key(&rank) && !self.restarted.contains(&rank)
    }

    /// A capture joins the batch, with what it has taken of each sender's stream.
    pub fn handle_capture(&mut self, rank: Rank, taken: Positions) {
        assert!(self.is_open(), "one batch at a time");
        self.members.insert(rank, Member { taken, ..Member::default() });
    }

    /// A member's checkpoint is stored and pledged, with tails that begin at `floors` for the receivers that it leans on.
    /// Call again when it has been stored with fewer of those.
    pub fn handle_stored(&mut self, rank: Rank, floors: Positions) {
        self.members.get_mut(&rank).expect("only a member leans").floors = Some(floors);
        self.has_news = true;
    }

    /// A member's checkpoint is durable, or has turned out to lean on nobody before any of it was stored.
    pub fn handle_done(&mut self, rank: Rank) {
        if self.has(rank) {
            self.members.remove(&rank);
            self.has_news = true;
            self.end_if_over();
        }
    }

    /// A rank of this machine has been replaced.
    pub fn handle_restart(&mut self, rank: Rank) {
        if self.is_open() {
            self.handle_done(rank);
        } else if self.members.contains_key(&rank) {
            self.restarted.insert(rank);
        }
    }

    pub fn handle_repairs(&mut self, is_unrepaired: impl Fn(Rank) -> bool) {
        if self.awaits_repair() && self.members.keys().all(|&rank| !self.has(rank) && !is_unrepaired(rank)) {
            *self = Durability::default();
        }
    }

    /// The receiver's durable checkpoint has the stream up to `taken`.
    pub fn handle_covered(&mut self, Stream { sender, receiver, taken }: Stream) {
        let Some(member) = self.members.get_mut(&sender) else { return };
        let covered = member.covered.entry(receiver).or_default();
        self.has_news |= std::mem::replace(covered, taken.max(*covered)) < taken;
    }

    pub fn handle_notice(&mut self, notice: &Notice, is_from_own_rack: bool) {
        let Depth { any, in_rack } = notice.depth;
        let in_rack = if is_from_own_rack { in_rack.saturating_add(1) } else { u32::MAX };
        let depth = Depth { any: any.saturating_add(1), in_rack };
        for stream in &notice.streams {
            let Some(member) = self.members.get_mut(&stream.sender) else { continue };
            let heard = member.heard.entry(stream.receiver).or_default();
            let before = *heard;
            if stream.taken > heard.0 {
                *heard = (stream.taken, depth);
            } else if stream.taken == heard.0 {
                heard.1 = heard.1.each(depth, u32::max);
            }
            self.has_news |= *heard != before;
            if is_from_own_rack {
                self.rack_size = self.rack_size.max(notice.rack_size);
            }
        }
    }

    /// Says whether there is a new [`notice`](Self::notice) to send. Call before `poll_certificate`.
    pub fn poll_depth(&mut self, reach: Reach) -> bool {
        let is_stored = !self.members.is_empty() && self.members.values().all(|it| it.floors.is_some());
        if !std::mem::take(&mut self.has_news) || !is_stored || self.is_certified {
            return false;
        }
        self.rack_size = self.rack_size.max(reach.rack_size);
        // The last hop is to a rank that has merely crashed, which costs the job none of its tolerance.
        self.needed = Depth { any: reach.replicas.saturating_sub(1).max(1), in_rack: self.rack_size };
        let leanings = self.members.keys().flat_map(|&rank| self.leanings(rank));
        let depth = leanings.fold(self.needed, |least, (_, depth)| least.each(depth, u32::min));
        self.is_certified = depth.reaches(self.needed);
        let before = self.told.replace(depth.each(self.told.unwrap_or_default(), u32::max));
        before != self.told
    }

    /// For the members' senders. Each machine needs only the streams of its own ranks.
    pub fn notice(&self) -> Option<Notice> {
        let streams = self.members.iter().flat_map(|(&receiver, member)| {
            member.taken.iter().map(move |(&sender, &taken)| Stream { sender, receiver, taken })
        });
        Some(Notice { depth: self.told?, rack_size: self.rack_size, streams: streams.collect() })
    }

    pub fn poll_certificate(&self, rank: Rank) -> Option<Certificate> {
        (self.is_certified && self.has(rank)).then_some(Certificate(()))
    }

    /// The receivers for whose sake a member is not certified, and whether each is known to be stored. Storing its tails for
    /// those that are not frees it, and all behind it, from a slow machine.
    pub fn awaited_receivers(&self, rank: Rank) -> impl Iterator<Item = (Rank, bool)> {
        let awaited = self.leanings(rank).filter(|&(_, depth)| depth.any == 0 || !depth.reaches(self.needed));
        awaited.map(|(receiver, depth)| (receiver, depth.any > 0))
    }

    /// Each receiver that a member leans on, with the depth that it allows.
    fn leanings(&self, rank: Rank) -> impl Iterator<Item = (Rank, Depth)> {
        let member = self.members.get(&rank);
        let floors =
            member.into_iter().flat_map(|it| it.floors.iter().flatten().map(move |floor| (it, floor)));
        floors.map(move |(member, (&receiver, &floor))| {
            let in_batch = self.members.get(&receiver).and_then(|it| it.taken.get(&rank));
            let depth = match member.heard.get(&receiver) {
                _ if member.covered.get(&receiver).max(in_batch) >= Some(&floor) => Depth::BOUNDLESS,
                Some(&(taken, depth)) if taken >= floor => depth,
                _ => Depth::default(),
            };
            (receiver, depth)
        })
    }

    fn end_if_over(&mut self) {
        if self.members.is_empty() {
            *self = Durability::default();
        }
    }
}
