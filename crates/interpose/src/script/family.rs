//! What `/proc` says of the processes around the rank.

use super::board;
use rustix::fs::{Mode, OFlags};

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
            if !matches!(rustix::io::read(&file, rustix::buffer::spare_capacity(&mut bytes)), Ok(1..)) {
                break;
            }
        }
    }
    bytes
}

/// Empty if the process has gone.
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

pub fn group(pid: u32) -> Option<u32> {
    let group = rustix::process::getpgid(Some(rustix::process::Pid::from_raw(pid as i32)?));
    group.ok().map(|it| it.as_raw_pid() as u32)
}

/// Whether any of its threads has yet to begin to exit.
pub fn is_alive(pid: u32) -> bool {
    let threads = || rustix::fs::open(format!("/proc/{pid}/task"), OFlags::CLOEXEC, Mode::empty());
    let has_memory = |it: rustix::fs::DirEntry| {
        numbers(it.file_name().to_bytes()).any(|thread| !link(pid, &format!("task/{thread}/exe")).is_empty())
    };
    !link(pid, "exe").is_empty()
        || threads().and_then(rustix::fs::Dir::new).into_iter().flatten().flatten().any(has_memory)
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

/// From its parent to the process that the daemon started. Empty if it does not descend from that.
pub fn ancestors(pid: u32) -> Vec<u32> {
    let line: Vec<u32> = std::iter::successors(Some(pid), |&pid| parent(pid)).collect();
    let first = line.iter().position(|&pid| Some(pid) == board().first_process());
    line[1..=first.unwrap_or(0)].to_vec()
}

/// In the rank: its script's and its own live processes that are not above it, nor below it unless `with_children`. One whose
/// parent has gone is known by its process group, or by the board, which no watched process can close.
pub fn beside(with_children: bool) -> Vec<u32> {
    let rank = crate::threads::real_pid() as u32;
    let line = |pid| Vec::from_iter(std::iter::successors(Some(pid), |&pid| parent(pid)));
    let board_of = |pid| {
        let names = [regrow_shm::fd::BOARD, regrow_shm::fd::LENT_BOARD].map(|fd| format!("fd/{fd}"));
        let name = names.iter().find(|name| link(pid, name).starts_with(b"/memfd:regrow-board"))?;
        rustix::fs::stat(format!("/proc/{pid}/{name}")).ok().map(|status| status.st_ino)
    };
    let (above, own_board) = (line(rank), board_of(rank));
    let groups = [group(rank), board().first_process().and_then(group)];
    let all = rustix::fs::open(c"/proc", OFlags::CLOEXEC, Mode::empty()).and_then(rustix::fs::Dir::new);
    let pids = all.into_iter().flatten().flatten().filter_map(|it| numbers(it.file_name().to_bytes()).next());
    let keeper = board().keeper();
    pids.filter(|&pid| !above.contains(&pid) && Some(pid) != keeper)
        .filter(|&pid| {
            group(pid).is_some_and(|it| groups.contains(&Some(it)))
                || board_of(pid).is_some_and(|it| Some(it) == own_board)
        })
        .filter(|&pid| !link(pid, "exe").is_empty() && (with_children || !line(pid).contains(&rank)))
        .collect()
}
