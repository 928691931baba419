//! Diverts the C library's system calls by rewriting its code, in this process's memory only.
//!
//! Defining `write` in a preloaded library is not enough, because stdio calls the C library's own.
//! So a jump is put beside each `syscall` instruction. It leads to a stub in this library, whose calls the gate lets through:
//!
//! ```text
//!   the library              the stub
//!   jmp stub  ------------>  the instructions that the jump displaced
//!   syscall                  call entry                 (asks `route`)
//!                            syscall                    (unless that has answered)
//!   ...       <------------  jmp back
//! ```

mod counters;
mod entry;
mod imports;
mod moving;
mod programs;
mod randomness;
mod sites;
mod sums;
mod symbols;

pub use entry::{entry, entry_keeping_flags};
pub use imports::wrap_imports;
pub use programs::{divert_instructions, follow_loader};

use regrow_snapshot::vdso::FAR_JUMP;
use regrow_sys::loaded::Library;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use sites::{JUMP_LEN, SYSCALL_LEN, Site};
use std::ops::Range;

/// All stubs are laid out alike, so that one rule unwinds them. Displaced instructions end at `SKIPS_AT`. The last word is
/// the address in the library from which the stub seems to have been called.
const STUB_LEN: usize = 128;
const SKIPS_AT: usize = 40;
const UNSKIPPED_AT: usize = 76;
const CALLER_AT: usize = 120;
/// How many stubs fit in this library's own code. An unwinder finds no rule for memory that belongs to no library.
const OWN_ROOM: usize = 1024;

std::arch::global_asm!(
    ".pushsection .text.regrow_stubs, \"ax\", @progbits",
    ".balign 4096",
    ".globl regrow_stubs",
    ".hidden regrow_stubs",
    "regrow_stubs:",
    ".cfi_startproc",
    ".cfi_def_cfa_offset 0",
    // The return address is stored at `(rip & -STUB_LEN) + CALLER_AT`.
    ".cfi_escape 0x10, 16, 7, 0x80, 0, 0x09, 256 - {len}, 0x1a, 0x23, {caller_at}",
    ".rept {count}",
    ".fill {skipped_at}, 1, {trap}",
    ".cfi_def_cfa_offset 128",
    ".fill {unskipped_at} - {skipped_at}, 1, {trap}",
    ".cfi_def_cfa_offset 0",
    ".fill {len} - {unskipped_at}, 1, {trap}",
    ".endr",
    ".cfi_endproc",
    ".popsection",
    count = const OWN_ROOM,
    len = const STUB_LEN,
    skipped_at = const SKIPS_AT + SKIP_RED_ZONE.len(),
    unskipped_at = const UNSKIPPED_AT,
    caller_at = const CALLER_AT,
    trap = const TRAP,
);

unsafe extern "C" {
    static mut regrow_stubs: [u8; OWN_ROOM * STUB_LEN];
}

/// The process must have one thread. The error completes a sentence that ends in "because".
pub fn install() -> Result<(), String> {
    let library = Library::find().ok_or("the GNU C library was not found in it")?;
    let mut code = Assembler { bytes: Vec::new(), origin: &raw mut regrow_stubs as usize };
    // This one answers without a system call, and the library calls it for itself too.
    let clock = library.clock_gettime..library.clock_gettime + JUMP_LEN;
    let mut jumps = vec![(clock, regrow_clocks::clock_gettime as *const () as usize)];
    jumps.extend(code.stubs(&library).map_err(|address| {
        format!("the system call at offset {:#x} of its C library cannot be diverted", address - library.base)
    })?);
    // GNU's OpenMP runtime wakes its threads by an instruction of its own at every barrier. This spares it the traps.
    let openmp = Library::named(b"/libgomp.so.1").and_then(|it| code.stubs(&it).ok());
    code.install()?;
    [jumps].into_iter().chain(openmp).try_for_each(redirect)?;
    symbols::replace(&library).map_err(forbidden)?;
    randomness::divert().map_err(forbidden)?;
    crate::gate::install()
}

