//! Named semaphores that lose their name before they are used, as Python's `multiprocessing.Lock` does.
//!
//! Until then one is a writable mapping like any other, which replay cannot have. It gets a page in its place that halts
//! the job if it is touched. When the last name has gone, a receipt says whether no other process has the semaphore.
//! If so it is the rank's *own* from there on, and is treated as memory. It stays a shared mapping, for a child of `fork`.

use super::Files;
use super::kernel_locks::{set, test};
use super::lock_records::{Lock, Owner, Strength};
use super::mapped_pages::PAGE;
use super::mapping::Mapping;
use super::names::Name;
use super::scratch::lease;
use super::table::{Inode, examine};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::real_pid;
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Role, Syscall, borrow, buffer, halt_by};
use regrow_undo::identity::FileId;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub type Contents = [u8; size_of::<sem_t>()];

pub(super) const PREFIX: &[u8] = b"/dev/shm/sem.";

/// Whether replay has a page that must not be touched.
static IS_TRAPPING: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Semaphores {
    /// By address: what the kernel's list of mappings calls each, and the file that the program takes it for.
    own: BTreeMap<usize, (Inode, Inode)>,
    /// A child has been given them, and has not been proved to be gone.
    may_be_shared: bool,
    /// The program's action for `SIGSEGV`, while it is displaced.
    action: [usize; 4],
}

impl Semaphores {
    pub fn are_any_own(&self) -> bool {
        !self.own.is_empty()
    }

    /// What a checkpoint must copy.
    pub fn addresses(&self) -> impl Iterator<Item = Range<u64>> {
        self.own.keys().filter(|_| !self.may_be_shared).map(|&start| start as u64..(start + PAGE) as u64)
    }

    /// The program unmaps them unseen.
    fn forget_closed(&mut self) {
        let pages = shared_pages("self");
        self.own.retain(|address, (object, _)| pages.get(address) == Some(object));
    }

    /// This process has just been restored.
    pub fn identify_again(&mut self) {
        if self.are_any_own() {
            let mut pages = shared_pages("self");
            self.own.retain(|address, (object, _)| pages.remove(address).map(|it| *object = it).is_some());
        }
    }
}

/// The device and the inode of each shared mapping of one page that a process has.
fn shared_pages(process: impl std::fmt::Display) -> BTreeMap<usize, Inode> {
    crate::areas::select(process, |it| {
        (it.shared && it.end - it.start == PAGE as u64).then_some((it.start as usize, (it.device, it.inode)))
    })
}

/// `Some` if this is how the C library maps a semaphore. Only a live call reads what it holds.
pub fn contents_if_semaphore(mapping: &Mapping, fd: RawFd) -> Option<Contents> {
    let (call, mut contents) = (mapping.call, Contents::default());
    let is_semaphore = mapping.file.at.path.starts_with(PREFIX)
        && mapping.len_in_file() == contents.len()
        && call.args[1] == contents.len()
        && (call.int(2), call.int(3), call.args[5]) == (PROT_READ | PROT_WRITE, MAP_SHARED, 0);
    if is_semaphore && !mapping.is_replayed {
        let _ = rustix::io::pread(borrow(fd), &mut contents[..], 0);
    }
    is_semaphore.then_some(contents)
}

extern "C" fn halt_for_use(_: c_int) {
    halt_by(&Role::Rank.board(), "it used a semaphore through a shared mapping, which cannot be replayed")
}

/// Comes before the program's `rt_sigaction`, which must neither see the trap nor take it away.
pub fn before_action(call: Syscall) {
    if call.int(0) == SIGSEGV && IS_TRAPPING.load(Relaxed) && !regrow_threads::is_inside() {
        halt_for_use(SIGSEGV);
    }
}

/// The kernel would then kill the rank in place of running the trap, and the program would be blamed.
fn is_fault_blocked() -> bool {
    let mut mask = 0u64;
    let args = [SIG_BLOCK as usize, 0, &raw mut mask as usize, 8, 0, 0];
    Syscall { number: SYS_rt_sigprocmask, args }.execute_for_regrow();
    mask & 1 << (SIGSEGV - 1) != 0
}

fn exchange_action(new: [usize; 4]) -> [usize; 4] {
    let mut old = [0; 4];
    let args = [SIGSEGV as usize, &raw const new as usize, &raw mut old as usize, 8, 0, 0];
    Syscall { number: SYS_rt_sigaction, args }.execute_for_regrow();
    old
}

impl Files {
    fn slot_of_semaphore(&self, name: &Name) -> Option<usize> {
        let is_named = |it: &Mapping| Some((it.file.at.id, it.file.shown)) == name.file;
        self.mappings.iter().find(|(_, it)| it.semaphore.is_some() && is_named(it)).map(|(&slot, _)| slot)
    }

