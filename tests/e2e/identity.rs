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
fn a_moved_rank_can_bind_a_socket_to_its_hosts_name() {
    assert_uses_name_after_a_loss("bind");
}

#[test]
fn a_program_reads_its_own_bytes_in_proc_self_exe() {
    assert_uses_name("exe");
}

#[test]
fn a_library_with_two_hard_links_is_loaded_once() {
    assert_uses_name("links");
}

#[test]
#[should_panic(expected = "it looks for /mnt/staged-on-b")]
fn known_issue_ranks_that_show_one_hosts_name_share_its_disk_after_they_have_been_parted() {
    let steps = "*:wait:go 2:run:'date >/mnt/staged-on-$(hostname)' 3:run:'cat /mnt/staged-on-$(hostname)'";
    let commands = "stop; launch resume job --host-list a,b,c,d; finish";
    assert_says_after(":", "-n 4 -k 1 --host-list a,b", r#"exec "$@""#, steps, commands, &["exit 0"]);
}

#[test]
fn a_moved_rank_is_on_one_of_the_cpus_that_it_is_shown() {
    let first = "$(taskset -cp $$ | cut -d: -f2 | tr , - | cut -d- -f1)";
    let wrapper = format!("exec taskset -c {first} {} cpu", Program::new("own_names.c", "").path.display());
    assert_says_after(SMALL_SPARE, SPARE, &wrapper, "", "lose b; finish", &["exit 0"]);
}

/// `own_state.c`, at the end of this line of shell.
fn showing(what: &str, line: &str, scratch: &tempfile::TempDir) -> Job {
    let (script, program) = (scratch.path().join("wrapper"), Program::new("own_state.c", ""));
    std::fs::write(&script, format!("{line} {} {what}", program.path.display())).unwrap();
    Job::run("-n 1", &Program { path: "/bin/sh".into(), args: script.display().to_string() })
}

fn kill_after_first_line(job: &mut Job) -> &mut Job {
    job.wait("a line", |job| job.stdout().contains('\n').then_some(()));
    job.kill_rank(0)
}

#[test]
fn a_rank_that_starts_afresh_has_the_random_bytes_that_the_kernel_gave_it_at_first() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("own_state.c", "random"));
    let first = kill_after_first_line(&mut job).stdout();
    assert_eq!(job.stop().stdout, first.repeat(2));
}

#[test]
fn a_restored_rank_has_its_own_limit_on_the_stack_and_can_raise_that() {
    let scratch = tempfile::tempdir().unwrap();
    let mut job = showing("stack", "ulimit -S -s 4000; exec", &scratch);
    kill_after_first_line(&mut job);
    assert_eq!(job.stop().stdout, "4000 4000\n".repeat(2));
}

#[test]
fn a_job_is_resumed_under_a_hard_limit_on_the_stack_that_leaves_no_room_to_raise_it() {
    let commands = "stop; ulimit -s 8192; launch resume job --host-list a,b; finish";
    assert_says_after(
        "ulimit -S -s 8192",
        "-n 2 -k 1 --host-list a,b",
        r#""$@""#,
        "*:wait:go",
        commands,
        &["exit 0"],
    );
}

#[test]
fn all_threads_of_a_restored_rank_keep_the_cpu_that_its_script_chose() {
    let scratch = tempfile::tempdir().unwrap();
    let mut job = showing("random", "exec taskset -c $(taskset -cp $$ | grep -o '[0-9]*$')", &scratch);
    let cpus = |job: &mut Job| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", job.process_of(0).pid)).unwrap();
        let statuses = threads.map(|it| std::fs::read_to_string(it.unwrap().path().join("status")).unwrap());
        Vec::from_iter(
            statuses.map(|it| it.lines().find(|it| it.starts_with("Cpus_allowed_list")).unwrap().to_owned()),
        )
    };
    job.wait("a line", |job| job.stdout().contains('\n').then_some(()));
    let first = cpus(&mut job);
    job.kill_rank(0).wait_for_recovery();
    assert_eq!(cpus(&mut job), first);
    job.stop();
}

#[test]
fn a_kept_program_is_started_once_nobody_has_it_open_for_writing() {
    let line = "set -e; /bin/true; kept=$(find . -path '*.program/*' -name true); chmod u+w $kept
        exec 3>>$kept; sleep 1 & exec 3>&-; /bin/true; wait; exec";
    let scratch = tempfile::tempdir().unwrap();
    assert_eq!(showing("guard", line, &scratch).stop().stdout, "guarded\n".repeat(2));
}

#[test]
fn a_page_that_was_guarded_is_so_after_a_restore() {
    let scratch = tempfile::tempdir().unwrap();
    let mut job = showing("guard", "exec", &scratch);
    kill_after_first_line(&mut job);
    assert_eq!(job.stop().stdout, "guarded\n".repeat(2));
}

#[test]
fn a_rank_that_has_over_a_thousand_files_open_is_restored() {
    let scratch = tempfile::tempdir().unwrap();
    let mut job = showing("files", "ulimit -S -n 2048; exec", &scratch);
    job.wait_for_line("120 found").stop_with_archive();
    job.resume("");
    assert_eq!(job.stop().read("station"), "xx");
}

#[test]
fn a_moved_rank_is_given_the_interfaces_again_that_it_has_printed() {
    let wrapper = format!("exec {} interfaces", Program::new("own_names.c", "").path.display());
    let options = format!("{SPARE} --checkpoint-every 1h");
    assert_says_after(":", &options, &wrapper, "", "lose b; finish", &["lo 127.0.0.1", "exit 0"]);
}

#[test]
fn a_restored_script_knows_itself_by_its_first_id() {
    let scratch = tempfile::tempdir().unwrap();
    let line = r#"exec perl -e '$first = "$$"; $SIG{USR1} = sub { print "signalled\n" }; system @ARGV;
        kill USR1, $$ if $$ == $first && -d "/proc/$$/fd"'"#;
    let mut job = showing("guard", line, &scratch);
    kill_after_first_line(&mut job);
    assert_eq!(job.stop().stdout, "guarded\nguarded\nsignalled\n");
}
