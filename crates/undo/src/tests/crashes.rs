//! Whatever is changed, by however many ranks, and wherever they or the roll-back crash, the files come back.

use super::Change::{Move, *};
use super::*;
use proptest::prelude::*;
use proptest::sample::{Index, select};

#[derive(Clone, Debug)]
enum Event {
    /// By this rank, which may crash after so many steps.
    Change(usize, Change, Option<u32>),
    Cut,
    /// To one of the cuts so far. Attempts crash after these many steps, until one does not.
    Resume(Index, Vec<u32>),
    ForgetOldest,
}

fn change() -> impl Strategy<Value = Change> {
    let name = || select(&["a", "b", "c", "d", "e", "d/a", "d/b", "d/e", "d/e/a", "e/a", "e/e", "e/e/a"][..]);
    let offset = || select(&[0, 5, 100, BLOCK - 5, BLOCK, 2 * BLOCK + 50, 2 * BLOCK + 200][..]);
    prop_oneof![
        3 => (name(), offset(), 1..200usize).prop_map(|(name, start, len)| Write(name, start, len)),
        2 => (name(), 1..200usize).prop_map(|(name, len)| Append(name, len)),
        2 => (name(), offset()).prop_map(|(name, len)| Resize(name, len)),
        1 => (name(), select(&[0o700, 0o750][..])).prop_map(|(name, mode)| Protect(name, mode)),
        3 => name().prop_map(Remove),
        8 => (name(), name()).prop_map(|(from, to)| Move(from, to)),
        2 => (name(), name()).prop_map(|(one, other)| Exchange(one, other)),
        1 => (name(), 1..3u8).prop_map(|(name, label)| Label(name, label)),
        1 => name().prop_map(LinkHeld),
        2 => name().prop_map(MakeDirectory),
        1 => (name(), name()).prop_map(|(from, to)| HardLink(from, to)),
        1 => (name(), name()).prop_map(|(target, name)| SoftLink(target, name)),
        1 => name().prop_map(UseAsScratch),
        1 => name().prop_map(Hold),
        2 => (offset(), 1..200usize).prop_map(|(start, len)| WriteHeld(start, len)),
    ]
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        30 => (0..3usize, change(), prop::option::weighted(0.2, 0..16u32))
            .prop_map(|(rank, change, steps)| Event::Change(rank, change, steps)),
        5 => Just(Event::Cut),
        3 => (any::<Index>(), prop::collection::vec(0..40u32, 0..3))
            .prop_map(|(cut, crashes)| Event::Resume(cut, crashes)),
        1 => Just(Event::ForgetOldest),
    ]
}

fn play(is_apart: bool, events: Vec<Event>) -> Option<()> {
    let (mut world, first) = model(is_apart);
    let mut archives = vec![(1, first)];
    let mut ranks: [Option<UndoRecorder>; 3] = Default::default();
    let has_links =
        events.iter().any(|event| matches!(event, Event::Change(_, HardLink(..) | LinkHeld(_), _)));
    let resume = |world: &mut World, (cut, listing): &(u64, Listing), crashes: &[u32]| {
        // A descriptor does not show what became of a file whose other name was removed too.
        if let Err(Error::Doubtful(doubts)) = world.undo().check(*cut, OnDoubt::Refuse) {
            assert!(has_links && doubts.iter().all(|it| it.contains("while it was open")), "{doubts:?}");
            let before = world.listing();
            assert!(matches!(world.roll_back(*cut), Err(Error::Doubtful(_))));
            assert_eq!(world.listing(), before);
            return None;
        }
        for &steps in crashes {
            let _ = crashing_after(Some(steps), || world.roll_back(*cut));
        }
        let report = world.roll_back(*cut).unwrap();
        assert_eq!(&world.listing(), listing);
        assert!(report.doubts.is_empty(), "{report:?}");
        Some(())
    };
    for event in events {
        match event {
            Event::Change(rank, change, steps) => {
                let mut recorder = ranks[rank].take().unwrap_or_else(|| world.recorder());
                match crashing_after(steps, || world.make(&mut recorder, &change)) {
                    Ok(()) => ranks[rank] = Some(recorder),
                    Err(errno) => assert_eq!(errno, Errno::CANCELED),
                }
            }
            Event::Cut => {
                let listing = world.pass_cut();
                archives.push((world.cut, listing));
                ranks = Default::default();
            }
            Event::Resume(index, crashes) => {
                archives.truncate(index.index(archives.len()) + 1);
                resume(&mut world, archives.last().unwrap(), &crashes)?;
                ranks = Default::default();
            }
            Event::ForgetOldest if archives.len() > 1 => {
                archives.remove(0);
                world.undo().forget_before(archives[0].0).unwrap();
            }
            Event::ForgetOldest => {}
        }
    }
    archives.iter().rev().step_by(2).try_for_each(|archive| resume(&mut world, archive, &[]))
}

