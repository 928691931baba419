//! The files as their server has them, and each machine's cache of them. A cache is as stale as its kind may be: nothing in
//! it ever expires.

use std::collections::BTreeMap;
use std::time::Duration;

/// An index among the nodes.
pub type Inode = usize;
pub type Machine = usize;

/// The kind of file system that the job uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum System {
    /// The disk of the only machine.
    Own,
    /// As CephFS, GPFS or Lustre. A client keeps writes until they are synced, or another client wants the file.
    Coherent,
    /// A client also believes names, lengths and pages until it learns that they have changed.
    Nfs,
}

pub enum Content {
    File(Vec<u8>),
    Directory(BTreeMap<Vec<u8>, Inode>),
    Link(Vec<u8>),
}

pub struct Node {
    pub content: Content,
    pub mode: u32,
    pub links: u32,
    pub changed: Duration,
    /// Whether it is on the job's file system.
    pub is_shared: bool,
}

#[derive(Default)]
struct Cached {
    /// The length, and the time of change.
    attributes: Option<(u64, Duration)>,
    names: BTreeMap<Vec<u8>, Option<Inode>>,
    /// The files are so short that each is one page.
    page: Option<Vec<u8>>,
    /// Writes that the server lacks, in order.
    dirty: Vec<(u64, Vec<u8>)>,
}

pub struct Storage {
    pub system: System,
    pub nodes: Vec<Node>,
    caches: BTreeMap<(Inode, Machine), Cached>,
    /// The calendar of all machines.
    pub now: Duration,
    /// Whether anything has been changed since this was last cleared, if only in a cache.
    pub has_changed: bool,
    /// Likewise whether a server has been asked, which an outage would prevent.
    pub has_asked: bool,
    /// It drops the writes that it is sent.
    pub is_out: bool,
}

fn overlay(bytes: &mut Vec<u8>, at: u64, new: &[u8]) {
    let end = at as usize + new.len();
    bytes.resize(bytes.len().max(end), 0);
    bytes[at as usize..end].copy_from_slice(new);
}

impl Node {
    pub fn bytes(&mut self) -> &mut Vec<u8> {
        match &mut self.content {
            Content::File(bytes) | Content::Link(bytes) => bytes,
            Content::Directory(_) => panic!("a directory has no bytes"),
        }
    }

    pub fn names(&self) -> Option<&BTreeMap<Vec<u8>, Inode>> {
        if let Content::Directory(names) = &self.content { Some(names) } else { None }
    }

    fn attributes(&self) -> (u64, Duration) {
        match &self.content {
            Content::File(bytes) | Content::Link(bytes) => (bytes.len() as u64, self.changed),
            Content::Directory(_) => (4096, self.changed),
        }
    }
}

impl Storage {
    pub fn new(system: System) -> Storage {
        let (nodes, caches, now) = (Vec::new(), BTreeMap::new(), Duration::new(1_800_000_000, 1));
        Storage { system, nodes, caches, now, has_changed: false, has_asked: false, is_out: false }
    }

    pub fn add(&mut self, content: Content, mode: u32, is_shared: bool) -> Inode {
        self.nodes.push(Node { content, mode, links: 0, changed: self.now, is_shared });
        self.nodes.len() - 1
    }

    pub fn is_remote(&self, inode: Inode) -> bool {
        self.nodes[inode].is_shared && self.system != System::Own
    }

    pub fn is_on_nfs(&self, inode: Inode) -> bool {
        self.nodes[inode].is_shared && self.system == System::Nfs
    }

    fn cached(&mut self, machine: Machine, inode: Inode) -> &mut Cached {
        self.caches.entry((inode, machine)).or_default()
    }

    pub fn touch(&mut self, inode: Inode) {
        self.now += Duration::from_nanos(2);
        (self.nodes[inode].changed, self.has_changed) = (self.now, true);
        self.has_asked |= self.is_remote(inode);
    }

    /// Asks the server. An NFS client then drops what it had of a file that has changed.
    pub fn revalidate(&mut self, machine: Machine, inode: Inode) {
        if self.is_on_nfs(inode) {
            let (now, cached) = (Some(self.nodes[inode].attributes()), self.cached(machine, inode));
            if std::mem::replace(&mut cached.attributes, now) != now {
                (cached.names, cached.page) = Default::default();
            }
            self.has_asked = true;
        }
    }

    pub fn flush(&mut self, machine: Machine, inode: Inode) {
        let dirty = std::mem::take(&mut self.cached(machine, inode).dirty);
        for (at, bytes) in dirty.iter().filter(|_| !self.is_out) {
            overlay(self.nodes[inode].bytes(), *at, bytes);
        }
        if !dirty.is_empty() {
            self.touch(inode);
            self.revalidate(machine, inode);
        }
    }

