//! A failure before the first checkpoint. A rank that has a script starts afresh, unless it has raised a fence.

use regrow_tests::{Job, Program};

const ALONE: &str = "-n 1 --machines 1 --checkpoint-every 1h";
const FENCED: &str = "it failed before its first checkpoint";

/// The job has been made, and has not started.
pub fn with_script(options: &str, script: &str, how: &str) -> Job {
    let job = Job::init(options, &Program::new("starting.c", how).through("starting.sh"));
    std::fs::write(job.path("script"), script).unwrap();
    std::fs::write(job.path("input"), "one\ntwo\n").unwrap();
    job
}

fn waiting(script: &str, how: &str) -> Job {
    let mut job = with_script(ALONE, script, how);
    job.start_nodes(1).attach().wait_for_line("waiting");
    job
}

fn killed(mut job: Job) -> Job {
    job.kill_rank(0).tell("go");
    job
}

#[test]
fn whatever_a_script_has_done_that_others_could_notice_halts_a_fresh_start() {
    for (line, words) in [
        ("mkdir out", "`mkdir` had changed out"),
        ("exec 3>notes", "had changed notes"),
        ("touch grid", "`touch` had changed grid"),
        ("rm input", "`rm` had changed input"),
        ("sed -i s/one/new/ input", "`sed` had changed"),
        ("ln -s input link", "`ln` had changed link"),
        ("chmod 600 input", "`chmod` had changed input"),
        ("mktemp -d work.XXXXXX >/dev/null", "`mktemp` had changed work."),
        ("exec 3<input; flock -s 3", "`flock` had used a lock"),
        ("echo seed $RANDOM >&2", "had printed to stderr"),
        ("kill -WINCH $$", "had sent a signal"),
        ("echo x 2>/dev/null >/dev/udp/127.0.0.1/9", "had used a socket"),
        ("env -u LD_PRELOAD /bin/true", "had run /bin/true, which cannot be watched"),
    ] {
        killed(waiting(&format!("{line}; \"$@\""), "plain")).assert_halts(&[FENCED, words]);
    }
}

