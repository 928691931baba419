//! `program | tee log`. What `tee` has written when a rank fails cannot be known, and no checkpoint holds its pipe.
//!
//! So at `MPI_Init` the rank takes over its work. It lets `tee` see the end of its input, prints where `tee` did,
//! and from then on also writes what it prints to the same files, as it would to any of its own.
//! A process above it that has the pipe too, as in `/usr/bin/time program | tee log`, does likewise, and goes first.

use super::board;
use super::sharing::descriptors;
use crate::Session;
use crate::children::pipes;
use libc::{SYS_close, SYS_close_range, SYS_sendfile, SYS_splice, SYS_write};
use regrow_files::replace_descriptor;
use regrow_files::session::Layer;
use regrow_shm::{clock, fd};
use regrow_sys::paths::show;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::procfs::{self, flags_and_offset, path_of};
use regrow_sys::upcalls::make;
use regrow_sys::{Returned, Syscall, borrow, failure, family, role};
use regrow_threads::Patience;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, WaitOptions};
use std::ffi::CString;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// How long the shell is given to start `tee`, and `tee` to finish.
const PATIENCE: Duration = Duration::from_secs(10);
const NAP: Duration = Duration::from_millis(2);
/// Away from the numbers that the program would be given.
const ASIDE: RawFd = 900;
/// Where a process of the script has the log. Its commands inherit that, and a restore finds it like any of its files.
const LOG: RawFd = fd::RECEIPTS - 1;

struct Tee {
    pid: u32,
    appends: bool,
    files: Vec<CString>,
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = clock() + PATIENCE;
    (0..).take_while(|&count| count < 2 || clock() < deadline).find_map(|_| {
        attempt().or_else(|| {
            sleep(NAP);
            None
        })
    })
}

/// The child of the rank or of an ancestor that is at the other end of `pipe`, once it runs its own program.
fn reader_of(pipe: &[u8], line: &[u32]) -> Option<u32> {
    let is_reading = |pid| {
        // A companion polls in place of reading.
        let place = String::from_utf8_lossy(&procfs::read(pid, "wchan")).into_owned();
        place.ends_with("pipe_read") || place.contains("poll") && !line.contains(&pid)
    };
    eventually(|| {
        let mut children = line.iter().flat_map(|&pid| procfs::children(pid));
        let reader = children.find(|&pid| procfs::link(pid, "fd/0") == pipe);
        let has_settled = |pid| !procfs::link(pid, "exe").ends_with(b"sh") || is_reading(pid);
        reader.map_or_else(|| line.iter().any(|&pid| is_reading(pid)), has_settled).then_some(reader)
    })?
}

fn holding(pid: u32, pipe: &[u8]) -> Vec<RawFd> {
    descriptors(pid).filter(|fd| procfs::link(pid, &format!("fd/{fd}")) == pipe).collect()
}

fn has_log(pid: u32) -> bool {
    flags_and_offset((pid, LOG)).is_some_and(|it| it.0 as i32 & libc::O_APPEND != 0)
}

/// Where that process of the script has the log, if this is to get what it writes to `fd`.
pub fn log_for(pid: u32, fd: RawFd) -> Option<RawFd> {
    (has_log(pid) && procfs::link(pid, &format!("fd/{fd}")) == path_of(fd::OUTPUTS[0])).then_some(LOG)
}

/// That process is about to run `program`, or to go on with it, where nothing copies what it prints.
pub fn doubt_log(pid: u32, program: &[u8]) {
    let is_logged = |fd| log_for(pid, fd).is_some() || role::is_rank() && pipes::is_copied_to_logs(fd);
    if [1, 2].into_iter().any(is_logged) {
        regrow_sys::doubt::note(&format!(
            "has run {}, whose output is missing from the log of `tee`. Add `2>&1 | cat` to that command",
            show(program)
        ));
    }
}

impl Tee {
    /// The one that this process prints to, with the pipe, once only those between it and the rank also have that.
    fn to_relieve() -> Option<(Tee, Vec<u8>)> {
        let [console, errors] = fd::OUTPUTS.map(path_of);
        let is_scripts = |path: &Vec<u8>| path.starts_with(b"pipe:") && ![&console, &errors].contains(&path);
        let pipe = [1, 2].map(path_of).into_iter().find(is_scripts)?;
        let rank = board().rank_process()?;
        let line = [vec![rank], family::ancestors(rank)].concat();
        let tee = Tee::at_end_of(&pipe, &line)?;
        // A script has one log, which gets all that it prints to the console.
        let is_unfit = |&pid: &u32| {
            !holding(pid, &pipe).is_empty()
                && (tee.files.len() != 1 || !holding(pid, &console).is_empty())
                && !has_log(pid)
        };
        if line[1..].iter().any(is_unfit) {
            return None;
        }
        let own = line.iter().position(|&pid| pid == real_pid() as u32)?;
        let is_in_the_way =
            |pid: &u32| *pid != tee.pid && !line[..=own].contains(pid) && !holding(*pid, &pipe).is_empty();
        eventually(|| (!line.iter().chain(&family::beside(true)).any(is_in_the_way)).then_some(()))?;
        Some((tee, pipe))
    }

