//! Tails that successive checkpoints have in common.

use crate::*;
use proptest::prelude::*;
use regrow_protocol::Destination;
use regrow_vault::Tail;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

const KIB: u64 = 1 << 10;

pub struct WithTails {
    bytes: Blob,
    tails: Vec<Tail>,
}

impl Source for WithTails {
    fn len(&self) -> u64 {
        self.bytes.len()
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_at(buf, offset)
    }

    fn tails(&self) -> &[Tail] {
        &self.tails
    }
}

/// An image that is its own and compresses, and these ranges of the streams to ranks 0, 1 and so on.
pub fn checkpoint(id: CheckpointId, ranges: &[Range<u64>]) -> Arc<WithTails> {
    let (mut bytes, mut tails) = (compression::field(150_000 + id.number as usize), Vec::new());
    // No block may pass for the same block of another checkpoint.
    bytes.iter_mut().step_by(8).for_each(|byte| *byte ^= id.number as u8);
    for (to, range) in (0..).zip(ranges) {
        let salt = u64::from(7 * to + 100 * id.incarnation);
        bytes.extend(range.clone().map(|position| ((position + position / 253 + salt) % 251) as u8));
        tails.push(Tail { stream: Destination::Rank(to), range: range.clone() });
    }
    Arc::new(WithTails { bytes: Blob(bytes), tails })
}

/// Stores a checkpoint in place of the one before, and says how many bytes of tails were sent.
#[track_caller]
fn supersede(from: &Machine, to: &Machine, id: CheckpointId, ranges: &[Range<u64>]) -> u64 {
    let (before, checkpoint) = (from.vault.traffic().tails_sent, checkpoint(id, ranges));
    let place = if std::ptr::eq(from, to) { Place::Here } else { to.place };
    from.vault.deposit(id, checkpoint.clone(), place);
    assert_eq!(to.arrival(), id);
    to.vault.remove(CheckpointId { number: id.number - 1, ..id });
    from.assert_fetches(id, place, &checkpoint.bytes);
    from.vault.traffic().tails_sent - before
}

fn segments(machine: &Machine) -> Vec<PathBuf> {
    machine.files().into_iter().filter(|path| path.extension().unwrap() == "tails").collect()
}

fn room_for_tails(machine: &Machine) -> u64 {
    segments(machine).iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}

#[test]
fn a_tail_that_grows_is_sent_and_stored_once_and_goes_with_the_last_copy() {
    let (a, b) = (Machine::new(), Machine::new());
    for number in 1..=8 {
        let ranges = [number..number + 100, 5..5 + number * 300 * KIB];
        assert!(supersede(&a, &b, id(3, number), &ranges) <= 300 * KIB + 100);
        supersede(&a, &a, id(3, number), &ranges);
    }
    for machine in [&a, &b] {
        assert!(room_for_tails(machine) <= 8 * (300 * KIB + 100));
        machine.vault.remove(id(3, 8));
        eventually(|| machine.files().is_empty());
    }
}

#[test]
fn a_segment_is_not_kept_for_a_small_part_of_it() {
    let (a, b) = (Machine::new(), Machine::new());
    supersede(&a, &b, id(3, 1), &[0..2000 * KIB, 0..200 * KIB]);
    supersede(&a, &b, id(3, 2), &[2000 * KIB..2001 * KIB, 0..200 * KIB]);
    eventually(|| room_for_tails(&b) == 201 * KIB);
}

#[test]
fn another_incarnation_shares_nothing_since_it_may_have_sent_other_bytes() {
    let (a, b, ranges) = (Machine::new(), Machine::new(), [0..500 * KIB, 0..1]);
    supersede(&a, &b, id(3, 1), &ranges);
    supersede(&a, &b, CheckpointId { incarnation: 1, ..id(3, 2) }, &ranges);
}

#[test]
fn a_copy_that_shares_tails_is_forwarded_whole() {
    let (a, b, c, ranges) = (Machine::new(), Machine::new(), Machine::new(), [0..900 * KIB, 0..1]);
    supersede(&a, &b, id(3, 1), &[0..500 * KIB, 0..1]);
    supersede(&a, &b, id(3, 2), &ranges);
    b.vault.forward(id(3, 2), c.place);
    assert_eq!(c.arrival(), id(3, 2));
    c.assert_fetches(id(3, 2), Place::Here, &checkpoint(id(3, 2), &ranges).bytes);
}

