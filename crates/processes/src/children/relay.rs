//! A pipe that never fills, whatever the rank is doing: a small process moves all that comes through it into memory.
//!
//! A file in memory would need no process. But a child that opens `/dev/stderr` would then truncate it.

use super::printing::ASIDE;
use libc::*;
use regrow_sys::masks::without_signals;
use regrow_sys::{Syscall, role};
use rustix::fs::MemfdFlags;
use rustix::io::{Errno, Result, fcntl_dupfd_cloexec};
use rustix::pipe::{PipeFlags, SpliceFlags, splice};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

const MOST_AT_ONCE: usize = 1 << 20;

pub struct Relay {
    pipe: OwnedFd,
    memory: OwnedFd,
    /// Where the rank's own output went when the child started.
    output: OwnedFd,
    /// Whether that stood for a pipe to `tee`.
    pub is_copied_to_logs: bool,
    process: Option<i64>,
    /// Whether a process still had the other end of the pipe when the child had ended.
    has_writers: bool,
}

impl Relay {
    /// Also returns the end that is written to.
    pub fn start(output: &OwnedFd, is_copied_to_logs: bool) -> Result<(Relay, OwnedFd)> {
        let (pipe, entrance) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC)?;
        let pipe = fcntl_dupfd_cloexec(pipe, ASIDE)?;
        let memory = fcntl_dupfd_cloexec(rustix::fs::memfd_create("output", MemfdFlags::CLOEXEC)?, ASIDE)?;
        let output = fcntl_dupfd_cloexec(output, ASIDE)?;
        let process = without_signals(|| start_splicing(&pipe, &memory));
        if process < 0 {
            return Err(Errno::from_raw_os_error(-process as i32));
        }
        Ok((
            Relay { pipe, memory, output, is_copied_to_logs, process: Some(process), has_writers: false },
            entrance,
        ))
    }

    pub fn output(&self) -> RawFd {
        self.output.as_raw_fd()
    }

    /// Call once the child has ended. Says how many bytes have come.
    pub fn finish(&mut self) -> usize {
        self.stop();
        let size = |memory| rustix::fs::fstat(memory).map_or(0, |status| status.st_size as u64);
        // One call takes all that is there. A process in the background might keep a loop going for ever.
        let mut end = size(&self.memory);
        let mut take =
            || splice(&self.pipe, None, &self.memory, Some(&mut end), MOST_AT_ONCE, SpliceFlags::NONBLOCK);
        self.has_writers = take() != Ok(0) && take() != Ok(0);
        size(&self.memory) as usize
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> usize {
        rustix::io::pread(&self.memory, buffer, offset).unwrap_or(0)
    }

    /// Sends all that has come straight to the rank's output, with no receipt.
    pub fn print(&mut self) {
        let (len, mut done) = (self.finish(), 0);
        while let Ok(1..) | Err(Errno::INTR) = {
            let left = len - done as usize;
            splice(&self.memory, Some(&mut done), &self.output, None, left, SpliceFlags::empty())
        } {}
    }

    /// Sends whatever a process in the background still prints straight to the rank's output, and says whether there
    /// is such a process. Those bytes are not recorded, so a replay that should have had them is found to diverge.
    pub fn pass_on_the_rest(self) -> bool {
        if self.has_writers {
            role::expect_child();
            let fork = || raw(SYS_clone, [0; 4]);
            let parent = without_signals(|| {
                let parent = fork();
                if parent == 0 {
                    // As an orphan it is no part of the rank's checkpoints.
                    if fork() == 0 {
                        self.become_cat();
                    }
                    raw(SYS_exit_group, [0; 4]);
                }
                parent
            });
            (parent > 0).then(|| reap(parent));
        }
        self.has_writers
    }

    fn become_cat(&self) {
        raw(SYS_dup2, [self.pipe.as_raw_fd() as usize, 0, 0, 0]);
        raw(SYS_dup2, [self.output.as_raw_fd() as usize, 1, 0, 0]);
        raw(SYS_close_range, [2, u32::MAX as usize, 0, 0]);
        let arguments = [c"/bin/cat".as_ptr() as usize, 0];
        raw(SYS_execve, [arguments[0], arguments.as_ptr() as usize, 0, 0]);
    }

    fn stop(&mut self) {
        if let Some(process) = self.process.take() {
            raw(SYS_kill, [process as usize, SIGKILL as usize, 0, 0]);
            reap(process);
        }
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.stop();
    }
}

fn raw(number: i64, [a, b, c, d]: [usize; 4]) -> i64 {
    Syscall { number, args: [a, b, c, d, 0, 0] }.execute_for_regrow()
}

/// These processes send no signal when they end, which also hides them from the program's own calls to `wait`.
fn reap(process: i64) {
    while raw(SYS_wait4, [process as usize, 0, __WCLONE as u32 as usize, 0]) == -i64::from(EINTR) {}
}

/// The new process shares the rank's memory and descriptors, so starting it costs the same however large the rank is.
fn start_splicing(from: &OwnedFd, to: &OwnedFd) -> i64 {
    let process;
    // SAFETY: the new process never leaves this block, and uses only registers: neither the stack nor any other memory.
    unsafe {
        std::arch::asm!(
            "syscall",
            "test rax, rax",
            "jnz 3f",
            "mov edi, r12d",
            "2:",
            "mov eax, {splice}",
            "syscall",
            "test rax, rax",
            "jg 2b",
            "mov eax, {exit}",
            "syscall",
            "3:",
            splice = const SYS_splice,
            exit = const SYS_exit,
            inout("rax") SYS_clone => process,
            in("rdi") (CLONE_VM | CLONE_FILES) as usize,
            in("rsi") 0usize,
            // With these flags `clone` ignores the rest, which are the arguments of `splice`.
            in("rdx") to.as_raw_fd() as usize,
            in("r10") 0usize,
            in("r8") MOST_AT_ONCE,
            in("r9") 0usize,
            in("r12") from.as_raw_fd(),
            out("rcx") _,
            out("r11") _,
            options(nostack),
        );
    }
    process
}