    fn at_end_of(pipe: &[u8], line: &[u32]) -> Option<Tee> {
        let pid = reader_of(pipe, line)?;
        // This is empty for a moment in `exec`.
        let line = eventually(|| Some(procfs::read(pid, "cmdline")).filter(|line| line.ends_with(b"\0")))?;
        let mut words = line[..line.len() - 1].split(|&byte| byte == 0);
        let prints_to_console = procfs::link(pid, "fd/1") == path_of(fd::OUTPUTS[0]);
        if words.next()?.rsplit(|&byte| byte == b'/').next()? != b"tee" || !prints_to_console {
            return None;
        }
        let mut tee = Tee { pid, appends: false, files: Vec::new() };
        for word in words {
            match word {
                b"-a" | b"--append" | b"-ai" | b"-ia" => tee.appends = true,
                b"-i" | b"--ignore-interrupts" => {}
                _ if word.starts_with(b"-")
                    || word.starts_with(b"/dev/") && !word.starts_with(b"/dev/shm/") =>
                {
                    return None;
                }
                [b'/', ..] => tee.files.push(CString::new(word).ok()?),
                _ => {
                    tee.files.push(CString::new([&procfs::link(pid, "cwd"), &b"/"[..], word].concat()).ok()?)
                }
            }
        }
        Some(tee)
    }
}

/// Call once the rank has joined, from outside any session.
pub fn take_over_from_tee() {
    let Some((tee, pipe)) = role::is_rank().then(Tee::to_relieve).flatten() else { return };
    // No checkpoint may come between this and the end of `tee`.
    for fd in (0..ASIDE).filter(|&fd| path_of(fd) == pipe) {
        replace_descriptor(fd::OUTPUTS[0], fd);
        pipes::copy_to_logs(fd);
    }
    if eventually(|| procfs::link(tee.pid, "exe").is_empty().then_some(())).is_some() {
        // After `exec > >(tee log); exec program` it is the rank's child.
        let _ = rustix::process::waitpid(Pid::from_raw(tee.pid as i32), WaitOptions::empty());
    }
    // The script's processes append to it meanwhile.
    let appends = tee.appends || family::ancestors(real_pid() as u32).into_iter().any(has_log);
    for path in tee.files {
        let flags = libc::O_WRONLY | libc::O_CLOEXEC | if appends { libc::O_APPEND } else { 0 };
        // SAFETY: the path is a string, and the descriptor is ours. These go through the C library so as to be recorded.
        let log = unsafe {
            let opened = libc::open(path.as_ptr(), flags);
            libc::lseek(opened, 0, libc::SEEK_END);
            let log = libc::fcntl(opened, libc::F_DUPFD_CLOEXEC, ASIDE);
            libc::close(opened);
            log
        };
        // `tee` too goes on without a file that it cannot open.
        Session::enter(Patience::Endless, |session| session.files.logs.extend((log >= 0).then_some(log)));
    }
}

/// Call in a process that waits for the rank, before it is captured.
pub(super) fn take_over_in_script() {
    static HAS_TRIED: AtomicBool = AtomicBool::new(false);
    let Some((tee, pipe)) = (!HAS_TRIED.swap(true, Relaxed)).then(Tee::to_relieve).flatten() else { return };
    // `tee` may have yet to make it.
    let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE;
    let Ok(log) = rustix::fs::open(&tee.files[0], flags, Mode::from_raw_mode(0o666)) else { return };
    replace_descriptor(log.as_raw_fd(), LOG);
    holding(real_pid() as u32, &pipe).into_iter().for_each(|fd| replace_descriptor(fd::OUTPUTS[0], fd));
}

/// The error for a call that would bypass the log, or close it. The callers then write, or close one descriptor at a time.
fn refusal(call: Syscall, has_log: impl Fn() -> bool, is_logged: impl Fn(RawFd) -> bool) -> Option<Returned> {
    match call.number {
        SYS_sendfile if is_logged(call.int(0)) => Some(failure(libc::EINVAL)),
        SYS_splice if is_logged(call.int(2)) => Some(failure(libc::EINVAL)),
        // Only a tracer comes here with that. The C library then calls `writev`.
        libc::SYS_pwritev2 if call.stream_written().is_some_and(&is_logged) => Some(failure(libc::ENOSYS)),
        SYS_close_range if has_log() => Some(failure(libc::ENOSYS)),
        SYS_close if call.int(0) == LOG && has_log() => Some(failure(libc::EBADF)),
        _ => None,
    }
}

/// That for a call by a traced process.
pub fn refusal_for_log(pid: u32, call: Syscall) -> Option<Returned> {
    refusal(call, || has_log(pid), |fd| log_for(pid, fd).is_some())
}

/// A call by a process of the script. If that has a log, the log gets what it prints, and stays open. `route` gives the
/// call's result, if it has made that.
pub(super) fn keep_log(call: Syscall, route: impl FnOnce() -> Option<Returned>) -> Option<Returned> {
    let has_log = || rustix::fs::fcntl_getfl(borrow(LOG)).is_ok_and(|flags| flags.contains(OFlags::APPEND));
    let is_logged = |fd| has_log() && path_of(fd) == path_of(fd::OUTPUTS[0]);
    if !call.stream_written().is_some_and(is_logged) {
        return refusal(call, has_log, is_logged).or_else(route);
    }
    // A signal may cut it short, and the caller then writes the rest again.
    let printed = route().unwrap_or_else(|| call.execute());
    if printed > 0 {
        let joined = (call.number != SYS_write).then(|| call.bytes_written());
        let start = joined.as_ref().map_or(call.args[1], |it| it.as_ptr() as usize);
        make(Syscall { number: SYS_write, args: [LOG as usize, start, printed as usize, 0, 0, 0] });
    }
    Some(printed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_traced_program_cannot_print_past_the_log_with_pwritev2() {
        let refused = |fd| {
            refusal(
                Syscall { number: libc::SYS_pwritev2, args: [fd, 0, 0, usize::MAX, 0, 0] },
                || true,
                |it| it == 1,
            )
        };
        assert_eq!([refused(1), refused(3)], [Some(failure(libc::ENOSYS)), None]);
    }
}
