//! A command that a failure cuts short is run again, and makes no change twice.

use regrow_tests::{Job, Program};
use std::fs;

/// It changes no file, and the test finds it by its name.
const WAIT: &str = r#"sh -c 'until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.05; done' "$PWD/waiter""#;

/// The process groups that are in `WAIT`. Each incarnation has its own.
fn waiters(job: &Job) -> Vec<String> {
    let name = job.path("").canonicalize().unwrap().join("waiter").display().to_string();
    let group = |process: std::path::PathBuf| {
        fs::read_to_string(process.join("cmdline")).ok().filter(|it| it.contains(&name))?;
        Some(fs::read_to_string(process.join("stat")).ok()?.split(' ').nth(4)?.to_owned())
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(|it| group(it.path())).collect()
}

/// Rank 1 is in `command`, where that says `WAIT`.
fn running(command: &str, other: &str) -> Job {
    let options = "-n 2 --machines 5 --spares 1 --checkpoint-every 1h";
    let mut job = Job::init(options, &Program::new("cut_short.c", other));
    fs::write(job.path("command"), command.replace("WAIT", WAIT)).unwrap();
    fs::write(job.path("input"), "-input\n").unwrap();
    job.start_nodes(6).attach().wait("the command to wait", |job| waiters(job).pop());
    job
}

/// Waits for the command to be run again, or for a halt. The old one may outlive its rank, and must not be let go on.
fn cut_short(job: &mut Job, blow: impl FnOnce(&mut Job) -> &mut Job) -> &mut Job {
    let old = waiters(job);
    let is_over = |job: &mut Job| waiters(job).iter().any(|it| !old.contains(it)) || job.has_ended();
    blow(job).wait("the command to be run again", |job| is_over(job).then_some(()));
    job
}

fn kill(job: &mut Job) {
    cut_short(job, |job| job.kill_rank(1)).tell("go").tell("stop");
}

#[test]
fn a_command_that_had_changed_nothing_is_run_again_with_the_inputs_that_it_had() {
    let command = "cat <&7; read a <&8; echo $a >/dev/stdout; WAIT; echo once >>log; exit 3";
    let mut job = running(command, "nothing");
    cut_short(&mut job, |job| job.kill_machines(&["m1"])).tell("go");
    let outcome = job.stop();
    assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "input\na\n768 7 b\n"]);
}

#[test]
fn a_command_that_had_changed_nothing_is_run_again_however_often_it_is_cut_short() {
    let mut job =
        running("x=$(bash -c 'id -un; ls -l; sort input' 2>/dev/null); WAIT; echo once >>log", "nothing");
    kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
    let outcome = job.stop();
    assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "0 1 a\nb\n"]);
}

fn assert_not_run_again(command: &str, reason: &str) {
    let mut job = running(command, "nothing");
    kill(&mut job);
    job.assert_halts(&["while it was running the command", reason]);
}

/// The command is cut short at each `WAIT`. Its last lines print what it has left.
fn assert_goes_on(command: &str, printed: &str) {
    let mut job = running(&format!("set -e; {command}"), "nothing");
    kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
    let outcome = job.stop();
    assert_eq!(outcome.stdout, format!("{printed}0 1 a\nb\n"), "{command}");
}

#[test]
fn a_command_that_had_made_files_goes_on_where_it_was() {
    assert_goes_on("set -C; echo result >out; cp -p input copy; WAIT; cat out copy", "result\n-input\n");
    assert_goes_on("(echo first; WAIT; echo second) >out; cat out", "first\nsecond\n");
}

#[test]
fn a_command_that_had_changed_what_was_there_changes_nothing_twice() {
    assert_goes_on("echo more >>input; mv input moved; WAIT; cat moved", "-input\nmore\n");
    assert_goes_on("x=$(cat input); echo $x$x >input; WAIT; cat input", "-input-input\n");
    assert_goes_on(
        "mkdir made; mkdir -p made/a/b; ln -s a made/link; cp input x; rm x; WAIT; ls made/link",
        "b\n",
    );
}

