//! Programs that run without Regrow's library, and the computers on which they have run.
//!
//! Such a program may leave a file on its computer's own disk, keep a process id, or go by the time at which a resume has
//! put a file back. None of that matters unless a rank is restarted or resumed from or on that computer, earlier or later.
//!
//! ```text
//! computers/1f3a      a file that names such a program, or a directory for such a restart, whichever came first
//! computers/rank-7    the computer on which rank 7 began. A restart has marked each that it has been on since
//! ```
//!
//! The two marks have one name, so whoever comes second is told so by the file server, whatever its machine has cached.
//! They outlast a leg, but a copy of the job directory lacks other machines'. So the consensus group marks the machine too.

use crate::form::{Interpreter, interpreter_in, is_go};
use regrow_shm::Board;
use rustix::fs::{Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

/// The kernel's limit on scripts that are each other's interpreters.
const MOST_INTERPRETERS: u32 = 5;

/// False only if the file, or the interpreter that it names, is sure to load what `LD_PRELOAD` says.
pub fn ignores_preload(path: &[u8]) -> bool {
    let mut path = path.to_vec();
    for _ in 0..=MOST_INTERPRETERS {
        // Then nothing runs.
        let Ok(status) = rustix::fs::stat(&path[..]) else { return false };
        if status.st_mode & libc::S_IFMT != libc::S_IFREG {
            return false;
        }
        let Ok(file) = rustix::fs::open(&path[..], OFlags::CLOEXEC, Mode::empty()) else { return true };
        let mut head = vec![0; 4096];
        let Ok(len) = rustix::io::read(&file, &mut head[..]) else { return true };
        // What is read here counts as the process's work, which must not make an idle loop look busy.
        let read = |bytes: &mut [u8], at| match at {
            0 => Some(len).inspect(|_| bytes[..len].copy_from_slice(&head[..len])),
            _ => rustix::io::pread(&file, &mut bytes[..512], at).ok(),
        };
        match interpreter_in(status.st_size as u64, read) {
            Some(Interpreter::Script(next, _)) => path = next.as_os_str().as_bytes().to_vec(),
            Some(Interpreter::Loader(_)) => return is_privileged(&path, &status) || is_go(&head[..len]),
            // The kernel refuses a text, and the caller then gives it to a shell.
            None => return head[..len.min(64)].contains(&0),
        }
    }
    false
}

/// Whether to run it changes the user, the group or the capabilities.
pub fn gains_privilege(path: &[u8]) -> bool {
    rustix::fs::stat(path).is_ok_and(|status| is_privileged(path, &status))
}

fn is_privileged(path: &[u8], status: &rustix::fs::Stat) -> bool {
    let (user, group) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    status.st_mode & libc::S_ISUID != 0 && status.st_uid != user
        || status.st_mode & libc::S_ISGID != 0 && status.st_gid != group
        || user != 0 && rustix::fs::getxattr(path, "security.capability", &mut [0; 0]).is_ok()
}

/// Whether `--trust` has given this program's name, or a path that leads to it.
pub fn is_trusted(board: &Board<impl AsFd>, program: &[u8]) -> bool {
    let inode = |path: &[u8]| rustix::fs::stat(path).ok().map(|status| (status.st_dev, status.st_ino));
    board.trusted().split(|&byte| byte == b'\n').any(|trusted| match trusted {
        [] => false,
        [b'/', ..] => inode(trusted).is_some_and(|it| inode(program) == Some(it)),
        name => program.rsplit(|&byte| byte == b'/').next() == Some(name),
    })
}

/// It continues a sentence that starts with a rank's name.
pub fn doubt_about(program: &str) -> String {
    format!(
        "has used a computer on which the job ran {program}, which cannot be watched, and a rank was restarted or resumed \
         from or on that computer. Give `--trust` with that program if a restart cannot affect what it does"
    )
}

fn path(board: &Board<impl AsFd>, name: &str) -> Vec<u8> {
    [&board.computers()[..], b"/", name.as_bytes()].concat()
}

fn create(path: &[u8], text: &[u8]) -> Result<std::os::fd::OwnedFd> {
    let (flags, mode) = (OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, Mode::RUSR | Mode::WUSR);
    let file = rustix::fs::open(path, flags | OFlags::CLOEXEC, mode)?;
    // The program's umask may have left less.
    rustix::fs::fchmod(&file, mode)?;
    rustix::io::write(&file, text).map(|_| file)
}

fn read(path: &[u8]) -> Result<String> {
    let mut text = vec![0; libc::PATH_MAX as usize];
    let len = rustix::io::read(rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty())?, &mut text[..])?;
    Ok(String::from_utf8_lossy(&text[..len]).into_owned())
}

/// The program that has run on this computer, if any has.
fn program_on(board: &Board<impl AsFd>, host: &str) -> Result<Option<String>> {
    match read(&path(board, host)) {
        Ok(program) => Ok(Some(if program.is_empty() { "a program".into() } else { program })),
        Err(Errno::NOENT | Errno::ISDIR) => Ok(None),
        Err(errno) => Err(errno),
    }
}

