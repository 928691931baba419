//! The memory that one rank exposes in a window.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::rc::Rc;

use super::operation::Region;
use crate::abi::Buffer;
use crate::constants::*;
use crate::datatype::{Data, Datatype, Run};
use crate::error::{Result, bail, ensure, natural};

/// What an origin must know of a target's memory.
#[derive(Clone, Copy)]
pub struct Extent {
    pub len: i64,
    /// The bytes in a displacement of one.
    pub unit: i64,
}

pub struct Memory {
    pub flavor: i32,
    /// Zero in a dynamic window, whose displacements are addresses.
    pub base: i64,
    pub extent: Extent,
    /// The ends of what is attached to a dynamic window, by their starts. Programs attach some memory twice.
    attached: RefCell<BTreeMap<i64, Vec<i64>>>,
}

impl Extent {
    pub fn new(len: i64, unit: i64) -> Result<Self> {
        natural(len, ERR_SIZE, "The size")?;
        ensure!(unit > 0, ERR_DISP, "The displacement unit is {unit}, and must be positive.");
        Ok(Self { len, unit })
    }
}

impl Memory {
    pub fn new(flavor: i32, base: i64, extent: Extent) -> Self {
        Self { flavor, base, extent, attached: RefCell::default() }
    }

    /// From the program's allocator, since programs send addresses, and those in Regrow's own heap depend on timing.
    pub fn allocate(flavor: i32, extent: Extent) -> Result<Self> {
        let len = extent.len as usize;
        // SAFETY: has no preconditions.
        let base = if len == 0 { 0 } else { unsafe { libc::calloc(len, 1) }.expose_provenance() as i64 };
        ensure!(base != 0 || len == 0, ERR_NO_MEM, "{len} bytes could not be allocated.");
        Ok(Self::new(flavor, base, extent))
    }

    pub fn is_dynamic(&self) -> bool {
        self.flavor == WIN_FLAVOR_DYNAMIC
    }

    pub fn attach(&self, start: i64, len: i64) -> Result<()> {
        ensure!(self.is_dynamic(), ERR_RMA_FLAVOR, "Memory can be attached only to a dynamic window.");
        natural(len, ERR_SIZE, "The size")?;
        ensure!(start != 0 || len == 0, ERR_RMA_ATTACH, "The address of {len} bytes is a null pointer.");
        self.attached.borrow_mut().entry(start).or_default().push(start.saturating_add(len));
        Ok(())
    }

    pub fn detach(&self, start: i64) -> Result<()> {
        ensure!(self.is_dynamic(), ERR_RMA_FLAVOR, "Memory can be detached only from a dynamic window.");
        let mut attached = self.attached.borrow_mut();
        let Some(ends) = attached.get_mut(&start) else {
            bail!(ERR_ARG, "No memory is attached to the window at this address.");
        };
        ends.pop();
        if ends.is_empty() {
            attached.remove(&start);
        }
        Ok(())
    }

    /// An origin checks a region against the extent, but only its target knows what is attached.
    pub fn locate(&self, region: &Region) -> Result<Data> {
        ensure!(
            !self.is_dynamic() || self.is_attached(region.span()) || self.has_each_block(region),
            ERR_RMA_RANGE,
            "An operation names memory that is not attached to the window."
        );
        let address = std::ptr::with_exposed_provenance_mut(self.base.wrapping_add(region.offset) as usize);
        // SAFETY: the region lies in memory that the program has exposed.
        let buffer = unsafe { Buffer::from_c(address) };
        Data::of(buffer, region.count, Rc::new(Datatype::unnamed(region.shape.clone())))
    }

    fn has_each_block(&self, Region { offset, count, shape }: &Region) -> bool {
        let mut check = |run: Run| {
            let mut starts = (0..run.times as i64).map(|block| run.offset + block * run.stride);
            match starts.all(|start| self.is_attached(start..start + run.len as i64)) {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        shape.layout.each_run(*offset, *count, shape.extent(), &mut check).is_continue()
    }

    fn is_attached(&self, mut bytes: Range<i64>) -> bool {
        let attached = self.attached.borrow();
        while !bytes.is_empty() {
            let mut ends = attached.range(..=bytes.start).rev().flat_map(|(_, ends)| ends);
            let Some(&end) = ends.find(|&&end| end > bytes.start) else { return false };
            bytes.start = end;
        }
        true
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        if matches!(self.flavor, WIN_FLAVOR_ALLOCATE | WIN_FLAVOR_SHARED) {
            // SAFETY: it is null or came from `calloc`, and the program may not use it once the window is freed.
            unsafe { libc::free(std::ptr::with_exposed_provenance_mut(self.base as usize)) };
        }
    }
}