#[test]
fn a_second_run_of_a_command_is_shown_the_files_as_the_first_found_them() {
    assert_goes_on("[ -e out ] && x=old || x=new; : >out; WAIT; echo $x", "new\n");
    assert_goes_on("mkdir d; touch d/0; n=$(ls d | wc -l); touch d/$n; WAIT; echo $n d/*", "1 d/0 d/1\n");
}

/// Its files keep their first times, so with a new date they would all seem older than the run.
#[test]
fn a_second_run_is_shown_the_date_as_the_first_read_it() {
    // `date` calls `clock_gettime`, bash `gettimeofday`, and Perl `time`.
    for reading in ["date +%s", "bash -c 'echo $EPOCHREALTIME'", "perl -e 'print time'"] {
        let keep = "sleep 0.1; mkdir keep; cp input keep/new; rm input";
        let prune = "find keep -type f ! -newermt @$t -delete; ls keep";
        assert_goes_on(&format!("t=$({reading}); {keep}; WAIT; {prune}"), "new\n");
    }
}

#[test]
fn a_command_that_had_logged_the_time_goes_on_and_then_reads_the_present() {
    let stamp = "date +%s%N >>log";
    assert_goes_on(&format!("{stamp}; WAIT; {stamp}; sort -cu log; wc -l <log"), "2\n");
}

#[test]
fn a_second_run_of_a_child_of_fork_is_shown_the_clocks_as_the_first_read_them() {
    let mut job = running("WAIT", "fork-timed");
    kill(&mut job);
    assert_eq!(job.stop().read("times").lines().count(), 1);
}

#[test]
fn a_second_run_is_shown_the_files_as_the_first_found_them_however_it_spells_their_paths() {
    let looks = "stat -Lc %s /dev/fd/7 /proc/self/fd/7 /proc/self/cwd/input /usr/lib/../..$PWD/input";
    assert_goes_on(&format!("x=$({looks}); echo more >>input; WAIT; echo $x"), "7 7 7 7\n");
    assert_goes_on("[ -e /proc/self/cwd/out ] && x=old || x=new; : >out; WAIT; echo $x", "new\n");
}

#[test]
fn a_second_run_is_shown_the_name_that_its_directory_had() {
    for pwd in ["/bin/pwd", "env -i /bin/pwd", "readlink /proc/self/cwd"] {
        let command =
            format!("mkdir a; exec 5<a; cd /dev/fd/5; x=$({pwd}); cd $OLDPWD; mv a b; WAIT; basename $x");
        assert_goes_on(&command, "a\n");
    }
}

/// Each `awk` reads the date as it starts, and each child of bash looks at the same files.
#[test]
fn processes_of_one_name_do_not_take_each_others_looks_in_a_second_run() {
    let awks = r#"for j in 1 2 3 4 5; do for i in 1 2 3 4; do awk "BEGIN { print 1 >\"n$j.$i\" }" & done; wait; done"#;
    let pipelines = "bash -c 'for i in $(seq 20); do grep i input | wc -l >n$i; done'";
    for command in [awks, pipelines] {
        assert_goes_on(&format!("{command}; WAIT; cat n* | wc -l"), "20\n");
    }
}

/// The trail lies beyond that limit.
#[test]
fn threads_of_a_command_may_read_the_date_under_a_soft_limit_on_files() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("errands.c", ""));
    let tool = Program::new("dating_threads.c", "").path;
    crate::unwatched::run_errand(&mut job, &format!("ulimit -S -f 1000; {}; echo $? >code", tool.display()));
    assert_eq!(job.stop().read("code"), "0\n");
}

/// A known issue. The readings fill the trail.
#[test]
#[should_panic(expected = "It cannot be run again")]
fn known_issue_a_rank_survives_a_failure_in_a_command_that_had_read_the_date_a_million_times() {
    let mut job = running("perl -e '$now = time for 1..1e6'; : >out; WAIT", "nothing");
    kill(&mut job);
    job.finish_or_report();
}

