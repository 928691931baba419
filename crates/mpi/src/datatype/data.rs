//! A buffer, a count and a datatype: some of the program's memory, and the way to and from its packed form.

use std::ops::{ControlFlow, Deref, DerefMut};
use std::rc::Rc;

use regrow_rank::{Payload, Scattered};

use super::Datatype;
use super::layout::{Layout, Run, Visitor};
use super::shape::product;
use crate::abi::Buffer;
use crate::constants::{ERR_BUFFER, ERR_COUNT};
use crate::error::{Result, ensure, natural};
use crate::handle::Handle;
use crate::scratch::Scratch;

#[derive(Clone)]
pub struct Data {
    buffer: Buffer,
    count: usize,
    datatype: Rc<Datatype>,
}

/// Data as packed bytes: the program's own memory if that is contiguous, and otherwise a copy.
pub struct Packed<'a>(Storage<'a>);

enum Storage<'a> {
    Direct { start: *mut u8, len: usize },
    Copy { bytes: Scratch, of: &'a Data },
}

impl Data {
    #[inline(always)]
    pub fn new(buffer: Buffer, count: i64, datatype: Handle<Datatype>) -> Result<Self> {
        let count = natural(count, ERR_COUNT, "The count")?;
        Self::of(buffer, count, Datatype::of_items(count, datatype)?)
    }

    #[inline(always)]
    pub fn of(buffer: Buffer, count: usize, datatype: Rc<Datatype>) -> Result<Self> {
        let len =
            product(count as i64, datatype.shape.size as i64).map_err(|error| error.with_class(ERR_COUNT))?;
        if len > 0 {
            ensure!(!buffer.is_in_place(), ERR_BUFFER, "MPI_IN_PLACE is not allowed for this buffer.");
            let addressed = !buffer.address().is_null() || datatype.shape.true_lower_bound() != 0;
            ensure!(addressed, ERR_BUFFER, "A buffer of {len} bytes is a null pointer.");
        }
        Ok(Self { buffer, count, datatype })
    }

    /// The `count` items that start `first` items into this buffer, for a call that says that they exist.
    pub fn items(&self, first: usize, count: usize) -> Self {
        let buffer = self.buffer.offset(first as i64 * self.datatype.shape.extent());
        Self { buffer, count, datatype: self.datatype.clone() }
    }

    /// Refuses a collective's input and output if they are described alike. Other overlaps go unnoticed, as in
    /// MPICH, whose variable for turning the check off is honoured too.
    #[inline]
    pub fn check_apart(&self, other: &Self) -> Result<()> {
        let is_same = self.buffer == other.buffer
            && self.count == other.count
            && Rc::ptr_eq(&self.datatype, &other.datatype);
        ensure!(
            !is_same || self.len() == 0 || is_alias_check_off(),
            ERR_BUFFER,
            "The buffers for sending and receiving are the same. Use MPI_IN_PLACE."
        );
        Ok(())
    }

    pub fn buffer(&self) -> Buffer {
        self.buffer
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn datatype(&self) -> &Rc<Datatype> {
        &self.datatype
    }

    /// Packed, in bytes.
    #[inline]
    pub fn len(&self) -> usize {
        self.count * self.datatype.shape.size
    }

    /// Where the bytes start, if they are in memory just as they are packed. Never null.
    #[inline]
    pub fn contiguous(&self) -> Option<*mut u8> {
        let shape = &self.datatype.shape;
        match shape.layout {
            _ if self.len() == 0 => Some(std::ptr::dangling_mut()),
            Layout::Block { offset, len } if self.count == 1 || len as i64 == shape.extent() => {
                Some(self.buffer.offset(offset).address())
            }
            _ => None,
        }
    }

    #[inline]
    pub fn packed(&self) -> Packed<'_> {
        let mut packed = self.room();
        if let Storage::Copy { bytes, .. } = &mut packed.0 {
            self.pack_into(bytes);
        }
        packed
    }

    /// Room for the packed form, all of which is to be written. Call [`Packed::store`] afterwards.
    #[inline]
    pub fn room(&self) -> Packed<'_> {
        Packed(match self.contiguous() {
            Some(start) => Storage::Direct { start, len: self.len() },
            None => Storage::Copy { bytes: Scratch::zeroed(self.len()), of: self },
        })
    }

    /// A packed copy, which stays as it is when the program's memory changes.
    pub fn to_scratch(&self) -> Scratch {
        let mut bytes = Scratch::zeroed(self.len());
        self.pack_into(&mut bytes);
        bytes
    }

    /// Packs as much as fits.
    pub fn pack_into(&self, packed: &mut [u8]) {
        self.read(0, packed);
    }

    /// Unpacks as much as there is, and as fits.
    pub fn unpack(&self, packed: &[u8]) {
        self.write(0, packed);
    }

    /// Gives `visit` the address, position and length of each block in the `limit` packed bytes that follow `offset`.
    #[inline]
    fn each_piece(&self, offset: usize, limit: usize, visit: impl Fn(*mut u8, usize, usize) + Copy) {
        let limit @ 1.. = limit.min(self.len().saturating_sub(offset)) else { return };
        if let Some(start) = self.contiguous() {
            return visit(start.wrapping_add(offset), 0, limit);
        }
        let (shape, start) = (&self.datatype.shape, self.buffer.address());
        let mut pieces = Pieces { start, position: 0, limit, visit };
        let _ = shape.layout.walk_after(offset, 0, self.count, shape.extent(), &mut pieces);
    }
}

