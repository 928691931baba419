//! `regrow stop`, `--archive-every` and `regrow resume`.

use regrow_tests::{Job, Outcome, Program, assert_no_orphans};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

const ARCHIVED: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 1s --archive-every 500ms";

fn orphans(options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("orphans.c", "0"));
    job.status();
    job
}

fn end_orphans(mut job: Job) -> Outcome {
    job.wait_for_checkpoints(1).tell("enough");
    let outcome = job.finish().with_whole_output();
    assert_no_orphans(&outcome);
    outcome
}

fn assert_files_are_right(job: Job) {
    let outcome = job.stop().with_whole_output();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run("-n 6 --protection off", &program).finish());
}

fn flip_a_bit(path: &Path) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[byte[0] ^ 1], middle).unwrap();
}

#[test]
fn a_model_that_is_stopped_and_moved_again_and_again_prints_and_writes_the_same() {
    let coast = |length: &str| Program::coast(&format!("--cells 96 --history out {length}"));
    let mut job = Job::run("-n 6 --machines 6", &coast("--until stop"));
    let mut printed = String::new();
    for machines in ["--machines 5 --spares 1", "--machines 1", "--machines 3 -k 2"] {
        printed += &job.wait_for_line("hour").stop_with_archive();
        job.resume(machines);
    }
    job.wait_for_line("hour");
    let mut outcome = job.stop();
    outcome.stdout = printed + &outcome.stdout;
    assert_eq!(outcome.stdout, outcome.regrow("attach job"));
    let tides = outcome.stdout.lines().filter(|line| line.starts_with("hour")).count() / 12;
    outcome.assert_same_files_as(
        &Job::run("-n 6 --protection off", &coast(&format!("--tides {tides}"))).finish(),
    );
    assert_eq!(outcome.regrow("events job").matches("resumed 6 ranks").count(), 3);
}

#[test]
fn a_stop_after_a_recovery_repeats_no_line_and_leaves_no_file_short() {
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("counting.c", ""));
    job.wait_for_line("100").kill_rank(0).wait_for_recovery();
    let written = fs::read_to_string(job.path("log")).unwrap().lines().count();
    let mut printed = job.wait_for_line(&(written + 10).to_string()).stop_with_archive();
    assert!(fs::read_to_string(job.path("log")).unwrap().starts_with(&printed), "the file is short");

    // This stop is asked for while the rank replays.
    job.resume("--machines 5").wait_for_line(&(printed.lines().count() + 300).to_string());
    printed += &job.kill_rank(0).stop_with_archive();
    printed += &job.resume("--machines 5").wait_for_line("").stop_with_archive();
    assert!(printed.lines().zip(0..).all(|(line, step)| line == step.to_string()), "{printed}");
    assert!(fs::read_to_string(job.path("log")).unwrap().starts_with(&printed));
}

#[test]
fn a_stop_after_a_recovery_repeats_no_line_of_stderr() {
    let program = Program::new("counting.c", "").through("to_stderr.sh");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &program);
    let steps = |job: &Job| {
        let stderr = fs::read_to_string(job.path("console.err")).unwrap_or_default();
        Vec::from_iter(stderr.lines().filter_map(|line| line.parse::<usize>().ok()))
    };
    job.wait_for_warning("\n500\n").kill_rank(0).stop_with_archive();
    let mut printed = steps(&job);
    job.resume("--machines 5").wait("a line", |job| (!steps(job).is_empty()).then_some(()));
    job.stop_with_archive();
    printed.extend(steps(&job));
    assert!(printed.iter().copied().eq(0..printed.len()), "{printed:?}");
}

#[test]
fn a_rank_whose_predecessor_flushed_as_it_died_can_be_stopped_and_repeats_no_line() {
    let mut job = Job::run("-n 2 --machines 5", &Program::new("flushing.c", ""));
    job.wait_for_warning("ready").terminate_rank(0).wait_for_line("buffered");
    let mut printed = job.kill_rank(0).stop_with_archive();
    printed += &job.resume("").tell("stop").end_leg(0)[0];
    assert_eq!(printed, "buffered\nPASS flushing on 2 ranks\n");
}

#[test]
fn a_line_flushed_by_a_dying_rank_is_not_repeated_after_a_leg_that_was_never_started() {
    let mut job = Job::run("-n 2 --machines 5", &Program::new("flushing.c", ""));
    job.wait_for_warning("ready").terminate_rank(0).wait_for_line("buffered");
    let mut printed = job.kill_rank(0).stop_with_archive();
    job.regrow("resume job --no-start");
    printed += &job.resume("").tell("stop").end_leg(0)[0];
    assert_eq!(printed, "buffered\nPASS flushing on 2 ranks\n");
}