fn assert_halts_for(look: &str) {
    let mut job = running(&format!("x=$({look}); echo more >>input; WAIT; echo $x"), "nothing");
    kill(&mut job);
    job.assert_halts(&["cannot be run again", "in a way that is not recorded", "input"]);
}

/// Another process may have ended because of the first run's change.
#[test]
fn a_second_run_is_not_shown_other_processes_as_they_are_after_its_changes() {
    ["kill -0 1", "cat /proc/1/stat", "ls /proc", "cd /proc; cat 1/stat"]
        .into_iter()
        .for_each(assert_halts_for);
}

#[test]
fn a_second_run_is_not_shown_a_later_file_or_date_by_a_way_that_is_not_recorded() {
    let looks =
        ["wc -c /proc/$$/fd/7", "wc -c /proc/self/root$PWD/input", "env -i stat -L /dev/fd/7", "env -i date"];
    looks.into_iter().for_each(assert_halts_for);
}

/// A known issue. A traced program reads the date with no system call.
#[test]
#[should_panic(expected = "in a way that is not recorded")]
fn known_issue_a_rank_survives_a_failure_in_a_command_whose_traced_program_had_read_the_date() {
    let mut job = running("x=$(env -i date); : >out; WAIT", "nothing");
    kill(&mut job);
    job.finish_or_report();
}

#[test]
fn a_second_run_does_not_go_on_with_a_library_that_the_first_has_replaced_or_removed() {
    let system = "/lib/x86_64-linux-gnu";
    for later in [format!("cp {system}/libdl.so.2 l"), "rm l".into()] {
        let first = format!("cp {system}/libutil.so.1 l; x=$(LD_PRELOAD=$LD_PRELOAD:./l /bin/echo 2>&1)");
        let mut job = running(&format!("{first}; {later}; WAIT"), "nothing");
        kill(&mut job);
        job.assert_halts(&["did not do the same when it was run again"]);
    }
}

#[test]
fn a_command_that_had_compressed_and_removed_files_goes_on_with_the_next() {
    let command = "gzip a b; tar cf - c | gzip >c.tgz; WAIT; gzip c; zcat ?.gz | cksum";
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("errands.c", ""));
    let text = String::from_iter((0..200_000).map(|it| format!("{it}\n")));
    for name in ["a", "b", "c"] {
        fs::write(job.path(name), &text).unwrap();
    }
    fs::write(job.path("all"), text.repeat(3)).unwrap();
    crate::undoing::give_errand(&job, 0, &format!("set -e; {}; cksum <all", command.replace("WAIT", WAIT)));
    job.wait("the command to wait", |job| waiters(job).pop());
    cut_short(&mut job, |job| job.kill_rank(0)).tell("go").wait_for_line("done 0");
    assert_eq!(fs::read_dir(job.path("job/claims/trail-0")).unwrap().count(), 0);
    let stdout = job.stop().stdout;
    assert_eq!(stdout.lines().next(), stdout.lines().nth(1));
}

#[test]
fn a_second_run_that_asks_for_other_changes_or_for_fewer_halts_the_job_and_makes_none() {
    // No trail has Python's caches, so the second run finds that one made.
    for command in ["echo $$ >>log; WAIT", "if mkdir __pycache__ 2>&-; then echo 1 >>log; WAIT; fi"] {
        let mut job = running(command, "nothing");
        cut_short(&mut job, |job| job.kill_machines(&["m1"])).tell("go");
        let outcome = job.assert_halts(&["did not do the same when it was run again", "log"]);
        assert_eq!(outcome.read("log").lines().count(), 1);
    }
}

