//! Files that are mapped into memory. What the program reads or writes there passes no system call.
//!
//! A small mapping is recorded like any read, and replay maps a copy. If it is read-only it is also *followed*: each time
//! that the rank may have been told of a change, it looks, and the pages that differ are a receipt. So replay sees every
//! change no later than the program could rely on it. Finding none is a receipt too, which later sends wait for. Nobody
//! can then have answered anything that came after the first look without a receipt, where the real file takes over.
//!
//! Any other mapping is a read that lasts until it is unmapped, and a receipt then says whether the file changed
//! meanwhile. A large one is replayed from the real file, which must still be as it was.
//!
//! A capture only looks. A successor alone puts another file behind a mapping, and always by [`exchange`].

use super::claims::{Action, Claim, Log, Tick};
use super::location::{THOROUGH, reopen};
use super::mapped_pages::{self, PAGE, Pages};
use super::semaphores;
use super::stand_ins::{self, areas_in};
use super::table::{Found, Inode, Kind, State, Version, examine, inode_of, version};
use super::turns::{self, Ask};
use super::{Files, MOST_RECORDED};
use crate::session::{Layer, Question, Session};
use crate::undoing::others;
use libc::*;
use regrow_protocol::rank::Recalled;
use regrow_snapshot::{Replacement, STAND_IN, SharedMemory, Substitute};
use regrow_sys::paths::show;
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Returned, Syscall, borrow, failure, role};
use regrow_threads::Patience;
use regrow_undo::copies::{Fate, Fates};
use regrow_undo::identity::FileId;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const MOST_COPIED: usize = 8 << 20;
/// No checkpoint takes a larger shared mapping of a file that has been deleted.
const MOST_RESCUED: usize = 1 << 30;
/// How long to search for a file that seemed deleted, and may only have lost one of its names.
const FOR_ORPHAN: Duration = Duration::from_secs(1);
/// Away from the numbers that the program would be given.
pub(super) const ASIDE: RawFd = 800;
/// More than the kernel lets a process have by default.
const SLOTS: usize = 1 << 16;

/// Where each mapping starts and ends. `malloc` unmaps memory in any thread, and must find that out without a lock.
static ADDRESSES: [[AtomicUsize; 2]; SLOTS] = [const { [const { AtomicUsize::new(0) }; 2] }; SLOTS];
/// Greater than every slot that has been used.
static END: AtomicUsize = AtomicUsize::new(0);

/// By their slots.
pub type Mappings = BTreeMap<usize, Mapping>;

pub struct Mapping {
    /// The call that made it, with the address that it got.
    pub(super) call: Syscall,
    pub(super) file: Found,
    /// The description that it was made through. The kernel keeps that, and its locks, for as long as the mapping lasts.
    description: u64,
    /// A descriptor of our own for that, once the program has closed its last.
    holder: Option<RawFd>,
    /// The file when it was mapped, or at the latest capture.
    seen: Option<Version>,
    /// When that was.
    pub since: Tick,
    /// Of what was recorded of it, unless it is followed.
    digest: Option<u64>,
    is_recorded: bool,
    /// The program has changed no part of it, so `call` would make the same again.
    is_whole: bool,
    /// Its file had been deleted by the latest capture, which has all of it.
    is_orphaned: bool,
    /// Likewise, but a copy had taken its path, which that capture names instead.
    has_substitute: bool,
    /// A successor has not found that file, and keeps the copy for as long as nobody claims a change to it.
    is_lost: bool,
    /// Its file is a scratch file, which replay really writes and checkpoints contain. So it is never a copy of that.
    is_scratch: bool,
    /// Replay is reading it, so the file may have changed in the program's future.
    pub(super) is_replayed: bool,
    /// The receipts have ended, but the forecasts have not, so that may still be so. A lost file is checked for good.
    is_retraced: bool,
    /// At the latest capture it showed the real file as that changed, and no replay was reading it.
    is_watched: bool,
    /// What this machine calls the file.
    inode: Inode,
    /// `None` unless it is followed.
    pages: Option<Pages>,
    /// Of a semaphore that may yet become the rank's own: what it held at first.
    pub(super) semaphore: Option<semaphores::Contents>,
}

impl Mapping {
    fn addresses(&self) -> Range<usize> {
        addresses(self.call)
    }

    /// Whether it would change the file if it were writable.
    fn may_store(&self) -> bool {
        self.call.int(3) & MAP_SHARED != 0 && self.file.flags & O_ACCMODE == O_RDWR
    }

    /// How many of its bytes the file had.
    pub(super) fn len_in_file(&self) -> usize {
        self.seen
            .map_or(0, |seen| seen.0 as usize)
            .saturating_sub(self.call.args[5])
            .min(self.addresses().len())
    }

    pub fn is_of(&self, shown: Inode) -> bool {
        self.file.shown == shown
    }

    /// Its file, if that has yet to be found again.
    pub(super) fn detached(&self) -> Option<&Found> {
        (self.is_replayed && !self.is_orphaned).then_some(&self.file)
    }

    /// Its file, unless a capture has all of it.
    pub(super) fn needed_file(&self) -> Option<&Found> {
        (!self.is_orphaned && !self.is_scratch).then_some(&self.file)
    }

    /// Whether a restored rank needs its file as it is, and not only the same one.
    pub(super) fn needs_same_contents(&self) -> bool {
        self.pages.is_none() && !self.may_store()
    }

    /// Live. `None` if the file has been deleted.
    fn file_now(&mut self) -> Option<OwnedFd> {
        let path = mapped_name(self.addresses());
        let is_deleted = path.as_deref().is_some_and(is_gone);
        // A copy may take the path of one that has been deleted.
        path.into_iter().filter(|_| !is_deleted).for_each(|path| self.file.at.path = path);
        self.file
            .at
            .find(if is_deleted { Duration::ZERO } else { Duration::from_millis(100) })
            .filter(|file| !is_gone(&path_of(file.as_raw_fd())))
    }

