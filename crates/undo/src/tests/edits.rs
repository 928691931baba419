//! A roll-back takes back the bytes that the job wrote, and leaves those that somebody else has edited.

use super::Change::*;
use super::*;
use crate::record::Record;
use proptest::prelude::*;
use std::time::{Duration, SystemTime};

fn edit(world: &World, at: u64) {
    let file = OpenOptions::new().write(true).open(world.path("b")).unwrap();
    file.write_all_at(b"edit", at).unwrap();
    file.set_modified(SystemTime::now() + Duration::from_secs(60)).unwrap();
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
fn an_edit_beside_the_jobs_bytes_stays_in_the_file() {
    let scattered = (0..3000).map(|it| Write("b", 16 * (it * it % 100_003), 1 + it as usize % 8)).collect();
    for changes in [vec![Write("b", 0, 2)], strided(100), scattered] {
        let (mut world, _) = model(false);
        let wanted = with_edits(contents(&world), &[8, 16 * 50 + 8]);
        world.run(&changes);
        edit(&world, 8);
        world.pass_cut();
        world.run(&changes[..1]);
        edit(&world, 16 * 50 + 8);
        assert!(world.records(1).len() < 20);
        assert_eq!(world.roll_back(1).unwrap().edited, [world.path("b")].into());
        assert!(contents(&world) == wanted);
    }
}

#[test]
fn an_edit_that_one_resume_has_kept_or_that_follows_it_outlasts_the_next() {
    let (mut world, _) = model(false);
    let wanted = with_edits(contents(&world), &[0, 8]);
    world.run(&[Write("b", 0, 4)]);
    edit(&world, 8);
    world.roll_back(1).unwrap();
    edit(&world, 0);
    world.run(&[Write("b", 8, 4)]);
    world.roll_back(1).unwrap();
    assert!(contents(&world) == wanted);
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
            // However slow this test is, the last write follows its date at once.
            File::open(world.path("b")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            world.roll_back(1).unwrap();
        }
        assert_eq!(world.listing(), listing);
    }
}

/// A known issue. Nothing tells the edit from a write whose mark is lost.
#[test]
#[should_panic(expected = "among bytes that the job wrote")]
fn known_issue_an_edit_among_many_small_writes_stays_after_a_power_cut() {
    let (mut world, _) = model(false);
    world.run(&strided(100));
    cut_power(&world);
    edit(&world, 8);
    world.roll_back(1).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 8, ..Default::default() })]

    #[test]
    fn exactly_the_bytes_that_any_process_wrote_are_taken_back(
        writes in prop::collection::vec((0..2usize, 0..60u64, 1..4usize), 0..80),
        crash in 0..20u32,
    ) {
        let (mut world, _) = model(false);
        let (old, first) = (contents(&world), BLOCK - 100);
        let places = Vec::from_iter((0..50).map(|it| first + 4 * it));
        let (mut wanted, mut ranks) = (with_edits(old.clone(), &places), [world.recorder(), world.recorder()]);
        for (rank, at, len) in writes {
            let at = first + 3 * at;
            world.make(&mut ranks[rank], &Write("b", at, len)).unwrap();
            wanted[at as usize..][..len].copy_from_slice(&old[at as usize..][..len]);
        }
        places.iter().for_each(|&at| edit(&world, at));
        if crashing_after(Some(crash), || world.roll_back(1)).is_err() {
            world.roll_back(1).unwrap();
        }
        prop_assert!(contents(&world) == wanted);
    }
}
