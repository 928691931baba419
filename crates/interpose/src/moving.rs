//! What keeps a rank from a move that nobody has asked for.
//!
//! A drain is refused only for what is sure to go wrong. A move for the sake of speed is refused for what merely could.

use crate::Session;
use crate::script::Script;

/// The kinds of warning of what the rank may do again while it waits to be moved, or may still depend on.
const UNREPEATABLE: [&str; 4] = ["pipe", "device", "handler", "borrowed"];

impl Session<'_> {
    /// After [`Session::before_capture`]. It continues a sentence that starts with the rank's name, and makes no receipt.
    pub(crate) fn find_reluctance(&self) -> Option<String> {
        let outside = &*self.outside;
        let reason = if self.recorder.is_replaying_receipts() {
            "is still replaying"
        } else if outside.has_writable_mapping {
            "has a file mapped that it can write to"
        } else if outside.children.may_be_running() || outside.background.is_any() {
            "has another process running beside it"
        } else if matches!(outside.script, Script::Running | Script::Kept(_)) {
            "has a script, which would have no process until the program ends"
        } else if outside.has_used_ipc || outside.warned.iter().any(|kind| UNREPEATABLE.contains(kind)) {
            "has been warned of something that a restart may not bring back"
        } else {
            return self.reluctance_of_locks().or_else(|| outside.files.reluctance_of_own_disk());
        };
        Some(reason.into())
    }
}
