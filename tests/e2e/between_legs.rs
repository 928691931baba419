//! What a resume does if the job directory, the files or the computer have changed since the last leg.

mod locks;
mod moves;
mod random;
mod stamps;
mod unexplained;

use crate::copied_jobs::shell;
use crate::open_bugs::{ONE, after_errand, crashed_after};
use crate::undoing::give_errand;
use regrow_tests::{Job, Program};
use std::fs;
use std::os::unix::fs::MetadataExt;

const OUTDATED: &str = "older than the program's files";
/// Like a snapshot of the file system, this keeps the file by which a copy is known.
const SNAPSHOT: &str = "cp -a job snapshot && ln -f job/undo/token snapshot/undo/token";

/// Runs one leg with this errand.
fn go_on(job: &mut Job, number: u32, errand: &str) {
    give_errand(job, number, errand);
    job.resume("").wait_for_line(&format!("done {number}")).stop_with_archive();
}

#[test]
fn an_old_job_directory_is_refused_though_the_files_that_have_gone_on_were_not_open() {
    for save in [SNAPSHOT, "cp -a job snapshot"] {
        let mut job = after_errand(ONE, "mkdir out; echo 0 >out/series; touch restart");
        job.stop_with_archive();
        shell(&job, &format!("{save} && cp -a out saved"));
        go_on(&mut job, 1, "echo 1 >>out/series; mv restart restart.old");
        shell(&job, "rm -r job && mv snapshot job");
        job.assert_refuses("resume job --check", OUTDATED).assert_refuses("resume job", "out/series");
        shell(&job, "cp -a saved/series out/series && mv restart.old restart");
        job.resume("").wait_for_line("done 1");
        assert_eq!(job.stop().read("out/series"), "0\n1\n");
    }
}

#[test]
#[should_panic(expected = "notes has changed, and the job has run further")]
fn known_issue_a_backup_that_is_restored_in_place_resumes_though_a_file_beside_it_has_been_edited() {
    let mut job = after_errand(ONE, "echo 0 >series; touch notes");
    job.stop_with_archive();
    shell(&job, &format!("{SNAPSHOT} && cp -a series saved"));
    go_on(&mut job, 1, "echo 1 >>series");
    shell(&job, "rm -r job && mv snapshot job && cp -a saved series && echo edited >>notes");
    job.regrow("resume job --check");
}

#[test]
fn a_job_directory_from_just_after_an_archive_is_refused_once_the_open_outputs_have_gone_on() {
    let mut job = Job::run(ONE, &Program::new("copied.c", "own"));
    job.wait_for_file("out/log0").regrow("archive job");
    job.wait_for_growth("out/log0").cut_all_power();
    shell(&job, "rm -r job/undo/[0-9]* job/tallies");
    job.assert_refuses("resume job --check", OUTDATED);
}

/// `sharers.c` is told these.
fn after_children_have_written_over_a_file(words: &[&str]) -> Job {
    let mut job = Job::run(ONE, &Program::new("sharers.c", ""));
    fs::write(job.path("state"), [0; 200_000]).unwrap();
    job.wait_for_line("ready").regrow("archive job");
    words.iter().for_each(|word| _ = job.tell(word));
    job.wait_for_line("sum 0").cut_all_power();
    job
}

fn assert_state_is_put_back(job: &Job) {
    job.regrow("resume job --no-start");
    assert!(fs::read(job.path("state")).unwrap() == [0; 200_000], "the job's later bytes have stayed");
}

#[test]
fn a_resume_takes_back_what_children_have_written_at_once_through_one_descriptor() {
    assert_state_is_put_back(&after_children_have_written_over_a_file(&["go"]));
}

#[test]
fn a_resume_takes_back_what_a_rank_and_its_children_have_written_at_once_through_one_descriptor() {
    assert_state_is_put_back(&after_children_have_written_over_a_file(&["rank-too", "go"]));
}

