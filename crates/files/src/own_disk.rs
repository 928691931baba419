//! What a rank itself knows of its computer's own disk, beside the [lists](super::inventory).

use super::Files;
use super::inventory::{self, SHARE, with_lists};
use super::location::open_path;
use super::table::{Found, Kind, State, Version, version};
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::paths::show;
use regrow_sys::procfs::path_of;
use regrow_sys::{Role, Syscall};
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, Mode, OFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// Bounds the memory of a program that reads or leaves ever more files on its machine's own disk.
const MOST_REMEMBERED: usize = 1 << 12;

/// A digest of this kernel's boot id, or zero if that has to be read again.
static HOST: AtomicU32 = AtomicU32::new(0);

/// This process has just been restored.
pub fn forget_host() {
    HOST.store(0, Relaxed);
    regrow_undo::identity::forget_systems();
}

pub fn this_host() -> u32 {
    if HOST.load(Relaxed) == 0 {
        let mut id = [0; 36];
        let _ = rustix::fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty())
            .and_then(|file| rustix::io::read(file, &mut id));
        HOST.store(regrow_shm::host_of(&id), Relaxed);
    }
    HOST.load(Relaxed)
}

/// This host, if `file` is on a file system that only this host has.
pub fn own_host(file: BorrowedFd) -> Option<u32> {
    regrow_undo::is_on_own_disk(file).then(this_host)
}

fn board() -> Board<BorrowedFd<'static>> {
    Role::Rank.board()
}

impl Files {
    /// Whether the latest temporary file that the rank has made on an own disk still has its name.
    pub fn has_named_temporary(&self) -> bool {
        rustix::fs::lstat(&self.own_disk.temporary[..]).is_ok()
    }
}

/// A file on an own disk, and the host that has it.
pub(super) type Root = (Vec<u8>, u32);

#[derive(Default)]
pub struct OwnDisk {
    pub(super) spans_hosts: bool,
    /// The same, or other computers could yet join.
    pub(super) may_move: bool,
    /// One of the files that a move would leave behind, as of the last capture or command.
    root: Option<Root>,
    /// The latest that it has made as `mkstemp` does.
    temporary: Vec<u8>,
    /// Those that the rank has written since. Where the job directory is a copy, no list tells a successor of them.
    written: BTreeMap<Vec<u8>, u32>,
    /// The same on other kinds of file system, some of which may not be shared either.
    written_elsewhere: BTreeSet<Vec<u8>>,
    /// Of files that the rank has opened for reading, so that each is read for this only once.
    digests: BTreeMap<FileId, (Version, u128)>,
    /// Whether the rank has ever been captured, and a file that it has read from an own disk since. What it reads only as
    /// it starts, it is unlikely to need again.
    was_captured: bool,
    late_input: Option<Vec<u8>>,
}

impl OwnDisk {
    /// An archive needs a shared job directory, so the lists have all that came before.
    pub fn enter_leg(&mut self, spans_hosts: bool, may_move: bool) {
        (self.spans_hosts, self.may_move, self.root) = (spans_hosts, may_move, None);
        self.forget_written();
    }

    fn forget_written(&mut self) {
        self.written.clear();
        self.written_elsewhere.clear();
    }

    /// What proves that another machine's copy of `file` is as good.
    pub fn digest(&mut self, id: FileId, file: BorrowedFd) -> Option<u128> {
        let now = version(file)?;
        if self.digests.get(&id).is_none_or(|&(then, _)| then != now) {
            let (mut hasher, mut piece, mut at) =
                (xxhash_rust::xxh3::Xxh3Default::new(), vec![0; 1 << 18], 0);
            while let len @ 1.. = rustix::io::pread(file, &mut piece[..], at).ok()? {
                hasher.update(&piece[..len]);
                at += len as u64;
            }
            if at < piece.len() as u64
                || self.digests.len() >= MOST_REMEMBERED
                || !super::table::time_of(now).is_proof()
            {
                return Some(hasher.digest128());
            }
            self.digests.insert(id, (now, hasher.digest128()));
        }
        Some(self.digests[&id].1)
    }

