//! What an `exec` is about to run, and whether that will load this library.

use crate::outage::others::look_before;
use libc::*;
use regrow_code::unwatched::ignores_preload;
use regrow_sys::Syscall;
use regrow_sys::paths::{file_name, show};
use regrow_sys::process::real_pid;
use regrow_sys::procfs::path_of;
use rustix::io::Errno;
use std::ops::Range;

/// Whether the call starts a program that is not sure to load this library, and that may do more than list libraries.
pub fn cannot_be_watched(call: Syscall) -> bool {
    let (path, lists) = match call.number {
        SYS_execve => (call.path(0).to_vec(), 1),
        SYS_execveat => (path_through_descriptor(call), 2),
        _ => return false,
    };
    if look_before(call, || rustix::fs::access(&path[..], rustix::fs::Access::EXEC_OK)).is_err() {
        return false;
    }
    let (arguments, environment) = (words(call, lists), words(call, lists + 1));
    let has = |options: &[&str]| arguments.get(1).is_some_and(|it| options.contains(&&*show(it)));
    let variable = |name: &str| environment.iter().rev().find_map(|it| it.strip_prefix(name.as_bytes()));
    // A container may lack the library, or the `/proc` in which that finds the board.
    let is_there = |path: &[u8]| rustix::fs::access(path, rustix::fs::Access::READ_OK) != Err(Errno::NOENT);
    // `code` puts the library back into a list that has lost it, though not for `execveat`.
    let is_put_back = || call.number == SYS_execve && library().is_some_and(|it| is_there(&it));
    let is_preloaded = is_there(b"/proc/self/fd")
        && variable("LD_PRELOAD=")
            .is_some_and(|list| library_in(list).is_some_and(is_there) || is_put_back());
    match file_name(&path) {
        // That is how Python finds libraries, and what `ldd` runs.
        b"ldconfig" | b"ldconfig.real" if has(&["-p", "--print-cache", "--version"]) => false,
        name if name.starts_with(b"ld-linux") || name == b"ld.so" => {
            let is_program =
                |it: &&Vec<u8>| rustix::fs::stat(&it[..]).is_ok_and(|it| it.st_mode & S_IFMT == S_IFREG);
            let only_lists = has(&["--verify", "--list", "--version", "--help"])
                || variable("LD_TRACE_LOADED_OBJECTS=").is_some();
            let program = arguments.iter().skip(1).find(is_program);
            !only_lists
                && arguments.len() > 1
                && (!is_preloaded || program.is_none_or(|it| ignores_preload(it)))
        }
        _ => !is_preloaded || ignores_preload(&path),
    }
}

/// What `execveat` is about to run, even if that has no name.
fn path_through_descriptor(call: Syscall) -> Vec<u8> {
    let (descriptor, path) = (format!("/proc/self/fd/{}", call.int(0)).into_bytes(), call.path(1));
    match path {
        [] => descriptor,
        _ if path.starts_with(b"/") || call.int(0) == AT_FDCWD => path.to_vec(),
        _ => [&descriptor, &b"/"[..], path].concat(),
    }
}

/// The name of what `execve` or `execveat` is about to run.
pub fn program_of(call: Syscall) -> Vec<u8> {
    match call.number {
        SYS_execve => call.path(0).to_vec(),
        _ if call.path(1).is_empty() => path_of(call.int(0)),
        _ => path_through_descriptor(call),
    }
}

/// The arguments or the environment of an `execve`.
pub fn words(call: Syscall, argument: usize) -> Vec<Vec<u8>> {
    let addresses = (0..).take_while(|_| call.args[argument] != 0).map_while(|index| {
        let slot = call.with(0, call.args[argument] + index * size_of::<usize>());
        slot.input::<usize>(0).filter(|&address| address != 0)
    });
    addresses.map(|address| call.with(0, address).path(0).to_vec()).collect()
}

pub fn entries(preload: &[u8]) -> impl Iterator<Item = &[u8]> {
    preload.split(|byte| b": ".contains(byte)).filter(|entry| !entry.is_empty())
}

pub fn is_library(path: &[u8]) -> bool {
    path.rsplit(|&byte| byte == b'/').next().is_some_and(|name| name.starts_with(b"libmpi.so.12"))
}

/// Regrow's library, if this value of `LD_PRELOAD` has it.
pub fn library_in(preload: &[u8]) -> Option<&[u8]> {
    entries(preload).find(|path| is_library(path))
}

/// The path from which this library was mapped, unless the loader would split that.
pub fn library() -> Option<Vec<u8>> {
    let own = library as *const () as usize;
    let (_, path) = mapped_code().into_iter().find(|(addresses, _)| addresses.contains(&own))?;
    regrow_code::Preload::can_name(&path).then_some(path)
}

/// Whether this is that library, or one of its aliases.
pub fn is_regrows(path: &[u8]) -> bool {
    is_library(path) || is_alias(path)
}

pub fn is_alias(path: &[u8]) -> bool {
    regrow_code::ALIASES.iter().any(|alias| {
        path.ends_with(alias.as_bytes()) || alias.as_bytes().strip_prefix(b"regrow/") == Some(path)
    })
}

pub fn mapped_code() -> Vec<(Range<usize>, Vec<u8>)> {
    mapped_files().into_iter().filter(|area| area.1).map(|(addresses, _, path)| (addresses, path)).collect()
}

/// Each area of memory at which a file is mapped, and whether as code.
pub fn mapped_files() -> Vec<(Range<usize>, bool, Vec<u8>)> {
    crate::areas::select(real_pid(), |it| {
        let (addresses, is_code) =
            (it.start as usize..it.end as usize, i32::from(it.protection) & PROT_EXEC != 0);
        (it.name.starts_with(b"/") && !it.name.starts_with(b"/memfd:"))
            .then(|| (addresses, is_code, it.name.to_vec()))
    })
}
