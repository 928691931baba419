//! Where a daemon could replay one of its ranks from: its latest durable checkpoint, and the one before.
//!
//! The earlier is kept only until the next capture, by when the later is a whole interval old. That is also how long its
//! copies last in the vaults, and its messages in the senders' [logs](crate::log).

use super::format::Standing;
use regrow_protocol::machine::{Manifest, Recollection};
use regrow_protocol::{CheckpointId, CopyId, Holder, MachineId, Mark, ORIGIN, Rank, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// The receipts of an interval that has more are not kept beyond its end.
const MOST_RECEIPTS: u64 = 8 << 20;

/// A checkpoint, or else the rank's start.
#[derive(Default)]
struct Point {
    checkpoint: Option<u64>,
    /// Its position in the receipts.
    receipts: u64,
    taken: Vec<(Rank, Mark)>,
    /// For how long the rank had run by then.
    at: Duration,
    is_durable: bool,
    copies: BTreeMap<CheckpointId, Vec<Holder>>,
    /// The receipts from here to the next point, which the protocol forgets once that is durable.
    following: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct History {
    /// One or two. The first is durable.
    points: Vec<Point>,
    /// For how long the rank had run by the checkpoint that this incarnation began with, and when that was.
    began: (Duration, Time),
    /// As its process ended.
    pub last_account: Option<Account>,
}

/// What a rank's daemon knows of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub standing: Standing,
    /// The earliest first.
    pub origins: Vec<Origin>,
    /// Why the first is no earlier, unless it is a whole interval back.
    pub shortfall: Option<String>,
    /// From the first of them on.
    #[serde(with = "serde_bytes")]
    pub receipts: Vec<u8>,
    pub received: Vec<(Rank, Mark)>,
    pub platform: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    pub checkpoint: Option<u64>,
    pub reach: Duration,
    /// How many bytes of the account's receipts are before it.
    pub receipts: usize,
    taken: BTreeMap<Rank, Mark>,
}

impl Account {
    /// What each source has sent since `origin`, if anything.
    pub fn streams(&self, origin: &Origin) -> impl Iterator<Item = (Rank, Range<Mark>)> {
        let all = self
            .received
            .iter()
            .map(|&(source, end)| (source, origin.taken.get(&source).copied().unwrap_or(Mark::START)..end));
        all.filter(|(_, marks)| marks.start.position < marks.end.position)
    }
}

impl Point {
    fn of(number: u64, manifest: &Manifest, at: Duration) -> Point {
        let (receipts, taken) = (manifest.receipts, manifest.taken.clone());
        Point { checkpoint: Some(number), receipts, taken, at, ..Point::default() }
    }
}

impl History {
    fn run_time(&self, now: Time) -> Duration {
        self.began.0 + now.saturating_sub(self.began.1)
    }

    /// What an earlier incarnation on this machine knew stays, if this one begins at one of its points.
    pub fn note_start(&mut self, from: Option<(u64, &Manifest)>, now: Time) {
        let start = Point { receipts: ORIGIN, ..Point::default() };
        let first = from.map_or(start, |(number, manifest)| Point::of(number, manifest, Duration::ZERO));
        let is_same = |it: &Point| {
            (it.checkpoint, it.receipts, &it.taken) == (first.checkpoint, first.receipts, &first.taken)
        };
        match self.points.iter().position(is_same) {
            Some(index) => self.points.truncate(index + 1),
            None => self.points = vec![first],
        }
        let point = self.points.last_mut().expect("it has just been found or made");
        (point.is_durable, self.began, self.last_account) = (true, (point.at, now), None);
    }

    /// Follow it with [`History::keep_receipts`].
    pub fn note_capture(&mut self, number: u64, manifest: &Manifest, now: Time) {
        if manifest.exit.is_none() {
            self.points.retain(|it| it.is_durable);
            self.points.drain(..self.points.len().saturating_sub(1));
            self.points.iter_mut().for_each(|it| it.following = None);
            self.points.push(Point::of(number, manifest, self.run_time(now)));
        }
    }

    pub fn keep_receipts(&mut self, read: impl FnOnce(Range<u64>) -> Option<Vec<u8>>) {
        if let [earlier, later] = &mut self.points[..]
            && earlier.following.is_none()
            && later.receipts.saturating_sub(earlier.receipts) <= MOST_RECEIPTS
        {
            earlier.following = read(earlier.receipts..later.receipts);
        }
    }

    pub fn note_copy(&mut self, copy: CopyId, machine: MachineId) {
        if let Some(point) = self.points.iter_mut().find(|it| it.checkpoint == Some(copy.checkpoint.number)) {
            let holders = point.copies.entry(copy.checkpoint).or_default();
            holders.retain(|it| it.machine != machine);
            holders.push(Holder { machine, share: copy.share });
        }
    }

    pub fn note_durable(&mut self, covered_receipts: u64) {
        self.points.iter_mut().for_each(|it| it.is_durable |= it.receipts <= covered_receipts);
    }

    pub fn is_latest(&self, checkpoint: u64) -> bool {
        self.points.last().is_some_and(|it| it.checkpoint == Some(checkpoint))
    }

    /// The fetches that may bring that checkpoint, the likeliest first.
    pub fn fetches(&self, checkpoint: u64) -> Vec<(CheckpointId, Vec<Holder>)> {
        let points = self.points.iter().filter(|it| it.checkpoint == Some(checkpoint));
        let ways = |(&id, holders): (&CheckpointId, &Vec<Holder>)| {
            let (shares, whole): (Vec<_>, Vec<_>) = holders.iter().partition(|it| it.share.is_some());
            let ways = whole.into_iter().map(|it| vec![it]).chain([shares]);
            ways.filter(|it| !it.is_empty()).map(move |it| (id, it))
        };
        points.flat_map(|it| it.copies.iter().rev().flat_map(ways)).collect()
    }

    /// A rank behind a script has no receipts from before `MPI_Init`, so it `may_start_afresh` only without one.
    pub fn account(
        &self,
        standing: Standing,
        held: Recollection,
        may_start_afresh: bool,
        now: Time,
    ) -> Account {
        let Recollection { base, mut receipts, received } = held;
        let mut start = base;
        if let [Point { receipts: from, following: Some(following), .. }, ..] = &self.points[..]
            && *from < base
            && let Some(forgotten) = following.get(..(base - from) as usize)
        {
            (receipts, start) = ([forgotten, &receipts].concat(), *from);
        }
        let usable = self.points.iter().filter(|it| it.receipts >= start);
        let origins =
            Vec::from_iter(usable.filter(|it| may_start_afresh || it.checkpoint.is_some()).map(|it| {
                Origin {
                    checkpoint: it.checkpoint,
                    reach: self.run_time(now).saturating_sub(it.at),
                    receipts: (it.receipts - start) as usize,
                    taken: it.taken.iter().copied().collect(),
                }
            }));
        let shortfall = match &self.points[..] {
            [first, ..] if first.receipts < start => {
                Some("the interval before had too many receipts to keep")
            }
            [only] if only.checkpoint.is_some() => Some("the rank was restarted from there"),
            _ => None,
        };
        Account {
            standing,
            origins,
            shortfall: shortfall.map(Into::into),
            receipts,
            received,
            platform: regrow_snapshot::describe_platform(),
        }
    }
}
