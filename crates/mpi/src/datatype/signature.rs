//! Which elements a datatype holds, in order, wherever they are.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::Element;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signature {
    Uniform { element: Element, count: u64 },
    Mixed { parts: Rc<[Signature]>, times: u64 },
}

impl Signature {
    pub const EMPTY: Self = Self::Uniform { element: Element::Byte, count: 0 };

    pub fn repeated(&self, by: usize) -> Self {
        let mut repeated = self.clone();
        let (Self::Uniform { count: times, .. } | Self::Mixed { times, .. }) = &mut repeated;
        *times *= by as u64;
        repeated
    }

    pub fn joined(signatures: impl Iterator<Item = Self>) -> Self {
        let mut parts: Vec<Self> = Vec::new();
        signatures.for_each(|signature| signature.append_to(&mut parts));
        match parts.len() {
            0 | 1 => parts.pop().unwrap_or(Self::EMPTY),
            _ => Self::Mixed { parts: parts.into(), times: 1 },
        }
    }

    /// Merges it with the last of `parts`, if it can.
    #[inline]
    pub fn append_to(self, parts: &mut Vec<Self>) {
        match (parts.last_mut(), &self) {
            (_, Self::Uniform { count: 0, .. } | Self::Mixed { times: 0, .. }) => {}
            (Some(Self::Uniform { element, count }), Self::Uniform { element: next, count: more })
                if element == next =>
            {
                *count += more;
            }
            (Some(Self::Mixed { parts, times }), Self::Mixed { parts: next, times: more })
                if parts == next =>
            {
                *times += more;
            }
            _ => parts.push(self),
        }
    }

    /// The one kind of element, if there is only one.
    pub fn element(&self) -> Option<Element> {
        match self {
            Self::Uniform { element, .. } => Some(*element),
            Self::Mixed { .. } => None,
        }
    }

    /// The value's and the index's elements, if these are pairs such as `MPI_MINLOC` takes.
    pub fn pair(&self) -> Option<(Element, Element)> {
        match self {
            Self::Uniform { element, count } => count.is_multiple_of(2).then_some((*element, *element)),
            Self::Mixed { parts, .. } => match **parts {
                [Self::Uniform { element: value, count: 1 }, Self::Uniform { element: index, count: 1 }] => {
                    Some((value, index))
                }
                _ => None,
            },
        }
    }

    /// The sum of `weigh` over the elements.
    pub fn total(&self, weigh: fn(Element) -> u64) -> u64 {
        match self {
            Self::Uniform { element, count } => weigh(*element) * count,
            Self::Mixed { parts, times } => parts.iter().map(|part| part.total(weigh)).sum::<u64>() * times,
        }
    }

    pub fn each_element(&self, visit: &mut impl FnMut(Element)) {
        match self {
            Self::Uniform { element, count } => (0..*count).for_each(|_| visit(*element)),
            Self::Mixed { parts, times } => {
                (0..*times).for_each(|_| parts.iter().for_each(|part| part.each_element(visit)));
            }
        }
    }

    /// How many elements fill the first `bytes` of a payload, unless it ends inside one.
    pub fn elements_in(&self, bytes: u64) -> Option<u64> {
        self.convert(bytes, |element| element.size() as u64, |_| 1)
    }

    /// How many bytes the first `elements` of a payload fill.
    pub fn bytes_in(&self, elements: u64) -> u64 {
        self.convert(elements, |_| 1, |element| element.size() as u64).unwrap_or(0)
    }

    /// Measures by `to` the start of an endless repetition that measures `amount` by `from`.
    pub(super) fn convert(
        &self,
        amount: u64,
        from: fn(Element) -> u64,
        to: fn(Element) -> u64,
    ) -> Option<u64> {
        let parts = match self {
            Self::Uniform { element, .. } => {
                return amount.is_multiple_of(from(*element)).then(|| amount / from(*element) * to(*element));
            }
            Self::Mixed { parts, .. } => parts,
        };
        let period = |weigh| parts.iter().map(|part| part.total(weigh)).sum::<u64>();
        let (mut left, mut converted) = (amount % period(from), amount / period(from) * period(to));
        for part in parts.iter() {
            let taken = left.min(part.total(from));
            converted += part.convert(taken, from, to)?;
            left -= taken;
        }
        Some(converted)
    }
}
