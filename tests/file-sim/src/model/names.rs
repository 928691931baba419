//! Paths, and the calls that open a file or change a name.

use super::storage::{Content, Inode, System};
use super::{Description, FIRST_ID, Model, Pid, Result};
use libc::*;
use regrow_sys::paths::{components, join, moved, parent};
use std::os::fd::RawFd;

/// Where a path has led.
pub struct Found {
    directory: Inode,
    /// The last part, which is empty if that was no name.
    name: Vec<u8>,
    pub path: Vec<u8>,
    /// As the caller's machine believes.
    pub file: Option<Inode>,
}

impl Model {
    pub(super) fn resolve(&mut self, pid: Pid, from: RawFd, path: &[u8], follows: bool) -> Result<Found> {
        let machine = self.processes[pid].machine;
        let ((inode, start), rest) = match self.linked_by(pid, path) {
            Some((linked, rest)) => (linked.map(|it| (it.inode, it.path.clone()))?, rest),
            None if path.starts_with(b"/") => ((self.roots[machine], b"/".into()), path),
            None => (self.description(pid, from).map(|it| (it.inode, it.path.clone()))?, path),
        };
        let mut found = Found { directory: inode, name: Vec::new(), path: start, file: Some(inode) };
        let mut parts = components(rest).peekable();
        while let Some(name) = parts.next() {
            let directory = found.file.ok_or(ENOENT)?;
            self.storage.nodes[directory].names().ok_or(ENOTDIR)?;
            let name = match name {
                b".." => {
                    found = self.resolve(pid, from, parent(&found.path), true)?;
                    continue;
                }
                b"self" | b"thread-self" if found.path == b"/proc" => (FIRST_ID + pid).to_string().into(),
                _ => name.to_vec(),
            };
            let file = self.storage.look_up(machine, directory, &name);
            found = match file.map(|it| &self.storage.nodes[it].content) {
                Some(Content::Link(target)) if follows || parts.peek().is_some() => {
                    let target =
                        if target.starts_with(b"/") { target.clone() } else { join(&found.path, target) };
                    self.resolve(pid, from, &target, true)?
                }
                _ => Found { directory, path: join(&found.path, &name), name, file },
            };
        }
        if rest == b"." || rest.ends_with(b"/.") {
            self.storage.nodes[found.file.ok_or(ENOENT)?].names().ok_or(ENOTDIR)?;
        }
        Ok(found)
    }

    /// What the name stands for on the server, which a client asks before it changes one.
    fn ask(&mut self, pid: Pid, found: &Found) -> Option<Inode> {
        self.storage.revalidate(self.processes[pid].machine, found.directory);
        if found.name.is_empty() { found.file } else { self.storage.on_server(found.directory, &found.name) }
    }

    fn set_name(&mut self, pid: Pid, found: &Found, inode: Option<Inode>) {
        self.storage.set_name(found.directory, &found.name, inode);
        self.storage.revalidate(self.processes[pid].machine, found.directory);
    }

    /// The descriptions whose paths follow a change of name by `pid`.
    fn followers(&mut self, pid: Pid) -> impl Iterator<Item = &mut Description> {
        let (machine, is_nfs) = (self.processes[pid].machine, self.storage.system == System::Nfs);
        self.descriptions.iter_mut().filter(move |it| it.machine == machine || !is_nfs)
    }

    pub(super) fn make(&mut self, pid: Pid, found: &Found, content: Content, mode: u32) -> Result<Inode> {
        self.ask(pid, found).map_or(Ok(()), |_| Err(EEXIST))?;
        let inode = self.storage.add(content, mode & 0o755, self.storage.nodes[found.directory].is_shared);
        self.set_name(pid, found, Some(inode));
        Ok(inode)
    }

    pub(super) fn link(&mut self, pid: Pid, from: &Found, to: &Found) -> Result<()> {
        let inode = from.file.ok_or(ENOENT)?;
        self.ask(pid, to).map_or(Ok(()), |_| Err(EEXIST))?;
        self.storage.nodes[inode].names().map_or(Ok(()), |_| Err(EPERM))?;
        self.set_name(pid, to, Some(inode));
        Ok(())
    }

    fn require_removable(&self, inode: Inode, as_directory: bool) -> Result<()> {
        match (self.storage.nodes[inode].names(), as_directory) {
            (Some(names), true) if !names.is_empty() => Err(ENOTEMPTY),
            (Some(_), false) => Err(EISDIR),
            (None, true) => Err(ENOTDIR),
            _ => Ok(()),
        }
    }

    fn note_deleted(&mut self, pid: Pid, path: &[u8]) {
        self.followers(pid).filter(|it| it.path == path).for_each(|it| it.path.extend(b" (deleted)"));
    }

    /// A client that believes a name to be absent does not ask.
    pub(super) fn remove(&mut self, pid: Pid, found: &Found, is_directory: bool) -> Result<()> {
        let inode = found.file.and_then(|_| self.ask(pid, found)).ok_or(ENOENT)?;
        self.require_removable(inode, is_directory)?;
        self.set_name(pid, found, None);
        self.note_deleted(pid, &found.path);
        Ok(())
    }

    pub(super) fn rename(&mut self, pid: Pid, from: &Found, to: &Found) -> Result<()> {
        let inode = from.file.and_then(|_| self.ask(pid, from)).ok_or(ENOENT)?;
        match self.ask(pid, to) {
            Some(replaced) if replaced == inode => return Ok(()),
            Some(replaced) => {
                self.require_removable(replaced, self.storage.nodes[inode].names().is_some())?
            }
            None => {}
        }
        self.set_name(pid, to, Some(inode));
        self.set_name(pid, from, None);
        self.note_deleted(pid, &to.path);
        for it in self.followers(pid) {
            moved(&it.path, &from.path, &to.path).into_iter().for_each(|path| it.path = path);
        }
        Ok(())
    }

    pub(super) fn open(&mut self, pid: Pid, found: Found, flags: i32, mode: u32) -> Result<RawFd> {
        let machine = self.processes[pid].machine;
        let inode = match found.file {
            _ if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => {
                self.make(pid, &found, Content::File(Vec::new()), mode)?
            }
            None if flags & O_CREAT != 0 => match self.ask(pid, &found) {
                None => self.make(pid, &found, Content::File(Vec::new()), mode)?,
                Some(inode) => inode,
            },
            file => file.ok_or(ENOENT)?,
        };
        match &self.storage.nodes[inode].content {
            Content::Directory(_) if flags & (O_ACCMODE | O_CREAT) != 0 && flags & O_PATH == 0 => {
                return Err(EISDIR);
            }
            Content::File(_) | Content::Link(_) if flags & O_DIRECTORY != 0 => return Err(ENOTDIR),
            _ if flags & O_PATH != 0 => {}
            _ if flags & (O_APPEND | O_DIRECT) == O_APPEND | O_DIRECT => return Err(EINVAL),
            Content::File(_) if flags & O_TRUNC != 0 => self.storage.resize(machine, inode, 0),
            // A client takes the changes of a file that it has open for writing to be its own.
            _ if self.is_open_for_writing(machine, inode) => {}
            _ => self.storage.revalidate(machine, inode),
        }
        let fd = self.lowest_free(pid, 0);
        self.describe(pid, fd, inode, found.path, flags & !(O_CREAT | O_EXCL | O_TRUNC | O_CLOEXEC));
        Ok(fd)
    }
}
