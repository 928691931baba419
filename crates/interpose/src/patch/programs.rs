//! Diverts single instructions of the program, and of each library as it is loaded: [`counters`] and [`sums`].

use super::{counters, sums};
use libc::{Elf64_Ehdr, Elf64_Phdr, MAP_FIXED, PROT_READ, PT_LOAD};
use regrow_sys::loaded::{Library, find_object};
use regrow_sys::{Returned, Syscall};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_DIVERTING: AtomicBool = AtomicBool::new(false);
static DIVERTS_COUNTERS: AtomicBool = AtomicBool::new(true);

thread_local! {
    /// The descriptor of the file that the loader is mapping, and where it has put that file's start.
    static LOADING: Cell<Option<(i32, usize)>> = const { Cell::new(None) };
}

/// For a process that may become the rank. It must have one thread.
pub fn divert_instructions() {
    let own = divert_instructions as *const () as usize;
    find_object::<()>(|path, base, segments| {
        let library = Library::of(base, segments)?;
        (!library.text.contains(&own) && !crate::gate::is_systems(library.text.start)).then_some(())?;
        // The C library reads the counter only as it spins on a mutex.
        (!path.ends_with(b"/libc.so.6")).then_some(())?;
        // The program itself comes first, and has no path.
        if divert(&library, segments).is_none() && path.is_empty() {
            DIVERTS_COUNTERS.store(false, Relaxed);
        }
        None
    });
    IS_DIVERTING.store(true, Relaxed);
}

/// Follows a call of the dynamic loader's, and makes it if it maps memory. The loader closes a library once it has mapped all of
/// it, and before any of its code runs.
pub fn follow_loader(call: Syscall) -> Option<Returned> {
    IS_DIVERTING.load(Relaxed).then_some(())?;
    match call.number {
        libc::SYS_mmap => {
            let (address, fd) = (call.execute_for_regrow(), call.int(4));
            if address < 0 {
                LOADING.set(None);
            } else if fd >= 0 && call.args[5] == 0 && call.int(2) & PROT_READ != 0 {
                // A later segment may begin in the file's first page too.
                let is_later = call.int(3) & MAP_FIXED != 0 && LOADING.get().is_some();
                LOADING.set(if is_later { LOADING.get() } else { Some((fd, address as usize)) });
            }
            return Some(address);
        }
        libc::SYS_close => divert_loaded(LOADING.take().filter(|it| it.0 == call.int(0))?.1),
        _ => {}
    }
    None
}

fn divert_loaded(start: usize) {
    const PAGE: usize = 4096;
    // SAFETY: the file's first page is mapped there, and nothing beyond it is read.
    let segments = unsafe {
        let header = &*(start as *const Elf64_Ehdr);
        let (offset, count) = (header.e_phoff as usize, usize::from(header.e_phnum));
        if !header.e_ident.starts_with(b"\x7fELF")
            || offset > PAGE.saturating_sub(count * size_of::<Elf64_Phdr>())
        {
            return;
        }
        std::slice::from_raw_parts((start + offset) as *const Elf64_Phdr, count)
    };
    let first = segments.iter().find(|it| it.p_type == PT_LOAD).filter(|it| it.p_offset == 0);
    if let Some(library) = first.and_then(|it| Library::of(start.wrapping_sub(it.p_vaddr as usize), segments))
    {
        divert(&library, segments);
    }
}

/// `None` if it reads the counter, and has been left alone.
fn divert(library: &Library, segments: &[Elf64_Phdr]) -> Option<()> {
    sums::divert(library, segments);
    if DIVERTS_COUNTERS.load(Relaxed) { counters::divert(library, segments) } else { Some(()) }
}
