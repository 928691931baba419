//! A job that runs on after its archive, loses all power and is resumed ends with the files of an undisturbed one.

use regrow_tests::{Cluster, Job, Outcome, Program, succeed};
use std::fs;
use std::io::Write;
use std::process::Command;

const ONE: &str = "-n 1 --machines 5";
const FOUR: &str = "-n 4 --machines 5";
const ARCHIVING: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 1s --archive-every 2s";
const RESUMED: &str = "going on from the archive";
const REFERENCE: &str = "-n 6 --protection off";

fn rotation() -> Program {
    Program::new("rotation.c", "").through("tally.sh")
}

/// Its only archive is from before it changed anything, and one of its ranks has ended since.
fn rotated(mut job: Job) -> Job {
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_file("out/ended");
    job
}

fn assert_rotation_is_right(outcome: &Outcome) {
    let mut reference = Job::run("-n 4 --protection off", &rotation());
    reference.tell("go");
    outcome.assert_same_files_under_out_as(&reference.stop());
}

#[test]
fn every_kind_of_change_by_a_rank_a_child_or_a_script_is_taken_back() {
    let mut job = rotated(Job::run(FOUR, &rotation()));
    job.cut_all_power().resume("").wait_for_warning(RESUMED).wait_for_file("out/ended");
    job.cut_all_power().resume_after_reboot();
    let outcome = job.stop();
    assert!(outcome.stderr.contains("put back as at the archive: out/0/"), "{}", outcome.stderr);
    assert!(!outcome.stderr.contains("after the archive the job"), "{}", outcome.stderr);
    assert_rotation_is_right(&outcome);
    assert!(!outcome.file("job/undo/1").exists(), "a finished job keeps what it has deleted");
    assert!(
        ["touched", "remade", "changed"]
            .iter()
            .all(|name| !outcome.file(&format!("job/undo/{name}")).exists())
    );
}

#[test]
fn every_kind_of_change_is_taken_back_on_another_file_system_than_the_job_directorys() {
    let apart = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut job = Job::init(FOUR, &rotation());
    std::os::unix::fs::symlink(apart.path(), job.path("out")).unwrap();
    job.start_nodes(5).attach();
    let mut job = rotated(job);
    job.cut_all_power().resume("");
    assert_rotation_is_right(&job.stop());
}

#[test]
fn no_daemon_starts_in_a_leg_whose_resume_did_not_put_the_files_back() {
    let mut job = rotated(Job::run(FOUR, &rotation()));
    // This fails the roll-back, after the leg has begun.
    fs::write(job.cut_all_power().path("job/set-aside"), "in the way").unwrap();
    job.assert_refuses("resume job --no-start --wait-for-machines 1s", "set aside");
    job.assert_refuses("node job --name m0", "has not yet put the program's files back");
    fs::remove_file(job.path("job/set-aside")).unwrap();
    job.resume("--wait-for-machines 5m");
    assert_rotation_is_right(&job.stop());
}

#[test]
fn files_and_directories_that_are_put_back_have_the_times_that_they_had() {
    let mut job = Job::run("-n 1", &Program::new("newest_file.c", ""));
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.resume("").wait_for_line("changed").cut_all_power();
    job.resume("").wait_for_line("changed");
    job.stop().assert_passed();
}

#[test]
fn a_job_is_resumed_after_its_ranks_have_raced_to_rename_new_files() {
    let mut job = Job::run(FOUR, &Program::new("claimed_tasks.c", ""));
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_line("all claimed").cut_all_power();
    job.resume("").wait_for_line("all claimed");
    job.stop().assert_passed();
}

#[test]
fn a_listing_that_an_archive_has_cut_gives_each_file_that_is_put_back_once() {
    list_across_resumes("reads");
}

#[test]
fn a_cut_listing_that_goes_back_to_a_place_that_it_had_noted_gives_each_file_once() {
    list_across_resumes("seeks");
}