fn forbidden(errno: rustix::io::Errno) -> String {
    format!("this system forbids changing code in memory ({errno})")
}

/// Instructions that are to make way for a jump, and where that leads.
type Jump = (Range<usize>, usize);

/// How far a jump of five bytes may go, with room to spare for the size of a library.
const NEAR: usize = 1 << 30;

fn map_near(code: usize, len: usize) -> Result<usize, String> {
    // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten. What is unmapped was just mapped.
    let map = |hint: usize| unsafe {
        let relays = mmap_anonymous(hint as *mut _, len, ProtFlags::READ, MapFlags::PRIVATE).ok()?;
        if (relays as usize).abs_diff(code) > NEAR {
            let _ = rustix::mm::munmap(relays, len);
            return None;
        }
        Some(relays as usize)
    };
    let mut hints = (0..NEAR >> 20).map(|step| code.saturating_sub(step << 20) & !0xfff);
    hints.find_map(map).ok_or("there is no free memory near its C library".into())
}

/// Puts these jumps into one library.
fn redirect(mut jumps: Vec<Jump>) -> Result<(), String> {
    let Some(first) = jumps.iter().map(|jump| jump.0.start).min() else { return Ok(()) };
    // A library with gigabytes of static arrays may lie between the two.
    if jumps.iter().any(|&(_, target)| target.abs_diff(first) > NEAR) {
        let mut relays =
            Assembler { bytes: Vec::new(), origin: map_near(first, jumps.len() * FAR_JUMP_LEN)? };
        for (_, target) in &mut jumps {
            let relay = relays.here();
            relays.jump(std::mem::replace(target, relay));
        }
        relays.install()?;
    }
    let end = jumps.iter().map(|jump| jump.0.end).max().unwrap_or(first);
    change_code(first..end, || {
        for (displaced, target) in jumps {
            let mut jump = Assembler { bytes: Vec::new(), origin: displaced.start };
            jump.jump(target);
            jump.bytes.resize(displaced.len(), TRAP);
            // SAFETY: it replaces whole instructions that its stub repeats, and no other thread can be running them yet.
            unsafe { jump.copy() };
        }
    })
}

fn change_code(code: Range<usize>, change: impl FnOnce()) -> Result<(), String> {
    let (start, runnable) = (code.start & !0xfff, MprotectFlags::READ | MprotectFlags::EXEC);
    // SAFETY: the pages can be run throughout.
    let protect = |access| unsafe { mprotect(start as *mut _, code.end - start, access) }.map_err(forbidden);
    protect(runnable | MprotectFlags::WRITE)?;
    change();
    protect(runnable)
}

const TRAP: u8 = 0xcc;
const FAR_JUMP_LEN: usize = FAR_JUMP.len() + size_of::<usize>();
const CLEAR_EAX: [u8; 2] = [0x31, 0xc0];
const TEST_EAX: [u8; 2] = [0x85, 0xc0];
const CALL_LEN: u8 = 13;
/// `lea rsp, [rsp - 128]` and back. The caller may keep data just below its stack pointer.
const SKIP_RED_ZONE: [u8; 5] = [0x48, 0x8d, 0x64, 0x24, 0x80];
const UNSKIP_RED_ZONE: [u8; 8] = [0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0];
const LOAD_RCX: [u8; 2] = [0x48, 0xb9];
const JUMP_IF_NOT_ZERO: u8 = 0x75;
const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// Stands in for [`entry`], and has the call made as it is.
#[unsafe(naked)]
unsafe extern "C" fn pass() {
    std::arch::naked_asm!(".cfi_startproc", "cmp eax, eax", "ret", ".cfi_endproc")
}

struct Assembler {
    bytes: Vec<u8>,
    origin: usize,
}

impl Assembler {
    fn here(&self) -> usize {
        self.origin + self.bytes.len()
    }

