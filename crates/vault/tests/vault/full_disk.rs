use crate::*;
use std::env;
use std::process::Command;

const SMALL_DISK: &str = "REGROW_TEST_SMALL_DISK";

/// Runs `test` again with a file system of 8 MiB, in a mount namespace of its own.
fn rerun_with_a_small_disk(test: &str) {
    let disk = TempDir::new().unwrap();
    let mounted = || {
        let mut command = Command::new("unshare");
        let script = format!(r#"mount -t tmpfs -o size=8m tmpfs "${SMALL_DISK}" && exec "$@""#);
        command.args(["--map-root-user", "--mount", "sh", "-c", &script, "sh"]).env(SMALL_DISK, disk.path());
        command
    };
    if !mounted().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this machine does not let users mount a file system");
    }
    let output = mounted().arg(env::current_exe().unwrap()).args(["--exact", test]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
}

#[test]
fn a_full_disk_refuses_deposits_but_not_fetches() {
    let Some(disk) = env::var_os(SMALL_DISK) else {
        return rerun_with_a_small_disk("full_disk::a_full_disk_refuses_deposits_but_not_fetches");
    };
    let (small, large) = (blob(3 * MIB), blob(12 * MIB));
    let (cramped, roomy) = (Machine::on(disk, ENDLESS), Machine::holding(&large));
    roomy.vault.deposit(id(9, 1), small.clone(), cramped.place);
    assert_eq!(cramped.arrival(), id(9, 1));

    roomy.vault.forward(ID, cramped.place);
    assert!(roomy.deposit_failure(cramped.place).contains("No space left"));
    cramped.vault.deposit(ID, large.clone(), Place::Here);
    assert!(cramped.deposit_failure(Place::Here).contains("No space left"));
    assert_eq!(cramped.files().len(), 1);

    cramped.assert_fetches(ID, roomy.place, &large);
    roomy.assert_fetches(id(9, 1), cramped.place, &small);
    roomy.vault.deposit(id(9, 2), small, cramped.place);
    assert_eq!(cramped.arrival(), id(9, 2));

    // The file of a superseded copy is kept only while nothing else needs the room.
    cramped.vault.remove(id(9, 1));
    eventually(|| cramped.files().iter().any(|path| path.extension().unwrap() == "blank"));
    roomy.vault.deposit(id(8, 1), blob(4 * MIB), cramped.place);
    assert_eq!(cramped.arrival(), id(8, 1));
}

#[test]
fn a_store_in_memory_grows_only_as_far_as_it_is_allowed() {
    let (in_memory, other, blob) = (Machine::on("/dev/shm", ENDLESS), Machine::new(), blob(6 * MIB));
    let allow = |mib: u64| in_memory.vault.allow(Allowance { growth: mib << 20, ..Default::default() });
    allow(10);
    other.vault.deposit(id(1, 1), blob.clone(), in_memory.place);
    assert_eq!(in_memory.arrival(), id(1, 1));
    other.vault.deposit(ID, blob.clone(), in_memory.place);
    assert!(other.deposit_failure(in_memory.place).contains("in memory, of which none is left"));

    allow(6);
    other.vault.deposit(ID, blob.clone(), in_memory.place);
    assert_eq!(in_memory.arrival(), ID);
    other.assert_fetches(ID, in_memory.place, &blob);
}
