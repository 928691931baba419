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
