//! Wraps the functions [in which threads race](regrow_threads::order::sharing), in the tables through which the program and its
//! libraries call them.
//!
//! To define those names here would reach every process around the rank too, and take the calls of a plugin that has brought
//! its own copy of a runtime.

use libc::{Elf64_Phdr, Elf64_Sym, PT_GNU_RELRO, RTLD_DEFAULT, RTLD_NEXT};
use regrow_sys::loaded::{Library, dynamic_entries, find_object};
use regrow_threads::order::sharing::{IS_UNORDERED, Role, Sequel, TIMED_CODE, hides_choices, role_of};
use rustix::mm::{MprotectFlags, mprotect};
use std::arch::naked_asm;
use std::cell::Cell;
use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

const MOST_WRAPPED: usize = 128;
const ENTRANCE_LEN: usize = 16;
/// The wrapper's frames differ in replay, and programs send what they find on the stack.
const WIPED: usize = 2048;

/// Each function's role and address, in the order of their entrances.
static WRAPPED: OnceLock<Vec<(Role, usize)>> = OnceLock::new();

/// A call that has a sequel. It may have any number of arguments on the stack, so nothing can be kept there.
#[derive(Clone, Copy)]
#[repr(C)]
struct Frame {
    caller: usize,
    rbx: usize,
    sequel: Option<Sequel>,
}