    pub fn note_read(&mut self, path: &[u8]) {
        if self.was_captured
            && self.late_input.is_none()
            && inventory::viewer(&board()).is_private(path)
            && !self.written.contains_key(path)
        {
            self.late_input = Some(path.into());
        }
    }

    pub fn remember(&mut self, path: Vec<u8>, host: u32) {
        if self.written.len() >= MOST_REMEMBERED {
            self.root = Some((path, host));
        } else if inventory::counts(&path) {
            self.written.insert(path, host);
        }
    }

    /// `id` is that of the file or its directory. Only known kinds of file system give one that is proof.
    pub fn remember_elsewhere(&mut self, path: &[u8], id: FileId) {
        if !id.is_proof() && self.written_elsewhere.len() < MOST_REMEMBERED {
            self.written_elsewhere.insert(path.into());
        }
    }

    pub fn forget(&mut self, path: &[u8]) {
        self.written.remove(path);
        self.written_elsewhere.remove(path);
    }
}

impl Files {
    /// Why moving the rank would halt the job or lose something. Timing decides when this is asked, so it makes no receipt.
    pub fn roots(&self) -> Option<String> {
        let open = self.table.descriptors().map(|fd| &self.table[fd]).filter(|file| {
            file.state == State::Attached
                && file.found.kind != Kind::Directory
                && file.found.at.host.is_some()
        });
        let mut paths = open.map(|file| &file.found.at.path).chain(self.own_disk.root.iter().map(|it| &it.0));
        let path = paths.next().filter(|_| self.own_disk.may_move)?;
        Some(format!("has {} on its machine's own disk", show(path)))
    }

    pub fn reluctance_of_own_disk(&self) -> Option<String> {
        let path = show(self.own_disk.late_input.as_ref()?);
        Some(format!("reads {path} from its machine's own disk, which another machine may lack"))
    }
}

