use crate::*;
use std::os::unix::fs::PermissionsExt;

#[test]
fn checkpoints_of_any_size_come_back_from_anywhere() {
    let (a, b, c) = (Machine::new(), Machine::new(), Machine::new());
    // The three write from buffers for all of a copy, for a part of it, and from the fewest.
    let buffers = |buffers| Allowance { buffers, expected: 1, ..Default::default() };
    a.vault.allow(buffers(64 << 20));
    b.vault.allow(buffers(8 << 20));
    for size in [0, 1, MIB - 1, MIB, MIB + 1, 20 * MIB + 5] {
        let (id, blob) = (id(0, size as u64), blob(size));
        a.vault.deposit(id, blob.clone(), Place::Here);
        a.vault.deposit(id, blob.clone(), b.place);
        assert_eq!((a.arrival(), b.arrival()), (id, id));
        b.vault.forward(id, c.place);
        assert_eq!(c.arrival(), id);
        for place in [Place::Here, a.place, b.place, c.place] {
            a.assert_fetches(id, place, &blob);
        }
        assert_eq!(Arc::strong_count(&blob), 1);
    }
    assert_eq!(a.files().len(), 6);
}

#[test]
fn frugal_vaults_keep_checkpoints_whole() {
    let (a, b) = (Machine::new(), Machine::new());
    for machine in [&a, &b] {
        machine.vault.allow(Allowance { is_frugal: true, ..Default::default() });
    }
    for size in [8 * MIB, 20 * MIB + 5] {
        let (id, blob) = (id(0, size as u64), blob(size));
        a.vault.deposit(id, blob.clone(), Place::Here);
        a.vault.deposit(id, blob.clone(), b.place);
        assert_eq!((a.arrival(), b.arrival()), (id, id));
        [Place::Here, b.place].into_iter().for_each(|place| a.assert_fetches(id, place, &blob));
    }
}

#[test]
fn two_vaults_can_send_each_other_more_than_they_have_threads_for() {
    let (a, b, blob) = (Machine::new(), Machine::new(), blob(MIB + 1));
    let ids: Vec<_> = (0..40).map(|rank| id(rank, 1)).collect();
    for &id in &ids {
        a.vault.deposit(id, blob.clone(), b.place);
        b.vault.deposit(id, blob.clone(), a.place);
    }
    for machine in [&a, &b] {
        let mut arrived: Vec<_> = ids.iter().map(|_| machine.arrival()).collect();
        arrived.sort();
        assert_eq!(arrived, ids);
    }
}

#[test]
fn a_repeated_deposit_leaves_one_copy() {
    let blob = blob(2 * MIB);
    let (a, b) = (Machine::new(), Machine::holding(&blob));
    a.vault.deposit(ID, blob.clone(), b.place);
    assert_eq!(b.arrival(), ID);
    eventually(|| b.files().len() == 1);
    a.assert_fetches(ID, b.place, &blob);
}

#[test]
fn a_removed_checkpoint_is_gone_except_for_those_who_fetched_it() {
    let blob = blob(2 * MIB);
    let (a, b) = (Machine::holding(&blob), Machine::new());
    a.vault.fetch(ID, vec![Place::Here.into()]);
    let Event::Fetched { file, .. } = a.event() else { panic!() };
    a.vault.remove(ID);
    assert!(b.fetch(ID, a.place).unwrap_err().contains("does not hold"));
    a.vault.forward(ID, b.place);
    assert!(a.deposit_failure(b.place).contains("does not hold"));
    eventually(|| a.files().is_empty());
    assert!(contents(file) == blob.0);
}

#[test]
fn checkpoints_are_private() {
    let a = Machine::holding(&blob(10));
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(a.dir.path()), mode(&a.files()[0])), (0o700, 0o600));
}

#[test]
fn a_new_vault_deletes_what_an_old_one_left_and_nothing_else() {
    let (old, dir) = (Machine::holding(&blob(10)), TempDir::new().unwrap());
    let left = &old.files()[0];
    let copied = dir.path().join(left.file_name().unwrap());
    let ours = [copied.with_extension("partial"), copied];
    let theirs = ["thesis.tex", "rank-1.checkpoint"].map(|name| dir.path().join(name));
    ours.iter().chain(&theirs).for_each(|path| fs::write(path, "old").unwrap());

    let vault = Vault::open(&dir, credentials(false), |_| {}).unwrap();
    assert!(!ours.iter().any(|path| path.exists()));
    vault.close();
    assert!(theirs.iter().all(|path| path.exists()));
}

#[test]
fn closing_leaves_nothing() {
    let (a, b) = (Machine::holding(&blob(10)), Machine::new());
    a.vault.close();
    b.vault.deposit(ID, blob(10), a.place);
    assert!(b.deposit_failure(a.place).contains("closed"));
    assert!(!a.dir.path().exists());
}

#[test]
fn a_directory_that_cannot_be_used_is_named() {
    let a = Machine::holding(&blob(10));
    for dir in [a.dir.path(), Path::new("/proc/regrow"), Path::new("/proc/sys"), &a.files()[0]] {
        let error = Vault::open(dir, credentials(false), |_| {}).err().unwrap();
        assert!(error.to_string().contains(dir.to_str().unwrap()), "{error}");
    }
    a.assert_fetches(ID, Place::Here, &blob(10));
}

#[test]
fn a_source_that_fails_leaves_no_file() {
    struct Failing;
    impl Source for Failing {
        fn len(&self) -> u64 {
            5 * MIB as u64
        }

        fn read_at(&self, _: &mut [u8], offset: u64) -> io::Result<()> {
            if offset < 3 * MIB as u64 { Ok(()) } else { Err(io::Error::other("the rank has died")) }
        }
    }
    let (a, b) = (Machine::new(), Machine::new());
    for place in [Place::Here, b.place] {
        a.vault.deposit(ID, Arc::new(Failing), place);
        assert!(a.deposit_failure(place).contains("the rank has died"));
    }
    eventually(|| a.files().is_empty() && b.files().is_empty());
    assert!(b.events.try_recv().is_err());
}
