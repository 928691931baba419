//! Where a datatype's bytes are.
//!
//! A tree, so that its size follows the constructors' arguments and not the data. Neighbouring blocks
//! are merged as it is built, which leaves a contiguous datatype as one block however it was described.

use std::ops::ControlFlow;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    Empty,
    Block {
        offset: i64,
        len: usize,
    },
    Repeat {
        offset: i64,
        times: usize,
        stride: i64,
        part: Rc<Layout>,
    },
    /// Copies of one part at listed places, such as the cells of an unstructured mesh.
    Scatter {
        offset: i64,
        places: Rc<Vec<i64>>,
        part: Rc<Layout>,
    },
    /// `ends` says where each part ends in the packed form.
    List {
        offset: i64,
        parts: Rc<[Layout]>,
        ends: Rc<[usize]>,
    },
}

/// Equal blocks at equal distances, such as a halo's column. Copying them is one tight loop.
#[derive(Clone, Copy)]
pub struct Run {
    pub offset: i64,
    pub len: usize,
    pub times: usize,
    pub stride: i64,
}

/// Is given blocks in the order of packing, until it breaks.
pub trait Visitor {
    fn run(&mut self, run: Run) -> ControlFlow<()>;

    /// Blocks of one length, at these distances from `origin`.
    fn scatter(&mut self, origin: i64, len: usize, places: &[i64]) -> ControlFlow<()> {
        places.iter().try_for_each(|place| self.run(Run { offset: origin + place, len, times: 1, stride: 0 }))
    }
}

impl<F: FnMut(Run) -> ControlFlow<()>> Visitor for F {
    fn run(&mut self, run: Run) -> ControlFlow<()> {
        self(run)
    }
}

/// Blocks that touch are merged if that leaves one in so many.
const WORTH_MERGING: usize = 4;

impl Layout {
    pub fn shifted(&self, by: i64) -> Self {
        let mut shifted = self.clone();
        if let Self::Block { offset, .. }
        | Self::Repeat { offset, .. }
        | Self::Scatter { offset, .. }
        | Self::List { offset, .. } = &mut shifted
        {
            *offset += by;
        }
        shifted
    }

    pub fn repeated(&self, times: usize, stride: i64) -> Self {
        match *self {
            _ if times == 1 => self.clone(),
            _ if times == 0 => Self::Empty,
            Self::Empty => Self::Empty,
            Self::Block { offset, len } if len as i64 == stride => Self::Block { offset, len: len * times },
            _ => Self::Repeat { offset: 0, times, stride, part: Rc::new(self.clone()) },
        }
    }

    pub fn scattered(&self, places: Vec<i64>) -> Self {
        let gaps = |len| places.windows(2).filter(|pair| pair[0] + len as i64 != pair[1]).count();
        let is_merged = match *self {
            Self::Empty => true,
            Self::Block { len, .. } => gaps(len) <= places.len() / WORTH_MERGING,
            _ => places.len() < 2,
        };
        if is_merged {
            return Self::joined(places.iter().map(|&place| self.shifted(place)));
        }
        Self::Scatter { offset: 0, places: places.into(), part: Rc::new(self.clone()) }
    }

    pub fn joined(layouts: impl Iterator<Item = Self>) -> Self {
        let mut parts: Vec<Self> = Vec::new();
        for layout in layouts {
            match (parts.last_mut(), &layout) {
                (_, Self::Empty) => {}
                (Some(Self::Block { offset, len }), Self::Block { offset: next, len: more })
                    if *offset + *len as i64 == *next =>
                {
                    *len += more;
                }
                _ => parts.push(layout),
            }
        }
        match parts.len() {
            0 | 1 => parts.pop().unwrap_or(Self::Empty),
            _ => {
                let ends = parts.iter().scan(0_usize, |end, part| {
                    *end = end.saturating_add(part.len());
                    Some(*end)
                });
                Self::List { offset: 0, ends: ends.collect(), parts: parts.into() }
            }
        }
    }