#[test]
fn what_no_console_has_printed_is_not_lost_in_a_leg_that_was_never_started() {
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("counting.c", ""));
    let printed = job.wait_for_line("100").kill_launcher().matches('\n').count();
    let logged = |job: &Job| fs::read_to_string(job.path("log")).unwrap().lines().count();
    // The launcher may have collected a few lines that it had yet to print.
    let unseen = logged(&job) + 10;
    job.wait("more lines", |job| (logged(job) > unseen + 10).then_some(()));
    assert_eq!(job.command("stop job").0, 75);
    job.wait_until_nothing_is_left().regrow("resume job --no-start");
    let later = job.resume("").wait_for_line("").stop_with_archive();
    let first: usize = later.lines().next().unwrap().parse().unwrap();
    assert!((printed..=unseen).contains(&first), "it went on from {first}, not by {unseen}");
}

#[test]
fn a_stop_after_a_recovery_leaves_no_write_out_of_a_shared_file() {
    let program = Program::new("counting_in_a_shared_file.c", "");
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &program);
    job.wait_for_line("100").tell("go").wait_for_warning("written").kill_rank(0).wait_for_recovery();
    let written = fs::read_to_string(job.path("log")).unwrap().lines().count();
    let printed = job.wait_for_line(&(written + 10).to_string()).stop_with_archive();
    let log = fs::read_to_string(job.path("log")).unwrap();
    assert!(log.starts_with(&printed), "the shared file lacks lines that were flushed to it");
}

#[test]
fn a_rank_that_is_stopped_in_doubt_of_its_writes_is_not_halted_by_those_of_another_rank() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("in_doubt.c", ""));
    job.wait_for_line("begun").tell("go").wait_for_warning("written").kill_rank(0).wait_for_recovery();
    job.stop_with_archive();
    job.resume("--machines 5").tell("stop");
    assert_eq!(job.finish().read("log"), "one\ntwo\nend\n");
}

#[test]
fn a_write_that_a_checkpoint_holds_in_doubt_does_not_undo_a_later_one() {
    let program = Program::new("overwritten_in_doubt.c", "");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &program);
    job.wait_for_line("begun").kill_machines(&["m0"]).wait_for_recovery();
    job.stop_with_archive();
    job.resume("--machines 5").tell("go").wait_for_line("overwritten").kill_rank(0).wait_for_recovery();
    job.tell("stop");
    assert_eq!(job.finish().read("log"), "new");
}

#[test]
fn a_rank_that_writes_a_file_has_not_caught_up_while_it_is_behind_its_output() {
    let program = Program::new("held_before_printing.c", "");
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &program);
    job.wait_for_line("printed").tell("hold");
    let killed = Instant::now();
    job.kill_rank(0).wait_to_see("the restart", |status| status.ranks[0].incarnation > 0);
    std::thread::sleep(Duration::from_secs(5));
    // Output is waited for during 30 s. A restart that takes that long by itself shows nothing.
    let is_behind = job.status().state == "recovering" || killed.elapsed() >= Duration::from_secs(30);
    assert!(is_behind, "it caught up before it had printed its line");
    fs::remove_file(job.path("hold")).unwrap();
    job.wait_for_recovery();
}

#[test]
fn nothing_is_archived_in_a_directory_that_has_taken_the_place_of_a_running_jobs() {
    let mut job = orphans("-n 2 --machines 3 -k 2 --checkpoint-every 1s");
    job.wait_for_checkpoints(1);
    // Whoever may write in the directory above can do this, unless that is sticky.
    fs::rename(job.path("job"), job.path("aside")).unwrap();
    fs::create_dir(job.path("job")).unwrap();
    fs::set_permissions(job.path("job"), fs::Permissions::from_mode(0o777)).unwrap();
    let (_, said) = job.command("stop aside");
    assert!(job.archives().is_empty(), "the ranks' memory is in a directory that is not the job's: {said}");
}

#[test]
fn ranks_write_no_claims_into_another_jobs_directory() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("paused.c", "child"));
    job.wait_for_file("ready");
    assert_leaves_another_job_alone(job, "claims");
}

/// A record that is there first stands, so the other job would one day be taken back by it.
#[test]
fn ranks_write_no_undo_records_into_another_jobs_directory() {
    let mut job = Job::run("-n 1 --archive-every 1s", &Program::new("paused.c", "write"));
    // The second archive from here was begun after the rank's last change.
    for _ in 0..2 {
        let before = job.wait_for_file("ready").archives();
        job.wait("an archive", |job| (job.archives() != before).then_some(()));
    }
    job.wait_until("an archive", |status| status.archive.is_some());
    assert_leaves_another_job_alone(job, "undo");
}

#[test]
fn scripts_leave_no_undo_records_in_another_jobs_directory() {
    let program = Program::new("loose_ends.c", "lingering").through("wrappers.sh");
    let mut job = Job::run("-n 1 --archive-every 1s", &program);
    job.wait_for_file("ready").wait_until("an archive", |status| status.archive.is_some());
    job.tell("stop").wait_for_file("ended");
    let end = Instant::now() + Duration::from_secs(5);
    let has_records = in_another_jobs_directory(&mut job, "undo", |job| {
        job.wait("the script to try", |job| (job.path("log").exists() || Instant::now() > end).then_some(()));
        assert!(!job.path("log").exists() || job.path("job/undo").exists(), "it has written with no record");
    });
    assert!(!has_records, "a script has left a record in another job's directory");
    assert_eq!(job.finish().read("log"), "line\n");
}

