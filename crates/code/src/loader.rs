//! Diverts the calls by which the dynamic loader looks for files.
//!
//! A program's libraries are loaded before any code of Regrow's can run. So it is the kept copy of the loader that is
//! changed. It gets one more segment, and each `syscall` that may name a file becomes a jump into that:
//!
//! ```text
//! | magic | hook | routine: asks the daemon for a path, and makes the call with that | a stub for each call |
//! 0       8      16
//! ```
//!
//! Once Regrow's library has started, it sets the hook, and the routine calls that instead.

use crate::form::{Interpreter, headers, interpreter};
use crate::server::ADDRESS_LEN;
use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Register};
use object::LittleEndian as LE;
use object::elf::{PF_R, PF_X, PT_GNU_STACK, PT_LOAD};
use regrow_shm::{CODE_SERVER_AT, fd};
use rustix::fs::{Mode, OFlags};
use rustix::mm::{MprotectFlags, mprotect};
use std::collections::HashSet;
use std::ffi::{CString, c_char};
use std::io;
use std::os::unix::ffi::OsStringExt;

/// What the hook gets in rax, where no system call has this number. It gets the call's own number in r9. That is
/// `openat`, `newfstatat` or `readlinkat`, with a path that is not relative to a descriptor, or either form of `fstat`.
pub const HOOKED: i64 = 511;

const MAGIC: u64 = u64::from_le_bytes(*b"regrowL1");
const ROUTINE: usize = 16;
const PAGE: usize = 4096;
const JUMP_LEN: usize = 5;
const CALL: u8 = 0xe8;
const JUMP: u8 = 0xe9;
const TRAP: u8 = 0xcc;
/// `lea rsp, [rsp - 128]` and back. The loader may keep data just below its stack pointer.
const SKIP_RED_ZONE: [u8; 5] = [0x48, 0x8d, 0x64, 0x24, 0x80];
const UNSKIP_RED_ZONE: [u8; 8] = [0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0];
const DIVERTED: [i64; 6] = [
    libc::SYS_fstat,
    libc::SYS_openat,
    libc::SYS_newfstatat,
    libc::SYS_readlinkat,
    libc::SYS_stat,
    libc::SYS_readlink,
];