#[test]
fn a_file_is_taken_back_that_was_resized_after_a_crash_in_its_truncation() {
    let resize = |len, steps| Event::Change(0, Resize("d/e/a", len), steps);
    for steps in 0..20 {
        play(false, vec![Event::Cut, resize(0, Some(steps)), Event::Cut, resize(100, None), Event::Cut]);
    }
}

proptest! {
    #[test]
    fn any_history_can_be_taken_back(events in prop::collection::vec(event(), 0..60)) {
        play(false, events);
    }
}

proptest! {
    // These sync a real disk.
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 32, ..Default::default() })]

    #[test]
    fn any_history_can_be_taken_back_from_another_file_system(events in prop::collection::vec(event(), 0..60)) {
        play(true, events);
    }
}

#[test]
fn a_symbolic_link_with_two_names_gets_its_owner_back_under_both() {
    let linked = [SoftLink("c", "c"), HardLink("c", "d/b")];
    let apart = [SoftLink("c", "c"), SoftLink("c", "d/b"), Label("d/b", 2)];
    for (before, after) in [
        (&linked[..], &[Label("c", 1), Exchange("a", "c")][..]),
        (&linked, &[Label("c", 1), Remove("d/b")]),
        (&apart, &[Remove("d/b"), HardLink("c", "d/b")]),
    ] {
        let (mut world, _) = model(false);
        world.run(before);
        let listing = world.pass_cut();
        world.run(after);
        world.roll_back(2).unwrap();
        assert_eq!(world.listing(), listing, "{after:?}");
    }
}

pub const ROTATION: [Change; 9] = [
    Append("a", 20),
    Write("b", BLOCK - 5, 10),
    Write("c", 0, 50),
    Move("b", "d/b"),
    Resize("d/b", 10),
    Move("c", "b"),
    UseAsScratch("d/e/a"),
    Move("d", "e"),
    MakeDirectory("d"),
];

#[test]
fn a_rank_may_crash_at_every_step() {
    for steps in 0.. {
        let (mut world, listing) = model(false);
        let mut recorder = world.recorder();
        let ran =
            crashing_after(Some(steps), || ROTATION.iter().try_for_each(|it| world.make(&mut recorder, it)));
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), listing, "after {steps} steps");
        if ran.is_ok() {
            break;
        }
    }
}

#[test]
fn a_rank_may_crash_as_it_makes_scratch_of_the_last_of_several_names() {
    for steps in 0.. {
        let (mut world, _) = model(false);
        world.run(&[HardLink("a", "d/b")]);
        let listing = world.pass_cut();
        world.run(&[Remove("d/b")]);
        let ran = crashing_after(Some(steps), || world.make(&mut world.recorder(), &UseAsScratch("a")));
        world.roll_back(2).unwrap();
        assert_eq!(world.listing(), listing, "after {steps} steps");
        if ran.is_ok() {
            break;
        }
    }
}

#[test]
fn a_roll_back_may_crash_at_every_step() {
    for steps in 0.. {
        let (mut world, listing) = model(false);
        world.run(&ROTATION[..4]);
        world.pass_cut();
        world.run(&ROTATION[4..]);
        let rolled = crashing_after(Some(steps), || world.roll_back(1));
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), listing, "after {steps} steps");
        if rolled.is_ok() {
            break;
        }
    }
}

#[test]
fn a_roll_back_that_crashes_leaves_no_link_behind() {
    for steps in 0.. {
        let (mut world, _) = model(false);
        world.pass_cut();
        world.run(&[Remove("a")]);
        let rolled = crashing_after(Some(steps), || world.roll_back(1));
        world.roll_back(1).unwrap();
        assert_eq!(fs::metadata(world.path("a")).unwrap().nlink(), 1, "after {steps} steps");
        if rolled.is_ok() {
            break;
        }
    }
}

