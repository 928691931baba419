//! What decides where the kernel puts new mappings, and so how far the main stack can grow.
//!
//! The kernel settles that at `exec`, and nothing changes it afterwards. So a process must have been started as the
//! captured one was, before it becomes that one.
//!
//! A program may raise its own limit. So a kept one is started under a [widened] limit, which its loader takes back at once.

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

/// The bits that a widened limit has besides the program's: 64 GiB of room, and a byte that tells it from any other limit.
pub const WIDENING: u64 = 1 << 36 | 1;

/// `None` if the limit is that large already, or may not be.
pub fn widened(soft: u64, hard: u64) -> Option<u64> {
    Some(soft | WIDENING).filter(|&wide| soft & WIDENING == 0 && soft < WIDENING && wide <= hard)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub stack_limit: u64,
    personality: u32,
}

impl Layout {
    /// The first call is made at start-up, before the program can change either.
    pub fn own() -> Layout {
        static OWN: OnceLock<Layout> = OnceLock::new();
        *OWN.get_or_init(|| {
            let Limit { soft, hard } = Limit::get(STACK);
            // SAFETY: this only asks where the loader is, which is the first mapping.
            let room = (&raw const soft as u64).saturating_sub(unsafe { libc::getauxval(libc::AT_BASE) });
            let personality = personality() & PERSONALITY;
            let was_widened = personality == libc::ADDR_NO_RANDOMIZE as u32 && room > WIDENING;
            let stack_limit = widened(soft, hard).filter(|_| was_widened).unwrap_or(soft.max(LEAST_STACK));
            Layout { stack_limit, personality }
        })
    }

    /// Returns if this process has this layout. Otherwise it runs its own command line again, with that.
    pub fn adopt(mut self) -> Result<(), RestoreError> {
        let hard = Limit::get(STACK).hard;
        // The room was only offered, and the program could not use more than this machine allows.
        if widened(self.stack_limit ^ WIDENING, u64::MAX).is_some() && self.stack_limit > hard {
            self.stack_limit = (self.stack_limit ^ WIDENING).max(hard).max(LEAST_STACK);
        }
        if self == Layout::own() || std::env::var_os(STARTED_AGAIN).is_some() {
            return Ok(());
        }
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
