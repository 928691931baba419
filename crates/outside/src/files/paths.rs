//! Calls that name a file: which names are recorded, and which module deals with each call.

use super::reading::{Asked, Filled};
use super::table::is_listed;
use super::{opening, show};
use crate::session::Question;
use crate::syscall::{Returned, Syscall};
use crate::threads::{self, Patience};
use libc::*;
use std::os::fd::RawFd;

/// Software, and the system's settings. These do not change while a job runs, and libraries
/// read them on first use, in whichever thread that happens to be.
const INSTALLATION: [&[u8]; 11] = [
    b"/usr/lib",
    b"/usr/share/",
    b"/usr/bin/",
    b"/usr/include/",
    b"/usr/local/lib",
    b"/usr/local/share/",
    b"/lib/",
    b"/lib64/",
    b"/bin/",
    b"/etc/",
    b"/proc/sys/",
];
const PYTHON_INSTALLATION: [&[u8]; 3] = [b"/lib/python3", b"/site-packages/", b"/dist-packages/"];
/// Exceptions: these tell one machine, or one moment, from another.
const TELLING: [&[u8]; 5] =
    [b"/etc/hostname", b"/etc/machine-id", b"/proc/sys/kernel/random/", b"/dev/urandom", b"/dev/random"];
/// These describe the process as it really is, and replay must see that too.
const OWN: [&[u8]; 3] = [b"/proc/self/maps", b"/proc/self/fd", b"/proc/self/task"];
const ACCELERATORS: [&[u8]; 4] = [b"/dev/nvidia", b"/dev/dri/", b"/dev/kfd", b"/dev/infiniband/"];

/// Where a call's path is: which argument, and the directory that it is relative to.
#[derive(Clone, Copy)]
pub struct Place {
    pub directory: RawFd,
    pub argument: usize,
}

fn is_recorded(path: &[u8], directory: RawFd, is_change: bool) -> bool {
    let starts = |prefixes: &[&[u8]]| prefixes.iter().any(|prefix| path.starts_with(prefix));
    let contains = |part: &[u8]| path.windows(part.len()).any(|window| window == part);
    if starts(&TELLING) {
        return threads::is_recorded_thread();
    }
    let is_device =
        path.starts_with(b"/dev/") && !path.starts_with(b"/dev/shm/") || path.starts_with(b"/sys/");
    // Python fills its caches if it finds them empty, so what it does to them differs from run to run.
    if starts(&OWN) || is_device || contains(b"__pycache__") {
        return false;
    }
    if path.starts_with(b"/proc/") {
        return !is_change && !starts(&INSTALLATION) && threads::is_recorded_thread();
    }
    let is_installed = starts(&INSTALLATION)
        || PYTHON_INSTALLATION.into_iter().any(contains)
        || path.ends_with(b".py")
        || !path.starts_with(b"/") && directory != AT_FDCWD && !is_listed(directory);
    !is_installed || is_change && !path.is_empty()
}

pub fn on_path(call: Syscall, place: Place) -> Option<Returned> {
    let path = call.path(place.argument);
    let next = place.argument + 1;
    let flags = opening::flags_of(call, place);
    let filled = match call.number {
        SYS_stat | SYS_lstat | SYS_newfstatat => Some(Filled::Whole(next, size_of::<stat>())),
        SYS_statx => Some(Filled::Whole(4, size_of::<statx>())),
        SYS_statfs => Some(Filled::Whole(next, size_of::<statfs>())),
        SYS_access | SYS_faccessat | SYS_faccessat2 => Some(Filled::Whole(0, 0)),
        SYS_readlink | SYS_readlinkat | SYS_listxattr | SYS_llistxattr => Some(Filled::Counted(next)),
        SYS_getxattr | SYS_lgetxattr => Some(Filled::Counted(2)),
        _ => None,
    };
    let is_change = flags.map_or(filled.is_none(), opening::is_change);
    if !is_recorded(path, place.directory, is_change) {
        if flags.is_some() && ACCELERATORS.iter().any(|prefix| path.starts_with(prefix)) {
            warn_of_device(path);
        }
        return None;
    }
    threads::enter(Patience::Endless, |session| {
        if !threads::is_recorded_thread() {
            session.warn_of_thread(path);
        }
        let relative_to = Some(place.directory).filter(|&fd| !path.starts_with(b"/") && is_listed(fd));
        let asked = Asked { question: Question::new(call.number, path), fd: relative_to };
        match (filled, flags) {
            (Some(filled), _) => session.ask(call, asked, filled),
            (_, Some(flags)) => session.open(call, place, flags, asked),
            _ if call.number == SYS_chdir => session.change_directory(call, asked),
            _ => session.change_path(call, place, asked),
        }
    })
}

fn warn_of_device(path: &[u8]) {
    if rustix::fs::stat(path).is_ok() {
        threads::enter(Patience::Brief, |session| {
            session.warn_once("device", || {
                format!(
                    "opens the device {}. No checkpoint can bring back what it holds, so the job will halt if \
                     this rank fails while it is open",
                    show(path)
                )
            });
        });
    }
}
