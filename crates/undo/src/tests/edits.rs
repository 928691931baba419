//! A roll-back refuses what somebody else has done to a file that it would put back, and nothing that the job has done.

use super::Change::*;
use super::*;
use crate::record::Record;
use proptest::prelude::*;
use std::time::{Duration, SystemTime};

/// Times of modification move in ticks.
fn await_tick() {
    std::thread::sleep(Duration::from_millis(20));
}

fn edit(world: &World, name: &str, at: u64) -> File {
    await_tick();
    let file = OpenOptions::new().write(true).open(world.path(name)).unwrap();
    file.write_all_at(b"edit", at).unwrap();
    file
}

fn assert_is_refused(world: &mut World, cut: u64, words: &str) {
    let (listing, refusal) = (world.listing(), world.undo().roll_back(cut, OnDoubt::Refuse).unwrap_err());
    assert!(refusal.to_string().contains(words), "{refusal}");
    assert_eq!(world.listing(), listing);
}

fn contents(world: &World) -> Vec<u8> {
    fs::read(world.path("b")).unwrap()
}

fn with_edits(mut bytes: Vec<u8>, places: &[u64]) -> Vec<u8> {
    places.iter().for_each(|&at| bytes[at as usize..][..4].copy_from_slice(b"edit"));
    bytes
}

fn strided(count: u64) -> Vec<Change> {
    (0..count).map(|it| Write("b", 16 * it, 8)).collect()
}

#[test]
fn an_edit_beside_the_jobs_bytes_is_refused_though_the_job_has_written_since() {
    let scattered = (0..3000).map(|it| Write("b", 16 * (it * it % 100_003), 1 + it as usize % 8)).collect();
    for changes in [vec![Write("b", 0, 2)], strided(100), scattered] {
        let (mut world, listing) = model(false);
        world.run(&changes);
        edit(&world, "b", 8);
        world.pass_cut();
        world.run(&changes[..1]);
        assert!(world.records(1).len() < 20);
        assert_is_refused(&mut world, 1, "seems to have edited");
        world.undo().roll_back(1, OnDoubt::GoOn).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

#[test]
fn an_edit_within_the_jobs_bytes_is_refused_however_the_job_has_put_them_there() {
    let ways = [
        vec![Write("a", 0, 8)],
        vec![Resize("a", 0), Append("a", 8)],
        vec![Write("draft", 0, 8), Move("draft", "a")],
        vec![Remove("a"), Write("a", 0, 8)],
    ];
    for (changes, has_old_time) in ways.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, _) = model(false);
        world.run(changes);
        let file = edit(&world, "a", 0);
        has_old_time.then(|| file.set_modified(SystemTime::UNIX_EPOCH).unwrap());
        assert_is_refused(&mut world, 1, "seems to have edited");
    }
}

#[test]
fn a_file_that_the_job_had_open_is_refused_if_it_was_modified_well_after_the_jobs_last_sign_of_life() {
    let (mut world, listing) = model(false);
    world.run(&[Hold("b"), WriteHeld(0, 8)]);
    let check = |alive| world.undo().alive_at(Some(alive)).check(1, OnDoubt::Refuse);
    let long_ago = SystemTime::now() - Duration::from_secs(3600);
    for mark in fs::read_dir(world.undo().undo_log(1).marks()).unwrap() {
        let seconds = long_ago.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs() as i64;
        crate::attributes::set_modified(&mark.unwrap().path(), (seconds, 0));
    }
    assert!(matches!(check(long_ago), Err(Error::Doubtful(_))));
    check(SystemTime::now()).unwrap();
    // A backup leaves only a time of change.
    world.held.as_ref().unwrap().set_modified(long_ago).unwrap();
    world.undo().alive_at(Some(long_ago)).roll_back(1, OnDoubt::Refuse).unwrap();
    assert_eq!(world.listing(), listing);
}

#[test]
fn a_backup_that_links_the_jobs_files_or_resets_their_times_of_access_causes_no_refusal() {
    let (mut world, _) = model(false);
    let old = contents(&world);
    world.run(&[Write("b", 0, 8), Write("new", 0, 8)]);
    await_tick();
    for name in ["b", "new"] {
        let times = fs::FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH);
        File::open(world.path(name)).unwrap().set_times(times).unwrap();
    }
    fs::hard_link(world.path("new"), world.path("backup")).unwrap();
    world.roll_back(1).unwrap();
    assert!(contents(&world) == old);
}

#[test]
fn an_edit_that_follows_one_resume_outlasts_the_next() {
    for changes in [vec![Write("b", 0, 4)], vec![Write("draft", 0, 8), Move("draft", "b")]] {
        let (mut world, _) = model(false);
        let wanted = with_edits(contents(&world), &[0]);
        world.run(&changes);
        world.roll_back(1).unwrap();
        edit(&world, "b", 0);
        world.roll_back(1).unwrap();
        world.run(&changes);
        world.roll_back(1).unwrap();
        assert!(contents(&world) == wanted);
    }
}

#[test]
fn what_one_roll_back_has_put_back_still_counts_as_changed_by_the_job() {
    let (mut world, _) = model(false);
    world.run(&[Append("a", 4)]);
    world.roll_back(1).unwrap();
    world.undo().forget_before(1).unwrap();
    assert_eq!(world.undo().past_at(1).unwrap().unwrap().changed_files().len(), 1);
}

