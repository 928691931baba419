//! A shared, writable mapping whose bytes are the rank's *own*: nobody else changes them, or maps them for writing.
//!
//! They are then as much its state as its memory is. Checkpoints hold them, and replay stores into a copy. Live, the
//! program has the real file, and three rules let a successor write its copy over that:
//!
//! - **Nobody is told of a store before a receipt covers it.** That comes whenever the rank settles, and at `msync`.
//! - **The program runs only with its receipts saved.** So its stores are those that replay makes, and none lies
//!   beyond a successor's first new receipt. The copy is written back there, and the file does not go back in time.
//! - **It runs only under a lease** (`lease::Guard`), so a machine that wakes after it was replaced stores nothing.
//!
//! ```text
//! claims/mappers-KEY/7.0.4096.w    rank 7 has mapped these bytes of the file in this leg, for writing
//! ```
//!
//! Whatever breaks the rules, such as a second thread, *gives the mapping up*. Replay halts there.

use super::claims::{Action, Claim, Key, Stage, Tick};
use super::location::{THOROUGH, refresh};
use super::mapped_pages::PAGE;
use super::mapping::{MOST_COPIED, Mapping};
use super::show;
use crate::Session;
use crate::lease::Guard;
use crate::session::Question;
use crate::syscall::{Syscall, buffer, failure};
use crate::threads::{self, Patience};
use libc::*;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const MOST_OWN: usize = 64;
const WORD: usize = size_of::<u64>();

/// Whether the rank has a mapping of its own. Any thread may ask, without a lock.
static HAS_ANY: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Stores {
    /// The program has run since the rank last settled.
    pub is_due: bool,
    guard: Option<Guard>,
    /// The files that have had such a mapping since the latest capture. That explains their new times, as a write would.
    pub files: BTreeSet<Key>,
}

#[derive(Default)]
pub struct Own {
    /// How many of its bytes the file had when it was mapped.
    len: usize,
    /// The latest cut for which they have been kept.
    cut: u64,
    /// Their digest when they were last synced.
    synced: Option<u64>,
    /// The claims have been read since the receipts ended.
    is_checked: bool,
    /// The latest capture was of the file itself, and not of a copy.
    was_real: bool,
    /// In replay: the copy at the latest moment when the file is known to have had the same.
    settled: Vec<u8>,
}

impl Own {
    pub fn new(len: usize) -> Own {
        Own { len, ..Own::default() }
    }
}

/// Comes before the program starts a thread, which would have no guard, and could store while the copy is replaced.
pub fn before_thread() {
    if HAS_ANY.load(Relaxed) && threads::is_rank() {
        threads::enter(Patience::Endless, |session| {
            session.own_slots().into_iter().for_each(|slot| session.give_up(slot, "it has a second thread"))
        });
    }
}

/// A program may rely on this for the order in which its stores reach the file.
pub fn before_msync() {
    if HAS_ANY.load(Relaxed) && threads::is_rank() {
        threads::enter(Patience::Endless, |session| session.settle());
    }
}

impl Mapping {
    fn claim(&self) -> Claim {
        let (start, len) = (self.call.args[5] as u64, self.own.as_ref().map_or(0, |own| own.len));
        Claim { key: self.file.at.key(), range: start..start + len as u64, action: Action::Write }
    }

    fn note_settled(&mut self) {
        let (start, own) = (self.call.args[0], self.own.as_mut().expect("it is"));
        // SAFETY: the copy is mapped there, and is that long.
        own.settled = unsafe { buffer(start, own.len) }.to_vec();
    }

    /// Here a page beyond the end of the file gives an error, and not a signal.
    fn read(&self, mut take: impl FnMut(&[u8])) -> rustix::io::Result<()> {
        let memory = rustix::fs::open(c"/proc/self/mem", OFlags::CLOEXEC, Mode::empty())?;
        let (addresses, mut piece) = (self.addresses(), vec![0; self.addresses().len().min(16 * PAGE)]);
        for at in addresses.clone().step_by(piece.len()) {
            let wanted = piece.len().min(addresses.end - at);
            match rustix::io::pread(&memory, &mut piece[..wanted], at as u64) {
                Err(Errno::IO) => break,
                read => take(&piece[..read?]),
            }
        }
        Ok(())
    }
}

