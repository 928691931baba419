//! Copies that stay in memory, and the store that takes what does not fit.

use crate::compression::model;
use crate::peers::{Fault, faulty_route};
use crate::shares::Set;
use crate::unchanged::generation;
use crate::*;
use std::os::unix::fs::FileExt;

fn in_memory(machine: &Machine) -> u64 {
    machine.vault.holdings().in_memory >> 20
}

#[test]
fn shares_that_fit_in_memory_need_no_store_and_outlast_any_two_machines() {
    let set = Set::of(3, 2, || Machine::with_memory(200));
    set.machines.iter().chain([&set.outsider]).for_each(|it| fs::remove_dir(&it.dir).unwrap());
    let sources = [blob(0), blob(1), blob(MIB + 1), blob(35 * MIB + 5), model(40 * MIB + 3)];
    for (number, source) in (1..).zip(sources) {
        set.store(id(3, number), source.clone());
        for lost in [[0, 1], [2, 3], [3, 4]] {
            set.assert_gathers(id(3, number), set.without(&lost), &source);
        }
    }
    assert!(set.machines.iter().chain([&set.outsider]).all(|it| !it.dir.path().exists()));
}

#[test]
fn a_copy_goes_to_the_store_once_it_proves_too_large_for_the_memory() {
    let (a, b) = (Machine::with_memory(0), Machine::with_memory(14));
    for (rank, source, files) in [(1, model(20 * MIB), 0), (2, blob(9 * MIB), 1), (3, blob(3 * MIB), 1)] {
        a.vault.deposit(id(rank, 1), source.clone(), b.place);
        assert_eq!((b.arrival(), b.files().len()), (id(rank, 1), files));
        assert!(in_memory(&b) <= 14);
        a.assert_fetches(id(rank, 1), b.place, &source);
    }
    (1..=3).for_each(|rank| b.vault.remove(id(rank, 1)));
    eventually(|| b.vault.holdings() == Default::default() && b.files().is_empty());
}

#[test]
fn copies_move_to_the_store_when_their_memory_is_needed_and_are_never_missing() {
    let (a, b) = (Machine::with_memory(0), Machine::with_memory(100));
    for number in 1..=3 {
        a.vault.deposit(id(3, number), generation(number), b.place);
        assert_eq!(b.arrival(), id(3, number));
    }
    assert!(b.files().is_empty() && (24..=30).contains(&in_memory(&b)));
    b.vault.allow(Allowance { most_for_copies: 0, ..Default::default() });
    let fetch_all =
        || (1..=3).for_each(|number| a.assert_fetches(id(3, number), b.place, &generation(number)));
    eventually(|| {
        fetch_all();
        b.vault.holdings().in_memory == 0
    });
    fetch_all();
    assert!(b.events.try_recv().is_err());
}

#[test]
fn a_machine_with_no_disk_refuses_a_copy_for_which_it_has_no_memory() {
    let (a, b) = (Machine::with_memory(0), Machine::with("/dev/shm", ENDLESS, true));
    b.vault.allow(Allowance { for_copies: u64::MAX, growth: 13 << 20, ..Default::default() });
    // A superseded copy gives way to another rank's.
    for (rank, number) in [(1, 1), (1, 2), (2, 1)] {
        a.vault.deposit(id(rank, number), blob(6 * MIB), b.place);
        assert_eq!(b.arrival(), id(rank, number));
        b.vault.remove(id(rank, number - 1));
        a.assert_fetches(id(rank, number), b.place, &blob(6 * MIB));
    }
    a.vault.deposit(ID, blob(6 * MIB), b.place);
    assert!(a.deposit_failure(b.place).contains("in memory, of which none is left"));
    assert!(b.files().is_empty());
}

#[test]
fn a_block_that_is_altered_on_its_way_into_memory_makes_no_copy() {
    let (a, b) = (Machine::with_memory(0), Machine::with_memory(100));
    let route = faulty_route(&b, Fault::Garble);
    a.vault.deposit(ID, blob(6 * MIB), route);
    assert!(!a.deposit_failure(route).is_empty());
    eventually(|| b.vault.holdings().in_memory == 0);
    assert!(b.events.try_recv().is_err());
}

/// Flips a bit in the page of a pool that begins with `start`. Only those are left out of core dumps.
fn damage_page(start: &[u8]) {
    let memory = fs::File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let (mut range, mut found) = (0..0, vec![0; start.len()]);
    for line in fs::read_to_string("/proc/self/smaps").unwrap().lines() {
        let address = |text| u64::from_str_radix(text, 16).ok();
        let bounds = line.split(' ').next().and_then(|it| it.split_once('-'));
        range = bounds.and_then(|(first, end)| Some(address(first)?..address(end)?)).unwrap_or(range);
        let is_it = |at: &u64| memory.read_exact_at(&mut found, *at).is_ok() && found == start;
        if line.starts_with("VmFlags")
            && line.contains(" dd")
            && let Some(at) = range.clone().step_by(2 * MIB).find(is_it)
        {
            return memory.write_all_at(&[start[0] ^ 1], at).unwrap();
        }
    }
    panic!("no page begins so");
}

#[test]
fn damage_to_a_copy_in_memory_is_found_by_a_fetch_or_unasked_and_is_never_passed_on() {
    for (size, is_fetched) in [(5 * MIB + 11, true), (5 * MIB + 12, false)] {
        let (a, b, blob) = (Machine::with_memory(0), Machine::with_memory(100), blob(size));
        a.vault.deposit(ID, blob.clone(), b.place);
        assert_eq!(b.arrival(), ID);
        damage_page(&blob.0[2 * MIB..][..64]);
        assert!(!is_fetched || a.fetch(ID, b.place).unwrap_err().contains("damaged"));
        assert!(matches!(b.event(), Event::Damaged { id: WHOLE, .. }));
        eventually(|| b.vault.holdings().in_memory == 0);
    }
}
