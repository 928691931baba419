//! One capture that is stored again with other tails.

use crate::shares::Set;
use crate::*;
use regrow_protocol::Destination;
use regrow_vault::{Capture, Tail};

const HEAD: usize = 4096;
const IMAGE: usize = 6 * MIB + 77;

struct Revision {
    bytes: Blob,
    capture: u64,
    tails: [Tail; 1],
}

impl Source for Revision {
    fn len(&self) -> u64 {
        self.bytes.len()
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_at(buf, offset)
    }

    fn capture(&self) -> Option<Capture> {
        Some(Capture { id: self.capture, image: HEAD as u64..(HEAD + IMAGE) as u64 })
    }

    fn tails(&self) -> &[Tail] {
        &self.tails
    }
}

/// Its tail reaches further back with each revision.
fn revision(capture: u64, revision: u64) -> (CheckpointId, Arc<Revision>) {
    let range = MIB - revision as usize * (MIB / 4)..MIB;
    let image = blob(IMAGE + capture as usize);
    let bytes = Blob([&[revision as u8; HEAD], &image.0[..IMAGE], &blob(MIB).0[range.clone()]].concat());
    let tails = [Tail { stream: Destination::Rank(0), range: range.start as u64..range.end as u64 }];
    (CheckpointId { basis: Basis::Provisional(revision), ..ID }, Arc::new(Revision { bytes, capture, tails }))
}

#[test]
fn a_revision_is_stored_without_its_image_and_outlasts_the_one_before() {
    for memory in [0, 100] {
        let set = Set::of(3, 2, || Machine::with_memory(memory));
        for number in 0..3 {
            let (id, source) = revision(7, number);
            let written = set.store(id, source.clone());
            assert!(number == 0 || written < 2 * MIB as u64, "{written}");
            for (index, machine) in set.machines.iter().enumerate().filter(|_| number > 0) {
                machine.vault.remove(set.copy(revision(7, number - 1).0, index));
            }
            [[0, 1], [3, 4]].iter().for_each(|lost| set.assert_gathers(id, set.without(lost), &source.bytes));
        }
    }
}

#[test]
fn a_whole_copy_of_a_revision_is_sent_only_what_it_adds() {
    let (a, b) = (Machine::with_memory(100), Machine::with_memory(100));
    for number in 0..3 {
        let ((id, source), before) = (revision(7, number), b.vault.traffic().stored);
        a.vault.deposit(id, source.clone(), b.place);
        assert_eq!(b.arrival(), id);
        assert!(number == 0 || b.vault.traffic().stored - before < MIB as u64 / 2);
        a.assert_fetches(id, b.place, &source.bytes);
    }
}

#[test]
fn another_capture_with_the_same_number_takes_nothing_over() {
    let set = Set::of(3, 2, || Machine::with_memory(100));
    for capture in [1, 2] {
        let (id, source) = revision(capture, capture);
        set.store(id, source.clone());
        set.assert_gathers(id, set.without(&[0, 4]), &source.bytes);
    }
}

#[test]
fn three_checkpoints_of_a_rank_and_their_revisions_are_held_together() {
    let set = Set::of(3, 2, || Machine::with_memory(14));
    let all = Vec::from_iter((1..=3).flat_map(|number| [0, 1].map(|it| (number, revision(number, it)))));
    let all = all.into_iter().map(|(number, (id, source))| (CheckpointId { number, ..id }, source));
    let stored = Vec::from_iter(all.inspect(|(id, source)| _ = set.store(*id, source.clone())));
    stored.iter().for_each(|(id, source)| set.assert_gathers(*id, set.without(&[1, 2]), &source.bytes));
}

#[test]
fn a_capture_that_has_changed_is_not_passed_off_as_the_same() {
    let (a, b, c) = (Machine::new(), Machine::new(), Machine::new());
    a.vault.deposit(ID, revision(7, 0).1, b.place);
    assert_eq!(b.arrival(), ID);
    let mut changed = Arc::into_inner(revision(7, 0).1).unwrap();
    changed.bytes.0[3 * MIB] ^= 1;
    a.vault.deposit(ID, Arc::new(changed), c.place);
    assert!(a.deposit_failure(c.place).contains("has changed"));
    assert!(c.events.try_recv().is_err());
}
