//! A roll-back takes just the job's lines out of a launcher's log, wherever it is killed and whoever appends meanwhile.

use super::*;
use crate::identity::FileId;

fn append(world: &World, recorder: Option<&mut UndoRecorder>, line: &str) {
    let mut log = OpenOptions::new().append(true).open(world.path("log")).unwrap();
    if let Some(recorder) = recorder {
        recorder.before_logging(log.as_fd(), || line.into()).unwrap();
        recorder.before_appending(log.as_fd(), line.len() as u64).unwrap();
    }
    log.write_all(line.as_bytes()).unwrap();
}

/// After each of two cuts the job has added a line, and others have added two. One of those is just like the job's.
fn with_common_log() -> World {
    let mut world = World::new(false);
    fs::write(world.path("log"), "old\n").unwrap();
    let id = FileId::of(File::open(world.path("log")).unwrap().as_fd()).unwrap();
    fs::write(world.job.path().join("common-logs"), crate::frames::frame(&id)).unwrap();
    for _ in 0..2 {
        world.pass_cut();
        append(&world, Some(&mut world.recorder()), "step\n");
        append(&world, None, "step\ntick\n");
    }
    world
}

#[test]
fn a_common_log_loses_only_the_jobs_lines_though_two_roll_backs_are_killed_at_any_step() {
    for (first_cut, later) in [(1, ""), (1, "tick\n"), (2, "step\ntick\n")] {
        for first in 0.. {
            let mut has_finished = false;
            for second in 0.. {
                let mut world = with_common_log();
                has_finished = crashing_after(Some(first), || world.roll_back(first_cut)).is_ok();
                append(&world, None, later);
                let was_killed = crashing_after(Some(second), || world.roll_back(1)).is_err();
                append(&world, None, later);
                world.undo().check(1, OnDoubt::Refuse).unwrap();
                world.roll_back(1).unwrap();
                let log = fs::read_to_string(world.path("log")).unwrap();
                assert_eq!(log, format!("old\nstep\ntick\nstep\ntick\n{later}{later}"), "{first}, {second}");
                if !was_killed {
                    break;
                }
            }
            if has_finished {
                break;
            }
        }
    }
}

#[test]
fn a_common_log_that_is_begun_anew_after_a_roll_back_was_killed_keeps_its_new_lines() {
    let lines = "A NEW LINE\n".repeat(10);
    for steps in 0.. {
        let mut world = with_common_log();
        let has_finished = crashing_after(Some(steps), || world.roll_back(1)).is_ok();
        fs::write(world.path("log"), &lines).unwrap();
        world.roll_back(1).unwrap();
        assert_eq!(fs::read_to_string(world.path("log")).unwrap(), lines, "{steps}");
        if has_finished {
            break;
        }
    }
}
