//! Notices a store by a child of `vfork` in the rank's memory. Replay has no such child, and would lack it.
//!
//! The rank takes a digest of its memory before the child and after it. Meanwhile its signals are blocked and its other
//! threads are parked, so that any change is the child's.

use super::inherited::Frames;
use super::memory::{self, Area};
use crate::syscall::Syscall;
use crate::threads;
use regrow_snapshot::Pause;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::time::Duration;

/// A child that takes longer may be waiting for a parked thread. Those then go on, and their stores are taken for its own.
const PATIENCE: Duration = Duration::from_secs(5);
/// What the child may use of a stack whose end is not known, such as a coroutine's.
const CHILDS_STACK: usize = 128 << 10;
/// The length of the C library's `FILE`.
const STREAM: usize = 216;
/// The C library's block for a thread, in which the kernel writes too.
const THREAD_BLOCK: usize = 2560;

/// Only the thread that is starting a child uses it, and that child.
static WATCH: AtomicPtr<Watch> = AtomicPtr::new(null_mut());

struct Watch {
    areas: Vec<Area>,
    digest: Option<u32>,
    frames: Frames,
    pause: Option<Pause>,
    /// The program's signal mask.
    mask: u64,
}

pub struct Stores {
    /// Those to the caller's innermost frames, which replay repeats.
    pub in_frames: Vec<(usize, u8)>,
    pub are_elsewhere: bool,
    /// Nearly every child changes this, as it searches the path. Replay repeats that too.
    pub errno: c_int,
}

/// Call last before the child is made. `unwatched` is from [`unwatched`], and `stack` is the program's stack pointer.
pub fn watch(mut unwatched: Vec<Range<usize>>, stack: usize) {
    let mask = swap_mask(u64::MAX);
    let pause = (!is_alone()).then(|| Pause::begin(threads::holding_heap));
    let (frames, all) = (Frames::above(stack), memory::areas());
    let is_own_stack = |area: &&Area| {
        area.range.contains(&stack) && (area.is_main_stack || area.range.contains(&threads::thread()))
    };
    let bottom =
        all.iter().flatten().find(is_own_stack).map_or(stack - CHILDS_STACK, |area| area.range.start);
    unwatched.push(bottom..stack + frames.copy().1.len());
    unwatched.extend(pause.iter().flat_map(|pause| pause.restless.clone()));
    // A rank that can write to a file through a mapping is not restored anyway.
    let writable = all.iter().flatten().filter(|area| area.is_writable && !area.is_shared_file);
    let areas = memory::without(writable.cloned().collect(), unwatched);
    let digest = all.and_then(|_| digest(&areas));
    pause.as_ref().inspect(|pause| pause.limit(Some(PATIENCE)));
    WATCH.store(Box::into_raw(Box::new(Watch { areas, digest, frames, pause, mask })), SeqCst);
}

/// Call first in the child, which has inherited the blocked signals.
pub fn begin_child() {
    // SAFETY: the thread that frees it is waiting for this child.
    unsafe { WATCH.load(SeqCst).as_ref() }.map(|watch| swap_mask(watch.mask));
}

/// Call first in the rank, once the child has let go of its memory. `None` if that was not watched.
pub fn end_watch() -> Option<Stores> {
    let watch = std::ptr::NonNull::new(WATCH.swap(null_mut(), SeqCst))?;
    // SAFETY: it is the box that `watch` made, and the only pointer to it has just been taken.
    let Watch { areas, digest: before, frames, pause, mask } = *unsafe { Box::from_raw(watch.as_ptr()) };
    // SAFETY: that is this thread's.
    let errno = unsafe { *libc::__errno_location() };
    pause.as_ref().inspect(|pause| pause.limit(None));
    let lifted = crate::lift_limits();
    let are_elsewhere = before.is_none() || digest(&areas) != before;
    let stores = Stores { in_frames: frames.changes(), are_elsewhere, errno };
    drop((lifted, pause));
    swap_mask(mask);
    Some(stores)
}

/// Gives the program the `errno` that its child has left, if that was watched.
pub fn set_errno(errno: Option<c_int>) {
    // SAFETY: that is this thread's.
    errno.inspect(|&errno| unsafe { *libc::__errno_location() = errno });
}

/// Lets this thread be parked while `action` waits for another's child, and tells it whether the caller is the C library's
/// `posix_spawn`. Nothing else that starts a child has the signal for that blocked.
pub fn parkable<T>(action: impl FnOnce(bool) -> T) -> T {
    const PARKING: u64 = 1 << (regrow_snapshot::PARK_SIGNAL - 1);
    let is_librarys = change_mask(libc::SIG_UNBLOCK, PARKING) & PARKING != 0;
    let result = action(is_librarys);
    if is_librarys {
        change_mask(libc::SIG_BLOCK, PARKING);
    }
    result
}