fn make_directory(board: &Board<impl AsFd>) {
    if rustix::fs::mkdir(board.computers(), Mode::RWXU).is_ok() {
        let _ = rustix::fs::chmod(board.computers(), Mode::RWXU);
    }
}

/// Comes before `program` runs unwatched on the computer `host`, and leaves the doubt if that is due already.
pub fn mark_computer(board: &Board<impl AsFd>, host: u32, program: &[u8]) -> Result<()> {
    if board.is_dismissed() || is_trusted(board, program) {
        return Ok(());
    } else if board.unwatched().is_none() {
        write_mark(board, host, program)?;
    }
    board.await_mark_of_machine();
    Ok(())
}

fn write_mark(board: &Board<impl AsFd>, host: u32, program: &[u8]) -> Result<()> {
    let (name, program) = (format!("{host:x}"), String::from_utf8_lossy(program));
    make_directory(board);
    let first = match create(&path(board, &name), program.as_bytes()) {
        Err(Errno::EXIST) => program_on(board, &name)?,
        file => file.and_then(rustix::fs::fsync).map(|()| Some(program.to_string()))?,
    };
    if first.is_none() || board.incarnation() > 0 {
        board.note_doubt(&doubt_about(first.as_deref().unwrap_or(&program)));
    }
    board.set_unwatched(first.as_deref().unwrap_or(&program));
    Ok(())
}

/// An incarnation begins on the computer `host`. Gives the program that makes this a doubt.
pub fn mark_start(board: &Board<impl AsFd>, host: u32) -> Result<Option<String>> {
    let (here, origin) = (format!("{host:x}"), path(board, &format!("rank-{}", board.rank())));
    make_directory(board);
    if board.incarnation() == 0 {
        // Without this file, a restart takes any computer for the rank's.
        let _ = create(&origin, here.as_bytes());
        return Ok(None);
    }
    let mut hosts = match read(&origin) {
        Ok(origin) if !origin.is_empty() => vec![origin],
        Ok(_) | Err(Errno::NOENT) => all_hosts(board)?,
        Err(errno) => return Err(errno),
    };
    hosts.push(here);
    for host in &hosts {
        match rustix::fs::mkdir(path(board, host), Mode::RWXU) {
            Ok(()) => {}
            Err(errno) if regrow_undo::outage::is_outage(errno) => return Err(errno),
            Err(_) if let Some(program) = program_on(board, host)? => return Ok(Some(program)),
            Err(_) => {}
        }
    }
    Ok(None)
}

fn all_hosts(board: &Board<impl AsFd>) -> Result<Vec<String>> {
    let directory = match rustix::fs::open(board.computers(), OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(Vec::new()),
        directory => Dir::new(directory?)?,
    };
    let names = directory.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.retain(|name| u32::from_str_radix(name, 16).is_ok());
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};
    use std::path::Path;

    fn board(job: &Path, rank: u32, incarnation: u32) -> Board<File> {
        let board = Board(tempfile::tempfile().unwrap());
        board.set_computers(&job.join("computers"), &["trusted".into()]);
        board.set_rank(rank);
        board.note_machine_marked();
        board.set_incarnation(incarnation);
        board
    }

    #[test]
    fn only_a_restart_from_or_on_a_marked_computer_is_doubted() {
        let job = tempfile::tempdir().unwrap();
        let start =
            |rank, incarnation, host| mark_start(&board(job.path(), rank, incarnation), host).unwrap();
        assert_eq!([start(0, 0, 10), start(1, 0, 11), start(2, 0, 12)], [None, None, None]);
        mark_computer(&board(job.path(), 0, 0), 10, b"/bin/tool").unwrap();
        mark_computer(&board(job.path(), 1, 0), 11, b"/bin/trusted").unwrap();
        assert_eq!(start(1, 1, 13), None);
        // The last has no record of where it began.
        for doubted in [start(0, 1, 13), start(2, 1, 10), start(3, 1, 13)] {
            assert_eq!(doubted.as_deref(), Some("/bin/tool"));
        }
    }

    #[test]
    fn only_a_dynamic_program_of_this_kind_or_a_text_is_sure_to_preload() {
        let home = tempfile::tempdir().unwrap();
        let ignores = |bytes: &[u8]| {
            fs::write(home.path().join("program"), bytes).unwrap();
            ignores_preload(home.path().join("program").as_os_str().as_bytes())
        };
        let mut dynamic = fs::read("/bin/true").unwrap();
        assert!(!ignores(&dynamic) && !ignores(b"#!/bin/sh\n") && !ignores(b"echo\n"));
        dynamic[object::elf::ELFMAG.len()] = object::elf::ELFCLASS32;
        assert!(ignores(&dynamic) && ignores(b"#! /sbin/ldconfig -p\n") && ignores(b"MZ\x90\0"));
    }
}