impl Session<'_> {
    /// Live, before one of the rank's own calls.
    pub(super) fn refuse_if_missed(&mut self, call: Syscall) {
        self.refresh_for(call);
        self.drop_outdated_copies(|| inventory::names_used_by(call));
        if board().ranks_here() != 0
            && let Some(refusal) = self.in_job_directory(|_| inventory::refusal(&board(), call))
        {
            self.recorder.halt(refusal);
        }
    }

    /// Live, before a change that has been announced.
    pub(crate) fn list_in_inventory(&mut self, call: Syscall) {
        let cut = self.recorder.cut();
        self.in_job_directory(|_| inventory::list(&board(), cut, call));
    }

    /// Live, before a change through `fd`.
    pub(crate) fn list_before_change(&mut self, fd: RawFd) {
        let table = &self.files.table;
        if !table.contains(fd) || table[fd].found.at.host.is_some() {
            self.drop_outdated_copies(|| vec![path_of(fd)]);
            let cut = self.recorder.cut();
            self.in_job_directory(|_| inventory::list_written(&board(), cut, fd));
        } else if board().ranks_here() != 0 && regrow_nfs::is_regular(regrow_sys::borrow(fd)) != Ok(true) {
            super::parted::note_change(&board(), &table[fd].found.at.path);
        }
    }

    /// Live. Whether this machine's job directory may be only a copy.
    pub(super) fn may_have_copy(&self) -> bool {
        self.may_lack_logs() && self.files.claims.lacks_a_rank() != Ok(false)
    }

    /// Live. One of the group's files that a move would leave behind.
    pub(super) fn find_root(&self) -> rustix::io::Result<Option<Root>> {
        if !board().is_own_disk_in_use() {
            return Ok(None);
        }
        with_lists(&board(), |lists| {
            lists.follow()?;
            // Like those beside the job directory, these count only if no list would reach a successor.
            let of_unknown_kinds = lists.traces.iter().take(1).map(|path| (&path[..], true));
            let file =
                lists.files_here().chain(of_unknown_kinds).min_by_key(|&(_, is_beside_job)| is_beside_job);
            Ok(file
                .filter(|&(_, is_beside_job)| !is_beside_job || self.may_have_copy())
                .map(|it| (it.0.into(), this_host())))
        })
    }

    /// Live, before a capture. It makes no receipt, and what fails is tried again at the next.
    pub(super) fn take_stock(&mut self) {
        self.files.own_disk.was_captured = true;
        if self.files.own_disk.may_move
            && let Ok(root) = self.find_root()
        {
            self.files.own_disk.forget_written();
            self.note_root(root);
        }
    }

    pub(super) fn note_root(&mut self, root: Option<Root>) {
        root.iter().for_each(|(path, _)| self.warn_of_own_disk(path));
        self.files.own_disk.root = root;
    }

    /// A file that `is_temporary` gets its warning only if a capture finds it still there.
    pub(super) fn note_written(&mut self, found: &Found, is_temporary: bool) {
        self.note_if_in_system(&found.at.path);
        if let Some(host) = found.at.host {
            self.files.own_disk.remember(found.at.path.clone(), host);
            if is_temporary {
                self.files.own_disk.temporary.clone_from(&found.at.path);
            } else {
                self.warn_of_own_disk(&found.at.path);
            }
        } else {
            self.files.own_disk.remember_elsewhere(&found.at.path, found.at.id);
        }
    }

    fn warn_of_own_disk(&mut self, path: &[u8]) {
        // A semaphore that keeps its name has a warning of its own.
        let is_result = inventory::counts(path) && !path.starts_with(super::semaphores::PREFIX);
        if self.files.own_disk.spans_hosts && is_result {
            self.warn_once("own disk", || {
                format!(
                    "writes {} on its machine's own disk. If that machine is lost, the file may be too. {SHARE}",
                    show(path)
                )
            });
        }
    }

    /// Replay has ended, perhaps on another computer.
    pub(super) fn arrive(&mut self) {
        let own_disk = &self.files.own_disk;
        let mut left = Vec::from_iter(own_disk.written.clone().into_iter().chain(own_disk.root.clone()));
        left.retain(|&(_, host)| host != this_host());
        if board().ranks_here() != 0 {
            self.in_job_directory(|_| {
                with_lists(&board(), |lists| {
                    lists.follow()?;
                    left.retain(|&(_, host)| !lists.knows(host));
                    (!lists.is_empty()).then(|| board().note_own_disk_in_use());
                    lists.make_directories(b"/", usize::MAX, board().cut())
                })
            });
        }
        let is_missing = |path: &&Vec<u8>| {
            inventory::counts(path)
                && rustix::fs::lstat(&path[..]).is_err()
                && inventory::viewer(&board()).may_be_own(path)
        };
        let others = &self.files.own_disk.written_elsewhere;
        let missing = (!others.is_empty() && self.may_have_copy()).then(|| others.iter().find(is_missing));
        if let Some(path) = left.first().map(|(path, _)| path).or(missing.flatten()) {
            self.recorder
                .halt(format!("it had written {} to the own disk of a lost machine. {SHARE}", show(path)));
        }
    }

    /// Live. Opens with `O_PATH` the file in which a log goes on, if `found` was one on another computer.
    pub(super) fn continue_log(&mut self, found: &Found) -> Option<OwnedFd> {
        let path = &found.at.path[..];
        if !self.files.own_disk.may_move || found.flags & libc::O_ACCMODE != libc::O_WRONLY {
            return None;
        } else if !inventory::viewer(&board()).is_private(path) {
            // It was on the disk of the job directory, which is still there.
            return found.at.find(Duration::ZERO);
        }
        let name = [path, b"\0"].concat();
        let flags = (found.flags & libc::O_APPEND | libc::O_WRONLY) as usize;
        let call = Syscall { number: libc::SYS_open, args: [name.as_ptr() as usize, flags, 0, 0, 0, 0] };
        // The file is listed as lost, so this puts an empty one in its place.
        self.refuse_if_missed(call);
        open_path(CWD, path).ok()
    }
}
