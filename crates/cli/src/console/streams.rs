//! The receiving end of every rank's stdout and stderr. Pure: messages in, journal entries and wants out.
//!
//! A restarted rank sends more only if it has written the same lines up to the position that the console has
//! reached. Taking each position once is therefore all that it takes to show each line once.

use regrow_protocol::message::{Ack, Message, StreamStatus};
use regrow_protocol::roster::Roster;
use regrow_protocol::{Destination, Incarnation, IncarnationId, MachineId, Mark, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// How far a sender may run ahead of the console, at least and at most.
const WINDOW: RangeInclusive<u64> = 1 << 10..=1 << 20;
/// Output that is on its way fills relays and sockets. So this much is shared by all streams, in case
/// they print, and as much again by those that have more waiting.
const IN_FLIGHT: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub rank: Rank,
    pub to: Destination,
}

/// What comes next in a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    Bytes(&'a [u8]),
    /// Output up to this mark is gone. It was collected into a journal that has been lost or damaged.
    Gap(Mark),
}

impl Entry<'_> {
    /// Where a stream ends that ended at `end` before this.
    pub fn end_after(self, stream: StreamId, end: Mark) -> Mark {
        match self {
            Entry::Bytes(bytes) => end.after_in(stream.to, bytes),
            Entry::Gap(mark) => mark,
        }
    }
}

#[derive(Default)]
pub struct Streams {
    streams: BTreeMap<StreamId, Stream>,
    /// Streams that have received more than is covered.
    unsynced: BTreeSet<StreamId>,
    /// Streams whose senders are owed an ack.
    owed: BTreeSet<StreamId>,
    /// Streams that have been offered more than they have received, and up to where.
    behind: BTreeMap<StreamId, u64>,
    ranks: usize,
}

struct Stream {
    received: Mark,
    covered: Mark,
    /// The latest incarnation heard from, and its daemon.
    sender: Option<(Incarnation, MachineId)>,
    rewind: Rewind,
}

/// A gap is followed by a window of payloads that are all too far ahead. One rewind serves them all.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rewind {
    No,
    Due,
    Asked,
}

impl Streams {
    pub fn received(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(Mark::START, |stream| stream.received).position
    }

