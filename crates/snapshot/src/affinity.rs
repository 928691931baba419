//! Threads that the program has bound follow the process to the CPUs that a restore gives it.
//!
//! An OpenMP runtime learns its CPUs once, and binds threads by those numbers for ever. So each of the first CPUs stands
//! for one of the present: for itself if the process still has it, and otherwise for a new one, in order.
//! Nothing here allocates, since threads are saved and revived while others are parked.

use crate::sys::syscall;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// A `cpu_set_t`.
pub type Cpus = [u64; 16];

/// What the process was started with, and what its latest restore was.
static FIRST: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
static PRESENT: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];

/// What its launcher gave at the start, and gives now. A script may have chosen from those, as by `taskset`.
static FIRST_LAUNCHED: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
static LAUNCHED: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];

/// Call at start-up and after a restore, before the program runs, and before its threads are made.
pub(crate) fn note_given() {
    let given = of_this_thread();
    if load(&FIRST) == Cpus::default() {
        store(&FIRST, given);
    } else {
        store(&LAUNCHED, given);
        if ![Cpus::default(), load(&FIRST)].contains(&load(&FIRST_LAUNCHED)) {
            bind(translate(load(&FIRST), load(&FIRST_LAUNCHED), given));
        }
    }
    store(&PRESENT, of_this_thread());
}

/// Says which CPUs the launcher gave the script that has started this process.
pub fn note_launched(cpus: Cpus) {
    if load(&FIRST_LAUNCHED) == Cpus::default() {
        store(&FIRST_LAUNCHED, cpus);
        store(&LAUNCHED, cpus);
    }
}

/// What the process was started or restored with, or has been moved to.
pub fn present() -> Cpus {
    // Another function that runs at start-up may ask first.
    Some(load(&PRESENT)).filter(|cpus| *cpus != Cpus::default()).unwrap_or_else(of_this_thread)
}

/// Another process has moved this one's threads to `cpus`.
pub fn note_moved(cpus: Cpus) {
    let (present, launched) = (load(&PRESENT), load(&LAUNCHED));
    if launched != cpus {
        store(&PRESENT, if present == launched { cpus } else { translate(present, launched, cpus) });
        store(&LAUNCHED, cpus);
    }
}

/// What the program has chosen for this thread, by the first numbers. `None` if it has left that to the launcher.
pub(crate) fn save() -> Option<Cpus> {
    let (own, first, present) = (of_this_thread(), load(&FIRST), load(&PRESENT));
    (own != present).then(|| if is_within(first, present) { own } else { translate(own, present, first) })
}

pub(crate) fn revive(saved: Cpus) {
    bind(at_present(saved));
}

/// This machine may refuse, which changes only the speed.
fn bind(cpus: Cpus) {
    // SAFETY: the kernel reads only `cpus`.
    let _ = unsafe { syscall!(SYS_sched_setaffinity, 0, size_of::<Cpus>(), cpus.as_ptr()) };
}

/// The CPUs that the program means by `cpus`.
pub fn at_present(cpus: Cpus) -> Cpus {
    translate(cpus, load(&FIRST), load(&PRESENT))
}

/// A set that reaches beyond `from` was not made from it, and stays as it is.
pub fn translate(cpus: Cpus, from: Cpus, to: Cpus) -> Cpus {
    if !is_within(cpus, from) {
        return cpus;
    }
    let (gone, new) = (without(from, to), without(to, from));
    let mut translated = without(cpus, gone);
    for (old, new) in members(gone).zip(members(new).chain(members(to).cycle())) {
        translated[new / 64] |= u64::from(has(&cpus, old)) << (new % 64);
    }
    translated
}

pub fn of_this_thread() -> Cpus {
    let mut cpus = Cpus::default();
    // SAFETY: the kernel fills at most `cpus`.
    let _ = unsafe { syscall!(SYS_sched_getaffinity, 0, size_of::<Cpus>(), cpus.as_mut_ptr()) };
    cpus
}

fn load(set: &[AtomicU64; 16]) -> Cpus {
    set.each_ref().map(|word| word.load(SeqCst))
}

fn store(set: &[AtomicU64; 16], cpus: Cpus) {
    set.iter().zip(cpus).for_each(|(word, bits)| word.store(bits, SeqCst));
}

fn has(cpus: &Cpus, cpu: usize) -> bool {
    cpus[cpu / 64] >> (cpu % 64) & 1 == 1
}

pub fn members(cpus: Cpus) -> impl Iterator<Item = usize> + Clone {
    (0..64 * cpus.len()).filter(move |&cpu| has(&cpus, cpu))
}

fn without(cpus: Cpus, others: Cpus) -> Cpus {
    std::array::from_fn(|word| cpus[word] & !others[word])
}

pub fn is_within(cpus: Cpus, others: Cpus) -> bool {
    without(cpus, others) == Cpus::default()
}

#[cfg(test)]
mod tests {
    fn translate(cpus: u64, from: u64, to: u64) -> u64 {
        let [cpus, from, to] =
            [cpus, from, to].map(|bits| std::array::from_fn(|word| if word == 1 { bits } else { 0 }));
        super::translate(cpus, from, to)[1]
    }

    #[test]
    fn threads_on_different_cpus_stay_on_different_cpus_of_the_new_set() {
        assert_eq!([0b01, 0b10, 0b11].map(|it| translate(it, 0b11, 0b1100)), [0b100, 0b1000, 0b1100]);
        assert_eq!([0b01, 0b10].map(|it| translate(it, 0b11, 0b110)), [0b100, 0b10]);
    }

    #[test]
    fn threads_share_a_smaller_set_evenly() {
        assert_eq!([1, 2, 4, 8].map(|it| translate(it, 0b1111, 0b110000)), [16, 32, 16, 32]);
    }

    #[test]
    fn cpus_beyond_those_that_were_given_are_meant_as_they_are() {
        assert_eq!(translate(0b111, 0b11, 0b11000), 0b111);
    }
}
