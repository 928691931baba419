//! The program's limits on descriptors and on the size of files bind the program, and not Regrow inside it.
//!
//! The kernel has the program's soft limits, except while Regrow is at work. They are then *lifted* to the hard ones,
//! and *imposed* again for each call that is made on the program's behalf. So that there is room for this, a hard limit
//! that the program lowers is lowered only in what it is told, and in what it may set.

use crate::masks::without_signals;
use crate::process::{raise, thread};
use crate::{Returned, Syscall, failure, raw};
use libc::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, capabilities};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

struct Limit {
    resource: Resource,
    /// The program's soft limit while the kernel has a higher one, and otherwise infinity.
    soft: AtomicU64,
    /// The program's soft limit when it was last seen. A child's limits and its memory are copied at different moments.
    latest: AtomicU64,
    /// The hard limit that the program has set.
    hard: AtomicU64,
}

static DESCRIPTORS: Limit = Limit::new(Resource::Nofile);
static FILE_SIZE: Limit = Limit::new(Resource::Fsize);
static BOTH: [&Limit; 2] = [&DESCRIPTORS, &FILE_SIZE];
/// The thread that has lifted them, or zero.
static LIFTER: AtomicUsize = AtomicUsize::new(0);

impl Limit {
    const fn new(resource: Resource) -> Limit {
        let [soft, latest, hard] = [const { AtomicU64::new(RLIM_INFINITY) }; 3];
        Limit { resource, soft, latest, hard }
    }

    fn in_kernel(&self) -> [u64; 2] {
        let Rlimit { current, maximum } = getrlimit(self.resource);
        [current, maximum].map(|limit| limit.unwrap_or(RLIM_INFINITY))
    }

    fn set_in_kernel(&self, soft: u64, hard: u64) -> rustix::io::Result<()> {
        setrlimit(self.resource, Rlimit { current: Some(soft), maximum: Some(hard) })
    }

    fn lift(&self) {
        let [soft, hard] = self.in_kernel();
        self.latest.store(soft.min(self.soft.load(SeqCst)), SeqCst);
        if soft < hard {
            self.soft.store(soft, SeqCst);
            let _ = self.set_in_kernel(hard, hard);
        }
    }

    /// Says whether it had been lifted.
    fn impose(&self) -> bool {
        let soft = self.soft.load(SeqCst);
        if soft != RLIM_INFINITY {
            // The rank may have been restored meanwhile, on a machine with another hard limit.
            let [_, hard] = self.in_kernel();
            let _ = self.set_in_kernel(soft.min(hard), hard);
            self.soft.store(RLIM_INFINITY, SeqCst);
        }
        soft != RLIM_INFINITY
    }
}

/// The limits are lifted until the outermost of these is dropped.
#[must_use]
pub struct Lifted {
    is_outermost: bool,
}

pub fn lift_limits() -> Lifted {
    let is_outermost = LIFTER.compare_exchange(0, thread(), SeqCst, SeqCst).is_ok();
    if is_outermost {
        BOTH.iter().for_each(|limit| limit.lift());
    }
    Lifted { is_outermost }
}

/// For work that opens nothing, and writes only the first bytes of a file. It seldom costs a system call.
#[inline]
pub fn lift_if_tight() -> Option<Lifted> {
    (FILE_SIZE.latest.load(SeqCst) < 4096).then(lift_limits)
}

impl Drop for Lifted {
    fn drop(&mut self) {
        if self.is_outermost && LIFTER.load(SeqCst) == thread() {
            BOTH.iter().for_each(|limit| _ = limit.impose());
            LIFTER.store(0, SeqCst);
        }
    }
}

/// In a new child. Another thread may have had the limits lifted as it was made, and is not there to impose them again.
pub fn impose_on_child(is_a_copy: bool) {
    if LIFTER.load(SeqCst) == thread() {
        return;
    }
    for limit in BOTH {
        let ([soft, hard], latest) = (limit.in_kernel(), limit.latest.load(SeqCst));
        if soft == hard && latest < hard {
            let _ = limit.set_in_kernel(latest, hard);
        }
    }
    if is_a_copy {
        BOTH.iter().for_each(|limit| limit.soft.store(RLIM_INFINITY, SeqCst));
        LIFTER.store(0, SeqCst);
    }
}

