//! A process of the script captures itself, and leaves the image where the rank can read it.

use super::board;
use regrow_shm::fd;
use regrow_snapshot::{Captured, Options, Staging};
use regrow_sys::{procfs, raw};
use rustix::fs::MemfdFlags;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// How the name of a file begins that holds the reason why there is no image.
pub const REFUSAL: &str = "regrow-script-refusal";

pub enum Taken {
    /// The image or a refusal, unless there was no room for either.
    Original(Option<OwnedFd>),
    Restored,
}

/// The file's name is `kind` and then `suffix`. Whoever restores it must give the `pipes`.
pub fn take(kind: &str, suffix: &str, pipes: &[RawFd]) -> Taken {
    let Ok(file) = rustix::fs::memfd_create(format!("{kind}{suffix}"), MemfdFlags::CLOEXEC) else {
        return Taken::Original(None);
    };
    regrow_snapshot::launcher_gave(board().input(), fd::OUTPUTS);
    let options = Options {
        ignore_fds: &fd::UNCAPTURED,
        placeholder_fds: pipes,
        substitutes: &regrow_files::machine::substitutes(),
        surroundings: regrow_files::machine::SURROUNDINGS,
        leaves_out_children: true,
        ..Options::default()
    };
    let cpus = sched_getaffinity(None);
    let pid = regrow_threads::ids::shown_pid();
    match regrow_snapshot::capture(&mut Staging::new(file.as_raw_fd()), &options, &mut || ()) {
        Ok(Captured::Original { len, .. }) => {
            Taken::Original(rustix::fs::ftruncate(&file, len).ok().map(|()| file))
        }
        Err(error) => Taken::Original(refusal(suffix, &error.to_string())),
        Ok(Captured::Restored) => {
            // Its descriptor did not come back.
            std::mem::forget(file);
            regrow_files::forget_host();
            regrow_threads::ids::keep_pid(pid);
            cpus.iter().for_each(keep_cpus);
            super::members::watch();
            Taken::Restored
        }
    }
}

/// A restored process has the rank's. It keeps no more than it had, and those very ones where it can.
fn keep_cpus(before: &CpuSet) {
    let Ok(mut present) = sched_getaffinity(None) else { return };
    for cpu in (0..CpuSet::MAX_CPU).filter(|&cpu| !before.is_set(cpu)) {
        if present.count() > before.count() {
            present.unset(cpu);
        }
    }
    let _ = sched_setaffinity(None, &present);
}

pub fn refusal(suffix: &str, reason: &str) -> Option<OwnedFd> {
    let file = rustix::fs::memfd_create(format!("{REFUSAL}{suffix}"), MemfdFlags::CLOEXEC).ok()?;
    rustix::io::write(&file, reason.as_bytes()).ok().map(|_| file)
}

pub fn publish(file: OwnedFd) {
    raw(libc::SYS_dup3, [file.as_raw_fd() as usize, fd::IMAGE as usize, libc::O_CLOEXEC as usize, 0]);
}

pub fn withdraw() {
    raw(libc::SYS_close, [fd::IMAGE as usize, 0, 0, 0]);
}

/// The suffix of what that process has published, if it is of this kind.
pub fn published(pid: u32, kind: &str) -> Option<String> {
    let name = String::from_utf8(procfs::link(pid, &format!("fd/{}", fd::IMAGE))).ok()?;
    Some(name.strip_prefix("/memfd:")?.strip_prefix(kind)?.strip_suffix(" (deleted)")?.into())
}

/// Empty if it has been withdrawn.
pub fn read(pid: u32) -> Vec<u8> {
    procfs::read(pid, &format!("fd/{}", fd::IMAGE))
}

/// For `regrow` to restore. The file survives `exec`.
pub fn as_file(mut image: &[u8]) -> rustix::io::Result<OwnedFd> {
    let file = rustix::fs::memfd_create("script", MemfdFlags::empty())?;
    while !image.is_empty() {
        image = &image[rustix::io::write(&file, image)?..];
    }
    Ok(file)
}
