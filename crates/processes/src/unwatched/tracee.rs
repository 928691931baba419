//! The registers, memory and descriptors of a thread that has stopped for its tracer.

use libc::*;
use regrow_sys::paths::show;
use regrow_sys::{Returned, Syscall, borrow, procfs, raw};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use std::os::fd::{IntoRawFd, RawFd};

pub const PAGE: usize = 4096;

#[derive(Clone, Copy)]
pub struct Tracee(pub i32);

/// One of the tracer's descriptors. To close it through the C library would end the claims of a run of writes.
pub struct Descriptor(pub RawFd);

impl Drop for Descriptor {
    fn drop(&mut self) {
        raw(SYS_close, [self.0 as usize, 0, 0, 0]);
    }
}

impl Tracee {
    pub fn request(self, request: c_uint, address: usize, data: usize) -> Returned {
        raw(SYS_ptrace, [request as usize, self.0 as usize, address, data])
    }

    /// The id that goes with the event for which it has stopped.
    pub fn event(self) -> i32 {
        let mut id = 0usize;
        self.request(PTRACE_GETEVENTMSG, 0, &raw mut id as usize);
        id as i32
    }

    /// `None` unless it is about to make a call. One of another architecture has a number that no call has.
    pub fn entered_call(self) -> Option<Syscall> {
        const X86_64: u32 = 0xc000_003e;
        // SAFETY: zeroes are a valid value, and every member of the union is plain numbers.
        unsafe {
            let mut info: ptrace_syscall_info = std::mem::zeroed();
            self.request(PTRACE_GET_SYSCALL_INFO, size_of_val(&info), &raw mut info as usize);
            let number = if info.arch == X86_64 { info.u.entry.nr as i64 } else { i64::MAX };
            (info.op == PTRACE_SYSCALL_INFO_ENTRY)
                .then(|| Syscall { number, args: info.u.entry.args.map(|it| it as usize) })
        }
    }

    fn set_register(self, register: c_int, value: usize) {
        self.request(PTRACE_POKEUSER, register as usize * size_of::<usize>(), value);
    }

    /// The kernel skips a call whose number is negative.
    pub fn set_number(self, number: i64) {
        self.set_register(ORIG_RAX, number as usize);
    }

    pub fn set_result(self, result: Returned) {
        self.set_register(RAX, result as usize);
    }

    pub fn set_argument(self, argument: usize, value: usize) {
        self.set_register([RDI, RSI, RDX, R10, R8, R9][argument], value);
    }

    fn transfer(self, number: i64, own: usize, its: usize, len: usize) -> Option<()> {
        let (own, its) = ([own, len], [its, len]);
        let args = [self.0 as usize, &raw const own as usize, 1, &raw const its as usize, 1, 0];
        (Syscall { number, args }.execute_for_regrow() == len as i64).then_some(())
    }

    pub fn read(self, address: usize, len: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_into(address, &mut bytes).map(|()| bytes)
    }

    pub fn read_into(self, address: usize, bytes: &mut [u8]) -> Option<()> {
        self.transfer(SYS_process_vm_readv, bytes.as_mut_ptr() as usize, address, bytes.len())
    }

    pub fn write(self, address: usize, bytes: &[u8]) -> Option<()> {
        self.transfer(SYS_process_vm_writev, bytes.as_ptr() as usize, address, bytes.len())
    }

    pub fn words(self, address: usize, count: usize) -> Option<Vec<usize>> {
        Some(
            self.read(address, count * size_of::<usize>())?
                .as_chunks()
                .0
                .iter()
                .map(|&it| usize::from_ne_bytes(it))
                .collect(),
        )
    }

    /// Call as it comes out of `exec`. It then reads every clock by a system call.
    pub fn hide_vdso(self) -> Option<()> {
        const WORD: usize = size_of::<usize>();
        let (mut at, word) = (0usize, |at| self.words(at, 1)?.pop());
        self.request(PTRACE_PEEKUSER, RSP as usize * WORD, &raw mut at as usize);
        // The count of arguments, and then those and the environment, each with a null pointer after it.
        at += (word(at)? + 2) * WORD;
        while word(at)? != 0 {
            at += WORD;
        }
        for at in (at + WORD..).step_by(2 * WORD) {
            match word(at)? as c_ulong {
                AT_NULL => break,
                AT_SYSINFO_EHDR => return self.write(at, &AT_IGNORE.to_ne_bytes()),
                _ => {}
            }
        }
        Some(())
    }

    /// With its zero. The next page may not be there.
    pub fn string(self, address: usize) -> Option<Vec<u8>> {
        let mut string = Vec::new();
        loop {
            let at = address + string.len();
            let piece = self.read(at, PAGE - at % PAGE)?;
            let end = piece.iter().position(|&byte| byte == 0);
            string.extend_from_slice(&piece[..end.map_or(piece.len(), |end| end + 1)]);
            if end.is_some() {
                return Some(string);
            }
        }
    }

    /// A number in its `status`.
    pub fn status(self, name: &str, radix: u32) -> Option<u32> {
        let status = procfs::read(self.0 as u32, "status");
        u32::from_str_radix(show(&status).lines().find_map(|it| it.strip_prefix(name))?.trim(), radix).ok()
    }

    /// It shares the offset and the flags.
    pub fn descriptor(self, fd: RawFd) -> Option<Descriptor> {
        let process =
            pidfd_open(Pid::from_raw(self.status("Tgid:", 10)? as i32)?, PidfdFlags::empty()).ok()?;
        let process = Descriptor(process.into_raw_fd());
        Some(Descriptor(pidfd_getfd(borrow(process.0), fd, PidfdGetfdFlags::empty()).ok()?.into_raw_fd()))
    }
}