#[test]
fn a_segment_that_has_vanished_is_sent_again() {
    let (a, b, ranges) = (Machine::new(), Machine::new(), [0..500 * KIB, 0..1]);
    supersede(&a, &b, id(3, 1), &ranges);
    fs::remove_file(&segments(&b)[0]).unwrap();
    assert_eq!(supersede(&a, &b, id(3, 2), &ranges), 500 * KIB + 1);
}

#[test]
fn a_segment_that_is_found_damaged_is_never_given_out_nor_shared_again() {
    let (a, b, ranges) = (Machine::new(), Machine::new(), [0..500 * KIB, 0..1]);
    for number in [1, 2] {
        a.vault.deposit(id(3, number), checkpoint(id(3, number), &ranges), b.place);
        assert_eq!(b.arrival(), id(3, number));
    }
    let segment = fs::File::options().write(true).open(&segments(&b)[0]).unwrap();
    segment.write_all_at(&[255], 300 * KIB).unwrap();
    assert!(a.fetch(id(3, 1), b.place).unwrap_err().contains("damaged"));
    assert!(matches!(b.event(), Event::Damaged { id: damaged, .. } if damaged == id(3, 1).into()));
    assert_eq!(supersede(&a, &b, id(3, 3), &ranges), 500 * KIB + 1);
}

#[test]
fn a_segment_is_scrubbed_although_every_copy_is_replaced_before_it_has_been_read() {
    let machine = Machine::new();
    // Scrubbing so large an image takes a second.
    let WithTails { bytes, tails } = &*checkpoint(ID, &[0..500 * KIB, 0..1]);
    let large =
        Arc::new(WithTails { bytes: Blob([&blob(16 * MIB).0, &bytes.0[..]].concat()), tails: tails.clone() });
    machine.vault.deposit(id(3, 1), large.clone(), Place::Here);
    assert_eq!(machine.arrival(), id(3, 1));
    let segment = fs::File::options().write(true).open(&segments(&machine)[0]).unwrap();
    segment.write_all_at(&[255], 300 * KIB).unwrap();

    let mut number = 1;
    eventually(|| {
        machine.vault.deposit(id(3, number + 1), large.clone(), Place::Here);
        let is_found = matches!(machine.event(), Event::Damaged { .. });
        machine.vault.remove(id(3, number));
        number += 1;
        thread::sleep(Duration::from_millis(100));
        // A copy that was replaced just as its segment was found damaged is not reported.
        is_found || segment.metadata().unwrap().nlink() == 0
    });
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    /// A tail also grows at its start, when a provisional checkpoint falls back.
    #[test]
    fn every_copy_is_right_however_tails_grow_and_shrink(
        history in prop::collection::vec(prop::collection::vec((0..300 * KIB, 0..600 * KIB), 1..4), 2..7),
    ) {
        let (a, b) = (Machine::new(), Machine::new());
        for (number, streams) in (1..).zip(history) {
            let ranges = Vec::from_iter(streams.into_iter().map(|(start, len)| start..start + len));
            supersede(&a, &b, id(3, number), &ranges);
            supersede(&a, &a, id(3, number), &ranges);
        }
    }
}

#[test]
fn damage_to_a_segment_is_found_unasked() {
    let (a, b) = (Machine::new(), Machine::new());
    supersede(&a, &b, id(3, 1), &[0..2000 * KIB, 0..1]);
    crate::damage::inflict(crate::damage::Damage::Flip { at: 1999 << 10, bit: 0 }, &segments(&b)[0]);
    assert!(matches!(b.event(), Event::Damaged { id: WHOLE, .. }));
}

#[test]
fn an_unchanged_image_whose_last_block_is_short_takes_nothing_over_from_the_earlier_tails() {
    let (machine, image) = (Machine::new(), blob(9 * MIB + 5));
    for (number, ranges) in [(1, [0..500 * KIB, 0..1]), (2, [100 * KIB..700 * KIB, 0..1]), (3, [0..0, 0..0])]
    {
        let WithTails { bytes, tails } = &*checkpoint(ID, &ranges);
        let large =
            Arc::new(WithTails { bytes: Blob([&image.0, &bytes.0[..]].concat()), tails: tails.clone() });
        machine.vault.deposit(id(3, number), large.clone(), Place::Here);
        assert_eq!(machine.arrival(), id(3, number));
        machine.assert_fetches(id(3, number), Place::Here, &large.bytes);
    }
}