    fn span(&self) -> Range<u64> {
        self.addresses().start as u64..self.addresses().end as u64
    }

    fn occupy(self, slot: usize, mappings: &mut Mappings) {
        ADDRESSES[slot][0].store(self.addresses().start, Relaxed);
        ADDRESSES[slot][1].store(self.addresses().end, Relaxed);
        END.fetch_max(slot + 1, Relaxed);
        mappings.insert(slot, self);
    }
}

/// NFS keeps a deleted file under a hidden name, for as long as this machine uses it.
fn is_gone(name: &[u8]) -> bool {
    name.ends_with(b" (deleted)") && rustix::fs::lstat(name).is_err()
        || regrow_undo::identity::is_hidden(name)
}

/// Makes an `mmap` over a mapping of another file. What the program has stored there stays, even as other threads store more.
fn exchange(mmap: Syscall) -> Returned {
    let [address, len, .., offset] = mmap.args.map(|it| it as u64);
    let new = Replacement {
        address,
        len,
        protection: mmap.int(2),
        flags: mmap.int(3),
        file: borrow(mmap.int(4)),
        offset,
    };
    // SAFETY: the memory is the program's, and callers describe it as it is.
    unsafe { new.make() }.map_or_else(|errno| failure(errno.raw_os_error()), |()| address as i64)
}

pub(super) fn addresses(call: Syscall) -> Range<usize> {
    call.args[0]..call.args[0].saturating_add(call.args[1]).saturating_add(PAGE - 1) / PAGE * PAGE
}

fn is_for_storing(mmap: Syscall) -> bool {
    mmap.int(3) & MAP_SHARED != 0 && mmap.int(2) & PROT_WRITE != 0
}

fn slots_in(range: Range<usize>) -> impl Iterator<Item = usize> {
    (0..END.load(Relaxed)).filter(move |&slot| {
        let [start, end] = &ADDRESSES[slot];
        start.load(Relaxed) < range.end && range.start < end.load(Relaxed)
    })
}

/// Whether a file is mapped there whose changes are noticed, by its version or by the claims.
pub fn has_file(range: Range<usize>) -> bool {
    slots_in(range).next().is_some()
}

/// Comes before a call that changes the memory at its first argument: `munmap`, `mprotect`, `mremap`, `madvise`, or a fixed `mmap`.
/// The result is the call's, if it has been made.
pub fn before_remapping(call: Syscall, give_up_watching: fn(&str)) -> Option<Returned> {
    let is_advice = call.number == SYS_madvise
        && !matches!(call.int(2), MADV_DONTNEED | MADV_DONTNEED_LOCKED | MADV_REMOVE);
    let is_lock = matches!(call.number, SYS_mlock | SYS_mlock2 | SYS_mlockall);
    if call.number == SYS_mremap && !role::is_rank() {
        others::before_mremap(call, has_file(addresses(call)));
        return None;
    } else if is_advice || is_lock {
        return None;
    }
    let is_tracked = has_file(addresses(call));
    let may_stand_in =
        matches!(call.number, SYS_madvise | SYS_mremap) && stand_ins::may_be_in(&addresses(call));
    if !is_tracked && !may_stand_in {
        return None;
    } else if call.number == SYS_mprotect && call.int(2) & PROT_WRITE != 0 && role::is_child() {
        // The child has inherited the mapping, and cannot safely ask its copy of the rank's state which file that is.
        give_up_watching("made an inherited mapping writable");
    } else if role::is_rank() {
        let remap = |session: &mut Session| {
            slots_in(addresses(call)).for_each(|slot| session.remap(slot, call));
            if stand_ins::would_uncover(call, addresses(call)) {
                session.recorder.halt(
                    "it needs more of a deleted file than its checkpoint could see in its mapping".into(),
                );
            }
            // No capture may come between the notes above and the call.
            let result = match call.number {
                SYS_mmap => return None,
                SYS_mremap => session.move_mapping(call),
                _ => call.execute(),
            };
            may_stand_in.then(stand_ins::list);
            Some(result)
        };
        // Only a restored rank has stand-ins, so they must not decide which calls are counted.
        return if is_tracked {
            turns::enter(Ask::Mapping, remap)
        } else {
            Session::enter(Patience::Endless, remap)
        }?;
    }
    None
}

/// `None` if the kernel has the mapping in several parts.
fn mapped_name(Range { start, end }: Range<usize>) -> Option<Vec<u8>> {
    Some(procfs::link_at(&format!("/proc/self/map_files/{start:x}-{end:x}"))).filter(|it| !it.is_empty())
}

