//! Runs a program's instructions at another address.

use super::Assembler;
use super::sites::{Moved, Room};
use regrow_sys::loaded::Library;

/// The places among `rooms`, which are in order, of those into whose midst anything leads that may be a long jump. One from a
/// function's cold part can.
pub fn entered(library: &Library, rooms: &[Room]) -> Vec<usize> {
    let code = library.code(library.text.clone()).windows(6).zip(library.text.start + 6..);
    let places = code.filter_map(|(bytes, next): (_, usize)| {
        let &([_, 0xe9, a, b, c, d] | [0x0f, 0x80..=0x8f, a, b, c, d]) = bytes else { return None };
        let target = next.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize);
        let place = rooms.partition_point(|it| it.displaced.start < target).checked_sub(1)?;
        (target < rooms[place].displaced.end).then_some(place)
    });
    places.collect()
}

impl Assembler {
    /// `None` if what it uses is out of reach.
    pub(super) fn repeat(&mut self, instruction: &Moved, library: &Library) -> Option<()> {
        if let Some((condition, target)) = instruction.branch {
            self.bytes.extend([0x0f, 0x80 | condition]);
            return self.distance_to(target, 0);
        }
        let mut bytes = library.code(instruction.bytes.clone()).to_vec();
        if let Some(at) = instruction.displacement {
            let field = bytes[at..].first_chunk_mut()?;
            let moved = i32::try_from(instruction.bytes.start as i64 - self.here() as i64).ok()?;
            *field = i32::from_le_bytes(*field).checked_add(moved)?.to_le_bytes();
        }
        self.bytes.extend(&bytes);
        Some(())
    }

    /// For an instruction that ends so many bytes after this field.
    pub(super) fn distance_to(&mut self, target: usize, after: usize) -> Option<()> {
        let distance = i32::try_from(target as i64 - (self.here() + size_of::<i32>() + after) as i64).ok()?;
        self.bytes.extend(distance.to_le_bytes());
        Some(())
    }

    pub(super) fn call_keeping_registers(&mut self, target: usize) {
        /// `call [rip + 2]`, and a jump over the address that follows.
        const CALL_BY_NEXT_WORD: [u8; 8] = [0xff, 0x15, 2, 0, 0, 0, 0xeb, 8];
        self.bytes.extend(CALL_BY_NEXT_WORD);
        self.bytes.extend(target.to_le_bytes());
    }
}
