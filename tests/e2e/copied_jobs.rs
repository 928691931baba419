//! A stopped job is copied with its files, or restored from a backup, and resumed.

use regrow_tests::{Job, Outcome, Program, succeed};
use std::fs;
use std::process::Command;

/// No checkpoint comes between the archive and a failure.
const OPTIONS: &str = "-n 3 --machines 5 --checkpoint-every 1h";
const COPY: &str = "mkdir original && mv job out original && cp -a original/job original/out .";
const RESTORE: &str = "tar cf backup job out && rm -r job out && tar xf backup";
const NOT_AT_ITS_PATH: &str = "had been renamed or replaced while the job had it open";

pub fn shell(job: &Job, line: &str) {
    succeed(Command::new("sh").args(["-c", line]).current_dir(job.path(".")));
}

fn stopped(program: &Program) -> Job {
    let mut job = Job::run(OPTIONS, program);
    job.wait_for_file("out/log2").wait_for_growth("out/log2").stop_with_archive();
    job
}

fn resumed_after(line: &str, program: &Program) -> Job {
    let mut job = stopped(program);
    shell(&job, line);
    job.resume("").wait_for_growth("out/log0");
    job
}

fn doing(what: &str) -> Program {
    Program::new("copied.c", what)
}

#[track_caller]
fn assert_whole(outcome: &Outcome, log: &str) {
    let lines = String::from_iter((0..outcome.rounds()).map(|round| format!("{round}\n")));
    assert!(outcome.read(log) == lines, "{log} lacks lines");
}

#[track_caller]
fn end(job: Job) -> Outcome {
    let outcome = job.stop();
    (0..3).for_each(|rank| assert_whole(&outcome, &format!("out/log{rank}")));
    outcome
}

#[test]
fn a_rank_that_fails_before_its_first_checkpoint_in_a_copy_stays_with_the_copy() {
    for line in [COPY, RESTORE] {
        let mut job = resumed_after(line, &doing("own"));
        for _ in 0..2 {
            job.wait_for_growth("out/log0").kill_rank(2).wait_for_recovery();
        }
        end(job);
    }
}

#[test]
fn a_file_that_was_lengthened_between_a_capture_and_the_cut_is_still_taken_for_the_copy() {
    let outcome = end(resumed_after(COPY, &doing("shared")));
    let written = outcome.read("out/table").matches('x').count();
    assert_eq!(written, 3 * outcome.rounds());
}

#[test]
fn a_file_that_was_replaced_between_a_capture_and_the_cut_is_not_taken_for_the_copy() {
    let mut job = stopped(&doing("replaced"));
    shell(&job, COPY);
    // The program aborts if it reads the new file. It goes on if its capture came late enough to keep the old one.
    let (code, stderr) = job.tell("stop").command("resume job");
    assert!(code == 0 || code == 2 && stderr.contains(NOT_AT_ITS_PATH), "{code}: {stderr}");
}

#[test]
fn a_rank_that_is_resumed_in_a_wait_keeps_a_file_that_another_replaces_at_once() {
    for line in [":", COPY] {
        let mut job = Job::run(OPTIONS, &doing("held"));
        job.wait_for_file("out/next").stop_with_archive();
        shell(&job, line);
        job.tell("replace").resume("");
        end(job);
    }
}

#[test]
fn mappings_are_of_the_copies() {
    for line in [COPY, RESTORE, &COPY.replace("cp -a", "cp -r")] {
        end(resumed_after(line, &doing("mapped")));
    }
}

#[test]
fn a_script_goes_on_in_the_copy() {
    for line in [COPY, RESTORE] {
        let outcome = end(resumed_after(line, &doing("own").through("summing_up.sh")));
        assert_eq!(outcome.read("out/script/notes"), "before\n".repeat(3) + &"after\n".repeat(3));
        assert_eq!(outcome.read("out/script/lines"), format!("{}\n", outcome.rounds()).repeat(3));
    }
}

#[test]
fn a_rank_that_starts_late_in_a_copy_does_not_take_a_new_file_for_its_own() {
    let mut job = stopped(&doing("rotated"));
    shell(&job, COPY);
    job.tell("rotate").resume("").wait_for_file("out/rotated2").wait_for_growth("out/rotated2");
    job.kill_rank(2).wait_for_recovery();
    let outcome = job.stop();
    (1..3).for_each(|rank| assert_whole(&outcome, &format!("out/rotated{rank}")));
}

