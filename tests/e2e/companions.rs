//! What a wrapper runs beside the rank, such as a filter or a monitor, comes back with the rank's checkpoint.

use regrow_tests::{Job, Outcome, Program, staged_build};
use rustix::process::Signal;
use std::process::{Command, Stdio};

const OFTEN: &str = "--checkpoint-every 300ms";

const FILTERS: [&str; 9] = [
    r#""$@" | grep --line-buffered -v 7; echo "${PIPESTATUS[@]}""#,
    r#""$@" 2>&1 | sed -u s/line/step/ | cat -n >log"#,
    r#""$@" | tee log | wc -l"#,
    r#"set -o pipefail; timeout 1h "$@" | grep absent; echo $?"#,
    r#"{ echo first; "$@"; echo last; } | cat -n"#,
    r#"exec > >(cat -n); exec "$@""#,
    r#""$@" | while read -r _ number; do echo $((sum += number)); done"#,
    r#"exec sh -c '"$@" | cat -n >log; wc -l <log' sh "$@""#,
    r#"exec >log; echo first; "$@" | cat -n; echo last"#,
];

/// Each has work left when the program ends.
const WATCHERS: [&str; 5] = [
    r#"(until [ -s count ]; do sleep 0.1; done; cp count log; exit 3) & "$@"; wait $!; echo $?"#,
    r#"exec sh -c '(until [ -s count ]; do sleep 0.1; done; cp count log) & "$@"; wait' sh "$@""#,
    r#""$@" & model=$!; (while kill -0 $model 2>&-; do sleep 0.1; done; cp count log) & wait"#,
    r#"(while kill -0 $$ 2>&-; do sleep 0.1; done; cp count log) & "$@""#,
    r#"sleep 1h & "$@"; kill $!; wait $!; echo $?"#,
];

fn behind(script: &str, options: &str) -> Job {
    let program = Program::new("numbered_lines.c", "").through("starting.sh");
    let mut job = Job::init(&format!("-n 1 --machines 3 -k 2 {options}"), &program);
    std::fs::write(job.path("script"), script).unwrap();
    job.start_nodes(3).attach().wait_for_checkpoints(1);
    job
}

fn after_checkpoints(job: &mut Job) -> &mut Job {
    let count = job.status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 2)
}

/// Compares it with the same script around a command that prints the same, without Regrow.
fn assert_is_right(outcome: &Outcome, script: &str) {
    let (directory, count) = (tempfile::tempdir().unwrap(), outcome.read("count"));
    let program = format!("seq -f 'line %.0f' {count}; printf {count} >count");
    let mut plain = Command::new("bash");
    plain.args(["-c", script, "bash", "sh", "-c", &program]).current_dir(&directory).stdout(Stdio::piped());
    let mut plain = plain.spawn().unwrap();
    let printed = plain.stdout.take().unwrap();
    // A watcher ends only once its shell has been waited for.
    let waiter = std::thread::spawn(move || plain.wait());
    assert_eq!(outcome.stdout, std::io::read_to_string(printed).unwrap(), "{script}");
    waiter.join().unwrap().unwrap();
    let logs = [outcome.file("log"), directory.path().join("log")].map(|it| std::fs::read_to_string(it).ok());
    assert_eq!(logs[0], logs[1], "{script}");
}

fn assert_survive_failures(scripts: &[&str]) {
    for script in scripts {
        let mut job = behind(script, OFTEN);
        after_checkpoints(&mut job).kill_rank(0).wait_for_recovery();
        after_checkpoints(&mut job).kill_machines(&["m0"]).wait_for_recovery();
        // To end before the place of the failure leaves a doubt, as `writing_less_the_second_time` shows.
        after_checkpoints(&mut job);
        assert_is_right(&job.stop(), script);
    }
}

#[test]
fn a_filter_passes_each_line_once_through_two_failures() {
    assert_survive_failures(&FILTERS);
}