    /// # Safety
    /// The memory at its origin must be writable, and its to replace.
    unsafe fn copy(&self) {
        // SAFETY: as promised.
        unsafe { (self.origin as *mut u8).copy_from_nonoverlapping(self.bytes.as_ptr(), self.bytes.len()) };
    }

    /// For stubs and relays, which have room of their own.
    fn install(&self) -> Result<(), String> {
        // SAFETY: nothing leads there yet.
        change_code(self.origin..self.here(), || unsafe { self.copy() })
    }

    /// Adds one for each system call of the library. The error is the address of one that cannot be diverted.
    fn stubs(&mut self, library: &Library) -> Result<Vec<Jump>, usize> {
        let mut sites = Vec::new();
        for function in library.functions_with_syscalls() {
            sites::find(library.code(function.clone()), function.start, &mut sites)?;
        }
        match sites.get(OWN_ROOM - self.bytes.len() / STUB_LEN) {
            Some(site) => Err(site.syscall),
            None => Ok(sites.iter().map(|site| (site.displaced.clone(), self.stub(site, library))).collect()),
        }
    }

    /// Returns the address at which it is entered.
    fn stub(&mut self, site: &Site, library: &Library) -> usize {
        let Site { syscall, displaced, keeps_frame, number } = site;
        let start = self.bytes.len();
        self.bytes.resize(start + SKIPS_AT - (syscall - displaced.start), TRAP);
        let entrance = self.here();
        self.bytes.extend(library.code(displaced.start..*syscall));
        self.bytes.extend(SKIP_RED_ZONE);
        self.bytes.extend(LOAD_RCX);
        self.bytes.extend((syscall + SYSCALL_LEN).to_le_bytes());
        // The library compares these ids with the kernel's, and hands them back to it. The program's own functions are replaced.
        let is_for_itself = matches!(*number, Some(libc::SYS_getpid | libc::SYS_gettid));
        self.call(if is_for_itself { pass as *const () } else { entry::entry as *const () } as usize);
        self.bytes.extend(UNSKIP_RED_ZONE);
        assert_eq!(self.bytes.len() - start, UNSKIPPED_AT);
        // The call is made here, since the kernel would trap it in the library.
        self.bytes.extend([JUMP_IF_NOT_ZERO, SYSCALL_LEN as u8]);
        self.bytes.extend(SYSCALL);
        if matches!(*number, Some(libc::SYS_clone | libc::SYS_clone3 | libc::SYS_vfork)) {
            // The child has no gate until it asks. These three functions keep nothing below the stack pointer.
            self.bytes.extend(TEST_EAX);
            self.bytes.extend([JUMP_IF_NOT_ZERO, CALL_LEN + CLEAR_EAX.len() as u8]);
            self.call(regrow_snapshot::dispatch::arm as *const () as usize);
            self.bytes.extend(CLEAR_EAX);
        }
        let end = displaced.end.max(syscall + SYSCALL_LEN);
        self.bytes.extend(library.code(syscall + SYSCALL_LEN..end));
        self.jump(end);
        assert!(self.bytes.len() - start <= CALLER_AT);
        self.bytes.resize(start + CALLER_AT, TRAP);
        // Zero ends the unwinding.
        self.bytes.extend(if *keeps_frame { syscall + SYSCALL_LEN } else { 0 }.to_le_bytes());
        entrance
    }

    fn jump(&mut self, target: usize) {
        if let Ok(distance) = i32::try_from(target as i64 - (self.here() + JUMP_LEN) as i64) {
            self.bytes.push(0xe9);
            self.bytes.extend(distance.to_le_bytes());
        } else {
            self.bytes.extend(FAR_JUMP);
            self.bytes.extend(target.to_le_bytes());
        }
    }

    /// Calls through r11, which neither a system call nor a function preserves.
    fn call(&mut self, target: usize) {
        self.bytes.extend([0x49, 0xbb]);
        self.bytes.extend(target.to_le_bytes());
        self.bytes.extend([0x41, 0xff, 0xd3]);
    }
}
