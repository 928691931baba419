//! A rank that fails leaves a bundle, from which it can be replayed alone. These are the walks of docs/replaying.md.

use regrow_tests::{Job, Outcome, Process, Program, User, output_of, repository, staged_build, succeed};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

const RING: &str = "-n 5 --machines 5 --checkpoint-every 2s";

struct Said {
    code: i32,
    stdout: String,
    /// With stdout.
    all: String,
}

impl Said {
    fn of(command: &mut Command) -> Said {
        let output = output_of(command);
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
        Said { code: output.status.code().unwrap_or(-1), all: format!("{stdout}{stderr}"), stdout }
    }

    #[track_caller]
    fn assert(&self, code: i32, words: &[&str]) -> &Said {
        assert!(
            self.code == code && words.iter().all(|it| self.all.contains(it)),
            "{}: {}",
            self.code,
            self.all
        );
        self
    }
}

fn regrow(verb: &str, path: &Path, args: &[&str]) -> Said {
    Said::of(Command::new(staged_build().join("bin/regrow")).arg(verb).arg(path).args(args))
}

fn replay(bundle: &Path, args: &[&str]) -> Said {
    regrow("replay", bundle, args)
}

fn gdb<'a>(commands: &[&'a str]) -> Vec<&'a str> {
    ["--gdb", "--", "-nx", "-batch"].into_iter().chain(commands.iter().flat_map(|it| ["-ex", it])).collect()
}

/// `FILE:LINE` of the line that has these words.
fn place_of(words: &str, source: &str) -> String {
    let text = fs::read_to_string(repository().join(source)).unwrap();
    format!(
        "{}:{}",
        source.rsplit('/').next().unwrap(),
        1 + text.lines().position(|it| it.contains(words)).unwrap()
    )
}

/// As `info line` says it.
fn line_of(place: &str) -> String {
    format!("Line {} of", place.split_once(':').unwrap().1)
}

fn ring(how: &str) -> (TempDir, Program) {
    let scratch = tempfile::tempdir().unwrap();
    let (source, path) = (repository().join("tests/programs/blowing_up.c"), scratch.path().join("model"));
    succeed(Command::new("mpicc.mpich").args(["-g", "-fopenmp", "-o"]).args([&path, &source]).arg("-lm"));
    (scratch, Program { path, args: how.into() })
}

/// Moves the bundles out, and deletes the job directory and all that the program has written.
fn salvage(outcome: Outcome) -> TempDir {
    let bundles = tempfile::tempdir().unwrap();
    fs::rename(outcome.file("job/bundles"), bundles.path()).unwrap();
    let directory = outcome.file("");
    drop(outcome);
    assert!(!directory.exists());
    bundles
}

fn files_in(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()).filter(|it| !it.is_symlink());
    entries.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

#[test]
fn a_watchpoint_finds_the_fortran_line_of_the_first_nan_after_a_lost_machine_and_with_all_files_gone() {
    let model = tempfile::tempdir().unwrap();
    let args = "--cells 64 --until never --weir weir --history out";
    let coast = Program::coast_built_by("mpifort.mpich".as_ref(), model.path(), args);
    let mut job = Job::run("-n 5 --machines 5 --spares 1 --checkpoint-every 3s", &coast);
    job.wait_for_line("hour").kill_machines(&["m1"]).wait_for_recovery();
    job.wait_for_checkpoints(2).tell("weir");
    let outcome = job.finish_with(1);
    let advice = outcome.stderr.lines().filter(|it| it.contains("may have begun in rank"));
    let suspects = Vec::from_iter(advice.map(|it| it.rsplit(['/', ' ']).nth(1).unwrap().to_owned()));
    let (stderr, bundles) = (outcome.stderr.clone(), salvage(outcome));
    drop(model);

    let line = place_of("sqrt(head)", "examples/coast/shallow_water.f90");
    let is_origin = |bundle: &PathBuf| replay(bundle, &["--trap-nan"]).all.contains(&line);
    let origin = suspects.iter().map(|it| bundles.path().join(it)).find(is_origin).expect(&stderr);
    replay(&origin, &[]).assert(1, &["has become unstable", "as it did in the job. Its sends match"]);
    let commands = [
        "tbreak advance",
        "continue",
        "watch-nan loc(o%eta(16,16))",
        "watch-nan loc(o%next_eta(16,16))",
        "continue",
        "info line *$pc - 1",
    ];
    replay(&origin, &gdb(&commands)).assert(0, &["New value = -nan", &line_of(&line)]);
}

