//! The rank's first ids in its own view of `/proc`.

use libc::{SYS_readlink, SYS_readlinkat};
use regrow_sys::process::real_pid;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Syscall, buffer, role};
use regrow_threads as threads;
use regrow_threads::ids::{GROUP, PARENT, PID, SESSION, START, gettid, is_thread, meant_thread, shown_tid};
use std::sync::atomic::Ordering::Relaxed;

/// The id that follows `prefix` in `path`, and what follows that.
pub fn id_in<'path>(path: &'path [u8], prefix: &[u8]) -> Option<(i32, &'path [u8])> {
    let rest = path.strip_prefix(prefix)?;
    let (name, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len()));
    Some((str::from_utf8(name).ok()?.parse().ok()?, rest))
}

/// If `path` is in the rank's directory under `/proc`, what follows that directory.
pub fn in_own_proc(path: &[u8]) -> Option<&[u8]> {
    id_in(path, b"/proc/").filter(|&(pid, _)| pid == PID.load(Relaxed)).map(|(_, rest)| rest)
}

/// `/proc/PID` is a directory, but `/proc/self` is a link to that.
fn past_link(rest: &[u8]) -> &[u8] {
    if rest.is_empty() { b"/." } else { rest }
}

/// The path that the kernel knows, with its NUL, if `path` has the id of the rank or of one of its threads.
pub fn real_path(path: &[u8]) -> Option<Vec<u8>> {
    // Each thread has a hidden directory beside the process's, of which these two files describe the whole process.
    if let Some((tid, rest)) = id_in(path, b"/proc/").filter(|&(id, _)| id != PID.load(Relaxed))
        && let tid = meant_thread(tid)
        && is_thread(tid)
    {
        let is_of_all = tid == real_pid() || rest == b"/stat" || rest.starts_with(b"/task");
        let task = if is_of_all { String::new() } else { format!("/task/{tid}") };
        return Some([b"/proc/self", task.as_bytes(), past_link(rest), b"\0"].concat());
    }
    let rest = in_own_proc(path).map(past_link).or_else(|| path.strip_prefix(b"/proc/self"))?;
    let real = match id_in(rest, b"/task/") {
        Some((tid, rest)) => [format!("/proc/self/task/{}", meant_thread(tid)).as_bytes(), rest].concat(),
        None => [b"/proc/self", rest].concat(),
    };
    (real != path).then(|| [&real[..], b"\0"].concat())
}

/// Lists `/proc/self/task`.
pub fn list_threads(call: Syscall) -> Option<Returned> {
    let is_of_threads = || path_of(call.int(0)) == format!("/proc/{}/task", real_pid()).as_bytes();
    (call.number == libc::SYS_getdents64 && role::is_rank() && !threads::is_inside() && is_of_threads())
        .then(|| super::listing::renumber(call, |tid| Some(shown_tid(tid))))?
}

/// Reads one of the two links that name the caller.
pub fn read_link(call: Syscall) -> Option<Returned> {
    let path = [SYS_readlink, SYS_readlinkat].iter().position(|&number| number == call.number)?;
    let text = match call.path(path) {
        _ if !role::is_rank() || call.int(path + 2) <= 0 => return None,
        b"/proc/self" => PID.load(Relaxed).to_string(),
        b"/proc/thread-self" => format!("{}/task/{}", PID.load(Relaxed), gettid()),
        _ => return None,
    };
    // SAFETY: the kernel would write there.
    let room = unsafe { buffer(call.args[path + 1], call.args[path + 2].min(text.len())) };
    room.copy_from_slice(&text.as_bytes()[..room.len()]);
    Some(room.len() as Returned)
}

/// Puts the first incarnation's ids and its start into the `len` bytes that have been read from `/proc/self/stat`, and returns
/// their new length. By those a library such as psutil tells a process from another that has been given its id.
pub fn disguise_status(buffer: &mut [u8], len: usize) -> Option<usize> {
    let ids = [(1, &PID), (4, &PARENT), (5, &GROUP), (6, &SESSION)];
    let line = edit_stat(&buffer[..len], |field, _| match field {
        22 => Some(START.load(Relaxed).to_string()),
        _ => ids.iter().find(|it| it.0 == field).map(|it| it.1.load(Relaxed).to_string()),
    })?;
    buffer.get_mut(..line.len())?.copy_from_slice(&line);
    Some(line.len())
}

/// Replaces fields in the line of a `stat`. They are numbered from 1, as in the kernel's manual.
pub fn edit_stat(line: &[u8], replace: impl Fn(usize, &str) -> Option<String>) -> Option<Vec<u8>> {
    let line = line.strip_suffix(b"\n")?;
    // The name is in brackets, and may contain anything.
    let (from, to) = (line.iter().position(|&it| it == b' ')?, line.iter().rposition(|&it| it == b')')? + 2);
    let edit = |fields: &[u8], first: usize| {
        let fields = str::from_utf8(fields).ok()?.split(' ').zip(first..);
        Some(Vec::from_iter(fields.map(|(old, at)| replace(at, old).unwrap_or_else(|| old.into()))).join(" "))
    };
    let (head, tail) = (edit(&line[..from], 1)?, edit(line.get(to..)?, 3)?);
    Some([head.as_bytes(), &line[from..to], tail.as_bytes(), b"\n"].concat())
}
