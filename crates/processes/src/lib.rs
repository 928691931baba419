//! The rank as a process, and the processes around it. This is the highest layer of `regrow_interpose` that has state.
//!
//! | Module | What it does |
//! |---|---|
//! | `children` | replays what the rank has learnt from the programs that it starts |
//! | `script` | watches the processes around the rank, and brings them back with it |
//! | `background` | lets an archive go on without a monitor |
//! | `unwatched` | deals with programs that do not load this library |
//! | `code`, `library_ids` | make the rank and its script run the kept copies of programs and libraries |
//! | `identity`, `canary` | show every incarnation what the first was told of itself |
//! | `signals`, `last_words`, `core_file` | see to signals, and leave a core file when the rank crashes for the last time |
//! | `network`, `datagrams` | keep replay from asking a server again |
//! | `life`, `moving` | prepare every layer for a capture or a restore |

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod background;
mod canary;
pub mod children;
pub mod code;
mod core_file;
pub mod datagrams;
pub mod identity;
pub mod last_words;
mod library_ids;
mod life;
mod moving;
pub mod network;
pub mod script;
pub mod signals;
pub mod unwatched;

use crate::background::Background;
use crate::children::Children;
use crate::script::Script;
use crate::script::companions::Companions;
use regrow_clocks as time;
use regrow_files::session::{self, Door, Helpers, Layer, Recorder};
use regrow_files::{Files, Found};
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