#[test]
fn a_file_that_the_copy_lacks_is_not_looked_for_in_the_original() {
    let mut job = stopped(&doing("own"));
    shell(&job, &format!("{COPY} && rm out/log1"));
    let original = fs::read(job.path("original/out/log1")).unwrap();
    // It is not told to stop, or it might end before it uses that file again.
    job.resume("");
    let outcome = job.assert_halts(&["out/log1", "the job has been copied"]);
    assert_eq!(fs::read(outcome.file("original/out/log1")).unwrap(), original);
}

#[test]
fn a_backup_is_restored_over_the_directories_that_are_there() {
    let mut job = stopped(&doing("own"));
    shell(&job, "tar cf backup job out && tar xf backup");
    job.resume("").wait_for_growth("out/log0");
    end(job);
}

#[test]
fn a_backup_that_replaces_only_the_files_that_have_changed_is_restored() {
    let mut job = resumed_after("mkdir backup && cp -a job out backup", &doing("own"));
    job.wait_for_growth("out/log1").wait_for_growth("out/log2").stop_with_archive();
    // What `rsync -a --delete` does.
    shell(
        &job,
        "find job out -depth | while read it; do [ -e backup/$it ] || rm -r $it; done; \
         cd backup && find job out | while read it; do \
         if [ ! -e ../$it ] || [ -f $it -a ../$it -nt $it ]; then cp -a --remove-destination $it ../$it; fi; done",
    );
    job.resume("").wait_for_growth("out/log0");
    end(job);
}

#[test]
fn a_copy_that_lies_beside_the_original_is_refused_and_a_job_that_was_moved_is_not() {
    let mut job = stopped(&doing("own"));
    shell(&job, "mkdir backup && cp -a job out backup && ln -s job link");
    for command in ["resume backup/job --check", "resume backup/job --no-start"] {
        job.assert_refuses(command, "would write to that job's files");
    }
    assert_eq!(job.command("resume link --check").0, 0);
    shell(&job, "mv job moved");
    assert_eq!(job.command("resume moved --no-start").0, 0);
    shell(&job, "cp -a moved job");
    job.assert_refuses("resume job --check", "would write to that job's files");
    shell(&job, "rm -r moved");
    job.resume("").wait_for_growth("out/log0");
    end(job);
}

#[test]
fn a_script_finds_its_files_after_a_reboot_too() {
    for line in [RESTORE, "true"] {
        let mut job = stopped(&doing("own").through("summing_up.sh"));
        shell(&job, line);
        job.resume_after_reboot().wait_for_growth("out/log0");
        assert_eq!(end(job).read("out/script/notes"), "before\n".repeat(3) + &"after\n".repeat(3), "{line}");
    }
}

/// Rank 0 runs `change` after a stop has captured rank 1, and before its own capture. `line` then copies the job.
fn copied_with_a_change_before_the_cut(change: &str, line: &str) -> Job {
    let program = Program::new("before_the_cut.c", "").through("noting_the_end.sh");
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &program);
    fs::write(job.wait_for_file("out/waits0").wait_for_file("out/waits1").path("change"), change).unwrap();
    let stop = job.order("stop job");
    // In its second attempt, a stop captures each rank that was away as soon as that is back.
    job.wait_for_warning("the others go on until it can be captured");
    let before = job.wait_to_see("a second attempt", |it| it.archiving > Some(1)).ranks[1].checkpoints;
    job.tell("go1").wait_to_see("the capture of rank 1", |it| it.ranks[1].checkpoints > before);
    job.tell("go0");
    stop.ends_with(75);
    job.end_leg(75);
    shell(&job, line);
    job
}

#[test]
fn a_copy_whose_open_file_was_replaced_before_the_cut_is_refused_unless_that_is_accepted() {
    // The two files have one size, and `tar` rounds their times to one second.
    let change = "mv out/state out/old && echo new text >out/state && touch -d @1000000000.75 out/state";
    let mut job = copied_with_a_change_before_the_cut(change, RESTORE);
    job.assert_refuses("resume job", &format!("out/state {NOT_AT_ITS_PATH}"));
    job.resume("--accept-wrong-files").wait_for_warning(NOT_AT_ITS_PATH);
    assert!(job.finish().stdout.contains("RESULT new"));
}

/// Rank 0 is captured after the change, and so knows the new name.
#[test]
fn a_script_in_a_copy_does_not_write_to_a_file_that_replaced_its_own_before_the_cut() {
    let mut job = copied_with_a_change_before_the_cut("mv out/notes out/old && echo new >out/notes", COPY);
    job.resume("");
    let outcome = job.finish();
    assert_eq!([outcome.read("out/notes"), outcome.read("out/old")], ["new\n", "ended\nended\n"]);
}