/// The file that has a shared mapping at this address, and the offset there, as the kernel has them.
/// It may be called from `realloc`, so it asks for no large block of memory.
pub fn shared_file_at(address: usize) -> Option<(Vec<u8>, u64)> {
    let maps = rustix::fs::open(c"/proc/self/maps", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let parse = |line: &[u8]| {
        let area = regrow_snapshot::Area::parse(line).ok();
        let area = area.filter(|it| it.shared && (it.start..it.end).contains(&(address as u64)))?;
        Some((
            mapped_name(area.start as usize..area.end as usize)?,
            area.offset + (address as u64 - area.start),
        ))
    };
    let (mut chunk, mut line) = ([0; 1024], Vec::new());
    while let len @ 1.. = rustix::io::read(&maps, &mut chunk).ok()? {
        for &byte in &chunk[..len] {
            if byte != b'\n' {
                line.push(byte);
            } else if let found @ Some(_) = parse(&std::mem::take(&mut line)) {
                return found;
            }
        }
    }
    None
}

/// The addresses of the mappings whose contents a checkpoint must hold.
pub fn recorded(mappings: &Mappings) -> Vec<Range<u64>> {
    let is_held = |it: &&Mapping| {
        it.is_recorded || it.is_orphaned && !it.may_store() && it.len_in_file() <= MOST_RESCUED
    };
    mappings.values().filter(is_held).map(Mapping::span).collect()
}

pub fn substitutes(mappings: &Mappings) -> impl Iterator<Item = Substitute> {
    let replaced = mappings.values().filter(|it| it.has_substitute);
    replaced.map(|it| Substitute { addresses: it.span(), inode: it.inode.1, path: it.file.at.path.clone() })
}

/// The shared mappings that a checkpoint does not hold.
pub fn shared(mappings: &Mappings) -> Vec<SharedMemory> {
    let shared =
        mappings.values().filter(|it| it.call.int(3) & MAP_SHARED != 0 && !it.is_recorded && !it.is_scratch);
    let describe = |mapping: &Mapping| SharedMemory {
        addresses: mapping.span(),
        may_store: mapping.may_store(),
        is_watched: mapping.is_watched,
    };
    shared.map(describe).collect()
}

/// The calls that would make the mappings of a scratch file again, but for their descriptor. Only the kernel keeps a list of those.
pub(super) fn mappings_of_scratch(fd: RawFd) -> Vec<Syscall> {
    let own = (examine(borrow(fd), b"").map_or(0, |status| status.stx_ino), &path_of(fd));
    areas_in(0..usize::MAX).iter().filter(|it| (it.inode, &it.name) == own).map(|it| it.call).collect()
}

impl Session<'_> {
    /// A scratch file has been given a name, so others can reach it. One of its mappings is made again, as one of any other file.
    pub(super) fn map_linked(&mut self, call: Syscall, descriptions: &[RawFd]) {
        let table = &self.files.table;
        let access = |fd: &RawFd| {
            [O_RDONLY, O_RDWR].iter().position(|&it| it == table[*fd].found.flags & (O_ACCMODE | O_PATH))
        };
        let fd = descriptions.iter().copied().max_by_key(access).expect("one was linked");
        if self.map_by(exchange, call.with(4, fd as usize)) < 0 {
            let name = self.files.table[fd].name();
            self.recorder.halt(format!("{name} cannot be mapped into its memory again"));
        }
    }

    pub(super) fn map(&mut self, call: Syscall) -> Returned {
        self.map_by(|call| call.execute(), call)
    }

    fn map_by(&mut self, execute: fn(Syscall) -> Returned, call: Syscall) -> Returned {
        let fd = call.int(4);
        if self.files.table[fd].state == State::Scratch {
            if self.helpers.has_replayed() {
                self.halt_for_unseen_exchange();
            }
            return call.execute();
        }
        self.settle();
        let (question, mut is_replayed) = (Question::about(call.number, call.args[1]), true);
        let is_small_and_read_only =
            call.int(2) & (PROT_READ | PROT_WRITE) == PROT_READ && call.args[1] <= MOST_COPIED;
        let (result, seen, since, is_protected) = self.remember(question, |session| {
            session.require(fd);
            session.require_no_intruder_in(fd);
            is_replayed = false;
            let is_protected = examine(borrow(fd), b"").is_ok_and(|status| status.stx_mode & 0o222 == 0);
            let Found { kind, at, .. } = session.files.table[fd].found.clone();
            let goes_by_time = (is_protected || !is_small_and_read_only) && !is_for_storing(call);
            let since = session.new_tick();
            let seen = match goes_by_time && kind == Kind::Regular {
                true => session.sync_stores(borrow(fd), &at.path),
                false => version(borrow(fd)),
            };
            (execute(call), seen, since, is_protected)
        });
        if result < 0 {
            return result;
        }
        let file = self.files.table[fd].found.clone();
        let mut mapping = Mapping {
            call: call.with(0, result as usize),
            file,
            seen,
            since,
            description: self.files.table.description(fd),
            holder: None,
            digest: None,
            is_recorded: false,
            is_whole: true,
            is_orphaned: false,
            has_substitute: false,
            is_lost: false,
            is_scratch: false,
            is_replayed,
            is_retraced: false,
            is_watched: false,
            inode: self.files.table[fd].inode,
            pages: None,
            semaphore: None,
        };
        mapping.semaphore = semaphores::contents_if_semaphore(&mapping, fd);
        let (len, mut hasher) = (mapping.len_in_file(), xxhash_rust::xxh3::Xxh3Default::new());
        mapping.is_recorded =
            len <= MOST_COPIED && mapping.file.kind == Kind::Regular && mapping.semaphore.is_none();
        if !(is_replayed && mapping.semaphore.is_some()) {
            self.note_if_writable(&mut mapping, call.int(2));
        }
        let is_followed = mapping.is_recorded && is_small_and_read_only && !is_protected;
        mapping.pages = is_followed.then(|| Pages::new(false));
        let copy = (mapping.is_recorded && is_replayed).then(|| {
            // A file that is followed may grow.
            let len = if is_followed { mapping.addresses().len() } else { len };
            rustix::fs::memfd_create(STAND_IN, MemfdFlags::CLOEXEC)
                .and_then(|copy| rustix::fs::ftruncate(&copy, len as u64).map(|()| copy))
                .unwrap_or_else(|_| self.halt_for_address(&mapping))
        });
        for start in (0..len).step_by(MOST_RECORDED).filter(|_| mapping.is_recorded) {
            let mut piece = vec![0; MOST_RECORDED.min(len - start)];
            self.remember_filling(question, &mut piece, |session, piece| {
                session.require(fd);
                let at = (call.args[5] + start) as u64;
                // A descriptor for direct I/O refuses our buffer.
                let read = rustix::io::pread(borrow(fd), &mut *piece, at);
                let len = read
                    .or_else(|_| rustix::io::pread(reopen(fd, OFlags::RDONLY)?, piece, at))
                    .unwrap_or_else(|_| session.halt_for_mapping(&mapping));
                ((), len)
            });
            copy.iter().for_each(|copy| _ = rustix::io::write(copy, &piece));
            hasher.update(&piece);
            mapping.pages.iter_mut().for_each(|pages| pages.extend(&piece));
        }
        mapping.digest = (mapping.is_recorded && !is_followed).then(|| hasher.digest());
        if is_replayed {
            let source = match copy {
                Some(copy) => (
                    Some(copy),
                    call.with(3, call.args[3] & !(MAP_TYPE as usize) | MAP_PRIVATE as usize).with(5, 0),
                ),
                None if mapping.semaphore.is_some() => {
                    (None, call.with(2, PROT_NONE as usize).with(3, (MAP_SHARED | MAP_ANONYMOUS) as usize))
                }
                None => (Some(self.open_mapped(&mapping)), call),
            };
            let file = source.0.as_ref().map_or(-1, AsRawFd::as_raw_fd);
            // The address is only a hint, since another thread may have taken it.
            let address = execute(source.1.with(0, result as usize).with(4, file as usize));
            if address < 0 {
                self.halt_for_address(&mapping);
            }
            mapping.call.args[0] = address as usize;
            self.files.is_detached = true;
        }
        self.add_mapping(mapping)
    }

    fn add_mapping(&mut self, mapping: Mapping) -> Returned {
        let (range, mappings) = (mapping.addresses(), &mut self.files.mappings);
        let Some(slot) = (0..SLOTS).find(|&slot| ADDRESSES[slot][1].load(Relaxed) == 0) else {
            self.recorder.halt(format!(
                "it has more than {SLOTS} files mapped into its memory, which is too many to follow"
            ))
        };
        let is_semaphore = mapping.semaphore.is_some();
        mapping.occupy(slot, mappings);
        if is_semaphore {
            self.files.set_trap();
        }
        range.start as i64
    }

    fn note_if_writable(&mut self, mapping: &mut Mapping, protection: i32) {
        if !mapping.may_store() || protection & PROT_WRITE == 0 {
            return;
        }
        if let [fd, ..] = self.files.table.select(|it| it.is_copy && it.found.shown == mapping.file.shown)[..]
        {
            self.halt_for_copy(fd);
        }
        let name = show(&mapping.file.at.path);
        if mapping.is_replayed || mapping.is_lost {
            self.recorder
                .halt(format!("it wrote to {name} through a shared mapping, which cannot be replayed"));
        }
        if mapping.semaphore.is_none() {
            self.warn_of_writable(&name);
        }
        mapping.is_recorded = false;
        self.claim_for_good(mapping.file.at.key());
        self.keep_mapped(mapping);
    }

    /// Keeps, for the archives, all that may be stored over.
    fn keep_mapped(&mut self, mapping: &Mapping) {
        let file = mapping.file.at.find(THOROUGH);
        let (start, len) = (mapping.call.args[5] as u64, mapping.call.args[1] as u64);
        file.into_iter().for_each(|file| self.await_lease_to_store(file.as_raw_fd(), start..start + len));
    }

    fn warn_of_writable(&mut self, name: &str) {
        self.warn_once("mapping", || {
            format!(
                "can write to {name} through a shared mapping, which cannot be replayed. The job will halt if this \
                 rank fails before a checkpoint without that mapping"
            )
        });
        self.files.has_writable_mapping = true;
    }

    /// The program is about to unmap some of it, or to do something else to it that a copy would not bear.
    fn remap(&mut self, slot: usize, call: Syscall) {
        self.settle();
        let (own, changed) = (self.files.mappings[&slot].addresses(), addresses(call));
        let is_ended = matches!(call.number, SYS_munmap | SYS_mmap)
            && changed.start <= own.start
            && own.end <= changed.end;
        let mapping = self.files.mappings.get_mut(&slot).expect("the slot is in use");
        if is_ended && (mapping.pages.is_some() || mapping.semaphore.is_some()) {
            return self.end_mapping(slot);
        } else if mapping.semaphore.take().is_some() && mapping.is_replayed {
            self.halt_for_semaphore();
        }
        let was_unchanged = self.was_unchanged(slot, call.number);
        let mut mapping = self.files.mappings.remove(&slot).expect("the slot is in use");
        if mapping.is_replayed && !was_unchanged {
            self.halt_for_mapping(&mapping);
        } else if mapping.is_replayed && !(is_ended && mapping.is_recorded) {
            self.map_real_file(&mut mapping);
        }
        if is_ended {
            self.files.mappings.insert(slot, mapping);
            return self.end_mapping(slot);
        }
        (mapping.is_recorded, mapping.digest, mapping.pages) = (false, None, None);
        mapping.is_whole &= call.number == SYS_madvise;
        self.files.is_detached |= mapping.is_replayed;
        if call.number == SYS_mprotect {
            self.note_if_writable(&mut mapping, call.int(2));
        } else if call.number == SYS_munmap && changed.start <= own.start {
            mapping.call.args[..2].copy_from_slice(&[changed.end, own.end - changed.end]);
            mapping.call.args[5] += changed.end - own.start;
        } else if call.number == SYS_munmap && own.end <= changed.end {
            mapping.call.args[1] = changed.start - own.start;
        }
        mapping.occupy(slot, &mut self.files.mappings);
    }

    /// Makes a call to `mremap`, and follows the mapping to its new place and length.
    fn move_mapping(&mut self, call: Syscall) -> Returned {
        let (result, from) = (call.execute(), addresses(call));
        let Some(slot) = slots_in(from.start..from.start + 1).next().filter(|_| result >= 0) else {
            return result;
        };
        let old = self.files.mappings.get_mut(&slot).expect("the slot is in use");
        let own = old.addresses();
        let is_ended = own.start == from.start && own.end <= from.end && call.int(3) & MREMAP_DONTUNMAP == 0;
        let offset = old.call.args[5] + (from.start - own.start);
        let moved = Mapping {
            call: old.call.with(0, result as usize).with(1, call.args[2]).with(5, offset),
            file: old.file.clone(),
            holder: old.holder.take_if(|_| is_ended),
            pages: None,
            ..*old
        };
        if is_ended {
            self.end_mapping(slot);
        }
        if call.args[2] > call.args[1]
            && moved.may_store()
            && !moved.is_scratch
            && self.files.has_writable_mapping
        {
            self.keep_mapped(&moved);
        }
        self.add_mapping(moved)
    }

    /// A receipt, where the read that a mapping stands for ends.
    fn was_unchanged(&mut self, slot: usize, call: i64) -> bool {
        self.remember(Question::about(call, 0), |session| {
            session.attach_followed(slot);
            let mut mapping = session.files.mappings.remove(&slot).expect("the slot is in use");
            let file = mapping.file_now();
            let is_unchanged = session.is_unchanged(&mapping, file.as_ref());
            session.files.mappings.insert(slot, mapping);
            is_unchanged
        })
    }

    fn slots_of(&self, fd: RawFd) -> Vec<usize> {
        let (found, mappings) = (&self.files.table[fd].found, self.files.mappings.iter());
        let is_of = |it: &Mapping| it.is_of(found.shown) && it.file.at.id == found.at.id && !it.is_scratch;
        mappings.filter(|(_, mapping)| is_of(mapping)).map(|(&slot, _)| slot).collect()
    }

    /// The file at `fd` is about to become a scratch file, so this is the last chance to compare it with its copies.
    pub(super) fn check_mappings_of(&mut self, fd: RawFd) {
        for slot in self.slots_of(fd) {
            let was_unchanged = self.was_unchanged(slot, SYS_unlink);
            let mapping = self.files.mappings.remove(&slot).expect("the slot is in use");
            if mapping.is_replayed && mapping.pages.is_none() && !was_unchanged {
                self.halt_for_mapping(&mapping);
            }
            self.files.mappings.insert(slot, mapping);
        }
    }

    /// The file at `fd` has become a scratch file. Replay has made it `anew`, and that takes the place of its copies.
    pub(super) fn move_mappings_to_scratch(&mut self, fd: RawFd, anew: Option<&OwnedFd>) {
        for slot in self.slots_of(fd) {
            let mut mapping = self.files.mappings.remove(&slot).expect("the slot is in use");
            match anew {
                Some(anew) if mapping.is_recorded => self.put_behind(&mapping, anew),
                None if !mapping.is_replayed => {}
                _ => self.halt_for_mapping(&mapping),
            }
            (mapping.is_scratch, mapping.is_watched, mapping.pages) = (true, false, None);
            (mapping.is_replayed, mapping.is_retraced) = (false, false);
            self.files.mappings.insert(slot, mapping);
        }
    }

    pub(super) fn end_mapping(&mut self, slot: usize) {
        let mapping = self.files.mappings.remove(&slot);
        mapping.iter().filter_map(|it| it.holder).for_each(|fd| self.close_holder(fd));
        ADDRESSES[slot][1].store(0, Relaxed);
        if mapping.is_some_and(|it| it.semaphore.is_some()) {
            self.files.set_trap();
        }
    }

    /// Records the pages that have changed, or puts those in the copy that had changed the first time.
    fn follow(&mut self, slot: usize) {
        let question = Question::about(SYS_mmap, slot);
        let mut changes = None;
        loop {
            match self.recorder.recall() {
                Recalled::Missed => return,
                Recalled::Found(outcome) => {
                    let mut bytes = vec![0; MOST_RECORDED];
                    let numbers: Vec<usize> =
                        question.decode(&outcome, &mut bytes).unwrap_or_else(|| self.stray());
                    let mapping = self.files.mappings.remove(&slot).expect("the slot is in use");
                    for (number, page) in numbers.into_iter().zip(bytes.chunks(PAGE)) {
                        mapped_pages::put(mapping.call, number, page)
                            .unwrap_or_else(|| self.halt_for_address(&mapping));
                    }
                    self.files.mappings.insert(slot, mapping);
                }
                Recalled::Live => {
                    let changes = changes.get_or_insert_with(|| self.changed_pages(slot).into_iter());
                    let (numbers, pages): (Vec<_>, Vec<_>) = changes.take(MOST_RECORDED / PAGE).unzip();
                    if numbers.is_empty() {
                        return self.recorder.note(None);
                    }
                    self.recorder.note(Some(question.encode(&numbers, &pages.concat())));
                }
            }
            self.files.windows.note_news();
        }
    }

    fn changed_pages(&mut self, slot: usize) -> Vec<(usize, Vec<u8>)> {
        self.attach();
        self.attach_followed(slot);
        if self.files.mappings[&slot].is_lost {
            return Vec::new();
        }
        let mut mapping = self.files.mappings.remove(&slot).expect("the slot is in use");
        let pages = mapping.pages.as_mut().expect("it is followed");
        let changes = self.persist("read a file that it has mapped", |log| {
            let is_stored_into = || log.may_be_stored_into(mapping.file.at.key());
            pages.changes(mapping.call, mapping.inode, &mapping.file.at, is_stored_into)
        });
        if pages.take_sync()
            && let Some(file) = mapping.file_now()
        {
            self.sync_mapped(&mapping, file.as_fd());
        }
        self.files.mappings.insert(slot, mapping);
        changes
    }

    fn sync_mapped(&mut self, mapping: &Mapping, file: BorrowedFd) -> Option<Version> {
        self.with_descriptor(mapping, file, |session, fd| session.sync_stores(fd, &mapping.file.at.path))
    }

    /// Live. Puts the real file, as it is now, in the place of the copy of a mapping that is followed.
    fn attach_followed(&mut self, slot: usize) {
        let mappings = &mut self.files.mappings;
        if !mappings[&slot].is_replayed || mappings[&slot].pages.is_none() {
            return;
        }
        let mut mapping = mappings.remove(&slot).expect("the slot is in use");
        let patience = if mapping.is_orphaned { FOR_ORPHAN } else { THOROUGH };
        let file = (!mapping.is_lost).then(|| self.open_again(&mapping.file, patience).ok()).flatten();
        mapping.is_lost = file.is_none();
        if let Some(file) = file {
            let pages = Pages::new(version(file.as_fd()) != mapping.seen);
            self.take_file(&mut mapping, &file);
            (mapping.pages, mapping.is_replayed) = (Some(pages), false);
            // Closing any descriptor of a file drops its locks.
            drop(file);
            let same = self.files.table.files().filter(|file| mapping.is_of(file.found.shown));
            same.for_each(|file| file.locks.is_lapsed = true);
            self.retake_locks();
        } else if !mapping.is_orphaned || !self.is_unchanged(&mapping, None) {
            self.halt_for_mapping(&mapping);
        }
        self.files.mappings.insert(slot, mapping);
    }

    /// `fd` is the last descriptor of a description that has locks, and is about to be closed.
    pub(super) fn hold_for_mappings(&mut self, fd: RawFd) {
        let Files { table, mappings, .. } = &mut self.files;
        let description = table.description(fd);
        for mapping in mappings.values_mut().filter(|it| it.description == description && it.holder.is_none())
        {
            mapping.holder =
                rustix::io::fcntl_dupfd_cloexec(borrow(fd), ASIDE).ok().map(IntoRawFd::into_raw_fd);
            mapping.holder.into_iter().for_each(|holder| table.duplicate(fd, holder));
        }
    }

    /// The file, if it is as it was.
    fn open_mapped(&mut self, mapping: &Mapping) -> OwnedFd {
        self.await_server(&mapping.file.at.path);
        let opened = self.open_again(&mapping.file, THOROUGH).ok();
        let is_unchanged =
            mapping.file.at.is_on_another_host() || self.is_unchanged(mapping, opened.as_ref());
        opened.filter(|_| is_unchanged).unwrap_or_else(|| self.halt_for_mapping(mapping))
    }

    /// Other ranks may write to other parts of the file.
    fn digest_of(&mut self, mapping: &Mapping, file: BorrowedFd) -> Option<u64> {
        let mut bytes = vec![0; mapping.addresses().len().min(MOST_COPIED + 1)];
        let len = self.with_descriptor(mapping, file, |_, fd| {
            rustix::io::pread(fd, &mut bytes[..], mapping.call.args[5] as u64).ok()
        })?;
        Some(xxhash_rust::xxh3::xxh3_64(&bytes[..len]))
    }

    /// Closing any descriptor of a file drops the program's locks, so one of the program's is used if it can be.
    fn with_descriptor<T>(
        &mut self,
        mapping: &Mapping,
        file: BorrowedFd,
        mut attempt: impl FnMut(&mut Self, BorrowedFd) -> Option<T>,
    ) -> Option<T> {
        let own = self.files.table.select(|it| {
            it.state == State::Attached
                && it.found.flags & O_PATH == 0
                && mapping.is_of(it.found.shown)
                && it.found.at.id == mapping.file.at.id
        });
        own.iter().find_map(|&fd| attempt(self, borrow(fd))).or_else(|| {
            let result = attempt(self, reopen(file.as_raw_fd(), OFlags::RDONLY).ok()?.as_fd());
            for &fd in &own {
                if !self.files.table[fd].locks.is_lapsed {
                    self.renew_locks(fd);
                }
            }
            result
        })
    }

    /// Bytes that are the same now, or are gone, may have been otherwise meanwhile. Only the claims can rule that out.
    fn is_unchanged(&mut self, mapping: &Mapping, file: Option<&OwnedFd>) -> bool {
        if let Some(file) = file {
            let is_same =
                version(file.as_fd()) == mapping.seen && FileId::of(file.as_fd()) == Ok(mapping.file.at.id);
            // A store into a page of tmpfs need not give its file a new time.
            let hides_stores = rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
            if (!is_same || hides_stores)
                && self.in_job_directory(|log| log.may_be_stored_into(mapping.file.at.key()))
            {
                return false;
            } else if is_same && hides_stores && mapping.digest.is_some() {
                return self.digest_of(mapping, file.as_fd()) == mapping.digest;
            } else if is_same {
                if hides_stores && mapping.is_replayed {
                    regrow_sys::doubt::note(&format!(
                        "was restarted with {} mapped into its memory. That is on tmpfs, where nothing shows whether \
                         another process has stored into it since. Keep it on a disk",
                        show(&mapping.file.at.path)
                    ));
                }
                return true;
            }
        }
        let start = mapping.call.args[5] as u64;
        let claim = Claim {
            key: mapping.file.at.key(),
            range: start..start + mapping.addresses().len() as u64,
            action: Action::Write,
        };
        file.is_none_or(|file| {
            mapping.digest.is_some() && self.digest_of(mapping, file.as_fd()) == mapping.digest
                || self.has_mapped_input(mapping, file.as_fd())
        }) && self.is_untouched(&[claim], mapping.since)
    }

    /// Whether `file` holds what the mapped one did, though it has been touched or is another.
    fn has_mapped_input(&mut self, mapping: &Mapping, file: BorrowedFd) -> bool {
        let input = mapping.file.input.as_ref().filter(|it| Some(it.version) == mapping.seen);
        input.is_some_and(|it| {
            self.with_descriptor(mapping, file, |session, fd| Some(session.holds_input(fd, it))) == Some(true)
        })
    }

    /// Whether a copy has taken the path of a file that is gone, and that is too large to put in every checkpoint.
    fn has_substitute(&mut self, mapping: &Mapping) -> bool {
        let is_read = !mapping.is_scratch && !mapping.may_store() && mapping.len_in_file() > MOST_COPIED;
        is_read
            && mapping.file.input.is_some_and(|it| Some(it.version) == mapping.seen)
            && self.find_copy_of_input(&mapping.file).is_some()
    }

    /// Checks the file, and puts it in the place of a copy.
    fn map_real_file(&mut self, mapping: &mut Mapping) {
        if mapping.semaphore.is_some() {
            self.halt_for_semaphore();
        }
        mapping.is_lost = mapping.is_orphaned
            && mapping.file.at.find(FOR_ORPHAN).is_none()
            && self.is_unchanged(mapping, None);
        if mapping.is_lost {
            return;
        }
        let file = self.open_mapped(mapping);
        self.take_file(mapping, &file);
    }

    /// From now on the mapping is of `file`, which has been found to be its own or as good.
    fn take_file(&mut self, mapping: &mut Mapping, file: &OwnedFd) {
        self.put_behind(mapping, file);
        let at = &mut mapping.file.at;
        let id = FileId::of(file.as_fd()).unwrap_or(at.id);
        if id != at.id || at.is_on_another_host() {
            mapping.seen = version(file.as_fd());
        }
        (at.id, at.path, at.host) = (id, path_of(file.as_raw_fd()), at.host.map(|_| super::this_host()));
        mapping.inode = examine(file.as_fd(), b"").as_ref().map_or((0, 0), inode_of);
        (mapping.is_orphaned, mapping.has_substitute) = (false, false);
    }

    /// Replay or a restore may have mapped a stand-in, or whatever had the file's path and contents.
    fn put_behind(&mut self, mapping: &Mapping, file: &OwnedFd) {
        let (call, path) = (mapping.call.with(4, file.as_raw_fd() as usize), path_of(file.as_raw_fd()));
        let is_done = if mapping.pages.is_some() {
            // Its private pages are replay's.
            call.with(3, (call.int(3) & !MAP_FIXED_NOREPLACE | MAP_FIXED) as usize).execute() >= 0
        } else if let Some(name) = mapped_name(mapping.addresses()).filter(|_| mapping.is_whole) {
            !is_gone(&path) && name == path || exchange(call) >= 0
        } else {
            let own = mapping.addresses();
            let mut parts = areas_in(own.clone());
            parts.retain(|it| it.name != path && (it.is_stand_in() || it.name == mapping.file.at.path));
            parts.iter().all(|part| {
                let (start, end) = (part.addresses().start.max(own.start), part.addresses().end.min(own.end));
                let call = call.with(0, start).with(1, end - start).with(2, part.call.args[2]);
                // Another file may have been mapped over that part.
                slots_in(start..end).count() == 1
                    && exchange(call.with(5, call.args[5] + start - own.start)) >= 0
            })
        };
        if !is_done {
            self.halt_for_address(mapping);
        }
    }

    pub(super) fn note_versions_of_mappings(&mut self) {
        if self.files.mappings.is_empty() {
            return;
        }
        let now = self.new_tick();
        let mut mappings = std::mem::take(&mut self.files.mappings);
        for mapping in mappings.values_mut().filter(|mapping| !mapping.is_replayed && !mapping.is_retraced) {
            mapping.pages.iter_mut().for_each(Pages::forget);
            mapping.since = now;
            let file = mapping.file_now();
            mapping.has_substitute = file.is_none() && self.has_substitute(mapping);
            mapping.is_orphaned = file.is_none() && !mapping.has_substitute;
            if let Some(file) = file.filter(|file| version(file.as_fd()) != mapping.seen) {
                let goes_by_time = mapping.pages.is_none() && !is_for_storing(mapping.call);
                let synced =
                    (goes_by_time && !mapping.is_scratch).then(|| self.sync_mapped(mapping, file.as_fd()));
                mapping.seen = synced.flatten().or_else(|| version(file.as_fd()));
                mapping.digest = mapping.digest.and_then(|_| self.digest_of(mapping, file.as_fd()));
            }
            if mapping.pages.is_none()
                && !mapping.may_store()
                && let Some(file) = mapping.file.at.find(Duration::ZERO)
            {
                let mut found = mapping.file.clone();
                self.with_descriptor(mapping, file.as_fd(), |session, fd| {
                    session.renew_input(fd, &mut found);
                    Some(())
                });
                mapping.file.input = found.input;
            }
        }
        for mapping in mappings.values_mut().filter(|it| !it.is_scratch) {
            let is_unknown = mapping.is_replayed || mapping.is_retraced;
            mapping.is_watched = mapping.call.int(3) & MAP_SHARED != 0
                && !is_unknown
                && !mapping.is_recorded
                && !mapping.is_orphaned;
            if mapping.is_orphaned || is_unknown && mapping.file.at.find(Duration::ZERO).is_none() {
                super::deleted::note_mapped(self.files.claims.rank, &mapping.file);
            }
        }
        self.files.mappings = mappings;
    }

    /// This process has just been restored.
    pub(super) fn detach_mappings(&mut self) {
        stand_ins::list();
        self.files
            .mappings
            .values_mut()
            .for_each(|mapping| (mapping.is_replayed, mapping.is_retraced) = (!mapping.is_scratch, false));
    }

    /// The rank has been restored from an archive. `last` is the last leg's claims.
    ///
    /// Other ranks may have written to a file between this one's capture and theirs, or since they were resumed. If this
    /// is the first incarnation, the program has read nothing meanwhile, and the restore has left it to us to check the file.
    pub(super) fn carry_mappings_over(&mut self, last: &Log, fates: &Fates) {
        let (mut mappings, is_first) =
            (std::mem::take(&mut self.files.mappings), self.is_first_of_resumed_leg());
        for mapping in mappings.values_mut() {
            let (since, key) = (std::mem::take(&mut mapping.since), mapping.file.at.key());
            let is_changed_by_job = |log: &Log, key, since| {
                Ok(log.is_claimed(&[Claim::whole(key, Action::Write)], since)?
                    || log.is_claimed_for_good(key)?)
            };
            let copy = fates.iter().find_map(|(old, fate)| match fate {
                Fate::Copied { id, version, .. } if *id == mapping.file.at.id => {
                    Some((super::claims::key(old), *version))
                }
                _ => None,
            });
            let last_key = copy.map_or(key, |it| it.0);
            // A copy need not have the time of the original, and `tar` rounds it.
            if let Some((_, version)) = copy.filter(|it| Some(it.1) != mapping.seen)
                && mapping.seen.is_some_and(|seen| seen.0 == version.0)
                && !self.in_job_directory(|_| is_changed_by_job(last, last_key, since))
            {
                mapping.seen = Some(version);
            }
            if !(is_first && mapping.is_watched) || shared_file_at(mapping.addresses().start).is_none() {
                continue;
            }
            let patience = if mapping.file.at.is_on_another_host() { Duration::ZERO } else { THOROUGH };
            let file = self.find_or_copy(&mapping.file, patience);
            let now = file.as_ref().and_then(|file| version(file.as_fd()));
            if let Some(file) = file
                && (now == mapping.seen
                    || self.has_mapped_input(mapping, file.as_fd())
                    || self.in_job_directory(|log| {
                        Ok(is_changed_by_job(log, key, 0)? || is_changed_by_job(last, last_key, since)?)
                    }))
            {
                // Only a file that has been moved is mapped anew, and so has to be opened.
                let is_moved = path_of(file.as_raw_fd()) != mapping.file.at.path;
                let opened = is_moved.then(|| self.open_again(&mapping.file, THOROUGH).ok()).flatten();
                self.take_file(mapping, &opened.unwrap_or(file));
                (mapping.seen, mapping.is_replayed) = (now, false);
            } else if !mapping.file.at.is_on_another_host() {
                self.halt_for_mapping(mapping);
            }
        }
        self.files.mappings = mappings;
    }

    /// Call before the program goes on. Beyond the last receipt, nothing else would catch what it does with wrong bytes.
    pub fn check_mappings(&mut self, may_have_received: bool) {
        self.refresh_mappings(may_have_received);
        if std::mem::take(&mut self.files.has_learnt) || may_have_received {
            let followed = self.files.mappings.iter().filter(|(_, mapping)| mapping.pages.is_some());
            Vec::from_iter(followed.map(|(&slot, _)| slot)).into_iter().for_each(|slot| self.follow(slot));
        }
        if may_have_received
            && !self.files.has_writable_mapping
            && let Some(kept) = self.files.mappings.values().find(|it| it.semaphore.is_some())
        {
            self.warn_of_writable(&show(&kept.file.at.path.clone()));
        }
        if !self.recorder.is_replaying_receipts() {
            self.attach_mappings();
            self.check_retraced_mappings();
        }
    }

    /// Another rank may change a file in answer to a message that this incarnation has yet to send again.
    pub(crate) fn check_retraced_mappings(&mut self) {
        let retraced = self.files.mappings.extract_if(.., |_, mapping| mapping.is_retraced);
        for (slot, mut mapping) in Vec::from_iter(retraced) {
            let file = if mapping.is_lost { None } else { mapping.file_now() };
            if !mapping.file.at.is_on_another_host() && !self.is_unchanged(&mapping, file.as_ref()) {
                self.halt_for_mapping(&mapping);
            }
            mapping.is_retraced = mapping.is_lost || self.recorder.is_in_replay();
            self.files.mappings.insert(slot, mapping);
        }
    }

    /// Replay has ended.
    pub(super) fn attach_mappings(&mut self) {
        let mut mappings = std::mem::take(&mut self.files.mappings);
        for mapping in mappings.values_mut().filter(|mapping| mapping.is_replayed && mapping.pages.is_none())
        {
            self.map_real_file(mapping);
            (mapping.is_replayed, mapping.is_retraced) =
                (false, mapping.is_lost || self.recorder.is_in_replay());
        }
        self.files.mappings = mappings;
    }

    fn halt_for_address(&mut self, mapping: &Mapping) -> ! {
        self.recorder.halt(format!("{} cannot be mapped into its memory again", show(&mapping.file.at.path)))
    }

    fn halt_for_mapping(&mut self, mapping: &Mapping) -> ! {
        let name = show(&mapping.file.at.path);
        self.recorder.halt(format!("{name} has changed or gone since the rank mapped it into its memory"))
    }
}
