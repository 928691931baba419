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

use super::library::{Library, find_object};
use super::sites::{self, Counter};
use super::{Assembler, SKIP_RED_ZONE, UNSKIP_RED_ZONE, map_near, redirect};
use libc::{Elf64_Ehdr, Elf64_Phdr, MAP_FIXED, PF_R, PF_W, PROT_READ, PT_LOAD};
use memchr::memmem;
use regrow_sys::{Returned, Syscall};
use std::arch::naked_asm;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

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
/// `call [rip + 2]`, and a jump over the address that follows.
const CALL_BY_NEXT_WORD: [u8; 8] = [0xff, 0x15, 2, 0, 0, 0, 0xeb, 8];

static IS_DIVERTING: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The descriptor of the file that the loader is mapping, and where it has put that file's start.
    static LOADING: Cell<Option<(i32, usize)>> = const { Cell::new(None) };
}

/// For a process that may become the rank. It must have one thread.
pub fn divert_counters() {
    let own = divert_counters as *const () as usize;
    let left_alone = find_object(|path, base, segments| {
        let library = Library::of(base, segments)?;
        (!library.text.contains(&own) && !crate::gate::is_systems(library.text.start)).then_some(())?;
        // The C library reads the counter only as it spins on a mutex.
        (!path.ends_with(b"/libc.so.6")).then_some(())?;
        // The program itself comes first, and has no path.
        (divert(&library, segments).is_none() && path.is_empty()).then_some(())
    });
    IS_DIVERTING.store(left_alone.is_none(), Relaxed);
}

/// Follows a call of the dynamic loader's, and makes it if it maps memory. The loader closes a library once it has mapped all of
/// it, and before any of its code runs.
pub fn follow_loader(call: Syscall) -> Option<Returned> {
    IS_DIVERTING.load(Relaxed).then_some(())?;
    match call.number {
        libc::SYS_mmap => {
            let (address, fd) = (call.execute_for_regrow(), call.int(4));
            if address < 0 {
                LOADING.set(None);
            } else if fd >= 0 && call.args[5] == 0 && call.int(2) & PROT_READ != 0 {
                // A later segment may begin in the file's first page too.
                let is_later = call.int(3) & MAP_FIXED != 0 && LOADING.get().is_some();
                LOADING.set(if is_later { LOADING.get() } else { Some((fd, address as usize)) });
            }
            return Some(address);
        }
        libc::SYS_close => divert_loaded(LOADING.take().filter(|it| it.0 == call.int(0))?.1),
        _ => {}
    }
    None
}

fn divert_loaded(start: usize) {
    const PAGE: usize = 4096;
    // SAFETY: the file's first page is mapped there, and nothing beyond it is read.
    let segments = unsafe {
        let header = &*(start as *const Elf64_Ehdr);
        let (offset, count) = (header.e_phoff as usize, usize::from(header.e_phnum));
        if !header.e_ident.starts_with(b"\x7fELF")
            || offset > PAGE.saturating_sub(count * size_of::<Elf64_Phdr>())
        {
            return;
        }
        std::slice::from_raw_parts((start + offset) as *const Elf64_Phdr, count)
    };
    let first = segments.iter().find(|it| it.p_type == PT_LOAD).filter(|it| it.p_offset == 0);
    if let Some(library) = first.and_then(|it| Library::of(start.wrapping_sub(it.p_vaddr as usize), segments))
    {
        divert(&library, segments);
    }
}

/// `None` if it reads the counter, and has been left alone.
fn divert(library: &Library, segments: &[Elf64_Phdr]) -> Option<()> {
    let text = library.code(library.text.clone());
    let hits = INSTRUCTIONS.iter().flat_map(|bytes| memmem::find_iter(text, bytes));
    let mut functions =
        Vec::from_iter(hits.filter_map(|at| library.function_around(library.text.start + at)));
    functions.sort_by_key(|it| it.start);
    functions.dedup();
    let mut counters = Vec::new();
    for function in functions {
        counters.extend(sites::find_counters(library.code(function.clone()), function.start)?);
    }
    let Some(first) = counters.first() else { return Some(()) };
    (!is_scheduler(library, segments) && !is_entered(library, &counters)).then_some(())?;
    let origin = map_near(first.displaced.start, counters.len() * super::STUB_LEN).ok()?;
    let mut stubs = Assembler { bytes: Vec::new(), origin };
    let jumps = counters.iter().map(|it| Some((it.displaced.clone(), stubs.counter_stub(it, library)?)));
    let jumps = jumps.collect::<Option<_>>()?;
    stubs.install().and_then(|()| redirect(jumps)).ok()
}

/// Whether anything that may be a long jump leads among displaced instructions, as one from a function's cold part can.
fn is_entered(library: &Library, counters: &[Counter]) -> bool {
    library.code(library.text.clone()).windows(6).zip(library.text.start + 6..).any(
        |(bytes, next): (_, usize)| {
            let &([_, 0xe9, a, b, c, d] | [0x0f, 0x80..=0x8f, a, b, c, d]) = bytes else { return false };
            let target = next.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize);
            let before = &counters[..counters.partition_point(|it| it.displaced.start < target)];
            before.last().is_some_and(|it| target < it.displaced.end)
        },
    )
}

fn is_scheduler(library: &Library, segments: &[Elf64_Phdr]) -> bool {
    segments.iter().filter(|it| it.p_type == PT_LOAD && it.p_flags & (PF_R | PF_W) == PF_R).any(|it| {
        let start = (library.base + it.p_vaddr as usize) as *const u8;
        // SAFETY: the segment is mapped and readable.
        let bytes = unsafe { std::slice::from_raw_parts(start, it.p_filesz as usize) };
        SCHEDULERS.iter().any(|word| memmem::find(bytes, word).is_some())
    })
}

impl Assembler {
    /// Returns the address at which it is entered. `None` if a variable that it uses is out of its reach.
    fn counter_stub(&mut self, counter: &Counter, library: &Library) -> Option<usize> {
        let entrance = self.here();
        for instruction in &counter.instructions {
            let mut bytes = library.code(instruction.bytes.clone()).to_vec();
            if let Some(at) = instruction.displacement {
                let field = bytes[at..].first_chunk_mut()?;
                let moved = i32::try_from(instruction.bytes.start as i64 - self.here() as i64).ok()?;
                *field = i32::from_le_bytes(*field).checked_add(moved)?.to_le_bytes();
            }
            self.bytes.extend(&bytes);
            if INSTRUCTIONS.contains(&&bytes[..]) {
                self.bytes.extend(SKIP_RED_ZONE);
                self.bytes.extend(CALL_BY_NEXT_WORD);
                self.bytes.extend((read_counter as *const () as usize).to_le_bytes());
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
        clock = const crate::time::counter::CLOCK,
        entry = sym super::entry_keeping_flags,
    )
}
