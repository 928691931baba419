//! The system calls that the model has.

use super::names::Found;
use super::storage::{Content, Inode, System};
use super::{Description, FIRST_ID, FIRST_MINOR, Model, Pid, Result};
use libc::*;
use regrow_sys::{Op, Place, Returned, Syscall, failure};

const CEPH_SUPER_MAGIC: i64 = 0x00c3_6400;

const F_SETSIG: i32 = 10;
/// The id of every second thread.
const THREAD: i64 = 99;

fn zeroed<T>() -> T {
    // SAFETY: it is used only for the kernel's structures, which are numbers.
    unsafe { std::mem::zeroed() }
}

fn memory<'call>(address: usize, len: usize) -> &'call mut [u8] {
    // SAFETY: the kernel would be entitled to these bytes.
    unsafe { regrow_sys::buffer(address, len) }
}

/// Gives the caller as many of `bytes` as it has room for.
fn fill(address: usize, room: usize, bytes: &[u8]) -> i64 {
    let len = bytes.len().min(room);
    memory(address, len).copy_from_slice(&bytes[..len]);
    len as i64
}

impl Model {
    /// `None` if the model lacks the call.
    pub fn execute(&mut self, pid: Pid, call: Syscall) -> Option<Returned> {
        match self.answer(pid, call) {
            Err(ENOSYS) => None,
            result => Some(result.unwrap_or_else(failure)),
        }
    }

    fn find(&mut self, pid: Pid, call: Syscall, place: Place) -> Result<Found> {
        self.resolve(pid, place.directory, call.path(place.argument), place.follows)
    }

    /// The file that the call names, by a path or a descriptor.
    fn subject(&mut self, pid: Pid, call: Syscall) -> Result<Inode> {
        match call.place() {
            Some(place) => self.find(pid, call, place)?.file.ok_or(ENOENT),
            None => Ok(self.description(pid, call.int(0))?.inode),
        }
    }