fn list_across_resumes(how: &str) {
    // Here, as on XFS, a file that is made again gets another place in its directory.
    let queue = tempfile::tempdir_in("/dev/shm").unwrap();
    (0..400).for_each(|task| fs::write(queue.path().join(format!("{task:0200}")), "").unwrap());
    let mut job = Job::run("-n 1", &Program::new("listing.c", "400"));
    std::os::unix::fs::symlink(queue.path(), job.path("queue")).unwrap();
    job.tell(how).tell("filled").wait_for_line("begun").stop_with_archive();
    job.resume("").tell("go").wait_for_line("emptied").cut_all_power();
    job.resume("").wait_for_line("emptied");
    job.stop().assert_passed();
}

#[test]
fn a_directory_that_is_removed_during_its_listing_is_not_listed_on_from_memory() {
    Job::run("-n 1", &Program::new("removed_directory.c", "")).finish().assert_passed();
}

#[test]
fn a_file_that_somebody_has_replaced_is_refused_and_a_program_that_cannot_be_watched_is_too() {
    let mut job = rotated(Job::run(FOUR, &rotation()));
    let (finished, saved) = (job.path("out/2/finished"), job.cut_all_power().path("saved"));
    fs::rename(&finished, &saved).unwrap();
    fs::write(&finished, "mine").unwrap();
    job.assert_refuses("resume job", "out/2/finished was changed by the job");
    assert_eq!(fs::read(&finished).unwrap(), b"mine");

    fs::rename(job.path("out/ended"), job.path("ended")).unwrap();
    fs::rename(&saved, &finished).unwrap();
    job.tell("unseen").resume("").wait_for_warning(RESUMED).wait_for_file("out/ended");
    let unseen = "/true, whose changes to files cannot be seen";
    job.cut_all_power().assert_refuses("resume job --check", unseen).assert_refuses("resume job", unseen);
    assert!(job.path("out/ended").exists(), "a refusal has taken something back");
    job.resume("--accept-wrong-files").wait_for_warning(unseen);
    assert_rotation_is_right(&job.stop_with_doubt("/true, which cannot be watched"));
}

#[test]
fn what_stdio_writes_survives_kills_power_cuts_and_damage_to_the_newest_archive() {
    let mut job = Job::run(ARCHIVING, &Program::new("files.c", "0"));
    for seed in 0..2 {
        job.wait_for_archive();
        job.kill_at_random(2, seed).wait_for_growth("out/0/appended").cut_all_power();
        if let [_, .., newest] = &job.archives()[..] {
            fs::write(newest.join("0"), "damaged").unwrap();
        }
        job.resume("").wait_for_warning(RESUMED);
    }
    let outcome = job.stop();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_under_out_as(&Job::run(REFERENCE, &program).finish());
}

#[test]
fn netcdf_data_is_identical_after_power_cuts() {
    let coast = |length: &str| Program::coast(&format!("--cells 64 --history out {length}"));
    let mut job = Job::run(ARCHIVING, &coast("--until stop"));
    for _ in 0..2 {
        job.wait_for_file("out/restart.nc").wait_for_archive();
        job.cut_all_power().resume("").wait_for_warning(RESUMED);
    }
    let outcome = job.stop();
    let tides = outcome.regrow("attach job").lines().filter(|line| line.starts_with("hour")).count() / 12;
    let reference = Job::run("-n 1 --protection off", &coast(&format!("--tides {tides}")));
    outcome.assert_same_files_under_out_as(&reference.finish());
}

#[test]
fn nothing_that_a_rank_or_its_child_can_see_shows_that_there_is_an_archive() {
    let seen = |has_archive: bool| {
        let mut job = Job::run(ONE, &Program::new("unnoticed.c", ""));
        job.wait_for_line("ready");
        if has_archive {
            job.stop_with_archive();
            job.resume("");
        }
        job.tell("go");
        Vec::from_iter(job.finish().stdout.lines().filter(|line| line.starts_with("seen")).map(String::from))
    };
    let without = seen(false);
    assert_eq!(without.len(), 6);
    assert_eq!(seen(true), without);
}