/// The rank is about to write its log. Nothing called `name` may appear in a directory that takes the job's place.
fn assert_leaves_another_job_alone(mut job: Job, name: &str) {
    let is_there = in_another_jobs_directory(&mut job, name, |_| std::thread::sleep(Duration::from_secs(1)));
    assert!(!is_there, "{name} was written into another job's directory");
    assert_eq!(job.stop().read("log"), "line\n");
}

/// Whether `name` appears in a directory that takes the job's place while `wait` runs.
fn in_another_jobs_directory(job: &mut Job, name: &str, wait: impl FnOnce(&mut Job)) -> bool {
    // With a key and no description, it does not make the daemon leave.
    fs::rename(job.path("job"), job.path("aside")).unwrap();
    fs::create_dir(job.path("job")).unwrap();
    fs::write(job.path("job/key"), "0".repeat(64)).unwrap();
    wait(job.tell("go"));
    let is_there = job.path("job").join(name).exists();
    // The child must not find the name missing in between.
    let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, job.path("aside"), here, job.path("job"), exchange).unwrap();
    is_there
}

#[test]
fn the_yardstick_goes_on_after_a_signal_to_the_same_bits() {
    let halo = Program::repeated("bench/halo.c", "-s 3000 -w 200000 -p 750 -a");
    let mut job = Job::run("-n 32 --machines 8 --archive-every 300ms", &halo);
    job.wait_until("an archive", |status| status.archive.is_some());
    let [_, stderr] = job.terminate_launcher().end_leg(143);
    assert!(stderr.ends_with("with: regrow resume job\n"), "{stderr}");
    job.resume("--machines 5 --archive-every 1h");
    job.stop().with_whole_output().assert_repeats(&halo.mpich_answer(32));
}

#[test]
fn wildcards_and_clocks_outlast_a_halt_lost_machines_and_a_stop() {
    let mut job = orphans(&format!("{ARCHIVED} --wait-for-machines 2s"));
    job.wait_for_archive();
    let [_, stderr] = job.kill_machines(&["m0", "m1", "m2", "m3", "m4"]).end_leg(70);
    assert!(
        stderr.contains("Go on from the archive of") && stderr.ends_with("regrow resume job\n"),
        "{stderr}"
    );

    job.resume("--machines 6 --spares 2 --wait-for-machines 5m").wait_for_archive();
    job.kill_machines(&["m0"]).wait_for_recovery();
    job.wait_for_archive();
    // The stop is asked for before anyone has noticed.
    job.wait_until("the repair", |status| status.can_lose == 2);
    job.kill_machines(&["m3"]).stop_with_archive();
    job.resume("--machines 5");
    let outcome = end_orphans(job);
    assert!(outcome.regrow("events job").contains("m3 is lost"));
}