    /// Before a name is removed: its file, if that is a semaphore which the rank really has mapped.
    pub(super) fn open_semaphore(&self, name: &Name) -> Option<OwnedFd> {
        let mapping = Some(&self.mappings[&self.slot_of_semaphore(name)?]).filter(|it| !it.is_replayed)?;
        let file = rustix::fs::open(name.path(), OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
        (FileId::of(file.as_fd()) == Ok(mapping.file.at.id)).then_some(file)
    }

    /// Call when a replayed semaphore has been mapped, unmapped or made the rank's own.
    pub(super) fn set_trap(&mut self) {
        const SA_RESTORER: usize = 0x0400_0000;
        let is_needed = self.mappings.values().any(|it| it.semaphore.is_some() && it.is_replayed);
        if is_needed && is_fault_blocked() {
            halt_for_use(SIGSEGV);
        }
        if IS_TRAPPING.swap(is_needed, Relaxed) != is_needed {
            regrow_sys::masks::set_trap(SIGSEGV, is_needed);
            let handler = halt_for_use as *const () as usize;
            // It never returns.
            let action = if is_needed { [handler, SA_RESTORER, handler, 0] } else { self.semaphores.action };
            self.semaphores.action = exchange_action(action);
        }
    }
}

/// Stands for a semaphore's name among the locks on its directory.
fn lock_of(path: &[u8], strength: Strength) -> Lock {
    let at = super::claims::key(&path) / 4;
    Lock { owner: Owner::Description, strength, range: at..at + 1 }
}

fn open_directory() -> Option<OwnedFd> {
    let directory = rustix::fs::open(c"/dev/shm", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    // The lowest number is the program's.
    rustix::io::fcntl_dupfd_cloexec(directory, super::mapping::ASIDE).ok()
}

/// Comes before a call by any process of the job. One that has looked a semaphore up, and has yet to open it, shows in no
/// lease. So it is listed, for as long as the result is kept.
pub fn list_opening(call: Syscall) -> Option<OwnedFd> {
    let place = call.place().filter(|_| call.open_flags().is_some())?;
    let (path, _lifted) =
        (Some(call.path(place.argument)).filter(|path| path.starts_with(PREFIX))?, lift_limits());
    open_directory().inspect(|directory| _ = set(directory.as_raw_fd(), &lock_of(path, Strength::Shared)))
}

/// Whether a process may yet open what has just lost this name. A descriptor of `O_PATH` shows in no lease either.
fn may_be_opened(path: &[u8], own: RawFd) -> bool {
    let is_listed = open_directory()
        .is_none_or(|it| test(it.as_raw_fd(), &lock_of(path, Strength::Exclusive)) != Ok(None));
    let (name, own) = (path_of(own), format!("/proc/{}/fd/{own}", real_pid()));
    let mut links = procfs::other_processes().chain([real_pid() as u32]).flat_map(procfs::descriptors);
    is_listed || links.any(|link| link != own && procfs::link_at(&link) == name)
}

/// What a semaphore without a name holds, if that is as it was mapped and no other process has it. A thread that has
/// used it by now might not do so until later in replay.
fn contents_if_own(mapping: &Mapping, file: OwnedFd) -> Option<Contents> {
    examine(file.as_fd(), b"").ok().filter(|status| status.stx_nlink == 0)?;
    // These are the same pages, through the description that can now be the file's only one.
    let again = mapping.call.with(3, (MAP_SHARED | MAP_FIXED) as usize).with(4, file.as_raw_fd() as usize);
    (again.execute() >= 0 && lease(file.as_raw_fd()) == 0).then_some(())?;
    let mut contents = Contents::default();
    rustix::io::pread(&file, &mut contents[..], 0).ok()?;
    mapping.semaphore.filter(|&mapped| mapped == contents)
}

impl Session<'_> {
    /// `name` has been removed. `file` is from [`Files::open_semaphore`].
    pub(super) fn adopt_semaphore(&mut self, name: &Name, file: Option<OwnedFd>) {
        let Some(slot) = self.files.slot_of_semaphore(name) else { return };
        let look = |session: &mut Self| {
            let file = file.filter(|file| !may_be_opened(&name.path(), file.as_raw_fd()))?;
            contents_if_own(&session.files.mappings[&slot], file)
        };
        let Some(contents) = self.remember(Question::about(SYS_unlink, size_of::<sem_t>()), look) else {
            return;
        };
        let mapping = &self.files.mappings[&slot];
        let (address, shown, is_replayed) = (mapping.call.args[0], mapping.file.shown, mapping.is_replayed);
        if is_replayed {
            let args = [address, PAGE, (PROT_READ | PROT_WRITE) as usize, 0, 0, 0];
            if (Syscall { number: SYS_mprotect, args }).execute() < 0 {
                self.halt_for_semaphore();
            }
            // SAFETY: the page is writable, and the program has not touched it.
            unsafe { buffer(address, contents.len()) }.copy_from_slice(&contents);
        } else {
            // A successor without that receipt would halt.
            self.recorder.await_lease();
        }
        self.end_mapping(slot);
        let semaphores = &mut self.files.semaphores;
        semaphores.own.extend(shared_pages("self").remove(&address).map(|it| (address, (it, shown))));
        self.files.table.reserved = semaphores.own.values().map(|it| it.1).collect();
    }

    /// A child is about to be given the rank's memory, or a copy. Replay halts there.
    pub fn share_semaphores(&mut self) {
        let semaphores = &mut self.files.semaphores;
        if semaphores.are_any_own() {
            semaphores.forget_closed();
            semaphores.may_be_shared |= semaphores.are_any_own();
        }
    }

    /// Before a capture, which refuses any that another process may have.
    pub(super) fn review_semaphores(&mut self) {
        let (semaphores, children) = (&mut self.files.semaphores, &*self.helpers);
        if semaphores.are_any_own() {
            semaphores.forget_closed();
        }
        if !semaphores.may_be_shared || children.has_unreaped() || self.files.has_descendants {
            return;
        }
        let mut objects = procfs::other_processes().flat_map(|pid| shared_pages(pid).into_values());
        semaphores.may_be_shared =
            !semaphores.own.is_empty() && objects.any(|it| semaphores.own.values().any(|own| own.0 == it));
    }

    pub(super) fn halt_for_semaphore(&mut self) -> ! {
        self.recorder
            .halt("it may have used a semaphore through a shared mapping, which cannot be replayed".into())
    }
}
