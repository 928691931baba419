//! Writes a core file of this process from the handler of a signal. Nothing here allocates.
//!
//! ```text
//!   | header | a segment's header for the notes, and for each mapping | notes | the mappings, each from a page boundary |
//! ```
//!
//! It has the registers of the calling thread alone. Memory that was never written is a hole in the file.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::slice;

use libc::{siginfo_t, ucontext_t};
use object::elf::{
    ET_CORE, NT_AUXV, NT_PRFPREG, NT_PRSTATUS, NT_SIGINFO, PF_R, PF_W, PF_X, PN_XNUM, PT_LOAD, PT_NOTE,
};
use rustix::io::{Errno, Result};

use crate::capture::pagemap::{Pagemap, Zeroes};
use crate::elf::{self, HEADER_LEN, SEGMENT_LEN, Segment};
use crate::procfs::{self, Area};
use crate::scratch::Table;
use crate::sys::{PAGE, USER_TOP, syscall};

const ARCH_GET_FS: usize = 0x1003;

/// The kernel's `struct elf_prstatus`.
#[derive(Default)]
#[repr(C)]
struct Status {
    signal: [i32; 3],
    current_signal: i32,
    signal_sets: [u64; 2],
    /// Of the thread, its parent, its group and its session.
    ids: [i32; 4],
    times: [u64; 8],
    registers: [i64; 27],
    has_floating_point: u64,
}

/// `info` and `context` are what the kernel has given the handler.
pub fn write_core(file: BorrowedFd, info: &siginfo_t, context: &ucontext_t) -> Result<()> {
    let (mut maps, mut head, pagemap) = (Table::new()?, Table::new()?, Pagemap::open()?);
    let notes = notes(info, context, procfs::read(c"/proc/thread-self/auxv", &mut maps)?)?;
    let maps = procfs::read(c"/proc/thread-self/maps", &mut maps)?;
    let areas = || {
        let is_private =
            |it: &Area| !it.shared && it.protection & libc::PROT_READ as u8 != 0 && it.end <= USER_TOP;
        procfs::lines(maps).flat_map(Area::parse).filter(is_private).take(usize::from(PN_XNUM) - 2)
    };
    let count = areas().count() + 1;
    let (offset, stored) = ((HEADER_LEN + count * SEGMENT_LEN) as u64, notes.len() as u64);
    head.extend(&elf::header(ET_CORE, 0, count as u16))?;
    head.extend(&Segment { kind: PT_NOTE, flags: 0, offset, address: 0, stored, len: 0 }.encode())?;
    let mut offset = (offset + stored).next_multiple_of(PAGE);
    for area in areas() {
        let stored = store(file, &pagemap, &area, offset)?;
        let flag = |protection, flag| if i32::from(area.protection) & protection == 0 { 0 } else { flag };
        let flags = PF_R | flag(libc::PROT_WRITE, PF_W) | flag(libc::PROT_EXEC, PF_X);
        head.extend(
            &Segment {
                kind: PT_LOAD,
                flags,
                offset,
                address: area.start,
                stored,
                len: area.end - area.start,
            }
            .encode(),
        )?;
        offset += stored;
    }
    head.extend(&notes)?;
    rustix::fs::ftruncate(file, offset)?;
    copy(file, head.as_ptr() as u64..head.as_ptr_range().end as u64, 0)
}

/// Returns how many bytes the area takes in the file.
fn store(file: BorrowedFd, pagemap: &Pagemap, area: &Area, offset: u64) -> Result<u64> {
    let (whole, mut is_written) = (area.start..area.end, area.name == b"[vdso]");
    let is_anonymous = area.inode == 0 && !is_written;
    let zeroes = if is_anonymous { Zeroes::Needless } else { Zeroes::Needed };
    pagemap.for_each_run(whole.clone(), zeroes, &mut |run| {
        is_written = true;
        let offset = offset + run.start - area.start;
        if is_anonymous { copy(file, run, offset) } else { Ok(()) }
    })?;
    // A debugger reads the rest from the file, once the first page has shown it to be the right one.
    let first_page = if area.offset == 0 { PAGE } else { 0 };
    let len = if is_anonymous || is_written { whole.end - whole.start } else { first_page };
    if !is_anonymous {
        copy(file, area.start..area.start + len, offset)?;
    }
    Ok(len)
}

fn copy(file: BorrowedFd, mut memory: Range<u64>, mut offset: u64) -> Result<()> {
    while !memory.is_empty() {
        // SAFETY: the kernel only reads there, and checks the addresses.
        let len = match unsafe {
            syscall!(SYS_pwrite64, file.as_raw_fd(), memory.start, memory.end - memory.start, offset)
        } {
            // The page lies beyond the end of its file, or another thread has unmapped it.
            Err(Errno::FAULT) => PAGE,
            written => written? as u64,
        };
        (memory.start, offset) = (memory.start + len, offset + len);
    }
    Ok(())
}

fn notes(info: &siginfo_t, context: &ucontext_t, auxiliary_vector: &[u8]) -> Result<Table<u8>> {
    let status = Status {
        signal: [info.si_signo, info.si_code, 0],
        current_signal: info.si_signo,
        ids: [rustix::thread::gettid().as_raw_nonzero().get(), 0, 0, 0],
        registers: registers(context),
        has_floating_point: 1,
        ..Status::default()
    };
    // SAFETY: none of the three has padding, and the kernel has saved the floating-point registers there.
    let [status, info, floating_point] =
        unsafe { [bytes_of(&status), bytes_of(info), bytes_of(&*context.uc_mcontext.fpregs)] };
    let mut notes = Table::new()?;
    for (kind, note) in
        [(NT_PRSTATUS, status), (NT_SIGINFO, info), (NT_AUXV, auxiliary_vector), (NT_PRFPREG, floating_point)]
    {
        notes.extend([5, note.len() as u32, kind].map(u32::to_le_bytes).as_flattened())?;
        notes.extend(b"CORE\0\0\0\0")?;
        notes.extend(note)?;
    }
    Ok(notes)
}

/// # Safety
/// `T` has no padding.
unsafe fn bytes_of<T>(value: &T) -> &[u8] {
    // SAFETY: the caller's promise.
    unsafe { slice::from_raw_parts(std::ptr::from_ref(value).cast(), size_of::<T>()) }
}

/// As in `struct user_regs_struct`.
fn registers(context: &ucontext_t) -> [i64; 27] {
    let [r8, r9, r10, r11, r12, r13, r14, r15, di, si, bp, bx, dx, ax, cx, sp, ip, flags, segments, ..] =
        context.uc_mcontext.gregs;
    let (cs, ss, mut fs) = (segments & 0xffff, segments >> 48, 0_i64);
    // SAFETY: the kernel fills `fs`.
    let _ = unsafe { syscall!(SYS_arch_prctl, ARCH_GET_FS, &raw mut fs) };
    [
        r15, r14, r13, r12, bp, bx, r11, r10, r9, r8, ax, cx, dx, si, di, -1, ip, cs, flags, sp, ss, fs, 0,
        0, 0, 0, 0,
    ]
}
