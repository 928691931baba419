//! What `/proc` says of the processes around the rank.

use super::board;
use rustix::fs::{Mode, OFlags};

/// Empty if the process has gone.
pub fn read(pid: u32, name: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Ok(file) = rustix::fs::open(format!("/proc/{pid}/{name}"), OFlags::CLOEXEC, Mode::empty()) {
        loop {
            bytes.reserve(bytes.len().max(512));
            if !matches!(rustix::io::read(&file, rustix::buffer::spare_capacity(&mut bytes)), Ok(1..)) {
                break;
            }
        }
    }
    bytes
}

/// Likewise.
pub fn link(pid: u32, name: &str) -> Vec<u8> {
    rustix::fs::readlink(format!("/proc/{pid}/{name}"), Vec::new()).unwrap_or_default().into_bytes()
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

pub fn children(pid: u32) -> Vec<u32> {
    numbers(&read(pid, &format!("task/{pid}/children"))).collect()
}

/// From its parent to the process that the daemon started. Empty if it does not descend from that.
pub fn ancestors(pid: u32) -> Vec<u32> {
    let line: Vec<u32> = std::iter::successors(Some(pid), |&pid| parent(pid)).collect();
    let first = line.iter().position(|&pid| Some(pid) == board().first_process());
    line[1..=first.unwrap_or(0)].to_vec()
}