#[test]
fn power_cuts_at_any_moment_cost_no_file_and_no_line() {
    let mut job = Job::run(ARCHIVED, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").wait_for_archive();
    job.wait_for_growth("out/2/appended");
    job.wait_until("an archive to be under way", |status| status.archiving.is_some());
    job.cut_all_power();
    // These strike the resume itself: before, while and after it puts files back and starts the ranks.
    for delay in [30, 2550, 2800] {
        job.resume("--machines 5");
        std::thread::sleep(Duration::from_millis(delay));
        job.cut_all_power();
    }
    job.resume("--machines 7").wait_for_archive();
    assert_files_are_right(job);
}

#[test]
fn a_job_that_was_only_paused_cannot_harm_the_one_that_was_resumed() {
    // With so long a timeout, the old leg wakes up with its quorum, and notices nothing by itself.
    let mut job = Job::run(&format!("{ARCHIVED} --failure-timeout 10m"), &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").wait_for_archive();
    job.assert_refuses("resume job", "still running").assert_refuses("resume job --check", "still running");
    job.wait_for_growth("out/2/appended").pause_everything();
    job.resume("--machines 5 --store elsewhere").wait_for_archive();
    job.wake_everything().wait_for_archive();

    // A running leg would soon cover up what an old one wrote. So this time none runs.
    job.wait_for_growth("out/2/appended").pause_everything();
    assert_eq!(job.command("resume job --no-start --store store").0, 0);
    let before = job.files();
    assert!(job.wake_everything().files() == before, "the old leg changed files");
    job.resume("--machines 5").wait_for_checkpoints(1);
    assert_files_are_right(job);
}

#[test]
fn the_launcher_of_a_job_that_had_finished_unseen_cannot_harm_the_resumed_one() {
    let mut job = Job::run(ARCHIVED, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").wait_for_archive();
    let records = |job: &Job| fs::read_dir(job.path("job/undo")).unwrap().count();
    let mut before = 0;
    job.with_console_paused(|job| {
        job.tell("stop").wait_until_only_the_console_is_left();
        // To whoever resumes it, the job has fallen silent.
        fs::rename(job.path("job/farewells"), job.path("unseen")).unwrap();
        let (code, stderr) = job.command("resume job --no-start --store elsewhere");
        assert_eq!(code, 0, "{stderr}");
        fs::rename(job.path("unseen"), job.path("job/farewells")).unwrap();
        // As the new leg makes it, with its first change to a file.
        let latest = job.archives().pop().unwrap();
        fs::create_dir_all(job.path("job/undo").join(latest.file_stem().unwrap())).unwrap();
        before = records(job);
    });
    job.wait("the old launcher to leave", |job| job.has_ended().then_some(()));
    assert!(records(&job) == before, "the old launcher has deleted undo records of the new leg");
    let [_, stderr] = job.end_leg(1);
    assert!(stderr.contains("a resume has since taken its files back"), "{stderr}");
    job.resume("--machines 5").end_leg(0);
}

#[test]
fn a_launcher_that_ends_keeps_the_records_of_a_resume_that_has_yet_to_begin() {
    let mut job = Job::run(ARCHIVED, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").wait_for_archive();
    // Records that outlive every archive of this test.
    fs::create_dir_all(job.path("job/undo/1000000")).unwrap();
    let lock = File::create(job.path("job/resume.lock")).unwrap();
    rustix::fs::fcntl_lock(&lock, rustix::fs::FlockOperation::LockExclusive).unwrap();
    job.tell("stop").comes_promptly(60, |job| job.has_ended());
    assert!(job.has_ended() || job.path("job/farewells").exists(), "the job has not finished");
    let oldest = fs::read_to_string(job.path("job/undo/oldest")).unwrap_or_default();
    assert!(oldest != u64::MAX.to_string(), "the records that the resume needs are gone");
}

#[test]
fn a_damaged_archive_is_passed_over_and_never_used() {
    let mut job = orphans(ARCHIVED);
    job.wait_for_archive();
    job.stop_with_archive();
    let [older, newer] = &job.archives()[..] else { panic!("two are kept") };
    flip_a_bit(&newer.join("3"));
    for file in ["0", "index"] {
        let intact = fs::read(older.join(file)).unwrap();
        fs::write(older.join(file), &intact[..intact.len() - 1]).unwrap();
        job.assert_refuses("resume job", "every archive");
        fs::write(older.join(file), intact).unwrap();
    }
    job.resume("").wait_for_warning("does not match its checksum");
    end_orphans(job);
}

/// `paused.c` appends a line after its newest archive, and loses its power. `backup` has `names` from before that line.
fn with_a_backup_from_before_a_change(names: &str) -> Job {
    let mut job = Job::run("-n 1 --archive-every 1s", &Program::new("paused.c", "write"));
    job.wait_for_file("ready").wait_for_archive();
    job.stop_with_archive();
    shell(
        &job,
        &format!("mkdir backup && cd job && for it in {names}; do [ ! -e $it ] || cp -a $it ../backup; done"),
    );
    job.resume("--archive-every 1h").tell("go");
    job.wait("its line", |job| fs::read(job.path("log")).is_ok_and(|it| !it.is_empty()).then_some(()));
    job.cut_all_power();
    job
}

fn shell(job: &Job, script: &str) {
    regrow_tests::succeed(std::process::Command::new("sh").args(["-c", script]).current_dir(job.path("")));
}

#[test]
fn records_that_are_gone_or_out_of_date_are_not_taken_for_there_having_been_no_change() {
    let mut job = with_a_backup_from_before_a_change("undo");
    for harm in ["mv job/undo sound && mkdir job/undo", "rmdir job/undo && cp -a backup/undo job"] {
        shell(&job, harm);
        job.assert_refuses("resume job --check", "damaged or missing");
        job.assert_refuses("resume job", "damaged or missing");
    }
    shell(&job, "rm -r job/undo && mv sound job/undo");
    job.resume("").wait_for_warning("going on from");
    assert_eq!(job.stop().read("log"), "line\n");
}

#[test]
fn records_and_tallies_that_are_both_emptied_or_from_a_backup_are_refused() {
    let mut job = with_a_backup_from_before_a_change("undo tallies");
    for harm in ["rm -rf job/undo/* job/tallies", "rm -r job/undo && cp -a backup/* job"] {
        shell(&job, harm);
        job.assert_refuses("resume job --check", "was not stopped at its archive");
    }
}

#[test]
fn archives_that_are_gone_after_a_power_cut_are_not_taken_for_none() {
    let mut job = orphans("-n 1 --archive-every 500ms");
    job.wait_for_archive();
    shell(job.cut_all_power(), "rm -r job/archives");
    job.assert_refuses("resume job --check", "damaged or gone");
}

fn reading_slowly() -> Job {
    let mut job = Job::run_with_input("-n 1", &Program::new("reading_slowly.c", ""), "one\ntwo\n");
    job.wait_for_line("read one");
    job
}

fn assert_damaged_stdin_is_refused(mut job: Job) {
    let stored = "job/stdin";
    job.stop_with_archive();
    for damaged in ["one\ntoo\n", "one\n", ""] {
        fs::write(job.path(stored), damaged).unwrap();
        job.assert_refuses("resume job --check", "stdin").assert_refuses("resume job", "stdin");
    }
    fs::write(job.path(stored), "one\ntwo\n").unwrap();
    assert_eq!(job.resume("").tell("go").end_leg(0)[0], "read two\n");
}

#[test]
fn a_damaged_stdin_refuses_a_resume_until_it_is_mended() {
    assert_damaged_stdin_is_refused(reading_slowly());
}

fn reading_late() -> Job {
    let (mut job, mut pipe) = Job::run_with_pipe("-n 1", &Program::new("reading_slowly.c", ""));
    job.wait_for_file("job/stdin.regrow-end");
    std::io::Write::write_all(&mut pipe, b"one\ntwo\n").unwrap();
    drop(pipe);
    job.wait_for_line("read one");
    job
}

#[test]
fn a_damaged_stdin_that_came_late_refuses_a_resume_until_it_is_mended() {
    assert_damaged_stdin_is_refused(reading_late());
}

#[test]
fn a_stdin_can_be_mended_with_another_file() {
    let stored = "job/stdin";
    for start in [reading_slowly, reading_late] {
        for removal in [format!("rm {stored}"), format!("mv {stored} job/damaged")] {
            let mut job = start();
            job.stop_with_archive();
            fs::write(job.path(stored), "one\ntoo\n").unwrap();
            // The new file is made first, so that it cannot be given the number of the old one.
            fs::write(job.path("original"), "one\ntwo\n").unwrap();
            shell(&job, &removal);
            job.assert_refuses("resume job", "stdin");
            fs::rename(job.path("original"), job.path(stored)).unwrap();
            assert_eq!(job.resume("").tell("go").end_leg(0)[0], "read two\n");
        }
    }
}

#[test]
fn a_late_stdin_whose_end_mark_is_gone_is_refused() {
    let mut job = reading_late();
    job.stop_with_archive();
    shell(&job, "mv job/stdin.regrow-end mark");
    job.assert_refuses("resume job --check", "which is gone").assert_refuses("resume job", "which is gone");
    shell(&job, "mv mark job/stdin.regrow-end");
    assert_eq!(job.resume("").tell("go").end_leg(0)[0], "read two\n");
}

#[test]
fn a_late_stdin_whose_checksum_is_emptied_or_garbled_refuses_a_resume() {
    let mut job = reading_late();
    job.stop_with_archive();
    for (mark, stored) in [("", "one\ntoo\n"), ("", ""), ("garbled", "one\ntoo\n")] {
        fs::write(job.path("job/stdin.regrow-end"), mark).unwrap();
        fs::write(job.path("job/stdin"), stored).unwrap();
        job.assert_refuses("resume job --check", "its checksum").assert_refuses("resume job", "its checksum");
    }
}

#[test]
fn a_job_that_has_written_to_its_stdin_can_be_resumed() {
    let program = Program::new("counting.c", "").through("writing_to_stdin.sh");
    let mut job = Job::run_with_input("-n 1", &program, "5\n");
    job.wait_for_line("100").stop_with_archive();
    let (code, stderr) = job.command("resume job --check");
    assert!(!stderr.contains("does not match its checksum"), "its own write was taken for damage");
    assert_eq!(code, 0, "{stderr}");
}

#[test]
fn a_job_that_stands_still_for_its_directory_says_so_on_the_console() {
    let mut job = Job::run("-n 1", &Program::new("running_true.c", ""));
    job.wait_for_line("10").stop_with_archive();
    job.resume("").wait_for_line("");
    let read = |job: &Job, path| fs::read_to_string(job.path(path)).unwrap_or_default();
    let before = read(&job, "console.err").len();
    shell(&job, "mv job renamed");
    job.wait("it to stand still", |job| {
        read(job, "renamed/logs/m0.log").contains("the job directory is not at").then_some(())
    });
    let has_said = job.comes_promptly(8, |job| read(job, "console.err")[before..].contains("directory"));
    shell(&job, "mv -T renamed job");
    job.cut_all_power();
    assert!(has_said, "it stood still without a word");
}

#[test]
fn a_damaged_stdin_can_be_accepted() {
    let mut job = reading_slowly();
    job.stop_with_archive();
    fs::write(job.path("job/stdin"), "eno\ntwo\n").unwrap();
    let [stdout, stderr] = job.resume("--accept-wrong-files").tell("go").end_leg(0);
    assert!(stdout == "read two\n" && stderr.contains("cannot be trusted"), "{stdout}{stderr}");
}

#[test]
fn a_restarted_rank_is_not_given_a_damaged_stdin() {
    let mut job = reading_slowly();
    fs::write(job.path("job/stdin"), "one\ntoo\n").unwrap();
    job.kill_rank(0).tell("go");
    job.assert_halts(&["its stdin", "checksum"]);
}

#[test]
fn a_running_rank_gets_the_right_stdin_though_the_stored_one_is_damaged() {
    let mut job = reading_slowly();
    fs::write(job.path("job/stdin"), "one\ntoo\n").unwrap();
    job.tell("go");
    assert_eq!(job.finish().stdout, "read one\nread two\n");
}

/// `regrow resume` keeps others out until it has heard from a daemon, and the rank may write before that.
fn resume_and_pause(job: &mut Job) {
    let has_let_go = |job: &mut Job| job.command("resume job").1.contains("still running").then_some(());
    job.resume("").wait_for_growth("log").wait("the resume to give up its lock", has_let_go);
    job.pause_everything();
}

#[test]
fn a_job_that_was_only_paused_changes_no_file_after_its_directory_was_renamed_and_resumed() {
    let mut job = Job::run("-n 1 --failure-timeout 10m", &Program::new("counting.c", ""));
    job.wait_for_line("100").stop_with_archive();
    resume_and_pause(&mut job);
    shell(&job, "mv job renamed && mkdir job");
    assert_eq!(job.command("resume renamed --no-start --store elsewhere").0, 0);
    let before = fs::read(job.path("log")).unwrap();
    job.let_everything_go_on().wait("the old leg to stand still", |job| {
        let said = fs::read_to_string(job.path("renamed/logs/m0.log")).unwrap_or_default();
        assert!(fs::read(job.path("log")).unwrap() == before, "the old leg changed a file");
        said.contains("the job directory is not at").then_some(())
    });
    shell(&job, "rm -r job && mv renamed job");
    job.wake_everything();
    assert!(fs::read(job.path("log")).unwrap() == before, "the old leg changed a file");
}

/// The old leg is paused for `meanwhile`, and for a resume of `resumed`.
fn assert_is_fenced(meanwhile: &str, resumed: &str) {
    let mut job = Job::run("-n 1 --failure-timeout 10m", &Program::new("counting.c", ""));
    job.wait_for_line("100").stop_with_archive();
    shell(&job, "mkdir backup && cp -a job log backup");
    resume_and_pause(&mut job);
    shell(&job, meanwhile);
    let (code, stderr) = job.command(&format!("resume {resumed} --no-start --store elsewhere"));
    assert_eq!(code, 0, "{stderr}");
    let before = fs::read(job.path("log")).unwrap();
    job.let_everything_go_on();
    std::thread::sleep(Duration::from_secs(5));
    assert!(fs::read(job.path("log")).unwrap() == before, "the old leg changed a file");
}

#[test]
fn a_paused_job_changes_no_file_after_all_that_was_in_its_directory_has_been_moved() {
    assert_is_fenced("mkdir -m 700 moved && mv job/* moved", "moved");
}

#[test]
fn a_paused_job_changes_no_file_after_it_has_been_put_back_from_a_backup() {
    assert_is_fenced("rm -r job && mv backup/job . && cat backup/log >log", "job");
}

#[test]
fn a_paused_job_changes_no_file_after_only_the_files_of_its_directory_have_been_moved() {
    assert_is_fenced("cp -al job moved && find job ! -type d -delete", "moved");
}

#[test]
fn a_copy_is_refused_while_the_original_has_its_key_and_so_grants_leases() {
    let mut job = Job::run("-n 1 --failure-timeout 10m", &Program::new("counting.c", ""));
    job.wait_for_line("100").stop_with_archive();
    resume_and_pause(&mut job);
    shell(&job, "cp -al job moved && rm job/legs/1/job.json");
    job.assert_refuses("resume moved --no-start", "would write to that job's files");
}

#[test]
fn a_paused_job_changes_no_file_after_a_backup_has_been_put_back_in_place() {
    let commands = "find job -mindepth 1 -maxdepth 1 ! -name legs -exec rm -r {} + && rm -r job/legs/* && \
                    cp -a backup/job/. job && cat backup/log >log && sleep 3";
    assert_is_fenced(commands, "job");
}

#[test]
fn a_job_goes_on_when_its_directory_is_back_and_needs_only_its_key_there() {
    let mut job = Job::run("-n 1", &Program::new("counting.c", ""));
    job.wait_for_line("100").stop_with_archive();
    shell(job.resume("").wait_for_growth("log"), "mv job renamed");
    job.wait("it to stand still", |job| {
        let said = fs::read_to_string(job.path("renamed/logs/m0.log")).unwrap_or_default();
        said.contains("the job directory is not at").then_some(())
    });
    shell(&job, "mv renamed/legs/1/job.json . && mv renamed job");
    let until = Instant::now() + Duration::from_secs(4);
    while Instant::now() < until {
        job.wait_for_growth("log");
    }
    shell(&job, "mv job.json job/legs/1");
    job.cut_all_power();
}

#[test]
fn an_archive_that_cannot_be_looked_at_is_not_passed_over() {
    let mut job = orphans(ARCHIVED);
    job.wait_for_archive();
    job.stop_with_archive();
    let (archives, away) = (job.archives(), job.path("away"));
    assert_eq!(archives.len(), 2);
    for index in archives.iter().rev().map(|archive| archive.join("index")) {
        fs::rename(&index, &away).unwrap();
        std::os::unix::fs::symlink("index", &index).unwrap();
        job.assert_refuses("resume job --no-start", "cannot read the archive");
        fs::rename(&away, &index).unwrap();
    }
    // The job is known to have had archives, so a batch script must not run it again from its start.
    fs::rename(job.path("job/archives"), &away).unwrap();
    job.assert_refuses("resume job --check", "damaged or gone");
    fs::rename(&away, job.path("job/archives")).unwrap();
    job.resume("");
    end_orphans(job);
}

#[test]
fn a_job_that_was_moved_aside_is_resumed_without_harm_to_the_job_that_has_its_name() {
    let mut job = orphans("-n 2 --machines 3 -k 2");
    job.stop_with_archive();
    // As if it had been started with no `--store`.
    let description = fs::read_to_string(job.path("job/job.json")).unwrap();
    let description =
        String::from_iter(description.lines().filter(|line| !line.starts_with("  \"checksum\"")));
    let description = description.replace("\"has_own_store\": false", "\"has_own_store\": true");
    fs::write(job.path("job/job.json"), description.replace("/store\",", "/job/store\",")).unwrap();
    fs::rename(job.path("job"), job.path("earlier")).unwrap();
    fs::create_dir_all(job.path("job/store/m0")).unwrap();
    assert_eq!(job.command("resume earlier --no-start").0, 0);
    assert!(job.path("job/store/m0").exists());
}

#[test]
fn an_archive_that_is_damaged_while_the_job_runs_is_replaced() {
    let mut job = orphans("-n 3 --machines 3 -k 2 --archive-every 20s");
    job.stop_with_archive();
    job.resume("").wait_for_progress();
    let origin = job.status().archive.unwrap().archive;
    flip_a_bit(&job.archives()[0].join("1"));
    job.wait_for_warning(&format!("archive {origin} is damaged"));
    job.wait_until("another archive", |status| status.archive.is_some_and(|it| it.archive > origin));
    job.wait("the damaged one to go", |job| {
        job.archives().iter().all(|it| !it.join("damaged").exists()).then_some(())
    });
    end_orphans(job);
}

#[test]
fn damage_that_only_a_machine_finds_halts_the_job_and_the_next_resume_goes_further_back() {
    let mut job = orphans("-n 3 --machines 3 -k 2 --archive-every 500ms");
    job.wait_for_archive();
    job.stop_with_archive();
    assert_eq!(job.command("resume job --no-start").0, 0);
    flip_a_bit(&job.archives()[1].join("1"));
    let [_, stderr] = job.start_nodes(3).attach().end_leg(70);
    assert!(stderr.contains("is damaged") && stderr.ends_with("regrow resume job\n"), "{stderr}");
    job.resume("");
    end_orphans(job);
}

#[test]
fn a_job_that_cannot_be_archived_says_why_and_goes_on() {
    let mut job = orphans("-n 2 --machines 3 -k 2");
    assert_eq!(job.command("resume elsewhere --check").0, 1);
    fs::write(job.path("job/archives"), "in the way").unwrap();
    job.assert_refuses("stop job", "cannot write in");
    fs::remove_file(job.path("job/archives")).unwrap();
    job.stop_with_archive();
    job.resume("");
    let outcome = end_orphans(job);
    assert!(outcome.regrow("events job").contains("the job cannot stop, and goes on"));
}

#[test]
fn a_job_directory_that_is_only_a_copy_is_not_taken_for_an_archive() {
    let mut job = Job::init("-n 3 --machines 3 -k 2", &Program::new("orphans.c", "0"));
    job.start_node_from_copy("m2").start_nodes(2).attach().status();
    job.assert_refuses("stop job", "all machines share");
    assert!(job.archives().is_empty());
    end_orphans(job);
}

#[test]
fn resume_refuses_a_program_that_is_lost_a_rival_and_a_finished_job() {
    let directory = tempfile::tempdir().unwrap();
    let (original, path) = (Program::new("orphans.c", "0"), directory.path().join("orphans"));
    regrow_tests::succeed(std::process::Command::new("cp").args([&original.path, &path]));
    let mut job = Job::run("-n 2", &Program { path: path.clone(), ..original });
    job.status();
    job.stop_with_archive();

    // Without the job's copy, and with the original changed, the build is lost.
    let mut find = std::process::Command::new("find");
    let copy = regrow_tests::succeed(find.arg(job.path("job/code")).args(["-name", "orphans"]));
    fs::remove_file(copy.trim()).unwrap();
    flip_a_bit(&path);
    job.assert_refuses("resume job", "has changed").assert_refuses("resume job -n 3", "cannot change");
    flip_a_bit(&path);
    // Archives that cannot be listed are not taken for none, which would have a batch script start afresh.
    let (archives, away) = (job.path("job/archives"), job.path("away"));
    fs::rename(&archives, &away).unwrap();
    std::os::unix::fs::symlink("archives", &archives).unwrap();
    job.assert_refuses("resume job --check", "cannot read the archives");
    let told = job.command("stop job");
    assert!(format!("{told:?}").contains("archives cannot be read"), "{told:?}");
    fs::remove_file(&archives).unwrap();
    fs::rename(&away, &archives).unwrap();
    assert_eq!(job.command("resume job --check").0, 0);
    job.resume("").wait_for_warning("going on from");
    assert_eq!(job.command("resume job").0, 2);
    job.wait_for_checkpoints(1).tell("enough").end_leg(0);
    job.assert_refuses("resume job", "has finished").assert_refuses("stop job", "has ended");
    assert_eq!(job.command("resume job --check").0, 3);
}

/// Stops `stragglers.c` and resumes it. Returns the rounds of ranks 0 and 1, each of which was printed once, and whole.
fn stop_and_resume_stragglers(mut job: Job) -> [usize; 2] {
    let wait_for_rounds = |job: &mut Job| {
        let seen = job.stdout().len();
        let has_both = |new: &str| new.contains("round") && new.contains("rank 1");
        job.wait("further rounds", |job| has_both(&job.stdout()[seen..]).then_some(()));
    };
    wait_for_rounds(&mut job);
    let before = job.stop_with_archive();
    wait_for_rounds(job.resume("--machines 1"));
    let printed = before + &job.stop().stdout;

    let lines_of = |start: &str| Vec::from_iter(printed.lines().filter(|line| line.starts_with(start)));
    let counts = [0, 1, 2].map(|rank| {
        let start = format!("count of rank {rank}: ");
        let [line] = lines_of(&start)[..] else { panic!("rank {rank} did not end once:\n{printed}") };
        line[start.len()..].parse().unwrap()
    });
    assert_eq!(
        lines_of("round"),
        Vec::from_iter((0..counts[0]).map(|round| format!("round {round} is whole")))
    );
    assert_eq!(
        lines_of("rank 1"),
        Vec::from_iter((0..counts[1]).map(|round| format!("rank 1 passed {round}")))
    );
    assert_eq!(lines_of("the last").len(), 1);
    [counts[0], counts[1]]
}

#[test]
fn a_rank_that_has_exited_stays_so_and_an_unfinished_line_is_printed_whole() {
    let mut job = Job::run("-n 3 --machines 3 -k 2", &Program::new("stragglers.c", "exits"));
    job.wait_to_see("the last rank to exit", |status| {
        status.ranks.get(2).is_some_and(|it| it.exit.is_some())
    });
    stop_and_resume_stragglers(job);
}

#[test]
fn what_a_rank_held_before_it_exited_does_not_refuse_a_stop() {
    let program = Program::new("stragglers.c", "holds");
    let mut job = Job::run("-n 3 --machines 3 -k 2 --checkpoint-every 500ms", &program);
    job.wait_for_warning("no checkpoint can bring back");
    job.tell("go").wait_to_see("the last rank to exit", |status| status.ranks[2].exit.is_some());
    stop_and_resume_stragglers(job);
}

#[test]
fn a_rank_that_waits_in_mpi_finalize_is_stopped_and_resumed_with_the_others() {
    let mut job = Job::run("-n 3 --machines 3 -k 2", &Program::new("stragglers.c", "waits"));
    job.wait_for_line("the last rank has gone");
    let [first, second] = stop_and_resume_stragglers(job);
    assert_eq!(first, second);
}

#[test]
fn a_rank_that_never_reaches_the_cut_holds_the_others_only_for_a_while() {
    let mut job = orphans("-n 3 --machines 3 -k 2 --checkpoint-every 1s --wait-for-machines 1s");
    job.wait_for_checkpoints(1).pause_rank(1).assert_refuses("stop job", "rank 1 has not called MPI");
    job.kill_rank(1).wait_for_recovery();
    end_orphans(job);
}

#[test]
fn a_job_that_could_not_be_brought_back_is_not_stopped() {
    let mut job = Job::run("-n 1", &Program::new("limits.c", "hold").through("pipe.sh"));
    job.wait_for_warning("a pipe to another process").assert_refuses("stop job", "a pipe to another process");
    job.stop();
}

#[test]
fn a_resumed_rank_that_is_placed_on_the_wrong_kind_of_machine_moves_to_the_right_one() {
    let mut job = orphans("-n 5 --machines 5");
    job.wait_for_progress().stop_with_archive();
    job.resume_on_two_kinds(&["m1", "m5", "m6"]).wait_for_progress();
    end_orphans(job);
}

#[test]
fn a_job_is_resumed_under_a_kernel_with_another_vdso() {
    let mut job = orphans("-n 5 --machines 5 --checkpoint-every 500ms");
    let vdso_of = |job: &mut Job| {
        let maps = job.wait_for_progress().process_of(0).read("maps");
        maps.lines().find(|line| line.ends_with("[vdso]")).unwrap().to_owned()
    };
    for alias in ["clock_gettime", "time"] {
        let before = vdso_of(&mut job);
        job.stop_with_archive();
        assert_ne!(vdso_of(job.resume_after_upgrade(alias)), before, "the vdso was taken for the same");
    }
    let count = job.status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 2).kill_rank(0).wait_for_recovery();
    job.tell("enough");
    job.finish();
}