/// Another process has acted on the first run's flag.
#[test]
fn a_second_run_neither_repeats_a_flag_nor_sees_the_answer_to_it() {
    let mut job = running("x=$(cat input); mkdir flag; WAIT; echo $x; cat input; [ ! -e flag ]", "run");
    fs::write(job.path("meddling"), "rmdir flag; echo answer >input").unwrap();
    kill(job.tell("meddle").wait_for_file("meddled"));
    assert_eq!(job.stop().stdout, "-input\nanswer\n0 1 a\nb\n");
}

#[test]
fn a_command_that_had_reached_another_process_is_not_run_again() {
    assert_not_run_again("env -u LD_PRELOAD true; WAIT", "cannot be watched");
    assert_not_run_again("kill -CONT $PPID; WAIT", "sent a signal");
    assert_not_run_again("bash -c ': >/dev/udp/127.0.0.1/9'; WAIT", "used a socket");
    assert_not_run_again("flock 7; WAIT", "used a lock");
}

/// Another process may have been refused for it.
#[test]
fn a_command_that_had_shared_a_lock_is_not_run_again() {
    for lock in ["flock -s 7", "exec 5<command; flock -s 5", "exec 5<input; flock -s 5"] {
        assert_not_run_again(&format!("{lock}; WAIT"), "used a lock");
    }
}

#[test]
fn a_rank_that_had_opened_a_commands_unfinished_file_reads_all_of_it() {
    let mut job = running("(echo first; WAIT; echo second) >out", "open");
    kill(job.tell("meddle").wait_for_file("meddled"));
    assert!(job.stop().stdout.contains("rank 0 has read 13 bytes"));
}

#[test]
fn a_file_that_was_read_before_its_command_deleted_it_does_not_come_back() {
    let mut job =
        running("(echo first; until [ -e meddled ]; do sleep 0.05; done; rm out; WAIT) >out", "early");
    kill(&mut job);
    assert!(!job.stop().file("out").exists());
}

#[test]
fn what_another_process_has_done_to_a_commands_file_stays() {
    for (other, meddling, name, text) in [
        ("append", "", "out", "first\nxlast\n"),
        ("run", "echo x >>out", "out", "first\nx\nlast\n"),
        ("run", ": >out", "out", "last\n"),
        ("run", "mv out moved", "moved", "first\nlast\n"),
        ("run", "ln out too", "too", "first\nlast\n"),
    ] {
        let mut job = running("(echo first; WAIT; echo last) >>out", other);
        fs::write(job.path("meddling"), meddling).unwrap();
        kill(job.tell("meddle").wait_for_file("meddled"));
        assert_eq!(job.stop().read(name), text, "{meddling}");
    }
}

/// A copy lacks the fences that have been raised since it was made.
#[test]
fn a_command_is_not_run_again_with_a_copy_of_the_job_directory() {
    let mut job = running("WAIT", "nothing");
    regrow_tests::succeed(
        std::process::Command::new("sh")
            .args(["-c", "cp -a claims copy && mv claims original && mv copy claims"])
            .current_dir(job.path("job")),
    );
    kill(&mut job);
    job.assert_halts(&["while it was running the command"]);
}

#[test]
fn the_fence_of_a_command_that_has_ended_does_not_keep_a_later_one_from_running_again() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("errands.c", ""));
    crate::unwatched::run_errand(&mut job, "mkdir -p out; echo first >>out/log; flock out true");
    crate::undoing::give_errand(&job, 1, &format!("{WAIT}; echo second >>out/log"));
    job.wait("the command to wait", |job| waiters(job).pop());
    cut_short(&mut job, |job| job.kill_rank(0)).tell("go").wait_for_line("done 1");
    assert_eq!(job.stop().read("out/log"), "first\nsecond\n");
}

