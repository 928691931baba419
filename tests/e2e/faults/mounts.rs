//! A machine whose own mount hangs, while others reach the file server.

use regrow_tests::{Cluster, Program};
use std::path::Path;

/// The mount at `path` hangs on `m3`, which must be replaced, and must return once that is mended. The ranks are in `cwd`.
fn assert_is_replaced(options: &str, path: &Path, cwd: &Path) {
    if std::fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: /dev/fuse cannot be opened");
    }
    let path = path.display();
    let options =
        format!("-n 5 --machines 5 --spares 1 --wait-for-machines 20s --cwd {} {options}", cwd.display());
    let mut cluster = Cluster::init(&options, &Program::new("at_a_site.c", "plain"));
    cluster.shell(&format!("[ {path} = {} ] || mount -t ramfs shared {path}", cwd.display()));
    cluster.boot_all().wait_for_line("rank 4 on");
    cluster.wait_for_repair();
    // Nobody reads from the device, which stays open until the file `mended` appears, or the test's directory goes.
    let hang = format!(
        "exec 3<>/dev/fuse; mount -n -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 hung {path} || exit; \
         (while [ -e $PWD/job -a ! -e mended ]; do sleep 0.1; done; umount -n -c -l {path}) >/dev/null 2>&1 &"
    );
    cluster.expect_to_lose(&["m3"]).shell_on("m3", &hang);
    cluster.wait_for_warning(&format!(
        "machine m3 is lost: it gets no answer from {path}, and other machines do"
    ));
    assert_eq!(cluster.wait_for_recovery().ranks_on("m5"), [3]);
    assert!(!cluster.status().is_up("m3"));

    cluster.tell("mended").wait_until("its return", |status| status.is_up("m3"));
    std::fs::write(cwd.join("stop"), "").unwrap();
    cluster.finish().assert_passed();
}

#[test]
fn a_machine_whose_working_directory_hangs_is_replaced_and_returns_when_that_is_mended() {
    let work = tempfile::tempdir().unwrap();
    assert_is_replaced("--archive-every 1h", work.path(), work.path());
}

#[test]
fn a_machine_whose_rank_hangs_on_another_mount_is_replaced_and_returns_when_that_is_mended() {
    let [work, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    assert_is_replaced(&format!("--env WATCHED={}/input", data.path().display()), data.path(), work.path());
}
