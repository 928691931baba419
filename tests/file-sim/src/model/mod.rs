//! A model of the kernels of several machines, and of the file system that they share. It does no I/O and has no chance.

mod calls;
mod names;
mod storage;

pub use storage::{Machine, Storage, System};

use regrow_sys::paths::{file_name, parent};
use regrow_sys::{Op, Returned, Syscall};
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use storage::{Content, Inode};

/// The result of a call, with the number of its error.
type Result<T> = std::result::Result<T, i32>;
/// An index among the processes.
pub type Pid = usize;

/// Every machine has the shared file system here.
pub const MOUNT: &str = "/work";
pub const WORKING_DIRECTORY: &str = "/work/run";
/// The id that the first process sees for itself.
const FIRST_ID: usize = 100;

/// Each machine has its own number for the shared device.
const FIRST_MINOR: usize = 40;

#[derive(Clone)]
struct Description {
    machine: Machine,
    inode: Inode,
    /// What `/proc` shows for it.
    path: Vec<u8>,
    flags: i32,
    offset: u64,
}

struct Process {
    machine: Machine,
    /// Indices among the descriptions. `AT_FDCWD` is among them.
    descriptors: BTreeMap<RawFd, usize>,
    /// The program's, while a thread of Regrow's runs with a table of its own.
    suspended: Option<BTreeMap<RawFd, usize>>,
}

pub struct Model {
    pub storage: Storage,
    roots: Vec<Inode>,
    descriptions: Vec<Description>,
    processes: Vec<Process>,
    /// The file of a synchronous write that has yet to be sent.
    unsent: BTreeMap<Pid, Inode>,
}

impl Model {
    pub fn new(system: System, machines: usize) -> Model {
        let mut storage = Storage::new(system);
        let shared = storage.add(Content::Directory(BTreeMap::new()), 0o755, true);
        let mount = || Content::Directory([(MOUNT[1..].into(), shared)].into());
        let roots = Vec::from_iter((0..machines).map(|_| storage.add(mount(), 0o755, false)));
        let mut model = Model {
            storage,
            roots,
            descriptions: Vec::new(),
            processes: Vec::new(),
            unsent: BTreeMap::new(),
        };
        for machine in 0..machines {
            model.put(machine, b"/proc/sys/kernel/random/boot_id", Some(format!("{machine:036}").as_bytes()));
            model.put(machine, b"/dev/null", Some(b""));
            model.put(machine, b"/dev/shm", None);
        }
        model.put(0, WORKING_DIRECTORY.as_bytes(), None);
        model
    }

    /// Makes a file, or else a directory, with all that is missing above it. No cache learns of that.
    pub fn put(&mut self, machine: Machine, path: &[u8], bytes: Option<&[u8]>) -> Inode {
        if path == b"/" {
            return self.roots[machine];
        }
        let (directory, name) = (self.put(machine, parent(path), None), file_name(path));
        self.storage.on_server(directory, name).unwrap_or_else(|| {
            let content = bytes.map_or(Content::Directory(BTreeMap::new()), |it| Content::File(it.into()));
            let inode = self.storage.add(content, 0o755, self.storage.nodes[directory].is_shared);
            self.storage.set_name(directory, name, Some(inode));
            inode
        })
    }

    /// `placeholders` are the descriptors that a restore leaves to replay.
    pub fn start(&mut self, machine: Machine, placeholders: &[RawFd]) -> Pid {
        let pid = self.processes.len();
        self.processes.push(Process { machine, descriptors: BTreeMap::new(), suspended: None });
        let id = FIRST_ID + pid;
        self.show_state(pid, 'R');
        let mut mounts = "1 1 8:1 / / rw - ext4 disk rw\n".to_owned();
        if self.storage.system != System::Own {
            mounts += &format!("2 1 0:{} / {MOUNT} rw - shared server rw\n", FIRST_MINOR + machine);
        }
        self.put(machine, format!("/proc/{id}/mountinfo").as_bytes(), Some(mounts.as_bytes()));
        self.put(machine, format!("/proc/{id}/fd").as_bytes(), None);
        // All processes of a machine are in one namespace.
        let (own, first) =
            (self.put(machine, format!("/proc/{id}/ns").as_bytes(), None), self.roots[machine]);
        [&b"pid"[..], b"time"].into_iter().for_each(|name| self.storage.set_name(own, name, Some(first)));
        for fd in [0, 1, 2].into_iter().chain(placeholders.iter().copied()).chain([libc::AT_FDCWD]) {
            let path = if fd == libc::AT_FDCWD { WORKING_DIRECTORY } else { "/dev/null" }.as_bytes();
            let inode = self.put(machine, path, None);
            self.describe(pid, fd, inode, path.into(), libc::O_WRONLY);
        }
        pid
    }

    /// The letter is that of `/proc`.
    pub fn show_state(&mut self, pid: Pid, letter: char) {
        let (id, machine) = (FIRST_ID + pid, self.processes[pid].machine);
        for path in [format!("/proc/{id}/stat"), format!("/proc/{id}/task/{id}/stat")] {
            let inode = self.put(machine, path.as_bytes(), Some(b""));
            *self.storage.nodes[inode].bytes() = format!("{id} (rank) {letter}{}", " 0".repeat(48)).into();
        }
    }

