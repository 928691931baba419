//! What each revived thread was in earlier processes: its first tid, and the processor time that it had used.
//!
//! Nothing here allocates, since threads are saved and revived while others are parked.

use crate::procfs;
use crate::sys::{self, syscall};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// In nanoseconds: by the thread's clock, and in the program and in the kernel as `getrusage` counts.
pub type Times = [u64; 3];

struct Entry {
    tid: AtomicI32,
    first_tid: AtomicI32,
    times: [AtomicU64; 3],
}

static TABLE: [Entry; 1 << 15] = [const {
    Entry { tid: AtomicI32::new(0), first_tid: AtomicI32::new(0), times: [const { AtomicU64::new(0) }; 3] }
}; 1 << 15];
static LEN: AtomicUsize = AtomicUsize::new(0);

fn entries() -> impl Iterator<Item = &'static Entry> {
    TABLE.iter().take(LEN.load(SeqCst))
}

/// A thread takes this from its capture to its revival.
pub(crate) struct Past {
    pub first_tid: i32,
    times: Times,
}

impl Past {
    pub fn save() -> Past {
        let (mut clock, mut usage) = ([0u64; 2], [0u64; 18]);
        // SAFETY: these have the sizes of a `timespec` and an `rusage`.
        unsafe {
            let _ = syscall!(SYS_clock_gettime, libc::CLOCK_THREAD_CPUTIME_ID, clock.as_mut_ptr());
            let _ = syscall!(SYS_getrusage, libc::RUSAGE_THREAD, usage.as_mut_ptr());
        }
        let used = [(clock[0], clock[1]), (usage[0], usage[1] * 1000), (usage[2], usage[3] * 1000)];
        let earlier = earlier_times(sys::tid());
        let times = std::array::from_fn(|at| earlier[at] + used[at].0 * 1_000_000_000 + used[at].1);
        Past { first_tid: first_tid(sys::tid()), times }
    }

    pub fn revive(&self) {
        if let Some(entry) = TABLE.get(LEN.fetch_add(1, SeqCst)) {
            entry.tid.store(sys::tid(), SeqCst);
            entry.first_tid.store(self.first_tid, SeqCst);
            entry.times.iter().zip(self.times).for_each(|(kept, time)| kept.store(time, SeqCst));
        }
    }
}

/// Call before a restore revives the first thread.
pub(crate) fn forget_all() {
    LEN.store(0, SeqCst);
}

/// Whether this process has been restored.
pub fn are_any() -> bool {
    LEN.load(SeqCst) != 0
}

/// What the thread with this present tid had used before this process began.
pub fn earlier_times(tid: i32) -> Times {
    let entry = entries().find(|it| it.tid.load(SeqCst) == tid);
    entry.map_or_else(Times::default, |it| it.times.each_ref().map(|time| time.load(SeqCst)))
}

/// The id that the thread with this present tid has had all its life.
pub fn first_tid(tid: i32) -> i32 {
    permute(tid, || entries().map(|it| (it.tid.load(SeqCst), it.first_tid.load(SeqCst))))
}

/// The inverse of [`first_tid`].
pub fn real_tid(first: i32) -> i32 {
    permute(first, || entries().map(|it| (it.first_tid.load(SeqCst), it.tid.load(SeqCst))))
}

/// The present tids of the threads that the restore has revived.
pub fn tids() -> impl Iterator<Item = i32> {
    entries().map(|it| it.tid.load(SeqCst))
}

/// Uses up ids until the kernel is not about to give out any of the `reserved`. Signals must be blocked.
///
/// The C library passes real ids to the kernel, and the program first ones. No number may be both.
pub fn skip_ids<I: Iterator<Item = i32>>(reserved: impl Fn() -> I) {
    /// Others may take so many before the caller takes one.
    const MARGIN: i32 = 256;
    let mut text = [0; 16];
    let len =
        procfs::open(c"/proc/sys/kernel/ns_last_pid").and_then(|file| rustix::io::read(file, &mut text[..]));
    let mut last = len.and_then(|len| procfs::decimal(text[..len].trim_ascii())).ok().map(|it| it as i32);
    while let Some(id) = last.filter(|&last| reserved().any(|id| (last + 1..=last + MARGIN).contains(&id))) {
        // The kernel may have begun again from its lowest.
        last = use_up_id().filter(|&next| next > id);
    }
}

/// Starts a process that ends at once, and sends no signal as it does.
fn use_up_id() -> Option<i32> {
    let child: i64;
    // SAFETY: this thread is suspended until the child has exited, which touches no memory.
    unsafe {
        std::arch::asm!(
            "syscall", "test rax, rax", "jnz 2f", "mov eax, {exit}", "syscall", "2:",
            exit = const libc::SYS_exit,
            inlateout("rax") libc::SYS_clone => child,
            in("rdi") i64::from(libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES), in("rsi") 0,
            lateout("rcx") _, lateout("r11") _,
        );
        (child > 0 && syscall!(SYS_wait4, child, 0, libc::__WALL, 0).is_ok()).then_some(child as i32)
    }
}

/// Completes `pairs` to a permutation. So a new thread whose tid is an older one's first gets one that nobody shows.
fn permute<I: Iterator<Item = (i32, i32)>>(id: i32, pairs: impl Fn() -> I) -> i32 {
    let before = |&id: &i32| pairs().find(|pair| pair.1 == id).map(|pair| pair.0);
    let paired = pairs().find(|pair| pair.0 == id).map(|pair| pair.1);
    paired.or_else(|| std::iter::successors(Some(id), before).last()).unwrap_or(id)
}

#[cfg(test)]
mod tests {
    use super::permute;

    #[test]
    fn no_two_threads_show_one_id_though_the_kernel_uses_first_ids_again() {
        let pairs = [(20, 21), (21, 22), (30, 40), (7, 7), (8, 9), (9, 8)];
        for tid in 0..50 {
            let shown = permute(tid, || pairs.into_iter());
            assert_eq!(permute(shown, || pairs.into_iter().map(|(real, first)| (first, real))), tid);
        }
        assert_eq!([20, 21, 22, 40, 41].map(|tid| permute(tid, || pairs.into_iter())), [21, 22, 20, 30, 41]);
    }
}
