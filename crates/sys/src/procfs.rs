//! What `/proc` says of processes and their descriptors.
//!
//! The C library's ways to read a file or list a directory would come back here, or use the program's heap.

use rustix::fs::{Mode, OFlags};
use std::os::fd::RawFd;

/// Empty if the process has gone.
pub fn read(pid: u32, name: &str) -> Vec<u8> {
    read_at(format!("/proc/{pid}/{name}").as_bytes())
}

/// The whole of a small file. Empty if it cannot be opened.
pub fn read_at(path: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Ok(file) = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()) {
        loop {
            bytes.reserve(bytes.len().max(512));
            if !matches!(
                rustix::io::read(&file, rustix::buffer::spare_capacity(&mut bytes)),
                Ok(1..) | Err(rustix::io::Errno::INTR)
            ) {
                break;
            }
        }
    }
    bytes
}

/// Empty if the process has gone.
pub fn link(pid: u32, name: &str) -> Vec<u8> {
    link_at(&format!("/proc/{pid}/{name}"))
}

/// Empty if it cannot be read.
pub fn link_at(path: &str) -> Vec<u8> {
    rustix::fs::readlink(path, Vec::new()).unwrap_or_default().into_bytes()
}

pub fn name(pid: u32) -> String {
    String::from_utf8_lossy(read(pid, "comm").trim_ascii()).into_owned()
}

fn numbers(text: &[u8]) -> impl Iterator<Item = u32> {
    text.split(u8::is_ascii_whitespace).filter_map(|word| str::from_utf8(word).ok()?.parse().ok())
}

pub fn parent(pid: u32) -> Option<u32> {
    // It is the first number after the name, which is in brackets and may contain anything.
    numbers(read(pid, "stat").rsplit(|&byte| byte == b')').next()?).next().filter(|&parent| parent != 0)
}

pub fn group(pid: u32) -> Option<u32> {
    let group = rustix::process::getpgid(Some(rustix::process::Pid::from_raw(pid as i32)?));
    group.ok().map(|it| it.as_raw_pid() as u32)
}

/// Whether any of its threads has yet to begin to exit.
pub fn is_alive(pid: u32) -> bool {
    let has_memory = |thread| !link(pid, &format!("task/{thread}/exe")).is_empty();
    !link(pid, "exe").is_empty() || list(&format!("/proc/{pid}/task")).any(has_memory)
}

/// What a wait for it will say, if it has ended.
pub fn status_of_zombie(pid: u32) -> Option<i32> {
    let stat = read(pid, "stat");
    let fields = stat.rsplit(|&byte| byte == b')').next().filter(|it| it.starts_with(b" Z"))?;
    numbers(fields.split(|&byte| byte == b' ').nth(50)?).next().map(|status| status as i32)
}

pub fn children(pid: u32) -> Vec<u32> {
    numbers(&read(pid, &format!("task/{pid}/children"))).collect()
}

pub fn proc_path(fd: RawFd) -> String {
    if fd == libc::AT_FDCWD { "/proc/self/cwd".into() } else { format!("/proc/self/fd/{fd}") }
}

pub fn path_of(fd: RawFd) -> Vec<u8> {
    link_at(&proc_path(fd))
}

pub fn flags_and_offset((pid, fd): (u32, RawFd)) -> Option<(u32, u64)> {
    let text = String::from_utf8(read(pid, &format!("fdinfo/{fd}"))).ok()?;
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let flags = u32::from_str_radix(field("flags:")?, 8).ok()? & !OFlags::CLOEXEC.bits();
    Some((flags, field("pos:")?.parse().ok()?))
}

/// The ids in a directory of processes, threads or descriptors. Empty if it cannot be opened.
pub fn list(directory: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = rustix::fs::open(directory, OFlags::CLOEXEC, Mode::empty()).and_then(rustix::fs::Dir::new);
    entries.into_iter().flatten().flatten().filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok())
}

/// A process and all above it, from the bottom.
pub fn lineage(pid: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(pid), |&pid| parent(pid))
}

/// Every process that this one can see, but itself.
pub fn other_processes() -> impl Iterator<Item = u32> {
    let own = crate::process::real_pid() as u32;
    list("/proc").filter(move |&pid| pid != own)
}

/// The path in `/proc` of each descriptor that a process has.
pub fn descriptors(pid: u32) -> impl Iterator<Item = String> {
    list(&format!("/proc/{pid}/fd")).map(move |fd| format!("/proc/{pid}/fd/{fd}"))
}
