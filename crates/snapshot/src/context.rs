//! A place in a thread's execution that a restored process can go on from.
//!
//! ```text
//!   | caller's frame      |
//!   | return address      |
//!   | rbx rbp r12 .. r15  |   all that a function must preserve
//!   | resume address      | <- the saved stack pointer
//! ```
//!
//! To resume, load that stack pointer, put a message in `rax`, and `ret`. Unlike `setjmp`, [`mark`]
//! returns only once in any one process, so the compiler needs to know nothing special about it.

use std::arch::naked_asm;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use rustix::io::{Errno, Result};

/// The message that threads started by [`Context::spawn`] resume with.
pub const SPAWNED: usize = 1;

#[derive(Default)]
pub struct Context {
    stack_pointer: AtomicUsize,
}

/// Marks this place in `context`, runs `body`, and returns `None`.
///
/// A process restored from memory that was copied during `body` returns the resumer's message
/// instead. There `body` never finishes, and whatever it was changing is left half changed.
pub fn mark(context: &Context, mut body: &mut dyn FnMut()) -> Option<NonZeroUsize> {
    extern "C" fn call(body: *mut &mut dyn FnMut()) {
        // SAFETY: it points to `mark`'s argument, which outlives this call.
        unsafe { (*body)() }
    }
    // SAFETY: both pointers are valid, and `save_and_call` preserves what the ABI demands.
    NonZeroUsize::new(unsafe { save_and_call(&raw mut body, call, context.stack_pointer.as_ptr()) })
}

#[unsafe(naked)]
unsafe extern "C" fn save_and_call(
    body: *mut &mut dyn FnMut(),
    call: extern "C" fn(*mut &mut dyn FnMut()),
    stack_pointer: *mut usize,
) -> usize {
    naked_asm!(
        "push rbx; push rbp; push r12; push r13; push r14; push r15",
        "call 2f",
        "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx",
        "ret",
        "2: mov [rdx], rsp",
        "call rsi",
        "xor eax, eax",
        "ret",
    )
}

impl Context {
    pub fn stack_pointer(&self) -> usize {
        self.stack_pointer.load(SeqCst)
    }

    /// Starts a kernel thread that resumes here.
    ///
    /// # Safety
    /// The context and the thread pointer must be those of a captured thread that is not yet running.
    pub unsafe fn spawn(&self, thread_pointer: usize) -> Result<()> {
        const AS_PTHREAD_CREATE: i32 = libc::CLONE_VM
            | libc::CLONE_FS
            | libc::CLONE_FILES
            | libc::CLONE_SIGHAND
            | libc::CLONE_THREAD
            | libc::CLONE_SYSVSEM
            | libc::CLONE_SETTLS;
        // SAFETY: the new thread takes over a stack and a control block that nothing else uses.
        let result = unsafe { clone(AS_PTHREAD_CREATE as usize, self.stack_pointer(), 0, 0, thread_pointer) };
        if result < 0 { Err(Errno::from_raw_os_error(-result as i32)) } else { Ok(()) }
    }
}

/// Both threads leave through the `ret`: the child's pops the resume address from its own stack.
#[unsafe(naked)]
unsafe extern "C" fn clone(
    flags: usize,
    stack: usize,
    parent_tid: usize,
    child_tid: usize,
    tls: usize,
) -> isize {
    naked_asm!(
        "mov r10, rcx",
        "mov eax, {clone}",
        "syscall",
        "test rax, rax",
        "jnz 2f",
        "mov eax, {spawned}",
        "2: ret",
        clone = const libc::SYS_clone,
        spawned = const SPAWNED,
    )
}
