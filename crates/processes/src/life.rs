//! What every layer has to do as recording begins, and around a capture.

use crate::script::{self, Script};
use crate::{Processes, Session, children, code, core_file, identity};
use regrow_clocks as time;
use regrow_files as files;
use regrow_files::Files;
use regrow_files::session::Layer;
use regrow_sys::{role, upcalls};
use regrow_threads::unplaced_output;
use std::os::fd::RawFd;

impl Session<'_> {
    pub fn begin_recording(&mut self) {
        self.files().join_leg();
        self.check_build();
        self.learn_identity();
        self.clocks().set_clocks();
        script::joining::hold_other_threads();
        self.files().adopt_inherited_files();
        self.files().adopt_stdin();
        self.files().adopt_early_files();
        children::pipes::adopt(&self.files().inherited_descriptors());
    }

    /// The rank has been restarted or restored.
    pub fn prepare_for_replay(&mut self) {
        self.require_kept_build();
        core_file::prepare();
        // After a resume there is nothing to replay, and the system may have been brought up to date meanwhile.
        if !self.files.comes_from_archive() {
            files::expect_replay();
        }
    }

    /// Another process has become the rank, so this one's calls are its own affair.
    pub fn stop_intercepting(&mut self) {
        regrow_sys::role::set_open(false);
    }

    /// Call before a capture, and [`Session::after_capture`] after it.
    pub fn before_capture(&mut self) {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse);
        files::note_beginning_of_replay(now.try_into().unwrap_or_default());
        self.files().await_servers_for_capture();
        self.keep_script();
        self.files().note_early_mappings();
        self.files().prepare_files_for_capture();
        self.look_at_background();
        self.processes.reluctance = self.find_reluctance();
        identity::cpus::follow_daemon();
        self.files.kernel.0.before_capture();
        self.clocks.note_capture();
        time::freeze();
        role::forget_process();
    }

    pub fn after_capture(&mut self, is_restored: bool) {
        role::note_process();
        time::thaw(is_restored);
        if is_restored {
            (upcalls::get().watch_copy)();
            unplaced_output::forget();
            identity::tell_commands();
            // It knows file systems by the device numbers of the machine that it was on.
            self.files.undo_recorder = None;
            self.clocks.note_restore();
            self.files().detach_files();
            self.files().join_leg();
            self.files().replay_early_mappings();
        } else {
            self.processes.companions.release();
        }
    }
}

impl Processes {
    /// The descriptors that a checkpoint must not open again, because replay decides what they name.
    pub fn placeholders(&self, files: &Files) -> Vec<RawFd> {
        files.placeholders().into_iter().chain(self.companions.placeholders()).collect()
    }

    /// After [`Session::before_capture`]: why a rank that was restored from the capture would have to halt.
    pub fn flaw(&self, files: &Files) -> Option<String> {
        match &self.script {
            _ if !role::is_open() => Some("cannot have its files recorded".into()),
            Script::Kept(Err(reason)) => {
                Some(format!("was started by a script that cannot be brought back: {reason}"))
            }
            _ => (self.companions.flaw().or_else(code::flaw).or_else(files::handlers::flaw))
                .or_else(|| files.flaw())
                .or_else(|| self.script.flaw(&self.companions)),
        }
    }

    /// Likewise, what only its files or its background stand in the way of, if it is to go on elsewhere.
    pub fn roots(&self, files: &Files) -> Option<String> {
        let lock = files.locked_by_script().map(|name| format!("has a script with a lock on {name}"));
        lock.or_else(|| self.background.hindrance())
            .or_else(|| self.script.hindrance())
            .or_else(|| files.roots())
    }
}
