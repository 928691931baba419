//! What keeps a rank from a move that nobody has asked for.
//!
//! A drain is refused only for what is sure to go wrong. A move for the sake of speed is refused for what merely could.

use crate::Session;
use crate::script::Script;
use regrow_files::session::Layer;

/// The kinds of warning of what the rank may do again while it waits to be moved, or may still depend on.
const UNREPEATABLE: [&str; 4] = ["pipe", "device", "handler", "borrowed"];

impl Session<'_> {
    /// After [`Session::before_capture`]. It continues a sentence that starts with the rank's name, and makes no receipt.
    pub(crate) fn find_reluctance(&mut self) -> Option<String> {
        let Session { files, processes, .. } = self;
        let reason = if self.recorder.is_replaying_receipts() {
            "is still replaying"
        } else if files.has_writable_mapping {
            "has a file mapped that it can write to"
        } else if processes.children.may_be_running() || processes.background.is_any() {
            "has another process running beside it"
        } else if matches!(processes.script, Script::Running | Script::Kept(_)) {
            "has a script, which would have no process until the program ends"
        } else if files.has_used_ipc || files.warned.iter().any(|kind| UNREPEATABLE.contains(kind)) {
            "has been warned of something that a restart may not bring back"
        } else {
            return self.files().reluctance_of_locks().or_else(|| self.files.reluctance_of_own_disk());
        };
        Some(reason.into())
    }
}
