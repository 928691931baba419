//! Checkpoints that are kept as the shares of a code.

use crate::compression::{Counted, model};
use crate::damage::{Damage, inflict};
use crate::peers::{Fault, faulty_route};
use crate::*;
use regrow_protocol::Share;

/// A machine for each share of a code, and one that has none.
pub struct Set {
    pub outsider: Machine,
    pub machines: Vec<Machine>,
    pub holders: Vec<Holder>,
}

impl Set {
    pub fn new(data: u8, parity: u8) -> Set {
        Set::of(data, parity, Machine::new)
    }

    pub fn of(data: u8, parity: u8, machine: impl Fn() -> Machine) -> Set {
        let machines: Vec<_> = (0..data + parity).map(|_| machine()).collect();
        let holder = |(index, it): (u8, &Machine)| Holder {
            place: it.place,
            share: Some(Share { index, data, parity }),
        };
        Set { outsider: machine(), holders: (0..).zip(&machines).map(holder).collect(), machines }
    }

    fn holding(blob: &Arc<Blob>) -> Set {
        let set = Set::new(3, 2);
        set.store(ID, blob.clone());
        set
    }

    pub fn copy(&self, checkpoint: CheckpointId, index: usize) -> CopyId {
        CopyId { checkpoint, share: self.holders[index].share }
    }

    fn deposit(&self, id: CheckpointId, source: Arc<dyn Source>) {
        for (index, holder) in self.holders.iter().enumerate() {
            self.outsider.vault.deposit(self.copy(id, index), source.clone(), holder.place);
        }
    }

    /// Says how many bytes were written to the stores.
    pub fn store(&self, id: CheckpointId, source: Arc<dyn Source>) -> u64 {
        let stored = || self.machines.iter().map(|it| it.vault.traffic().stored).sum::<u64>();
        let before = stored();
        self.deposit(id, source);
        self.machines.iter().for_each(|machine| assert_eq!(machine.arrival(), id));
        stored() - before
    }

    pub fn without(&self, lost: &[usize]) -> Vec<Holder> {
        (0..self.holders.len())
            .filter(|index| !lost.contains(index))
            .map(|index| self.holders[index])
            .collect()
    }

    #[track_caller]
    pub fn assert_gathers(&self, id: CheckpointId, from: Vec<Holder>, blob: &Blob) {
        assert!(self.outsider.gather(id, from).unwrap() == blob.0);
    }

    /// The holders, of which some are reached by a route with this fault.
    pub fn with_fault(&self, fault: Fault, at: &[usize]) -> Vec<Holder> {
        let mut holders = self.holders.clone();
        at.iter().for_each(|&index| holders[index].place = faulty_route(&self.machines[index], fault));
        holders
    }
}

fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (0..5).flat_map(|second| (0..second).map(move |first| [first, second]))
}

#[test]
fn any_three_of_five_shares_give_back_a_checkpoint_of_any_size() {
    let set = Set::new(3, 2);
    let sizes = [0, 1, 128 << 10, (384 << 10) - 1, 384 << 10, (384 << 10) + 1, 13 * MIB + 5];
    for (number, blob) in (1..).zip(sizes.map(blob).into_iter().chain([model(9 * MIB + 3)])) {
        set.store(id(3, number), blob.clone());
        pairs().for_each(|lost| set.assert_gathers(id(3, number), set.without(&lost), &blob));
    }
}

#[test]
fn other_codes_outlast_as_many_losses_as_they_have_parity_in_memory_and_under_encryption() {
    for (data, parity, encrypt) in [(2, 1, true), (6, 2, false), (4, 3, true), (9, 3, false)] {
        let set = Set::of(data, parity, || Machine::with("/dev/shm", ENDLESS, encrypt));
        let (model, lost) = (model(9 * MIB + 1), Vec::from_iter(0..parity.into()));
        set.store(ID, model.clone());
        set.assert_gathers(ID, set.without(&lost), &model);
    }
}

#[test]
fn five_shares_take_five_thirds_of_the_room_and_read_their_source_once() {
    let (set, noise) = (Set::new(3, 2), blob(6 * MIB));
    assert!(set.store(ID, noise) < 10 * MIB as u64 + 4096);

    let source = Arc::new(Counted::of(compression::field(6 * MIB)));
    set.deposit(id(3, 2), source.clone());
    source.open();
    set.machines.iter().for_each(|machine| assert_eq!(machine.arrival(), id(3, 2)));
    assert!(source.bytes_read() < 7 * MIB);
}

#[test]
fn a_fetch_goes_round_two_shares_whose_transfers_are_cut_garbled_hung_or_crawling() {
    let blob = blob(15 * MIB);
    let set = Set::holding(&blob);
    for fault in [Fault::Cut, Fault::Garble] {
        pairs().for_each(|at| set.assert_gathers(ID, set.with_fault(fault, &at), &blob));
    }
    for (fault, at) in [(Fault::Hang, [0, 2]), (Fault::Hang, [1, 3]), (Fault::Crawl, [1, 4])] {
        set.assert_gathers(ID, set.with_fault(fault, &at), &blob);
    }
}

