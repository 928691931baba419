//! A restarted rank gives a survivor nothing new, and gets no lease on new ground, until it has written again all that the
//! survivors have from its predecessors. That holds for a program that diverges too, unless its log has been full.
//! Nor does a restarted rank that has been given something new by such a one. Bytes are not new if a predecessor wrote them too.

use super::{Common, Fact, Route, Verdict, agrees, ensure, offset};
use regrow_protocol::{Destination, IncarnationId, Rank};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Compared {
    /// What each rank's first incarnation has got, by source and receiver.
    got: BTreeMap<(Rank, Rank), Vec<u8>>,
    /// The restarted ranks that have done nothing new.
    replays: BTreeMap<IncarnationId, Replay>,
    /// What each incarnation has written, by source and receiver, and from which offset.
    written: BTreeMap<(Rank, Rank), BTreeMap<IncarnationId, Written>>,
}

type Written = (usize, Vec<u8>);

#[derive(Default)]
struct Replay {
    streams: BTreeMap<Rank, Stream>,
    is_on_new_ground: bool,
    /// The replays that have given it something new.
    sources: BTreeSet<IncarnationId>,
}

#[derive(Clone, Copy, Default)]
struct Stream {
    end: usize,
    differs: bool,
    /// Where it first shipped on a lane what the survivor lacked. Such bytes may arrive before its daemon hears of them.
    own_from: Option<usize>,
}

impl Compared {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        if let Fact::Shipped { incarnation_id, to: Destination::Rank(to), at, route: Route::Lane, .. } = *fact
            && let Some(stream) = self.replays.get_mut(&incarnation_id).and_then(|it| it.streams.get_mut(&to))
        {
            let had = self.got.get(&(incarnation_id.rank, to)).map_or(0, Vec::len);
            stream.own_from = stream.own_from.or((offset(at) >= had).then_some(offset(at)));
        }
        match *fact {
            Fact::Delivered {
                incarnation_id: IncarnationId { rank, incarnation: 0 },
                source,
                bytes,
                end,
                ..
            } => {
                let (got, end) = (self.got.entry((source, rank)).or_default(), offset(end));
                got.resize(got.len().max(end), 0);
                got[end - bytes.len()..end].copy_from_slice(bytes);
            }
            Fact::Delivered { incarnation_id, source, bytes, end, .. } if !bytes.is_empty() => {
                let from = IncarnationId { rank: source, incarnation: common.incarnations[source as usize] };
                if self.first_writer(source, incarnation_id.rank, offset(end), bytes) == Some(from) {
                    self.replays.entry(incarnation_id).and_modify(|replay| _ = replay.sources.insert(from));
                }
            }
            Fact::Started { incarnation_id, tails, .. } if incarnation_id.incarnation > 0 => {
                let replay = self.replays.entry(incarnation_id).or_default();
                for tail in tails {
                    if let Destination::Rank(to) = tail.stream {
                        replay.streams.insert(to, Stream { end: offset(tail.end), ..Stream::default() });
                    }
                }
            }
            Fact::Appended { incarnation_id, to: Destination::Rank(to), at, bytes } => {
                let written = self.written.entry((incarnation_id.rank, to)).or_default();
                written.entry(incarnation_id).or_insert((offset(at), Vec::new())).1.extend(bytes);
                if let Some(replay) = self.replays.get_mut(&incarnation_id) {
                    let stream = replay.streams.entry(to).or_default();
                    stream.end = offset(at) + bytes.len();
                    stream.differs |=
                        !agrees(self.got.entry((incarnation_id.rank, to)).or_default(), at, bytes);
                }
            }
            Fact::LogFilled(incarnation_id) => drop(self.replays.remove(&incarnation_id)),
            Fact::NewGround(incarnation_id) => {
                self.replays.entry(incarnation_id).and_modify(|replay| replay.is_on_new_ground = true);
            }
            Fact::Leased { incarnation_id, .. }
                if self.replays.get(&incarnation_id).is_some_and(|replay| replay.is_on_new_ground) =>
            {
                return self.judge(incarnation_id, "got a lease", common);
            }
            Fact::Shipped { incarnation_id, to: Destination::Rank(to), at, bytes, .. }
                if common.incarnations[to as usize] == 0
                    && offset(at) + bytes.len()
                        > self.got.get(&(incarnation_id.rank, to)).map_or(0, Vec::len)
                    && self.first_writer(incarnation_id.rank, to, offset(at) + bytes.len(), bytes)
                        == Some(incarnation_id) =>
            {
                return self.judge(incarnation_id, "shipped new bytes to a survivor", common);
            }
            _ => {}
        }
        Ok(())
    }

    /// The first incarnation that wrote the last of these bytes, and none that differs from them.
    fn first_writer(&self, source: Rank, to: Rank, end: usize, bytes: &[u8]) -> Option<IncarnationId> {
        let has_written = |(_, (start, own)): &(_, &Written)| {
            let own = end.checked_sub(*start).and_then(|len| own.get(..len)).unwrap_or_default();
            !own.is_empty() && own.iter().rev().zip(bytes.iter().rev()).all(|(own, byte)| own == byte)
        };
        self.written.get(&(source, to))?.iter().find(has_written).map(|(&writer, _)| writer)
    }

    fn judge(&mut self, incarnation_id: IncarnationId, deed: &str, common: &Common) -> Verdict {
        let Some(replay) = self.replays.remove(&incarnation_id).filter(|_| common.is_current(incarnation_id))
        else {
            return Ok(());
        };
        let sources = replay.sources.iter().filter(|&&source| common.is_current(source));
        let sources = sources.filter_map(|source| self.replays.get_key_value(source));
        for (&of, replay) in sources.chain([(&incarnation_id, &replay)]) {
            for (&(_, to), got) in self.got.range((of.rank, 0)..=(of.rank, Rank::MAX)) {
                let stream = replay.streams.get(&to).copied().unwrap_or_default();
                ensure!(
                    common.incarnations[to as usize] > 0
                        || stream.end >= got.len().min(stream.own_from.unwrap_or(usize::MAX))
                            && !stream.differs,
                    "{incarnation_id:?} {deed} before {of:?} had repeated what rank {to} has"
                );
            }
        }
        Ok(())
    }
}
