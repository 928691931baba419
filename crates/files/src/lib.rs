//! Files. They are never rolled back for one rank, since others share them. Replay leaves them alone instead.
//!
//! **A successor acts only on proof.** It knows a file by its identity, and never by its name or size (`location`).
//! Each change is announced in a receipt, and claimed in a log that all ranks can read (`claims`). So a successor
//! knows which one change, or run of writes, was under way. It finishes that only if the logs show that no other
//! rank has touched the same bytes or name since, and otherwise halts. Its locks outlive it (`locks`).
//!
//! | A call that | Live | In replay |
//! |---|---|---|
//! | reads, or asks about a file | its answer is a receipt (`read`, `ask`) | gets that answer |
//! | opens | what it found is a receipt (`open`) | gets a placeholder |
//! | writes | is synced before another rank can be told of it (`write`) | is dropped, if it had been synced |
//! | makes any other change | is made exactly once (`change`, `names`, `append`) | is skipped |
//!
//! When replay ends, real files take the placeholders' places (`attach`).
//!
//! | Module | What it does |
//! |---|---|
//! | `session` | records an answer, or repeats it. The layers above do so through this too |
//! | `safeguards` | is the one way in which any process of a rank changes a file |
//! | `lease` | keeps a process that has been paused from making a change late |
//! | `fence` | halts a restart for what cannot be recorded |
//! | `outage` | keeps a file server's errors from stopping this work |
//! | `undoing` | keeps what is needed to put files back as they were at an archive |
//!
//! `tests/file-sim` runs this crate on a model of the kernel, with a fault at every step.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod append;
pub mod areas;
mod ask;
mod attach;
mod carried;
mod change;
mod child_claims;
mod child_locks;
pub mod claims;
mod copied_job;
mod copy;
mod deleted;
mod descriptors;
mod early_mappings;
pub mod fence;
mod file_times;
pub mod handlers;
mod hidden;
mod inputs;
pub mod inventory;
mod kept_reads;
mod kernel_locks;
mod late;
pub mod lease;
mod leg;
mod lending;
mod listing;
mod location;
pub mod lock_gaps;
mod lock_holders;
mod lock_records;
mod locks;
pub mod machine;
mod mapped_on_nfs;
mod mapped_pages;
mod mapped_words;
mod mapping;
mod may_change;
mod names;
pub mod nfs;
mod open;
pub mod outage;
mod overwrites;
mod own_disk;
mod parted;
mod paths;
mod pinned;
pub mod pipes;
pub mod programs;
mod read;
mod read_ahead;
pub mod renumbering;
mod reopening;
mod rewritten_blocks;
pub mod safeguards;
mod scratch;
mod script_locks;
pub mod segments;
pub mod semaphores;
pub mod session;
pub mod sockets;
mod stand_ins;
pub mod stdin;
mod striping;
mod sync;
mod table;
mod threshold;
mod ticks;
pub mod trail;
pub mod turns;
pub mod undoing;
mod write;
mod writing_through;

pub use append::in_turn;
pub use change::{Announced, Intent};
pub use child_claims::{claim_everything, claim_for_child, end_claims_of_thread};
pub use child_locks::lock_for_child;
pub use claims::Log;
pub use deleted::keep_for_script;
pub use descriptors::{close_range_but, concerns_us, is_unrecorded, on_descriptor, replace_descriptor};
pub use kernel_locks::locks_shown_by;
pub use late::{end_helpers_change, note_helpers_change, note_late_call, note_unseen_reads};
pub use leg::{await_resumed_ranks, check_of_directory, require_own_directory};
pub use lending::{Lent, sync_for_others};
pub use location::{is_deleted, reopen};
pub use mapping::{before_remapping, has_file, shared_file_at};
pub use may_change::{is_a_file, may_change, named_file};
pub use open::{open_descriptors, without_openat2};
pub use own_disk::{forget_host, this_host};
pub use paths::{descriptor_named, expect_replay, is_in_system, note_beginning_of_replay, on_path};
pub use scratch::Kept;
pub use script_locks::{ProcessLocks, doubt_lock};
pub use table::Found;

use crate::session::{Helpers, Layer, Session};
use regrow_sys::{Kernel, Returned, failure};
use regrow_threads::Patience;
use rustix::io::Errno;
use std::os::fd::RawFd;
use table::{State, Table};

/// The most bytes in one receipt.
pub const MOST_RECORDED: usize = 128 << 10;

