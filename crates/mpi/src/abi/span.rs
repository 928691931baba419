//! Whether the span in a descriptor of gfortran's is to be believed.
//!
//! A span is the unit of the strides. It is an element's length, except in a pointer to one component of an array of records.
//! But gfortran never sets it in an array that an assignment such as `a = pack(...)` has allocated, so it is then whatever lay
//! on the stack. Nothing in the descriptor tells the two apart. The memory that it describes mostly does. Where
//! `mpifort` can tell, it has had the span set already.

use crate::constants::ERR_BUFFER;
use crate::error::end_job;

const PAGE: usize = 4096;
/// The C library keeps a block's size in the word before it, with flags in the low bits.
const FLAGS: usize = 7;
const HAS_OWN_MAPPING: usize = 2;
const BLOCK_ALIGNMENT: usize = 16;
const SMALLEST_BLOCK: usize = 32;

/// `dimensions` has each one's stride and bounds.
///
/// # Safety
/// `base` is the address of an array's first element.
pub unsafe fn true_span(
    base: *mut u8,
    element_len: isize,
    stated: isize,
    dimensions: &[[isize; 3]],
) -> isize {
    if stated <= element_len {
        return element_len;
    }
    let (mut count, mut last, mut is_dense) = (1, 0, true);
    for &[stride, lower, upper] in dimensions {
        is_dense &= stride == count;
        last += stride * (upper - lower);
        count *= (upper - lower + 1).max(0);
    }
    let distance = last.checked_mul(stated).filter(|&it| count > 1 && is_mapped(base.wrapping_offset(it)));
    let Some(distance) = distance else { return element_len };
    // SAFETY: the caller's promise.
    match is_dense.then(|| unsafe { block_made_for(base, (count * element_len) as usize) }).flatten() {
        None => stated,
        Some(room) if (distance + element_len) as usize > room => element_len,
        Some(_) => end_job(
            ERR_BUFFER,
            "The program passed mpi_f08 an array whose descriptor gfortran may have left incomplete. If an assignment \
             allocates it, allocate it first. If it is a pointer to a component, pass a copy.",
        ),
    }
}

/// The room in the block at `base`, if `malloc` has made one there for `len` bytes.
///
/// # Safety
/// `base` is the address of an array's first element.
unsafe fn block_made_for(base: *mut u8, len: usize) -> Option<usize> {
    let header = base.cast::<usize>().wrapping_sub(1);
    if !base.addr().is_multiple_of(BLOCK_ALIGNMENT) || !is_mapped(header.cast()) {
        return None;
    }
    // SAFETY: it is aligned and mapped.
    let word = unsafe { header.read_volatile() };
    let (overhead, rounding) = if word & HAS_OWN_MAPPING != 0 && base.addr() % PAGE == 16 {
        (16, PAGE)
    } else {
        (8, SMALLEST_BLOCK)
    };
    let room = (word & !FLAGS).checked_sub(overhead)?;
    (len..len + rounding + overhead).contains(&room).then_some(room)
}

fn is_mapped(address: *mut u8) -> bool {
    // SAFETY: this writes one byte, for the one page.
    unsafe { libc::mincore(address.map_addr(|it| it / PAGE * PAGE).cast(), 1, &mut 0) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an array of doubles that begins at `at` in a new block of `len` bytes.
    fn span_of(len: isize, at: usize, stated: isize, dimension: [isize; 3]) -> isize {
        // SAFETY: the array begins within the block, which is freed last.
        unsafe {
            let block = libc::calloc(len as usize, 1);
            let span = true_span(block.cast::<u8>().add(at), 8, stated, &[dimension]);
            libc::free(block);
            span
        }
    }

    #[test]
    fn an_allocated_array_has_whole_elements_whatever_its_span_says() {
        for count in [6, 7, 1000, 5_000_000] {
            for stated in [isize::MIN, 0, 1, 16, 64, 4096, 0x7fff_0000_0000, isize::MAX] {
                assert_eq!(span_of(8 * count, 0, stated, [1, 1, count]), 8, "{count} {stated}");
            }
        }
    }

    #[test]
    fn a_section_whose_span_leads_out_of_memory_has_whole_elements() {
        assert_eq!(span_of(72, 8, 1 << 50, [2, 1, 4]), 8);
    }

    /// A known issue. From version 13 gfortran passes the unset span on to sections.
    #[test]
    #[should_panic(expected = "the unset span was believed")]
    fn known_issue_a_section_of_an_allocated_array_has_whole_elements_whatever_its_span_says() {
        assert_eq!(span_of(8000, 8, 16, [2, 1, 4]), 8, "the unset span was believed");
    }

    #[test]
    fn a_pointer_to_any_component_keeps_its_span() {
        for count in [2, 3, 1000, 1_000_000] {
            for at in [0, 8, 16, 24] {
                assert_eq!(span_of(32 * count, at, 32, [1, 1, count]), 32, "{count} {at}");
            }
        }
    }
}