    fn answer(&mut self, pid: Pid, call: Syscall) -> Result<i64> {
        let (machine, fd, args) = (self.processes[pid].machine, call.int(0), call.args);
        match (call.number, call.op()) {
            (_, Op::Open { place, flags, .. }) => {
                let found = self.find(pid, call, place)?;
                return self.open(pid, found, flags, args[place.argument + 2] as u32).map(Into::into);
            }
            (_, Op::Make(place, _)) => {
                let content = match call.number {
                    SYS_mkdir | SYS_mkdirat => Content::Directory(Default::default()),
                    SYS_symlink | SYS_symlinkat => Content::Link(call.path(0).into()),
                    _ => Content::File(Vec::new()),
                };
                let found = self.find(pid, call, place)?;
                self.make(pid, &found, content, 0o755)?;
            }
            (_, Op::Link { from, to, .. }) => {
                let (from, to) = (self.find(pid, call, from)?, self.find(pid, call, to)?);
                self.link(pid, &from, &to)?;
            }
            (_, Op::Move { from, to, flags: 0 }) => {
                let (from, to) = (self.find(pid, call, from)?, self.find(pid, call, to)?);
                self.rename(pid, &from, &to)?;
            }
            (number, Op::Remove { place, .. }) => {
                let found = self.find(pid, call, place)?;
                self.remove(pid, &found, number == SYS_rmdir || number == SYS_unlinkat && call.int(2) != 0)?;
            }
            (SYS_truncate | SYS_ftruncate, _) => {
                let inode = self.subject(pid, call)?;
                self.storage.nodes[inode].names().map_or(Ok(()), |_| Err(EISDIR))?;
                self.storage.resize(machine, inode, args[1] as u64);
            }
            (SYS_chmod | SYS_fchmod | SYS_fchmodat, _) => {
                let inode = self.subject(pid, call)?;
                self.storage.nodes[inode].mode = args[1 + usize::from(call.number == SYS_fchmodat)] as u32;
            }
            (SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat | SYS_statx, _) => {
                self.show_status(pid, call)?
            }
            (SYS_access | SYS_faccessat | SYS_faccessat2, _) => _ = self.subject(pid, call)?,
            (SYS_readlink | SYS_readlinkat, _) => return self.read_link(pid, call),
            (SYS_statfs | SYS_fstatfs, _) => {
                let inode = self.subject(pid, call)?;
                let mut status = zeroed::<statfs>();
                status.f_type = match self.storage.system {
                    _ if !self.storage.is_remote(inode) => EXT4_SUPER_MAGIC,
                    System::Nfs => NFS_SUPER_MAGIC,
                    _ => CEPH_SUPER_MAGIC,
                };
                call.output(1, status);
            }
            (SYS_name_to_handle_at, _) => {
                let inode = self.resolve(pid, fd, call.path(1), false)?.file.ok_or(ENOENT)?;
                call.output(2, [8, 1, inode as u32, 0]);
            }
            (SYS_getxattr | SYS_fgetxattr | SYS_lgetxattr, _) => return Err(ENODATA),
            (SYS_listxattr | SYS_flistxattr | SYS_llistxattr | SYS_fchownat | SYS_utimensat, _) => {
                _ = self.subject(pid, call)?
            }
            (SYS_ioctl, _) => return Err(ENOTTY),
            (SYS_chdir | SYS_fchdir, _) => {
                let found =
                    self.resolve(pid, fd, if call.number == SYS_chdir { call.path(0) } else { b"" }, true);
                let Found { file, path, .. } = found?;
                self.describe(pid, AT_FDCWD, file.ok_or(ENOENT)?, path, 0);
            }
            (SYS_getcwd, _) => {
                return Ok(fill(
                    args[0],
                    args[1],
                    &[&self.description(pid, AT_FDCWD)?.path[..], b"\0"].concat(),
                ));
            }
            (SYS_read | SYS_pread64, _) => return self.read(pid, call),
            (SYS_write | SYS_pwrite64, _) => return self.write(pid, call),
            (SYS_getdents64, _) => return self.list(pid, call),
            (SYS_lseek, _) => {
                let Description { inode, offset, .. } = *self.description(pid, fd)?;
                let from = match call.int(2) {
                    SEEK_SET => 0,
                    SEEK_CUR => offset,
                    _ => self.true_len(machine, inode),
                };
                let offset = from.checked_add_signed(args[1] as i64).ok_or(EINVAL)?;
                self.description(pid, fd)?.offset = offset;
                return Ok(offset as i64);
            }
            (SYS_fsync | SYS_fdatasync, _) => {
                let inode = self.usable(pid, fd)?.inode;
                self.storage.flush(machine, inode);
            }
            (SYS_fadvise64, _) => {
                let inode = self.usable(pid, fd)?.inode;
                self.storage.drop_page(machine, inode);
            }
            (SYS_mmap, _) => {
                let inode = self.description(pid, call.int(4))?.inode;
                assert!(!self.storage.is_remote(inode) && args[1] == 4096 && args[5] == 0);
                let bytes = self.storage.nodes[inode].bytes();
                bytes.reserve(4096usize.saturating_sub(bytes.len()));
                return Ok(bytes.as_ptr() as i64);
            }
            (SYS_memfd_create, _) => {
                let (inode, fd) =
                    (self.storage.add(Content::File(Vec::new()), 0o755, false), self.lowest_free(pid, 0));
                self.describe(pid, fd, inode, [b"/memfd:", call.path(0), b" (deleted)"].concat(), O_RDWR);
                return Ok(fd.into());
            }
            (SYS_close, _) => return self.close(pid, fd),
            (SYS_dup2 | SYS_dup3, _) => return self.duplicate(pid, fd, call.int(1)),
            (SYS_fcntl, _) => match (call.int(1), call.int(2)) {
                (F_DUPFD | F_DUPFD_CLOEXEC, least) => {
                    return self.duplicate(pid, fd, self.lowest_free(pid, least));
                }
                (F_GETFD | F_SETFD, _) => _ = self.description(pid, fd)?,
                (F_GET_SEALS | F_SETLEASE | F_SETSIG, _) => return Err(EINVAL),
                (F_GETFL, _) => return Ok(self.description(pid, fd)?.flags.into()),
                (F_SETFL, flags) if flags & (O_APPEND | O_DIRECT) == O_APPEND | O_DIRECT => {
                    return Err(EINVAL);
                }
                (F_SETFL, flags) => {
                    let (description, settable) = (self.usable(pid, fd)?, O_APPEND | O_DIRECT | O_NONBLOCK);
                    description.flags = description.flags & !settable | flags & settable;
                }
                _ => return Err(ENOSYS),
            },
            (SYS_clone, _) if fd & (CLONE_THREAD | CLONE_VFORK) == CLONE_THREAD | CLONE_VFORK => {
                let process = &mut self.processes[pid];
                let own = [(AT_FDCWD, process.descriptors[&AT_FDCWD])].into();
                process.suspended = Some(std::mem::replace(&mut process.descriptors, own));
            }
            (SYS_close_range | SYS_umask, _) if self.processes[pid].suspended.is_some() => {}
            (SYS_gettid, _) if self.processes[pid].suspended.is_some() => return Ok(THREAD),
            (SYS_exit, _) => {
                self.end_thread(pid);
                return Ok(THREAD);
            }
            (SYS_tgkill, _) => return Err(ESRCH),
            (SYS_getpid | SYS_gettid, _) => return Ok((FIRST_ID + pid) as i64),
            (SYS_uname, _) => {
                let mut names = [[0; 65]; 6];
                fill(names[1].as_mut_ptr() as usize, 64, format!("n{machine}").as_bytes());
                call.output::<[[u8; 65]; 6]>(0, names);
            }
            _ => return Err(ENOSYS),
        }
        Ok(0)
    }

