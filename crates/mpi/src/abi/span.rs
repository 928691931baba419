//! Whether the span in a descriptor of gfortran's is to be believed.
//!
//! A span is the unit of the strides. It is an element's length, except in a pointer to one component of an array of records.
//! But gfortran never sets it in an array that an assignment such as `a = pack(...)` has allocated, so it is then whatever lay
//! on the stack. Nothing in the descriptor tells the two apart. Where `mpifort` can tell, it has had the span set already.
//!
//! **A span is overruled only by proof that no array of records can be there.** One that only looks unset is refused.

use rustix::fs::{Mode, OFlags};
use rustix::mm::{MsyncFlags, msync};
use std::sync::LazyLock;

const PAGE: usize = 4096;
/// The C library keeps a block's size in the word before it, with flags in the low bits.
const FLAGS: usize = 7;
const FOLLOWS_USED: usize = 1;
const HAS_OWN_MAPPING: usize = 2;
const BLOCK_ALIGNMENT: usize = 16;
const SMALLEST_BLOCK: usize = 32;
/// So many blocks beyond an array must follow each other, before its own data is ruled out as their sizes.
const PROOF: usize = 8;

/// `dimensions` has each one's stride and bounds. `None` if it may be either.
pub fn true_span(
    base: *mut u8,
    element_len: isize,
    stated: isize,
    dimensions: &[[isize; 3]],
) -> Option<isize> {
    if stated <= element_len {
        return Some(element_len);
    }
    let (mut count, mut last, mut is_dense) = (1, 0, true);
    for &[stride, lower, upper] in dimensions {
        is_dense &= stride == count;
        last += stride * (upper - lower);
        count *= (upper - lower + 1).max(0);
    }
    let Some(reach) =
        last.checked_mul(stated).filter(|&it| count > 1 && is_mapped(base.wrapping_offset(it), 1))
    else {
        return Some(element_len);
    };
    let [whole, of_records] = [element_len, stated].map(|span| count.saturating_mul(span) as usize);
    let room = is_dense.then(|| block_made_for(base, whole, of_records)).flatten();
    let may_be_allocated = room.is_some() || is_dense && has_other_malloc();
    if !may_be_allocated || super::compilers::are_all_12() {
        return Some(stated);
    }
    let overflows_block = room.is_some_and(|room| of_records > room) && begins_block_of_heap(base);
    (overflows_block || !is_mapped(base, reach as usize)).then_some(element_len)
}

/// Any address may begin one of its blocks.
fn has_other_malloc() -> bool {
    static IS_OTHER: LazyLock<bool> = LazyLock::new(|| {
        // SAFETY: all zeroes is a valid answer, and `dladdr` only fills that in.
        let object_of = |function: *const ()| unsafe {
            let mut found = std::mem::zeroed::<libc::Dl_info>();
            libc::dladdr(function.cast(), &mut found);
            found.dli_fbase
        };
        object_of(libc::malloc as *const ()) != object_of(libc::gnu_get_libc_version as *const ())
    });
    *IS_OTHER
}

/// Whether the sizes lead there from the first block of the main heap, so that none of them is the program's data.
fn begins_block_of_heap(base: *mut u8) -> bool {
    static START: LazyLock<Option<usize>> = LazyLock::new(start_of_heap);
    // SAFETY: this only asks.
    let end = unsafe { libc::sbrk(0) }.addr();
    let Some(start) = START.filter(|&start| (start..end).contains(&base.addr())) else { return false };
    let mut at = (start + 16).next_multiple_of(BLOCK_ALIGNMENT);
    while at < base.addr() {
        // SAFETY: the heap is mapped from its start up to an array that is in use.
        let size = unsafe { base.with_addr(at - 8).cast::<usize>().read_volatile() } & !FLAGS;
        if size < SMALLEST_BLOCK {
            return false;
        }
        at = at.saturating_add(size);
    }
    at == base.addr()
}

/// Field 47 of proc(5). The second is a name, which may contain anything.
fn start_of_heap() -> Option<usize> {
    let (file, mut text) =
        (rustix::fs::open(c"/proc/thread-self/stat", OFlags::CLOEXEC, Mode::empty()).ok()?, [0; 2048]);
    let len = rustix::io::read(file, &mut text).ok()?;
    let after_name = str::from_utf8(text[..len].rsplit(|&byte| byte == b')').next()?).ok()?;
    after_name.split_whitespace().nth(47 - 3)?.parse().ok().filter(|&start| start != 0)
}