#[test]
fn a_c_rank_that_aborts_is_replayed_to_the_same_end_and_its_nan_is_followed_to_the_line_that_made_it() {
    let (model, program) = ring("abort");
    let mut job = Job::run(RING, &program);
    job.wait_for_checkpoints(2).tell("blow");
    let outcome = job.finish_with(7);
    let last = "rank 3 aborted the job with code 7. To watch it happen: regrow replay job/bundles/3 --gdb\n";
    assert!(outcome.stderr.ends_with(last), "{}", outcome.stderr);
    assert!(outcome.stderr.contains("may have begun in rank 1."), "{}", outcome.stderr);
    let key = fs::read(outcome.file("job/key")).unwrap();
    let (stdout, bundles) = (outcome.stdout.clone(), salvage(outcome));
    drop(model);
    let [origin, failed] = ["1", "3"].map(|rank| bundles.path().join(rank));

    let said = replay(&failed, &[]);
    said.assert(7, &["a NaN came in a message: rank 2 sent it", "as it did in the job. Its sends match"]);
    let own = String::from_iter(stdout.split_inclusive('\n').filter(|it| it.starts_with("rank 3 ")));
    assert!(said.stdout.contains("has a NaN") && own.ends_with(&said.stdout), "{}", said.all);
    let (_, reach) = said.all.split_once("reaches back ").unwrap();
    assert!(reach.split_once(" s").unwrap().0.parse::<f64>().unwrap() >= 1.9, "{}", said.all);
    replay(&failed, &["--find", "nan"]).assert(0, &["rank 2 sent it", "tag 5, byte 0 of 8"]);
    replay(&failed, &["--find", "-1e30"]).assert(1, &["no message"]);

    let line = place_of("the first NaN", "tests/programs/blowing_up.c");
    replay(&origin, &[]).assert(0, &["has come to the end of its bundle. Its sends match"]);
    replay(&origin, &["--trap-nan"]).assert(136, &["SIGFPE", &line]);
    let watch = ["watch level[63] if level[63] != level[63]", "continue", "info line *$pc - 1"];
    replay(&origin, &gdb(&watch)).assert(0, &["nan(0x8", &line_of(&line)]);
    replay(&failed, &gdb(&["break pass_round", "continue", "finish", "delete", "continue"]))
        .assert(7, &["Value returned", "Its sends match"]);

    for file in files_in(bundles.path()) {
        assert_eq!(file.metadata().unwrap().mode() & 0o077, 0, "{}", file.display());
    }
    let found = Said::of(
        Command::new("grep").args(["-rlF", str::from_utf8(&key[16..48]).unwrap()]).arg(bundles.path()),
    );
    found.assert(1, &[]);
}

#[test]
fn an_ordinary_user_finds_the_python_line_that_made_a_nan() {
    let user = User::with_regrow();
    let (python, script) =
        (user.install_python(), user.copy(&repository().join("tests/programs/blowing_up.py")));
    let program = Program { path: python.join("bin/python"), args: script.display().to_string() };
    let mut job = user.run("-n 3 --checkpoint-every 3s", &program, &[]);
    job.wait_for_checkpoints(2).tell("blow");
    let outcome = job.finish_with(7);
    assert!(outcome.stderr.contains("may have begun in rank 1."), "{}", outcome.stderr);
    fs::rename(outcome.file("job/bundles"), user.home().join("bundles")).unwrap();
    drop(outcome);
    fs::remove_dir_all(python).unwrap();

    Said::of(&mut user.regrow(&["replay", "bundles/0"]))
        .assert(7, &["as it did in the job. Its sends match"]);
    let line = place_of("the first NaN", "tests/programs/blowing_up.py").replace(':', "\", line ");
    Said::of(&mut user.regrow(&["replay", "bundles/1", "--trap-nan"])).assert(136, &["DOUBLE_sqrt", &line]);
}

#[test]
fn a_crash_before_any_checkpoint_is_replayed_from_the_start_and_changes_no_file() {
    let (_model, program) = ring("crash");
    let mut job = Job::run("-n 5 --checkpoint-every 1h", &program);
    job.wait_for_line("rank 3 round 8").tell("blow");
    let outcome = job.finish_with(139);
    let state = || {
        let of =
            |file: PathBuf| file.metadata().map(|it| (file, it.size(), it.ctime(), it.ctime_nsec())).unwrap();
        Vec::from_iter(files_in(&outcome.file("")).into_iter().map(of))
    };
    let (before, bundle) = (state(), outcome.file("job/bundles/3"));
    replay(&bundle, &[])
        .assert(139, &["to the rank's start", "rank 3 round 0:", "SIGSEGV, as it did in the job"]);
    // gdb runs in the replay's namespaces, so its child stands for any process of the rank's.
    let shell = format!("shell cd {}; chmod 0 report; rm report; mkdir new", outcome.file("").display());
    replay(&bundle, &gdb(&[&shell, "break end", "continue", "backtrace"]))
        .assert(0, &["Read-only file system", "in main"]);
    assert_eq!(state(), before);
}

