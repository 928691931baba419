//! No call can harm a file that has been deleted, but one that is not found may only have been moved.
//!
//! ```text
//! JOB/in-flight/.1f3a    a call may be in flight to the file with that key. The rank that takes its last name removes this
//! ```

use super::{Fate, Watch, directory};
use crate::claims::key;
use crate::late::effects::State;
use crate::location::open_path;
use crate::names::Name;
use crate::session::Session;
use crate::table::examine;
use libc::RENAME_EXCHANGE;
use regrow_sys::{Op, Role, Syscall, doubt};
use regrow_undo::fence::doubt_about_future;
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, OFlags};
use rustix::io::Result;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

fn mark_of(file: FileId) -> Vec<u8> {
    format!(".{:x}", key(&file)).into()
}

pub fn mark(file: FileId) -> Result<()> {
    directory().open(&mark_of(file), OFlags::empty()).map(drop)
}

/// The mark of a file that is about to be deleted.
pub struct Doomed(Vec<u8>);

impl Doomed {
    /// If this fails the mark stays, which is safe.
    pub fn note_deleted(self) {
        let _ = rustix::fs::unlink(directory().path(&self.0));
    }
}

impl Watch {
    pub(super) fn is_deleted(&self) -> bool {
        self.can_be_fenced() && directory().read(&mark_of(self.record.at.id), 0) == Ok(None)
    }

    /// A resume may have brought a deleted file back, but only to where it was.
    pub(super) fn follow(&mut self, patience: Duration) -> Option<OwnedFd> {
        let found = self.record.at.follow(Duration::ZERO);
        // A change of attributes goes to whatever has its path.
        self.has_company |= found.is_none() && self.record.state == State::Opaque;
        found.or_else(|| (!self.is_deleted()).then(|| self.record.at.follow(patience))?)
    }
}

impl Session<'_> {
    /// Live, before a `call` that changes these `names`.
    pub(crate) fn doomed_by(&self, call: Syscall, names: &[Name]) -> Option<Doomed> {
        let board = Role::Rank.board();
        let removes = call.removes_name()
            && !matches!(call.op(), Op::Move { flags, .. } if flags & RENAME_EXCHANGE != 0);
        let may_have_lost_any = board.ranks_here() != 0 || !board.has_real_address();
        let (name, others) = names.split_last().filter(|_| removes && may_have_lost_any)?;
        let (id, _) = name.file.filter(|_| others.iter().all(|it| it.file != name.file))?;
        directory().read(&mark_of(id), 0).ok()??;
        let links = examine(open_path(CWD, &name.path()).ok()?.as_fd(), b"").ok()?.stx_nlink;
        let is_open = !self.files.table.select(|it| it.found.at.id == id).is_empty();
        (links == 1 && !is_open).then(|| Doomed(mark_of(id)))
    }

    /// The file of a call is not found. Says whether to keep the watch.
    pub(super) fn review_missing(&mut self, watch: &mut Watch, fate: Fate, is_ending: bool) -> bool {
        let would_have_harmed = watch.effect.is_overtaken() || watch.has_company || watch.appended.is_some();
        if fate == Fate::Gone || matches!(watch.record.state, State::Name(..)) {
            return fate == Fate::Unheard;
        } else if watch.is_deleted() {
            // It may have landed since the last look, which matters if any rank has read those bytes.
            watch.has_company = would_have_harmed;
            is_ending.then(|| self.leave_note(watch, Vec::new()));
            watch.is_over = true;
            return true;
        } else if would_have_harmed && (is_ending || fate != Fate::Unheard) {
            doubt::note(&doubt_about_future(&format!("{}. It has been moved or deleted", watch.story())));
        }
        fate == Fate::Unheard
    }
}
