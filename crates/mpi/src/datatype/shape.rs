//! A datatype's type map and bounds. Every constructor is a combination of repeating, joining and resizing.

use serde::{Deserialize, Serialize};

use super::Element;
use super::layout::Layout;
use super::signature::Signature;
use crate::constants::ERR_ARG;
use crate::error::{Result, ensure};

/// Far above any real datatype, and far enough below 2^63 that adding a few never overflows.
const LARGEST: i128 = 1 << 60;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub layout: Layout,
    pub signature: Signature,
    /// Packed, in bytes.
    pub size: usize,
    alignment: i64,
    /// Of the bytes themselves.
    data: Bounds,
    /// Of the parts, with their padding, or as they were resized.
    natural: Bounds,
    /// Set by `MPI_LB` and `MPI_UB`. These win over the natural ones in the struct that has them as members.
    marked: Bounds,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Bounds {
    lower: Option<i64>,
    upper: Option<i64>,
}

impl Bounds {
    fn of(lower: i64, upper: i64) -> Self {
        Self { lower: Some(lower), upper: Some(upper) }
    }

    fn moved(self, lower_by: i64, upper_by: i64) -> Self {
        Self {
            lower: self.lower.map(|bound| bound + lower_by),
            upper: self.upper.map(|bound| bound + upper_by),
        }
    }

    fn union(self, other: Self) -> Self {
        Self {
            lower: self
                .lower
                .zip(other.lower)
                .map(|(one, other)| one.min(other))
                .or(self.lower)
                .or(other.lower),
            upper: self.upper.max(other.upper),
        }
    }
}

/// A number of bytes, refused if it is absurd.
#[inline]
pub fn product(count: i64, bytes: i64) -> Result<i64> {
    let product = i128::from(count) * i128::from(bytes);
    ensure!(product.abs() <= LARGEST, ERR_ARG, "{count} times {bytes} bytes is more than memory can hold.");
    Ok(product as i64)
}

impl Shape {
    pub fn empty() -> Self {
        Self { natural: Bounds::of(0, 0), ..Self::joined(&[]) }
    }

    pub fn of(element: Element) -> Self {
        let size = element.size();
        Self {
            layout: Layout::Block { offset: 0, len: size },
            signature: Signature::Uniform { element, count: 1 },
            size,
            alignment: element.part().size() as i64,
            data: Bounds::of(0, size as i64),
            natural: Bounds::of(0, size as i64),
            marked: Bounds::default(),
        }
    }

    /// `MPI_LB` or `MPI_UB`.
    pub fn marker(lower: Option<i64>, upper: Option<i64>) -> Self {
        Self { marked: Bounds { lower, upper }, ..Self::joined(&[]) }
    }

    pub fn lower_bound(&self) -> i64 {
        self.marked.lower.or(self.natural.lower).unwrap_or(0)
    }

    pub fn upper_bound(&self) -> i64 {
        self.marked.upper.or(self.natural.upper).unwrap_or(0)
    }

    #[inline]
    pub fn extent(&self) -> i64 {
        self.upper_bound() - self.lower_bound()
    }

    pub fn true_lower_bound(&self) -> i64 {
        self.data.lower.unwrap_or(0)
    }

    pub fn true_extent(&self) -> i64 {
        self.data.upper.unwrap_or(0) - self.true_lower_bound()
    }

    pub fn shifted(&self, by: i64) -> Self {
        Self { layout: self.layout.shifted(by), ..self.with_bounds_moved(by, by) }
    }

    pub fn repeated(&self, times: usize, stride: i64) -> Result<Self> {
        if times == 0 {
            return Ok(Self::empty());
        }
        let (size, last) = (product(times as i64, self.size as i64)?, product(times as i64 - 1, stride)?);
        Ok(Self {
            layout: self.layout.repeated(times, stride),
            signature: self.signature.repeated(times),
            size: size as usize,
            ..self.with_bounds_moved(last.min(0), last.max(0))
        })
    }

    /// The same as joining a copy at each of these places.
    pub fn scattered(&self, places: Vec<i64>) -> Result<Self> {
        let Some((&lowest, &highest)) = places.iter().min().zip(places.iter().max()) else {
            return Ok(Self::joined(&[]));
        };
        Ok(Self {
            size: product(places.len() as i64, self.size as i64)? as usize,
            signature: Signature::joined(std::iter::once(self.signature.repeated(places.len()))),
            layout: self.layout.scattered(places),
            ..self.with_bounds_moved(lowest, highest)
        })
    }

    pub fn contiguous(&self, times: usize) -> Result<Self> {
        self.repeated(times, self.extent())
    }

    /// A block of no items. As in MPICH, it has the bounds that a last item just before the first would give it.
    pub fn none(&self) -> Self {
        let last = -self.extent();
        let natural = if last > 0 { self.natural.moved(last, 0) } else { self.natural.moved(0, last) };
        Self { alignment: self.alignment, natural, marked: self.marked, ..Self::empty() }
    }

    /// As in MPICH, repeating or joining what has no bytes gives no bounds either, except by `MPI_LB` and `MPI_UB`.
    pub fn unless_empty(self) -> Self {
        if self.size == 0 { Self { marked: self.marked, ..Self::empty() } } else { self }
    }

    pub fn joined(parts: &[Self]) -> Self {
        Self::joined_one_by_one(parts.iter().cloned())
    }

    /// There may be millions, and none is kept.
    pub fn joined_one_by_one(parts: impl Iterator<Item = Self>) -> Self {
        let (mut size, mut alignment, mut signatures) = (0, 1, Vec::new());
        let [mut data, mut natural, mut marked] = [Bounds::default(); 3];
        let layout = Layout::joined(parts.map(|part| {
            (size, alignment) = (size + part.size, alignment.max(part.alignment));
            (data, natural, marked) =
                (data.union(part.data), natural.union(part.natural), marked.union(part.marked));
            part.signature.append_to(&mut signatures);
            part.layout
        }));
        Self {
            layout,
            signature: Signature::joined(signatures.into_iter()),
            size,
            alignment,
            data,
            natural,
            marked,
        }
    }

    /// With the padding that a C compiler puts at the end of a struct.
    pub fn padded(mut self) -> Self {
        let extent = self.natural.upper.unwrap_or(0) - self.natural.lower.unwrap_or(0);
        // Like MPICH, this gives a negative extent one more unit than it needs.
        let rest = extent % self.alignment;
        self.natural = self.natural.moved(0, if rest == 0 { 0 } else { self.alignment - rest });
        self
    }

    /// The standard lets these bounds win in every datatype that is made from this one. Programs that were built against
    /// MPICH expect its rule instead, by which every member of a struct counts for the struct's bounds.
    pub fn resized(&self, lower_bound: i64, extent: i64) -> Self {
        Self {
            natural: Bounds::of(lower_bound, lower_bound + extent),
            marked: Bounds::default(),
            ..self.clone()
        }
    }

    pub fn is_marker(&self) -> bool {
        self.marked.lower.or(self.marked.upper).is_some()
    }

    fn with_bounds_moved(&self, lower_by: i64, upper_by: i64) -> Self {
        let [data, natural, marked] =
            [self.data, self.natural, self.marked].map(|b| b.moved(lower_by, upper_by));
        Self { data, natural, marked, ..self.clone() }
    }
}