    /// Returns what is new in `message`, which must be in the journal before [`Streams::synced`].
    pub fn handle<'a>(
        &mut self,
        roster: &Roster,
        daemon: MachineId,
        message: &Message,
        body: &'a [u8],
    ) -> Option<(StreamId, Entry<'a>)> {
        match *message {
            Message::StreamStatus(StreamStatus { from, to, base, sent, released, .. }) => {
                let id = self.admit(roster, daemon, from, to)?;
                let gap = (base.position > self.received(id)).then_some(Entry::Gap(base));
                gap.inspect(|&gap| self.apply(id, gap));
                if released > self.received(id) {
                    self.behind.insert(id, released);
                }
                let stream = self.stream(id);
                stream.rewind = if sent > stream.received.position { Rewind::Due } else { Rewind::No };
                self.owed.insert(id);
                Some((id, gap?))
            }
            Message::Payload { from, to, at } => {
                let id = self.admit(roster, daemon, from, to)?;
                let stream = self.stream(id);
                if at > stream.received.position && stream.rewind == Rewind::No {
                    stream.rewind = Rewind::Due;
                    self.owed.insert(id);
                }
                Some((id, self.accept(id, at, body)?))
            }
            _ => None,
        }
    }

    /// Takes whatever part of `bytes`, which start at `at`, comes next in the stream.
    pub fn accept<'a>(&mut self, id: StreamId, at: u64, bytes: &'a [u8]) -> Option<Entry<'a>> {
        let repeated = usize::try_from(self.received(id).checked_sub(at)?).ok()?;
        let entry = Entry::Bytes(bytes.get(repeated..).filter(|new| !new.is_empty())?);
        self.apply(id, entry);
        Some(entry)
    }

    /// Moves a stream past `entry`, as when reading back the journal.
    pub fn apply(&mut self, id: StreamId, entry: Entry) {
        let stream = self.stream(id);
        stream.received = entry.end_after(id, stream.received);
        stream.rewind = Rewind::No;
        let received = stream.received.position;
        if self.behind.get(&id).is_some_and(|&offered| offered <= received) {
            self.behind.remove(&id);
        }
        self.unsynced.insert(id);
    }

    pub fn needs_sync(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Every entry so far is synced in the journal, so the senders may free it.
    pub fn synced(&mut self) {
        for id in std::mem::take(&mut self.unsynced) {
            let stream = self.stream(id);
            stream.covered = stream.received;
            self.owed.insert(id);
        }
    }

    pub fn poll_ack(&mut self) -> Option<(MachineId, Ack)> {
        loop {
            let id = self.owed.pop_first()?;
            let stream = self.stream(id);
            let Some((incarnation, daemon)) = stream.sender else { continue };
            let rewind = stream.rewind == Rewind::Due;
            if rewind {
                stream.rewind = Rewind::Asked;
            }
            let Stream { received, covered, .. } = *stream;
            let limit = self.limit(id, received.position);
            let of = IncarnationId { rank: id.rank, incarnation };
            return Some((daemon, Ack { of, by: id.to, incarnation: 0, received, limit, covered, rewind }));
        }
    }

    /// The larger share is only for bytes that exist. What a stream has been allowed cannot be taken back.
    fn limit(&self, id: StreamId, received: u64) -> u64 {
        let with_share_of = |streams: usize| {
            received.saturating_add((IN_FLIGHT / streams.max(1) as u64).clamp(*WINDOW.start(), *WINDOW.end()))
        };
        let offered =
            self.behind.get(&id).map_or(0, |&offered| offered.min(with_share_of(self.behind.len())));
        offered.max(with_share_of(2 * self.ranks))
    }

    /// The stream that `incarnation_id` writes to, unless a later incarnation has been decided or heard from.
    fn admit(
        &mut self,
        roster: &Roster,
        daemon: MachineId,
        incarnation_id: IncarnationId,
        to: Destination,
    ) -> Option<StreamId> {
        if matches!(to, Destination::Rank(_)) || roster.has_replaced(incarnation_id) {
            return None;
        }
        self.ranks = roster.ranks.len();
        let id = StreamId { rank: incarnation_id.rank, to };
        let stream = self.stream(id);
        if stream.sender.is_some_and(|(latest, _)| latest > incarnation_id.incarnation) {
            return None;
        }
        stream.sender = Some((incarnation_id.incarnation, daemon));
        Some(id)
    }

    fn stream(&mut self, id: StreamId) -> &mut Stream {
        let new = Stream { received: Mark::START, covered: Mark::START, sender: None, rewind: Rewind::No };
        self.streams.entry(id).or_insert(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use regrow_protocol::ORIGIN;
    use regrow_protocol::message::Pressure;
    use regrow_protocol::roster::Placement;

    fn placement(incarnation: Incarnation) -> Placement {
        let machine = MachineId(incarnation.into());
        Placement { machine, incarnation, sets: vec![], recovering: incarnation > 0, exit: None }
    }

    /// Rank 0's stdout. Incarnation `i` speaks from machine `i`, and positions count from the origin.
    #[derive(Default)]
    struct Script {
        streams: Streams,
        roster: Roster,
        journal: Vec<u8>,
    }

    impl Script {
        fn deliver(&mut self, incarnation: u32, message: Message, body: &[u8]) {
            let daemon = MachineId(incarnation.into());
            match self.streams.handle(&self.roster, daemon, &message, body) {
                Some((_, Entry::Bytes(bytes))) => self.journal.extend(bytes),
                Some((_, Entry::Gap(_))) => self.journal.extend(b"<gap>"),
                None => {}
            }
        }

        fn stream_status(&mut self, incarnation: u32, freed: &[u8], sent: u64) {
            let (from, base) =
                (IncarnationId { rank: 0, incarnation }, Mark::START.after_in(Destination::Stdout, freed));
            let stream_status = StreamStatus {
                from,
                to: Destination::Stdout,
                base,
                sent: ORIGIN + sent,
                released: u64::MAX,
                pressure: Pressure::None,
            };
            self.deliver(incarnation, Message::StreamStatus(stream_status), &[]);
        }

        fn payload(&mut self, incarnation: u32, at: u64, body: &[u8]) {
            let from = IncarnationId { rank: 0, incarnation };
            self.deliver(
                incarnation,
                Message::Payload { from, to: Destination::Stdout, at: ORIGIN + at },
                body,
            );
        }

        /// The machine that it goes to, `received`, `covered` and `rewind`.
        fn ack(&mut self) -> Option<(u64, u64, u64, bool)> {
            let (daemon, ack) = self.streams.poll_ack()?;
            assert!(ack.limit > ack.received.position);
            Some((daemon.0, ack.received.position - ORIGIN, ack.covered.position - ORIGIN, ack.rewind))
        }
    }

    #[test]
    fn output_is_covered_only_once_it_is_synced() {
        let mut script = Script::default();
        script.payload(0, 0, b"tide\n");
        script.stream_status(0, b"", 5);
        assert_eq!(script.ack(), Some((0, 5, 0, false)));
        script.streams.synced();
        assert_eq!([script.ack(), script.ack()], [Some((0, 5, 5, false)), None]);
    }

    #[test]
    fn a_loss_asks_for_one_rewind_and_each_offer_for_another() {
        let mut script = Script::default();
        script.payload(0, 2, b"c");
        assert_eq!(script.ack(), Some((0, 0, 0, true)));
        script.payload(0, 3, b"d");
        assert_eq!(script.ack(), None);
        script.stream_status(0, b"", 4);
        assert_eq!(script.ack(), Some((0, 0, 0, true)));
        script.payload(0, 0, b"abcd");
        assert_eq!(script.journal, b"abcd");
    }

    #[test]
    fn replay_adds_only_what_is_new_and_silences_its_predecessor() {
        let mut script = Script::default();
        script.payload(0, 0, b"one\ntw");
        script.payload(1, 0, b"one\ntwo\n");
        script.payload(0, 8, b"from the grave\n");
        script.streams.synced();
        assert_eq!((script.ack(), &script.journal[..]), (Some((1, 8, 8, false)), &b"one\ntwo\n"[..]));
    }

    #[test]
    fn an_incarnation_that_the_roster_has_replaced_is_ignored() {
        let mut script = Script::default();
        script.roster.ranks.push(placement(1));
        script.stream_status(0, b"", 0);
        script.payload(0, 0, b"late");
        assert_eq!((script.ack(), script.journal.len()), (None, 0));
    }

    #[test]
    fn a_console_without_history_starts_at_the_base() {
        let mut script = Script::default();
        script.stream_status(0, b"gone\n", 5);
        script.payload(0, 5, b"kept\n");
        assert_eq!(script.journal, b"<gap>kept\n");
        assert_eq!(
            script.streams.poll_ack().unwrap().1.received,
            Mark::START.after_in(Destination::Stdout, b"gone\nkept\n")
        );
    }

    #[test]
    fn a_large_job_has_little_on_its_way_and_a_lone_talker_a_whole_window() {
        let (mut streams, mut roster) = (Streams::default(), Roster::default());
        (roster.ranks.len()..4096).for_each(|_| roster.ranks.push(placement(0)));
        let mut allowed_when_offered_by = |ranks: Rank| {
            for rank in 0..ranks {
                let (from, to, base) =
                    (IncarnationId { rank, incarnation: 0 }, Destination::Stdout, Mark::START);
                let stream_status = StreamStatus {
                    from,
                    to,
                    base,
                    sent: ORIGIN,
                    released: u64::MAX,
                    pressure: Pressure::None,
                };
                streams.handle(&roster, MachineId(0), &Message::StreamStatus(stream_status), &[]);
            }
            std::iter::from_fn(|| streams.poll_ack()).map(|(_, ack)| ack.limit - ORIGIN).sum::<u64>()
        };
        assert_eq!(allowed_when_offered_by(1), *WINDOW.end());
        assert_eq!(allowed_when_offered_by(4096), IN_FLIGHT);
    }

    proptest! {
        #[test]
        fn any_pieces_in_any_order_give_each_byte_once(pieces in prop::collection::vec((0..200u8, 0..50u8), 0..60)) {
            let text: Vec<u8> = (0..250).collect();
            let mut script = Script::default();
            for (at, len) in pieces.into_iter().chain([(0, 250)]) {
                script.payload(0, at.into(), &text[at.into()..][..len.into()]);
            }
            prop_assert_eq!(script.journal, text);
        }
    }
}
