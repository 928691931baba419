//! Unusual ways to print, to read stdin and to write a file.

use regrow_tests::{Job, Program};

const FROM_THE_START: &str = "-n 1 --checkpoint-every 1h";
const RESTORED: &str = "-n 1 --checkpoint-every 1s";
const LINES: &str = "1\n2\n3\n4\n5\n6\n7\n";
const ECHOED: &str = "1\n2\n3\n4\nunder way\n5\n6\n7\n";

fn program(way: &str) -> Program {
    Program::new("other_ways.c", way)
}

#[test]
fn what_the_kernel_copies_to_stdout_reaches_the_log_of_tee_once() {
    let mut job = Job::run(FROM_THE_START, &program("print").through("tee.sh"));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    let start = &std::fs::read_to_string("/etc/passwd").unwrap()[..4];
    assert_eq!(outcome.stdout, format!("{start} piped piped lent last\nunder way\n"));
    assert_eq!(outcome.read("log"), outcome.stdout);
}

#[test]
fn a_stdin_that_is_opened_again_goes_on_where_it_was() {
    for (options, checkpoints) in [(FROM_THE_START, 0), (RESTORED, 2)] {
        let program = program("stdin").through("first_line.sh");
        let mut job = Job::run_with_input(options, &program, &format!("a\nb\n{LINES}"));
        job.wait_for_line("under way").wait_for_checkpoints(checkpoints).kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().stdout, ECHOED);
    }
}

#[test]
fn a_late_stdin_that_is_opened_again_goes_on_after_a_resume() {
    let (mut job, mut pipe) = Job::run_with_pipe(FROM_THE_START, &program("stdin"));
    job.status();
    std::io::Write::write_all(&mut pipe, LINES.as_bytes()).unwrap();
    drop(pipe);
    let printed = job.wait_for_line("under way").stop_with_archive();
    job.resume("");
    assert_eq!(printed + &job.stop().stdout, ECHOED);
}

#[test]
fn a_stdin_that_is_opened_again_goes_on_with_protection_off_too() {
    let job = Job::run_with_input("-n 1 --protection off", &program("stdin"), LINES);
    assert_eq!(job.stop().stdout, ECHOED, "stdin began again");
}

#[test]
fn longs_in_external32_make_the_file_that_integers_of_32_bits_would_through_any_view() {
    assert_eq!(Job::run("-n 1", &Program::new("portable_longs.c", "")).finish().stdout, "alike\n");
}

#[test]
fn a_long_is_written_in_external32() {
    let mut job = Job::run(FROM_THE_START, &program("long"));
    job.tell("stop");
    assert_eq!(job.finish_or_report().read("long"), "\0\0\0\0\0\0\0L");
}
