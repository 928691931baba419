//! A stdin that is a pipe on which nothing has come when the job starts.

use regrow_tests::{Job, Program};
use std::io::Write;

const THREE: &str = "-n 2 --machines 3 -k 2";

#[test]
fn late_stdin_is_waited_for_by_rank_0_and_by_its_child_and_with_protection_off() {
    for (options, reader) in [(THREE, "itself"), (THREE, "child"), ("-n 2 --protection off", "itself")] {
        let (mut job, mut pipe) = Job::run_with_pipe(options, &Program::new("late_input.c", reader));
        job.wait_for_line("started");
        pipe.write_all(b"1 2 3\n").unwrap();
        drop(pipe);
        assert_eq!(job.finish().stdout, "started\nsum 6\n");
    }
}

#[test]
fn a_rank_that_waits_for_it_takes_checkpoints_and_is_restored() {
    let options = format!("{THREE} --checkpoint-every 500ms");
    let (mut job, mut pipe) = Job::run_with_pipe(&options, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 6\n");
}

#[test]
fn a_job_that_never_reads_it_runs_to_its_end() {
    let (job, _pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "never"));
    assert_eq!(job.finish().stdout, "started\nsum 0\n");
}

#[test]
fn stdin_that_had_not_come_at_a_stop_halts_the_rank_that_reads_it() {
    let (mut job, _pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").stop_with_archive();
    job.resume("--machines 3");
    job.assert_halts(&["it reads its stdin, which is lost"]);
}

#[test]
#[should_panic(expected = "nobody reads the job's stdin")]
fn known_issue_late_stdin_outlives_the_launcher() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").kill_launcher();
    pipe.write_all(b"1 2 3\n").expect("nobody reads the job's stdin");
    drop(pipe);
    job.attach();
    assert_eq!(job.finish_or_report().stdout, "started\nsum 6\n");
}

#[test]
fn a_stored_stdin_that_cannot_be_opened_is_not_taken_for_an_empty_one() {
    let mut job = Job::init(THREE, &Program::new("late_input.c", "itself"));
    let _ = std::fs::remove_file(job.path("job/stdin"));
    std::os::unix::fs::symlink("stdin", job.path("job/stdin")).unwrap();
    job.start_nodes(3).attach();
    job.assert_halts(&["its stdin"]);
}

#[test]
fn late_stdin_is_waited_for_by_an_unwatched_program_and_only_if_that_reads_it() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "unwatched"));
    job.wait_for_file("began");
    // Time for a reader that does not wait to find it empty.
    std::thread::sleep(std::time::Duration::from_secs(1));
    pipe.write_all("1 2 3\n".repeat(100_000).as_bytes()).unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 600000\n");
}

#[test]
fn a_terminal_is_read_if_rank_0_wants_it_and_is_otherwise_left_alone() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    for (reader, sum, left) in [("itself", 6, 0), ("never", 0, 6)] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut keyboard = std::fs::File::from(openpt(flags).unwrap());
        unlockpt(&keyboard).unwrap();
        let terminal = ioctl_tiocgptpeer(&keyboard, flags).unwrap();
        keyboard.write_all(b"1 2 3\n\x04").unwrap();
        let program = Program::new("late_input.c", reader);
        let job = Job::run_with_stdin(THREE, &program, terminal.try_clone().unwrap().into());
        assert_eq!(job.finish().stdout, format!("started\nsum {sum}\n"));
        assert_eq!(rustix::io::ioctl_fionread(&terminal), Ok(left));
    }
}

#[test]
fn a_poll_does_not_find_it_ready_until_it_has_come_and_nor_does_the_replay_of_that_poll() {
    let options = format!("{THREE} --checkpoint-every 1h");
    let (mut job, mut pipe) = Job::run_with_pipe(&options, &Program::new("late_input.c", "polls"));
    job.wait_for_line("started");
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    job.wait_for_line("ready").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "started\nready\nsum 6\n");
}

#[test]
fn a_poll_with_no_timeout_waits_for_it_so_that_a_read_which_must_not_block_finds_it() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "awaits"));
    job.wait_for_line("started");
    // Time for a poll that does not wait to call it ready. The job is then over, and the pipe has no reader.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let _ = pipe.write_all(b"1 2 3\n");
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 6\n");
}

#[test]
fn a_signal_ends_a_poll_that_waits_for_it() {
    let (mut job, pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "alarmed"));
    job.wait_for_line("started").wait_for_file("interrupted");
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 0\n", "no signal ended the poll");
}