#[test]
fn a_copy_is_resumed_whatever_else_another_rank_did_before_the_cut() {
    let elsewhere = "mkdir out/other && touch out/other/state && mv out/other/state out/other/old";
    for change in ["truncate -s 3 out/state", elsewhere] {
        let mut job = copied_with_a_change_before_the_cut(change, &COPY.replace("cp -a", "cp -r"));
        job.resume("");
        let outcome = job.finish();
        assert!(outcome.stdout.contains("RESULT old"), "{change}: {}", outcome.stdout);
    }
}

#[test]
fn a_script_whose_directory_and_log_were_renamed_goes_on_only_in_the_original() {
    let program = Program::new("renaming.c", "script").through("working_apart.sh");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1s", &program);
    job.wait_for_file("out/begun").wait_for_checkpoints(1);
    job.tell("rename").wait_for_file("out/renamed").stop_with_archive();
    shell(&job, COPY);
    job.assert_refuses("resume job", NOT_AT_ITS_PATH);
    shell(&job, "rm -r job out && mv original/job original/out .");
    job.resume("");
    let outcome = job.stop();
    assert_eq!(outcome.read("out/notes"), "the second part\n");
    assert_eq!(outcome.read("out/old"), "before\nafter\n");
    assert_eq!(outcome.read("out/first/mark"), "ended\n");
}

#[test]
fn a_copy_without_the_times_has_an_input_that_was_renamed_before_it_was_opened() {
    let mut job = Job::run(OPTIONS, &Program::new("renaming.c", "grid"));
    job.wait_for_file("out/renamed").stop_with_archive();
    shell(&job, &COPY.replace("cp -a", "cp -r"));
    job.resume("");
    job.stop();
}

#[test]
fn a_copy_of_a_job_that_crashed_after_its_archive_is_refused_unless_that_is_accepted() {
    let mut job = resumed_after("true", &doing("own"));
    job.wait_for_growth("out/log1").wait_for_growth("out/log2").cut_all_power();
    shell(&job, COPY);
    let original = fs::read(job.path("original/out/log1")).unwrap();
    job.assert_refuses("resume job --check", "was not stopped at its archive");
    job.resume("--accept-wrong-files")
        .wait_for_warning("The job goes on regardless")
        .wait_for_growth("out/log1");
    assert_eq!(fs::read(job.stop().file("original/out/log1")).unwrap(), original);
}

#[test]
fn a_backup_of_the_job_directory_alone_is_refused_once_the_files_have_gone_on() {
    let mut job = resumed_after("cp -a job backup", &doing("own"));
    job.wait_for_growth("out/log1").stop_with_archive();
    shell(&job, "rm -r job && mv backup job");
    job.assert_refuses("resume job", "has another length than when the job was stopped");
}

#[test]
fn a_copy_that_crashes_before_its_first_archive_goes_on_with_its_own_files() {
    let mut job = resumed_after(COPY, &doing("own"));
    job.wait_for_growth("out/log1").cut_all_power().resume("").wait_for_warning("going on from");
    job.wait_for_growth("out/log0");
    end(job);
}

#[test]
fn a_working_directory_may_have_become_a_symbolic_link_to_its_copy() {
    let mut job = stopped(&doing("own").through("summing_up.sh"));
    shell(&job, &format!("{COPY} && mv out/script out/moved && ln -s moved out/script"));
    job.resume("");
    assert_eq!(job.stop().read("out/moved/lines").lines().count(), 3);
}

#[test]
fn a_copy_is_refused_if_the_directory_of_a_script_whose_rank_uses_no_files_was_replaced() {
    let program = Program::new("renaming.c", "idle").through("working_apart.sh");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1s", &program);
    job.wait_for_checkpoints(1).stop_with_archive();
    job.resume("").wait_for_checkpoints(1);
    shell(&job, "mv out/run out/first && mkdir out/run");
    job.stop_with_archive();
    shell(&job, COPY);
    job.assert_refuses("resume job", &format!("out/run {NOT_AT_ITS_PATH}"));
}

#[test]
fn files_that_were_copied_without_the_job_directory_are_taken_for_the_jobs() {
    for line in ["mv out original && cp -a original out", "tar cf backup out && rm -r out && tar xf backup"] {
        let outcome = end(resumed_after(line, &doing("own").through("summing_up.sh")));
        assert_eq!(outcome.read("out/script/notes"), "before\n".repeat(3) + &"after\n".repeat(3), "{line}");
    }
}

#[test]
fn a_check_misses_a_working_directory_that_is_gone() {
    let elsewhere = tempfile::tempdir().unwrap();
    let directory = elsewhere.path().join("run");
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::symlink(elsewhere.path(), directory.join("out")).unwrap();
    let mut job = Job::run(&format!("{OPTIONS} --cwd {}", directory.display()), &doing("own"));
    job.wait_for_file(elsewhere.path().join("log2").to_str().unwrap()).stop_with_archive();
    fs::remove_dir_all(&directory).unwrap();
    job.assert_refuses("resume job --check", &format!("{}, which is gone", directory.display()));
}

