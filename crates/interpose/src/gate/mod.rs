//! Catches the system calls that bypass the C library, by the kernel's Syscall User Dispatch.
//!
//! The kernel makes only the calls that come from this library's code. For any other it sends `SIGSYS`, and the handler
//! sends the thread on to `route`, as if its instruction had been diverted. See `journal/own-system-calls.md`.

mod cancel;
mod sigsys;
pub mod small_stacks;

pub use sigsys::keep_apart;

use libc::*;
use regrow_snapshot::{dispatch, vdso};
use regrow_sys::loaded::extent_around;
use regrow_sys::{Syscall, failure, raw, role};
use std::arch::naked_asm;
use std::ops::Range;
use std::sync::OnceLock;

const SYS_USER_DISPATCH: c_int = 2;
const X86_64: u32 = 0xc000_003e;
/// Numbers from here on are calls of the x32 ABI.
const X32: u64 = 1 << 30;
/// `nopl 0x77726772(%rax)`, which no compiler emits. Tests that must see past Regrow put it after their `syscall` or `rdtsc`.
pub const PASS: [u8; 7] = *b"\x0f\x1f\x80rgrw";

/// The loader and the vdso. Their calls are simply made, since Regrow follows both in other ways.
static SYSTEM: OnceLock<[Range<usize>; 2]> = OnceLock::new();

/// The process must have one thread. The error completes a sentence that ends in "because".
pub fn install() -> Result<(), String> {
    // SAFETY: this only asks.
    let vdso = unsafe { getauxval(AT_SYSINFO_EHDR) } as usize;
    SYSTEM.get_or_init(|| [loader_state().start, vdso].map(extent_around));
    sigsys::take_over(on_trap);
    dispatch::begin(extent_around(install as *const () as usize))
        .map_err(|errno| format!("the kernel refuses Syscall User Dispatch ({errno})"))
}

/// Call in a child of `fork`, and after a restore.
pub fn note_process() {
    sigsys::note_process();
    dispatch::arm();
}

extern "C" fn on_trap(signal: c_int, info: &mut siginfo_t, context: &mut ucontext_t) {
    if info.si_code != SYS_USER_DISPATCH {
        return sigsys::pass_on(signal, info, context);
    }
    let registers = &mut context.uc_mcontext.gregs;
    let args = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|it| registers[it as usize] as usize);
    let call = Syscall { number: registers[REG_RAX as usize], args };
    let next = registers[REG_RIP as usize] as usize;
    // SAFETY: that is where this kind of signal has its `si_arch`.
    let architecture = unsafe { *(&raw const *info).cast::<u32>().add(7) };
    if architecture != X86_64 || call.number as u64 >= X32 {
        return let_go("made a 32-bit system call", context);
    }
    if let Some(result) = is_systems(next).then(|| crate::patch::follow_loader(call)).flatten() {
        registers[REG_RAX as usize] = result;
        return;
    }
    let landing = match call.number {
        SYS_rt_sigreturn => sigsys::return_from_signal,
        // Such code manages its own stacks, which may have no room for a trap.
        SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => {
            return let_go("started a thread or a process without the C library", context);
        }
        SYS_sigaltstack => return let_go("set a signal stack without the C library", context),
        _ if regrow_verbs::annex::has_code_at(next) => land_plainly,
        _ if is_systems(next) || has_pass(next) || has_bad_path(call) => land_plainly,
        _ => land,
    };
    registers[REG_RCX as usize] = next as i64;
    registers[REG_RIP as usize] = landing as *const () as i64;
}

/// Stops watching this process's own calls, and has the trapped instruction run again.
fn let_go(deed: &str, context: &mut ucontext_t) {
    const INSTRUCTION_LEN: i64 = 2;
    regrow_processes::unwatched::relaunch::attempt(&context.uc_sigmask);
    role::expect_child();
    regrow_processes::unwatched::begin(deed);
    dispatch::end();
    context.uc_mcontext.gregs[REG_RIP as usize] -= INSTRUCTION_LEN;
}

pub fn is_systems(address: usize) -> bool {
    // A restore may have put another vdso beside the first.
    SYSTEM.get().is_some_and(|it| it.iter().any(|extent| extent.contains(&address)))
        || vdso::contains(address as u64)
}

fn has_pass(next: usize) -> bool {
    // Code may end with its mapping, or be mapped only to be run. This call reads eight bytes, and then fails.
    let is_readable = raw(SYS_rt_sigprocmask, [usize::MAX, next, 0, 8]) != failure(EFAULT);
    // SAFETY: the kernel has just read them.
    is_readable && unsafe { (next as *const [u8; PASS.len()]).read() } == PASS
}

/// The kernel will only refuse such a call, but `route` would crash.
fn has_bad_path(call: Syscall) -> bool {
    // This reads the string, and asks no file server.
    let is_bad = |at| at != 0 && raw(SYS_getxattr, [c"/proc".as_ptr() as usize, at, 0, 0]) == failure(EFAULT);
    call.places().any(|it| is_bad(call.args[it.argument]))
}

/// These two run in place of a `syscall` instruction, with the address after it in rcx. They skip the red zone.
#[unsafe(naked)]
unsafe extern "C" fn land_plainly() {
    naked_asm!("lea rsp, [rsp - 128]", "push rcx", "syscall", "ret 128")
}

#[unsafe(naked)]
unsafe extern "C" fn land() {
    naked_asm!(
        "lea rsp, [rsp - 128]",
        "push rcx",
        "call {entry}",
        "jrcxz 2f",
        "syscall",
        "2:",
        "ret 128",
        entry = sym crate::patch::entry_keeping_flags,
    )
}

/// Where the dynamic loader keeps what it has found out at the start.
pub fn loader_state() -> Range<usize> {
    regrow_snapshot::loader_variable(c"_rtld_global_ro")
}