// Like `syscall`, the routine changes no register but rax, rcx and r11.
std::arch::global_asm!(
    ".pushsection .rodata.regrow_loader_segment, \"a\"",
    ".hidden regrow_loader_segment, regrow_loader_segment_end",
    ".globl regrow_loader_segment, regrow_loader_segment_end",
    "regrow_loader_segment:",
    ".quad {magic}",
    "20: .quad 0",
    ".irp register, rdi, rsi, rdx, r10, r8, r9, rbx, rbp",
    "push \\register",
    ".endr",
    "mov rbp, rsp",
    // Older loaders use `stat` and `readlink`, which become their `at` forms.
    "cmp eax, {stat}", "je 2f",
    "cmp eax, {readlink}", "jne 3f",
    "2:",
    "mov r10, rdx", "mov rdx, rsi", "mov rsi, rdi", "mov edi, {cwd}",
    "cmp eax, {stat}", "mov eax, {readlinkat}", "jne 3f",
    "mov eax, {newfstatat}", "xor r10d, r10d",
    "3:",
    "cmp eax, {fstat}", "je 21f",
    "cmp eax, {newfstatat}", "jne 22f",
    "cmp byte ptr [rsi], 0", "jne 4f",
    // The daemon is not asked about a file that is open already.
    "21:",
    "cmp qword ptr [rip + 20b], 0", "je 8f", "jmp 23f",
    "22:",
    "cmp eax, {readlinkat}", "je 4f",
    "cmp eax, {openat}", "jne 8f",
    "test dl, {access_mode}", "jnz 8f",
    "4:",
    "cmp edi, {cwd}", "jne 8f",
    "cmp byte ptr [rsi], 0", "je 8f",
    "23:",
    "mov r11, [rip + 20b]",
    "test r11, r11", "jz 5f",
    "mov r9, rax", "mov eax, {hooked}", "call r11", "jmp 9f",
    // No signal has a handler yet, so none of these calls is interrupted.
    "5:",
    "push rax", "push rsi", "push rdx", "push r10",
    "sub rsp, {room}",
    // A widened limit on the stack is taken back here, before the C library sizes its threads' stacks by it.
    "xor edi, edi", "mov esi, {stack}", "xor edx, edx", "mov r10, rsp", "mov [rsp], rdi", "mov eax, {prlimit}", "syscall",
    "mov rax, {widening}", "xor [rsp], rax",
    "cmp [rsp], rax", "jae 24f", "test byte ptr [rsp], 1", "jnz 24f",
    "xchg rdx, r10", "mov eax, {prlimit}", "syscall",
    "24:",
    "mov dword ptr [rsp], {unix}",
    "mov edi, {board}", "lea rsi, [rsp + 2]", "mov edx, {address_len}", "mov r10d, {address_at}",
    "mov eax, {pread}", "syscall",
    "mov edi, {unix}", "mov esi, {socket_type}", "xor edx, edx", "mov eax, {socket}", "syscall",
    "mov edi, eax", "mov rsi, rsp", "mov edx, {address_len} + 2", "mov eax, {connect}", "syscall",
    // As in `Client::ask`, only this user's daemon is asked. A socket that is not connected gives a user of -1.
    "mov dword ptr [rsp + 4], -1", "mov dword ptr [rsp + 12], 12",
    "mov esi, {socket_level}", "mov edx, {peer}", "mov r10, rsp", "lea r8, [rsp + 12]",
    "mov eax, {getsockopt}", "syscall",
    "xor ebx, ebx", "mov eax, {geteuid}", "syscall", "cmp eax, [rsp + 4]", "jne 7f",
    "mov rsi, [rbp - 16]", "xor edx, edx",
    "6:",
    "inc edx", "cmp byte ptr [rsi + rdx], 0", "jne 6b",
    "mov r10d, {no_signal}", "xor r8d, r8d", "xor r9d, r9d", "mov eax, {sendto}", "syscall",
    "mov rsi, rsp", "mov edx, {room}", "mov eax, {read}", "syscall",
    "mov rbx, rax",
    "7:",
    "mov eax, {close}", "syscall",
    "mov edi, {cwd}", "mov rax, [rbp - 8]", "mov rsi, [rbp - 16]", "mov rdx, [rbp - 24]", "mov r10, [rbp - 32]",
    // If any step failed, so did the read, and the call is made as it was.
    "test rbx, rbx", "jle 8f",
    "mov rsi, rsp",
    "cmp eax, {readlinkat}", "jne 8f",
    "lea rax, [rbx - 1]", "cmp rax, r10", "cmova rax, r10",
    "mov rcx, rax", "mov rdi, rdx", "rep movsb", "jmp 9f",
    "8:",
    "syscall",
    "9:",
    "mov rsp, rbp",
    ".irp register, rbp, rbx, r9, r8, r10, rdx, rsi, rdi",
    "pop \\register",
    ".endr",
    "ret",
    "regrow_loader_segment_end:",
    ".popsection",
    magic = const MAGIC,
    hooked = const HOOKED,
    stack = const libc::RLIMIT_STACK,
    widening = const regrow_snapshot::WIDENING,
    prlimit = const libc::SYS_prlimit64,
    room = const libc::PATH_MAX,
    cwd = const libc::AT_FDCWD,
    access_mode = const libc::O_ACCMODE,
    unix = const libc::AF_UNIX,
    socket_type = const libc::SOCK_SEQPACKET | libc::SOCK_CLOEXEC,
    no_signal = const libc::MSG_NOSIGNAL,
    board = const fd::BOARD,
    address_at = const CODE_SERVER_AT,
    address_len = const ADDRESS_LEN,
    fstat = const libc::SYS_fstat,
    stat = const libc::SYS_stat,
    readlink = const libc::SYS_readlink,
    readlinkat = const libc::SYS_readlinkat,
    newfstatat = const libc::SYS_newfstatat,
    openat = const libc::SYS_openat,
    pread = const libc::SYS_pread64,
    socket = const libc::SYS_socket,
    connect = const libc::SYS_connect,
    getsockopt = const libc::SYS_getsockopt,
    socket_level = const libc::SOL_SOCKET,
    peer = const libc::SO_PEERCRED,
    geteuid = const libc::SYS_geteuid,
    sendto = const libc::SYS_sendto,
    read = const libc::SYS_read,
    close = const libc::SYS_close,
);

fn template() -> &'static [u8] {
    unsafe extern "C" {
        static regrow_loader_segment: u8;
        static regrow_loader_segment_end: u8;
    }
    let (start, end) = (&raw const regrow_loader_segment, &raw const regrow_loader_segment_end);
    // SAFETY: the two labels enclose constant bytes.
    unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) }
}

