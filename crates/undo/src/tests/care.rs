//! What records cost, and what a roll-back does about damage, and about changes that were not the job's.

use super::Change::{Move, *};
use super::*;
use std::io::Write as _;

#[test]
fn an_append_or_a_new_file_needs_one_record_and_a_new_directory_one_for_all_in_it() {
    let (mut world, _) = model(false);
    world.run(&[Append("b", 10), Append("b", 10), Write("b", 3 * BLOCK, 10)]);
    assert_eq!(world.records(1).len(), 1);
    world.run(&[Write("c", 0, 10)]);
    world.run(&[Write("c", 0, 10), Resize("c", 0), Remove("c")]);
    // The first new name in a directory also notes which directory that is, and its time.
    assert_eq!(world.records(1).len(), 4);
    world.run(&[MakeDirectory("e"), Write("e/a", 0, 10), Move("e/a", "e/b")]);
    assert_eq!(world.records(1).len(), 5);
}

#[test]
fn a_directory_gets_back_the_time_at_which_it_was_modified() {
    for changes in [
        &[Write("d/e/b", 0, 10)][..],
        &[Write("d/e/b", 0, 10), Remove("d/e/b")],
        &[Remove("d/e/a"), Remove("d/e")],
        &[Move("a", "d/e/a"), Protect("d/e", 0o700)],
        &[Protect("d/e", 0o700), MakeDirectory("d/e/e")],
        &[Remove("d/e/a"), Move("d", "e"), MakeDirectory("d"), MakeDirectory("d/e"), Write("d/e/a", 0, 10)],
    ] {
        for before_next_cut in 0..=changes.len() {
            let (mut world, _) = model(false);
            let paths = ["", "d", "d/e"].map(|name| world.path(name));
            paths.iter().for_each(|it| File::open(it).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap());
            world.run(&changes[..before_next_cut]);
            world.pass_cut();
            world.run(&changes[before_next_cut..]);
            world.roll_back(1).unwrap();
            assert_eq!(paths.map(|it| it.metadata().unwrap().mtime()), [0; 3], "{changes:?}");
        }
    }
}

#[test]
fn a_file_comes_back_itself_or_as_a_copy_that_says_which_it_was() {
    let (mut world, _) = model(false);
    let ids = |world: &World| ["a", "b", "d"].map(|name| identity::id_of(&world.path(name)));
    let (before, undo) = (ids(&world), world.undo());
    for cut in [2, 3] {
        world.pass_cut();
        world.run(&[Move("a", "c"), Remove("b"), Write("b", 0, 10), Move("d", "e"), MakeDirectory("d")]);
        world.roll_back(cut).unwrap();
    }
    let first = |now| crate::predecessors(undo.directory().as_os_str().as_bytes(), now).last();
    assert_eq!(ids(&world).map(first), [None, Some(before[1]), Some(before[2])]);
    assert_eq!(ids(&world)[0], before[0]);
}

#[test]
fn keeping_changes_nothing_that_a_program_could_see() {
    let (mut world, _) = model(false);
    world.run(&[HardLink("a", "c")]);
    world.pass_cut();
    let paths = ["a", "b", "c", "d", "d/a", "d/e", "d/e/a", ""].map(|name| world.path(name));
    // Only a time of access that is not the latest of the three is brought up to date.
    let times = fs::FileTimes::new().set_accessed(std::time::UNIX_EPOCH);
    paths.iter().for_each(|path| File::open(path).unwrap().set_times(times).unwrap());
    let seen = || paths.each_ref().map(|path| format!("{:?}", rustix::fs::lstat(path).unwrap()));
    let (before, mut recorder) = (seen(), world.recorder());
    recorder.before_removing(at(&paths[0])).unwrap();
    recorder.before_writing_at(at(&paths[1]), 0..10).unwrap();
    recorder.before_moving(at(&paths[6]), at(&paths[1]), crate::Move::Replacing).unwrap();
    recorder.before_moving(at(&paths[3]), at(&world.path("e")), crate::Move::Replacing).unwrap();
    assert_eq!(seen(), before);
}