    /// A coherent file system calls back the writes of other machines.
    fn recall(&mut self, machine: Machine, inode: Inode) {
        if self.system == System::Coherent {
            let holders = self.caches.range((inode, 0)..(inode + 1, 0)).map(|(&(_, holder), _)| holder);
            let was_out = std::mem::take(&mut self.is_out);
            Vec::from_iter(holders.filter(|&it| it != machine))
                .into_iter()
                .for_each(|it| self.flush(it, inode));
            self.is_out = was_out;
        }
    }

    /// Those of its dirty writes that `had_left` reach the server, and the others never do.
    pub fn lose(&mut self, machine: Machine, mut had_left: impl FnMut() -> bool) {
        for inode in Vec::from_iter(self.caches.keys().filter(|it| it.1 == machine).map(|it| it.0)) {
            self.cached(machine, inode).dirty.retain(|_| had_left());
            self.flush(machine, inode);
        }
    }

    /// As `machine` believes them.
    pub fn attributes(&mut self, machine: Machine, inode: Inode) -> (u64, Duration) {
        self.recall(machine, inode);
        if self.cached(machine, inode).attributes.is_none() {
            self.revalidate(machine, inode);
        }
        let (on_server, cached) = (self.nodes[inode].attributes(), self.cached(machine, inode));
        let (len, changed) = cached.attributes.unwrap_or(on_server);
        (cached.dirty.iter().map(|(at, bytes)| at + bytes.len() as u64).fold(len, u64::max), changed)
    }

    /// The whole file, as a read would find it.
    pub fn read(&mut self, machine: Machine, inode: Inode, is_direct: bool) -> Vec<u8> {
        if is_direct {
            self.flush(machine, inode);
            self.has_asked |= self.is_remote(inode);
        }
        let (len, _) = self.attributes(machine, inode);
        let (mut bytes, is_on_nfs) = (self.nodes[inode].bytes().clone(), self.is_on_nfs(inode));
        let cached = self.cached(machine, inode);
        if is_on_nfs && !is_direct {
            bytes = cached.page.get_or_insert(bytes).clone();
            bytes.resize(len as usize, 0);
        }
        cached.dirty.iter().for_each(|(at, new)| overlay(&mut bytes, *at, new));
        bytes
    }

    /// An NFS client widens a write that is not synchronous to the whole of a page that it has.
    pub fn write(&mut self, machine: Machine, inode: Inode, at: u64, bytes: &[u8], may_widen: bool) {
        self.recall(machine, inode);
        let mut write = (at, bytes.to_vec());
        if may_widen && self.cached(machine, inode).page.is_some() {
            write = (0, self.read(machine, inode, false));
            overlay(&mut write.1, at, bytes);
        }
        self.cached(machine, inode).dirty.push(write);
        self.has_changed = true;
        if !self.is_remote(inode) {
            self.flush(machine, inode);
        }
    }

    pub fn resize(&mut self, machine: Machine, inode: Inode, len: u64) {
        self.recall(machine, inode);
        self.flush(machine, inode);
        self.nodes[inode].bytes().resize(len as usize, 0);
        self.touch(inode);
        self.revalidate(machine, inode);
    }

    pub fn drop_page(&mut self, machine: Machine, inode: Inode) {
        self.cached(machine, inode).page = None;
    }

    pub fn on_server(&self, directory: Inode, name: &[u8]) -> Option<Inode> {
        self.nodes[directory].names()?.get(name).copied()
    }

    /// What `machine` takes the name to stand for. It finds out if that has been deleted.
    pub fn look_up(&mut self, machine: Machine, directory: Inode, name: &[u8]) -> Option<Inode> {
        let found = self.on_server(directory, name);
        if !self.is_on_nfs(directory) {
            self.has_asked |= self.is_remote(directory);
            return found;
        }
        match self.cached(machine, directory).names.get(name).copied() {
            Some(believed) if believed.is_none_or(|it| self.nodes[it].links > 0) => believed,
            _ => {
                self.revalidate(machine, directory);
                found.into_iter().for_each(|inode| self.revalidate(machine, inode));
                *self.cached(machine, directory).names.entry(name.into()).insert_entry(found).get()
            }
        }
    }

    /// On the server.
    pub fn set_name(&mut self, directory: Inode, name: &[u8], inode: Option<Inode>) {
        let Content::Directory(names) = &mut self.nodes[directory].content else { panic!("it has no names") };
        let old = match inode {
            Some(inode) => names.insert(name.into(), inode),
            None => names.remove(name),
        };
        old.into_iter().for_each(|it| self.nodes[it].links -= 1);
        inode.into_iter().for_each(|it| self.nodes[it].links += 1);
        self.touch(directory);
    }
}
