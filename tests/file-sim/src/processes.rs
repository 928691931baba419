//! The real processes of a run. Each incarnation is one, since the code under test has statics and a table of descriptors.
//! A checkpoint is a copy that sleeps, and makes a copy of itself for each successor. The supervisor does so for a rank with none.

use crate::baton::{self, SUPERVISOR, Seat};
use crate::model::Pid;
use crate::world::{State, World};
use crate::{arena, trap};
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicUsize, Ordering::Relaxed};

static WORLD: AtomicPtr<World> = AtomicPtr::new(std::ptr::null_mut());
static SEAT: AtomicU32 = AtomicU32::new(SUPERVISOR);
static PID: AtomicUsize = AtomicUsize::new(0);

/// The incarnation that this process is.
pub fn me() -> Pid {
    PID.load(Relaxed)
}

/// `action` must not call this again, and keeps to the rule of the [`arena`].
pub fn with_world<T>(action: impl FnOnce(&mut World) -> T) -> T {
    // SAFETY: `begin_run` has set it, and only the holder of the baton runs.
    arena::shared(|| action(unsafe { &mut *WORLD.load(Relaxed) }))
}

fn baton() -> &'static baton::Baton {
    // SAFETY: `begin_run` has set it, and this part is only ever shared.
    unsafe { &(*WORLD.load(Relaxed)).baton }
}

/// Call once. A rank that panics or crashes ends its run.
pub fn prepare() {
    fn break_down(reason: std::fmt::Arguments) -> ! {
        trap::for_real(|| {
            with_world(|world| world.breakdown = Some(reason.to_string()));
            leave()
        })
    }
    extern "C" fn crash(signal: i32) {
        break_down(format_args!("signal {signal}"))
    }
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match SEAT.load(Relaxed) {
        SUPERVISOR => usual(panic),
        _ => break_down(format_args!("{panic}")),
    }));
    for signal in [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL] {
        // SAFETY: the handler does not return.
        unsafe { libc::signal(signal, crash as *const () as usize) };
    }
    rustix::process::set_child_subreaper(Some(rustix::process::getpid())).unwrap();
    // To wake a process on another core takes longer than it then runs.
    let mut core = rustix::thread::CpuSet::new();
    core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &core).unwrap();
    trap::divert_clocks();
}

pub fn begin_run(make: impl FnOnce() -> World) {
    arena::clear();
    WORLD.store(arena::shared(|| Box::into_raw(Box::new(make()))), Relaxed);
}

/// In the supervisor, once it has the baton for good.
pub fn end_run() {
    let kill = |&id: &i32| {
        rustix::process::kill_process(rustix::process::Pid::from_raw(id)?, rustix::process::Signal::KILL).ok()
    };
    // None has been reaped, so each still has its id.
    with_world(|world| world.seats.iter().for_each(|id| _ = kill(id)));
    while rustix::process::wait(rustix::process::WaitOptions::empty()).is_ok() {}
}

/// Lets whoever is chosen run, and returns when that is this process.
pub fn take_turns() {
    let (own, next) = (SEAT.load(Relaxed), with_world(World::choose));
    if next != own {
        baton().give(next);
        baton().await_at(own);
    }
}

/// Ends this process.
pub fn leave() -> ! {
    baton().give(with_world(World::choose));
    baton::exit()
}

/// Returns the new seat, and whether this is the copy, which then has the baton.
fn fork() -> (Seat, bool) {
    let seat = with_world(|world| world.seats.len() as Seat + 1);
    // The C library would tell the code under test, which takes a copy for a child.
    let id = regrow_sys::raw(libc::SYS_fork, [0; 4]) as i32;
    assert!(id >= 0, "it cannot fork");
    if id == 0 {
        SEAT.store(seat, Relaxed);
        baton().await_at(seat);
    } else {
        with_world(|world| world.seats.push(id));
    }
    (seat, id == 0)
}

/// For the holder of the baton: makes the incarnations that it is chosen for. True in each of those, and false at the end of the run.
pub fn serve() -> bool {
    while let Some(pid) = with_world(|world| world.chosen) {
        let (seat, is_copy) = fork();
        if is_copy {
            PID.store(pid, Relaxed);
            return true;
        }
        with_world(|world| world.incarnations[pid].state = State::Running(seat));
        baton().give(seat);
        baton().await_at(SEAT.load(Relaxed));
    }
    false
}

/// Leaves a checkpoint. True in each successor that starts from that.
pub fn capture(placeholders: &[i32]) -> bool {
    let (seat, is_copy) = fork();
    if !is_copy {
        with_world(|world| world.ranks[world.incarnations[me()].rank].origin = (seat, placeholders.to_vec()));
    }
    is_copy && serve()
}