#[test]
fn a_hard_link_that_the_job_never_used_is_found_in_another_directory() {
    for is_apart in [false, true] {
        let (mut world, _) = model(is_apart);
        world.run(&[HardLink("a", "d/e/b"), Hold("b"), HardLink("b", "d/b"), Remove("b")]);
        let listing = world.pass_cut();
        world.run(&[Append("a", 10), Remove("a"), WriteHeld(0, 10)]);
        world.roll_back(2).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

#[test]
fn no_file_has_a_link_more_than_the_program_gave_it() {
    let (mut world, _) = model(false);
    let links = |world: &World, name| fs::metadata(world.path(name)).unwrap().nlink();
    world.run(&[Move("a", "c"), Remove("b"), Move("d", "e")]);
    assert_eq!(["c", "e/e/a"].map(|name| links(&world, name)), [1; 2]);
    world.roll_back(1).unwrap();
    assert_eq!(["a", "b", "d/e/a"].map(|name| links(&world, name)), [1; 3]);
}

#[test]
fn a_directory_comes_back_whole_though_a_link_to_it_has_taken_its_place() {
    let (mut world, listing) = model(false);
    world.run(&[Move("d", "e"), SoftLink("e", "d")]);
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), listing);
}

#[test]
fn hard_links_in_one_directory_stay_one_file_on_another_file_system() {
    for parting in [Move("a", "e"), Remove("a")] {
        let (mut world, _) = model(true);
        world.run(&[HardLink("a", "c")]);
        let listing = world.pass_cut();
        world.run(&[Append("a", 10), parting, Write("c", 0, 10)]);
        world.roll_back(2).unwrap();
        assert_eq!(world.listing(), listing);
        let [a, c] = ["a", "c"].map(|name| fs::metadata(world.path(name)).unwrap().ino());
        assert_eq!(a, c);
    }
}

#[test]
fn a_rotated_file_that_was_moved_away_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Move("a", "c"), Write("a", 0, 10)]);
    fs::rename(world.path("c"), world.path("saved")).unwrap();
    assert_refused_unless_accepted(&mut world, "/a, which has since been moved or deleted");
    assert!(!world.path("a").exists() && world.path("saved").exists());
}

#[test]
fn what_has_since_been_protected_against_writing_comes_back() {
    let (mut world, listing) = model(false);
    world.run(&[Append("a", 10), Protect("a", 0o400), Move("d/a", "d/b"), Protect("d", 0o500)]);
    world.run(&[MakeDirectory("e"), Move("b", "e/b"), Protect("e", 0o500)]);
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), listing);
}

#[test]
fn keeping_old_bytes_drops_no_lock() {
    let (world, _) = model(false);
    let file = OpenOptions::new().write(true).open(world.path("a")).unwrap();
    rustix::fs::fcntl_lock(&file, rustix::fs::FlockOperation::NonBlockingLockExclusive).unwrap();
    world.write(&mut world.recorder(), Some(&file), 0, 10).unwrap();
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", std::os::fd::AsRawFd::as_raw_fd(&file)));
    assert!(about.unwrap().contains("POSIX"));
}

#[test]
fn what_is_in_the_way_is_set_aside_and_other_files_are_left_alone() {
    let (mut world, _) = model(false);
    world.run(&[MakeDirectory("e"), Append("a", 10)]);
    fs::write(world.path("e/notes"), "mine").unwrap();
    fs::write(world.path("plot"), "mine").unwrap();
    let later = fs::read(world.path("a")).unwrap();
    assert_refused(&mut world, "/e/notes, which is set aside with the job's new directory");
    let report = world.undo().roll_back(1, OnDoubt::GoOn).unwrap();
    assert_eq!(report.doubts.len(), 1);
    let aside = report.set_aside_in.unwrap();
    assert_eq!(fs::read(aside.join("e/notes")).unwrap(), b"mine");
    assert_eq!(fs::read(aside.join("a")).unwrap(), later);
    assert_eq!(fs::read(world.path("plot")).unwrap(), b"mine");
}

