//! Tells the places apart from which a program reads a clock.
//!
//! The return address would not do, since programs read clocks through their language's library and their own timer
//! routines. So a site is all the addresses of code that are near the top of the stack. One that is stale only splits
//! a site in two.

use std::arch::asm;
use std::ops::Range;

/// Enough for a few small frames.
const DEPTH: usize = 768;
const PAGE: usize = 4096;
/// The kernel maps nothing else within this distance of the top of the main stack.
const STACK_ROOM: usize = 64 << 20;

/// The program's stack pointer, in a call that has not returned yet.
#[derive(Clone, Copy)]
pub struct Caller(pub(crate) usize);

impl Caller {
    #[inline(always)]
    pub fn here() -> Caller {
        let stack;
        // SAFETY: it only copies a register.
        unsafe { asm!("mov {}, rsp", out(reg) stack, options(nomem, nostack, preserves_flags)) };
        Caller(stack)
    }
}

#[derive(Default)]
pub struct CallSites {
    /// In ascending order.
    code: Vec<Range<usize>>,
    stack_top: usize,
}

impl CallSites {
    /// For the code that is loaded now.
    pub fn new() -> CallSites {
        let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
        let range = |line: &str| {
            let ((start, end), address) =
                (line.split(' ').next()?.split_once('-')?, |text| usize::from_str_radix(text, 16).ok());
            Some(address(start)?..address(end)?)
        };
        let maps = String::from_utf8_lossy(&maps);
        CallSites {
            code: maps.lines().filter(|line| line.contains(" r-xp ")).filter_map(range).collect(),
            stack_top: maps.lines().find(|it| it.ends_with("[stack]")).and_then(range).map_or(0, |it| it.end),
        }
    }

    pub fn of(&self, Caller(stack): Caller) -> u64 {
        let (Some(first), Some(last)) = (self.code.first(), self.code.last()) else { return 0 };
        let is_main = (1..STACK_ROOM).contains(&self.stack_top.wrapping_sub(stack));
        let end = (stack + DEPTH).min(if is_main { self.stack_top } else { stack.next_multiple_of(PAGE) });
        let words = (stack.next_multiple_of(8)..end & !7).step_by(8).map(|address| {
            let word: usize;
            // SAFETY: it is in the main stack above the caller, or in the page that the caller is using. It may be
            // uninitialised, which is why the compiler must not see the load.
            unsafe { asm!("mov {}, [{}]", out(reg) word, in(reg) address, options(readonly, nostack)) };
            word
        });
        let is_code = |&word: &usize| {
            (first.start..last.end).contains(&word)
                && self.code[self.code.partition_point(|range| range.end <= word)].contains(&word)
        };
        let mix = |hash: u64, word| (hash ^ word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        words.filter(is_code).fold(stack as u64, mix)
    }
}
