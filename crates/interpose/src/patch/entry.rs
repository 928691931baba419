//! The way from a stub into Rust. To the library it must look like a `syscall` instruction, which
//! changes no register but rax, rcx and r11.

use super::sums;
use crate::gate::small_stacks;
use crate::route::{self, Routed, WATCHED};
use regrow_sys::table::NUMBERS;
use regrow_sys::{Syscall, role};
use std::arch::naked_asm;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The x87, SSE, AVX and AVX-512 registers, and the room that `xsave` needs for them.
const VECTOR_STATE: u32 = 0xe7;
const VECTOR_ROOM: usize = 3072;
/// What `divert` uses of the program's stack for a call that it only looks at. That stack may have room for no more.
const FRAME_ROOM: usize = 1536;
/// What it uses for a sleep, or for a call that has a path or a session. Those frames differ in replay, so the wiped depth is fixed.
const SESSION_ROOM: usize = 5120;

/// From the `Syscall` up to the program's stack pointer: itself, rbp, the return address and the red zone.
const ABOVE_CALL: usize = size_of::<Syscall>() + 8 + 8 + 128;

/// What `divert` returns, besides zero for a call that is not ours.
const ANSWERED: u8 = 1;
const STARTS_CHILD: u8 = 2;
const MOVES_STACK: u8 = 3;
/// Marks what is no call's number, but the result of one that started a child.
const STARTED: u32 = 40;
/// A child that runs beside the rank in its memory has its parent's thread-local storage too, so no lock here could tell
/// the two apart. It stays out, by this mark in `es`: the selector of user data. Linux leaves that register zero in a 64-bit
/// program, where it has no effect, and clears it at `exec`.
const BESIDE: u16 = 0x2b;

/// Where to return to from a call that starts a child. That may get another stack, or use up this one.
/// Children are started one at a time.
static RETURN_ADDRESS: AtomicUsize = AtomicUsize::new(0);
/// Whether that child comes to `divert` first, as its parent does afterwards.
static IS_CHILD_DIVERTED: AtomicBool = AtomicBool::new(false);
/// In a copy of the process: the stack pointer that it was to start with.
static NEW_STACK: AtomicUsize = AtomicUsize::new(0);

/// Sets the zero flag if the caller has to make the system call after all. Otherwise rax is its result.
///
/// A stub puts the address after the library's `syscall` in rcx. To an unwinder that is where this returns to, so a thread
/// that is cancelled while it waits in here runs its destructors. On the way in and out it unwinds through the stub.
#[unsafe(naked)]
pub unsafe extern "C" fn entry() {
    naked_asm!(
        ".cfi_startproc",
        "cmp rax, {count}",
        "jae 3f",
        "lea r11, [rip + {watched}]",
        "cmp byte ptr [r11 + rax], 0",
        "je 3f",
        // The loader gives no such address.
        "cmp eax, {hooked}",
        "je 6f",
        // A child that runs beside the rank in its memory has marked itself.
        "mov r11d, es",
        "cmp r11d, {beside}",
        "je 3f",
        // Locks wait on futexes all the time, and only a wait with a deadline concerns us.
        "cmp eax, {futex}",
        "jne 2f",
        "test r10, r10",
        "jz 3f",
        "2:",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        // These make a `Syscall`.
        "push r9", "push r8", "push r10", "push rdx", "push rsi", "push rdi", "push rax",
        "mov rdi, rsp",
        "push rcx",
        ".cfi_def_cfa rbp, 16 + 128",
        ".cfi_offset rbp, -(16 + 128)",
        ".cfi_offset rip, -(16 + 128 + 8 * 8)",
        "sub rsp, {room}",
        "and rsp, -64",
        // `xsave` leaves most of its header alone, and `xrstor` insists on zeroes there.
        "xor edx, edx",
        ".irp offset, 512, 520, 528, 536, 544, 552, 560, 568",
        "mov [rsp + \\offset], rdx",
        ".endr",
        "mov eax, {state}",
        "xsave64 [rsp]",
        "mov rsi, rcx",
        "call {divert}",
        ".cfi_def_cfa rbp, 16",
        ".cfi_offset rbp, -16",
        ".cfi_offset rip, -8",
        "movzx r11d, al",
        // A debugger's traps may have been set meanwhile. This is where the MXCSR was saved.
        "mov edx, [rip + {kept_masks}]",
        "and [rsp + 24], edx",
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
        ".cfi_def_cfa rsp, 8",
        ".cfi_restore rbp",
        "cmp ecx, {starts_child}",
        "je 4f",
        "cmp ecx, {moves_stack}",
        "je 7f",
        "test ecx, ecx",
        "ret",
        "7:",
        "pop r11",
        ".cfi_undefined rip",
        "mov rcx, [rip + {new_stack}]",
        "lea rsp, [rcx - 128]",
        "test rsp, rsp",
        "jmp r11",
        "4:",
        ".cfi_undefined rip",
        "pop qword ptr [rip + {return_address}]",
        "lea rsp, [rsp + 128]",
        "syscall",
        "lea rsp, [rsp - 128]",
        "push qword ptr [rip + {return_address}]",
        "test rax, rax",
        "jnz 8f",
        "cmp byte ptr [rip + {is_child_diverted}], 0",
        "je 5f",
        "8:",
        "mov eax, eax",
        "bts rax, {started}",
        "6:",
        "mov ecx, 0",
        "jmp 2b",
        "5:",
        "mov r11d, {beside}",
        "mov es, r11d",
        "test rsp, rsp",
        "ret",
        "3:",
        ".cfi_offset rip, -8",
        "xor ecx, ecx",
        "ret",
        ".cfi_endproc",
        hooked = const regrow_code::loader::HOOKED,
        beside = const BESIDE,
        count = const NUMBERS,
        watched = sym WATCHED,
        futex = const libc::SYS_futex,
        frames = const FRAME_ROOM,
        room = const VECTOR_ROOM,
        kept_masks = sym regrow_snapshot::KEPT_MASKS,
        state = const VECTOR_STATE,
        starts_child = const STARTS_CHILD,
        moves_stack = const MOVES_STACK,
        new_stack = sym NEW_STACK,
        is_child_diverted = sym IS_CHILD_DIVERTED,
        started = const STARTED,
        return_address = sym RETURN_ADDRESS,
        divert = sym divert,
    )
}