fn append_as_another_job(world: &World, name: &str) {
    OpenOptions::new().append(true).open(world.path(name)).unwrap().write_all(b"theirs").unwrap();
}

#[test]
fn what_another_job_has_appended_is_refused_and_then_set_aside_however_long_the_file_is() {
    let (mut world, _) = model(false);
    world.run(&[Resize("a", 20 << 20)]);
    world.pass_cut();
    world.run(&[Append("a", 10), Append("a", 10)]);
    world.pass_cut();
    world.run(&[Append("a", 10)]);
    world.undo().check(2, OnDoubt::Refuse).unwrap();
    append_as_another_job(&world, "a");
    world.run(&[Append("a", 10)]);
    let later = fs::read(world.path("a")).unwrap();
    assert!(world.undo().check(2, OnDoubt::Refuse).unwrap_err().to_string().contains("appended to"));
    let aside = world.undo().roll_back(2, OnDoubt::GoOn).unwrap().set_aside_in.unwrap();
    assert_eq!(fs::read(aside.join("a.from-byte-20971520")).unwrap(), later[20 << 20..]);
}

/// The job's own changes can be taken back, until another job appends to `name`. The job then makes the `later` ones.
fn assert_another_jobs_lines_are_refused(changes: &[Change], name: &str, later: &[Change]) {
    let (mut world, _) = model(false);
    world.run(changes);
    world.undo().check(1, OnDoubt::Refuse).unwrap();
    append_as_another_job(&world, name);
    world.run(later);
    assert_refused(&mut world, "seems to have appended to");
}

#[test]
fn another_jobs_lines_in_a_file_that_this_one_has_made_are_refused() {
    for change in [Append("c", 10), Write("c", 0, 10), Hold("c")] {
        assert_another_jobs_lines_are_refused(&[change], "c", &[]);
    }
    assert_another_jobs_lines_are_refused(&[Remove("a"), Write("a", 0, 10)], "a", &[]);
    assert_another_jobs_lines_are_refused(&[Write("c", 0, 10), Move("c", "a")], "a", &[]);
    assert_another_jobs_lines_are_refused(&[Move("d", "e"), Write("e/new", 0, 10)], "e/new", &[]);
}

#[test]
fn another_jobs_lines_in_a_file_that_this_one_has_changed_in_any_way_are_refused() {
    let changes =
        [Write("a", 100, 10), Write("a", 0, 10), Resize("a", 200), Resize("a", 50), Protect("a", 0o600)];
    changes.into_iter().for_each(|change| assert_another_jobs_lines_are_refused(&[change], "a", &[]));
    for change in [Write("a", 0, 10), Append("a", 10)] {
        assert_another_jobs_lines_are_refused(&[Resize("a", 0), change.clone()], "a", &[]);
        assert_another_jobs_lines_are_refused(
            &[Write("a", 0, 500), Append("a", 500), Resize("a", 0), change],
            "a",
            &[],
        );
    }
}

#[test]
fn another_jobs_line_in_a_file_that_one_process_has_filled_and_another_emptied_is_refused() {
    let processes: [&[&[Change]]; 4] = [
        &[&[Append("a", 500)], &[Resize("a", 0), Append("a", 10)]],
        &[&[Write("a", 100, 500)], &[Resize("a", 0)], &[Write("a", 0, 10)]],
        &[&[Resize("a", 0), Write("a", 0, 500)], &[Resize("a", 0), Write("a", 0, 400)], &[Resize("a", 0)]],
        &[&[Append("a", 500)], &[Resize("a", 50)]],
    ];
    for changes in processes {
        let (mut world, _) = model(false);
        changes.iter().for_each(|changes| world.run(changes));
        world.undo().check(1, OnDoubt::Refuse).unwrap();
        append_as_another_job(&world, "a");
        assert_refused(&mut world, "seems to have appended to");
    }
}

