//! Summaries spare the daemon a ring whose entries stay unsafe until it has saved them.
//!
//! ```text
//! | record | record | ... | summary | record | record | ... | summary | record |      summary: | from | previous | frame ...
//!                                   ^-------- from ---------'
//! ```
//!
//! That is so within a large machine, and where fewer than k machines have ranks. A rank then keeps an entry for each other rank
//! in each step, and its daemon would decode them all. A summary has one entry for each origin, with all that was still unsafe of
//! the records since `from`. Those stay, since a recovery needs the safe entries too. So a summary that is damaged costs only time.

use super::ring::KeptRing;
use regrow_protocol::carry::Carrier;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};

/// So many bytes of records are summarized at a time, if the first of them is still unsafe.
const SPAN: u64 = 8 << 10;

/// The rank's side.
#[derive(Default)]
pub struct Summaries {
    /// Where the records begin that the next is for, and the cursor at that point.
    from: u64,
    cursor: u64,
    previous: u64,
}

pub struct Summary {
    /// Its own is the last.
    pub records: Range<u64>,
    pub frame: Vec<u8>,
}

impl Summaries {
    /// Call when the carrier has taken note of a record that ends at `end`.
    #[inline]
    pub fn note_record(&mut self, end: u64, carrier: &mut Carrier, ring: &KeptRing) {
        if end >= self.from + SPAN {
            self.end_span(end, carrier, ring);
        }
    }

    #[cold]
    fn end_span(&mut self, mut end: u64, carrier: &mut Carrier, ring: &KeptRing) {
        if carrier.unsafe_from() <= self.from
            && let Some(frame) = carrier.summary(self.cursor)
            && let Ok(record) =
                ring.push_summary(&[&self.from.to_le_bytes(), &self.previous.to_le_bytes(), frame].concat())
        {
            (self.previous, end) = (record.start, record.end);
            ring.header().from_rank.summary.store(record.start, Release);
            carrier.keep_summary(record);
        }
        (self.from, self.cursor) = (end, carrier.cursor());
    }
}

/// The sound summaries whose records are all within `range`, in order.
pub fn within(ring: &KeptRing, range: Range<u64>) -> Vec<Summary> {
    let mut start = ring.header().from_rank.summary.load(Acquire);
    let (mut found, mut limit) = (Vec::new(), ring.end());
    while (range.start..limit).contains(&start)
        && let Some((contents, end)) = ring.read_summary(start)
        && let (&[from, previous, ..], _) = contents.as_chunks()
        && let from = u64::from_le_bytes(from)
        && (range.start..start).contains(&from)
        && end <= limit
    {
        if end <= range.end {
            found.push(Summary { records: from..end, frame: contents[2 * size_of::<u64>()..].to_vec() });
        }
        (start, limit) = (u64::from_le_bytes(previous), from);
    }
    found.reverse();
    found
}

#[cfg(all(test, not(loom)))]
mod tests {
    use crate::carrying::Carrying;
    use crate::{DaemonEnd, RankFiles, Setup};
    use regrow_protocol::carry::{Due, Entry, Settings};
    use std::collections::BTreeSet;
    use std::os::fd::AsFd;
    use std::os::unix::fs::FileExt;

    const ORIGINS: u32 = 3;

    fn setup(rank: u32) -> Setup {
        let carrying = Settings { replicas: 3, ..Settings::default() };
        Setup { rank, ranks: 4, protected: true, page_size: 4096, pages: 256, carrying, ..Setup::default() }
    }

    /// The last rank of a machine keeps this many readings of each of the others. Gives the ends of its ring at each step.
    fn flood(steps: u32) -> (DaemonEnd, RankFiles, Vec<u64>) {
        let open = |rank| {
            let (daemon, files) = DaemonEnd::create(&setup(rank)).unwrap();
            (Carrying::open(files.link.as_fd(), &setup(rank)).unwrap(), daemon, files)
        };
        let (mut keeper, mut daemon, files) = open(ORIGINS);
        let mut origins = Vec::from_iter((0..ORIGINS).map(|rank| (open(rank).0, 0)));
        let mut step = |step: u32| {
            for (origin, cursor) in &mut origins {
                origin.note_encoded(&step.to_le_bytes(), true);
                let (frame, next) = origin.frame_or_give_up(*cursor, Due::All).unwrap();
                assert!(keeper.keep(frame, || true));
                *cursor = next;
            }
            daemon.ring.state().end
        };
        let ends = (0..steps).map(&mut step).collect();
        (daemon, files, ends)
    }

    /// Each byte with its origin and position, and how many entries had them.
    fn gather(read: impl FnOnce(&mut dyn FnMut(Entry))) -> (BTreeSet<(u32, u64, u8)>, usize) {
        let (mut bytes, mut entries) = (BTreeSet::new(), 0);
        read(&mut |entry| {
            bytes.extend((entry.at..).zip(entry.bytes).map(|(at, &byte)| (entry.origin.rank, at, byte)));
            entries += 1;
        });
        (bytes, entries)
    }

    #[test]
    fn summaries_give_the_same_receipts_as_the_records_in_far_fewer_entries() {
        let (mut daemon, _, ends) = flood(3000);
        for range in [0..ends[2999], ends[7]..ends[2500], ends[1234]..ends[2999]] {
            let (exact, many) = gather(|each| daemon.ring.read(range.clone(), each));
            let (summarized, few) = gather(|each| daemon.ring.read_unsafe(range.clone(), each));
            assert!(summarized == exact && !daemon.ring.is_damaged());
            assert!(few < many / 4, "{few} of {many}");
        }
    }

    #[test]
    fn a_wild_store_hides_no_receipt_unless_the_ring_is_found_damaged() {
        let (mut daemon, _, ends) = flood(400);
        let (whole, (exact, _)) = (0..ends[399], gather(|each| daemon.ring.read(0..ends[399], each)));
        let start = setup(ORIGINS).ring_start();
        let in_header = start + std::mem::offset_of!(crate::carrying::ring::FromRank, summary) as u64;
        let in_ring = whole.clone().step_by(601).map(|at| start + crate::carrying::ring::HEADER as u64 + at);
        for at in in_ring.chain(in_header..in_header + 8) {
            let ((mut daemon, files, _), mut byte) = (flood(400), [0]);
            files.link.read_exact_at(&mut byte, at).unwrap();
            files.link.write_all_at(&[byte[0] ^ 0x10], at).unwrap();
            let (read, _) = gather(|each| daemon.ring.read_unsafe(whole.clone(), each));
            assert!(read == exact || daemon.ring.is_damaged() && read.is_subset(&exact), "{at}");
        }
    }
}