/// The program prints once it has seen `go`, and a paused daemon cannot save the receipt of that.
#[test]
fn a_filter_that_writes_a_file_gets_no_line_before_the_ranks_receipts_are_saved() {
    let program = Program::new("forgetful.c", "").through("starting.sh");
    let mut job = Job::init("-n 1 --machines 1 --checkpoint-every 1h --failure-timeout 5m", &program);
    let filter = "until [ -e stop ] || [ ! -e job ]; do sleep 0.1; done; cat";
    std::fs::write(job.path("script"), format!(r#""$@" | {{ {filter}; }} >log"#)).unwrap();
    let status = job.start_nodes(1).attach().wait_for_checkpoints(1).status();
    let daemon = regrow_tests::Process::find(status.machines[0].pid.unwrap()).unwrap();
    let pipe = std::fs::File::open(format!("/proc/{}/fd/1", job.process_of(0).pid)).unwrap();
    let has_printed = || rustix::io::ioctl_fionread(&pipe).unwrap() > 0;
    assert!(daemon.signal(Signal::STOP));
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    let is_early = job.tell("go").comes_within(2, |_| has_printed());
    daemon.signal(Signal::CONT);
    assert!(!is_early, "the line has left the rank before its receipts were saved");
    job.wait("the line", |_| has_printed().then_some(()));
    drop(pipe);
    assert_eq!(job.stop().read("log"), "first\nsecond\n");
}

fn writing_less_the_second_time(script: &str) -> Job {
    let program = Program::new("forgetful.c", "").through("starting.sh");
    let mut job = Job::init("-n 1 --machines 3 -k 2 --checkpoint-every 1h", &program);
    std::fs::write(job.path("script"), script).unwrap();
    job.start_nodes(3).attach().wait_for_checkpoints(1).tell("go");
    job.wait("both lines", |job| {
        std::fs::read_to_string(job.path("log")).ok().filter(|it| it.contains("second"))
    });
    job.tell("forgotten").kill_rank(0).wait_for_recovery();
    job
}

#[test]
fn a_job_does_not_succeed_with_lines_that_only_a_lost_rank_has_fed_to_a_filter() {
    for script in [
        r#""$@" | cat >log"#,
        r#""$@" | tee log | cat >/dev/null"#,
        r#""$@" | while read -r it; do echo $it; done >log"#,
    ] {
        writing_less_the_second_time(script).stop_with_doubt("that file's end is left over");
    }
}

#[test]
fn a_job_does_not_succeed_with_such_lines_if_the_filter_is_a_loop_within_a_larger_script() {
    let script = r#""$@" | { while read -r it; do echo $it; done >log; echo last; }"#;
    writing_less_the_second_time(script).stop_with_doubt("that file's end is left over");
}

#[test]
fn a_job_does_not_succeed_with_such_lines_if_the_filter_is_killed() {
    let script = r#"exec 3> >(exec cat >log); "$@" >&3; kill -KILL $!; true"#;
    writing_less_the_second_time(script).stop_with_doubt("that file's end is left over");
}

#[test]
fn a_job_does_not_succeed_with_such_lines_if_the_filter_closes_its_file_before_a_second_failure() {
    let filter = r#"while read -r it && [ $it != ready ]; do echo $it; done >log; cat"#;
    let mut job = writing_less_the_second_time(&format!(r#""$@" | {{ {filter}; }}"#));
    job.tell("ready").wait_for_line("ready").regrow("archive job");
    job.kill_rank(0).wait_for_recovery();
    job.stop_with_doubt("that file's end is left over");
}

/// The successor may see `stop` at once, but only after all that its predecessor had printed.
#[test]
fn a_filters_file_is_right_though_the_job_ends_just_after_a_machines_loss() {
    for script in [FILTERS[1], FILTERS[2]] {
        let mut job = behind(script, "--checkpoint-every 1h");
        job.wait_for_growth("log").kill_machines(&["m0"]).tell("stop");
        assert_is_right(&job.finish(), script);
    }
}

#[test]
fn a_process_in_the_background_finishes_its_work_after_two_failures() {
    assert_survive_failures(&WATCHERS);
}

#[test]
fn a_filter_is_restored_twice_from_the_first_checkpoint() {
    let mut job = behind(FILTERS[1], "--checkpoint-every 1h");
    for _ in 0..2 {
        job.wait_for_growth("log").kill_rank(0).wait_for_recovery();
    }
    assert_is_right(&job.stop(), FILTERS[1]);
}

fn wait_for_more_output(job: &mut Job) -> &mut Job {
    let len = job.stdout().len();
    job.wait("more output", |job| (job.stdout().len() > len).then_some(()));
    job
}

/// A restored `tee` waits for a lease before it passes a line on, so its lines are late.
#[test]
fn a_filter_that_writes_a_file_and_prints_is_restored_again_and_again() {
    let script = r#""$@" | tee log | cat -n"#;
    let mut job = behind(script, OFTEN);
    for _ in 0..3 {
        wait_for_more_output(after_checkpoints(&mut job)).kill_rank(0).wait_for_recovery();
    }
    assert_is_right(&job.stop(), script);
}

/// The two share one stream, whose order is not recorded.
#[test]
#[should_panic(expected = "what it printed differs")]
fn known_issue_a_rank_survives_a_failure_after_a_monitor_has_printed_among_its_lines() {
    let monitor = "(until [ -e stop ] || [ ! -e job ]; do sleep 0.05; echo tick $((++n)); done)";
    let mut job = behind(&format!(r#"{monitor} & "$@"; wait"#), "--checkpoint-every 1h");
    job.wait_for_line("line 1");
    let ticks = job.stdout().matches("tick").count();
    job.wait_for_line(&format!("tick {}", ticks + 20)).kill_rank(0);
    job.stop_or_report();
}

#[test]
fn a_resume_brings_back_filters_and_processes_in_the_background() {
    for script in [FILTERS[1], FILTERS[4], r#""$@" | cat -n >>log"#, WATCHERS[0]] {
        let mut job = behind(script, OFTEN);
        after_checkpoints(&mut job).stop_with_archive();
        job.resume("").wait_for_recovery();
        assert_is_right(&job.stop().with_whole_output(), script);
    }
}

#[test]
fn a_failure_halts_the_job_if_a_filter_has_appended_since_the_checkpoint() {
    let mut job = behind(r#""$@" | cat -n >>log"#, "--checkpoint-every 1h");
    job.wait_for_growth("log").kill_rank(0);
    job.assert_halts(&["runs `cat` beside the rank, and that had changed"]);
}

/// The helper shares the wrapper's place in `log`, prints once there is a file `go`, and ends.
fn beside_a_helper(start: &str, options: &str) -> Job {
    let helper = "echo 'until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; echo from the helper' >helper";
    behind(&format!(r#"{helper}; exec >log; echo first; {start} "$@" >lines; echo last"#), options)
}

/// `--trust` goes by name, and until it has started its program the shell's child has the script's.
const TRUSTED_HELPER: &str = "sh helper & until grep -qs helper /proc/$!/cmdline; do sleep 0.05; done;";

const AROUND_THE_HELPER: &str = "first\nfrom the helper\nlast\n";

fn let_helper_end(job: &mut Job) -> &mut Job {
    let has_printed =
        |job: &mut Job| std::fs::read_to_string(job.path("log")).ok().filter(|it| it.contains("helper"));
    job.tell("go").wait("the helper to print", has_printed);
    job
}

#[test]
fn a_restored_wrapper_writes_on_after_the_lines_of_a_helper_that_has_ended() {
    for (start, failures_before) in [("sh helper &", 1), ("(sh helper &);", 0)] {
        let mut job = beside_a_helper(start, OFTEN);
        for _ in 0..failures_before {
            after_checkpoints(&mut job).kill_rank(0).wait_for_recovery();
        }
        after_checkpoints(let_helper_end(&mut job)).kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().read("log"), AROUND_THE_HELPER, "{start}");
    }
}

#[test]
fn a_restored_wrapper_keeps_what_a_trusted_helper_has_written_since_the_checkpoint() {
    let mut job = beside_a_helper(TRUSTED_HELPER, "--trust helper --checkpoint-every 1h");
    let_helper_end(job.wait_for_growth("lines")).kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("log"), AROUND_THE_HELPER);
}

/// No checkpoint can hold the helper, since it shares its place in `log` with the program.
#[test]
fn a_helper_that_could_not_be_captured_hinders_no_recovery_once_it_has_ended() {
    let helper = "(until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; echo from the helper; exit 3)";
    let mut job = behind(&format!(r#"exec >log; {helper} & "$@"; wait $!; echo $?"#), OFTEN);
    let_helper_end(job.wait_for_warning("running in the background"));
    let rank = job.process_of(0);
    let children = format!("task/{0}/children", rank.parent().unwrap());
    let script = regrow_tests::Process::find(rank.parent().unwrap()).unwrap();
    job.wait("the helper to end", |_| (script.read(&children).trim() == rank.pid.to_string()).then_some(()));
    after_checkpoints(after_checkpoints(&mut job)).kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    let lines = (1..=outcome.read("count").parse().unwrap()).map(|it: u32| format!("line {it}\n"));
    assert_eq!(outcome.read("log").replacen("from the helper\n", "", 1), String::from_iter(lines) + "3\n");
}

/// The trusted helper has printed to `log`, where the rank has yet to print.
fn sharing_with_a_trusted_helper(redirection: &str, prepare: impl FnOnce(&mut Job)) -> Job {
    let options = "-n 1 --machines 1 --trust helper --checkpoint-every 1h";
    let mut job = Job::init(options, &Program::new("errands.c", "").through("starting.sh"));
    std::fs::write(job.path("script"), format!(r#"exec {redirection}log; {TRUSTED_HELPER} "$@""#)).unwrap();
    std::fs::write(
        job.path("helper"),
        "until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; echo from the helper",
    )
    .unwrap();
    prepare(job.start_nodes(1).attach().wait_for_checkpoints(1));
    crate::undoing::give_errand(&job, 0, ": >ran");
    job
}

#[test]
fn a_failure_halts_the_job_if_a_trusted_helper_shares_the_ranks_place_in_its_log() {
    let mut job = sharing_with_a_trusted_helper(">", |job| _ = let_helper_end(job).kill_rank(0));
    job.wait("a halt or the errand", |job| (job.has_ended() || job.path("ran").exists()).then_some(()));
    job.tell("stop");
    let outcome = job.assert_halts(&["beside the rank"]);
    assert!(outcome.stderr.contains("shares the rank's place in"), "{}", outcome.stderr);
    assert_eq!(outcome.read("log"), "from the helper\n");
}

#[test]
fn a_resume_has_a_doubt_if_a_trusted_helper_shares_the_ranks_place_in_its_log() {
    let mut job = sharing_with_a_trusted_helper(">", |job| _ = job.stop_with_archive());
    job.resume("").wait_for_file("ran");
    job.stop_with_doubt("shares the rank's place in");
}

#[test]
fn a_restored_rank_keeps_what_a_trusted_helper_has_appended_to_its_log() {
    let mut job =
        sharing_with_a_trusted_helper(">>", |job| _ = let_helper_end(job).kill_rank(0).wait_for_recovery());
    job.wait_for_file("ran");
    assert_eq!(job.stop().read("log"), "from the helper\ndone 0\n");
}

/// A real limit might expire before the failure. So this timer expires each second, and does nothing.
#[test]
fn a_job_does_not_succeed_if_a_restored_rank_has_run_past_a_timer_of_its_wrapper() {
    let limit = r#"($event, $id, $time) = (pack("qiix48", 0, 0, 1), pack("i", 0), pack("q4", 1, 0, 1, 0));
        syscall 222, 1, $event, $id; syscall 223, unpack("i", $id), 0, $time, 0; exit system @ARGV"#;
    let mut job = behind(&format!(r#"perl -e '{limit}' "$@""#), OFTEN);
    job.kill_rank(0).wait_for_warning("has run past a time limit of its script");
    job.stop_with_doubt("has run past a time limit of its script");
}

#[test]
fn the_log_of_tee_has_what_the_wrapper_prints_while_the_program_runs() {
    let watch = "while kill -0 $! 2>&-; do sleep 0.05; echo look $((++n)); done";
    let mut job = behind(&format!(r#"exec > >(tee log); "$@" & {watch}"#), "--checkpoint-every 1h");
    job.wait_for_line("line 1").wait_for_growth("log");
    let looks = job.stdout().matches("look").count();
    job.wait_for_line(&format!("look {}", looks + 5));
    let outcome = job.stop();
    let sorted = |text: &str| std::collections::BTreeSet::from_iter(text.lines().map(String::from));
    assert_eq!(sorted(&outcome.read("log")), sorted(&outcome.stdout));
}

fn logging(last_line: &str) -> Job {
    behind(&format!(r#"exec > >(tee log); "$@"; {last_line}; echo last"#), "--checkpoint-every 1h")
}

#[test]
fn the_log_of_tee_has_what_a_traced_program_prints() {
    let outcome = logging("env -i /bin/echo traced; env -i cat count").stop();
    assert!(outcome.stdout.contains("traced"));
    assert_eq!(outcome.read("log"), outcome.stdout);
}

#[test]
fn the_log_of_tee_has_what_a_trusted_program_prints() {
    let script = r#"exec > >(tee log) 2>&1; "$@"; env -i /bin/echo trusted; env -u LD_PRELOAD /bin/echo piped 2>&1 | cat"#;
    let outcome = behind(script, "--trust echo --checkpoint-every 1h").stop();
    assert!(outcome.stdout.ends_with("trusted\npiped\n"));
    assert_eq!(outcome.read("log"), outcome.stdout);
}

fn assert_log_is_whole(last_line: &str) {
    let outcome = logging(last_line).stop();
    assert!(outcome.read("log") == outcome.stdout, "the log is not what was printed");
}

/// A signal has the same effect as that flag.
#[test]
fn the_log_of_tee_has_only_what_a_short_write_has_printed() {
    let perl = r#"perl -MFcntl -e 'sysopen F, "/dev/stdout", O_WRONLY | O_NONBLOCK; syswrite F, ("x" x 1023 . "\n") x 2048'"#;
    assert_log_is_whole(perl);
    assert_log_is_whole(&format!("env -i {perl}"));
}

#[test]
fn the_log_of_tee_has_what_a_traced_program_prints_after_closing_descriptors() {
    assert_log_is_whole("env -i bash -c 'exec 958>&-; echo closed'");
}

#[test]
fn a_job_does_not_succeed_with_a_log_of_tee_that_lacks_what_an_unwatched_program_has_printed() {
    logging("env -u LD_PRELOAD /bin/echo unwatched").stop_with_doubt("missing from the log of `tee`");
    let outcome = logging("env -u LD_PRELOAD /bin/echo unwatched | cat").stop();
    assert_eq!(outcome.read("log"), outcome.stdout);
}

#[test]
#[should_panic(expected = "missing from the log of `tee`")]
fn known_issue_the_log_of_tee_has_what_an_unwatched_program_prints() {
    let mut job = logging("env -u LD_PRELOAD /bin/echo unwatched");
    job.tell("stop");
    let outcome = job.finish_or_report();
    assert_eq!(outcome.read("log"), outcome.stdout);
}

#[test]
fn a_restored_filter_does_not_write_other_bytes_over_its_log() {
    let script = r#""$@" | while read -r line; do echo "$EPOCHREALTIME $line"; done >log"#;
    let mut job = behind(script, "--checkpoint-every 1h");
    job.wait_for_growth("log").kill_rank(0);
    job.assert_halts(&["would write other bytes"]);
}

#[test]
fn a_filter_shows_the_last_words_of_a_rank_that_aborts() {
    for script in [r#""$@" 2>&1 | tail -n 9"#, r#"exec > >(tail -n 9) 2>&1; exec "$@""#] {
        let mut job = behind(script, OFTEN);
        job.tell("abort");
        assert!(job.finish_with(1).stdout.contains("its last words"), "{script}");
    }
}

#[test]
fn a_restored_process_does_not_write_again_what_has_been_taken_from_its_file() {
    let order = "(until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; echo dump; until [ -s count ]; do sleep 0.1; done)";
    for (through, words) in
        [("", "since the last checkpoint"), ("| cat", "has been changed since the checkpoint")]
    {
        let mut job = behind(&format!(r#"{order} {through} >orders & "$@""#), "--checkpoint-every 1h");
        job.tell("go").wait_for_growth_from("orders", 0);
        std::fs::write(job.path("orders"), "").unwrap();
        job.kill_rank(0).tell("stop");
        assert_eq!(job.assert_halts(&[words]).read("orders"), "");
    }
}

#[test]
fn a_restored_process_has_no_more_cores_than_it_had() {
    let watcher = "sh -c 'until [ -s count ]; do sleep 0.1; done; nproc'";
    let core = "$(taskset -pc $$ | grep -o '[0-9]*$')";
    assert_survive_failures(&[&format!(r#"taskset -c {core} {watcher} & "$@"; wait"#)]);
}

fn assert_halts_for_a_watcher(first_line: &str) {
    let script = r#"if [ $PMI_RANK = 0 ]; then sleep 1h & echo id $!; "$@"; kill $!; exit; fi
        (until [ -e go ]; do sleep 0.1; done; while kill -0 $(<id); do : >>watching; sleep 0.1; done) & "$@""#;
    let mut job = Job::init(
        "-n 2 --machines 1 --checkpoint-every 1h",
        &Program::new("numbered_lines.c", "").through("starting.sh"),
    );
    std::fs::write(job.path("script"), format!("{first_line}\n{script}")).unwrap();
    job.start_nodes(1).attach().wait_for_checkpoints(1).wait_for_line("line 2");
    std::fs::write(job.path("id"), job.stdout().lines().find_map(|it| it.strip_prefix("id ")).unwrap())
        .unwrap();
    job.tell("go").wait_for_file("watching").kill_rank(0).tell("stop");
    job.assert_halts(&["cannot be repeated"]);
}

#[test]
fn a_failure_halts_the_job_if_another_ranks_script_watches_a_companion_by_its_id() {
    assert_halts_for_a_watcher("");
}

#[test]
fn a_halt_for_a_companion_does_not_blame_what_the_wrapper_had_done_at_the_start() {
    assert_halts_for_a_watcher("mkdir -p made");
}

#[test]
fn a_resume_keeps_what_a_monitor_wrote_between_the_cut_and_a_late_capture() {
    let monitor = "for ((it = 1; it < 9999; it++)); do echo $it; sleep 0.05; [ -e stop ] && break; done";
    let mut job = behind(&format!(r#"{monitor} >>log & "$@""#), "--checkpoint-every 1h");
    job.tell("away").wait_for_warning("it is away");
    let mut archive = Command::new(staged_build().join("bin/regrow"));
    let mut archive = archive
        .args(["archive", "job"])
        .current_dir(job.path(""))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    (0..40).for_each(|_| _ = job.wait_for_growth("log"));
    std::fs::remove_file(job.path("away")).unwrap();
    assert!(archive.wait().unwrap().success());
    job.wait_for_growth("log").cut_all_power();
    job.resume("").wait_for_recovery();
    job.wait_for_growth("log");
    let log = job.stop_with_doubt("was captured after the other ranks had gone on").read("log");
    assert!(log.lines().zip(1..).all(|(line, number)| line == number.to_string()), "{log}");
}
