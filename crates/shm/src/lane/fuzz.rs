//! What reaches a lane's code from its socket, and from a rank with a wild pointer. See `regrow-fuzz-targets`.

pub use super::loggers::fuzz::{ask_samples, logger_lane};

use super::frame::{CARRIED, Frame, HEADER};
use super::{FURTHEST, LaneMemory, MOST_STREAMS, Outlet, Stream};
use std::os::unix::fs::FileExt;

/// Whatever is taken for a frame must be exactly what a sender would have written.
pub fn frames(bytes: &[u8]) {
    let (mut rest, mut at) = (bytes, 0);
    while let Ok(Some(frame)) = Frame::split_off(&mut rest, 4) {
        assert!(
            frame.streams() < 1 << 4 && bytes[at..].starts_with(&[&frame.header()[..], frame.bytes].concat())
        );
        at += HEADER + frame.bytes.len();
    }
}

pub fn frame_samples() -> Vec<Vec<u8>> {
    let encode = |stream, bytes| {
        let frame = Frame { stream, position: 9, carried: 1, digest: (stream == 3).then_some(5), bytes };
        [&frame.header()[..], bytes].concat()
    };
    vec![[encode(3, &[7; 20]), encode(0, &[]), encode(CARRIED, &[2; 9]), encode(1, &[1])].concat()]
}

/// The bytes are repeated over the whole header. Then the daemon does all that it ever does with a lane's memory.
pub fn memory(bytes: &[u8]) {
    let (memory, file) = LaneMemory::create(1).expect("there is memory");
    let wild = bytes.repeat(
        ((MOST_STREAMS + 1) * (size_of::<Outlet>() + size_of::<Stream>())).div_ceil(bytes.len().max(1)),
    );
    std::fs::File::from(file).write_all_at(&wild, 0).expect("there is memory");

    let _ = (memory.is_broken(), memory.current_read());
    for (outlet, inlet) in (0..MOST_STREAMS).map(|index| (memory.outlet(index), &memory.stream(index).inlet))
    {
        outlet.note_shipped_by_daemon(outlet.bytes_shipped());
        let state = outlet.state();
        assert!(state.shipped <= state.claimed && outlet.close() == state);
        let mark = inlet.taken().flatten();
        assert_eq!(inlet.close(), mark);
        // The target `daemon` takes it from there.
        assert!(state.claimed <= FURTHEST && mark.is_none_or(|mark| mark.position <= FURTHEST));
    }
    memory.retire();
}
