//! Remembers which pipes the launcher gave this process as descriptors 0, 1 and 2.
//!
//! They must be noted at start-up: a program may move its stdout to another number, put a file in its
//! place, and move it back after the capture.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{FileType, Stat, fstat, major, minor};

use crate::layout::Layout;
use crate::sys;

/// The device and inode of each stream, or zeroes.
static STREAMS: [[AtomicU64; 2]; 3] = [const { [AtomicU64::new(0), AtomicU64::new(0)] }; 3];

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START_UP: extern "C" fn() = {
    extern "C" fn note() {
        note_streams(current_streams());
        Layout::own();
        crate::affinity::note_given();
    }
    note
};

pub type Streams = [[u64; 2]; 3];

/// Files and `/dev/null` are left out: those can be opened again, whoever opened them first.
pub fn current_streams() -> Streams {
    [0, 1, 2].map(|fd| match fstat(sys::borrow(fd)) {
        Ok(status) if !can_be_reopened(&status) => [status.st_dev, status.st_ino],
        _ => [0, 0],
    })
}

pub fn note_streams(streams: Streams) {
    for (noted, value) in STREAMS.as_flattened().iter().zip(streams.as_flattened()) {
        noted.store(*value, Relaxed);
    }
}

/// Says which pipes the launcher really gave: as stdin, by its device and inode, and as stdout and stderr, by descriptors
/// of theirs. A script in between may have swapped them, or put its own there, which do not come back.
pub fn launcher_gave(input: Option<[u64; 2]>, outputs: [RawFd; 2]) {
    STREAMS[0].iter().zip(input.unwrap_or_default()).for_each(|(noted, value)| noted.store(value, Relaxed));
    for ([device, inode], output) in STREAMS[1..].iter().zip(outputs) {
        let given = fstat(sys::borrow(output)).map_or((0, 0), |status| (status.st_dev, status.st_ino));
        device.store(given.0, Relaxed);
        inode.store(given.1, Relaxed);
    }
}

/// Which of the launcher's streams `fd` is. If the launcher gave the same one twice, `fd`'s own.
pub fn stream_of(fd: RawFd, status: &Stat) -> Option<u8> {
    let is = |stream: &RawFd| {
        STREAMS.get(*stream as usize).is_some_and(|[device, inode]| {
            (device.load(Relaxed), inode.load(Relaxed)) == (status.st_dev, status.st_ino)
        })
    };
    [fd, 1, 2, 0].into_iter().find(is).map(|stream| stream as u8)
}

/// Files, directories, and the devices that have no state: null, zero, full, random and urandom.
pub fn can_be_reopened(status: &Stat) -> bool {
    match FileType::from_raw_mode(status.st_mode) {
        FileType::RegularFile | FileType::Directory => true,
        FileType::CharacterDevice => {
            matches!((major(status.st_rdev), minor(status.st_rdev)), (1, 3 | 5 | 7..=9))
        }
        _ => false,
    }
}