#[test]
fn nothing_is_appended_twice_by_any_process_that_starts_before_mpi_init() {
    for (script, how, log) in [
        (r#"echo 1 >>log; "$@""#, "plain", "1\n"),
        (r#"/usr/bin/python3 -c 'print(1, file=open("log", "a"))'; "$@""#, "plain", "1\n"),
        (r#"exec "$@""#, "appending", "1\n"),
        (r#""$@" | tee -a log"#, "plain", "waiting\n"),
    ] {
        let mut job = waiting(script, how);
        job.wait_for_growth_from("log", 0);
        assert_eq!(killed(job).assert_halts(&[FENCED, "had changed log"]).read("log"), log, "{script}");
    }
}

#[test]
fn a_script_that_has_only_read_starts_afresh_and_changes_files_once() {
    let script = r#"ulimit -c 0; /usr/bin/python3 -c 'print(1)' | /usr/bin/python3 -c 'input()'
        export GIVEN=$(head -1 input); "$@"; echo $GIVEN >>log"#;
    let job = waiting(script, "plain");
    std::fs::write(job.path("input"), "new\n").unwrap();
    let outcome = killed(job).stop();
    assert_eq!(
        [outcome.read("log"), outcome.stdout],
        ["new\n", "waiting\njoined\nheard nothing given new\n"]
    );
}

#[test]
fn a_fresh_start_reads_stdin_from_its_beginning() {
    let directory = tempfile::tempdir().unwrap();
    let script = directory.path().join("script");
    std::fs::write(&script, r#"read -r GIVEN; export GIVEN; "$@"; true"#).unwrap();
    let program = Program::new("starting.c", "reading");
    let args = format!("{} {} reading", script.display(), program.path.display());
    let mut job = Job::run_with_input(ALONE, &Program { path: "/bin/bash".into(), args }, "one\ntwo\n");
    job.wait_for_line("waiting");
    assert!(killed(job).stop().stdout.ends_with("heard two given one\n"));
}

#[test]
fn a_fresh_start_that_prints_something_else_halts_the_job() {
    killed(waiting(r#"exec "$@""#, "boasting"))
        .assert_halts(&["what it printed differs from the first time"]);
}

#[test]
fn a_fence_holds_on_a_machine_that_has_only_a_copy_of_the_job_directory() {
    // Only the rank that starts on m2 and moves to m3 would make the file.
    let script = r#"! grep -qzx 'm[23]' /proc/$PPID/cmdline || [ -e grid ] || echo north >grid; "$@""#;
    let mut job = with_script("-n 3 --machines 3 --spares 1 -k 2 --checkpoint-every 1h", script, "plain");
    job.start_node_from_copy("m3").start_nodes(3).attach().wait_for_growth_from("grid", 0);
    job.wait_until("a machine to spare", |status| status.is_up("m3") && status.can_lose > 0);
    job.kill_machines(&["m2"]).tell("go");
    job.assert_halts(&["its script had done something that cannot be repeated"]);
}

#[test]
fn a_fence_falls_with_the_checkpoint_in_mpi_init() {
    let mut job = waiting(r#"mkdir out && echo 1 >>log && "$@""#, "appending");
    job.tell("go").wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("log"), "1\n1\n");
}

#[test]
fn input_that_the_program_has_yet_to_read_from_a_long_pipe_comes_back() {
    let mut job = waiting(r#"seq 100 50000 | "$@""#, "late");
    job.tell("go").wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert!(job.stop().stdout.ends_with("heard 100 given nothing\n"));
}

#[test]
fn a_long_pipe_comes_back_though_its_writer_begins_during_the_first_capture() {
    let writer = "until [ -e /proc/$$/fd/1008 ]; do sleep 0.05; done; sleep 0.2; exec seq 100 50000";
    let mut job = waiting(&format!(r#"{{ {writer}; }} | "$@""#), "late");
    job.tell("go").wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert!(job.stop().stdout.ends_with("heard 100 given nothing\n"));
}

/// Replay may halt, as whenever one thread uses files while another calls MPI.
#[test]
fn a_thread_that_appends_all_through_mpi_init_repeats_nothing() {
    let mut job = waiting(r#"exec "$@""#, "counting");
    job.wait_for_growth_from("numbers", 0).tell("go").wait_for_line("joined").kill_rank(0).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    let outcome =
        if job.has_warned_of("halted") { job.assert_halts(&["replay diverged"]) } else { job.finish() };
    let numbers = outcome.read("numbers");
    assert!(numbers.lines().zip(0..).all(|(line, number)| line == number.to_string()), "{numbers}");
}

#[test]
fn a_file_that_was_mapped_before_mpi_init_halts_a_replay_only_if_it_changes() {
    let restored = || {
        let mut job = waiting(r#"exec "$@""#, "mapping");
        job.tell("go").wait_for_line("joined").tell("slow").kill_rank(0).wait_for_file("restored");
        job
    };
    let job = restored();
    std::fs::remove_file(job.path("slow")).unwrap();
    assert!(job.stop().stdout.ends_with("heard one given nothing\n"));

    let mut job = restored();
    std::fs::write(job.path("input"), "new\n").unwrap();
    std::fs::remove_file(job.path("slow")).unwrap();
    job.tell("stop");
    job.assert_halts(&["it had mapped", "/input before MPI_Init"]);
}

fn plain(how: &str) -> Job {
    let mut job = Job::run(ALONE, &Program::new("starting.c", how));
    job.wait_for_line("waiting");
    job
}

#[test]
fn a_program_without_a_script_is_replayed_from_its_start() {
    assert_eq!(killed(plain("appending")).stop().read("log"), "1\n");
}

#[test]
fn a_python_without_a_script_is_replayed_from_its_start() {
    let mut job = Job::run(ALONE, &Program::script("starting.py"));
    job.wait_for_line("waiting");
    assert_eq!(killed(job).stop().read("log"), "1\n");
}

#[test]
fn a_program_that_has_started_another_before_mpi_init_starts_afresh_from_there_however_often() {
    for how in ["asking", "turning"] {
        let mut job = plain(how);
        for _ in 0..2 {
            let old = job.process_of(0).pid;
            job.kill_rank(0).wait("the program to wait again", |job| {
                let new = job.process_of(0);
                (new.pid != old && new.read("comm") == "waiting\n").then_some(())
            });
        }
        job.tell("go").wait_for_line("joined").kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().read("log"), "1\n");
    }
}

#[test]
fn a_change_by_a_program_that_has_started_another_before_mpi_init_is_not_made_twice() {
    for how in ["commanding", "asking-first"] {
        assert_eq!(killed(plain(how)).assert_halts(&[FENCED, "had changed log"]).read("log"), "1\n");
    }
}

#[test]
fn a_private_segment_that_has_gone_again_halts_nothing() {
    for job in [plain("probing"), waiting(r#"exec "$@""#, "probing")] {
        assert_eq!(killed(job).stop().stdout, "waiting\njoined\nheard own given nothing\n");
    }
}

#[test]
fn a_private_segment_whose_id_may_have_left_the_rank_halts_a_replay() {
    killed(plain("disclosing")).assert_halts(&["it used System V shared memory"]);
}

#[test]
fn a_program_that_has_started_another_before_mpi_init_is_restored_after_that() {
    for how in ["commanding", "turning"] {
        let mut job = plain(how);
        job.tell("go").wait_for_line("joined").kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().read("log"), "1\n");
    }
}

#[test]
fn a_copy_of_the_program_that_calls_mpi_init_runs_and_cannot_be_restored() {
    let mut job = plain("forking");
    // The copy must be seen while it lives, or it cannot be known for a child of the first process.
    job.tell("go").wait_for_line("joined").status();
    job.stop();

    let mut job = plain("forking");
    job.tell("go").wait_for_line("joined").kill_rank(0);
    job.assert_halts(&["what it did to files was not recorded"]);
}

#[test]
fn a_file_that_was_mapped_before_mpi_init_may_be_touched() {
    let mut job = waiting(r#"exec "$@""#, "mapping");
    let input = std::fs::File::open(job.tell("go").wait_for_line("joined").path("input")).unwrap();
    input.set_modified(std::time::UNIX_EPOCH).unwrap();
    job.kill_rank(0);
    assert!(job.stop().stdout.ends_with("heard one given nothing\n"));
}

#[test]
fn a_scratch_unit_that_was_opened_before_mpi_init_survives_a_failure() {
    let mut job = Job::init(ALONE, &Program::new("early_scratch.f90", "").through("starting.sh"));
    std::fs::write(job.path("script"), r#"exec "$@""#).unwrap();
    job.start_nodes(1).attach().wait_for_line("waiting").kill_rank(0).tell("go");
    assert!(job.finish().stdout.ends_with("total 45\n"));
}