/// Turns the bytes of a loader into those of its kept copy.
pub(crate) fn divert(mut file: Vec<u8>) -> io::Result<Vec<u8>> {
    let unknown = || io::Error::other("the dynamic loader is of a kind that cannot be diverted");
    let (_, segments) = headers(&mut file).ok_or_else(unknown)?;
    let loaded = || segments.iter().filter(|it| it.p_type.get(LE) == PT_LOAD);
    let text = *loaded().find(|it| it.p_flags.get(LE) & PF_X != 0).ok_or_else(unknown)?;
    let end = loaded().map(|it| it.p_vaddr.get(LE) + it.p_memsz.get(LE)).max().unwrap_or(0);
    let (address, mut segment) = ((end as usize).next_multiple_of(PAGE), template().to_vec());

    let text_address = text.p_vaddr.get(LE) as usize;
    let code = file.get_mut(text.p_offset.get(LE) as usize..).ok_or_else(unknown)?;
    let code = code.get_mut(..text.p_filesz.get(LE) as usize).ok_or_else(unknown)?;
    for run in sites(code, text_address) {
        let (start, end) = (run[0].ip() as usize, run[run.len() - 1].next_ip() as usize);
        let mut jump = Vec::new();
        branch(&mut jump, start, JUMP, address + segment.len());
        jump.resize(end - start, TRAP);
        for instruction in &run[..run.len() - 1] {
            let bytes = &code[instruction.ip() as usize - text_address..][..instruction.len()];
            relocate(&mut segment, address, instruction, bytes);
        }
        segment.extend(SKIP_RED_ZONE);
        branch(&mut segment, address, CALL, address + ROUTINE);
        segment.extend(UNSKIP_RED_ZONE);
        branch(&mut segment, address, JUMP, end);
        code[start - text_address..end - text_address].copy_from_slice(&jump);
    }

    // Before Linux 6.7, the kernel clears the rest of the loader's last page by writing to it, which fails if that is code.
    segment.resize(segment.len().next_multiple_of(PAGE), TRAP);
    store_zeroes(&mut file).ok_or_else(unknown)?;

    // The kernel looks at the program's header about the stack, and never at the loader's. Segments must stay in order.
    let offset = file.len().next_multiple_of(PAGE);
    let (_, segments) = headers(&mut file).ok_or_else(unknown)?;
    let spare = segments.iter().position(|it| it.p_type.get(LE) == PT_GNU_STACK).ok_or_else(unknown)?;
    segments[spare..].rotate_left(1);
    let added = &mut segments[segments.len() - 1];
    added.p_type.set(LE, PT_LOAD);
    added.p_flags.set(LE, PF_R | PF_X);
    for (field, value) in [
        (&mut added.p_offset, offset),
        (&mut added.p_vaddr, address),
        (&mut added.p_paddr, address),
        (&mut added.p_filesz, segment.len()),
        (&mut added.p_memsz, segment.len()),
        (&mut added.p_align, PAGE),
    ] {
        field.set(LE, value as u64);
    }
    file.resize(offset, 0);
    file.extend(segment);
    Ok(file)
}

/// Moves each segment that ends in zeroes to the end of the file, and stores the zeroes with it.
///
/// Before Linux 6.7, the kernel supplies them only for a loader's last segment, and that is now the added one.
fn store_zeroes(file: &mut Vec<u8>) -> Option<()> {
    for index in 0..headers(file)?.1.len() {
        let it = headers(file)?.1[index];
        let [from, stored, len] = [it.p_offset, it.p_filesz, it.p_memsz].map(|it| it.get(LE) as usize);
        if it.p_type.get(LE) == PT_LOAD && stored < len {
            let bytes = file.get(from..from.checked_add(stored)?)?.to_vec();
            let to = file.len().next_multiple_of(PAGE) + from % PAGE;
            file.resize(to, 0);
            file.extend(bytes);
            file.resize(to + len, 0);
            let moved = &mut headers(file)?.1[index];
            moved.p_offset.set(LE, to as u64);
            moved.p_filesz.set(LE, len as u64);
        }
    }
    Some(())
}

/// For each system call that may name a file, the instructions that make way for a jump. The call is the last.
///
/// One that has no room is left alone. A rank finds out if its loader has mapped a file that is not kept.
fn sites(code: &[u8], address: usize) -> Vec<Vec<Instruction>> {
    let all = Vec::from_iter(Decoder::with_ip(64, code, address as u64, DecoderOptions::NONE));
    let targets: HashSet<u64> = all.iter().map(Instruction::near_branch_target).collect();
    let site = |call: usize| {
        // These always run just before the call, and could do so elsewhere.
        let falls_through = |&at: &usize| {
            all[at].flow_control() == FlowControl::Next
                && all[at].code() != Code::Endbr64
                && !targets.contains(&all[at].next_ip())
        };
        let mut before = (0..call).rev().take_while(falls_through);
        let number =
            before.clone().map(|at| &all[at]).find(|it| it.op0_register().full_register() == Register::RAX);
        if number.is_some_and(|it| {
            it.code() == Code::Mov_r32_imm32 && !DIVERTED.contains(&it.immediate32().into())
        }) {
            return None;
        }
        let first = before.find(|&at| (all[call].next_ip() - all[at].ip()) as usize >= JUMP_LEN)?;
        Some(all[first..=call].to_vec())
    };
    (0..all.len()).filter(|&at| all[at].code() == Code::Syscall).filter_map(site).collect()
}