/// Cuts blocks off at `limit` packed bytes.
struct Pieces<F> {
    start: *mut u8,
    position: usize,
    limit: usize,
    visit: F,
}

impl<F: Fn(*mut u8, usize, usize) + Copy> Pieces<F> {
    /// Visits `count` blocks of one length, as far as there is room.
    #[inline(always)]
    fn blocks(&mut self, len: usize, count: usize, offset_of: impl Fn(usize) -> i64) -> ControlFlow<()> {
        let Pieces { start, position, limit, visit } = *self;
        let times = if len * count <= limit - position { count } else { (limit - position) / len };
        let block = |index| start.wrapping_offset(offset_of(index) as isize);
        let place = |index: usize, len| position.wrapping_add(index.wrapping_mul(len));
        // A constant length makes a move where there would be a call.
        macro_rules! each {
            ($len:expr) => {
                (0..times).for_each(|index| visit(block(index), place(index, $len), $len))
            };
        }
        match len {
            4 => each!(4),
            8 => each!(8),
            16 => each!(16),
            24 => each!(24),
            32 => each!(32),
            _ => each!(len),
        }
        self.position = place(times, len);
        if times == count {
            return ControlFlow::Continue(());
        }
        visit(block(times), self.position, limit - self.position);
        ControlFlow::Break(())
    }
}

impl<F: Fn(*mut u8, usize, usize) + Copy> Visitor for Pieces<F> {
    #[inline]
    fn run(&mut self, Run { offset, len, times, stride }: Run) -> ControlFlow<()> {
        self.blocks(len, times, |index| offset.wrapping_add(stride.wrapping_mul(index as i64)))
    }

    fn scatter(&mut self, origin: i64, len: usize, places: &[i64]) -> ControlFlow<()> {
        self.blocks(len, places.len(), |index| origin.wrapping_add(places[index]))
    }
}

impl Payload for Data {
    fn size(&self) -> usize {
        self.len()
    }

    fn read(&self, offset: usize, packed: &mut [u8]) {
        let start = packed.as_mut_ptr();
        // SAFETY: a block is valid by the buffer's promise, and `position + len` is within `packed`.
        self.each_piece(offset, packed.len(), |block, position, len| unsafe {
            block.copy_to(start.add(position), len)
        });
    }

    fn as_run(&self) -> Option<&[u8]> {
        let start = self.contiguous().filter(|_| self.len() > 0)?;
        // SAFETY: that is the one block, which is valid by the buffer's promise.
        Some(unsafe { std::slice::from_raw_parts(start, self.len()) })
    }
}

impl Scattered for Data {
    fn write(&self, offset: usize, packed: &[u8]) {
        let start = packed.as_ptr();
        // SAFETY: as for reading.
        self.each_piece(offset, packed.len(), |block, position, len| unsafe {
            block.copy_from(start.add(position), len)
        });
    }
}

// MPICH's switch, which lets a program give a collective one buffer for both sending and receiving, though MPI forbids that.
#[cold]
fn is_alias_check_off() -> bool {
    std::env::var("MPIR_CVAR_COLL_ALIAS_CHECK").is_ok_and(|value| value == "0")
}

impl Packed<'_> {
    /// Makes what was written reach the program's memory.
    pub fn store(self) {
        if let Storage::Copy { bytes, of } = self.0 {
            of.unpack(&bytes);
        }
    }
}

impl Deref for Packed<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            // SAFETY: the buffer's promise. The program leaves it alone while the operation lasts.
            Storage::Direct { start, len } => unsafe { std::slice::from_raw_parts(*start, *len) },
            Storage::Copy { bytes, .. } => bytes,
        }
    }
}

impl DerefMut for Packed<'_> {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            // SAFETY: as for reading, and MPI forbids a buffer that is written to overlap any other.
            Storage::Direct { start, len } => unsafe { std::slice::from_raw_parts_mut(*start, *len) },
            Storage::Copy { bytes, .. } => bytes,
        }
    }
}
