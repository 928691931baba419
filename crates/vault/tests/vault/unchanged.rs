//! Blocks that are zero, or the same as in the last checkpoint.

use crate::damage::{Damage, inflict};
use crate::shares::Set;
use crate::*;
use proptest::prelude::*;

const SIZE: usize = 12 * MIB;
const CHANGED: u64 = 3 * MIB as u64;

/// Noise, of which only the first quarter depends on `number`.
pub fn generation(number: u64) -> Arc<Blob> {
    let mut bytes = blob(SIZE).0.clone();
    bytes[..CHANGED as usize].iter_mut().step_by(1000).for_each(|byte| *byte = number as u8);
    Arc::new(Blob(bytes))
}

/// Stores a checkpoint in place of the one before. Says how many bytes were sent, and how many written.
#[track_caller]
fn supersede(from: &Machine, to: &Machine, number: u64, blob: &Arc<Blob>) -> (u64, u64) {
    let traffic = || (from.vault.traffic().images_sent, to.vault.traffic().stored);
    let before = traffic();
    from.vault.deposit(id(3, number), blob.clone(), to.place);
    assert_eq!(to.arrival(), id(3, number));
    eventually(|| Arc::strong_count(blob) == 1);
    to.vault.remove(id(3, number - 1));
    from.assert_fetches(id(3, number), to.place, blob);
    to.assert_fetches(id(3, number), Place::Here, blob);
    (traffic().0 - before.0, traffic().1 - before.1)
}

fn segment(machine: &Machine) -> PathBuf {
    machine.files().into_iter().find(|path| path.extension().unwrap() == "unchanged").unwrap()
}

#[test]
fn unchanged_blocks_are_sent_once_and_written_twice_and_go_with_the_last_copy() {
    for holder in [Machine::new(), Machine::on("/dev/shm", ENDLESS)] {
        let (sender, all) = (Machine::new(), SIZE as u64);
        let traffic = [1, 2, 3, 4].map(|number| supersede(&sender, &holder, number, &generation(number)));
        assert_eq!(traffic, [(all, all), (CHANGED, all), (CHANGED, CHANGED), (CHANGED, CHANGED)]);
        holder.vault.remove(id(3, 4));
        eventually(|| holder.files().is_empty());
    }
}

#[test]
fn a_few_zeroes_among_noise_are_not_sent() {
    let source = Arc::new(Blob([&blob(6 * MIB).0[..], &vec![0; MIB / 4]].concat()));
    assert!(supersede(&Machine::new(), &Machine::new(), 1, &source).0 < 6 * MIB as u64 + 1000);
}

#[test]
fn a_change_that_leaves_the_checksum_alone_is_sent() {
    let (a, b, first) = (Machine::new(), Machine::new(), blob(SIZE));
    let mut second = first.0.clone();
    // This is the polynomial.
    second[5 * MIB..].iter_mut().zip([0x41, 0x06, 0x71, 0xdb, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
    assert_eq!(crc32fast::hash(&first.0), crc32fast::hash(&second));
    supersede(&a, &b, 1, &first);
    assert_eq!(supersede(&a, &b, 2, &Arc::new(Blob(second))).0, 128 << 10);
}

#[test]
fn a_damaged_block_is_not_copied_into_the_next_checkpoint() {
    let (a, b) = (Machine::new(), Machine::new());
    supersede(&a, &b, 1, &generation(1));
    inflict(Damage::Flip { at: 7 * MIB, bit: 0 }, &b.files()[0]);
    a.vault.deposit(id(3, 2), generation(2), b.place);
    assert!(matches!(b.event(), Event::Damaged { id: WHOLE, .. }));
    // The deposit has failed, unless the scrubber was first.
    eventually(|| {
        if a.events.try_recv().is_ok() {
            a.vault.deposit(id(3, 2), generation(2), b.place);
        }
        matches!(b.events.try_recv(), Ok(Event::Arrived(_)))
    });
    a.assert_fetches(id(3, 2), b.place, &generation(2));
}

#[test]
fn damage_to_unchanged_blocks_is_found_unasked_and_they_are_sent_again() {
    let damage = |damage| {
        let (a, b) = (Machine::new(), Machine::new());
        (1..=2).for_each(|number| _ = supersede(&a, &b, number, &generation(number)));
        inflict(damage, &segment(&b));
        (a, b)
    };
    for (a, b) in [Damage::Flip { at: 8 * MIB, bit: 7 }, Damage::Delete].map(damage) {
        assert!(matches!(b.event(), Event::Damaged { id: copy, .. } if copy == id(3, 2).into()));
        assert_eq!(supersede(&a, &b, 3, &generation(3)).0, SIZE as u64);
    }
}

#[test]
fn unchanged_parity_is_not_written_again_and_still_fits() {
    let set = Set::new(3, 2);
    let written = [1, 2, 3].map(|number| set.store(id(3, number), generation(number)));
    assert!(written[2] < CHANGED / 3 * 5 + 4096, "{written:?}");
    set.assert_gathers(id(3, 3), set.without(&[0, 1]), &generation(3));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(6) })]

    /// The edits also make the whole worth compressing, or no longer so.
    #[test]
    fn every_checkpoint_can_be_decoded_however_parts_of_it_change_grow_and_shrink(
        edits in prop::collection::vec((0..SIZE, 0..SIZE / 2, 0..3usize, prop::option::weighted(0.3, 7 * MIB..SIZE)), 7),
    ) {
        let (set, noise) = (Set::new(3, 2), blob(2 * SIZE));
        let (kinds, mut bytes) = ([&noise.0[SIZE..], &compression::field(SIZE), &vec![0; SIZE]], noise.0.clone());
        for (number, (at, len, kind, size)) in (1..).zip(edits) {
            bytes[at..][..len].copy_from_slice(&kinds[kind][..len]);
            let blob = Arc::new(Blob(bytes[..size.unwrap_or(SIZE)].to_vec()));
            set.store(id(3, number), blob.clone());
            for (machine, Holder { share, .. }) in set.machines.iter().zip(set.holders.clone()) {
                machine.vault.remove(CopyId { checkpoint: id(3, number - 1), share });
            }
            set.assert_gathers(id(3, number), set.without(&[at % 3, len % 5]), &blob);
        }
    }
}