    /// Makes a call whose reply is lost, so that it leaves the caller as it was. `None` if the model lacks it.
    pub fn execute_unanswered(&mut self, pid: Pid, call: Syscall) -> Option<Returned> {
        let before = self.description(pid, call.int(0)).map(|it| it.offset);
        let result = self.execute(pid, call);
        match (call.op(), before) {
            (Op::Open { .. }, _) => _ = self.close(pid, result? as RawFd),
            (Op::Read(_) | Op::Write(_), Ok(offset)) => {
                self.description(pid, call.int(0)).ok()?.offset = offset
            }
            _ => {}
        }
        result
    }

    /// Its machine goes on.
    pub fn end(&mut self, pid: Pid) {
        // There may be two.
        (0..2).for_each(|_| self.end_thread(pid));
        let processes = self.put(self.processes[pid].machine, b"/proc", None);
        self.storage.set_name(processes, (FIRST_ID + pid).to_string().as_bytes(), None);
    }

    /// Sends the synchronous write that `pid` is in, if it is in one. Other machines may have written meanwhile.
    pub fn finish_write(&mut self, pid: Pid) {
        if let Some(inode) = self.unsent.remove(&pid) {
            self.storage.flush(self.processes[pid].machine, inode);
        }
    }

    /// Whether the call makes a change through a descriptor of something in the working directory.
    pub fn changes_results(&mut self, pid: Pid, call: Syscall) -> bool {
        let fd = call
            .changed_descriptor()
            .or(call.place().filter(|_| call.changes_by_path()).map(|it| it.directory));
        let description = fd.filter(|&fd| fd >= 0).and_then(|fd| self.description(pid, fd).ok());
        description.is_some_and(|it| it.path.starts_with(WORKING_DIRECTORY.as_bytes()))
    }

    pub fn is_in_write(&self, pid: Pid) -> bool {
        self.unsent.contains_key(&pid)
    }

    /// What the server has in the working directory. A directory has no bytes.
    pub fn results(&mut self) -> BTreeMap<String, Option<Vec<u8>>> {
        let top = self.put(0, WORKING_DIRECTORY.as_bytes(), None);
        let (mut all, mut left) = (BTreeMap::new(), vec![(".".to_owned(), top)]);
        while let Some((path, inode)) = left.pop() {
            let bytes = match &self.storage.nodes[inode].content {
                Content::File(bytes) | Content::Link(bytes) => Some(bytes.clone()),
                Content::Directory(names) => {
                    left.extend(
                        names.iter().map(|(name, &it)| (format!("{path}/{}", name.escape_ascii()), it)),
                    );
                    None
                }
            };
            all.insert(path, bytes);
        }
        all
    }

    fn end_thread(&mut self, pid: Pid) {
        let fds = Vec::from_iter(self.processes[pid].descriptors.keys().copied());
        fds.into_iter().for_each(|fd| _ = self.close(pid, fd));
        self.processes[pid].descriptors = self.processes[pid].suspended.take().unwrap_or_default();
    }

    /// The description that a path in `/proc` leads through, and the rest of it.
    fn linked_by<'path>(&self, pid: Pid, path: &'path [u8]) -> Option<(Result<&Description>, &'path [u8])> {
        let Process { descriptors, suspended, .. } = &self.processes[pid];
        let (table, rest) = match path.strip_prefix(b"/proc/self/fd/") {
            Some(rest) => (suspended.as_ref().unwrap_or(descriptors), rest),
            None => (descriptors, path.strip_prefix(b"/proc/thread-self/fd/")?),
        };
        let (digits, rest) = rest.split_at(rest.iter().position(|&it| it == b'/').unwrap_or(rest.len()));
        let index = table.get(&str::from_utf8(digits).ok()?.parse().ok()?);
        Some((index.map(|&it| &self.descriptions[it]).ok_or(libc::ENOENT), rest))
    }

    fn describe(&mut self, pid: Pid, fd: RawFd, inode: Inode, path: Vec<u8>, flags: i32) {
        let process = &mut self.processes[pid];
        process.descriptors.insert(fd, self.descriptions.len());
        self.descriptions.push(Description { machine: process.machine, inode, path, flags, offset: 0 });
    }

    fn index_of(&self, pid: Pid, fd: RawFd) -> Result<usize> {
        self.processes[pid].descriptors.get(&fd).copied().ok_or(libc::EBADF)
    }

    fn description(&mut self, pid: Pid, fd: RawFd) -> Result<&mut Description> {
        self.index_of(pid, fd).map(|index| &mut self.descriptions[index])
    }

    fn lowest_free(&self, pid: Pid, from: RawFd) -> RawFd {
        (from..).find(|fd| !self.processes[pid].descriptors.contains_key(fd)).unwrap()
    }

    fn close(&mut self, pid: Pid, fd: RawFd) -> Result<i64> {
        let index = self.processes[pid].descriptors.remove(&fd).ok_or(libc::EBADF)?;
        let Description { machine, inode, flags, .. } = self.descriptions[index];
        if flags & libc::O_ACCMODE != libc::O_RDONLY && self.storage.is_on_nfs(inode) {
            self.storage.flush(machine, inode);
        }
        Ok(0)
    }

    fn is_open_for_writing(&self, machine: Machine, inode: Inode) -> bool {
        let all =
            self.processes.iter().flat_map(|it| it.descriptors.values()).map(|&it| &self.descriptions[it]);
        all.into_iter()
            .any(|it| (it.machine, it.inode) == (machine, inode) && it.flags & libc::O_ACCMODE != 0)
    }
}
