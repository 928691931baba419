//! The descriptors by which Fortran compilers pass `mpi_f08` an array of any rank.
//!
//! Every compiler calls the same symbols, so only a descriptor itself says whose it is. In words of eight bytes:
//!
//! ```text
//!            0      1             2                     3                     4      5      then for each dimension
//! gfortran | base | offset      | element len         | version, rank, type | span |        stride, lower, upper
//! flang    | base | element len | version, rank, type |                                     lower, count, distance
//! Intel    | base | element len | offset              | flags               | rank | .... | count, distance, lower
//! ```
//!
//! A version takes four bytes, and a rank and a type one each. No type is 0. A distance is in bytes, and a stride in spans.

use super::span::true_span;
use crate::constants::ERR_BUFFER;
use crate::error::end_job;

/// That of the Fortran standard.
const HIGHEST_RANK: u8 = 15;
/// Nothing is so long, and any word that holds a type is at least this.
const TOO_LONG: usize = 1 << 40;
/// Those of flang up to 19, and since.
const FLANG_VERSIONS: [u32; 2] = [20180515, 20240719];
const INTEL_HIGHEST_RANK: usize = 31;
const INTEL_IS_DEFINED: isize = 1;

#[derive(Clone, Copy)]
enum Layout {
    Gfortran { span: isize },
    Flang,
    Intel,
}

pub struct Array<'a> {
    pub base: *mut u8,
    pub element_len: usize,
    layout: Layout,
    dimensions: &'a [[isize; 3]],
}

impl Array<'_> {
    /// Ends the job if the descriptor is of an unknown kind. A program that ignored an error would go on with wrong data.
    ///
    /// # Safety
    /// `descriptor` is a Fortran compiler's, and outlives the result.
    pub unsafe fn described_by(descriptor: *mut u8) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self::recognize(descriptor.cast()) }.unwrap_or_else(|| {
            let why = "The program passed mpi_f08 an array by a descriptor that Regrow does not know. Compile it with \
                       gfortran, flang or Intel's compiler, or with `use mpi` in place of `use mpi_f08`.";
            end_job(ERR_BUFFER, why)
        })
    }

    /// # Safety
    /// As for [`Array::described_by`].
    unsafe fn recognize(words: *const isize) -> Option<Self> {
        // SAFETY: every descriptor has three words, and a later one is read only when the shorter layouts are ruled out.
        let word = |index| unsafe { words.add(index).read_unaligned() };
        // SAFETY: likewise.
        let base = unsafe { words.cast::<*mut u8>().read_unaligned() };
        // Of an array that is not allocated, nothing else need be set. Calls take one where they ignore the buffer.
        if base.is_null() {
            return Some(Self { base, element_len: 0, layout: Layout::Flang, dimensions: &[] });
        }
        let (mut layout, element_len, rank, first) = if let Some(rank) = rank_in(word(2), FLANG_VERSIONS) {
            (Layout::Flang, word(1), rank, 3)
        } else if let Some(rank) = rank_in(word(3), [0, 1]) {
            (Layout::Gfortran { span: word(4) }, word(2), rank, 5)
        } else if word(2).unsigned_abs() < TOO_LONG
            && word(3) & INTEL_IS_DEFINED != 0
            && word(4) as usize <= INTEL_HIGHEST_RANK
        {
            (Layout::Intel, word(1), word(4) as usize, 6)
        } else {
            return None;
        };
        let element_len = Some(element_len as usize).filter(|&len| len < TOO_LONG && words.is_aligned())?;
        // SAFETY: in each layout, three words for each dimension begin there.
        let dimensions = unsafe { std::slice::from_raw_parts(words.add(first).cast(), rank) };
        if let Layout::Gfortran { span } = &mut layout {
            *span = true_span(base, element_len as isize, *span, dimensions).unwrap_or_else(|| {
                let why = "The program passed mpi_f08 an array whose descriptor gfortran may have left incomplete. If an \
                           assignment allocates it, allocate it first. If it is a pointer to a component, pass a copy.";
                end_job(ERR_BUFFER, why)
            });
        }
        Some(Self { base, element_len, layout, dimensions })
    }

    /// Whether gfortran 12 or later has made this as a copy for one call. It counts every variable's elements from 1, unless
    /// its size is assumed, and a copy's from 0. Earlier versions pass a variable's own bounds.
    pub fn is_gfortrans_temporary(&self) -> bool {
        matches!(self.layout, Layout::Gfortran { .. })
            && !self.dimensions.is_empty()
            && self.dimensions.iter().all(|&[_, lower, upper]| lower == 0 && upper >= 0)
    }

    /// Each dimension's number of elements and their distance in bytes, the fastest first.
    pub fn dimensions(&self) -> impl Iterator<Item = (isize, isize)> {
        self.dimensions.iter().map(|&words| match (self.layout, words) {
            (Layout::Gfortran { span }, [stride, lower, upper]) => {
                ((upper - lower + 1).max(0), stride * span)
            }
            (Layout::Flang, [_, count, distance]) | (Layout::Intel, [count, distance, _]) => {
                (count.max(0), distance)
            }
        })
    }
}

