//! A system call as the program made it.

use std::arch::asm;
use std::ffi::CStr;
use std::os::fd::{BorrowedFd, RawFd};

/// Whoever makes one answers for its arguments being as valid as the kernel needs them to be, until
/// the call returns. Nearly always that is the program.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Syscall {
    pub number: i64,
    pub args: [usize; 6],
}

/// What the kernel returns: a count, or a negated error number.
pub type Returned = i64;

pub const fn failure(errno: i32) -> Returned {
    -(errno as i64)
}

impl Syscall {
    #[inline]
    pub fn execute(self) -> Returned {
        crate::limits::imposed(self.number, || self.execute_for_regrow())
    }

    /// The same for a call that the program's limits must not stop.
    pub fn execute_for_regrow(self) -> Returned {
        if self.number == libc::SYS_rt_sigprocmask
            && matches!(self.int(0), libc::SIG_BLOCK | libc::SIG_SETMASK)
            && let Some(set) = self.input(1).and_then(crate::masks::without_traps)
        {
            return self.with(1, &raw const set as usize).execute_for_regrow();
        }
        let result;
        let [a, b, c, d, e, f] = self.args;
        // SAFETY: this is the kernel's calling convention, and the program asked for this call.
        unsafe {
            asm!(
                "syscall",
                inlateout("rax") self.number => result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
                lateout("rcx") _, lateout("r11") _,
                options(nostack),
            );
        }
        result
    }

    /// The same call with one argument replaced. A pointer must outlive the call.
    #[inline]
    pub fn with(mut self, index: usize, value: usize) -> Syscall {
        self.args[index] = value;
        self
    }

    #[inline]
    pub const fn int(&self, index: usize) -> i32 {
        self.args[index] as i32
    }

    /// An argument that is a path. A null one is empty.
    #[inline]
    pub fn path(&self, index: usize) -> &[u8] {
        match self.args[index] {
            0 => &[],
            // SAFETY: the kernel would read a string there.
            address => unsafe { CStr::from_ptr(address as *const _) }.to_bytes(),
        }
    }

    /// An argument that points to a `T` which the kernel would read.
    pub fn input<T: Copy>(&self, index: usize) -> Option<T> {
        // SAFETY: see the type.
        (self.args[index] != 0).then(|| unsafe { (self.args[index] as *const T).read_unaligned() })
    }

    /// Fills an argument that points to a `T` which the kernel would write, unless it is null.
    pub fn output<T>(&self, index: usize, value: T) {
        if self.args[index] != 0 {
            // SAFETY: see the type.
            unsafe { (self.args[index] as *mut T).write_unaligned(value) };
        }
    }
}

/// Makes a call of Regrow's own, which is neither recorded nor stopped by the program's limits.
pub fn raw(number: i64, [a, b, c, d]: [usize; 4]) -> Returned {
    Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
}

/// Memory that the program has handed to a system call.
///
/// # Safety
/// The kernel would be entitled to these bytes, and the slice must not outlive the call.
#[inline]
pub unsafe fn buffer<'call>(address: usize, len: usize) -> &'call mut [u8] {
    if address == 0 || len == 0 {
        return &mut [];
    }
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts_mut(address as *mut u8, len) }
}

#[inline]
pub fn borrow(fd: RawFd) -> BorrowedFd<'static> {
    // SAFETY: these are the program's descriptors, and only a call that comes through here closes them.
    unsafe { BorrowedFd::borrow_raw(fd) }
}

/// The directory that a path is relative to.
pub fn at(directory: i32) -> BorrowedFd<'static> {
    if directory < 0 { rustix::fs::CWD } else { borrow(directory) }
}

pub fn returned(result: rustix::io::Result<usize>) -> Returned {
    result.map_or_else(|errno| failure(errno.raw_os_error()), |count| count as i64)
}
