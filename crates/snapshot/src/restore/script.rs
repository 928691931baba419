//! A list of system calls, and the few instructions that run it once all other code is gone.
//!
//! ```text
//!   | interpreter | room for the vdso | handover | data | steps ... end |
//!   ^ start       ^ spare             ^ data_at
//! ```
//!
//! The interpreter uses no stack, no thread pointer and no absolute address.

use std::arch::global_asm;
use std::ops::Range;
use std::{mem, slice};

use object::elf::{ET_EXEC, PF_R, PF_W, PF_X, PT_LOAD};
use rustix::io::Errno;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

use super::vdso::Vdso;
use super::{FAILURE_PREFIX, Handover, RESTORE_FAILED};
use crate::elf::{self, Segment};
use crate::error::{Doing, Failure};
use crate::launcher;
use crate::sys::{PAGE, USER_TOP};
use crate::vdso::Place;

/// The call succeeded if its result, taken as unsigned, lies in `least..=most`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Step {
    number: i64,
    arguments: [u64; 6],
    least: u64,
    most: u64,
    /// The address and length of the line to write otherwise.
    complaint: [u64; 2],
}

/// The arguments of an interpreter that the kernel starts. They follow its code.
#[repr(C)]
struct AfterExec {
    steps: u64,
    stack_pointer: u64,
    handover: u64,
    /// Where the vdso was when the script was written, and how many of the first steps move a part of it.
    vdso_code: u64,
    vdso_steps: u64,
}

const END: i64 = -1;
/// A script starts at a multiple of this.
pub const STRIDE: u64 = 1 << 36;

global_asm!(
    ".pushsection .rodata.regrow_interpreter, \"a\"",
    ".globl regrow_interpreter, regrow_interpreter_after_exec, regrow_interpreter_end",
    ".hidden regrow_interpreter, regrow_interpreter_after_exec, regrow_interpreter_end",
    "regrow_interpreter:",
    "    mov rbx, rdi; mov r12, rsi; mov r13, rdx",
    "2:  mov rax, [rbx]",
    "    cmp rax, {end}",
    "    je 4f",
    "    mov rdi, [rbx + 8]; mov rsi, [rbx + 16]; mov rdx, [rbx + 24]",
    "    mov r10, [rbx + 32]; mov r8, [rbx + 40]; mov r9, [rbx + 48]",
    "    syscall",
    "    cmp rax, [rbx + {least}]",
    "    jb 3f",
    "    cmp rax, [rbx + {most}]",
    "    ja 3f",
    "    add rbx, {step}",
    "    jmp 2b",
    "3:  mov edi, 2; mov rsi, [rbx + {complaint}]; mov rdx, [rbx + {complaint} + 8]",
    "    mov eax, {write}; syscall",
    "    mov edi, {failed}; mov eax, {exit}; syscall",
    // Resumes a `Context`.
    "4:  mov rsp, r12; mov rax, r13; ret",
    // `exec` has put the vdso elsewhere. The auxiliary vector, which follows one argument and no variable, says where.
    "regrow_interpreter_after_exec:",
    "    lea rbp, [rip + 9f]",
    "    mov rbx, [rbp + {steps}]; mov r12, [rbp + {stack_pointer}]; mov r13, [rbp + {handover}]",
    "    mov rcx, [rbp + {vdso_steps}]",
    "    test rcx, rcx",
    "    jz 2b",
    "    lea rax, [rsp + 16]",
    "5:  add rax, 16",
    "    cmp qword ptr [rax], {at_vdso}",
    "    jne 5b",
    "    mov rax, [rax + 8]; sub rax, [rbp + {vdso_code}]; mov rdx, rbx",
    "6:  add [rdx + 8], rax; add rdx, {step}",
    "    loop 6b",
    "    jmp 2b",
    "9:",
    "regrow_interpreter_end:",
    ".popsection",
    end = const END,
    least = const mem::offset_of!(Step, least),
    most = const mem::offset_of!(Step, most),
    complaint = const mem::offset_of!(Step, complaint),
    step = const size_of::<Step>(),
    write = const libc::SYS_write,
    exit = const libc::SYS_exit_group,
    failed = const RESTORE_FAILED,
    at_vdso = const libc::AT_SYSINFO_EHDR,
    steps = const mem::offset_of!(AfterExec, steps),
    stack_pointer = const mem::offset_of!(AfterExec, stack_pointer),
    handover = const mem::offset_of!(AfterExec, handover),
    vdso_code = const mem::offset_of!(AfterExec, vdso_code),
    vdso_steps = const mem::offset_of!(AfterExec, vdso_steps),
);

unsafe extern "C" {
    static regrow_interpreter: u8;
    static regrow_interpreter_after_exec: u8;
    static regrow_interpreter_end: u8;
}

type Interpreter = unsafe extern "C" fn(steps: u64, stack_pointer: u64, message: u64) -> !;

pub struct Script {
    /// The addresses that the script occupies, and must not unmap.
    pub own: Range<u64>,
    data_at: u64,
    data: Vec<u8>,
    steps: Vec<Step>,
    complaint: [u64; 2],
}

impl Script {
    fn new(own: Range<u64>, spare_len: u64) -> Script {
        let (data_at, data) = (own.start + PAGE + spare_len, vec![0; size_of::<Handover>()]);
        Script { own, data_at, data, steps: Vec::new(), complaint: [0; 2] }
    }

    /// The start of the addresses that the script may use as it likes.
    pub fn spare(&self) -> u64 {
        self.own.start + PAGE
    }

    /// Returns the address that `bytes` will have while the script runs.
    pub fn data(&mut self, bytes: &[u8]) -> u64 {
        let address = self.data_end();
        self.data.extend(bytes);
        self.data.resize(self.data.len().next_multiple_of(8), 0);
        address
    }

