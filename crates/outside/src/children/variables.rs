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
    pause.as_ref().inspect(|pause| pause.limit(None));
    let lifted = crate::lift_limits();
    let stores =
        Stores { in_frames: frames.changes(), are_elsewhere: before.is_none() || digest(&areas) != before };
    drop((lifted, pause));
    swap_mask(mask);
    Some(stores)
}

fn swap_mask(mut mask: u64) -> u64 {
    let args = [libc::SIG_SETMASK as usize, &raw mut mask as usize, &raw mut mask as usize, 8, 0, 0];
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

/// What any call by this thread may change: the variables of the C library, the loader and Regrow, and the tables that the
/// loader fills at a function's first call. It takes the loader's lock.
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
            let is_ours = loaded().any(|it| range(it).contains(&(digest as *const () as usize)));
            if is_ours
                || base == _r_debug[LOADERS_BASE]
                || CStr::from_ptr((*info).dlpi_name).to_bytes().ends_with(b"/libc.so.6")
            {
                places.extend(loaded().map(range));
                let (start, of_thread) =
                    ((*info).dlpi_tls_data as usize, segments.iter().find(|it| it.p_type == libc::PT_TLS));
                places.extend(of_thread.filter(|_| start != 0).map(|it| start..start + it.p_memsz as usize));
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
    }

    let mut places = Vec::new();
    // SAFETY: `visit` matches its argument.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut places).cast()) };
    places.push(threads::thread()..threads::thread() + THREAD_BLOCK);
    places
}
