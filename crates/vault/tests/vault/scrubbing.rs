//! Damage to copies that nobody asks for.

use crate::damage::{Damage, SIZE, inflict};
use crate::*;
use std::os::unix::fs::symlink;

#[test]
fn every_kind_of_damage_is_found_unasked_and_a_sound_copy_is_left_alone() {
    let flips = [0, MIB, SIZE - 1].map(|at| Damage::Flip { at, bit: 3 });
    let others = [Damage::Resize(SIZE - 1), Damage::Resize(SIZE + 1), Damage::SwapBlocks, Damage::Delete];
    let (blob, sound) = (blob(SIZE), id(4, 1));
    let damage = |damage| {
        let holder = Machine::holding(&blob);
        inflict(damage, &holder.files()[0]);
        holder.vault.deposit(sound, blob.clone(), Place::Here);
        holder
    };
    for holder in flips.into_iter().chain(others).map(damage).collect::<Vec<_>>() {
        let events = [holder.event(), holder.event()];
        assert!(events.iter().any(|event| matches!(event, Event::Damaged { id: WHOLE, .. })), "{events:?}");
        holder.assert_fetches(sound, Place::Here, &blob);
        assert!(!holder.vault.is_in_doubt(sound));
    }
}

#[test]
fn a_store_that_is_deleted_is_found_empty_and_is_made_again() {
    let blob = blob(MIB);
    let holder = Machine::holding(&blob);
    fs::remove_dir_all(&holder.dir).unwrap();
    assert!(matches!(holder.event(), Event::Damaged { id: WHOLE, .. }));
    holder.vault.deposit(ID, blob.clone(), Place::Here);
    assert_eq!(holder.arrival(), ID);
    holder.assert_fetches(ID, Place::Here, &blob);
}

#[test]
fn a_copy_that_cannot_be_read_for_a_while_is_doubted_and_kept() {
    let blob = blob(MIB);
    let holder = Machine::holding(&blob);
    let (path, aside) = (holder.files().remove(0), holder.dir.path().join("aside"));
    // Opening a link to itself fails, and not because nothing is there.
    let circle = holder.dir.path().join("circle");
    symlink(&path, &circle).unwrap();
    fs::hard_link(&path, &aside).unwrap();
    fs::rename(&circle, &path).unwrap();
    eventually(|| holder.vault.is_in_doubt(ID));
    fs::rename(&aside, &path).unwrap();
    eventually(|| !holder.vault.is_in_doubt(ID));
    holder.assert_fetches(ID, Place::Here, &blob);
}
