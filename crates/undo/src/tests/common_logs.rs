//! A roll-back never cuts a launcher's log to which others have added, and refuses if it has the job's later lines.

use super::*;
use crate::identity::FileId;

fn append(world: &World, recorder: Option<&mut UndoRecorder>, line: &str) {
    let mut log = OpenOptions::new().append(true).open(world.path("log")).unwrap();
    if let Some(recorder) = recorder {
        recorder.before_appending(log.as_fd(), line.len() as u64).unwrap();
    }
    log.write_all(line.as_bytes()).unwrap();
}

const OLD: &str = "a long line from before the cut\n";

/// The job has added this since the cut.
fn with_common_log(line: &str) -> World {
    let mut world = World::new(false);
    fs::write(world.path("log"), OLD).unwrap();
    let id = FileId::of(File::open(world.path("log")).unwrap().as_fd()).unwrap();
    fs::write(world.job.path().join("common-logs"), crate::frames::frame(&id)).unwrap();
    world.pass_cut();
    append(&world, Some(&mut world.recorder()), line);
    world
}

fn log(world: &World) -> String {
    fs::read_to_string(world.path("log")).unwrap()
}

#[test]
fn a_common_log_with_the_jobs_lines_among_others_is_refused_and_stays_whole_if_that_is_accepted() {
    let mut world = with_common_log("step\n");
    append(&world, None, "tick\n");
    assert!(world.roll_back(1).unwrap_err().to_string().contains("which a launcher prints to as well"));
    world.undo().roll_back(1, OnDoubt::GoOn).unwrap();
    assert_eq!(log(&world), format!("{OLD}step\ntick\n"));
}

#[test]
fn a_common_log_that_only_the_job_or_only_others_have_added_to_needs_no_refusal() {
    for (own, others) in [("step\n", ""), ("", "tick\n")] {
        let mut world = with_common_log(own);
        append(&world, None, others);
        world.roll_back(1).unwrap();
        assert_eq!(log(&world), format!("{OLD}{others}"));
    }
}

#[test]
fn a_common_log_that_has_been_begun_anew_keeps_its_new_lines() {
    let mut world = with_common_log("step\n");
    fs::write(world.path("log"), "new\n").unwrap();
    world.roll_back(1).unwrap();
    assert_eq!(log(&world), "new\n");
}

#[test]
fn a_common_log_that_the_job_has_added_to_since_it_was_begun_anew_is_refused() {
    let mut world = with_common_log("step\n");
    fs::write(world.path("log"), "new\n").unwrap();
    append(&world, Some(&mut world.recorder()), "step\n");
    assert!(matches!(world.roll_back(1), Err(Error::Doubtful(_))));
}