#[test]
fn a_resume_refuses_writes_whose_marks_have_been_deleted() {
    let mut job = after_children_have_written_over_a_file(&["go"]);
    shell(&job, "rm job/undo/*/marks/*.run");
    job.assert_refuses("resume job --no-start", "seems to have edited");
    job.regrow("resume job --no-start --accept-wrong-files");
    assert_state_is_put_back(&job);
}

#[test]
fn a_resume_keeps_a_mode_that_the_user_has_given_to_an_output() {
    let mut job = after_errand(ONE, "echo 0 >series; chmod 644 series");
    job.regrow("archive job");
    give_errand(&job, 1, "echo 1 >>series");
    job.wait_for_line("done 1").cut_all_power();
    shell(&job, "chmod 600 series");
    job.regrow("resume job --no-start");
    assert_eq!(fs::metadata(job.path("series")).unwrap().mode() & 0o777, 0o600, "the user's mode");
}

#[test]
fn a_resume_takes_back_the_jobs_mode_or_group_and_keeps_the_users() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root has every group");
    }
    let mut job = after_errand(ONE, "touch one other; chmod 644 one other; chgrp 10 one other");
    job.regrow("archive job");
    give_errand(&job, 1, "chmod 666 one; chgrp 20 other");
    job.wait_for_line("done 1").cut_all_power();
    shell(&job, "chgrp 30 one; chmod 600 other");
    job.regrow("resume job --no-start");
    let access = |name| fs::metadata(job.path(name)).map(|it| (it.mode() & 0o777, it.gid())).unwrap();
    assert_eq!(["one", "other"].map(access), [(0o644, 30), (0o600, 10)]);
}

/// It looks like that of a job which lost its power earlier, so this is one of the assumptions.
#[test]
fn a_job_directory_that_is_put_back_to_after_the_last_archive_of_a_crashed_leg_leaves_later_changes() {
    let mut job = after_errand(ONE, "echo 0 >series");
    job.regrow("archive job");
    give_errand(&job, 1, "echo 1 >>series");
    job.wait_for_line("done 1").cut_all_power();
    shell(&job, "rm -r job/undo/[0-9]* job/tallies");
    job.regrow("resume job --no-start");
    assert_eq!(fs::read_to_string(job.path("series")).unwrap(), "0\n1\n");
}

#[test]
#[should_panic(expected = "--accept-wrong-files")]
fn known_issue_a_large_open_output_may_be_restored_without_the_job_directory() {
    let mut job = Job::init("-n 1 --machines 1", &Program::new("copied.c", "own"));
    shell(&job, "mkdir out && truncate -s 2M out/log0");
    job.start_nodes(1).attach().wait_for_file("out/input").stop_with_archive();
    shell(&job, "cp -a out/log0 backup && mv backup out/log0");
    job.regrow("resume job --check");
}

#[test]
fn a_job_with_no_hosts_misses_on_another_computer_what_it_left_beside_its_directory() {
    let mut job = after_errand(ONE, "echo 0 >series; echo 0 >taken-along");
    job.stop_with_archive();
    shell(&job, "rm series");
    give_errand(&job, 1, "cat taken-along; echo 1 >>series");
    job.resume_on_another_computer("").wait_for_line("done 1");
    job.stop_with_doubt("series");
}

#[test]
fn a_resume_that_was_cut_off_on_another_computer_leaves_a_doubt_until_its_note_is_deleted() {
    for is_switched_off in [false, true] {
        let mut job = crashed_after("true", "echo 1 >>series", |_| ());
        fs::write(job.path("job/legs/1/putting-back-on-n017"), "").unwrap();
        job.resume("").wait_for_line("done 1");
        if is_switched_off {
            fs::remove_file(job.path("job/cut-off-resumes/n017")).unwrap();
            job.stop();
        } else {
            job.stop_with_doubt("a resume on n017");
        }
    }
}

#[test]
fn output_outlives_the_loss_of_one_file() {
    let mut job = after_errand("-n 1 --machines 5", "true");
    job.stop_with_archive();
    fs::remove_file(job.path("job/output.journal")).unwrap();
    job.resume("").status();
    assert_eq!(job.stop_or_report().with_whole_output().stdout, "done 0\n");
}