/// Everything under `out`, with all that a resume is to put back besides contents.
fn described(job: &Job) -> Vec<String> {
    let format = ["-type", "d", "-printf", "%p %m %U\\n", "-o", "-printf", "%p %m %U %n %T@\\n"];
    let found = succeed(Command::new("find").arg(job.path("out")).args(format));
    let describe = |line: &str| {
        let path = line.split(' ').next().unwrap();
        let has = |name| rustix::fs::getxattr(path, name, &mut [0; 8]).is_ok();
        format!("{line} {:?}", ["user.old", "user.new"].map(has))
    };
    let mut lines = Vec::from_iter(found.lines().map(describe));
    lines.sort();
    lines
}

#[test]
fn unusual_calls_by_a_rank_or_a_child_are_taken_back() {
    let seeds = std::env::var("UNDO_SEEDS").map_or(1, |count| count.parse().unwrap());
    for arguments in (1..=seeds).flat_map(|seed| ["rank", "child"].map(|who| format!("{seed} {who}"))) {
        let mut job = Job::run(ONE, &Program::new("unusual_calls.c", &arguments));
        job.wait_for_line("ready").stop_with_archive();
        let (before, files) = (described(&job), job.files());
        for _ in 0..2 {
            job.tell("go").resume("").wait_for_line("changed").cut_all_power();
            fs::remove_file(job.path("go")).unwrap();
            job.resume("").wait_for_warning(RESUMED);
            assert_eq!(described(&job), before, "with {arguments}");
            assert!(job.files() == files, "with {arguments}, a file holds other bytes");
            job.cut_all_power();
        }
    }
}

/// Has `errands.c` run its script with this number.
pub fn give_errand(job: &Job, number: u32, script: &str) {
    fs::write(job.path("draft"), script).unwrap();
    fs::rename(job.path("draft"), job.path(&format!("errand.{number}"))).unwrap();
}

#[test]
fn work_that_was_left_running_after_an_archive_is_taken_back_and_work_done_elsewhere_is_refused() {
    let mut job = Job::run(ONE, &Program::new("errands.c", ""));
    job.wait_until("the rank", |status| status.state == "running");
    job.stop_with_archive();
    job.resume("").status();
    give_errand(&job, 0, "while true; do echo more >>log; sleep 0.05; done >/dev/null 2>&1 &");
    job.wait_for_line("done 0");
    give_errand(&job, 1, "cp /bin/true ssh; ./ssh; touch sent; sleep 1000");
    job.wait_for_file("sent").wait_for_growth("log").wait_for_growth("log").cut_all_power();
    job.assert_refuses("resume job", "the job ran ./ssh, whose changes to files cannot be seen");
    // The archive is from before that work began, so all of it is taken back.
    assert!(!job.command("resume job").1.contains("background"));
    assert_eq!(job.command("resume job --accept-wrong-files --no-start").0, 0);
    assert!(!job.path("log").exists());
}

#[test]
fn a_file_server_that_is_away_is_waited_for_and_a_halt_says_what_to_mend() {
    if fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: /dev/fuse cannot be opened");
    }
    let mut cluster = Cluster::run(&format!("{ONE} --archive-every 1s"), &Program::new("errands.c", ""));
    cluster.wait_for_archive();
    // A FUSE file system without a server fails as that of GlusterFS does in an outage.
    let outage = "mount -n -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 away job/undo 3<>/dev/fuse";
    give_errand(&cluster, 0, &format!("touch victim; exec {outage}"));
    let pid = cluster.wait_for_warning("cannot reach the file server").status().ranks[0].pid.unwrap();
    assert!(cluster.path("victim").exists());
    cluster.shell(&format!("nsenter --mount --target {pid} umount -n -l $PWD/job/undo"));
    assert!(!cluster.wait_for_line("done 0").path("victim").exists());

    give_errand(&cluster, 1, "mount -n --bind -o ro job/undo job/undo; touch more");
    let report = cluster.finish_with(70).stderr;
    assert!(report.contains("Make it writable, and resume"), "{report}");
}