fn swap_mask(mask: u64) -> u64 {
    change_mask(libc::SIG_SETMASK, mask)
}

fn change_mask(how: c_int, mut mask: u64) -> u64 {
    let args = [how as usize, &raw mut mask as usize, &raw mut mask as usize, 8, 0, 0];
    Syscall { number: libc::SYS_rt_sigprocmask, args }.execute();
    mask
}

/// Whether this `vfork` is an interpreter's own, and not that of a library which it has loaded.
pub fn is_interpreters(call: Syscall) -> bool {
    let object = |address: usize| {
        // SAFETY: zeroes are a valid value, and `dladdr` only fills it. The name lasts while the object is loaded.
        unsafe {
            let mut info: libc::Dl_info = std::mem::zeroed();
            (libc::dladdr(address as *const c_void, &mut info) != 0 && !info.dli_fname.is_null())
                .then(|| (info.dli_fbase, CStr::from_ptr(info.dli_fname).to_bytes()))
        }
    };
    // The C library keeps the address that it will return to where a first argument would be.
    crate::is_interpreter()
        && object(call.args[0]).is_some_and(|(base, path)| {
            let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
            let name = name.strip_prefix(b"lib").unwrap_or(name);
            // SAFETY: this only asks.
            let program = object(unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
            program.is_some_and(|program| program.0 == base)
                || name.starts_with(b"_posixsubprocess")
                || crate::INTERPRETERS.iter().any(|interpreter| name.starts_with(interpreter))
        })
}

pub fn is_alone() -> bool {
    rustix::fs::stat(c"/proc/self/task").is_ok_and(|tasks| tasks.st_nlink == 3)
}

fn digest(areas: &[Area]) -> Option<u32> {
    let mut hasher = crc32fast::Hasher::new();
    memory::read(areas, |address, bytes| {
        hasher.update(&address.to_ne_bytes());
        hasher.update(bytes);
        true
    })?;
    Some(hasher.finalize())
}

/// What any call by this thread may change: the variables of the loader and Regrow, the C library's for this thread, and the
/// tables that the loader fills at a function's first call. A child may also complain on `stderr`. It takes the loader's lock.
pub fn unwatched() -> Vec<Range<usize>> {
    const TABLE_SIZE: usize = 2;
    const TABLE: usize = 3;

    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, places: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it has loaded, and `places` is the one below. A dynamic section
        // is a list of tags and values that ends with a zero tag.
        unsafe {
            let (base, places) = ((*info).dlpi_addr as usize, &mut *places.cast::<Vec<Range<usize>>>());
            let segments = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
            let range =
                |it: &libc::Elf64_Phdr| base + it.p_vaddr as usize..base + (it.p_vaddr + it.p_memsz) as usize;
            let loaded = || segments.iter().filter(|it| it.p_type == libc::PT_LOAD);
            let is_ours = base == _r_debug[LOADERS_BASE]
                || loaded().any(|it| range(it).contains(&(digest as *const () as usize)));
            if is_ours || CStr::from_ptr((*info).dlpi_name).to_bytes().ends_with(b"/libc.so.6") {
                let (start, of_thread) =
                    ((*info).dlpi_tls_data as usize, segments.iter().find(|it| it.p_type == libc::PT_TLS));
                places.extend(of_thread.filter(|_| start != 0).map(|it| start..start + it.p_memsz as usize));
            }
            if is_ours {
                places.extend(loaded().map(range));
                return 0;
            }
            let dynamic = segments.iter().find(|it| it.p_type == libc::PT_DYNAMIC).map(|it| range(it).start);
            let value = |wanted| {
                let entries = (0..).map_while(|index| Some(*(dynamic? as *const [usize; 2]).add(index)));
                entries
                    .take_while(|&[tag, _]| tag != 0)
                    .find(|&[tag, _]| tag == wanted)
                    .map_or(0, |[_, value]| value)
            };
            // It has three words, and one for each relocation, of which each takes three.
            places.push(value(TABLE)..value(TABLE) + 24 + value(TABLE_SIZE) / 3);
        }
        0
    }
    const LOADERS_BASE: usize = 4;
    unsafe extern "C" {
        static _r_debug: [usize; 5];
        static _IO_2_1_stderr_: [u8; STREAM];
    }

    let mut places = Vec::new();
    // SAFETY: `visit` matches its argument.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut places).cast()) };
    places.push(threads::thread()..threads::thread() + THREAD_BLOCK);
    let stderr = (&raw const _IO_2_1_stderr_).addr();
    places.push(stderr..stderr + STREAM);
    places
}
