use crate::*;
use std::os::unix::fs::MetadataExt;

/// A store on a disk and one in memory, which is written in another way.
fn both_kinds() -> [Machine; 2] {
    [Machine::new(), Machine::on("/dev/shm", ENDLESS)]
}

fn recycled(machine: &Machine) -> Option<PathBuf> {
    machine.files().into_iter().find(|path| path.extension().unwrap() == "blank")
}

#[test]
fn a_superseded_copy_is_written_over_by_a_larger_or_smaller_one() {
    for machine in both_kinds() {
        let (other, mut inodes) = (Machine::new(), Vec::new());
        let sizes = [5 * MIB + 3, 4 * MIB, 9 * MIB + 1, 0, 2 * MIB + 16, 6 * MIB];
        for (number, size) in (1..).zip(sizes) {
            other.vault.deposit(id(3, number), blob(size), machine.place);
            assert_eq!(machine.arrival(), id(3, number));
            other.assert_fetches(id(3, number), machine.place, &blob(size));
            if number > 1 {
                assert_eq!(machine.files().len(), 2);
                machine.vault.remove(id(3, number - 1));
                eventually(|| recycled(&machine).is_some());
                inodes.push(recycled(&machine).unwrap().metadata().unwrap().ino());
            }
        }
        assert_eq!(inodes[..3], inodes[2..]);

        machine.vault.remove(id(3, 6));
        eventually(|| machine.files().is_empty());
    }
}

#[test]
fn a_superseded_copy_can_be_fetched_until_the_next_takes_its_room() {
    let (machine, other) = (Machine::new(), Machine::new());
    let store = |number| {
        other.vault.deposit(id(3, number), blob(MIB + number as usize), machine.place);
        assert_eq!(machine.arrival(), id(3, number));
    };
    (1..=2).for_each(store);
    machine.vault.remove(id(3, 1));
    eventually(|| recycled(&machine).is_some());
    other.assert_fetches(id(3, 1), machine.place, &blob(MIB + 1));
    store(3);
    assert!(other.fetch(id(3, 1), machine.place).unwrap_err().contains("does not hold"));
    assert_eq!(machine.files().len(), 2);
}

#[test]
fn a_file_that_was_fetched_is_never_written_over() {
    for machine in both_kinds() {
        let store = |number| {
            machine.vault.deposit(id(3, number), blob(3 * MIB + number as usize), Place::Here);
            assert_eq!(machine.arrival(), id(3, number));
        };
        store(1);
        machine.vault.fetch(id(3, 1), vec![Place::Here.into()]);
        let Event::Fetched { file, .. } = machine.event() else { panic!() };
        store(2);
        machine.vault.remove(id(3, 1));
        eventually(|| machine.files().len() == 1);
        store(3);
        assert!(contents(file) == blob(3 * MIB + 1).0);
    }
}

#[test]
fn a_link_or_a_file_that_others_can_read_is_not_written_over_in_place_of_a_superseded_copy() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    for is_symbolic in [true, false] {
        let (machine, home) =
            (Machine::holding(&blob(MIB)), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let thesis = home.path().join("thesis");
        fs::write(&thesis, "three years of work").unwrap();
        fs::set_permissions(&thesis, fs::Permissions::from_mode(if is_symbolic { 0o600 } else { 0o644 }))
            .unwrap();
        let store = |number| {
            machine.vault.deposit(id(3, number), blob(MIB), Place::Here);
            assert_eq!(machine.arrival(), id(3, number));
        };
        store(2);
        machine.vault.remove(ID);
        eventually(|| recycled(&machine).is_some());
        let (recycled, opened) = (recycled(&machine).unwrap(), fs::File::open(&thesis).unwrap());
        fs::remove_file(&recycled).unwrap();
        if is_symbolic { symlink(&thesis, &recycled) } else { fs::rename(&thesis, &recycled) }.unwrap();
        store(3);
        assert!(contents(opened) == b"three years of work");
        machine.assert_fetches(id(3, 3), Place::Here, &blob(MIB));
    }
}

#[test]
fn a_vault_whose_directory_was_moved_away_leaves_the_one_in_its_place_alone() {
    let (old, new) = (Machine::holding(&blob(MIB)), Machine::holding(&blob(MIB)));
    let away = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::rename(&old.dir, &away).unwrap();
    fs::rename(&new.dir, &old.dir).unwrap();
    let files = old.files();
    old.vault.deposit(ID, blob(MIB), Place::Here);
    assert!(old.deposit_failure(Place::Here).contains("another directory"));
    old.vault.close();
    assert_eq!(old.files(), files);
}