#[test]
fn one_error_from_a_file_server_does_not_hide_a_change_from_the_archive() {
    for how in ["truncate", "replace", "update"] {
        let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("one_error.c", how));
        fs::write(job.path("count"), "old count").unwrap();
        job.status();
        job.stop_with_archive();
        job.resume("").tell("go").wait_for_file("ready").cut_all_power();
        job.regrow("resume job --no-start");
        assert_eq!(fs::read_to_string(job.path("count")).unwrap(), "old count", "{how}");
    }
}

#[test]
fn a_job_can_be_stopped_as_mpi_deletes_a_file_that_it_has_closed() {
    stop_after_a_deletion("data");
}

#[test]
fn a_job_can_be_stopped_as_mpi_deletes_the_file_of_a_shared_pointer() {
    stop_after_a_deletion("pointer");
}

fn stop_after_a_deletion(which: &str) {
    let mut job = Job::run(FOUR, &Program::new("deleted_on_close.c", which));
    job.wait_for_line("deleted").stop_with_archive();
    job.resume("").wait_for_line("deleted").cut_all_power();
    job.resume("").wait_for_line("deleted");
    job.stop().assert_passed();
}

#[test]
fn a_resume_refuses_to_take_away_what_another_job_has_added() {
    let mut job = Job::run("-n 1", &Program::new("after_archive.c", "share"));
    fs::write(job.path("data"), "old\n").unwrap();
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.resume("").wait_for_line("changed").cut_all_power();
    let own = fs::read_to_string(job.path("data")).unwrap();
    assert_eq!(own, "old\nrank\nrank\nchild\nchild\n");
    let modified = fs::metadata(job.path("data")).unwrap().modified().unwrap();
    fs::write(job.path("data"), format!("{own}B\n")).unwrap();
    job.assert_refuses("resume job --check", "seems to have appended to");
    fs::write(job.path("data"), own).unwrap();
    job.assert_refuses("resume job --check", "seems to have edited");
    fs::File::open(job.path("data")).unwrap().set_modified(modified).unwrap();
    fs::write(job.path("results/B"), "B\n").unwrap();
    job.assert_refuses("resume job --no-start", "results/B, which is set aside");
    fs::remove_file(job.path("results/B")).unwrap();
    job.regrow("resume job --no-start");
    assert_eq!(fs::read_to_string(job.path("data")).unwrap(), "old\n");
}

fn cut_after_command(command: &str) -> Job {
    let mut job = Job::run("-n 1", &Program::new("after_archive.c", "command"));
    fs::write(job.path("data"), "old\n").unwrap();
    fs::write(job.path("command"), command).unwrap();
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job
}

#[test]
fn what_the_dynamic_loader_has_appended_for_a_child_is_the_jobs_own() {
    let job = cut_after_command("echo own >>data; LD_PRELOAD=$LD_PRELOAD:/missing.so /bin/true 2>>data");
    assert!(fs::read_to_string(job.path("data")).unwrap().contains("missing.so"));
    job.regrow("resume job --no-start");
    assert_eq!(fs::read_to_string(job.path("data")).unwrap(), "old\n");
}

#[test]
fn a_complaint_of_the_loaders_that_no_record_covers_is_refused() {
    let starts = "LD_PRELOAD=$LD_PRELOAD:/missing.so /bin/true 2>>data";
    let fails = "mkdir bad; echo >bad/libc.so.6; LD_LIBRARY_PATH=bad /bin/true 2>>data; true";
    for command in [starts, fails, &format!("{starts}; echo own >>data")] {
        let mut job = cut_after_command(command);
        assert!(fs::read_to_string(job.path("data")).unwrap().contains(".so"));
        job.assert_refuses("resume job --no-start", "the dynamic loader may have written to");
    }
}