/// The same for a program's own instruction, which may rely on the kernel to keep the flags. It leaves rcx zero if rax is
/// the call's result.
#[unsafe(naked)]
pub unsafe extern "C" fn entry_keeping_flags() {
    naked_asm!(
        ".cfi_startproc",
        ".cfi_undefined rip",
        "pushfq",
        "push rcx",
        "lea rsp, [rsp - 128]",
        "lea rcx, [rip + 2f]",
        "call {entry}",
        "lea rsp, [rsp + 128]",
        ".cfi_def_cfa_offset 24 + 128",
        ".cfi_offset rip, -(24 + 128)",
        // An unwinder looks up the byte before a return address.
        "pop rcx",
        "2:",
        ".cfi_undefined rip",
        "mov ecx, 0",
        "setz cl",
        "popfq",
        "ret",
        ".cfi_endproc",
        entry = sym entry,
    )
}

/// If the call has been dealt with, its result replaces its number.
extern "C" fn divert(call: &mut Syscall) -> u8 {
    if let Some(outcome) = small_stacks::elsewhere(|| deal_with(call)) {
        return outcome;
    }
    let goes_deep = matches!(call.number, libc::SYS_nanosleep | libc::SYS_clock_nanosleep)
        || call.place().is_some()
        || sums::is_exchange(*call);
    let outcome = deal_with(call);
    let here = &raw const *call as usize - VECTOR_ROOM;
    if regrow_threads::has_entered_from(here - SESSION_ROOM..here) || goes_deep {
        wipe_deeply();
    }
    outcome
}

#[inline(never)]
fn wipe_deeply() {
    std::hint::black_box(&mut [0u8; SESSION_ROOM]);
}

#[inline(never)]
fn deal_with(call: &mut Syscall) -> u8 {
    if call.number >> STARTED != 0 {
        call.number = (call.number as i32).into();
        if call.number == 0 {
            regrow_processes::children::begin_in_shared_memory()
        } else {
            regrow_processes::children::started(call.number)
        }
        return ANSWERED;
    }
    if let Some(result) = regrow_clocks::counter::answer(*call).or_else(|| sums::answer(*call)) {
        call.number = result;
        return ANSWERED;
    }
    regrow_threads::order::names::note_start(*call);
    let stack = &raw const *call as usize + ABOVE_CALL;
    let make = |call: Syscall| match route::route(call, stack) {
        Routed::Answered(result) => result,
        _ => call.execute_for_regrow(),
    };
    if let Some(result) = small_stacks::before_call(call).or_else(|| crate::gate::keep_apart(*call, make)) {
        call.number = result;
        return ANSWERED;
    }
    match route::route(*call, stack) {
        routed @ (Routed::Unwatched | Routed::StartsChild)
            if let Some((result, stack)) = regrow_sys::fork::fork(*call) =>
        {
            if result != 0 && matches!(routed, Routed::StartsChild) {
                regrow_processes::children::started(result);
            }
            call.number = result;
            if result != 0 || stack == 0 {
                return ANSWERED;
            }
            NEW_STACK.store(stack, Relaxed);
            MOVES_STACK
        }
        Routed::Unwatched if call.number == libc::SYS_getrandom && role::is_rank() => {
            call.number = regrow_threads::order::draws::draw(*call);
            ANSWERED
        }
        Routed::Unwatched => 0,
        Routed::Answered(result) => {
            call.number = result;
            ANSWERED
        }
        Routed::StartsChild => {
            // Any other child that shares the memory runs beside its parent, perhaps on a tiny stack.
            IS_CHILD_DIVERTED.store(regrow_sys::process::suspends_parent(*call), Relaxed);
            STARTS_CHILD
        }
    }
}
