//! The state of the layer that follows the processes around the rank, and its session.

use crate::background::Background;
use crate::children::Children;
use crate::files::{Files, Found};
use crate::script::Script;
use crate::script::companions::Companions;
use crate::session::{self, Door, Helpers, Layer, Recorder};
use crate::time;
use std::sync::OnceLock;

#[derive(Default)]
pub struct Processes {
    pub(crate) children: Children,
    pub(crate) script: Script,
    /// Why the latest capture left out a process of the script that does not wait for the rank.
    pub(crate) detached: Option<String>,
    pub(crate) companions: Companions,
    pub(crate) background: Background,
    /// After [`Session::before_capture`]: why the rank had better not be moved unasked.
    pub reluctance: Option<String>,
}

impl Helpers for Processes {
    #[inline]
    fn may_be_running(&self) -> bool {
        self.children.may_be_running()
    }

    fn has_unreaped(&self) -> bool {
        self.children.has_unreaped()
    }

    fn has_replayed(&self) -> bool {
        self.children.has_replayed()
    }

    fn may_have(&self, family: u64) -> bool {
        self.children.may_have(family)
    }

    fn outdate_lent(&mut self) {
        self.children.outdate_lent();
    }

    fn lost_files(&self) -> Option<Vec<&Found>> {
        matches!(self.script, Script::Lost(_)).then(|| self.script.lost_files().collect())
    }

    fn needed_files(&self) -> Vec<&Found> {
        self.script.needed_files().chain(self.companions.files()).collect()
    }

    fn files_mut(&mut self, with_companions: bool) -> Vec<&mut Found> {
        let beside = self.companions.files_mut().filter(|_| with_companions);
        beside.chain(self.script.named().iter_mut().map(|it| &mut it.found)).collect()
    }
}

/// One thread's turn with the receipts, and with the state of all the layers.
pub struct Session<'a> {
    pub files: &'a mut Files,
    pub clocks: &'a mut time::Clocks,
    pub processes: &'a mut Processes,
    pub recorder: &'a mut dyn Recorder,
}

pub static DOOR: OnceLock<Door<Session>> = OnceLock::new();

impl Layer for Session<'_> {
    type Of<'a> = Session<'a>;

    fn door() -> Option<Door<Self>> {
        DOOR.get().copied()
    }

    #[inline]
    fn files(&mut self) -> session::Session<'_> {
        session::Session { files: self.files, helpers: self.processes, recorder: self.recorder }
    }
}

impl Session<'_> {
    #[inline]
    pub fn clocks(&mut self) -> time::Session<'_> {
        time::Session {
            clocks: self.clocks,
            files: self.files,
            helpers: self.processes,
            recorder: self.recorder,
        }
    }
}

impl Drop for Session<'_> {
    #[inline]
    fn drop(&mut self) {
        self.files().renew_locks_if_dropped();
    }
}
