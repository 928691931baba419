//! Measures capture and restore against a bare copy and against `fork`:
//!
//!     cargo run --release -p regrow-snapshot --example snapshot_costs -- 512   # MiB of state

use std::fs::{self, File};
use std::hint::black_box;
use std::os::fd::{AsRawFd, RawFd};
use std::process::Command;
use std::time::Instant;

use regrow_snapshot::{Captured, Options, Staging, capture, restore};
use rustix::fs::{MemfdFlags, memfd_create};

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what:<44}{:>9.1} ms", began.elapsed().as_secs_f64() * 1e3);
    result
}

fn main() {
    let argument = std::env::args().nth(1).expect("give the size of the state in MiB");
    let Ok(mebibytes) = argument.parse::<usize>() else {
        panic!("{}", restore(File::open(argument).unwrap(), 0, &|path| Ok(path.into())));
    };
    let mut state = vec![1u8; mebibytes << 20];
    let mut copy = vec![2u8; state.len()];
    timed("memcpy", || black_box(&mut copy).copy_from_slice(&state));
    drop(copy);

    let open = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().file_name());
    let inherited: Vec<RawFd> = open.map(|name| name.to_str().unwrap().parse().unwrap()).collect();
    let options = Options { ignore_fds: &inherited, ..Options::default() };
    let memfd = memfd_create("regrow-staging", MemfdFlags::empty()).unwrap();
    let mut staging = Staging::new(memfd.as_raw_fd());
    for which in ["first", "second", "third", "fourth"] {
        timed(&format!("{which} capture"), || {
            if capture(&mut staging, &options, &mut || {}).unwrap() == Captured::Restored {
                std::process::exit(0);
            }
        });
    }
    let mut restorer = Command::new(std::env::current_exe().unwrap());
    restorer.arg(format!("/proc/self/fd/{}", memfd.as_raw_fd()));
    assert!(timed("restore from memory, and exit", || restorer.status().unwrap()).success());
    drop(staging);

    timed("rewriting the state", || black_box(&mut state).fill(3));
    // SAFETY: the child only sleeps until it is killed.
    let child = timed("fork", || unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::pause();
        }
        child
    });
    timed("rewriting the state while the child lives", || black_box(&mut state).fill(4));
    assert!(child > 0);
    // SAFETY: it is our own child.
    unsafe { libc::kill(child, libc::SIGKILL) };
}