#[test]
fn another_jobs_line_is_refused_whatever_way_a_command_has_written_the_file() {
    let commands = [
        "echo own >>data; LD_PRELOAD=$LD_PRELOAD:/missing.so /bin/true 2>>data",
        "for line in $(seq 1100); do echo $line >>data; done",
        "echo own >data",
        "cp command data",
        "cat command | tee data >/dev/null",
        "sed -i s/old/new/ data",
        "fallocate -l 1000 data",
    ];
    for command in commands {
        let mut job = cut_after_command(command);
        assert_eq!(job.command("resume job --check").0, 0, "{command}");
        let mut data = fs::OpenOptions::new().append(true).open(job.path("data")).unwrap();
        data.write_all(b"B\n").unwrap();
        job.assert_refuses("resume job --no-start", "seems to have appended to");
    }
}

#[test]
fn what_a_wrapper_has_redirected_or_copied_to_a_log_is_taken_back() {
    for (wrapper, log) in [("tee.sh", "log"), ("redirect.sh", "printed")] {
        let mut job = Job::run("-n 2", &Program::new("running_true.c", "").through(wrapper));
        job.wait_for_file(log).wait_for_growth(log).stop_with_archive();
        let length = |job: &Job| job.path(log).metadata().unwrap().len();
        let at_archive = length(&job);
        job.resume("").wait_for_warning(RESUMED).wait_for_growth(log).wait_for_growth(log).cut_all_power();
        job.regrow("resume job --no-start");
        assert_eq!(length(&job), at_archive, "{wrapper}");
    }
}

#[test]
fn a_log_to_which_the_job_has_written_nothing_is_left_to_others() {
    let job = cut_after_command("/bin/true 2>>data");
    fs::write(job.path("data"), "old\nB\n").unwrap();
    job.regrow("resume job --no-start");
    assert_eq!(fs::read_to_string(job.path("data")).unwrap(), "old\nB\n");
}

#[test]
fn another_jobs_line_is_still_noticed_where_the_loader_had_nothing_to_say() {
    let mut job = cut_after_command("/bin/echo own >>data 2>&1");
    fs::write(job.path("data"), "old\nown\nB\n").unwrap();
    job.assert_refuses("resume job --check", "seems to have appended to");
}

#[test]
fn another_jobs_line_is_still_noticed_after_a_command_that_was_not_found() {
    let mut job = cut_after_command("env missing-command >>data 2>&1; echo own >>data");
    let lines = fs::read_to_string(job.path("data")).unwrap();
    fs::write(job.path("data"), lines + "B\n").unwrap();
    job.assert_refuses("resume job --check", "seems to have appended to");
}

#[test]
fn a_log_that_ranks_share_with_the_resume_is_refused_and_loses_no_line_if_that_is_accepted() {
    let job = cut_after_command("echo one >>data; echo two >>data");
    let resume = format!("{}/bin/regrow resume --no-start job", regrow_tests::staged_build().display());
    let line = format!("echo other >>data; ! {resume} 2>>data && {resume} --accept-wrong-files 2>>data");
    crate::copied_jobs::shell(&job, &line);
    let log = fs::read_to_string(job.path("data")).unwrap();
    assert!(log.starts_with("old\none\ntwo\nother\nregrow: ") && log.contains("prints to as well"), "{log}");
}

#[test]
fn a_log_that_ranks_share_with_the_resume_needs_no_refusal_if_it_is_begun_anew() {
    let job = cut_after_command("echo own >>data");
    let resume = format!("{}/bin/regrow resume --no-start job", regrow_tests::staged_build().display());
    crate::copied_jobs::shell(&job, &format!("{resume} >data 2>&1"));
    assert!(fs::read_to_string(job.path("data")).unwrap().starts_with("regrow: going on"));
}