#[test]
fn ranks_may_race_for_the_same_bytes_and_names() {
    for _ in 0..20 {
        let (mut world, listing) = model(false);
        let start = std::sync::Barrier::new(4);
        std::thread::scope(|scope| {
            for rank in 0..4 {
                let (mut recorder, start) = (world.recorder(), &start);
                let [a, b, c] = ["a", "b", "c"].map(|name| world.path(name));
                let file = OpenOptions::new().write(true).open(&b).unwrap();
                scope.spawn(move || {
                    start.wait();
                    recorder.before_writing(file.as_fd(), 0..10).unwrap();
                    file.write_all_at(&[rank; 10], 0).unwrap();
                    for (from, to) in [(&a, &c), (&b, &a), (&c, &b)] {
                        recorder.before_moving(at(from), at(to), crate::Move::Replacing).unwrap();
                        let _ = fs::rename(from, to);
                    }
                    recorder.before_writing(file.as_fd(), rank.into()..u64::MAX).unwrap();
                    file.set_len(rank.into()).unwrap();
                });
            }
        });
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

#[test]
fn ranks_may_race_to_take_and_to_delete_a_file() {
    for _ in 0..20 {
        let (mut world, listing) = model(false);
        let start = std::sync::Barrier::new(4);
        std::thread::scope(|scope| {
            for rank in 0..4 {
                let (mut recorder, start) = (world.recorder(), &start);
                let [a, b, own] = ["a", "b", &format!("own{rank}")].map(|name| world.path(name));
                let file = OpenOptions::new().write(true).open(&b).unwrap();
                scope.spawn(move || {
                    start.wait();
                    recorder.before_writing(file.as_fd(), 0..10).unwrap();
                    file.write_all_at(&[rank; 10], 0).unwrap();
                    recorder.before_moving(at(&b), at(&own), crate::Move::Replacing).unwrap();
                    let _ = fs::rename(&b, &own);
                    recorder.before_removing(at(&a)).unwrap();
                    let _ = fs::remove_file(&a);
                    recorder.before_writing(file.as_fd(), rank.into()..u64::MAX).unwrap();
                    file.set_len(rank.into()).unwrap();
                });
            }
        });
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

/// Threads seldom meet in the instant that matters. Here ranks look, and make their calls, in any order.
#[derive(Clone, Debug)]
enum Call {
    Move(Name, Name),
    Remove(Name),
    Rewrite(Name),
}

fn call() -> impl Strategy<Value = Call> {
    let name = || select(&["a", "c", "d/a", "d/e/a"][..]);
    prop_oneof![
        4 => (name(), name()).prop_map(|(from, to)| Call::Move(from, to)),
        1 => name().prop_map(Call::Remove),
        1 => name().prop_map(Call::Rewrite),
    ]
}

proptest! {
    #[test]
    fn others_may_act_between_any_look_and_its_call(turns in prop::collection::vec((0..3usize, call()), 0..24)) {
        let (mut world, listing) = model(false);
        let mut ranks = [(); 3].map(|()| (world.recorder(), None));
        for (rank, next) in turns {
            let (recorder, pending) = &mut ranks[rank];
            let path = |name| world.path(name);
            match pending.take() {
                Some(Call::Move(from, to)) => drop(fs::rename(path(from), path(to))),
                Some(Call::Remove(name)) => drop(fs::remove_file(path(name))),
                Some(Call::Rewrite(name)) => world.write(recorder, Some(&File::create(path(name)).unwrap()), 0, 200).unwrap(),
                None => match *pending.insert(next) {
                    Call::Move(from, to) => recorder.before_moving(at(&path(from)), at(&path(to)), crate::Move::Replacing),
                    Call::Remove(name) => recorder.before_removing(at(&path(name))),
                    Call::Rewrite(name) => recorder
                        .before_creating(at(&path(name)))
                        .and_then(|()| recorder.before_writing_at(at(&path(name)), 0..u64::MAX)),
                }
                .unwrap(),
            }
        }
        world.roll_back(1).unwrap();
        assert_eq!(world.listing(), listing);
    }
}

/// The same while directories change places, with paths that begin in one of them. About one history in 2,500 is refused.
#[test]
fn a_directory_may_move_between_any_look_and_its_call() {
    let (config, refusals) = (ProptestConfig::with_source_file(file!()), std::cell::Cell::new(0));
    proptest!(config.clone(), |(turns in prop::collection::vec((0..3usize, 0..6, call_among_directories()), 0..24))| {
        refusals.update(|count| count + u32::from(is_refused(turns)));
    });
    assert!(refusals.get() <= 3 + config.cases / 500, "{} of {} were refused", refusals.get(), config.cases);
}

#[test]
fn a_directory_that_was_not_there_at_the_look_may_replace_an_empty_one() {
    let (mut world, _) = model(false);
    world.run(&[MakeDirectory("e")]);
    let listing = world.pass_cut();
    let (late, empty) = (world.path("f"), world.path("e"));
    world.recorder().before_moving(at(&late), at(&empty), crate::Move::Replacing).unwrap();
    world.run(&[Move("d", "f")]);
    fs::rename(late, empty).unwrap();
    world.run(&[Move("e", "d")]);
    world.roll_back(2).unwrap();
    assert_eq!(world.listing(), listing);
}

fn is_refused(turns: Vec<(usize, i32, Call)>) -> bool {
    let (mut world, _) = model(false);
    world.run(&[MakeDirectory("e"), Append("e/a", 30), Append("e/b", 40), Append("d/a", 50)]);
    let listing = world.pass_cut();
    let directories = ["", "d", "e"].map(|name| File::open(world.path(name)).unwrap());
    let mut ranks = [(); 3].map(|()| (world.recorder(), None));
    // A rank is overtaken if a directory moves between its look and its call.
    let places =
        || directories.each_ref().map(|it| fs::read_link(crate::recording::through(it.as_fd())).unwrap());
    let (mut moves, mut moves_seen, mut is_overtaken) = (0, [0; 3], false);
    for (rank, base, next) in turns {
        let before = places();
        let (recorder, pending) = &mut ranks[rank];
        let (is_looking, (base, call)) = (pending.is_none(), pending.take().unwrap_or((base, next)));
        let base_of = |name: Name| if name.starts_with("./") { 1 + base as usize % 2 } else { 0 };
        let at = |name: Name| At(directories[base_of(name)].as_fd(), name.as_bytes());
        let path = |name: Name| crate::recording::through(at(name).0).join(name);
        match (is_looking, call.clone()) {
            (false, Call::Move(from, to)) => drop(fs::rename(path(from), path(to))),
            (false, Call::Remove(name)) => drop(fs::remove_file(path(name))),
            (false, Call::Rewrite(name)) => {
                world.write(recorder, File::create(path(name)).ok().as_ref(), 0, 200).unwrap()
            }
            (true, Call::Move(from, to)) => {
                recorder.before_moving(at(from), at(to), crate::Move::Replacing).unwrap()
            }
            (true, Call::Remove(name)) => recorder.before_removing(at(name)).unwrap(),
            (true, Call::Rewrite(name)) => recorder
                .before_creating(at(name))
                .and_then(|()| recorder.before_writing_at(at(name), 0..u64::MAX))
                .unwrap(),
        }
        *pending = is_looking.then_some((base, call));
        is_overtaken |= !is_looking && moves_seen[rank] != moves;
        moves += u32::from(places() != before);
        moves_seen[rank] = moves;
    }
    // A file may be lost between three processes, but not unnoticed.
    let left = world.listing();
    let is_refused = match world.roll_back(2) {
        Err(Error::Doubtful(_) | Error::Tampered(..)) if is_overtaken => true,
        rolled => rolled.map(|_| false).unwrap(),
    };
    assert_eq!(world.listing(), if is_refused { left } else { listing });
    is_refused
}

fn call_among_directories() -> impl Strategy<Value = Call> {
    let directory = || select(&["d", "e", "f"][..]);
    let name = || select(&["a", "d/a", "d/b", "e/a", "e/b", "f/a", "f/b", "./a", "./b"][..]);
    prop_oneof![
        4 => (directory(), directory()).prop_map(|(from, to)| Call::Move(from, to)),
        2 => (name(), name()).prop_map(|(from, to)| Call::Move(from, to)),
        1 => name().prop_map(Call::Remove),
        2 => name().prop_map(Call::Rewrite),
    ]
}