#[test]
fn a_truncation_counts_once_if_several_processes_set_out_to_make_it_and_not_if_none_does() {
    let (mut world, listing) = model(false);
    world.run(&[Append("a", 500)]);
    world.recorder().before_writing_at(at(&world.path("a")), 0..u64::MAX).unwrap();
    world.undo().check(1, OnDoubt::Refuse).unwrap();
    world.run(&[Resize("a", 0), Append("a", 10)]);
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), listing);
}

/// This is how Fortran appends.
#[test]
fn another_jobs_lines_between_writes_at_the_end_of_a_file_are_refused() {
    assert_another_jobs_lines_are_refused(&[Write("a", 100, 10)], "a", &[Write("a", 116, 10)]);
}

#[test]
fn a_file_that_was_about_to_be_emptied_is_taken_for_the_jobs_own() {
    let (mut world, at_cut) = model(false);
    world.recorder().before_writing_at(at(&world.path("a")), 0..u64::MAX).unwrap();
    world.run(&[Append("a", 1)]);
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), at_cut);
}

#[test]
fn a_file_is_the_jobs_own_if_its_directory_was_made_at_the_last_moment() {
    let (mut world, at_cut) = model(false);
    world.recorder().before_creating(at(&world.path("e/own"))).unwrap();
    world.run(&[MakeDirectory("e")]);
    File::create(world.path("e/own")).unwrap();
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), at_cut);
}

#[test]
fn what_a_file_held_when_an_earlier_resume_made_it_again_is_the_jobs_own() {
    for passes_cut in [false, true] {
        let (mut world, at_cut) = model(false);
        world.run(&[Remove("a")]);
        world.roll_back(1).unwrap();
        passes_cut.then(|| world.pass_cut());
        world.run(&[Append("a", 1), Move("a", "c")]);
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), at_cut);
    }
}

#[test]
fn bytes_whose_mark_is_lost_are_refused() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 10)]);
    fs::remove_dir_all(crate::undo_log::UndoLog::new(world.undo().directory(), 1).marks()).unwrap();
    assert_refused(&mut world, "seems to have appended");
}

#[test]
fn a_file_without_a_mark_in_the_jobs_new_directory_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[MakeDirectory("e")]);
    File::create(world.path("e/theirs")).unwrap();
    assert_refused(&mut world, "seems to have made");
}

#[test]
fn output_that_was_moved_away_is_refused_and_not_touched() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 10), Write("c", 0, 10)]);
    fs::rename(world.path("a"), world.path("saved")).unwrap();
    fs::remove_file(world.path("c")).unwrap();
    assert_refused_unless_accepted(&mut world, "/a, which has since been moved or deleted");
    assert_eq!(fs::metadata(world.path("saved")).unwrap().len(), 110);
}

#[test]
fn a_moved_directory_with_only_new_files_is_refused_unless_it_was_for_temporary_ones() {
    let (mut world, _) = model(false);
    world.run(&[Write("d/e/new", 0, 10)]);
    fs::rename(world.path("d/e"), world.path("moved")).unwrap();
    let check = |cwd, temporary| {
        world.undo().working_in(&world.path(cwd), Some(&world.path(temporary))).check(1, OnDoubt::Refuse)
    };
    for (cwd, temporary) in [("d/e", "d/e"), ("d", ""), ("elsewhere", "tmp")] {
        assert!(
            check(cwd, temporary).unwrap_err().to_string().contains("d/e/new, which has since been moved")
        );
    }
    // A rank would find even that one again, for as long as it exists.
    check("d", "d/e").unwrap_err();
    fs::remove_dir_all(world.path("moved")).unwrap();
    check("d", "d/e").unwrap();
    for (cwd, temporary) in [("d/e", "d/e"), ("d", ""), ("elsewhere", "tmp")] {
        check(cwd, temporary).unwrap_err();
    }
}

#[test]
fn another_directory_in_its_place_does_not_hide_that_it_was_moved() {
    let (mut world, _) = model(false);
    world.run(&[Write("d/e/new", 0, 10)]);
    fs::rename(world.path("d"), world.path("moved")).unwrap();
    fs::create_dir_all(world.path("d/e")).unwrap();
    fs::write(world.path("d/e/new"), "another run's").unwrap();
    assert_refused(&mut world, "d/e/new, which has since been moved");

    // One that was deleted and made again is as it was at the cut.
    fs::remove_file(world.path("d/e/new")).unwrap();
    fs::remove_dir_all(world.path("moved")).unwrap();
    world.roll_back(1).unwrap();
}

