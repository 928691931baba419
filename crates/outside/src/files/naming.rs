//! Calls that make, move or remove a name. Made twice, they fail the second time.
//!
//! So each is announced by a receipt that says whether the name existed, and is made only once that is
//! saved. A successor that finds the announcement and no result looks at the name (`racing`).

use super::paths::Place;
use super::racing::Names;
use super::reading::Asked;
use super::show;
use super::table::{Inode, State, Table, examine, inode_of};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, failure};
use libc::*;
use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

pub struct Intent<T> {
    /// How things stood when the change was announced.
    pub before: T,
    /// An earlier incarnation announced it, and may have gone on to make it.
    pub in_doubt: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Name {
    /// Absolute, and without symbolic links before its last part.
    pub path: Vec<u8>,
    /// What the program is told that it is, if it exists.
    pub inode: Option<Inode>,
    /// When it was looked up.
    pub seen: Duration,
}

impl Table {
    pub fn look_up(&self, call: Syscall, place: Place) -> Name {
        let (mut path, seen) = (call.path(place.argument), super::claims::now());
        while let [rest @ .., b'/'] = path {
            path = rest;
        }
        let (directory, last) =
            path.split_at(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
        let base = if place.directory < 0 { rustix::fs::CWD } else { borrow(place.directory) };
        let directory = rustix::fs::openat(base, [directory, b"."].concat(), OFlags::PATH, Mode::empty());
        let Ok(directory) = directory else { return Name { path: path.to_vec(), inode: None, seen } };
        let prefix = path_of(directory.as_raw_fd());
        let path = [prefix.strip_suffix(b"/").unwrap_or(&prefix), b"/", last].concat();
        let status = examine(directory.as_fd(), last).ok();
        Name { path, inode: status.map(|status| self.shown(inode_of(&status))), seen }
    }
}

pub fn path_of(fd: RawFd) -> Vec<u8> {
    rustix::fs::readlink(format!("/proc/self/fd/{fd}"), Vec::new()).unwrap_or_default().into_bytes()
}

impl Session<'_> {
    /// Announces a change, with what `look` finds beforehand.
    pub(crate) fn intend<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        look: impl FnOnce(&mut Self) -> T,
    ) -> Intent<T> {
        self.settle();
        let mut in_doubt = true;
        let before = self.remember(question, |session| {
            in_doubt = false;
            look(session)
        });
        Intent { before, in_doubt }
    }

    pub(super) fn change_path(&mut self, call: Syscall, place: Place, asked: Asked) -> Returned {
        match call.number {
            SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_link | SYS_linkat | SYS_symlink
            | SYS_symlinkat => self.make_name(call, place, asked),
            SYS_unlink | SYS_unlinkat | SYS_rmdir => self.remove_name(call, place, asked),
            SYS_rename => self.rename(call, [place, Place { directory: AT_FDCWD, argument: 1 }], asked),
            SYS_renameat | SYS_renameat2 => {
                self.rename(call, [place, Place { directory: call.int(2), argument: 3 }], asked)
            }
            _ => self.change(call, asked),
        }
    }

    fn make_name(&mut self, call: Syscall, place: Place, asked: Asked) -> Returned {
        let Intent { before, in_doubt } =
            self.intend(asked.question, |session| session.outside.files.table.look_up(call, place));
        self.note_changed(&before.path);
        self.make_once(call, asked, Names { removed: None, made: Some(&before) }, in_doubt)
    }

    fn remove_name(&mut self, call: Syscall, place: Place, asked: Asked) -> Returned {
        let Intent { before, in_doubt } =
            self.intend(asked.question, |session| session.outside.files.table.look_up(call, place));
        self.note_changed(&before.path);
        let contents = self.keep_if_open(before.inode);
        let result = self.make_once(call, asked, Names { removed: Some(&before), made: None }, in_doubt);
        if result == 0 {
            self.become_scratch(before.inode, contents);
            self.outside.files.own_disk.forget(&before.path);
            self.outside.files.put_off.forget(&before.path);
        }
        result
    }

    fn rename(&mut self, call: Syscall, places: [Place; 2], asked: Asked) -> Returned {
        // A swap looks the same whether it was made or not. Many file systems refuse it too.
        if call.number == SYS_renameat2 && call.args[4] as u32 & RENAME_EXCHANGE != 0 {
            return failure(EINVAL);
        }
        let Intent { before: [from, to], in_doubt } = self.intend(asked.question, |session| {
            places.map(|place| session.outside.files.table.look_up(call, place))
        });
        self.note_changed(&from.path);
        self.note_renamed(&to.path);
        let replaced = self.keep_if_open(to.inode.filter(|_| from.inode != to.inode));
        let result = self.make_once(call, asked, Names { removed: Some(&from), made: Some(&to) }, in_doubt);
        if result != 0 {
            return result;
        }
        self.become_scratch(to.inode, replaced);
        let files = &mut self.outside.files;
        files.own_disk.rename(&from.path, &to.path);
        files.directory.rename(&from.path, &to.path);
        files.put_off.rename(&from.path, &to.path);
        for file in files.table.files().filter(|file| file.state != State::Scratch) {
            let Some(path) = moved(&file.found.path, &from.path, &to.path) else { continue };
            file.found.path = path;
            // It was looked for under its old name, which an earlier incarnation had already changed.
            if let State::Lost(_) = file.state {
                (file.state, files.is_detached) = (State::Detached, true);
            }
        }
        result
    }

    fn make_once(&mut self, call: Syscall, asked: Asked, names: Names, in_doubt: bool) -> Returned {
        self.remember(asked.question, |session| {
            session.require(asked.fd);
            session.change_names(call, names, in_doubt, |is_made| if is_made { 0 } else { call.execute() })
        })
    }

    /// Halts if the program is about to use a file that did not come back.
    pub(super) fn require(&mut self, fd: Option<RawFd>) {
        let Some(file) = fd.map(|fd| &self.outside.files.table[fd]) else { return };
        if let State::Lost(reason) = &file.state {
            self.recorder.halt(format!(
                "it had {} open, and that cannot be opened again: {reason}. Keep a job's files on a file \
                 system that every machine shares",
                show(&file.found.path)
            ));
        }
    }
}

/// What `path` is called once `from` has been renamed to `to`, if that changes it.
pub fn moved(path: &[u8], from: &[u8], to: &[u8]) -> Option<Vec<u8>> {
    let rest = path.strip_prefix(from).filter(|rest| matches!(rest, [] | [b'/', ..]))?;
    Some([to, rest].concat())
}
