//! Elapsed time in threads other than the main one.
//!
//! At a restore the clocks leap to the present. A timed wait must not run out for that, since the thread that it waits for has
//! had none of that time. So its deadline counts from the reading that it was made of, in running time.

use super::readings::Source;
use super::timeline;
use regrow_snapshot::running_time;
use std::arch::{asm, global_asm};
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::time::Duration;

/// A time on a clock, and the [`running_time`] that stands for it.
type Pair = (Duration, Duration);

#[derive(Default)]
struct Seen {
    latest: Cell<Duration>,
    /// The latest reading, until a timed wait has used it.
    reading: Cell<Option<Pair>>,
    /// That of the latest timed wait, which a loop may make again.
    deadline: Cell<Option<Pair>>,
    /// The next reading follows a wait that was woken in time, though the clock has leapt beyond its deadline.
    is_overtaken: Cell<bool>,
}

impl Seen {
    fn show(&self, reading: Pair) -> Duration {
        self.latest.set(reading.0);
        self.reading.set(Some(reading));
        self.is_overtaken.set(false);
        reading.0
    }
}

/// Zeroes are a valid value.
#[repr(C, align(16))]
struct Variable {
    is_filled: bool,
    seen: MaybeUninit<[Seen; 2]>,
}

// `thread_local!` calls through a stub that has no unwinding rules, and a thread may be cancelled at any instruction of a wait.
global_asm!(
    ".pushsection .tbss, \"awT\", @nobits",
    ".balign 16",
    ".globl regrow_seen",
    ".hidden regrow_seen",
    "regrow_seen: .zero {len}",
    ".popsection",
    len = const size_of::<Variable>(),
);

fn with<T>(source: Source, visit: impl FnOnce(&Seen) -> T) -> T {
    let own: *mut Variable;
    // SAFETY: this is the ABI's sequence for the address of this thread's copy, with the prefixes that linkers expect.
    let seen = unsafe {
        asm!(
            ".byte 0x66", "lea rdi, [rip + regrow_seen@TLSGD]",
            ".byte 0x66, 0x48", "call [rip + __tls_get_addr@GOTPCREL]",
            out("rax") own,
            clobber_abi("C"),
        );
        if !(*own).is_filled {
            own.write(Variable { is_filled: true, seen: MaybeUninit::new(Default::default()) });
        }
        (*own).seen.assume_init_ref()
    };
    visit(&seen[source as usize])
}

pub fn read(source: Source) -> Duration {
    let time = regrow_threads::order::timers::read(timeline::now_for_any_thread(source));
    with(source, |seen| seen.show((time, running_time())))
}

/// How long a wait for another thread may last.
pub fn begin_wait(source: Source, deadline: Duration) -> Duration {
    let now = (timeline::now_for_any_thread(source), running_time());
    with(source, |seen| {
        let (reading, same) = (seen.reading.take(), seen.deadline.get().filter(|it| it.0 == deadline));
        // Another thread may have made a later deadline since the restore.
        let reading = reading.filter(|_| deadline < timeline::leapt_to(source));
        let end_by = |(time, running): Pair| running.saturating_add(deadline.saturating_sub(time));
        let end = end_by(same.or(reading).unwrap_or(now)).max(end_by(now));
        seen.deadline.set(Some((deadline, end)));
        end - now.1
    })
}

pub fn note_woken(source: Source) {
    let is_overtaken =
        |(deadline, end): Pair| timeline::now_for_any_thread(source) >= deadline && running_time() < end;
    with(source, |seen| seen.is_overtaken.set(seen.deadline.get().is_some_and(is_overtaken)));
}

/// C++ does not look at a wait's result, but reads the clock to learn whether it has run out. This is that reading, if the
/// present would mislead it.
pub fn take_verdict(source: Source) -> Option<Duration> {
    with(source, |seen| {
        let ((deadline, end), running) =
            (seen.deadline.get().filter(|_| seen.is_overtaken.take())?, running_time());
        Some(
            seen.show((deadline.saturating_add(running).saturating_sub(end).max(seen.latest.get()), running)),
        )
    })
}