fn assert_refused(world: &mut World, naming: &str) {
    let before = world.listing();
    let error = world.undo().check(1, OnDoubt::Refuse).unwrap_err().to_string();
    assert_eq!(world.roll_back(1).unwrap_err().to_string(), error);
    assert!(error.contains(naming), "{error}");
    assert_eq!(world.listing(), before);
}

fn assert_refused_unless_accepted(world: &mut World, naming: &str) {
    assert_refused(world, naming);
    let lines = world.undo().roll_back(1, OnDoubt::GoOn).unwrap().lines();
    assert!(lines.last().unwrap().contains(naming), "{lines:?}");
}

#[test]
fn a_change_on_a_machines_own_disk_is_refused_unless_it_leaves_nothing() {
    let (mut world, _) = model(true);
    let files = File::open(world.files.path()).unwrap();
    let is_apart = files.metadata().unwrap().dev() != fs::metadata(world.job.path()).unwrap().dev();
    if !is_apart || !crate::is_on_own_disk(files.as_fd()) {
        return eprintln!("skipped: this computer has no second file system of its own");
    }
    let mut recorder = UndoRecorder::new(world.undo().directory().as_os_str().as_bytes(), 1, true);
    world.make(&mut recorder, &Write("c", 0, 10)).unwrap();
    assert_refused(&mut world, "/c on a machine's own disk");
    for change in [Resize("c", 5), Move("c", "e"), UseAsScratch("e"), Remove("absent")] {
        world.make(&mut recorder, &change).unwrap();
    }
    world.roll_back(1).unwrap();
    world.make(&mut recorder, &Append("a", 10)).unwrap();
    assert_refused_unless_accepted(&mut world, "/a on a machine's own disk");
}

#[test]
fn records_go_to_the_directory_that_was_checked_whatever_takes_its_name() {
    let (mut world, before) = model(false);
    let (job, aside) = (world.job.path().to_owned(), world.job.path().with_extension("aside"));
    let (from, to) = (job.clone(), aside.clone());
    let mut recorder = world.recorder().checking(move |_| {
        fs::rename(&from, &to).and_then(|()| fs::create_dir(&from)).unwrap();
        Ok(())
    });
    world.make(&mut recorder, &Remove("a")).unwrap();
    fs::remove_dir(&job).expect("nothing was put there");
    fs::rename(aside, job).unwrap();
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), before);
}

#[test]
fn a_deleted_file_whose_directory_was_taken_away_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Remove("d/e/a")]);
    fs::remove_dir(world.path("d/e")).unwrap();
    assert_refused_unless_accepted(&mut world, "/d/e/a, which has since been moved or deleted");
}

#[test]
fn damage_to_any_block_of_a_large_deleted_file_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Write("b", 130 * BLOCK, 10)]);
    world.pass_cut();
    world.run(&[Remove("b")]);
    let largest = world.records(2).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    OpenOptions::new().write(true).open(largest).unwrap().write_all_at(b"damage", 100 * BLOCK + 999).unwrap();
    let before = world.listing();
    let error = world.undo().check(2, OnDoubt::GoOn).unwrap_err().to_string();
    assert_eq!(world.roll_back(2).unwrap_err().to_string(), error);
    assert!(error.contains("/b cannot be put back"), "{error}");
    assert_eq!(world.listing(), before);
}

#[test]
fn a_deleted_file_whose_copy_is_lost_is_refused_by_name() {
    let (mut world, _) = model(false);
    world.run(&[Remove("b")]);
    let largest = world.records(1).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::remove_file(largest).unwrap();
    assert_refused(&mut world, "/b cannot be put back");
}