#[test]
fn an_older_archive_of_a_copy_stays_and_is_used_only_with_the_original_files() {
    for (line, has_originals) in [("cp -a job copy && rm -r job && mv copy job", true), (COPY, false)] {
        let mut job = Job::run(OPTIONS, &doing("own"));
        job.wait_for_file("out/log2").regrow("archive job");
        let older = job.status().archive.unwrap().archive;
        job.wait_for_growth("out/log2").stop_with_archive();
        shell(&job, line);
        job.regrow("resume job --no-start");
        assert_eq!(job.archives().len(), 2);
        if has_originals {
            job.resume(&format!("--archive {older}")).wait_for_warning("put back as at the archive");
            end(job);
        } else {
            job.assert_refuses(&format!("resume job --archive {older}"), "is a copy or comes from a backup");
        }
    }
}

#[test]
fn a_file_that_comes_late_to_a_copy_must_have_its_length_too() {
    let mut job = stopped(&doing("own"));
    shell(&job, &format!("{COPY} && rm out/log1"));
    job.regrow("resume job --no-start");
    shell(&job, "head -c -1 original/out/log1 >out/log1");
    job.assert_refuses("resume job --no-start", "out/log1 has another length");
    shell(&job, "cp original/out/log1 out");
    job.resume("").wait_for_growth("out/log1");
    end(job);
}

#[test]
fn a_job_that_replaces_an_open_file_in_every_round_goes_on_after_a_stop() {
    end(resumed_after("true", &doing("replaced")));
}

#[test]
fn a_resume_waits_for_a_lock_that_another_process_has_and_a_check_says_so() {
    use rustix::fs::{FlockOperation::LockShared, fcntl_lock, flock};
    let mut job = stopped(&doing("locked"));
    let [first, second] = ["out/log1", "out/log2"].map(|name| fs::File::open(job.path(name)).unwrap());
    flock(&first, LockShared).and(fcntl_lock(&second, LockShared)).unwrap();
    job.assert_refuses("resume job --check", "out/log1, and another process has one there");
    first.unlock().unwrap();
    job.resume("").wait_for_warning("out/log2, and another process has one there");
    assert!(!job.path("job/legs/1").exists());
    drop(second);
    job.wait_for_growth("out/log2");
    end(job);
}

#[test]
fn a_scripts_directory_that_was_moved_is_refused_while_another_run_has_its_path() {
    let program = Program::new("renaming.c", "idle").through("working_apart.sh");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1s", &program);
    job.wait_for_checkpoints(1).stop_with_archive();
    shell(
        &job,
        "echo first >out/run/name && mv out/run out/first && mkdir out/run && echo second >out/run/name",
    );
    job.assert_refuses("resume job", "out/run, and that path no longer leads there");
    shell(&job, "mv out/run out/second && ln -s first out/run");
    job.resume("");
    let outcome = job.stop();
    assert!(outcome.file("out/first/mark").exists() && !outcome.file("out/second/mark").exists());
}

#[test]
fn another_runs_directory_is_not_taken_for_one_that_is_gone() {
    let program = Program::new("renaming.c", "idle").through("working_apart.sh");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1s", &program);
    shell(job.wait_for_checkpoints(1), "echo first >out/run/name");
    job.stop_with_archive();
    shell(&job, "rm -r out/run && mkdir out/run && echo second >out/run/name");
    job.assert_refuses("resume job --check", "out/run, which is gone");
    shell(&job, "echo other >out/run/name");
    job.assert_refuses("resume job", "out/run, which is gone");
    shell(&job, "echo first >out/run/name");
    job.resume("");
    assert_eq!(job.stop().read("out/run/mark"), "ended\n");
}

#[test]
fn an_original_that_returns_after_its_copy_has_run_is_refused_though_it_has_been_reported_on() {
    let mut job = resumed_after("mv job original && cp -a original job", &doing("own"));
    job.wait_for_growth("out/log1").stop_with_archive();
    shell(&job, "rm -r job && mv original job");
    job.regrow("report job");
    job.assert_refuses("resume job --check", "older than the program's files");
}

#[test]
fn an_original_may_return_with_its_files_after_its_copy_has_run_over_copies() {
    let mut job = resumed_after(COPY, &doing("own"));
    job.wait_for_growth("out/log1").stop_with_archive();
    shell(&job, "rm -r job out && mv original/job original/out .");
    job.resume("").wait_for_growth("out/log0");
    end(job);
}