    /// Packed, in bytes.
    fn len(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Block { len, .. } => *len,
            Self::Repeat { times, part, .. } => times * part.len(),
            Self::Scatter { places, part, .. } => places.len() * part.len(),
            Self::List { ends, .. } => ends[ends.len() - 1],
        }
    }

    /// Like [`each_run`](Self::each_run), without the first `skipped` bytes. It takes no time to pass over those.
    pub fn walk_after(
        &self,
        skipped: usize,
        origin: i64,
        times: usize,
        stride: i64,
        visit: &mut impl Visitor,
    ) -> ControlFlow<()> {
        let mut whole_from = 0;
        if skipped > 0 {
            let len = self.len();
            whole_from = skipped.div_ceil(len);
            self.rest_of_copy(skipped % len, origin + (skipped / len) as i64 * stride, visit)?;
        }
        self.walk(origin + whole_from as i64 * stride, times - whole_from, stride, visit)
    }

    /// Visits what is left of a copy that has been begun.
    fn rest_of_copy(&self, skipped: usize, origin: i64, visit: &mut impl Visitor) -> ControlFlow<()> {
        match *self {
            _ if skipped == 0 => ControlFlow::Continue(()),
            Self::Empty => ControlFlow::Continue(()),
            Self::Block { offset, len } => visit.run(Run {
                offset: origin + offset + skipped as i64,
                len: len - skipped,
                times: 1,
                stride: 0,
            }),
            Self::Repeat { offset, times, stride, ref part } => {
                part.walk_after(skipped, origin + offset, times, stride, visit)
            }
            Self::Scatter { offset, ref places, ref part } => {
                let len = part.len();
                part.rest_of_copy(skipped % len, origin + offset + places[skipped / len], visit)?;
                part.walk_places(origin + offset, &places[skipped.div_ceil(len)..], visit)
            }
            Self::List { offset, ref parts, ref ends } => {
                let first = ends.partition_point(|&end| end <= skipped);
                let mut skipped = skipped + parts[first].len() - ends[first];
                parts[first..].iter().try_for_each(|part| {
                    part.walk_after(std::mem::take(&mut skipped), origin + offset, 1, 0, visit)
                })
            }
        }
    }

    /// Gives `visit` the blocks of `times` copies that are `stride` apart, in the order of packing, until it breaks.
    pub fn each_run(
        &self,
        origin: i64,
        times: usize,
        stride: i64,
        visit: &mut impl FnMut(Run) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.walk(origin, times, stride, visit)
    }

    fn walk_places(&self, origin: i64, places: &[i64], visit: &mut impl Visitor) -> ControlFlow<()> {
        match *self {
            Self::Block { offset, len } => visit.scatter(origin + offset, len, places),
            _ => places.iter().try_for_each(|place| self.walk(origin + place, 1, 0, visit)),
        }
    }

    fn walk(&self, origin: i64, times: usize, stride: i64, visit: &mut impl Visitor) -> ControlFlow<()> {
        let mut origins = (0..times as i64).map(|copy| origin + copy * stride);
        match *self {
            Self::Empty => ControlFlow::Continue(()),
            Self::Block { offset, len } => visit.run(Run { offset: origin + offset, len, times, stride }),
            Self::Repeat { offset, times, stride, ref part } => {
                origins.try_for_each(|origin| part.walk(origin + offset, times, stride, visit))
            }
            Self::Scatter { offset, ref places, ref part } => {
                origins.try_for_each(|origin| part.walk_places(origin + offset, places, visit))
            }
            Self::List { offset, ref parts, .. } => origins.try_for_each(|origin| {
                parts.iter().try_for_each(|part| match *part {
                    Self::Block { offset: own, len } => {
                        visit.run(Run { offset: origin + offset + own, len, times: 1, stride: 0 })
                    }
                    _ => part.walk(origin + offset, 1, 0, visit),
                })
            }),
        }
    }
}