#[test]
fn a_fetch_goes_round_two_shares_that_are_damaged_and_their_holders_give_them_up() {
    let blob = blob(9 * MIB);
    for damage in
        [Damage::Flip { at: 2 * MIB, bit: 1 }, Damage::Resize(MIB), Damage::SwapBlocks, Damage::Delete]
    {
        let set = Set::holding(&blob);
        [1, 3].iter().for_each(|&index| inflict(damage.clone(), &set.machines[index].files()[0]));
        set.assert_gathers(ID, set.holders.clone(), &blob);
        for index in [1, 3] {
            assert!(
                matches!(set.machines[index].event(), Event::Damaged { id, .. } if id == set.copy(ID, index))
            );
        }
    }
}

#[test]
fn the_file_of_an_earlier_share_or_of_another_index_never_passes_for_a_share() {
    let (old, new) = (blob(3 * MIB), Arc::new(Blob(blob(3 * MIB + 1).0[1..].to_vec())));
    let set = Set::holding(&old);
    set.store(id(3, 2), new.clone());
    let file = |index: usize, number| {
        let is_it = |path: &PathBuf| path.to_str().unwrap().contains(&format!("rank-3-0-{number}-"));
        set.machines[index].files().into_iter().find(is_it).unwrap()
    };
    fs::copy(file(0, 1), file(0, 2)).unwrap();
    fs::copy(file(2, 2), file(1, 2)).unwrap();
    set.assert_gathers(id(3, 2), set.holders.clone(), &new);
}

#[test]
fn shares_that_were_made_from_different_bytes_are_not_decoded_into_a_checkpoint() {
    let set = Set::holding(&blob(3 * MIB));
    let mut other = blob(3 * MIB).0.clone();
    other[1536 << 10] ^= 1;
    set.outsider.vault.deposit(set.copy(ID, 0), Arc::new(Blob(other)), set.holders[0].place);
    assert_eq!(set.machines[0].arrival(), ID);
    let (_, reason) = set.outsider.gather(ID, set.without(&[1, 4])).map(drop).unwrap_err();
    assert!(reason.contains("do not fit together"), "{reason}");
}

#[test]
fn a_fetch_with_three_bad_shares_fails_and_names_one_of_their_machines() {
    // A reserve begins in the middle, and must still reach its fault.
    let set = Set::holding(&blob(18 * MIB));
    let impatient = Machine::on(env!("CARGO_TARGET_TMPDIR"), Duration::from_secs(20));
    for (fetcher, fault) in [(&set.outsider, Fault::Cut), (&impatient, Fault::Hang)] {
        let (blamed, _) = fetcher.gather(ID, set.with_fault(fault, &[1, 2, 4])).map(drop).unwrap_err();
        assert!([1, 2, 4].iter().any(|&index| set.holders[index].place.machine() == blamed));
    }
    assert!(set.outsider.gather(ID, set.without(&[0, 1, 2])).is_err());
}

#[test]
fn a_holder_that_hangs_holds_up_no_other_share() {
    for hung in [0, 4] {
        let (mut set, blob) = (Set::new(3, 2), blob(64 * MIB));
        set.holders = set.with_fault(Fault::Hang, &[hung]);
        set.deposit(ID, blob.clone());
        (0..5).filter(|&index| index != hung).for_each(|index| assert_eq!(set.machines[index].arrival(), ID));
        set.assert_gathers(ID, set.without(&[hung, 1]), &blob);
    }
}

#[test]
fn a_share_has_the_same_bytes_whether_deposited_alone_or_rebuilt_from_shares_or_from_a_whole_copy() {
    let with_tails = crate::tails::checkpoint(ID, &[0..900 << 10, 0..1]);
    let with_zeroes = Arc::new(Blob([&blob(5 * MIB).0[..], &[0; 300 << 10]].concat()));
    for source in [model(4 * MIB + 9) as Arc<dyn Source>, with_tails, with_zeroes] {
        let (set, heir) = (Set::new(3, 2), Machine::new());
        set.store(ID, source.clone());
        set.outsider.vault.deposit(ID, source.clone(), Place::Here);
        assert_eq!(set.outsider.arrival(), ID);
        for (index, machine) in set.machines.iter().enumerate() {
            let (vault, copy) = (&set.outsider.vault, set.copy(ID, index));
            for from in [None, Some(set.without(&[index, (index + 1) % 5])), Some(vec![Place::Here.into()])] {
                match from {
                    Some(from) => vault.rebuild(copy, from, Place::Here),
                    None => vault.deposit(copy, source.clone(), Place::Here),
                }
                assert_eq!(set.outsider.arrival(), ID);
                let original = fs::read(&machine.files()[0]).ok();
                let is_like = |path: &PathBuf| {
                    path.extension().unwrap() == "checkpoint" && fs::read(path).ok() == original
                };
                assert!(set.outsider.files().iter().any(is_like));
                vault.remove(copy);
                eventually(|| !set.outsider.files().iter().any(is_like));
            }
        }
        set.outsider.vault.rebuild(ID.into(), set.without(&[0, 2]), heir.place);
        assert_eq!(heir.arrival(), ID);
        assert!(heir.fetch(ID, Place::Here).unwrap() == set.outsider.fetch(ID, Place::Here).unwrap());
    }
}