/// Appends an instruction to `code`, which lies at `address`, so that it refers to the same memory as before.
fn relocate(code: &mut Vec<u8>, address: usize, instruction: &Instruction, bytes: &[u8]) {
    let start = code.len();
    code.extend(bytes);
    if instruction.is_ip_rel_memory_operand() {
        let mut decoder = Decoder::new(64, bytes, DecoderOptions::NONE);
        let decoded = decoder.decode();
        let at = start + decoder.get_constant_offsets(&decoded).displacement_offset();
        let distance = instruction.ip_rel_memory_address() as i64 - (address + code.len()) as i64;
        code[at..at + 4].copy_from_slice(&(distance as i32).to_le_bytes());
    }
}

/// Appends a jump or a call to `code`, which lies at `address`.
fn branch(code: &mut Vec<u8>, address: usize, operation: u8, target: usize) {
    let distance = target as i64 - (address + code.len() + JUMP_LEN) as i64;
    code.push(operation);
    code.extend((distance as i32).to_le_bytes());
}

/// The added segment, if this process was started by a kept loader.
fn own_segment() -> Option<*mut u64> {
    // SAFETY: the kernel says where it mapped the loader, whose headers are mapped with it, and so is each segment.
    unsafe {
        let base = libc::getauxval(libc::AT_BASE);
        let header = (base as *const libc::Elf64_Ehdr).as_ref()?;
        let last =
            &*((base + header.e_phoff) as *const libc::Elf64_Phdr).add(usize::from(header.e_phnum) - 1);
        let segment = (base + last.p_vaddr) as *mut u64;
        (last.p_type == PT_LOAD && segment.read_unaligned() == MAGIC).then_some(segment)
    }
}

/// Whether this process was started by a kept loader.
pub fn is_diverted() -> bool {
    own_segment().is_some()
}

/// A kept loader takes its name from the kept program, where that is a descriptor which has been closed since. This gives it
/// the original's name, for debuggers and `dladdr`.
///
/// # Safety
/// The process must have one thread.
pub unsafe fn take_original_name() -> Option<()> {
    #[repr(C)]
    struct LinkMap {
        base: u64,
        name: *const c_char,
        dynamic: usize,
        next: *mut LinkMap,
    }
    unsafe extern "C" {
        /// A version, and the first of the loaded objects.
        static _r_debug: [*mut LinkMap; 2];
    }
    let program = rustix::fs::open(c"/proc/self/exe", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let Interpreter::Loader(path) = interpreter(&program).ok()?? else { return None };
    let name = CString::new(path.into_os_string().into_vec()).ok()?;
    // SAFETY: these are the layouts of `link.h`, nothing else is using the list, and the loader never frees its own name.
    unsafe {
        let mut objects = std::iter::successors(_r_debug[1].as_mut(), |it| it.next.as_mut());
        objects.find(|it| it.base == libc::getauxval(libc::AT_BASE))?.name = name.into_raw();
    }
    Some(())
}

/// From now on the loader calls `hook`, with [`HOOKED`]. Says whether it will.
///
/// # Safety
/// The process must have one thread, and `hook` must answer in rax and change no other register than `syscall` does.
pub unsafe fn set_hook(hook: unsafe extern "C" fn()) -> bool {
    let runnable = MprotectFlags::READ | MprotectFlags::EXEC;
    // SAFETY: the segment starts a page, which nothing is running, and its second word is the hook.
    own_segment().is_some_and(|segment| unsafe {
        mprotect(segment.cast(), PAGE, MprotectFlags::READ | MprotectFlags::WRITE).is_ok() && {
            segment.add(1).write(hook as usize as u64);
            mprotect(segment.cast(), PAGE, runnable).is_ok()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kept_loader_needs_no_zeroes_from_the_kernel() {
        let mut kept = divert(std::fs::read("/lib64/ld-linux-x86-64.so.2").unwrap()).unwrap();
        let len = kept.len() as u64;
        let loaded =
            Vec::from_iter(headers(&mut kept).unwrap().1.iter().filter(|it| it.p_type.get(LE) == PT_LOAD));
        for it in &loaded {
            assert_eq!(it.p_filesz.get(LE), it.p_memsz.get(LE));
            assert!(it.p_offset.get(LE) + it.p_filesz.get(LE) <= len);
        }
        let last = loaded.last().unwrap();
        assert_eq!((last.p_vaddr.get(LE) + last.p_memsz.get(LE)) % PAGE as u64, 0);
    }
}
