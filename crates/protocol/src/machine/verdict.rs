//! Whether a checkpoint can be restored. The rank judges that once, as it captures itself, and the verdict is stored with the checkpoint.
//!
//! | Verdict | Refuses |
//! |---|---|
//! | `Risky` | a move that nobody has asked for |
//! | `Rooted` | also a drain and `regrow kill`, and makes `can_lose` zero. A resume on other computers warns |
//! | `Flawed` | also an archive, and so a stop |

use serde::{Deserialize, Serialize};

/// From the best to the worst. Each reason completes a sentence about the rank.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Verdict {
    #[default]
    Sound,
    /// A restore might go wrong.
    Risky(String),
    /// It can be restored only on its own machine.
    Rooted(String),
    /// It cannot be restored at all.
    Flawed(String),
}

impl Verdict {
    /// Why it cannot be restored even on its own machine.
    pub fn flaw(&self) -> Option<&String> {
        if let Verdict::Flawed(reason) = self { Some(reason) } else { None }
    }

    /// Why it cannot be restored on another.
    pub fn roots(&self) -> Option<&String> {
        if let Verdict::Rooted(reason) = self { Some(reason) } else { self.flaw() }
    }

    pub fn worsen(&mut self, other: Verdict) {
        *self = std::mem::take(self).max(other);
    }
}
