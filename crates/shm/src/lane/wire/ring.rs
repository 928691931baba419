//! A lane within a machine: a copy into each receiver's ring.

use crate::Address;
use crate::lane::frame::Frame;
use crate::lane::memory::LaneMemory;
use crate::lane::sending::Stream;
use crate::layout::Mapping;
use crate::ring::Writer;
use regrow_protocol::lane::Clearance;
use std::sync::atomic::Ordering::Acquire;

#[inline]
pub fn copy_to_ring(
    stream: &mut Stream,
    ring: &mut Writer,
    receiver: &Address,
    memory: &LaneMemory,
    log: &Mapping,
    cleared: Clearance,
) {
    let shared = memory.stream(stream.index);
    if stream.is_short_of_credit() {
        stream.credit = shared.credit().load(Acquire);
    }
    while let Some((at, place)) = stream.claim(memory, cleared) {
        let frame = Frame { stream: stream.index, position: at, bytes: log.written(place) };
        if !ring.push([&frame.header(), frame.bytes]) {
            memory.outlet(stream.index).close();
            return memory.note_broken();
        }
        memory.outlet(stream.index).note_shipped();
        if shared.receiver.ring() {
            crate::sync::wake_rank(receiver, crate::fd::inherited(crate::fd::WAKE));
        }
    }
}
