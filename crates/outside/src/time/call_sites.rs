//! Tells the places apart from which a program reads a clock.
//!
//! The return address would not do, since programs read clocks through their language's library and their own timer
//! routines. So a site is all the addresses of code that are near the top of the stack. One that is stale only splits
//! a site in two.
//!
//! A loop may have a timer for each pass, as in `total[field] += now() - start`. Its counter outlives the reading, so
//! it is usually in a register or on the stack. A word there that cycles through a few values splits the site too.
//! So do words that go back and forth among a few values in no fixed order, as in `total[kind] += now() - start`.
//! A needless split makes no total wrong, and costs one more receipt in each tick.

use std::arch::asm;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The words of the stack that are looked at, which is enough for a few small frames.
const DEPTH: usize = 96;
const PAGE: usize = 4096;
/// The kernel maps nothing else within this distance of the top of the main stack.
const STACK_ROOM: usize = 64 << 20;

/// Those that a call preserves.
const REGISTERS: usize = 6;
const LONGEST_CYCLE: usize = 32;
/// A site is watched for this many readings, to find its counter.
const WATCHED: usize = 2 * LONGEST_CYCLE;
const MOST_WATCHED_SITES: usize = 256;
/// The values of all counters together.
const MOST_SPLITS: usize = 128;

/// The words that split a site in no fixed order, and the values that they take together while it is watched. Each may take as many again later.
const MOST_SELECTORS: usize = 3;
const MOST_SELECTED: usize = 24;

/// A digest of each register and word of the stack.
type Words = [u16; REGISTERS + DEPTH];

/// The program's state, in a call that has not returned yet.
#[derive(Clone, Copy, Default)]
pub struct Caller {
    pub(crate) stack: usize,
    pub(crate) registers: [usize; REGISTERS],
}

