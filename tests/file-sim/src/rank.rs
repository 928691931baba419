//! A simulated rank. It hands its program's calls to the real code, as the C library's stubs do, and gives that a
//! [`Recorder`] and a [`Kernel`]. Whatever call that makes is [answered](answer) by the model.

use crate::model::System;
use crate::processes::{self, leave, me, take_turns, with_world};
use crate::program::{Action, Memory};
use crate::recorder::Receipts;
use crate::scenario::Scenario;
use crate::world::{Fault, Incarnation, LEASE, Step};
use crate::{arena, trap};
use libc::*;
use regrow_interpose::{Entrance, Layer, Outside, Patience, Runtime, Session, Sleep};
use regrow_shm::{Board, fd};
use regrow_sys::{Kernel, Returned, Role, Syscall, failure};
use std::cell::{Cell, RefCell};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

const JOB: &str = "/work/job";
/// What each call takes.
const CALL: Duration = Duration::from_micros(10);
/// One action in so many follows a checkpoint.
const INTERVAL: u32 = 12;

thread_local! {
    static RUNTIME: RefCell<Option<(Outside, Receipts)>> = const { RefCell::new(None) };
    static IS_LEASED: Cell<bool> = const { Cell::new(false) };
}

pub fn incarnation() -> Incarnation {
    with_world(|world| world.incarnations[me()])
}

fn session<T>(action: impl FnOnce(&mut Session) -> T) -> T {
    RUNTIME.with_borrow_mut(|runtime| {
        let (outside, recorder) = runtime.as_mut().unwrap();
        action(&mut outside.session(recorder))
    })
}

fn with_receipts<T>(action: impl FnOnce(&mut Receipts) -> T) -> T {
    RUNTIME.with_borrow_mut(|runtime| action(&mut runtime.as_mut().unwrap().1))
}

fn is_inside() -> bool {
    RUNTIME.with(|runtime| runtime.try_borrow_mut().is_err())
}

fn enter(_: Patience, action: &mut dyn FnMut(&mut Session)) {
    if !is_inside() {
        session(action);
    }
}

/// A paused process cannot come between its look at the clock and its call.
struct LeasedModel;

impl Kernel for LeasedModel {
    fn change_before(
        &mut self,
        end: Duration,
        call: Syscall,
        token: &mut u64,
        _: &mut bool,
    ) -> Option<Returned> {
        let rank = incarnation().rank;
        let frozen = with_world(|world| {
            let pid = world.overtaker.take_if(|&mut pid| world.incarnations[pid].rank == rank)?;
            world.incarnations[pid].wakes = world.now();
            Some(world.now())
        });
        frozen.into_iter().for_each(|now| sleep_until(now + 10 * CALL));
        tell_daemon("looks at its lease");
        (regrow_shm::clock() < end).then(|| {
            (*token, _) = (0, IS_LEASED.set(true));
            call.execute()
        })
    }
}

/// The board is a real file in memory, which no other process has.
fn begin_incarnation() {
    let Incarnation { rank, number, .. } = incarnation();
    let file = rustix::fs::memfd_create("regrow-board", rustix::fs::MemfdFlags::empty()).unwrap();
    regrow_sys::raw(SYS_dup2, [file.as_raw_fd() as usize, fd::BOARD as usize, 0, 0]);
    let (board, job) = (Board(file), Path::new(JOB));
    let (is_shared, writes_made) =
        with_world(|world| (world.model.storage.system != System::Own, world.ranks[rank].writes_made));
    board.set_paths(&job.join("legs/0/claims"), &job.join("undo"), Path::new("/regrow"));
    board.set_rank(rank as u32);
    board.set_incarnation(number);
    board.set_writes_made(writes_made);
    board.set_real_address(is_shared);
    board.set_spans_hosts(is_shared);
    drop(board);
    trap::begin();
    // As Slurm or `regrow kill` would have.
    for index in 0..with_world(|world| world.lost.len()) {
        let (machine, time) = with_world(|world| world.lost[index]);
        let note = || regrow_nfs::note_switched_off(JOB.as_bytes(), format!("n{machine}").as_bytes(), time);
        while note().is_err() {}
    }
}

