//! Memory of the program's that a send reads, or that a receive may write to.

use regrow_protocol::rank::{Buffer, Payload};

/// Plain bytes are copied without a call through a table.
#[derive(Clone, Copy)]
pub enum Outgoing<'a> {
    Contiguous(&'a [u8]),
    Gathered(&'a dyn Payload),
}

impl Payload for Outgoing<'_> {
    #[inline]
    fn size(&self) -> usize {
        match self {
            Outgoing::Contiguous(bytes) => bytes.len(),
            Outgoing::Gathered(payload) => payload.size(),
        }
    }

    #[inline]
    fn read(&self, offset: usize, room: &mut [u8]) {
        match self {
            Outgoing::Contiguous(bytes) => bytes.read(offset, room),
            Outgoing::Gathered(payload) => payload.read(offset, room),
        }
    }

    #[inline]
    fn as_run(&self) -> Option<&[u8]> {
        match self {
            Outgoing::Contiguous(bytes) => Some(bytes),
            Outgoing::Gathered(payload) => payload.as_run(),
        }
    }
}

/// Memory that is not in one piece.
pub trait Scattered {
    /// Stores the bytes of a payload from `offset` on, dropping what does not fit.
    fn write(&self, offset: usize, bytes: &[u8]);
}

pub struct ProgramBuffer(Memory);

enum Memory {
    Contiguous { start: *mut u8, capacity: usize },
    Scattered(*const dyn Scattered),
}

impl ProgramBuffer {
    /// # Safety
    /// `start` must stay valid for reads and writes of `capacity` bytes until the receive completes.
    pub unsafe fn new(start: *mut u8, capacity: usize) -> ProgramBuffer {
        ProgramBuffer(Memory::Contiguous { start, capacity })
    }

    /// # Safety
    /// `memory` must stay valid until the receive completes.
    pub unsafe fn scattered(memory: *const dyn Scattered) -> ProgramBuffer {
        ProgramBuffer(Memory::Scattered(memory))
    }
}

impl Buffer for ProgramBuffer {
    #[inline]
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        let offset = offset as usize;
        match self.0 {
            _ if bytes.is_empty() => {}
            Memory::Contiguous { capacity, .. } if offset >= capacity => {}
            // SAFETY: this lies within the capacity that was promised to `new`.
            Memory::Contiguous { start, capacity } => unsafe {
                start
                    .add(offset)
                    .copy_from_nonoverlapping(bytes.as_ptr(), bytes.len().min(capacity - offset));
            },
            // SAFETY: promised to `scattered`.
            Memory::Scattered(memory) => unsafe { (*memory).write(offset, bytes) },
        }
    }

    fn room(&mut self) -> Option<&mut [u8]> {
        let Memory::Contiguous { start, capacity } = self.0 else { return None };
        // SAFETY: promised to `new`.
        Some(unsafe { std::slice::from_raw_parts_mut(start, capacity) })
    }
}
