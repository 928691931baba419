//! Where a datatype's bytes are.
//!
//! A tree, so that its size follows the constructors' arguments and not the data. Neighbouring blocks
//! are merged as it is built, which leaves a contiguous datatype as one block however it was described.

use std::ops::ControlFlow;
use std::rc::Rc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layout {
    Empty,
    Block { offset: i64, len: usize },
    Repeat { offset: i64, times: usize, stride: i64, part: Rc<Layout> },
    List { offset: i64, parts: Rc<[Layout]> },
}

/// Equal blocks at equal distances, such as a halo's column. Copying them is one tight loop.
#[derive(Clone, Copy)]
pub struct Run {
    pub offset: i64,
    pub len: usize,
    pub times: usize,
    pub stride: i64,
}

impl Layout {
    pub fn shifted(&self, by: i64) -> Self {
        let mut shifted = self.clone();
        if let Self::Block { offset, .. } | Self::Repeat { offset, .. } | Self::List { offset, .. } =
            &mut shifted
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
            _ => Self::List { offset: 0, parts: parts.into() },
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
        let mut origins = (0..times as i64).map(|copy| origin + copy * stride);
        match *self {
            Self::Empty => ControlFlow::Continue(()),
            Self::Block { offset, len } => visit(Run { offset: origin + offset, len, times, stride }),
            Self::Repeat { offset, times, stride, ref part } => {
                origins.try_for_each(|origin| part.each_run(origin + offset, times, stride, visit))
            }
            Self::List { offset, ref parts } => origins.try_for_each(|origin| {
                parts.iter().try_for_each(|part| match *part {
                    Self::Block { offset: own, len } => {
                        visit(Run { offset: origin + offset + own, len, times: 1, stride: 0 })
                    }
                    _ => part.each_run(origin + offset, 1, 0, visit),
                })
            }),
        }
    }
}