/// Makes the system call `number` under those of the program's limits that could make it fail.
pub fn imposed<T>(number: i64, make: impl FnOnce() -> T) -> T {
    let limits = match number {
        _ if LIFTER.load(SeqCst) != thread() => return make(),
        SYS_open | SYS_openat | SYS_creat | SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl => &BOTH[..1],
        SYS_pipe | SYS_pipe2 | SYS_socketpair => &BOTH[..1],
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_splice => &BOTH[1..],
        SYS_truncate | SYS_ftruncate | SYS_fallocate | SYS_sendfile | SYS_copy_file_range => &BOTH[1..],
        SYS_execve | SYS_execveat | SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => &BOTH[..],
        _ => return make(),
    };
    let were_lifted = [0, 1].map(|index| limits.get(index).filter(|limit| limit.impose()));
    // A child of `vfork` shares this memory, and may not come back from the call.
    LIFTER.store(0, SeqCst);
    let result = make();
    // Another thread may have lifted them meanwhile. If both went on, the program's limits could be lost for good.
    if LIFTER.compare_exchange(0, thread(), SeqCst, SeqCst).err().is_none_or(|lifter| lifter == thread()) {
        were_lifted.into_iter().flatten().for_each(|limit| limit.lift());
    }
    result
}

/// Makes a write of Regrow's own, though another thread may have lifted the limits, and impose them again at any moment.
/// It begins no later than `at`.
pub fn despite_size_limit<T>(at: u64, write: impl Fn() -> rustix::io::Result<T>) -> rustix::io::Result<T> {
    let refusal = 1u64 << (SIGXFSZ - 1);
    without_signals(|| {
        loop {
            let (_lifted, result) = (lift_limits(), write());
            if !matches!(result, Err(rustix::io::Errno::FBIG)) {
                return result;
            }
            raw(SYS_rt_sigtimedwait, [&raw const refusal as usize, 0, [0u64; 2].as_ptr() as usize, 8]);
            let is_hard = LIFTER.load(SeqCst) == thread() || FILE_SIZE.in_kernel()[1] <= at;
            if is_hard {
                return result;
            }
            rustix::thread::sched_yield();
        }
    })
}

/// Whether the kernel would refuse the program a file this long.
pub fn is_too_long(len: u64) -> bool {
    len > FILE_SIZE.in_kernel()[0].min(FILE_SIZE.soft.load(SeqCst))
}

/// For a call whose result was replayed: the kernel sends a signal when the limit refuses a file of `len` bytes.
pub fn repeat_signal(result: Returned, len: u64) {
    if result == failure(EFBIG) && is_too_long(len) {
        raise(SIGXFSZ);
    }
}

/// `prlimit64`, if it concerns one of these limits of the caller's. That knows itself as `own_id`.
pub fn answer(call: Syscall, own_id: impl FnOnce() -> i32) -> Option<Returned> {
    let limit = BOTH.iter().find(|limit| limit.resource as i32 == call.int(1))?;
    if ![0, own_id()].contains(&call.int(0)) {
        return None;
    }
    let ([soft, hard], lifted_from) = (limit.in_kernel(), limit.soft.load(SeqCst));
    let old = [soft.min(lifted_from), hard.min(limit.hard.load(SeqCst))];
    if let Some([new_soft, new_hard]) = call.input::<[u64; 2]>(2) {
        let may_raise =
            || capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_RESOURCE));
        if new_soft > new_hard {
            return Some(failure(EINVAL));
        } else if new_hard > old[1] && !may_raise() {
            return Some(failure(EPERM));
        }
        let (hard, is_lifted) = (hard.max(new_hard), lifted_from != RLIM_INFINITY);
        if let Err(errno) = limit.set_in_kernel(if is_lifted { hard } else { new_soft }, hard) {
            return Some(failure(errno.raw_os_error()));
        } else if is_lifted {
            limit.soft.store(new_soft, SeqCst);
        }
        limit.latest.store(new_soft, SeqCst);
        limit.hard.store(new_hard, SeqCst);
    }
    call.output(3, old);
    Some(0)
}