thread_local! {
    static FRAMES: [Cell<Frame>; 4] = const { [const { Cell::new(Frame { caller: 0, rbx: 0, sequel: None }) }; _] };
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// A word that holds a function's address.
struct Import {
    name: &'static CStr,
    role: Role,
    word: usize,
    is_read_only: bool,
}

/// For a process that may become the rank. It must have one thread.
pub fn wrap_imports() {
    IS_UNORDERED.get_or_init(|| regrow_files::is_unrecorded);
    let (mut imports, mut wrapped) = (Vec::new(), Vec::<(Role, usize)>::new());
    let own = regrow_sys::loaded::extent_around(wrap_imports as *const () as usize);
    let mut timed = Vec::new();
    find_object::<()>(|_, base, segments| {
        let (mut found, has_hidden_choices) =
            find_imports(base, segments).filter(|_| !own.contains(&base))?;
        let may_be_timed = !has_hidden_choices && found.iter().any(|it| matches!(it.role, Role::Forks(_)));
        let code = Library::of(base, segments).filter(|it| may_be_timed && !takes_tickets(it));
        found.retain(|it| code.is_some() || !matches!(it.role, Role::Forks(_)));
        timed.extend(code.map(|it| it.text));
        imports.extend(found);
        None
    });
    TIMED_CODE.get_or_init(|| timed);
    let mut entrance = |import: &Import| {
        // SAFETY: the name ends with a NUL.
        let [first, next] =
            [RTLD_DEFAULT, RTLD_NEXT].map(|it| unsafe { libc::dlsym(it, import.name.as_ptr()) } as usize);
        // Otherwise the program has a function of its own by that name, or a stub that leads through this very word.
        (first == next && next != 0).then_some(())?;
        let index = wrapped.iter().position(|it| it.1 == next).unwrap_or_else(|| {
            wrapped.push((import.role, next));
            wrapped.len() - 1
        });
        (index < MOST_WRAPPED).then(|| entrances as *const () as usize + index * ENTRANCE_LEN)
    };
    let changes = Vec::from_iter(imports.iter().filter_map(|it| Some((it, entrance(it)?))));
    WRAPPED.get_or_init(|| wrapped);
    for (import, entrance) in changes {
        // SAFETY: the loader has written this word, and the entrance stands in for the function.
        unsafe {
            let protect =
                |access| !import.is_read_only || mprotect((import.word & !0xfff) as _, 1, access).is_ok();
            if protect(MprotectFlags::READ | MprotectFlags::WRITE) {
                (import.word as *mut usize).write(entrance);
                protect(MprotectFlags::READ);
            }
        }
    }
}

/// Whether it may have a `lock xadd`, by which threads can draw their work from a counter.
fn takes_tickets(library: &Library) -> bool {
    !library.find_all(&[&[0x0f, 0xc1]], super::sites::ends_with_lock, Library::code_around).is_empty()
}

/// With whether any other [`hides_choices`].
fn find_imports(base: usize, segments: &[Elf64_Phdr]) -> Option<(Vec<Import>, bool)> {
    /// The tags of each table of relocations, and of its length.
    const TABLES: [(usize, usize); 2] = [(7, 8), (23, 2)];
    /// Such a word is only called through. The program may compare any other with the function's address.
    const JUMP_SLOT: u32 = 7;
    const WEAK: u8 = 2;
    let entries = dynamic_entries(base, segments)?;
    let value = |tag| entries.iter().find(|it| it[0] == tag).map(|it| it[1]);
    // The loader relocates these, unless the section is read-only.
    let address = |tag| value(tag).map(|it| if it < base { base + it } else { it });
    let (symbols, strings) = (address(super::symbols::SYMBOL_TABLE)?, address(super::symbols::STRING_TABLE)?);
    let page = |offset: u64| (base + offset as usize) & !0xfff;
    let read_only = segments.iter().find(|it| it.p_type == PT_GNU_RELRO);
    let read_only = read_only.map_or(0..0, |it| page(it.p_vaddr)..page(it.p_vaddr + it.p_memsz));
    // SAFETY: the loader has used these tables in the same way, and the object stays loaded.
    unsafe {
        let tables = TABLES.iter().filter_map(|&(table, len)| {
            Some(std::slice::from_raw_parts(
                address(table)? as *const [usize; 3],
                value(len)? / size_of::<[usize; 3]>(),
            ))
        });
        let mut has_hidden_choices = false;
        let imports =
            tables.flatten().filter(|it| it[1] as u32 == JUMP_SLOT).filter_map(|&[offset, info, _]| {
                let symbol = Some(&*(symbols as *const Elf64_Sym).add(info >> 32));
                let symbol = symbol.filter(|it| it.st_shndx == 0 && it.st_info >> 4 != WEAK)?;
                let (name, word) = (CStr::from_ptr((strings + symbol.st_name as usize) as _), base + offset);
                has_hidden_choices |= name.to_str().is_ok_and(hides_choices);
                Some(Import {
                    name,
                    role: role_of(name.to_str().ok()?)?,
                    word,
                    is_read_only: read_only.contains(&word),
                })
            });
        Some((imports.collect(), has_hidden_choices))
    }
}

/// Each puts its index in r11.
#[unsafe(naked)]
unsafe extern "C" fn entrances() {
    naked_asm!(
        ".cfi_startproc",
        ".set .Lregrow_entrance, 0",
        ".rept {count}",
        "2:",
        "mov r11d, offset .Lregrow_entrance",
        "jmp {wrapper}",
        ".org 2b + {len}, 0xcc",
        ".set .Lregrow_entrance, .Lregrow_entrance + 1",
        ".endr",
        ".cfi_endproc",
        count = const MOST_WRAPPED,
        len = const ENTRANCE_LEN,
        wrapper = sym wrapper,
    )
}

#[unsafe(naked)]
unsafe extern "C" fn wrapper() {
    naked_asm!(
        ".cfi_startproc",
        ".irp register, rax, r9, r8, rcx, rdx, rsi, rdi",
        "push \\register",
        ".cfi_adjust_cfa_offset 8",
        ".endr",
        "mov rdi, r11",
        "mov rsi, rsp",
        "sub rsp, 128",
        ".cfi_adjust_cfa_offset 128",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
        "movups [rsp + 16 * \\n], xmm\\n",
        ".endr",
        "call {before}",
        "mov r11, rax",
        "mov r10, rdx",
        "call {wipe}",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
        "movups xmm\\n, [rsp + 16 * \\n]",
        ".endr",
        "add rsp, 128",
        ".cfi_adjust_cfa_offset -128",
        ".irp register, rdi, rsi, rdx, rcx, r8, r9, rax",
        "pop \\register",
        ".cfi_adjust_cfa_offset -8",
        ".endr",
        "test r10, r10",
        "jnz 2f",
        "jmp r11",
        "2:",
        "mov [r10 + 8], rbx",
        "mov rbx, r10",
        // rbx is kept at `rbx + 8`, and the return address at `rbx`. A thread may be cancelled in the function.
        ".cfi_escape 0x10, 3, 2, 0x73, 8",
        "pop qword ptr [rbx]",
        ".cfi_def_cfa_offset 0",
        ".cfi_escape 0x10, 16, 2, 0x73, 0",
        "call r11",
        "push qword ptr [rbx]",
        ".cfi_def_cfa_offset 8",
        ".cfi_offset rip, -8",
        "mov rbx, [rbx + 8]",
        ".cfi_restore rbx",
        "push rax",
        ".cfi_adjust_cfa_offset 8",
        "mov rdi, rax",
        "call {after}",
        "call {wipe}",
        "xor r10d, r10d",
        "xor r11d, r11d",
        "pop rax",
        ".cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
        before = sym before,
        after = sym after,
        wipe = sym wipe,
    )
}

/// Clears the stack below, and all registers that a call may change but r10 and r11.
#[unsafe(naked)]
unsafe extern "C" fn wipe() {
    naked_asm!(
        ".cfi_startproc",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        "pxor xmm\\n, xmm\\n",
        ".endr",
        "mov rcx, -{len}",
        "2:",
        "movups [rsp + rcx], xmm0",
        "movups [rsp + rcx + 16], xmm0",
        "add rcx, 32",
        "jnz 2b",
        ".irp register, eax, edx, esi, edi, r8d, r9d",
        "xor \\register, \\register",
        ".endr",
        "ret",
        ".cfi_endproc",
        len = const WIPED,
    )
}

/// The function, and its frame if it has a sequel.
#[repr(C)]
struct Onward(usize, *mut Frame);

extern "C" fn before(index: usize, arguments: &[usize; 6]) -> Onward {
    let ((role, function), depth) = (WRAPPED.get().expect("it has been wrapped")[index], DEPTH.get());
    let frame = FRAMES.with(|frames| {
        let frame = frames.get(depth)?;
        // SAFETY: the program has passed these to the function.
        let sequel = Some(unsafe { role.before_call(arguments) }?);
        // In this order, since a signal handler may come here too.
        DEPTH.set(depth + 1);
        compiler_fence(SeqCst);
        frame.set(Frame { caller: 0, rbx: 0, sequel });
        Some(frame.as_ptr())
    });
    Onward(function, frame.unwrap_or_default())
}

extern "C" fn after(result: usize) {
    let depth = DEPTH.get() - 1;
    let sequel = FRAMES.with(|frames| frames[depth].get().sequel);
    compiler_fence(SeqCst);
    DEPTH.set(depth);
    sequel.into_iter().for_each(|it| it.after_call(result));
}
