//! A lane within a machine: a copy into each receiver's ring.

use crate::Address;
use crate::lane::memory::LaneMemory;
use crate::lane::sending::{Cargo, Stream, prepare};
use crate::ring::Writer;
use std::sync::atomic::Ordering::Acquire;

#[inline]
pub fn copy_to_ring(
    stream: &mut Stream,
    ring: &mut Writer,
    receiver: &Address,
    memory: &LaneMemory,
    cargo: &mut Cargo,
) {
    let shared = memory.stream(stream.index);
    if stream.is_short_of_credit() {
        stream.credit = shared.credit().load(Acquire);
    }
    let (log, cleared, index) = (cargo.log, cargo.cleared, stream.index);
    let (1.., carried) = prepare(std::slice::from_mut(stream), memory, cargo) else { return };
    let give_up = || {
        memory.outlet(index).close();
        memory.note_broken();
    };
    if carried.is_some_and(|frame| !ring.push([&frame.header(), frame.bytes])) {
        return give_up();
    }
    while let Some((frame, _)) = stream.claim(memory, log, cleared) {
        if !ring.push([&frame.header(), frame.bytes]) {
            return give_up();
        }
        memory.outlet(stream.index).note_shipped();
        if shared.receiver.ring() {
            crate::sync::wake_rank(receiver, crate::fd::inherited(crate::fd::WAKE));
        }
    }
}
