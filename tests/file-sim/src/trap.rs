//! Hands every system call of a simulated rank to the simulator, by the kernel's Syscall User Dispatch. So whatever the real
//! code does, through whichever library, it meets the model, and a call that the model lacks ends the run.

use libc::*;
use regrow_sys::{Syscall, raw};
use std::cell::Cell;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const PR_SET_SYSCALL_USER_DISPATCH: usize = 59;
const SA_RESTORER: i32 = 0x0400_0000;

/// The kernel reads this at each call.
static IS_TRAPPING: AtomicBool = AtomicBool::new(false);

thread_local! {
    static STARTER: Cell<Option<([i64; 23], _libc_fpstate)>> = const { Cell::new(None) };
}

/// The only place from which a call is never trapped.
#[unsafe(naked)]
extern "C" fn return_from_handler() {
    std::arch::naked_asm!("mov eax, 15", "syscall", "ud2")
}

extern "C" fn handle(_: c_int, _: *mut siginfo_t, context: *mut ucontext_t) {
    // SAFETY: the kernel has filled it.
    let (registers, vectors) =
        unsafe { (&mut (*context).uc_mcontext.gregs, &mut *(*context).uc_mcontext.fpregs) };
    let args = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|it| registers[it as usize] as usize);
    let call = Syscall { number: registers[REG_RAX as usize], args };
    let result = for_real(|| crate::rank::answer(call));
    // The only threads are those for which their starter waits. So each runs in its place, on its stack.
    match call.number {
        SYS_clone => STARTER.set(Some((*registers, *vectors))),
        SYS_exit => (*registers, *vectors) = STARTER.take().unwrap(),
        _ => {}
    }
    registers[REG_RAX as usize] = result;
}

/// Call in each new process.
pub fn begin() {
    let (restorer, flags) = (return_from_handler as *const () as usize, SA_SIGINFO | SA_RESTORER);
    let action = [handle as *const () as usize, flags as usize, restorer, 0];
    assert_eq!(raw(SYS_rt_sigaction, [SIGSYS as usize, &raw const action as usize, 0, 8]), 0);
    let args = [PR_SET_SYSCALL_USER_DISPATCH, 1, restorer, 9, IS_TRAPPING.as_ptr() as usize, 0];
    assert_eq!(Syscall { number: SYS_prctl, args }.execute_for_regrow(), 0, "it takes Linux 5.11");
    IS_TRAPPING.store(true, SeqCst);
}

/// The calls of `action` reach the real kernel.
pub fn for_real<T>(action: impl FnOnce() -> T) -> T {
    let was_trapping = IS_TRAPPING.swap(false, SeqCst);
    let result = action();
    IS_TRAPPING.store(was_trapping, SeqCst);
    result
}

/// The vdso reads clocks without a call. In this process and its copies it now makes one.
pub fn divert_clocks() {
    let code = [&[0xb8][..], &(SYS_clock_gettime as u32).to_le_bytes(), &[0x0f, 0x05, 0xc3]].concat();
    // SAFETY: both names end with a zero.
    let function = unsafe {
        dlsym(dlopen(c"linux-vdso.so.1".as_ptr(), RTLD_NOW | RTLD_NOLOAD), c"__vdso_clock_gettime".as_ptr())
    };
    let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&code, function as u64).unwrap();
    // At its first reading `rustix` looks for that function, by calls that the model lacks.
    regrow_shm::clock();
}
