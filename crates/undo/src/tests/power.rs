//! A power cut loses what was not synced. The model is each directory's names as they were at its last sync.

use super::crashes::ROTATION;
use super::*;
use std::cell::RefCell;
use std::ffi::OsString;

type Names = BTreeMap<OsString, u64>;

thread_local! {
    /// By the directory's inode, which follows it through renames. `None` unless a test here is running.
    static SYNCED: RefCell<Option<BTreeMap<u64, Names>>> = const { RefCell::new(None) };
}

fn names_in(directory: &Path) -> Names {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| (entry.file_name(), entry.metadata().unwrap().ino())).collect()
}

pub fn note_synced(path: &Path) {
    SYNCED.with_borrow_mut(|synced| {
        synced.as_mut().zip(fs::metadata(path).ok()).map(|(all, it)| all.insert(it.ino(), names_in(path)));
    });
}

fn lasting_names_in(directory: &Path) -> Names {
    let inode = fs::metadata(directory).map_or(0, |it| it.ino());
    SYNCED.with_borrow(|synced| synced.as_ref().unwrap().get(&inode).cloned().unwrap_or_default())
}

fn directories(world: &World) -> Vec<PathBuf> {
    let under = world.listing().into_keys().map(|path| world.path("").join(path));
    under.chain([world.path("")]).filter(|path| path.is_dir()).collect()
}

/// At worst every change to the program's files lasts, and any of the records that were not synced do not.
#[test]
fn the_power_may_fail_at_every_step_of_a_rank() {
    for steps in 0.. {
        let mut has_finished = false;
        // First all are lost, and then each alone.
        for lost in 0usize.. {
            SYNCED.set(Some(BTreeMap::new()));
            let (mut world, listing) = model(false);
            // Each change is by a process of its own, which relies on the records of the others.
            let run = || ROTATION.iter().try_for_each(|it| world.make(&mut world.recorder(), it));
            has_finished = crashing_after(Some(steps), run).is_ok();
            let undo_log = world.undo().directory().join("1");
            let lasting = lasting_names_in(&undo_log);
            let is_unsynced = |name: &OsString| !lasting.contains_key(name) && name != "marks";
            let unsynced: Vec<_> = names_in(&undo_log).into_keys().filter(is_unsynced).collect();
            for name in if lost == 0 { &unsynced[..] } else { &unsynced[lost - 1..lost] } {
                fs::remove_file(undo_log.join(name)).unwrap();
            }
            if !lasting_names_in(world.undo().directory()).contains_key(undo_log.file_name().unwrap()) {
                let _ = fs::remove_dir_all(&undo_log);
            }
            world.roll_back(1).unwrap();
            assert_eq!(world.listing(), listing, "after {steps} steps, losing {lost} of {unsynced:?}");
            if lost == unsynced.len() {
                break;
            }
        }
        if has_finished {
            break;
        }
    }
}

/// Records are let go of at the end of a roll-back, so by then all names must last, whichever attempt made them.
#[test]
fn what_an_interrupted_roll_back_has_put_back_is_synced_by_the_next() {
    for steps in 0.. {
        SYNCED.set(Some(BTreeMap::new()));
        let (mut world, _) = model(false);
        world.pass_cut();
        world.run(&ROTATION[..4]);
        directories(&world).iter().for_each(|directory| note_synced(directory));
        let rolled = crashing_after(Some(steps), || world.roll_back(1));
        world.roll_back(1).unwrap();
        for directory in directories(&world) {
            assert_eq!(lasting_names_in(&directory), names_in(&directory), "after {steps} steps");
        }
        if rolled.is_ok() {
            break;
        }
    }
}