#[test]
fn a_line_that_another_program_appends_during_a_resume_is_not_cut_off() {
    let mut job = cut_after_command("echo own >>data");
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    // The resume stops as it has set its copy aside.
    let strike = "-f -o trace -e trace=copy_file_range -e inject=copy_file_range:signal=STOP:when=1 -P";
    let mut resume = Command::new("strace");
    resume.args(strike.split(' ')).arg(job.path("data")).arg(regrow).args(["resume", "--no-start", "job"]);
    let mut resume = resume.current_dir(job.path("")).spawn().unwrap();
    let stopped = job.wait("the resume to stop", |job| {
        let trace = fs::read_to_string(job.path("trace")).ok()?;
        Some(trace.lines().find(|it| it.contains("stopped by SIGSTOP"))?.split(' ').next()?.to_owned())
    });
    crate::copied_jobs::shell(&job, &format!("echo other >>data; kill -CONT {stopped}"));
    assert_eq!(resume.wait().unwrap().code(), Some(2));
    assert_eq!(fs::read_to_string(job.path("data")).unwrap(), "old\nown\nother\n");
}

/// `after_archive.c` has been stopped before it is told to `go`. Its `data` is 16 MiB of zeroes.
fn stopped(options: &str, way: &str) -> Job {
    let mut job = Job::init(&format!("{options} --machines 5"), &Program::new("after_archive.c", way));
    fs::write(job.path("data"), vec![0; 16 << 20]).unwrap();
    job.start_nodes(5).attach();
    job.wait_for_line("ready").stop_with_archive();
    job
}

fn sum_of_data(job: &Job) -> u64 {
    fs::read(job.path("data")).unwrap().into_iter().map(u64::from).sum()
}

fn assert_stores_are_taken_back(way: &str, last_line: &str) {
    let mut job = stopped("-n 1", way);
    job.resume("").tell("go").wait_for_line(last_line).cut_all_power();
    assert_eq!(sum_of_data(&job), 2);
    job.regrow("resume job --no-start");
    assert_eq!(sum_of_data(&job), 0);
}

#[test]
fn what_is_stored_in_a_mapping_that_has_grown_is_taken_back() {
    assert_stores_are_taken_back("grow", "changed");
}

#[test]
fn a_store_in_a_grown_mapping_is_taken_back_if_that_is_made_writable_only_afterwards() {
    assert_stores_are_taken_back("grow-protected", "changed");
}

#[test]
fn a_store_in_a_mapping_that_a_child_has_grown_is_taken_back() {
    assert_stores_are_taken_back("grow-child", "changed");
    assert_stores_are_taken_back("grow-inherited", "changed");
}

#[test]
fn a_store_in_a_mapping_that_a_script_has_grown_is_taken_back() {
    assert_stores_are_taken_back("script", "grown");
}

#[test]
fn a_program_that_is_started_by_its_descriptor_is_refused_if_it_cannot_be_watched() {
    let mut job = stopped("-n 1", "fexecve");
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.assert_refuses("resume job --check", "/true, whose changes to files cannot be seen");

    let mut job = stopped("-n 1", "fexecve-watched");
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.regrow("resume job --no-start");
}

#[test]
fn an_unwatched_program_that_the_rank_becomes_by_its_descriptor_is_refused() {
    let mut job = stopped("-n 1", "exec");
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.assert_refuses("resume job --check", "/bin/sh, whose changes to files cannot be seen");
}

#[test]
fn a_time_that_futimesat_has_set_is_taken_back() {
    let mut job = stopped("-n 1", "futimesat");
    let time = |job: &Job| job.path("data").metadata().unwrap().modified().unwrap();
    let before = time(&job);
    job.resume("").tell("go").wait_for_line("changed").cut_all_power();
    job.regrow("resume job --no-start");
    assert_eq!(time(&job), before);
}

#[test]
fn a_mapping_can_be_made_writable_after_a_resume() {
    assert_stores_are_taken_back("protect", "changed");
}