/// The whole life of a rank, from its start.
pub fn run(scenario: &Scenario) -> ! {
    let (rank, mut memory) = (incarnation().rank, Memory::default());
    begin_incarnation();
    let mut outside = Outside::new(None, (rank as u32, scenario.programs.len() as u32));
    outside.files.set_kernel(Box::new(LeasedModel));
    RUNTIME.set(Some((outside, Receipts::default())));
    with_receipts(Receipts::inherit);
    session(|session| {
        regrow_interpose::intercept_files(
            session,
            Entrance { enter, runtime: Runtime { is_inside, before_sleep: || Sleep::AsAsked } },
        );
        session.processes.join(session.files, false);
    });
    let mut barriers = 0;
    for (action, expected) in scenario.programs[rank].iter().zip(&scenario.answers[rank]) {
        if with_world(|world| world.rng.u32(..INTERVAL) == 0) {
            checkpoint();
        }
        trace(format_args!("PERFORMS {action:?}"));
        let answer = memory.perform(action, &mut regrow_interpose::make);
        check(action, &answer, expected);
        if let Action::Barrier = action {
            barriers += 1;
            meet(barriers);
        }
    }
    regrow_interpose::make(Syscall { number: SYS_exit_group, args: [0; 6] });
    with_receipts(Receipts::save);
    let is_last = with_world(|world| {
        world.ranks[rank].has_exited = true;
        world.ranks.iter().all(|it| it.has_exited)
    });
    if is_last {
        // This is its daemon's part, so no fault is meant for it.
        with_world(|world| world.last_step = world.steps.len());
        let doubts = regrow_undo::fence::set_all(Path::new(JOB), false)
            .unwrap_or_else(|error| vec![error.to_string()]);
        doubts.iter().for_each(|doubt| with_world(|world| world.doubt = Some(doubt.clone())));
    }
    end()
}

fn check(action: &Action, answer: &str, expected: &str) {
    with_world(|world| {
        let rank = world.incarnations[me()].rank;
        let expected = match action {
            _ if world.is_replaced(me()) => return,
            Action::Race(name) => world.races.entry((name.as_bytes().into(), rank)).or_insert(answer.into()),
            _ => expected,
        };
        if answer != expected {
            world
                .wrong
                .get_or_insert(format!("rank {rank} was told {answer} for {action:?}, and not {expected}"));
        }
    })
}

fn meet(barrier: usize) {
    session(|session| session.files().prepare_to_communicate());
    with_receipts(Receipts::save);
    with_world(|world| {
        let rank = &mut world.ranks[world.incarnations[me()].rank];
        (rank.barriers, world.incarnations[me()].awaits) = (rank.barriers.max(barrier), barrier);
    });
    trap::for_real(take_turns);
}

fn checkpoint() {
    trace(format_args!("CAPTURES"));
    session(|session| session.before_capture());
    with_receipts(Receipts::save_for_capture);
    let placeholders = session(|session| session.processes.placeholders(session.files));
    let is_restored = trap::for_real(|| processes::capture(&placeholders));
    if is_restored {
        begin_incarnation();
        with_receipts(Receipts::inherit);
    }
    session(|session| {
        session.after_capture(is_restored);
        is_restored.then(|| session.processes.join(session.files, false));
    });
}

fn trace(text: std::fmt::Arguments) {
    if let Some(step) = with_world(|world| world.is_traced.then_some(world.steps.len())) {
        let Incarnation { rank, number, machine, .. } = incarnation();
        trap::for_real(|| println!("{step:5} rank {rank}.{number} on n{machine}: {text}"));
    }
}

pub fn sleep_until(time: Duration) {
    with_world(|world| world.incarnations[me()].wakes = time);
    trap::for_real(take_turns);
}

/// Ends this process, and not its machine.
pub fn end() -> ! {
    trap::for_real(|| {
        with_world(|world| world.end(me()));
        leave()
    })
}

/// A step that is no system call.
pub fn tell_daemon(what: &str) {
    trap::for_real(|| {
        let (index, _) = step();
        with_world(|world| world.steps[index].is_change = true);
        trace(format_args!("{what}"));
    })
}