impl Session<'_> {
    fn own_slots(&self) -> Vec<usize> {
        self.outside.files.mappings.iter().filter(|(_, it)| it.own.is_some()).map(|(&slot, _)| slot).collect()
    }

    fn with_mapping<T>(&mut self, slot: usize, action: impl FnOnce(&mut Self, &mut Mapping) -> T) -> T {
        let mut mapping = self.outside.files.mappings.remove(&slot).expect("the slot is in use");
        let result = action(self, &mut mapping);
        self.outside.files.mappings.insert(slot, mapping);
        result
    }

    fn mark_name(&self, key: Key, range: &Range<u64>, writes: bool) -> Vec<u8> {
        let (rank, access) = (self.outside.files.claims.rank, if writes { 'w' } else { 'r' });
        format!("mappers-{key:x}/{rank}.{}.{}.{access}", range.start, range.end).into()
    }

    /// Live. Tells other ranks, for the rest of the leg, that this one shares those bytes as memory.
    pub(super) fn mark_mapped(&mut self, key: Key, range: Range<u64>, writes: bool) {
        let name = self.mark_name(key, &range, writes);
        if writes || self.outside.files.claims.ranks > 1 {
            self.in_job_directory(|log| log.write(log.open(&name, OFlags::empty())?, &[0]));
        }
    }

    fn is_mapped_by_another(&mut self, what: &Claim, writes: bool) -> bool {
        let own = u64::from(self.outside.files.claims.rank);
        let marks = self.in_job_directory(|log| log.list(format!("mappers-{:x}", what.key).as_bytes()));
        marks.iter().filter_map(|name| name.strip_suffix(if writes { ".w" } else { ".r" })).any(|name| {
            matches!(name.split('.').map(str::parse).collect::<Vec<_>>()[..], [Ok(rank), Ok(start), Ok(end)]
                if rank != own && what.overlaps(&Claim { range: start..end, ..what.clone() }))
        })
    }

    /// All of them are read whenever the rank settles.
    pub(super) fn has_room_to_own(&self, len: usize) -> bool {
        let own = self.outside.files.mappings.values().filter(|it| it.own.is_some());
        own.clone().count() < MOST_OWN
            && own.map(|it| it.call.args[1]).fold(len, usize::saturating_add) <= MOST_COPIED
    }

    /// Live: whether bytes that have just been mapped for writing can be the rank's own.
    pub(super) fn can_own(&mut self, key: Key, range: Range<u64>) -> bool {
        let is_alone = rustix::fs::stat(c"/proc/self/task").is_ok_and(|tasks| tasks.st_nlink == 3);
        self.recorder.has_joined()
            && is_alone
            && !self.is_mapped_by_another(&Claim { key, range, action: Action::Write }, true)
    }

    /// The program is about to get a mapping of its own.
    pub(super) fn take_as_own(&mut self, mapping: &Mapping) {
        HAS_ANY.store(true, Relaxed);
        self.outside.files.stores.files.insert(mapping.file.at.key());
        self.warn_once("own mapping", || {
            format!(
                "can write to {} through a shared mapping, so each of its MPI calls waits for the loggers. The job \
                 will halt if this rank fails while another process shares those bytes",
                show(&mapping.file.at.path)
            )
        });
        if mapping.is_replayed {
            self.require_no_other_writer(mapping);
        } else {
            self.mark_own(mapping);
        }
    }

    fn mark_own(&mut self, mapping: &Mapping) {
        let Claim { key, range, .. } = mapping.claim();
        self.outside.files.stores.files.insert(key);
        self.claim_for_good(key);
        self.mark_mapped(key, range, true);
    }

    /// Replay might wait for ever for that one's stores, so this comes before it.
    fn require_no_other_writer(&mut self, mapping: &Mapping) {
        if self.is_mapped_by_another(&mapping.claim(), true) {
            self.halt_for_stores(mapping, "another rank has mapped those bytes for writing");
        }
    }

    /// Halts unless the copy has had what the file had. The rank's own calls count only before `until`.
    fn require_own(&mut self, mapping: &Mapping, until: Tick) {
        let doing = format!("storing into {}", show(&mapping.file.at.path));
        self.require_logs_of_all(mapping.file.at.host.is_none(), &doing);
        self.require_no_other_writer(mapping);
        if !self.is_untouched_but_later(&[mapping.claim()], mapping.since, until) {
            self.halt_for_stores(mapping, "a call has changed those bytes too, or may have");
        }
    }

    /// Makes the receipt that covers the stores so far.
    pub(super) fn settle_stores(&mut self) {
        if !std::mem::take(&mut self.outside.files.stores.is_due) {
            return;
        }
        for slot in self.own_slots() {
            let digest = self.with_mapping(slot, |session, mapping| {
                session.persist("read a file that it has mapped", |_| {
                    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
                    mapping.read(|piece| hasher.update(piece)).map(|()| hasher.digest())
                })
            });
            // Timing decides how much of a message has arrived.
            let addresses = self.outside.files.mappings[&slot].addresses();
            let is_stable = !self.recorder.is_receiving_into(addresses);
            let (recorded, is_own) = self.remember(Question::about(SYS_msync, 0), |session| {
                session.with_mapping(slot, |session, mapping| {
                    if mapping.file.at.host.is_none() {
                        session.sync_stores(mapping, Some(digest));
                    }
                    (is_stable.then_some(digest), mapping.is_recorded)
                })
            });
            if !is_own {
                self.give_up(slot, "a checkpoint found it shared or deleted");
            } else if is_stable && recorded.is_some_and(|recorded| recorded != digest) {
                self.with_mapping(slot, |session, mapping| {
                    session.halt_for_stores(mapping, "those bytes differ from the first time")
                });
            } else if is_stable && recorded.is_some() && self.outside.files.mappings[&slot].is_replayed {
                self.with_mapping(slot, |_, mapping| mapping.note_settled());
            }
        }
    }

    /// Live. A failed sync may have dropped the stores.
    fn sync_stores(&mut self, mapping: &mut Mapping, digest: Option<u64>) {
        let (Range { start, end }, own) = (mapping.addresses(), mapping.own.as_mut().expect("it is"));
        if std::mem::replace(&mut own.synced, digest) == digest && digest.is_some() {
            return;
        }
        let call = Syscall { number: SYS_msync, args: [start, end - start, MS_SYNC as usize, 0, 0, 0] };
        let result = std::iter::repeat_with(|| call.execute()).find(|&result| result != failure(EINTR));
        if let Some(error @ ..0) = result {
            self.halt_unstored_at(&mapping.file.at.path, Errno::from_raw_os_error(-error as i32));
        }
    }

    /// The program is about to unmap all of it. The rank has settled.
    pub(super) fn end_own(&mut self, slot: usize) {
        let until = self.remember(Question::about(SYS_munmap, 0), |session| {
            session.with_mapping(slot, |session, mapping| session.sync_stores(mapping, None));
            session.read_tick()
        });
        self.with_mapping(slot, |session, mapping| {
            if mapping.is_replayed {
                session.require_own(mapping, until);
            }
        });
        self.disown(slot);
    }

    /// From here on it is like any other writable mapping, which cannot be replayed.
    pub(super) fn give_up(&mut self, slot: usize, why: &str) {
        if self.outside.files.mappings[&slot].own.is_some() {
            self.settle();
        }
        // Settling may have done it.
        if self.outside.files.mappings[&slot].own.is_none() {
            return;
        }
        self.with_mapping(slot, |session, mapping| {
            if mapping.is_replayed {
                session.halt_for_stores(mapping, why);
            }
            session.recorder.await_lease();
            session.note_if_writable(mapping, PROT_WRITE);
        });
        self.disown(slot);
    }

    fn disown(&mut self, slot: usize) {
        self.outside.files.mappings.get_mut(&slot).expect("the slot is in use").own = None;
        if self.own_slots().is_empty() {
            HAS_ANY.store(false, Relaxed);
            (self.outside.files.stores.is_due, self.outside.files.stores.guard) = (false, None);
        }
    }

    /// Call before the program goes on, or a message may be put into its memory.
    pub(crate) fn permit_stores(&mut self) {
        if !HAS_ANY.load(Relaxed) {
            return;
        }
        self.outside.files.stores.is_due = true;
        for slot in self.own_slots() {
            self.with_mapping(slot, |session, mapping| {
                if mapping.is_replayed && mapping.own.as_ref().is_some_and(|own| own.settled.is_empty()) {
                    mapping.note_settled();
                }
                let own = mapping.own.as_mut().expect("it is");
                if !mapping.is_replayed {
                    session.guard(mapping);
                } else if !session.recorder.is_replaying_receipts()
                    && !std::mem::replace(&mut own.is_checked, true)
                {
                    session.require_own(mapping, Tick::MAX);
                }
            });
        }
    }

    fn guard(&mut self, mapping: &mut Mapping) {
        self.outside.has_writable_mapping = true;
        if self.outside.files.stores.guard.is_none() {
            self.outside.files.stores.guard = Guard::new();
        }
        self.recorder.await_lease();
        if self.outside.files.stores.guard.is_none() {
            self.recorder.halt("it has a shared mapping, and no timer is left. Raise `ulimit -i`".into());
        }
        let (range, cut) = (mapping.offsets(), self.recorder.cut());
        if std::mem::replace(&mut mapping.own.as_mut().expect("it is").cut, cut) != cut {
            match mapping.file_now().or_else(|| mapping.file.at.find(THOROUGH)) {
                Some(file) => self.await_lease_to_write(file.as_raw_fd(), range),
                None => {
                    self.note_unseen(format!("{} was mapped, and not found", show(&mapping.file.at.path)))
                }
            }
        }
    }

    /// Live, and before a new receipt: writes each copy back, and puts the real file in its place.
    pub(crate) fn attach_stores(&mut self) {
        if !HAS_ANY.load(Relaxed) {
            return;
        }
        for slot in self.own_slots() {
            self.with_mapping(slot, |session, mapping| {
                if mapping.is_replayed {
                    session.write_back(mapping);
                }
            });
        }
    }

    fn write_back(&mut self, mapping: &mut Mapping) {
        // Until then, an earlier incarnation may still be storing.
        self.recorder.await_lease();
        self.mark_own(mapping);
        let settled = std::mem::take(&mut mapping.own.as_mut().expect("it is").settled);
        let (copy, claim) = (self.map_own_file(mapping), mapping.claim());
        self.require_own(mapping, Tick::MAX);
        let (copy, beyond) = copy.split_at((claim.range.end - claim.range.start) as usize);
        // SAFETY: these bytes are mapped, writable, and within the file.
        let real = unsafe { buffer(mapping.call.args[0], copy.len()) };
        // A word that replay has left as it was may have been changed by a process that makes no claims.
        let words = real.chunks(WORD).zip(copy.chunks(WORD)).zip(settled.chunks(WORD));
        let mut words = words.zip((mapping.call.args[0]..).step_by(WORD));
        let is_unexplained = words.any(|(((real, own), settled), at)| {
            real != own && own == settled && !self.recorder.is_receiving_into(at..at + WORD)
        });
        if is_unexplained {
            self.halt_for_stores(mapping, "the file has changes that replay does not explain");
        } else if beyond.iter().any(|&byte| byte != 0) {
            self.halt_for_stores(mapping, "it has stored beyond the length that the file had");
        } else if real != copy && self.is_mapped_by_another(&claim, false) {
            // It would not see these stores in the order in which they were made.
            self.halt_for_stores(mapping, "another rank has mapped those bytes too");
        }
        self.guard(mapping);
        let differing = real.chunks_mut(PAGE).zip(copy.chunks(PAGE)).filter(|(page, own)| page != own);
        differing.for_each(|(page, own)| page.copy_from_slice(own));
    }

    /// Returns what the copy held.
    fn map_own_file(&mut self, mapping: &mut Mapping) -> Vec<u8> {
        let (call, claim) = (mapping.call, mapping.claim());
        let file = self.open_again(&mapping.file, THOROUGH);
        let file = file.unwrap_or_else(|reason| self.halt_for_stores(mapping, &reason));
        if self.persist("look at a file that it has mapped", |_| refresh(&file)) < claim.range.end {
            self.halt_for_stores(mapping, "the file has been shortened");
        }
        // SAFETY: the copy is mapped and writable there. It ends with the page in which the file did.
        let copy = unsafe { buffer(call.args[0], mapping.addresses().len()) }.to_vec();
        let flags = call.int(3) & !MAP_FIXED_NOREPLACE | MAP_FIXED;
        if call.with(3, flags as usize).with(4, file.as_raw_fd() as usize).execute() < 0 {
            self.halt_for_address(mapping);
        }
        mapping.is_replayed = false;
        mapping.own = mapping.own.as_ref().map(|own| Own::new(own.len));
        // Closing any descriptor of a file drops its locks.
        drop(file);
        if !self.outside.files.is_detached {
            let same = self.outside.files.table.files().filter(|file| mapping.is_of(file.found.shown));
            same.for_each(|file| file.locks.is_lapsed = true);
            self.retake_locks();
        }
        copy
    }

    /// Timing decides when a checkpoint is taken, so this makes no receipt. One that is shared is given up at the next.
    pub(super) fn prepare_stores_for_capture(&mut self) {
        let files = &mut self.outside.files;
        if !files.is_detached {
            let own = files.mappings.values().filter(|it| it.own.is_some());
            files.stores.files = own.map(|it| it.file.at.key()).collect();
        }
        for slot in self.own_slots() {
            self.with_mapping(slot, |session, mapping| {
                let own = mapping.own.as_mut().expect("it is");
                (own.was_real, own.is_checked) = (!mapping.is_replayed, false);
                if !mapping.is_replayed {
                    session.sync_stores(mapping, None);
                    let is_shared = session.is_mapped_by_another(&mapping.claim(), true);
                    mapping.is_recorded &= !is_shared && !mapping.is_orphaned;
                } else if !session.recorder.is_replaying_receipts() {
                    // An archive leaves the claims behind, and needs the predecessor's stores on the disk.
                    session.require_own(mapping, Tick::MAX);
                    session.outside.has_had_helpers = true;
                }
            });
        }
    }

    /// A checkpoint must not hold the guard's timer.
    pub(crate) fn drop_guard(&mut self) {
        self.outside.files.stores.guard = None;
    }

    /// Call after a capture, once the rank can ask for a lease.
    pub fn resume_stores(&mut self, is_restored: bool) {
        let _lifted = crate::lift_limits();
        if is_restored {
            let slots = Vec::from_iter(self.outside.files.mappings.keys().copied());
            slots.into_iter().for_each(|slot| self.with_mapping(slot, Self::restore_mapping));
        }
        self.permit_stores();
    }

    fn restore_mapping(&mut self, mapping: &mut Mapping) {
        let is_resumed = self.outside.files.comes_from_archive();
        let Some(own) = &mapping.own else {
            if is_resumed && mapping.is_watching {
                self.mark_mapped(mapping.file.at.key(), mapping.offsets(), false);
            }
            return;
        };
        if is_resumed && own.was_real {
            // Unless this leg has stored there already, the file is as it was at the cut, and others may change it at once.
            self.recorder.await_lease();
            let claim = mapping.claim();
            let mark = self.mark_name(claim.key, &claim.range, true);
            if self.in_job_directory(|log| log.read(&mark, 0)).is_none() {
                let copy = self.map_own_file(mapping);
                // SAFETY: these pages are mapped, writable, and within the file.
                if unsafe { buffer(mapping.call.args[0], copy.len()) } != copy {
                    // Another had changed it since the capture, so no successor can go by the archive's copy.
                    self.claim(Stage::Ended, vec![claim], None);
                }
                return self.mark_own(mapping);
            }
        }
        self.require_no_other_writer(mapping);
    }

    fn halt_for_stores(&mut self, mapping: &Mapping, why: &str) -> ! {
        let name = show(&mapping.file.at.path);
        self.recorder
            .halt(format!("it wrote to {name} through a shared mapping, which cannot be replayed: {why}"))
    }
}
