//! A machine whose own mount hangs, while others reach the file server.

use regrow_tests::{Cluster, Program};

#[test]
fn a_machine_whose_mount_hangs_is_replaced_and_returns_when_that_is_mended() {
    if std::fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: /dev/fuse cannot be opened");
    }
    let work = tempfile::tempdir().unwrap();
    let path = work.path().display();
    let options =
        format!("-n 5 --machines 5 --spares 1 --wait-for-machines 20s --archive-every 1h --cwd {path}");
    let mut cluster = Cluster::run(&options, &Program::new("at_a_site.c", "plain"));
    cluster.wait_for_line("rank 4 on");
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
    std::fs::write(work.path().join("stop"), "").unwrap();
    cluster.finish().assert_passed();
}
