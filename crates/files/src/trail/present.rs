//! What a second run may learn of the present while it is still repeating the past.
//!
//! Others may have acted on changes that it has yet to ask for. So a look that the trail does not answer halts the job, unless
//! it is at the looker itself, at the operating system or at the machine.

use super::step::is_followed_file;
use libc::*;
use regrow_sys::paths::components;
use regrow_sys::process::real_pid;
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Syscall};
use std::os::fd::RawFd;

const OF_MACHINE: &str = "cgroups cmdline cpuinfo devices driver filesystems meminfo mounts stat sys version";
const OF_PROCESS: &str = "attr auxv cgroup cmdline comm cpuset environ exe gid_map limits loginuid maps mountinfo \
                          mounts ns numa_maps setgroups smaps stat statm status uid_map";

/// Whether such a look may see this absolute path. `own` is the looker's id.
pub fn is_steady(path: &[u8], own: i32, has_file: impl Fn(RawFd) -> bool) -> bool {
    let is_in = |names: &str, name: &[u8]| names.split(' ').any(|it| it.as_bytes() == name);
    let number = |digits| str::from_utf8(digits).ok()?.parse().ok();
    let is_own = |name| is_in("self thread-self", name) || number(name) == Some(own);
    let parts = Vec::from_iter(components(path));
    let of_process = match parts[..] {
        [b"proc" | b"dev", ..] if parts.contains(&&b".."[..]) => return false,
        [b"dev", b"fd", ..] => &parts[1..],
        [b"proc", name, b"task", _, ref rest @ ..] | [b"proc", name, ref rest @ ..] if is_own(name) => rest,
        [b"proc", name, ..] => return is_in(OF_MACHINE, name),
        _ => return true,
    };
    match *of_process {
        [] | [b"fd" | b"task"] => true,
        [b"fd", fd] => !number(fd).is_some_and(has_file),
        [name, ..] => is_in(OF_PROCESS, name),
    }
}

/// Whether the clock shows the date, as files' times do. Others only tell how long something has taken.
fn is_calendar(clock: c_int) -> bool {
    matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_REALTIME_ALARM | CLOCK_TAI)
}

/// Whether the call tells the date, or asks after a process that is not `is_own`.
pub fn asks_the_time_or_after_others(call: Syscall, is_own: impl Fn(i32) -> bool) -> bool {
    match call.number {
        SYS_clock_gettime => is_calendar(call.int(0)),
        SYS_time | SYS_gettimeofday | SYS_adjtimex | SYS_clock_adjtime => true,
        // Zero would be its group.
        SYS_kill => !is_own(call.int(0)),
        _ => {
            regrow_sys::process::arguments_with_ids(call).any(|at| call.int(at) != 0 && !is_own(call.int(at)))
        }
    }
}

/// For a call that no trail answers.
pub fn is_seen_by(call: Syscall) -> bool {
    let is_steady = |path: &[u8]| is_steady(path, real_pid(), is_followed_file);
    let is_own = |id| rustix::fs::stat(format!("/proc/self/task/{id}")).is_ok();
    match call.op() {
        op if let Some(place) = op.place() => match call.path(place.argument) {
            path if path.starts_with(b"/") => !is_steady(path),
            path => !is_steady(&[&path_of(place.directory)[..], b"/", path].concat()),
        },
        Op::Request { fd, request } => request == FIONREAD && is_followed_file(fd),
        Op::List(fd) if path_of(fd) == b"/proc" => true,
        Op::Close(_) | Op::CloseRange | Op::Duplicate { .. } | Op::Control { .. } | Op::Map { .. } => false,
        op if op.takes_descriptor() => call.int(0) >= 0 && !is_steady(&path_of(call.int(0))),
        _ => asks_the_time_or_after_others(call, is_own),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_looker_itself_and_the_machine_are_steady() {
        let is_steady = |path: &str| is_steady(path.as_bytes(), 7, |fd| fd == 3);
        let steady = "/etc/passwd /dev/null /proc /proc/7 /proc/self/maps /proc/self/task/8/stat /dev/fd/63 /proc/sys/a";
        let telling = "/proc/8 /proc/8/stat /proc/uptime /proc/locks /proc/self/root/a /proc/7/cwd/a /dev/fd/3 \
                       /proc/self/task/8/fd/3 /dev/fd/4/a /proc/self/net/tcp /proc/sys/../8";
        steady.split(' ').for_each(|path| assert!(is_steady(path), "{path}"));
        telling.split(' ').for_each(|path| assert!(!is_steady(path), "{path}"));
    }
}