#[test]
fn a_replacement_with_the_same_inode_number_is_refused() {
    let (mut world, _) = model(true);
    world.run(&[Append("a", 10)]);
    if !identity::id_of(&world.path("a")).is_proof() {
        return eprintln!("skipped: this file system has no file handles");
    }
    fs::remove_file(world.path("a")).unwrap();
    fs::write(world.path("a"), [7; 200]).unwrap();
    assert_refused(&mut world, "has since been replaced");
}

#[test]
fn a_file_that_another_has_replaced_or_cut_short_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 10), Append("b", 10)]);
    fs::rename(world.path("b"), world.path("saved")).unwrap();
    fs::copy(world.path("saved"), world.path("b")).unwrap();
    assert_refused(&mut world, "/b was changed by the job after the archive, and has since been replaced");
    fs::rename(world.path("saved"), world.path("b")).unwrap();
    fs::write(world.path("a"), "short").unwrap();
    assert_refused(&mut world, "/a was changed by the job after the archive, and has since been cut short");
}

#[test]
fn any_record_that_is_damaged_or_missing_is_refused() {
    let (mut world, listing) = model(false);
    world.run(&[Write("b", 0, 10), Move("b", "c"), UseAsScratch("a")]);
    for record in world.records(1) {
        let whole = fs::read(&record).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1], &[]] {
            fs::write(&record, damaged).unwrap();
            assert_refused(&mut world, "damaged or missing");
        }
        fs::remove_file(&record).unwrap();
        assert_refused(&mut world, "damaged or missing");
        fs::write(&record, whole).unwrap();
    }
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), listing);
}

#[test]
fn the_loss_of_all_records_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 10)]);
    fs::remove_dir_all(world.undo().directory()).unwrap();
    assert_refused(&mut world, "/undo is missing");
}

#[test]
fn files_go_neither_forward_nor_beyond_what_is_kept() {
    let (mut world, _) = model(false);
    for _ in 0..3 {
        world.run(&[Append("a", 10)]);
        world.pass_cut();
    }
    world.undo().forget_before(2).unwrap();
    assert!(matches!(world.roll_back(1), Err(Error::Forgotten(1))));
    assert!(crashing_after(Some(2), || world.roll_back(2)).is_err());
    assert!(matches!(world.roll_back(3), Err(Error::Passed { wanted: 3, reached: 2 })));
}

#[test]
fn what_cannot_be_taken_back_is_refused() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 10)]);
    world.recorder().before_unseen("the job ran busybox".into()).unwrap();
    assert_refused_unless_accepted(&mut world, "the job ran busybox");
}

#[test]
fn what_every_roll_back_has_touched_is_listed_for_machines_that_may_have_cached_it() {
    let (mut world, _) = model(false);
    for (cut, change) in [(2, Move("a", "c")), (3, Write("b", 0, 10))] {
        world.pass_cut();
        world.run(&[change]);
        world.roll_back(cut).unwrap();
    }
    let touched = world.undo().touched().unwrap();
    let is_listed = |name| touched.contains(world.path(name).as_os_str().as_bytes());
    assert_eq!(["a", "b", "c", "d/a"].map(is_listed), [true, true, true, false]);
    world.undo().drop_stale_caches().unwrap();
}

#[test]
fn what_was_private_is_so_at_every_step_of_being_put_back() {
    for steps in 0.. {
        let (mut world, _) = model(false);
        world.run(&[Protect("a", 0o600), Protect("b", 0o600), Protect("d/e", 0o700)]);
        let listing = world.pass_cut();
        world.run(&[Resize("a", 0), Protect("a", 0o644), Remove("b"), Remove("d/e/a"), Remove("d/e")]);
        let is_done = crashing_after(Some(steps), || world.roll_back(2)).is_ok();
        for found in ["a", "b", "d/e"].iter().flat_map(|name| fs::metadata(world.path(name))) {
            assert!(found.mode() & 0o077 == 0 || found.is_file() && found.len() == 0, "after {steps} steps");
        }
        if is_done {
            return assert_eq!(world.listing(), listing);
        }
    }
}

