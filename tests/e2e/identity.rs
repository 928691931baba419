//! What a rank was told about itself holds wherever it goes. See `programs/identity.c`.

use crate::own_disks::{PACKED, SPARE, assert_says_after};
use regrow_tests::{Job, Program};

/// The spare has one processor, and whatever is started there may use one CPU, and has its own umask and limits.
const SMALL_SPARE: &str = r#"echo 0 >one; for it in online possible; do ssh d mount --bind one /sys/devices/system/cpu/$it; done
    mkdir real; mv bin/ssh real; cpu=$(taskset -cp $$ | grep -o '[0-9]*$')
    echo '#!/bin/sh
    case " $* " in *" d "*) taskset -cp '$cpu' $$ >/dev/null; umask 007; ulimit -S -s 4000; ulimit -S -n 1111; esac; exec $INSIDE/real/ssh "$@"' >bin/ssh; chmod +x bin/ssh"#;

/// `ps -p` lists all processes, which leaves a doubt while a script has none. `ps -q` does not.
fn assert_keeps_identity(options: &str, before_program: &str, commands: &str) {
    let wrapper = format!("export PS=-q; {before_program} {}", Program::new("identity.c", "").path.display());
    assert_says_after(SMALL_SPARE, options, &wrapper, "", commands, &["exit 0"]);
}

#[test]
fn a_rank_that_starts_afresh_on_a_smaller_spare_or_beside_others_keeps_its_names_ids_and_cores() {
    for hosts in [SPARE, PACKED] {
        assert_keeps_identity(&format!("{hosts} --checkpoint-every 1h"), "PS=-p exec", "lose b; finish");
    }
}

#[test]
fn a_rank_that_is_resumed_on_other_computers_keeps_its_names_ids_and_cores() {
    assert_keeps_identity(PACKED, "", "stop; launch resume job --host-list d,c,b,a; finish");
}

/// It has no receipts, and must print the same again.
#[test]
fn a_script_that_starts_afresh_on_a_smaller_spare_is_told_of_its_first_computer() {
    let script = "echo told $(hostname) $(nproc) $(getconf _NPROCESSORS_ONLN) $(umask; ulimit -s; ulimit -n); echo waiting for go
        until [ -e go ]; do sleep 0.1; done;";
    assert_keeps_identity(SPARE, script, "await '[ $(grep -c told out) = 6 ]'; lose b; finish");
}

fn assert_uses_name_after_a_loss(how: &str) {
    let wrapper = format!("exec {} {how}", Program::new("own_names.c", "").path.display());
    assert_says_after(":", SPARE, &wrapper, "", "lose b; finish", &["exit 0"]);
}

fn assert_uses_name(how: &str) {
    let mut job = Job::run("-n 1", &Program::new("own_names.c", how));
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.stderr().contains("FAIL"), "{}", job.stderr());
    job.finish();
}

#[test]
fn a_command_never_gets_its_ranks_first_id_and_sees_its_status_change() {
    assert_uses_name_after_a_loss("child");
}

#[test]
#[should_panic(expected = "it cannot bind to its own name")]
fn known_issue_a_moved_rank_can_bind_a_socket_to_its_hosts_name() {
    assert_uses_name_after_a_loss("bind");
}

#[test]
#[should_panic(expected = "/proc/self/exe has other bytes")]
fn known_issue_a_program_reads_its_own_bytes_in_proc_self_exe() {
    assert_uses_name("exe");
}

#[test]
#[should_panic(expected = "a library with two names was loaded twice")]
fn known_issue_a_library_with_two_hard_links_is_loaded_once() {
    assert_uses_name("links");
}

#[test]
#[should_panic(expected = "it looks for /mnt/staged-on-b")]
fn known_issue_ranks_that_show_one_hosts_name_share_its_disk_after_they_have_been_parted() {
    let steps = "*:wait:go 2:run:'date >/mnt/staged-on-$(hostname)' 3:run:'cat /mnt/staged-on-$(hostname)'";
    let commands = "stop; launch resume job --host-list a,b,c,d; finish";
    assert_says_after(":", "-n 4 -k 1 --host-list a,b", r#"exec "$@""#, steps, commands, &["exit 0"]);
}