#[test]
fn a_job_is_resumed_whose_ranks_write_to_a_large_file_that_another_has_mapped() {
    let mut job = stopped("-n 2", "watch");
    for _ in 0..2 {
        job.resume("").wait_for_warning(RESUMED).stop_with_archive();
    }
    job.resume("").tell("go");
    job.stop().assert_passed();
}

#[test]
fn a_resumed_job_halts_if_somebody_else_has_changed_or_replaced_a_large_mapped_file() {
    for is_replaced in [false, true] {
        let mut job = stopped("-n 1", "input");
        if is_replaced {
            fs::remove_file(job.path("data")).unwrap();
        }
        fs::write(job.path("data"), vec![1; 16 << 20]).unwrap();
        job.resume("");
        job.assert_halts(&["/data has changed or gone since the rank mapped it"]);
    }
}

#[test]
fn a_job_is_resumed_whose_ranks_write_among_the_files_of_the_system() {
    let mut job = stopped("-n 1", "none");
    job.regrow("resume job --no-start");
    // This is the mark that a rank leaves which is resumed sooner, and writes there.
    let leg = fs::read_dir(job.path("job/legs")).unwrap().next().unwrap().unwrap().path();
    fs::create_dir_all(leg.join("claims")).unwrap();
    fs::write(leg.join("claims/system-changed"), "").unwrap();
    job.tell("go").start_nodes(5).attach();
    job.wait_for_line("changed").cut_all_power();
}

fn assert_sees_the_same_time_of_change(way: &str) {
    let mut job = stopped("-n 1", way);
    let [first, second] = [(); 2].map(|()| {
        job.tell("go").resume("--accept-wrong-files").wait_for_line("changed").cut_all_power();
        let printed = fs::read_to_string(job.path("console.out")).unwrap();
        printed.lines().find(|line| line.starts_with("time ")).unwrap().to_owned()
    });
    assert!(first == second, "it sees the time of the resume");
}

/// No call can set that time, so it can only be shown to a program whose calls are seen.
#[test]
fn an_unwatched_program_that_may_see_the_time_of_a_resume_leaves_a_doubt() {
    let mut job = stopped("-n 1", "time-unwatched");
    job.tell("go").resume("").wait_for_line("changed");
    job.stop_with_doubt("stat, which cannot be watched");
}

#[test]
fn a_program_that_asks_by_its_own_instruction_sees_the_old_time_of_change() {
    assert_sees_the_same_time_of_change("time-own");
}

#[test]
fn a_file_and_a_directory_that_two_resumes_have_made_again_keep_their_times_of_birth() {
    let births = |job: &Job| {
        succeed(Command::new("stat").args(["-c", "%w", "data", "results"]).current_dir(job.path("")))
    };
    let mut job = stopped("-n 1", "command");
    fs::create_dir(job.path("results")).unwrap();
    fs::write(job.path("command"), "stat -c %w data results; rm -r data results").unwrap();
    let first = births(&job);
    if first.starts_with('-') {
        return eprintln!("skipped: this file system has no times of birth");
    }
    for _ in 0..3 {
        job.tell("go").resume("").wait_for_line("changed").cut_all_power();
        assert_eq!(job.stdout(), format!("{first}changed\n"));
    }
}

#[test]
fn a_resume_from_an_archive_that_was_made_beside_background_work_leaves_a_doubt() {
    let mut job = Job::run(&format!("{ONE} --archive-every 1s"), &Program::new("errands.c", ""));
    give_errand(&job, 0, "while true; do echo more >>log; sleep 0.05; done >/dev/null 2>&1 &");
    job.wait_for_warning("a resume will leave a doubt");
    let number = |status: &regrow_tests::Status| status.archive.as_ref().map_or(0, |it| it.archive);
    let before = number(&job.status());
    job.wait_until("a later archive", |status| number(status) > before + 1);
    job.cut_all_power().resume("").status();
    job.stop_with_doubt("was resumed without");
}