#[derive(Default)]
pub struct Files {
    table: Table,
    run: write::Run,
    hidden: hidden::Hidden,
    appenders: append::Appenders,
    windows: read_ahead::Windows,
    rewritten_blocks: rewritten_blocks::RewrittenBlocks,
    kept_reads: kept_reads::KeptReads,
    /// Whether replay has left anything out that has to be seen to when it ends.
    is_detached: bool,
    /// The files that the rank has created since it last communicated, which it cannot have told anybody of.
    unannounced: Vec<table::Inode>,
    mappings: mapping::Mappings,
    mapped_on_nfs: mapped_on_nfs::MappedOnNfs,
    pub semaphores: semaphores::Semaphores,
    /// Whether the rank has learnt anything from outside since it last looked at its mappings.
    pub has_learnt: bool,
    put_off: sync::PutOff,
    claims: claims::Log,
    /// When the rank last announced a change, by a receipt. The kernel then knew of all its locks.
    last_live: claims::Tick,
    leg: leg::Leg,
    remade: late::Remade,
    script_files: Vec<script_locks::ScriptFile>,
    own_disk: own_disk::OwnDisk,
    carried: carried::Carried,
    /// How much has been read of the job's stdin, as far as the rank has learnt.
    stdin_offset: u64,
    inputs: inputs::Inputs,
    turns: turns::Turns,
    sockets: Vec<sockets::Replayed>,
    untold_segments: segments::Untold,
    pub undo_recorder: Option<regrow_undo::UndoRecorder>,
    pub kernel: crate::lease::Way,
    /// For the next call that is made under the lease.
    pub(crate) threshold: Option<mapped_words::MappedWords>,
    /// The files that the rank writes in place of `tee`.
    pub logs: Vec<RawFd>,
    /// Whether a child or a script may have written files, or another has moved the rank's. No capture syncs those on
    /// the machine's own disk.
    pub has_had_helpers: bool,
    /// A process that descends from the rank was alive when it last looked.
    pub has_descendants: bool,
    /// Whether the rank may have a file mapped that it can write to. A capture shows when it has none.
    pub has_writable_mapping: bool,
    /// Whether it has used a message queue, or System V shared memory or semaphores.
    pub has_used_ipc: bool,
    /// What the user has been told already.
    pub warned: Vec<&'static str>,
    pub(crate) early_mappings: early_mappings::EarlyMappings,
}

impl Files {
    /// `place` is this rank, and the number of ranks.
    pub fn new(place: (u32, u32)) -> Files {
        Files { claims: claims::Log::new(place), ..Files::default() }
    }

    /// For a simulator.
    pub fn set_kernel(&mut self, kernel: Box<dyn Kernel>) {
        self.kernel.0 = kernel;
    }

    #[inline]
    pub fn needs_attention(&self) -> bool {
        self.is_detached
            | self.run.since.is_some()
            | !self.unannounced.is_empty()
            | self.early_mappings.is_replaying
    }

    /// Whether a file may be changed for the rank between sessions, and so without a lease.
    #[inline]
    pub fn may_change_unasked(&self, helpers: &(impl Helpers + ?Sized)) -> bool {
        self.has_writable_mapping || helpers.may_be_running()
    }

    pub fn comes_from_archive(&self) -> bool {
        self.leg.is_new
    }

    pub fn is_detached(&self) -> bool {
        self.is_detached
    }

    #[inline]
    pub fn has_mappings(&self) -> bool {
        !self.mappings.is_empty()
    }

    pub fn placeholders(&self) -> Vec<RawFd> {
        self.table.descriptors().filter(|&fd| self.table[fd].state != State::Scratch).collect()
    }

    pub fn recorded_mappings(&self) -> Vec<std::ops::Range<u64>> {
        mapping::recorded(&self.mappings).into_iter().chain(self.semaphores.addresses()).collect()
    }

    pub fn shared_mappings(&self) -> Vec<regrow_snapshot::SharedMemory> {
        mapping::shared(&self.mappings)
    }

    pub fn has_working_directory(&self) -> bool {
        self.table.contains(libc::AT_FDCWD)
    }

    /// The rank is about to learn something from outside.
    pub fn note_news(&mut self) {
        self.has_learnt = true;
        self.windows.note_news();
    }

    /// This process is the rank for good.
    pub fn join(&mut self) {
        self.claims.keep_files_open();
    }

    /// Whether all that the rank has written is synced.
    pub fn has_settled(&self) -> bool {
        self.run.since.is_none()
    }

    /// Replay has left something out, which has to be looked at when it ends.
    pub fn expect_attaching(&mut self) {
        self.is_detached = true;
    }
}

/// Makes one transfer of `len` bytes as several of at most `most`, so that a checkpoint can be taken
/// between them. `transfer` is given the bytes done so far, and how many to do next.
pub fn in_pieces(
    len: usize,
    most: usize,
    mut transfer: impl FnMut(usize, usize) -> Option<Returned>,
) -> Option<Returned> {
    let mut done = 0;
    loop {
        let wanted = most.min(len - done);
        match transfer(done, wanted) {
            Some(count @ 0..) => {
                done += count as usize;
                if (count as usize) < wanted || done == len {
                    return Some(done as i64);
                }
            }
            failed if done == 0 => return failed,
            _ => return Some(done as i64),
        }
    }
}

/// Fails a call that could change files unseen, as a kernel without it would, and tells the user.
pub fn refuse(call: &'static str, errno: Errno) -> Option<Returned> {
    Session::enter(Patience::Brief, |session| {
        session.warn_once(call, || {
            format!(
                "is refused {call}, which cannot be recorded: {errno}. Most programs then find another way"
            )
        });
    });
    Some(failure(errno.raw_os_error()))
}