#[test]
fn an_edit_that_follows_a_killed_roll_back_is_refused_unless_that_was_writing_the_file() {
    let mut refusals = 0;
    for steps in 0.. {
        let (mut world, _) = model(false);
        world.run(&[Write("b", 0, 4), Write("a", 0, 4)]);
        if crashing_after(Some(steps), || world.roll_back(1)).is_ok() {
            break;
        }
        let is_refused = ["a", "b"].map(|name| {
            let before = fs::metadata(world.path(name)).unwrap().modified().unwrap();
            let file = edit(&world, name, 0);
            let is_refused = world.undo().check(1, OnDoubt::Refuse).is_err();
            file.set_modified(before).unwrap();
            is_refused
        });
        let is_back = world.undo().undo_log(1).keys().unwrap().is_empty();
        assert!(is_back || is_refused.contains(&true), "{steps}");
        refusals += usize::from(is_refused == [true; 2]);
    }
    assert!(refusals > 0);
}

#[test]
fn the_users_mode_is_refused_where_it_would_be_taken_back() {
    let ways = [
        (vec![Write("draft", 0, 8), Move("draft", "a")], "a"),
        (vec![Protect("a", 0o666)], "a"),
        (vec![Protect("d", 0o777)], "d"),
        (vec![Move("d", "moved")], "moved"),
    ];
    for (changes, name) in ways {
        let (mut world, _) = model(false);
        world.run(&changes);
        world.undo().check(1, OnDoubt::Refuse).unwrap();
        fs::set_permissions(world.path(name), Permissions::from_mode(0o700)).unwrap();
        assert_is_refused(&mut world, 1, "changed who may use");
    }
}

#[test]
fn the_users_mode_outlasts_roll_backs_that_are_killed_and_the_jobs_later_mode() {
    let mode = |world: &World| fs::metadata(world.path("b")).unwrap().mode() & 0o777;
    for steps in 0.. {
        let (mut world, _) = model(false);
        let old = contents(&world);
        world.run(&[Protect("b", 0o666)]);
        world.roll_back(1).unwrap();
        world.run(&[Write("b", 0, 4), Move("b", "c")]);
        fs::set_permissions(world.path("c"), Permissions::from_mode(0o400)).unwrap();
        let has_finished = crashing_after(Some(steps), || world.roll_back(1)).is_ok();
        world.roll_back(1).unwrap();
        assert!(mode(&world) == 0o400 && contents(&world) == old, "{steps}");
        world.run(&[Protect("b", 0o666)]);
        world.roll_back(1).unwrap();
        assert_eq!(mode(&world), 0o400, "{steps}");
        if has_finished {
            break;
        }
    }
}

/// The marks of runs are lost, and the computer has another boot id.
fn cut_power(world: &World) {
    let undo_log = world.undo().undo_log(1);
    for key in undo_log.keys().unwrap() {
        if let Record::Marked(id, block, _) = undo_log.open(key).unwrap().unwrap().record {
            undo_log.put(&Record::Marked(id, block, Some(0)), []).unwrap();
        }
    }
    let marks = fs::read_dir(undo_log.marks()).unwrap().map(|it| it.unwrap().path());
    marks.filter(|it| it.extension().unwrap() == "run").for_each(|it| fs::remove_file(it).unwrap());
}

#[test]
fn writes_whose_marks_are_lost_are_taken_back() {
    let delete = |world: &World| fs::remove_dir_all(world.undo().undo_log(1).marks()).unwrap();
    for lose in [cut_power, delete] {
        let (mut world, listing) = model(false);
        world.run(&strided(100));
        lose(&world);
        if !world.undo().undo_log(1).marks().exists() {
            assert!(matches!(world.roll_back(1), Err(Error::Doubtful(_))));
            world.undo().roll_back(1, OnDoubt::GoOn).unwrap();
        } else {
            world.roll_back(1).unwrap();
        }
        assert_eq!(world.listing(), listing);
    }
}

#[test]
fn an_edit_among_many_small_writes_is_refused_after_a_power_cut() {
    let (mut world, _) = model(false);
    world.run(&strided(100));
    cut_power(&world);
    edit(&world, "b", 8);
    assert_is_refused(&mut world, 1, "seems to have edited");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 8, ..Default::default() })]

    #[test]
    fn a_hidden_edit_is_refused_exactly_if_no_process_has_written_all_its_bytes(
        writes in prop::collection::vec((0..2usize, 0..60u64, 1..4usize), 1..80),
        place in 0..180u64,
    ) {
        let (mut world, listing) = model(false);
        let (first, mut ranks) = (BLOCK - 100, [world.recorder(), world.recorder()]);
        world.run(&[Write("b", 0, 1), Write("b", BLOCK + 1000, 1)]);
        edit(&world, "b", first + place);
        for &(rank, at, len) in &writes {
            world.make(&mut ranks[rank], &Write("b", first + 3 * at, len)).unwrap();
        }
        let is_written = |byte| writes.iter().any(|&(_, at, len)| (3 * at..3 * at + len as u64).contains(&byte));
        prop_assert_eq!(world.roll_back(1).is_ok(), (place..place + 4).all(is_written));
        world.undo().roll_back(1, OnDoubt::GoOn).unwrap();
        prop_assert_eq!(world.listing(), listing);
    }
}