#[test]
fn lost_stdin_halts_the_rank_that_reads_it_with_protection_off() {
    let (mut job, pipe) =
        Job::run_with_pipe("-n 2 --protection off", &Program::new("late_input.c", "itself"));
    job.wait_for_line("started");
    // This is what `regrow init` leaves.
    give_up_stdin(&job, "nothing had come when `regrow init` ended");
    job.assert_halts(&["it reads its stdin, which is lost"]);
    drop(pipe);
}

#[test]
fn a_poll_of_several_descriptors_does_not_find_it_ready_until_it_has_come() {
    let (mut job, pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "among"));
    job.wait_for_line("started");
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 0\n");
}

#[test]
fn a_program_that_cannot_be_watched_leaves_what_it_does_not_read_to_the_next_reader() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "second"));
    job.wait_for_file("began");
    pipe.write_all(b"7 7\n1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 6\n", "the next reader does not begin at the second line");
}

#[test]
fn an_unwatched_program_leaves_the_stdin_that_it_does_not_read_to_the_rank_itself() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "after"));
    job.wait_for_file("began");
    pipe.write_all(format!("7 7\n{}", "1 2 3\n".repeat(100_000)).as_bytes()).unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 600000\n");
}

#[test]
fn a_signal_ends_a_read_that_waits_for_it_unless_the_handler_restarts_calls() {
    let (mut job, mut pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "restarted"));
    job.wait_for_file("interrupted");
    // Time for many signals that must not end the second read.
    std::thread::sleep(std::time::Duration::from_secs(1));
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 6\n");
}

#[test]
fn a_poll_beside_it_finds_the_output_of_a_child_and_so_does_its_replay() {
    let options = format!("{THREE} --checkpoint-every 1h");
    let (mut job, mut pipe) = Job::run_with_pipe(&options, &Program::new("late_input.c", "beside"));
    job.wait_for_line("heard").kill_rank(0).wait_for_recovery();
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nheard\nsum 6\n");
}

#[test]
fn lost_stdin_halts_a_rank_that_polls_it_with_protection_off() {
    for how in ["awaits", "selects"] {
        let (mut job, pipe) = Job::run_with_pipe("-n 2 --protection off", &Program::new("late_input.c", how));
        job.wait_for_line("started");
        give_up_stdin(&job, "nothing had come when `regrow init` ended");
        job.assert_halts(&["it reads its stdin, which is lost"]);
        drop(pipe);
    }
}

#[test]
fn lost_stdin_does_not_halt_a_rank_that_polls_it_in_a_second_thread_or_until_an_alarm() {
    let (mut job, pipe) =
        Job::run_with_pipe("-n 2 --protection off", &Program::new("late_input.c", "watching"));
    job.wait_for_line("started");
    give_up_stdin(&job, "nothing had come when `regrow init` ended");
    job.finish();
    drop(pipe);
}

#[test]
fn lost_stdin_does_not_halt_a_rank_whose_poll_something_else_will_end() {
    let (mut job, pipe) =
        Job::run_with_pipe("-n 2 --protection off", &Program::new("late_input.c", "passing"));
    job.wait_for_line("started");
    give_up_stdin(&job, "nothing had come when `regrow init` ended");
    job.finish();
    drop(pipe);
}

/// The daemon cannot tell this from a program that only looks for commands now and then.
#[test]
fn a_rank_that_keeps_polling_a_lost_stdin_is_warned_of() {
    for options in ["-n 2 --protection off", THREE] {
        let (mut job, _pipe) = Job::run_with_pipe(options, &Program::new("late_input.c", "polls"));
        job.wait_for_line("started");
        give_up_stdin(&job, "its launcher has gone");
        let warning = "rank 0 will never get its stdin, because its launcher has gone";
        job.wait("the warning", |job| job.regrow("events job").contains(warning).then_some(()));
    }
}

/// By a rename, as the launcher does. A daemon that met the mark half written would take it for damaged.
fn give_up_stdin(job: &Job, reason: &str) {
    std::fs::write(job.path("mark"), reason).unwrap();
    std::fs::rename(job.path("mark"), job.path("job/stdin.regrow-end")).unwrap();
}

#[test]
fn stdin_that_had_not_come_at_a_stop_may_come_after_the_resume_and_none_is_not_taken_for_it() {
    let (mut job, pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").stop_with_archive();
    drop(pipe);
    assert!(job.resume("").end_leg(70)[1].contains("the resume was given none"));
    let (reader, mut pipe) = std::io::pipe().unwrap();
    job.resume_with(|it| it.stdin(reader));
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "sum 6\n");
}
