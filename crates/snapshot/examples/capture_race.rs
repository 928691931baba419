//! Stop and copy, against a forked child that captures itself while the program runs on:
//!
//!     cargo run --release -p regrow-snapshot --example capture_race -- 256   # MiB of state
//!
//! The program sweeps over a part of its state for a fixed number of steps, with a capture at the first.
//! Each image is restored, and must hold the state of that moment. Forking works for one thread only.

use std::fs::{self, File};
use std::hint::black_box;
use std::os::fd::{AsRawFd, RawFd};
use std::process::{Command, exit};
use std::time::{Duration, Instant};

use regrow_snapshot::{Captured, Options, Staging, capture, restore};
use rustix::fs::{MemfdFlags, memfd_create};

/// As many words as the yardstick rewrites in a step.
const WORDS_PER_STEP: usize = 40_000;
const STEPS: usize = 4000;

#[derive(Clone, Copy, Debug)]
enum Side {
    Neither,
    StopAndCopy,
    Fork,
}

fn sweep(active: &mut [u64]) {
    let mut digest = 1u64;
    for _ in 0..(STEPS * WORDS_PER_STEP).div_ceil(active.len()) {
        for word in black_box(&mut *active) {
            digest = word.wrapping_add(digest);
            digest = (digest ^ digest >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            *word = digest;
        }
    }
}

fn digest(state: &[u64]) -> u64 {
    state.iter().fold(0, |sum, word| sum.rotate_left(1) ^ word)
}

/// Minor faults, and CPU time with that of children.
fn usage() -> (i64, Duration) {
    let [own, children] = [libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN].map(|who| {
        // SAFETY: zeros make a valid `rusage`, and the kernel fills only that.
        unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(who, &raw mut usage);
            usage
        }
    });
    let times = [own.ru_utime, own.ru_stime, children.ru_utime, children.ru_stime];
    (own.ru_minflt, times.iter().map(|it| Duration::new(it.tv_sec as u64, it.tv_usec as u32 * 1000)).sum())
}

fn main() {
    let argument = std::env::args().nth(1).expect("give the size of the state in MiB");
    let Ok(mebibytes) = argument.parse::<usize>() else {
        panic!("{}", restore(File::open(argument).unwrap(), 0));
    };
    let mut state = vec![1u64; mebibytes << 17];
    let open = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().file_name());
    let inherited: Vec<RawFd> = open.map(|name| name.to_str().unwrap().parse().unwrap()).collect();
    let options = Options { ignore_fds: &inherited, ..Options::default() };
    let memfd = memfd_create("regrow-staging", MemfdFlags::empty()).unwrap();
    let take = |staging: &mut Staging, state: &[u64], expected: u64| {
        if capture(staging, &options, &mut || {}).unwrap() == Captured::Restored {
            exit((digest(black_box(state)) != expected).into());
        }
    };
    let mut staging = Staging::new(memfd.as_raw_fd());
    (0..2).for_each(|_| take(&mut staging, &state, 0));

    for percent in [100, 25, 5] {
        for side in [Side::Neither, Side::StopAndCopy, Side::Fork] {
            // This also takes the last of the faults that an earlier fork left.
            state.iter_mut().for_each(|word| *word ^= 1);
            let (expected, (faults, cpu), began) = (digest(&state), usage(), Instant::now());
            match side {
                Side::Neither => {}
                Side::StopAndCopy => take(&mut staging, &state, expected),
                // SAFETY: this process has one thread.
                Side::Fork if unsafe { libc::fork() } == 0 => {
                    // A child inherits no page tables for shared memory, so it has to map staging anew.
                    take(&mut Staging::new(memfd.as_raw_fd()), &state, expected);
                    exit(0);
                }
                Side::Fork => {}
            }
            let pause = began.elapsed();
            let active = state.len() * percent / 100;
            sweep(&mut state[..active]);
            let wall = began.elapsed();
            // SAFETY: no status is asked for.
            unsafe { libc::wait(std::ptr::null_mut()) };
            let (faults, cpu) = (usage().0 - faults, usage().1 - cpu);
            let side_name = format!("{side:?}");
            println!(
                "{percent:3}% rewritten  {side_name:<12} pause {pause:8.1?}  in all {wall:8.1?}  CPU {cpu:8.1?}  faults {faults}"
            );
            if !matches!(side, Side::Neither) {
                let mut restorer = Command::new(std::env::current_exe().unwrap());
                assert!(
                    restorer.arg(format!("/proc/self/fd/{}", memfd.as_raw_fd())).status().unwrap().success()
                );
            }
        }
    }
}