/// The rank, if `word` holds one of these versions, a rank and a type.
fn rank_in(word: isize, versions: [u32; 2]) -> Option<usize> {
    let [.., rank, kind, _, _] = word.to_le_bytes();
    (versions.contains(&(word as u32)) && rank <= HIGHEST_RANK && kind != 0).then_some(rank.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: isize = 0x7000;

    fn shape(words: &[isize]) -> Option<(usize, Vec<(isize, isize)>)> {
        // SAFETY: each test gives a whole descriptor, of at least five words unless it is flang's.
        unsafe { Array::recognize(words.as_ptr()) }.map(|it| (it.element_len, it.dimensions().collect()))
    }

    fn header(version: isize, rank: isize, kind: isize) -> isize {
        version | rank << 32 | kind << 40
    }

    /// `p(1:10:3, 7:1:-2)` of an array of 10 by 10 integers.
    #[test]
    fn one_section_has_the_same_shape_in_every_compilers_descriptor() {
        for words in [
            &[BASE, 17, 4, header(0, 2, 1), 4, 3, 1, 4, -20, 1, 4][..],
            &[BASE, 4, header(20180515, 2, 9), 1, 4, 12, 1, 4, -80],
            &[BASE, 4, header(20240719, 2, 255), 0, 4, 12, 0, 4, -80],
            &[BASE, 4, 68, 3, 2, 0, 4, 12, 1, 4, -80, 1],
            &[BASE, 4, 0, 1, 2, 0, 4, 12, 1, 4, -80, 1],
        ] {
            assert_eq!(shape(words), Some((4, vec![(4, 12), (4, -80)])), "{words:?}");
        }
    }

    #[test]
    fn an_element_as_long_as_flangs_version_is_not_taken_for_that() {
        assert_eq!(shape(&[BASE, 0, 20180515, header(0, 0, 6), 20180515]), Some((20180515, vec![])));
    }

    #[test]
    fn other_descriptors_and_bare_arrays_are_not_recognized() {
        let later_flang = [BASE, 8, header(20300101, 1, 28), 1, 4, 32];
        let gfortran_for_c = [BASE, 8, 1 | 1 << 32 | 2 << 40 | 0x803 << 48, 0, 4, 32];
        let gfortran_7 = [BASE, -3, 8 << 6 | 3 << 3 | 1, 3, 1, 4];
        let doubles = [1.5f64, 2.0, 3.0, 4.0, 5.0, 6.0].map(|it| it.to_bits() as isize);
        for words in [later_flang, gfortran_for_c, gfortran_7, doubles] {
            assert_eq!(shape(&words), None, "{words:?}");
        }
    }
}
