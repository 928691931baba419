//! Diverts the instructions that read the processor's cycle counter, in the program and in each library as it is loaded.
//!
//! ```text
//!   the program              a stub near it
//!   jmp stub  ------------>  rdtsc
//!                            call read_counter          (replaces the result)
//!                            the instructions that the jump displaced
//!   ...       <------------  jmp back
//! ```
//!
//! A real count cannot be compared with a recorded one. So if one cannot be diverted, none in its library is, and if that is in the
//! program itself, none at all. See `journal/cycle-counter.md` for why the kernel is not asked to trap them.

use super::moving::entered;
use super::sites::{self, Room};
use super::{Assembler, SKIP_RED_ZONE, UNSKIP_RED_ZONE, map_near, redirect};
use libc::Elf64_Phdr;
use regrow_sys::loaded::Library;
use std::arch::naked_asm;

/// `rdtsc` and `rdtscp`.
const INSTRUCTIONS: [&[u8]; 2] = [&[0x0f, 0x31], &[0x0f, 0x01, 0xf9]];
/// Words in LLVM's and Intel's OpenMP, TBB, Abseil, OpenBLAS and Julia. Those read the counter while they wait for another thread,
/// as often as timing says, and the program never sees it.
const SCHEDULERS: [&[u8]; 6] = [
    b"KMP_FORKJOIN_BARRIER",
    b"TBB_VERSION",
    b"absl::Mutex",
    b"4absl",
    b"OPENBLAS_THREAD_TIMEOUT",
    b"JULIA_THREAD_SLEEP_THRESHOLD",
];

/// `None` if it reads the counter, and has been left alone.
pub fn divert(library: &Library, segments: &[Elf64_Phdr]) -> Option<()> {
    let mut counters = Vec::new();
    for function in library.find_all(&INSTRUCTIONS, |_| true, Library::function_around) {
        counters.extend(sites::find_counters(library.code(function.clone()), function.start)?);
    }
    let Some(first) = counters.first() else { return Some(()) };
    (!library.mentions(segments, &SCHEDULERS) && entered(library, &counters).is_empty()).then_some(())?;
    let origin = map_near(first.displaced.start, counters.len() * super::STUB_LEN).ok()?;
    let mut stubs = Assembler { bytes: Vec::new(), origin };
    let jumps = counters.iter().map(|it| Some((it.displaced.clone(), stubs.counter_stub(it, library)?)));
    let jumps = jumps.collect::<Option<_>>()?;
    stubs.install().and_then(|()| redirect(jumps)).ok()
}

impl Assembler {
    /// Returns the address at which it is entered. `None` if a variable that it uses is out of its reach.
    fn counter_stub(&mut self, counter: &Room, library: &Library) -> Option<usize> {
        let entrance = self.here();
        for instruction in &counter.instructions {
            self.repeat(instruction, library)?;
            if INSTRUCTIONS.contains(&library.code(instruction.bytes.clone())) {
                self.bytes.extend(SKIP_RED_ZONE);
                self.call_keeping_registers(read_counter as *const () as usize);
                self.bytes.extend(UNSKIP_RED_ZONE);
            }
        }
        self.jump(counter.displaced.end);
        Some(entrance)
    }
}

/// Like `rdtsc`, it changes only rax and rdx.
#[unsafe(naked)]
unsafe extern "C" fn read_counter() {
    naked_asm!(
        "push rcx", "push r11", "push rdi", "push rsi",
        "mov eax, {number}",
        "mov edi, {clock}",
        "lea rdx, [rsp + 32]",
        "mov rsi, [rdx]",
        "call {entry}",
        "jrcxz 2f",
        "rdtsc",
        "jmp 3f",
        // A shift would change the flags.
        "2:",
        "push rax",
        "mov edx, [rsp + 4]",
        "pop rax",
        "mov eax, eax",
        "3:",
        "pop rsi", "pop rdi", "pop r11", "pop rcx",
        "ret",
        number = const libc::SYS_clock_gettime,
        clock = const regrow_clocks::counter::CLOCK,
        entry = sym super::entry_keeping_flags,
    )
}
