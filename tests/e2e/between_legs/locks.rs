//! Only one console collects, and only one resume acts, though locks reach no other computer.

use crate::open_bugs::{ONE, after_errand};
use regrow_tests::{Job, Program, output_of, repository, staged_build};
use rustix::fs::{CWD, FileType, Mode};
use std::fs;
use std::process::Command;

/// As on GPFS, `flock` shows nobody's lock. With `is_local`, nor does `fcntl`, as on Lustre with `localflock`.
fn elsewhere(job: &Job, is_local: bool, lock: &str, args: &str) -> Command {
    let mut command = Command::new(repository().join("tests/programs/elsewhere.sh"));
    command.args("0 strace -f -o trace -e trace=flock,fcntl -e inject=flock:retval=0".split(' '));
    command.args(is_local.then_some("--inject=fcntl:error=ENOLCK"));
    command.arg("-P").arg(job.path(lock)).arg(staged_build().join("bin/regrow")).args(args.split(' '));
    command.current_dir(job.path(""));
    command
}

#[test]
fn a_console_on_another_computer_leaves_the_jobs_events_to_the_first() {
    for is_local in [false, true] {
        let mut job =
            Job::run("-n 2 --machines 3 -k 2 --on-event cat>>hooked.$PPID", &Program::new("orphans.c", "0"));
        job.wait_for_progress();
        let mut attach = elsewhere(&job, is_local, "job/console.lock", "attach job");
        let mut second = attach.stdout(fs::File::create(job.path("second.out")).unwrap()).spawn().unwrap();
        job.wait("its try for the lock", |job| {
            fs::read_to_string(job.path("trace"))
                .ok()
                .filter(|it| it.contains("flock(") || it.contains("F_OFD"))
        });
        job.kill_rank(1).wait_for_recovery();
        let hooks = |job: &Job| {
            let names = fs::read_dir(job.path("")).unwrap().map(|it| it.unwrap().file_name());
            names.filter(|it| it.to_string_lossy().starts_with("hooked.")).count()
        };
        job.wait("the hook", |job| (hooks(job) > 0).then_some(()));
        job.tell("enough").end_leg(0);
        assert!(second.wait().unwrap().success());
        assert_eq!(hooks(&job), 1, "two consoles have run the hook");
    }
}

/// Its resume has the lock, and waits for ever for the job's stdin.
fn with_resume_at_work() -> (Job, fs::File) {
    let mut job = after_errand(ONE, "true");
    job.stop_with_archive();
    fs::rename(job.path("job/stdin"), job.path("stdin")).unwrap();
    rustix::fs::mknodat(CWD, job.path("job/stdin"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    job.resume("--no-start");
    let pipe = fs::File::options().write(true).open(job.path("job/stdin")).unwrap();
    fs::rename(job.path("stdin"), job.path("job/stdin")).unwrap();
    (job, pipe)
}

#[test]
fn a_resume_on_another_computer_is_refused_while_the_first_is_at_work_and_goes_on_once_that_is_lost() {
    for is_local in [false, true] {
        let (mut job, _pipe) = with_resume_at_work();
        let resume =
            |job: &Job| output_of(&mut elsewhere(job, is_local, "job/resume.lock", "resume job --no-start"));
        let said = String::from_utf8(resume(&job).stderr).unwrap();
        assert!(said.contains("another `regrow resume` is starting the job"), "{said}");
        job.cut_all_power();
        assert!(resume(&job).status.success());
    }
}
