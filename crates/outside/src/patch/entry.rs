//! The way from a stub into Rust. To the library it must look like a `syscall` instruction, which
//! changes no register but rax, rcx and r11.

use crate::route::{self, WATCHED};
use crate::syscall::Syscall;
use std::arch::naked_asm;

/// The x87, SSE, AVX and AVX-512 registers, and the room that `xsave` needs for them.
const VECTOR_STATE: u32 = 0xe7;
const VECTOR_ROOM: usize = 3072;
/// What `divert` uses of the program's stack, before it moves to the library's own.
const FRAME_ROOM: usize = 1536;

/// Sets the zero flag if the caller has to make the system call after all. Otherwise rax is its result.
#[unsafe(naked)]
pub unsafe extern "C" fn entry() {
    naked_asm!(
        "cmp rax, {count}",
        "jae 3f",
        "lea rcx, [rip + {watched}]",
        "cmp byte ptr [rcx + rax], 0",
        "je 3f",
        // Locks wait on futexes all the time, and only a wait with a deadline concerns us.
        "cmp eax, {futex}",
        "jne 2f",
        "test r10, r10",
        "jz 3f",
        "2:",
        "push rbp",
        "mov rbp, rsp",
        // These make a `Syscall`.
        "push r9", "push r8", "push r10", "push rdx", "push rsi", "push rdi", "push rax",
        "mov rdi, rsp",
        "sub rsp, {room}",
        "and rsp, -64",
        // `xsave` leaves most of its header alone, and `xrstor` insists on zeroes there.
        "xor edx, edx",
        ".irp offset, 512, 520, 528, 536, 544, 552, 560, 568",
        "mov [rsp + \\offset], rdx",
        ".endr",
        "mov eax, {state}",
        "xsave64 [rsp]",
        "call {divert}",
        "movzx r11d, al",
        "xor edx, edx",
        "mov eax, {state}",
        "xrstor64 [rsp]",
        // What was left on the program's stack here differs between the first time and replay.
        "lea rdi, [rsp - {frames}]",
        "lea rcx, [rbp - 56]",
        "sub rcx, rdi",
        "xor eax, eax",
        "rep stosb",
        "mov ecx, r11d",
        "lea rsp, [rbp - 56]",
        "pop rax", "pop rdi", "pop rsi", "pop rdx", "pop r10", "pop r8", "pop r9",
        "pop rbp",
        "test ecx, ecx",
        "ret",
        "3:",
        "xor ecx, ecx",
        "ret",
        count = const route::NUMBERS,
        watched = sym WATCHED,
        futex = const libc::SYS_futex,
        frames = const FRAME_ROOM,
        room = const VECTOR_ROOM,
        state = const VECTOR_STATE,
        divert = sym divert,
    )
}

/// If the call has been dealt with, its result replaces its number.
extern "C" fn divert(call: &mut Syscall) -> bool {
    route::route(*call).map(|result| call.number = result).is_some()
}