/// The room in the block at `base`, if it looks as if `malloc` had made one there for `len` bytes.
///
/// The word before a component is the program's, and may be any number. So may the next `doubtful` bytes. But a true size
/// also leads from block to block beyond those, or to the end of the heap.
fn block_made_for(base: *mut u8, len: usize, doubtful: usize) -> Option<usize> {
    let header = |at: usize| {
        let word = word_at(base.wrapping_add(at).cast::<usize>().wrapping_sub(1))?;
        let size = word & !FLAGS;
        (size >= SMALLEST_BLOCK && size.is_multiple_of(BLOCK_ALIGNMENT)).then_some((size, word & FLAGS))
    };
    let (size, flags) = base.addr().is_multiple_of(BLOCK_ALIGNMENT).then(|| header(0))??;
    let needed = (len + 8).next_multiple_of(BLOCK_ALIGNMENT).max(SMALLEST_BLOCK);
    if flags & HAS_OWN_MAPPING != 0 {
        let is_true = flags == HAS_OWN_MAPPING
            && base.addr() % PAGE == 16
            && size == (needed + 8).next_multiple_of(PAGE);
        return is_true.then_some(size - 16);
    }
    ((needed..needed + SMALLEST_BLOCK).contains(&size) && header(size)?.1 & FOLLOWS_USED != 0)
        .then_some(())?;
    let (mut at, mut beyond) = (size, 0);
    while beyond < PROOF {
        at = at.checked_add(header(at).filter(|it| it.1 & HAS_OWN_MAPPING == 0)?.0)?;
        beyond += usize::from(at > doubtful);
        let end = base.wrapping_add(at - 16);
        if end.addr().is_multiple_of(PAGE) && is_mapped(end.wrapping_sub(1), 1) && header(at).is_none() {
            break;
        }
    }
    Some(size - 8)
}

fn word_at(address: *const usize) -> Option<usize> {
    // SAFETY: the kernel reads the word, and then refuses the first argument. It is read here only if it could be there.
    unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, -1, address, 0usize, 8usize);
        (!address.is_null() && *libc::__errno_location() == libc::EINVAL).then(|| address.read_volatile())
    }
}

fn is_mapped(start: *mut u8, len: usize) -> bool {
    let before = start.addr() % PAGE;
    // SAFETY: with this flag the kernel only looks for holes.
    unsafe { msync(start.wrapping_sub(before).cast(), before + len, MsyncFlags::ASYNC).is_ok() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an array of doubles that begins at `at` in a new block of `len` bytes.
    fn span_of(len: isize, at: usize, stated: isize, dimension: [isize; 3]) -> Option<isize> {
        // SAFETY: the array begins within the block, which is freed last.
        unsafe {
            let block = libc::calloc(len as usize, 1);
            let span = true_span(block.cast::<u8>().add(at), 8, stated, &[dimension]);
            libc::free(block);
            span
        }
    }

    /// A test's thread has a heap of its own, of which nothing can be proved. `fortran_arguments` has arrays of the main one.
    #[test]
    fn an_allocated_array_has_whole_elements_or_is_refused_if_its_span_leads_to_memory() {
        for count in [6, 7, 1000, 5_000_000] {
            for stated in [isize::MIN, 0, 1, 16, 64, 4096, 0x7fff_0000_0000, isize::MAX] {
                let span = span_of(8 * count, 0, stated, [1, 1, count]);
                assert!(
                    span == Some(8) || span.is_none() && (16..=4096).contains(&stated),
                    "{count} {stated}"
                );
            }
        }
    }

    #[test]
    fn a_section_whose_span_leads_out_of_memory_has_whole_elements() {
        assert_eq!(span_of(72, 8, 1 << 50, [2, 1, 4]), Some(8));
    }

    /// From version 13 gfortran passes the unset span on to sections. A pointer to a component can have the same descriptor.
    #[test]
    fn a_section_keeps_a_span_that_leads_to_memory() {
        assert_eq!(span_of(8000, 8, 16, [2, 1, 4]), Some(16));
    }

    /// The span that is found for a pointer to the third component of `count` cells. `beyond` is the memory after them.
    fn span_of_salt(count: isize, second: impl Fn(isize) -> isize, beyond: [isize; 4]) -> Option<isize> {
        #[repr(align(4096))]
        struct Pages([[isize; 4]; 256]);
        let cell = |at| if at < count { [1, second(at), 35, 9] } else { beyond };
        let mut memory = Pages(std::array::from_fn(|at| cell(at as isize)));
        true_span(memory.0.as_mut_ptr().cast::<u8>().wrapping_add(16), 8, 32, &[[1, 1, count]])
    }

    #[test]
    fn a_pointer_is_refused_if_the_component_before_it_leads_to_blocks() {
        assert_eq!(span_of_salt(10, |_| 97, [0, 65, 0, 0]), None);
    }

    #[test]
    fn a_pointer_keeps_its_span_whatever_the_component_before_it_holds_if_no_block_follows() {
        for (count, step) in [(2, 0), (3, 1), (10, 0), (10, 1), (10, 16), (11, 0), (40, 0)] {
            for first in 0..2000 {
                let span = span_of_salt(count, |at| first + step * at, [0; 4]);
                assert_eq!(span, Some(32), "{count} cells from {first}");
            }
        }
    }

    #[test]
    fn a_pointer_to_any_component_keeps_its_span() {
        for count in [2, 3, 1000, 1_000_000] {
            for at in [0, 8, 16, 24] {
                assert_eq!(span_of(32 * count, at, 32, [1, 1, count]), Some(32), "{count} {at}");
            }
        }
    }
}