/// Lets others run, and a fault strike. Returns the number of the step, and a fault that is left to the call.
fn step() -> (usize, Option<Fault>) {
    if with_world(|world| world.is_slice_over()) {
        take_turns();
    }
    let (index, fault) = with_world(|world| {
        world.model.storage.now += CALL;
        world.steps.push(Step { is_leased: IS_LEASED.take(), ..Step::default() });
        (world.steps.len() - 1, world.faults.get(&(world.steps.len() - 1)).copied())
    });
    let Some(fault @ (Fault::Kill | Fault::Lose | Fault::Pause | Fault::Freeze | Fault::Overtake)) = fault
    else {
        return (index, fault);
    };
    trace(format_args!("{fault:?} STRIKES"));
    let (Incarnation { rank, machine, .. }, writes_made) = (incarnation(), Role::Rank.board().writes_made());
    let wakes = with_world(|world| {
        world.ranks[rank].writes_made = writes_made;
        match fault {
            Fault::Lose => world.lose(machine),
            _ => world.replace(me(), fault != Fault::Kill),
        }
        world.model.show_state(me(), if fault == Fault::Pause { 'T' } else { 'D' });
        if fault == Fault::Overtake {
            world.overtaker = Some(me());
            return world.now() + 3 * LEASE;
        }
        world.now().max(world.ranks[rank].lease) + Duration::from_micros(world.rng.u64(..30_000))
    });
    if matches!(fault, Fault::Kill | Fault::Lose) {
        end();
    }
    sleep_until(wakes);
    with_world(|world| world.model.show_state(me(), 'R'));
    (index, None)
}

/// Answers a system call of the code under test.
pub fn answer(call: Syscall) -> Returned {
    let board = fd::BOARD as usize;
    let link =
        call.place().filter(|it| call.path(it.argument) == format!("/proc/self/fd/{board}").as_bytes());
    match (call.number, call.args) {
        (SYS_clock_gettime, _) => {
            let now = with_world(|world| {
                world.model.storage.now += Duration::from_nanos(100);
                world.now()
            });
            call.output(1, [now.as_secs(), now.subsec_nanos().into()]);
        }
        (SYS_nanosleep, _) => {
            let [seconds, nanoseconds] = call.input::<[u64; 2]>(0).unwrap();
            if let Some(doubt) = Role::Rank.board().doubt() {
                with_world(|world| world.doubt = Some(doubt.clone()));
                Role::Rank.board().take_doubt();
            }
            sleep_until(with_world(|world| world.now()) + Duration::new(seconds, nanoseconds as u32));
        }
        (SYS_munmap, [address, ..]) if arena::contains(address) => {}
        (SYS_rt_sigprocmask | SYS_exit_group, _) => {}
        (SYS_getrusage, _) => call.output(1, [0u8; size_of::<rusage>()]),
        (SYS_dup3, [from, ..]) if from == board => return on_files(call.with(0, 0)),
        (SYS_mmap, _) if call.int(4) == fd::BOARD || call.int(4) < 0 => return call.execute_for_regrow(),
        (SYS_brk | SYS_munmap | SYS_mremap | SYS_madvise | SYS_prlimit64 | SYS_geteuid, _) => {
            return call.execute_for_regrow();
        }
        (_, [fd, ..]) if fd == board || link.is_some() => return call.execute_for_regrow(),
        _ => return on_files(call),
    }
    0
}

fn on_files(call: Syscall) -> Returned {
    let (index, fault) = step();
    let mut result = with_world(|world| {
        let is_frozen = matches!(world.faults.get(&index), Some(Fault::Freeze | Fault::Overtake));
        if world.is_replaced(me()) && !is_frozen && world.model.changes_results(me(), call) {
            world.breakdown = Some("a rank has changed a file after it was replaced".into());
        }
        let storage = &mut world.model.storage;
        (storage.has_changed, storage.has_asked, storage.is_out) =
            (false, false, fault == Some(Fault::Refuse));
        let is_sync = matches!(call.number, SYS_fsync | SYS_fdatasync | SYS_close);
        let result = match fault {
            Some(Fault::Refuse) if !is_sync => Some(0),
            Some(_) => world.model.execute_unanswered(me(), call),
            None => world.model.execute(me(), call),
        };
        let (storage, step) = (&mut world.model.storage, &mut world.steps[index]);
        (step.is_change, step.asks_server, storage.is_out) = (storage.has_changed, storage.has_asked, false);
        result.unwrap_or_else(|| panic!("the model lacks {call:?}"))
    });
    if fault.is_some() {
        result = failure(EIO);
    }
    let fd = if call.op().takes_descriptor() { format!(" on {}", call.int(0)) } else { String::new() };
    let paths = std::fmt::from_fn(|to| {
        call.places().try_for_each(|it| write!(to, " {}", call.path(it.argument).escape_ascii()))
    });
    // That of `mmap` is an address.
    let shown = result.min(u32::MAX.into());
    trace(format_args!("call {}{fd}{paths} = {shown}", call.number));
    if with_world(|world| world.model.is_in_write(me())) {
        IS_LEASED.set(true);
        tell_daemon("sends that write");
        with_world(|world| world.model.finish_write(me()));
    }
    result
}
