//! What the manual leaves to the user: it is as under MPICH, or no runtime can tell it from a sound run.

use crate::open_bugs::{ONE, after_errand};
use crate::undoing::give_errand;
use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

fn await_file(path: &Path) -> String {
    for _ in 0..30_000 {
        match fs::read_to_string(path) {
            Ok(text) if text.ends_with('\n') => return text,
            _ => std::thread::sleep(Duration::from_millis(20)),
        }
    }
    panic!("{} has not appeared", path.display());
}

/// What the file `result` holds under MPICH, and under Regrow. Both must end with 0, once `act` has had their directory.
fn results_under_both(program: &Program, result: &str, act: impl Fn(&Path)) -> [String; 2] {
    let directory = tempfile::tempdir().unwrap();
    let mut mpiexec = Command::new("timeout");
    mpiexec
        .args(["10m", "mpiexec.mpich", "-n", "1"])
        .arg(&program.path)
        .args(program.args.split_whitespace());
    let mut mpiexec =
        mpiexec.current_dir(&directory).stdin(Stdio::null()).stdout(Stdio::null()).spawn().unwrap();
    act(directory.path());
    fs::write(directory.path().join("stop"), "").unwrap();
    assert!(mpiexec.wait().unwrap().success(), "it has failed under MPICH");

    let job = Job::run(ONE, program);
    act(&job.path(""));
    [fs::read_to_string(directory.path().join(result)).unwrap(), job.stop().read(result)]
}

#[test]
fn a_wrapper_goes_on_without_a_command_that_was_killed_after_a_change_as_under_mpich() {
    let inputs = results_under_both(&Program::new("errands.c", "").through("careless.sh"), "input", |home| {
        let pid = await_file(&home.join("pid"));
        assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL));
    });
    assert_eq!(inputs, ["first\n"; 2]);
}

fn install(tool: &str, home: &Path) {
    Program { path: tool.into(), args: String::new() }.copy_to(&home.join("tool"));
}

#[test]
fn a_command_that_is_rebuilt_during_a_job_runs_as_the_new_build_as_under_mpich() {
    let codes = results_under_both(&Program::new("errands.c", ""), "codes", |home| {
        for (number, tool) in ["/bin/true", "/bin/false"].into_iter().enumerate() {
            install(tool, home);
            fs::write(home.join("draft"), format!("./tool; echo $? >>codes; echo >done.{number}")).unwrap();
            fs::rename(home.join("draft"), home.join(format!("errand.{number}"))).unwrap();
            await_file(&home.join(format!("done.{number}")));
        }
    });
    assert_eq!(codes, ["0\n1\n"; 2]);
}

#[test]
fn a_command_that_is_rebuilt_during_a_stop_runs_as_the_new_build() {
    let mut job = after_errand(ONE, "cp /bin/true tool; ./tool; echo $? >>codes");
    job.stop_with_archive();
    install("/bin/false", &job.path(""));
    give_errand(&job, 1, "./tool; echo $? >>codes");
    job.resume("").wait_for_line("done 1");
    assert_eq!(job.stop().read("codes"), "0\n1\n");
}

#[test]
fn a_restarted_rank_goes_on_with_a_new_unrecorded_seed_and_stderr_has_both() {
    let seeds = |text: &str| {
        let lines = text.split_inclusive('\n').filter(|it| it.starts_with("seed ") && it.ends_with('\n'));
        Vec::from_iter(lines.map(String::from))
    };
    let mut job = Job::run(ONE, &Program::new("drawn_seed.c", ""));
    let first = job.wait("the seed", |job| seeds(&job.stderr()).pop());
    job.kill_rank(0);
    let outcome = job.stop();
    assert_eq!(seeds(&outcome.stderr), [first, outcome.stdout.clone()]);
}

/// On tmpfs, as on XFS, a name's place in a listing depends on when it was made.
#[test]
fn a_resume_puts_back_every_deleted_file_in_some_order() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    ["b", "c", "a"].iter().for_each(|name| fs::write(directory.path().join(name), name).unwrap());
    let mut job = after_errand(ONE, "true");
    job.regrow("archive job");
    give_errand(&job, 1, &format!("rm {}/*", directory.path().display()));
    job.wait_for_line("done 1").cut_all_power();
    job.regrow("resume job --no-start");
    let files = fs::read_dir(&directory).unwrap().map(|it| it.unwrap());
    let mut files = Vec::from_iter(files.map(|it| (it.file_name(), fs::read_to_string(it.path()).unwrap())));
    files.sort();
    assert_eq!(files, ["a", "b", "c"].map(|name| (name.into(), name.into())));
}

/// Its note is left by hand, since a real one needs another computer.
#[test]
fn a_resume_that_fell_silent_while_it_put_files_back_leaves_a_doubt() {
    let mut job = after_errand(ONE, "true");
    job.stop_with_archive();
    job.regrow("resume job --no-start");
    fs::write(job.path("job/legs/1/putting-back-on-elsewhere"), "").unwrap();
    job.resume("");
    job.stop_with_doubt("a resume on elsewhere was putting files back");
}