    /// One that has not been opened with `O_PATH`.
    fn usable(&mut self, pid: Pid, fd: i32) -> Result<&mut Description> {
        self.description(pid, fd).ok().filter(|it| it.flags & O_PATH == 0).ok_or(EBADF)
    }

    fn duplicate(&mut self, pid: Pid, fd: i32, new: i32) -> Result<i64> {
        let index = self.index_of(pid, fd)?;
        let _ = self.close(pid, new);
        self.processes[pid].descriptors.insert(new, index);
        Ok(new.into())
    }

    fn true_len(&mut self, machine: usize, inode: Inode) -> u64 {
        self.storage.revalidate(machine, inode);
        self.storage.attributes(machine, inode).0
    }

    fn read(&mut self, pid: Pid, call: Syscall) -> Result<i64> {
        let Description { machine, inode, flags, offset, .. } = *self.usable(pid, call.int(0))?;
        if flags & O_ACCMODE == O_WRONLY {
            return Err(EBADF);
        }
        self.storage.nodes[inode].names().map_or(Ok(()), |_| Err(EISDIR))?;
        let at = if call.number == SYS_read { offset as usize } else { call.args[3] };
        let bytes = self.storage.read(machine, inode, flags & O_DIRECT != 0);
        let len = fill(call.args[1], call.args[2], bytes.get(at..).unwrap_or_default()) as usize;
        // The padding of the server's reply.
        if flags & O_DIRECT != 0 && self.storage.is_on_nfs(inode) {
            memory(call.args[1], len.next_multiple_of(4).min(call.args[2]))[len..].fill(0);
        }
        self.description(pid, call.int(0))?.offset += if call.number == SYS_read { len as u64 } else { 0 };
        Ok(len as i64)
    }

    fn write(&mut self, pid: Pid, call: Syscall) -> Result<i64> {
        let Description { machine, inode, flags, offset, .. } = *self.usable(pid, call.int(0))?;
        let bytes = memory(call.args[1], call.args[2]);
        if flags & O_ACCMODE == O_RDONLY || bytes.is_empty() {
            return if bytes.is_empty() { Ok(0) } else { Err(EBADF) };
        }
        let at = match call.number {
            _ if flags & O_APPEND != 0 => self.true_len(machine, inode),
            SYS_write => offset,
            _ => call.args[3] as u64,
        };
        let is_synchronous = flags & (O_DIRECT | O_DSYNC) != 0;
        self.storage.write(machine, inode, at, bytes, !is_synchronous);
        if flags & O_DIRECT != 0 {
            self.storage.flush(machine, inode);
        } else if is_synchronous {
            self.unsent.insert(pid, inode);
        }
        if call.number == SYS_write {
            self.description(pid, call.int(0))?.offset = at + bytes.len() as u64;
        }
        Ok(bytes.len() as i64)
    }