/// A known issue. With its status saved the command is not run again, and what it has left has no receipt yet.
#[test]
#[should_panic(expected = "it has halted for a command that had ended")]
fn known_issue_a_rank_survives_a_failure_just_after_the_status_of_a_command() {
    const IN_TEE: &str = "276 ";
    let mut job = running("WAIT", "stuck");
    let rank = job.tell("go").process_of(1);
    job.wait("the rank to look into its pipe", |_| rank.read("syscall").starts_with(IN_TEE).then_some(()));
    // Output is held until all earlier receipts are saved, and so that of the status.
    fs::write(format!("/proc/{}/fd/2", rank.pid), "a mark\n").unwrap();
    job.wait("the status to be saved", |job| job.stderr().contains("a mark").then_some(()));
    job.kill_rank(1).tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(
        !job.has_warned_of("while a child process was running"),
        "it has halted for a command that had ended"
    );
    assert_eq!(job.finish().stdout, "0 1 a\nb\n");
}

#[test]
fn a_child_of_popen_or_posix_spawn_that_has_changed_nothing_is_started_again() {
    for how in ["popen", "spawn"] {
        let mut job = running("x=$(cat <&7); read a <&8; WAIT; echo $x $a; echo once >>log; exit 3", how);
        kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
        let outcome = job.stop();
        assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "input a\n768 7 b\n"]);
    }
}

#[test]
fn a_child_of_fork_popen_or_posix_spawn_that_had_changed_a_file_goes_on_where_it_was() {
    for how in ["fork", "popen", "spawn-opening"] {
        let mut job = running("echo once >>log; WAIT; echo last >>log", how);
        kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
        assert_eq!(job.stop().read("log"), "once\nlast\n");
    }
}

#[test]
fn a_child_is_not_started_again_if_it_has_changed_a_file_unwatched_or_another_rank_has_its_id() {
    let changing = "echo once >>log; touch meddled; WAIT";
    for (command, how) in [(changing, "spawn-bare"), ("WAIT", "spawn-told")] {
        let mut job = running(command, how);
        kill(job.wait_for_file("meddled"));
        job.assert_halts(&["while a child process was running"]);
    }
}

/// The program has acted on what it has read, and a second child might print something else.
#[test]
fn a_child_of_popen_from_which_the_rank_has_read_is_not_started_again() {
    let mut job = running("echo first; WAIT", "popen");
    kill(job.wait_for_line("first"));
    job.assert_halts(&["while a child process was running"]);
}

/// A known issue. The second run has another id.
#[test]
#[should_panic(expected = "did not do the same when it was run again")]
fn known_issue_a_rank_survives_a_failure_in_a_command_that_names_a_file_by_its_id() {
    let mut job = running("echo 1 >part.$$; WAIT; mv part.$$ out", "nothing");
    kill(&mut job);
    job.finish_or_report();
}

#[test]
fn a_subprocess_of_python_goes_on_where_it_was_and_is_replayed_afterwards() {
    let mut job = Job::run(
        "-n 1 --checkpoint-every 1h",
        &Program { args: "errand.0".into(), ..Program::script("cut_short.py") },
    );
    crate::undoing::give_errand(&job, 0, &format!("echo once >>log; {WAIT}; cat log"));
    job.wait("the command to wait", |job| waiters(job).pop());
    cut_short(&mut job, |job| job.kill_rank(0)).tell("go").wait_for_line("once").kill_rank(0);
    assert_eq!(job.stop().stdout, "once\n");
}

#[test]
fn a_traced_programs_second_run_finds_no_file_system_where_the_first_found_none() {
    assert_goes_on("env -i stat -f d >/dev/null 2>&1 && x=old || x=new; mkdir d; WAIT; echo $x", "new\n");
}

#[test]
fn a_second_run_does_not_start_another_program_of_the_same_length_and_time() {
    let programs = "cp /bin/true a; cp /bin/false b; truncate -s 1M a b; touch -r a b";
    let mut job = running(&format!("{programs}; ln -s a p; env -i ./p; rm p; ln -s b p; WAIT"), "nothing");
    kill(&mut job);
    job.assert_halts(&["did not do the same when it was run again"]);
}