#[test]
fn ranks_of_a_running_job_are_bundled_without_a_restart_and_a_damaged_bundle_is_refused() {
    let (scratch, program) = ring("0");
    let mut job = Job::run(RING, &program.through("untrapped.sh"));
    job.wait_for_checkpoints(2);
    let (path, output) = (job.path("job"), scratch.path().join("bundles"));
    let bundle = |ranks| regrow("bundle", &path, &["--rank", ranks, "--output", output.to_str().unwrap()]);
    bundle("0,3").assert(0, &["rank 0 reaches back", "rank 3 reaches back"]);
    bundle("3").assert(2, &["is there already"]);
    bundle("5").assert(2, &["no rank 5"]);
    assert!(job.status().ranks.iter().all(|it| it.incarnation == 0));
    job.tell("blow");
    // It leaves as Fortran's STOP does.
    let outcome = job.finish_with(1);
    replay(&outcome.file("job/bundles/3"), &[]).assert(0, &["has a NaN", "as it did in the job"]);
    bundle("1").assert(2, &[]);
    for rank in ["0", "3"] {
        let said = replay(&output.join(rank), &[]);
        said.assert(0, &["has come to the end of its bundle. Its sends match"]);
        assert!(said.stdout.lines().all(|line| outcome.stdout.contains(line)), "{}", said.all);
    }

    replay(&output, &[]).assert(2, &["has several bundles"]);
    replay(&path, &[]).assert(2, &["is no bundle"]);
    let refuses = |name: &str, spoil: &dyn Fn(&mut Vec<u8>), words: &str| {
        let file = output.join("3").join(name);
        let (sound, mut spoiled) = (fs::read(&file).unwrap(), fs::read(&file).unwrap());
        spoil(&mut spoiled);
        fs::write(&file, spoiled).unwrap();
        replay(&output.join("3"), &[]).assert(2, &[words]);
        fs::write(&file, sound).unwrap();
    };
    let replace =
        |bytes: &mut Vec<u8>, old, new| *bytes = str::from_utf8(bytes).unwrap().replace(old, new).into();
    for name in ["checkpoint", "receipts", "messages/2"] {
        refuses(name, &|bytes| bytes[40] ^= 1, &format!("is damaged: {name} does not match its digest"));
    }
    refuses("bundle.json", &|bytes| bytes.truncate(100), "is damaged: bundle.json");
    refuses(
        "bundle.json",
        &|bytes| replace(bytes, "\"rank\": 3", "\"rank\": 2"),
        "does not match its checksum",
    );
    refuses("bundle.json", &|bytes| replace(bytes, "\"format\": 1,", "\"format\": 99,"), "has format 99");
}

#[test]
fn what_a_rank_printed_into_a_filter_is_shown_by_its_replay() {
    let (scratch, program) = ring("abort");
    let script = scratch.path().join("script");
    fs::write(&script, format!("{} abort | cat", program.path.display())).unwrap();
    let mut job = Job::run("-n 5", &Program { path: "/bin/sh".into(), args: script.display().to_string() });
    job.wait_for_line("rank 3 round 0").tell("blow");
    replay(&job.finish_with(7).file("job/bundles/3"), &[])
        .assert(7, &["rank 3 has a NaN", "Its sends match"]);
}

#[test]
fn a_job_keeps_its_code_if_no_bundle_can_be_written() {
    let mut job = Job::run("-n 5", &Program::new("blowing_up.c", "abort"));
    job.wait_for_line("rank 3 round 0").tell("job/bundles").tell("blow");
    assert!(job.finish_with(7).stderr.ends_with("rank 3 aborted the job with code 7.\n"));
}

#[test]
#[should_panic(expected = "which the bundle lacks")]
fn known_issue_a_bundle_that_lacks_a_silent_senders_messages_is_not_offered_for_replay() {
    let options = "-n 5 --machines 5 --failure-timeout 20s --checkpoint-every 1h";
    let mut job = Job::run(options, &Program::new("aborting_alone.c", ""));
    let status = job.wait_for_line("ready").status();
    let sender = status.machines.iter().find(|it| status.ranks_on(&it.name) == [0]);
    let sender = sender.and_then(|it| Process::find(it.pid?)).expect("the sender has a daemon");
    assert!(sender.signal(Signal::STOP));
    job.tell("blow").wait_for_file("job/bundles/1");
    sender.signal(Signal::CONT);
    let outcome = job.finish_with(7);
    if outcome.stderr.contains("To watch it happen") {
        replay(&outcome.file("job/bundles/1"), &[]).assert(7, &[]);
    }
}
