//! A restored mapping is of the same file as before, and has the same private pages.

use regrow_tests::{Job, Program};
use std::fs;
use std::os::unix::fs::FileExt;

const SMALL: usize = 1 << 20;
const LARGE: usize = 9 << 20;

fn mapping(how: &str, len: usize) -> Job {
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("mappings.c", how));
    fs::write(job.wait_for_line("awaiting go").path("input"), vec![1; len]).unwrap();
    job.tell("go").wait_for_line("awaiting stop");
    job
}

fn checkpoint(job: &mut Job) -> &mut Job {
    let (code, stderr) = job.command("archive job");
    assert_eq!(code, 0, "{stderr}");
    job
}

type Change = fn(&Job);

/// Both take a checkpoint, make the change, and come back from that checkpoint.
const RESTORES: [fn(&mut Job, Change); 2] = [
    |job, change| {
        change(checkpoint(job));
        job.kill_rank(0).wait_for_recovery();
    },
    |job, change| {
        job.stop_with_archive();
        change(job);
        job.resume("").wait_for_recovery();
    },
];

fn overwrite(job: &Job, name: &str, byte: u8) {
    let file = fs::File::options().write(true).open(job.path(name)).unwrap();
    file.write_all_at(&vec![byte; file.metadata().unwrap().len() as usize], 0).unwrap();
}

fn assert_sees(job: Job, bytes: &str, case: impl std::fmt::Debug) {
    let stdout = job.stop().stdout;
    assert!(stdout.ends_with(&format!("sees {bytes}\n")), "{case:?}: {stdout}");
}

#[test]
fn a_restored_mapping_follows_a_file_that_was_moved_aside_and_not_the_copy_at_its_path() {
    let move_aside = |job: &Job| {
        fs::rename(job.path("input"), job.path("aside")).unwrap();
        fs::copy(job.path("aside"), job.path("input")).unwrap();
    };
    for case @ (how, len, seen) in [
        ("shared", SMALL, "2 2"),
        ("shared", LARGE, "2 2"),
        ("split", LARGE, "2 2"),
        ("stored", LARGE, "1 2"),
    ] {
        for restore in RESTORES {
            let mut job = mapping(how, len);
            restore(&mut job, move_aside);
            overwrite(checkpoint(&mut job), "aside", 2);
            overwrite(&job, "input", 3);
            assert_sees(job, seen, case);
        }
    }
}

#[test]
fn a_restore_finds_a_mapped_file_that_has_been_renamed() {
    for (how, restore) in ["stored", "shared"].into_iter().zip(RESTORES) {
        let mut job = mapping(how, LARGE);
        restore(&mut job, |job| fs::rename(job.path("input"), job.path("aside")).unwrap());
        assert_sees(job, "1 1", how);
    }
}

#[test]
fn a_restored_mapping_follows_a_file_that_has_only_another_name_left() {
    for case @ (how, len, seen) in [("shared", LARGE, "2 2"), ("stored", LARGE, "1 2")] {
        let mut job = mapping(how, len);
        fs::hard_link(job.path("input"), job.path("other")).unwrap();
        fs::remove_file(job.path("input")).unwrap();
        RESTORES[0](&mut job, |_| ());
        overwrite(checkpoint(&mut job), "other", 2);
        assert_sees(job, seen, case);
    }
}

fn deleted_and_restored_twice(how: &str, len: usize) -> Job {
    let mut job = mapping(how, len);
    fs::remove_file(job.path("input")).unwrap();
    RESTORES.iter().for_each(|restore| restore(&mut job, |_| ()));
    job
}

#[test]
fn a_restored_mapping_of_a_deleted_file_keeps_its_bytes() {
    for case @ (how, len) in [("dropped", SMALL), ("dropped", LARGE), ("shared", LARGE), ("split", SMALL)] {
        assert_sees(deleted_and_restored_twice(how, len), "1 1", case);
    }
}

#[test]
fn bytes_of_a_deleted_file_that_no_checkpoint_could_see_are_never_made_up() {
    for how in ["covered", "grown"] {
        let mut job = deleted_and_restored_twice(how, SMALL);
        job.tell("stop").wait("the end", |job| job.has_ended().then_some(()));
        let is_right = job.stdout().ends_with("sees 1 1\n");
        assert!(is_right || job.stderr().contains("more of a deleted file"), "{how}: {}", job.stdout());
    }
}

#[test]
#[should_panic(expected = "more of a deleted file")]
fn known_issue_a_restored_rank_can_give_back_its_private_pages_of_a_deleted_file() {
    let mut job = deleted_and_restored_twice("covered", SMALL);
    job.tell("stop");
    assert!(job.finish_or_report().stdout.ends_with("sees 1 1\n"));
}