    fn data_end(&self) -> u64 {
        self.data_at + self.data.len() as u64
    }

    /// Sets what is said if one of the following steps fails.
    pub fn on_failure(&mut self, what: &str) {
        let line = format!("{FAILURE_PREFIX}{what}\n");
        self.complaint = [self.data(line.as_bytes()), line.len() as u64];
    }

    pub fn call(&mut self, number: i64, arguments: &[u64]) {
        self.step(number, arguments, 0, i64::MAX as u64);
    }

    pub fn call_expecting(&mut self, number: i64, arguments: &[u64], result: u64) {
        self.step(number, arguments, result, result);
    }

    /// A call that may fail.
    pub fn attempt(&mut self, number: i64, arguments: &[u64]) {
        self.step(number, arguments, 0, u64::MAX);
    }

    fn step(&mut self, number: i64, given: &[u64], least: u64, most: u64) {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        self.steps.push(Step { number, arguments, least, most, complaint: self.complaint });
    }
}

/// A script in its place, ready to run.
pub struct Loaded {
    own: Range<u64>,
    handover: u64,
    steps: u64,
}

/// Puts the script that `write` writes at addresses that are unused here and, by `is_free`, in the image.
/// It will have left the vdso at `vdso`.
pub fn load(
    is_free: impl Fn(&Range<u64>) -> bool,
    vdso: Place,
    write: impl Fn(&mut Script),
) -> Result<Loaded, Failure> {
    let written_at = |own| {
        let mut script = Script::new(own, vdso.len());
        write(&mut script);
        script.attempt(END, &[]);
        script
    };
    // A script contains its own addresses, but its size does not depend on them.
    let draft = written_at(0..0);
    let len = (draft.data_end() + size_of_val(&draft.steps[..]) as u64).next_multiple_of(PAGE);
    let own = reserve(len, is_free).doing("find room for the restore script")?;
    let script = written_at(own.clone());
    let loaded = Loaded { own, handover: script.data_at, steps: script.data_end() };

    // SAFETY: all that is written lies in the mapping just made, whose length was added up from these
    // same parts. The two symbols bracket the interpreter.
    unsafe {
        let (code, code_end) = (&raw const regrow_interpreter, &raw const regrow_interpreter_end);
        let code = slice::from_raw_parts(code, code_end as usize - code as usize);
        (loaded.own.start as *mut u8).copy_from(code.as_ptr(), code.len());
        (script.data_at as *mut u8).copy_from(script.data.as_ptr(), script.data.len());
        (loaded.steps as *mut Step).copy_from(script.steps.as_ptr(), script.steps.len());
        (loaded.handover as *mut Handover).write(Handover {
            script_start: loaded.own.start,
            script_len: len,
            streams: launcher::current_streams(),
            vdso,
        });
        mprotect(loaded.own.start as _, PAGE as usize, MprotectFlags::READ | MprotectFlags::EXEC)
            .doing("make the restore script executable")?;
    }
    Ok(loaded)
}

fn reserve(len: u64, is_free: impl Fn(&Range<u64>) -> bool) -> Result<Range<u64>, Errno> {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
    (1..USER_TOP / STRIDE)
        .map(|index| index * STRIDE..index * STRIDE + len)
        .filter(is_free)
        // SAFETY: this kind of fixed mapping fails rather than replace another.
        .find(|range| unsafe { mmap_anonymous(range.start as _, len as usize, access, flags) }.is_ok())
        .ok_or(Errno::NOMEM)
}

impl Loaded {
    /// The script as a program that does what [`Loaded::run`] does. It must have begun by putting `vdso` aside.
    pub fn as_executable(&self, stack_pointer: u64, vdso: &Vdso) -> Vec<u8> {
        let (start, len) = (self.own.start, self.own.end - self.own.start);
        let offset = |symbol: *const u8| symbol as u64 - &raw const regrow_interpreter as u64;
        let (vdso_code, vdso_steps) = vdso.code_and_steps();
        let arguments =
            AfterExec { steps: self.steps, stack_pointer, handover: self.handover, vdso_code, vdso_steps };
        let segment = |flags, at, len| Segment {
            kind: PT_LOAD,
            flags,
            offset: PAGE + at,
            address: start + at,
            stored: len,
            len,
        };
        let mut file =
            elf::header(ET_EXEC, start + offset(&raw const regrow_interpreter_after_exec), 2).to_vec();
        file.extend(segment(PF_R | PF_X, 0, PAGE).encode());
        file.extend(segment(PF_R | PF_W, PAGE, len - PAGE).encode());
        file.resize(PAGE as usize, 0);
        // SAFETY: the script's mapping is readable, and its first page has room after the interpreter.
        unsafe {
            file.extend(slice::from_raw_parts(start as *const u8, len as usize));
            let at = PAGE + offset(&raw const regrow_interpreter_end);
            file.as_mut_ptr().add(at as usize).cast::<AfterExec>().write_unaligned(arguments);
        }
        file
    }

    /// The point of no return. After the last step, resumes the context at `stack_pointer`.
    ///
    /// # Safety
    /// Nothing else may run in this process, and the steps must rebuild the memory of that context.
    pub unsafe fn run(self, stack_pointer: u64) -> ! {
        // SAFETY: `load` put the interpreter there.
        unsafe {
            mem::transmute::<u64, Interpreter>(self.own.start)(self.steps, stack_pointer, self.handover)
        }
    }
}

impl Drop for Loaded {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and the script will not run now.
        let _ = unsafe { munmap(self.own.start as _, (self.own.end - self.own.start) as usize) };
    }
}
