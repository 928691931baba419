//! Doubts: notes that the job's answer may be wrong. The job goes on, and exits with 1 in place of 0.

use crate::role;

/// Returns once the consensus group has the doubt, so call it before whatever it is about. Any process of a rank may, with
/// no session. `text` continues a sentence that starts with the rank's name.
pub fn note(text: &str) {
    if let Some(board) = role::find_board() {
        board.note_doubt(text);
    }
}