    fn list(&mut self, pid: Pid, call: Syscall) -> Result<i64> {
        let Description { inode, offset, path, .. } = self.usable(pid, call.int(0))?.clone();
        let mut names = Vec::from_iter(self.storage.nodes[inode].names().ok_or(ENOTDIR)?.clone());
        if path.starts_with(b"/proc/") && path.ends_with(b"/fd") {
            let fds = self.processes[pid].descriptors.range(0..);
            names.extend(fds.map(|(fd, _)| (fd.to_string().into(), inode)));
        }
        let (mut entries, mut next) = (Vec::new(), offset);
        for (name, inode) in names.iter().skip(offset as usize) {
            let len = (20 + name.len()).next_multiple_of(8);
            if entries.len() + len > call.args[2] {
                break;
            }
            let (end, kind) = (entries.len() + len, (self.kind_of(*inode) >> 12) as u8);
            next += 1;
            entries.extend([(*inode as u64 + 1).to_ne_bytes(), next.to_ne_bytes()].as_flattened());
            entries.extend([&(len as u16).to_ne_bytes()[..], &[kind], name].concat());
            entries.resize(end, 0);
        }
        self.description(pid, call.int(0))?.offset = next;
        Ok(fill(call.args[1], call.args[2], &entries))
    }

    fn read_link(&mut self, pid: Pid, call: Syscall) -> Result<i64> {
        let at = call.place().ok_or(EINVAL)?.argument;
        let target = match (call.path(at), self.linked_by(pid, call.path(at))) {
            (_, Some((linked, []))) => linked?.path.clone(),
            (b"/proc/self", _) => (FIRST_ID + pid).to_string().into(),
            (b"/proc/self/cwd" | b"/proc/thread-self/cwd", _) => {
                self.description(pid, AT_FDCWD)?.path.clone()
            }
            _ => match self.subject(pid, call).map(|inode| &self.storage.nodes[inode].content)? {
                Content::Link(target) => target.clone(),
                _ => return Err(EINVAL),
            },
        };
        Ok(fill(call.args[at + 1], call.args[at + 2], &target))
    }

    fn kind_of(&self, inode: Inode) -> u32 {
        match self.storage.nodes[inode].content {
            Content::File(_) => S_IFREG,
            Content::Directory(_) => S_IFDIR,
            Content::Link(_) => S_IFLNK,
        }
    }

    fn show_status(&mut self, pid: Pid, call: Syscall) -> Result<()> {
        let (machine, inode) = (self.processes[pid].machine, self.subject(pid, call)?);
        let (flags, wanted) =
            if call.number == SYS_statx { (call.int(2), call.int(3) as u32) } else { (0, !0) };
        // An NFS client sends its writes before it shows their times.
        if self.storage.is_on_nfs(inode) && flags & AT_STATX_DONT_SYNC == 0 && wanted & STATX_MTIME != 0 {
            self.storage.flush(machine, inode);
        }
        if flags & AT_STATX_FORCE_SYNC != 0 {
            self.storage.revalidate(machine, inode);
        }
        let (len, changed) = self.storage.attributes(machine, inode);
        let (major, minor) =
            if self.storage.is_remote(inode) { (0, (FIRST_MINOR + machine) as u32) } else { (8, 1) };
        let (node, seconds) = (&self.storage.nodes[inode], changed.as_secs() as i64);
        let mode = self.kind_of(inode) | node.mode;
        if call.number == SYS_statx {
            let mut it = zeroed::<statx>();
            (it.stx_mask, it.stx_ino, it.stx_mode) = (STATX_BASIC_STATS, inode as u64 + 1, mode as u16);
            (it.stx_dev_major, it.stx_dev_minor, it.stx_nlink, it.stx_size) = (major, minor, node.links, len);
            (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec) = (seconds, changed.subsec_nanos());
            it.stx_ctime = it.stx_mtime;
            call.output(4, it);
        } else {
            let mut it = zeroed::<stat>();
            (it.st_dev, it.st_ino, it.st_mode) = (makedev(major, minor), inode as u64 + 1, mode);
            (it.st_nlink, it.st_size) = (node.links.into(), len as i64);
            (it.st_mtime, it.st_mtime_nsec) = (seconds, changed.subsec_nanos().into());
            (it.st_ctime, it.st_ctime_nsec) = (it.st_mtime, it.st_mtime_nsec);
            call.output(if call.number == SYS_newfstatat { 2 } else { 1 }, it);
        }
        Ok(())
    }
}