#[test]
fn a_directory_in_which_a_file_was_made_gets_its_time_back() {
    let mut world = World::new(false);
    fs::create_dir(world.path("d")).unwrap();
    let long_ago = std::time::UNIX_EPOCH + std::time::Duration::from_secs(1_000_000_000);
    File::open(world.path("d")).unwrap().set_modified(long_ago).unwrap();
    world.pass_cut();
    world.run(&[Write("d/new", 0, 10)]);
    world.roll_back(1).unwrap();
    let time = fs::metadata(world.path("d")).unwrap().modified().unwrap();
    assert!(time == long_ago, "the directory has another time");
}

#[test]
fn one_in_which_somebody_else_has_made_a_file_does_not() {
    let (mut world, _) = model(false);
    File::open(world.path("d")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    world.run(&[Write("d/new", 0, 10)]);
    fs::write(world.path("d/input"), "more").unwrap();
    world.roll_back(1).unwrap();
    assert_ne!(world.path("d").metadata().unwrap().mtime(), 0);
}

#[test]
fn a_directory_in_which_somebody_else_has_replaced_a_file_does_not_get_its_time_back() {
    let mut world = World::new(false);
    fs::create_dir(world.path("d")).unwrap();
    fs::write(world.path("d/input"), "old").unwrap();
    File::open(world.path("d")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    world.pass_cut();
    world.run(&[Write("d/new", 0, 10)]);
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::write(world.path("d/draft"), "new").unwrap();
    fs::rename(world.path("d/draft"), world.path("d/input")).unwrap();
    world.roll_back(1).unwrap();
    assert_ne!(world.path("d").metadata().unwrap().mtime(), 0);
}

#[test]
fn files_keep_their_order_by_the_time_of_change() {
    let mut world = World::new(false);
    for name in ["older", "newer"] {
        fs::write(world.path(name), name).unwrap();
        // The times of files move in ticks of up to 10 ms.
        std::thread::sleep(std::time::Duration::from_millis(30));
    }
    world.pass_cut();
    world.run(&[Remove("older")]);
    world.roll_back(1).unwrap();
    let [older, newer] = ["older", "newer"].map(|name| world.time_of_change(&world.path(name)));
    assert!(older < newer, "the older file has become the newer");
}

/// The loser of a race to rename a file is in the same position.
#[test]
fn a_new_file_that_had_lost_its_name_and_is_gone_leaves_no_doubt() {
    let (mut world, _) = model(false);
    world.run(&[Hold("new"), HardLink("new", "other"), Remove("new")]);
    // Another process does not remember that the file is new.
    world.run(&[WriteHeld(0, 10), Remove("other")]);
    world.roll_back(1).unwrap();
}

#[test]
fn a_symbolic_link_that_gains_or_loses_a_hard_link_gets_its_time_of_change_back() {
    for change in [HardLink("c", "f"), Remove("e"), Move("e", "f"), Move("a", "e")] {
        let (mut world, _) = model(false);
        world.run(&[SoftLink("a", "c"), HardLink("c", "e")]);
        let listing = world.pass_cut();
        std::thread::sleep(std::time::Duration::from_millis(20));
        world.run(&[change]);
        world.roll_back(2).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

#[test]
fn cuts_without_an_archive_are_thinned_out_and_the_files_still_go_back() {
    let (mut world, _) = model(false);
    let before = world.listing();
    for _ in 0..6 {
        world.run(&[Write("c", 0, 100), Move("c", "a"), Write("b", 0, 10)]);
        if world.cut == 3 {
            world.run(&[Remove("d/e/a")]);
        }
        world.pass_cut();
        world.undo().thin_out(Some(1)).unwrap();
    }
    let copies = |cut| {
        let undo_log = world.undo().undo_log(cut);
        let records =
            undo_log.keys().unwrap().into_iter().map(|key| undo_log.open(key).unwrap().unwrap().record);
        records
            .filter(|it| matches!(it, crate::record::Record::Whole(_) | crate::record::Record::Block(..)))
            .count()
    };
    assert_eq!([1, 2, 3, 4, 5].map(copies), [2, 0, 1, 0, 2]);
    world.roll_back(1).unwrap();
    assert_eq!(world.listing(), before);
}