#[test]
fn a_resumed_job_has_a_tmpdir_though_its_first_cannot_be_made() {
    let node = tempfile::tempdir().unwrap();
    let allocation = node.path().join("allocation");
    fs::create_dir_all(allocation.join("tmp")).unwrap();
    let mut job =
        after_errand(&format!("{ONE} --env TMPDIR={}/tmp", allocation.display()), "test -d $TMPDIR");
    job.stop_with_archive();
    fs::remove_dir_all(&allocation).unwrap();
    fs::write(&allocation, "").unwrap();
    for (number, errand) in [(1, "echo kept >$(mktemp)"), (2, "cat $TMPDIR/* >found; rm $TMPDIR/*")] {
        give_errand(&job, number, errand);
        job.resume_with(|it| it.env("TMPDIR", node.path()));
        job.wait_for_line(&format!("done {number}")).stop_with_archive();
    }
    job.resume("");
    assert_eq!(job.stop().read("found"), "kept\n");
}

fn stopped_with_logs(options: &str, what: &str) -> Job {
    let mut job = Job::run(options, &Program::new("copied.c", what));
    job.wait_for_file("out/log0").wait_for_growth("out/log0").wait_for_growth("out/log0").stop_with_archive();
    job
}

#[test]
fn a_copied_job_takes_no_file_of_the_right_length_and_other_contents() {
    let mut job = stopped_with_logs(ONE, "mapped");
    shell(&job, "mkdir original && mv job out original && cp -a original/* .");
    for name in ["out/input", "out/log0"] {
        shell(&job, &format!("printf 9 1<>{name}"));
        job.assert_refuses("resume job", &format!("{name} does not hold what it did"));
        shell(&job, &format!("cp original/{name} out"));
    }
    job.regrow("resume job --check");
}

#[test]
fn a_job_that_was_copied_out_of_its_working_directory_does_not_go_on_in_another_at_that_path() {
    let job = Job::init("-n 1", &Program::new("errands.c", ""));
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    let (regrow, program) = (regrow.display(), Program::new("errands.c", "").path);
    shell(
        &job,
        &format!(
            "mkdir run && cd run && echo true >errand.0 || exit; {regrow} run --job job -n 1 -- {} >log & \
             until grep -q done log; do kill -0 $! && sleep 0.1 || exit; done; {regrow} stop job; wait; \
             cd .. && cp -a run kept && rm -r run && mkdir run",
            program.display()
        ),
    );
    assert!(job.command("resume kept/job --check").1.contains("has been copied out of"));
    shell(&job, "rmdir run && ln -s kept run");
    job.regrow("resume kept/job --check");
}

#[test]
fn a_backup_that_is_copied_over_a_stopped_job_or_its_output_in_place_is_refused() {
    let mut job = stopped_with_logs(ONE, "own");
    shell(&job, "mkdir backup && cp -a job out backup");
    job.resume("").wait_for_growth("out/log0").stop_with_archive();
    shell(&job, "cp -a backup/out .");
    job.assert_refuses("resume job --check", "out/log0, which is now shorter or older");
    shell(&job, "cp -a backup/job/undo/published job/undo");
    job.assert_refuses("resume job --check", "has been put over the job directory");
}

#[test]
fn a_plain_resume_takes_the_machine_that_has_joined_in_the_place_of_one_that_was_drained() {
    let mut job = Job::run("-n 2 --machines 5", &Program::new("copied.c", "own"));
    job.wait_for_file("out/log0");
    job.start_node("late", &format!("--address {} --rack r9", crate::commands::unused_address()));
    job.wait_to_see("the new machine", |it| it.is_up("late") && it.can_lose == 2);
    job.regrow("drain job m4");
    job.stop_with_archive();
    let status = job.resume("").wait_for_growth("out/log0").wait_to_see("all five", |it| it.can_lose == 2);
    assert!(status.is_up("late") && status.machine("m4").is_none());
    job.stop();
}
