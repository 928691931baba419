//! What decides where the kernel puts new mappings, and so how far the main stack can grow.
//!
//! The kernel settles that at `exec`, and nothing changes it afterwards. So a process must have been started as the
//! captured one was, before it becomes that one.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::RestoreError;
use crate::error::Doing;
use crate::process::Limit;
use crate::sys::syscall;

const STACK: usize = libc::RLIMIT_STACK as usize;
/// The kernel leaves twice this much room for any stack, so all lower limits give the same layout.
const LEAST_STACK: u64 = 64 << 20;
const PERSONALITY: u32 = (libc::ADDR_COMPAT_LAYOUT | libc::ADDR_NO_RANDOMIZE) as u32;
/// Set for a restorer that has started itself again, so that it does so only once.
const STARTED_AGAIN: &str = "REGROW_RESTORER_STARTED_AGAIN";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub stack_limit: u64,
    personality: u32,
}

impl Layout {
    /// The first call is made at start-up, before the program can change either.
    pub fn own() -> Layout {
        static OWN: OnceLock<Layout> = OnceLock::new();
        *OWN.get_or_init(|| Layout {
            stack_limit: Limit::get(STACK).soft.max(LEAST_STACK),
            personality: personality() & PERSONALITY,
        })
    }

    /// Returns if this process has this layout. Otherwise it runs its own command line again, with that.
    pub fn adopt(self) -> Result<(), RestoreError> {
        if self == Layout::own() || std::env::var_os(STARTED_AGAIN).is_some() {
            return Ok(());
        }
        let hard = Limit::get(STACK).hard;
        if hard.max(LEAST_STACK) < self.stack_limit {
            return Err(RestoreError::StackLimit { allowed: hard });
        }
        Limit { soft: self.stack_limit, hard }.set_as_far_as_allowed(STACK).doing("set the stack's limit")?;
        // SAFETY: this only sets flags. Where a sandbox refuses, addresses stay random.
        let _ = unsafe { syscall!(SYS_personality, personality() & !PERSONALITY | self.personality) };
        let mut words = std::env::args_os();
        let mut command = Command::new("/proc/self/exe");
        command.arg0(words.next().unwrap_or_default()).args(words).env(STARTED_AGAIN, "1");
        Err(RestoreError::System { doing: "start again with the stack's limit", source: command.exec() })
    }
}

fn personality() -> u32 {
    // SAFETY: this argument only asks.
    unsafe { syscall!(SYS_personality, u32::MAX) }.unwrap_or(0) as u32
}
