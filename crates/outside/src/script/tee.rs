//! `program | tee log`. What `tee` has written when a rank fails cannot be known, and no checkpoint holds its pipe.
//!
//! So at `MPI_Init` the rank takes over its work. It lets `tee` see the end of its input, prints where `tee` did,
//! and from then on also writes what it prints to the same files, as it would to any of its own.

use super::family;
use crate::Session;
use crate::children::pipes;
use crate::files::{path_of, replace_descriptor};
use crate::threads::{self, Patience};
use regrow_shm::fd;
use std::ffi::CString;
use std::os::fd::RawFd;
use std::time::Duration;

/// How long the shell is given to start `tee`, and `tee` to finish.
const PATIENCE: (u32, Duration) = (5000, Duration::from_millis(2));
/// Away from the numbers that the program would be given.
const ASIDE: RawFd = 900;

struct Tee {
    pid: u32,
    appends: bool,
    files: Vec<CString>,
}

fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    (0..PATIENCE.0).find_map(|_| {
        attempt().or_else(|| {
            let _ = rustix::thread::nanosleep(&PATIENCE.1.try_into().expect("it is short"));
            None
        })
    })
}

/// The process that the rank's parent has put at the other end of `pipe`, once it runs its own program.
fn reader_of(pipe: &[u8]) -> Option<u32> {
    let parent = *family::ancestors(threads::real_pid() as u32).first()?;
    if family::link(parent, "fd/1") == pipe {
        return None;
    }
    let is_reading = |pid| family::read(pid, "wchan").ends_with(b"pipe_read");
    eventually(|| {
        let reader = family::children(parent).into_iter().find(|&pid| family::link(pid, "fd/0") == pipe);
        let has_settled = |pid| family::link(pid, "exe") != family::link(parent, "exe") || is_reading(pid);
        reader.map_or(is_reading(parent), has_settled).then_some(reader)
    })?
}

impl Tee {
    fn at_end_of(pipe: &[u8]) -> Option<Tee> {
        let pid = reader_of(pipe)?;
        // This is empty for a moment in `exec`.
        let line = eventually(|| Some(family::read(pid, "cmdline")).filter(|line| line.ends_with(b"\0")))?;
        let mut words = line[..line.len() - 1].split(|&byte| byte == 0);
        let prints_to_console = family::link(pid, "fd/1") == path_of(fd::OUTPUTS[0]);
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
                    tee.files.push(CString::new([&family::link(pid, "cwd"), &b"/"[..], word].concat()).ok()?)
                }
            }
        }
        Some(tee)
    }
}

/// Call once the rank has joined, from outside any session.
pub fn take_over_from_tee() {
    let pipe = path_of(1);
    if !threads::is_rank() || !pipe.starts_with(b"pipe:") || pipe == path_of(fd::OUTPUTS[0]) {
        return;
    }
    let Some(tee) = Tee::at_end_of(&pipe) else { return };
    // No checkpoint may come between this and the end of `tee`.
    for fd in (0..ASIDE).filter(|&fd| path_of(fd) == pipe) {
        replace_descriptor(fd::OUTPUTS[0], fd);
        pipes::copy_to_logs(fd);
    }
    eventually(|| family::link(tee.pid, "exe").is_empty().then_some(()));
    for path in tee.files {
        let flags = libc::O_WRONLY | libc::O_CLOEXEC | if tee.appends { libc::O_APPEND } else { 0 };
        // SAFETY: the path is a string, and the descriptor is ours. These go through the C library so as to be recorded.
        let log = unsafe {
            let opened = libc::open(path.as_ptr(), flags);
            libc::lseek(opened, 0, libc::SEEK_END);
            let log = libc::fcntl(opened, libc::F_DUPFD_CLOEXEC, ASIDE);
            libc::close(opened);
            log
        };
        // `tee` too goes on without a file that it cannot open.
        threads::enter(Patience::Endless, |session| session.outside.logs.extend((log >= 0).then_some(log)));
    }
}

impl Session<'_> {
    /// `bytes` are being printed to what was the pipe to `tee`.
    pub(crate) fn write_logs(&mut self, bytes: &[u8]) {
        for log in self.outside.logs.clone() {
            self.write_for_program(log, bytes);
        }
    }
}