impl Caller {
    /// A register that has been changed since the call has its old value on the stack.
    ///
    /// The function that calls this must keep a small frame, and so leave its work to one that is never inlined.
    /// Otherwise its own frame would fill the words that are looked at, and all sites would seem to be one.
    #[inline(always)]
    pub fn here() -> Caller {
        let mut caller = Caller::default();
        // SAFETY: it only copies registers, and the array has room for them.
        unsafe {
            asm!(
                "mov [rax], rbx", "mov [rax + 8], rbp", "mov [rax + 16], r12",
                "mov [rax + 24], r13", "mov [rax + 32], r14", "mov [rax + 40], r15",
                "mov rax, rsp",
                inout("rax") caller.registers.as_mut_ptr() => caller.stack,
                options(nostack, preserves_flags),
            );
        }
        caller
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallSite {
    pub key: u64,
    /// Tells apart the timers that end here in no fixed order.
    pub variant: u64,
    /// It is still watched for a counter, so nothing says yet whose time an interval is.
    pub is_new: bool,
}

enum Counter {
    Sought(Vec<Words>),
    Found { word: usize, values: BTreeSet<u16> },
    None,
}

impl Counter {
    /// The word with the most values, among those that cycle through no more than `room`.
    fn find(seen: &[Words], room: usize) -> Counter {
        let values = |word: usize| (word, seen.iter().map(|it| it[word]).collect::<BTreeSet<_>>());
        let candidates = (0..REGISTERS + DEPTH).filter(|&word| cycles(seen, word)).map(values);
        let best = candidates.filter(|it| (2..=room).contains(&it.1.len())).max_by_key(|it| it.1.len());
        best.map_or(Counter::None, |(word, values)| Counter::Found { word, values })
    }
}

fn cycles(seen: &[Words], word: usize) -> bool {
    (2..=LONGEST_CYCLE).any(|cycle| seen.iter().zip(&seen[cycle..]).all(|(a, b)| a[word] == b[word]))
}

/// The words that may say which timer an interval is for, and the values that each has had.
#[derive(Default)]
struct Selectors(Vec<(usize, BTreeSet<u16>)>);

impl Selectors {
    /// Nothing says which of several such words is the one, so they are taken together, those with the most values first.
    fn find(seen: &[Words]) -> Selectors {
        let values = |word: usize| (word, BTreeSet::from_iter(seen.iter().map(|it| it[word])));
        // One that never returns to a value counts something.
        let returns = |(word, values): &(usize, BTreeSet<u16>)| {
            seen.windows(2).filter(|pair| pair[0][*word] != pair[1][*word]).count() >= values.len()
        };
        let mut candidates = Vec::from_iter(
            (0..REGISTERS + DEPTH).filter(|&word| !cycles(seen, word)).map(values).filter(returns),
        );
        candidates.sort_by_key(|(_, values)| std::cmp::Reverse(values.len()));
        let (mut found, mut variants) = (Selectors::default(), 1);
        for candidate in candidates {
            found.0.push(candidate);
            match BTreeSet::from_iter(seen.iter().map(|it| found.variant(|word| it[word]))).len() {
                more if more > variants && more <= MOST_SELECTED && found.0.len() <= MOST_SELECTORS => {
                    variants = more
                }
                _ => drop(found.0.pop()),
            }
        }
        found
    }

    fn variant(&mut self, digest: impl Fn(usize) -> u16) -> u64 {
        let known = |(word, values): &mut (usize, BTreeSet<u16>)| {
            if values.len() < 2 * MOST_SELECTED {
                values.insert(digest(*word));
            }
            values.get(&digest(*word)).map_or(0, |&it| usize::from(it) + 1)
        };
        self.0.iter_mut().map(known).fold(0, mix)
    }
}

#[derive(Default)]
pub struct CallSites {
    /// In ascending order.
    code: Vec<Range<usize>>,
    stack_top: usize,
    counters: BTreeMap<u64, Counter>,
    selectors: BTreeMap<u64, Selectors>,
    splits: usize,
}

impl CallSites {
    /// Notes the code that is loaded now.
    pub fn find_code(&mut self) {
        let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
        let range = |line: &str| {
            let ((start, end), address) =
                (line.split(' ').next()?.split_once('-')?, |text| usize::from_str_radix(text, 16).ok());
            Some(address(start)?..address(end)?)
        };
        let maps = String::from_utf8_lossy(&maps);
        self.code = maps.lines().filter(|line| line.contains(" r-xp ")).filter_map(range).collect();
        // What this library leaves on the stack depends on timing.
        self.code.retain(|range| !range.contains(&(mix as *const () as usize)));
        self.stack_top =
            maps.lines().find(|it| it.ends_with("[stack]")).and_then(range).map_or(0, |it| it.end);
    }

    pub fn of(&mut self, Caller { stack, registers }: Caller) -> CallSite {
        let (Some(first), Some(last)) = (self.code.first(), self.code.last()) else {
            return CallSite::default();
        };
        let is_main = (1..STACK_ROOM).contains(&self.stack_top.wrapping_sub(stack));
        let end = if is_main { self.stack_top } else { stack.next_multiple_of(PAGE) };
        let mut words = [0; REGISTERS + DEPTH];
        words[..REGISTERS].copy_from_slice(&registers);
        for (word, address) in words[REGISTERS..].iter_mut().zip((stack.next_multiple_of(8)..end).step_by(8))
        {
            // SAFETY: it is in the main stack above the caller, or in the page that the caller is using. It may be
            // uninitialised, which is why the compiler must not see the load.
            unsafe { asm!("mov {}, [{}]", out(reg) *word, in(reg) address, options(readonly, nostack)) };
        }
        let is_code = |word: &&usize| {
            (first.start..last.end).contains(word)
                && self.code[self.code.partition_point(|range| range.end <= **word)].contains(word)
        };
        let site =
            words[REGISTERS..].iter().filter(is_code).fold(stack as u64, |hash, &word| mix(hash, word));
        self.split(site, &words)
    }

    /// For a site whose registers are these, and whose stack is empty.
    #[cfg(test)]
    pub fn with_registers(&mut self, site: u64, registers: [usize; REGISTERS]) -> CallSite {
        self.split(site, &std::array::from_fn(|word| registers.get(word).copied().unwrap_or(0)))
    }

    fn split(&mut self, site: u64, words: &[usize; REGISTERS + DEPTH]) -> CallSite {
        let digest = |word| (mix(0, word) >> 13) as u16;
        let has_room = self.counters.len() < MOST_WATCHED_SITES;
        let counter = match self.counters.get_mut(&site) {
            Some(counter) => counter,
            None if has_room => self.counters.entry(site).or_insert(Counter::Sought(Vec::new())),
            None => return CallSite { key: site, variant: 0, is_new: false },
        };
        if let Counter::Sought(seen) = counter {
            seen.push(words.map(digest));
            if seen.len() == WATCHED {
                self.selectors.insert(site, Selectors::find(seen));
                *counter = Counter::find(seen, MOST_SPLITS - self.splits);
                self.splits += if let Counter::Found { values, .. } = counter { values.len() } else { 0 };
            }
        }
        let key = match counter {
            Counter::Found { word, values } if let Some(&value) = values.get(&digest(words[*word])) => {
                mix(site, value.into())
            }
            _ => site,
        };
        let variant = self.selectors.get_mut(&site).map_or(0, |it| it.variant(|word| digest(words[word])));
        CallSite { key, variant, is_new: matches!(counter, Counter::Sought(_)) }
    }
}

fn mix(hash: u64, word: usize) -> u64 {
    (hash ^ word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_split_by_the_counter_of_its_inner_loop_and_not_by_that_of_the_steps() {
        let mut sites = CallSites::default();
        let mut read = |reading: usize| {
            let (mut words, step, field) = ([7; REGISTERS + DEPTH], reading / 10, reading % 10);
            (words[1], words[20], words[30], words[40]) = (step, step % 2, field << 32, reading);
            sites.split(1, &words)
        };
        let values: Vec<_> = (0..1000).map(&mut read).skip(WATCHED).collect();
        assert_eq!(values.iter().collect::<BTreeSet<_>>().len(), 10);
        assert!(values.iter().zip(&values[10..]).all(|(earlier, later)| earlier == later));
    }
}
