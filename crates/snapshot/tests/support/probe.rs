//! A preloaded library that lets a program in any language capture itself and die.
//!
//! `PROBE_MODE` is `plain` (do nothing), `capture` (capture, and run on) or `crash`. The image goes to
//! `PROBE_IMAGE`. `PROBE_FORCE` and `PROBE_IGNORE_FD` set the options.

use std::env;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::sync::Mutex;

use regrow_snapshot::{CaptureError, Captured, Options, Origin, Staging, Surroundings};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Signal, getpid, kill_process};

regrow_snapshot::interpose_locks!();

/// Not a multiple of anything, so that nothing can rely on an image being aligned in its file.
const IMAGE_OFFSET: u64 = 1001;

static STAGING: Mutex<Option<(RawFd, Staging)>> = Mutex::new(None);

const SURROUNDINGS: Surroundings = Surroundings {
    origin: |path| if is_machines(path) { Origin::Machine } else { Origin::Job },
    is_service: is_machines,
};

fn is_machines(name: &[u8]) -> bool {
    name.windows(9).any(|part| part == b"/machine-")
}

fn mode() -> String {
    env::var("PROBE_MODE").unwrap()
}

/// Captures into staging. Returns the image's length, 0 in a restored process, or -1 if refused.
#[unsafe(no_mangle)]
pub extern "C" fn probe_capture() -> i64 {
    let mut slot = STAGING.lock().unwrap();
    let (_, staging) = slot.get_or_insert_with(|| {
        let fd = memfd_create("regrow-staging", MemfdFlags::CLOEXEC).unwrap().into_raw_fd();
        (fd, Staging::new(fd))
    });
    let ignored: Vec<RawFd> = env::var("PROBE_IGNORE_FD").iter().map(|fd| fd.parse().unwrap()).collect();
    let options = Options {
        ignore_fds: &ignored,
        force: env::var("PROBE_FORCE").is_ok(),
        surroundings: SURROUNDINGS,
        ..Options::default()
    };
    let mut pauses = 0;
    match regrow_snapshot::capture(staging, &options, &mut || pauses += 1) {
        Ok(Captured::Original { len, unrestorable }) => {
            assert_eq!(pauses, 1);
            unrestorable.iter().for_each(|name| println!("forced: {name}"));
            len as i64
        }
        Ok(Captured::Restored) => {
            assert_eq!(pauses, 0);
            *slot = None;
            0
        }
        Err(CaptureError::Unsupported(names)) => {
            assert_eq!(pauses, 0);
            names.iter().for_each(|name| println!("refused: {name}"));
            -1
        }
        Err(error) => panic!("{error}"),
    }
}

/// Captures and stores an image. Returns 1 if this process is doomed, and must call `probe_crash`.
#[unsafe(no_mangle)]
pub extern "C" fn probe_save() -> i32 {
    if mode() == "plain" {
        return 0;
    }
    // Twice, because fresh staging and used staging are filled in different ways. Which of the two
    // images is kept alternates along a chain.
    static SAVES: Mutex<u32> = Mutex::new(0);
    *SAVES.lock().unwrap() += 1;
    let captures = 1 + *SAVES.lock().unwrap() % 2;
    let mut len = 0;
    for _ in 0..captures {
        len = probe_capture();
        if len <= 0 {
            return 0;
        }
    }
    let fd = STAGING.lock().unwrap().as_ref().unwrap().0;
    // SAFETY: the staging descriptor is never closed.
    let mut staged = File::from(unsafe { BorrowedFd::borrow_raw(fd) }.try_clone_to_owned().unwrap());
    let mut image = File::create(env::var("PROBE_IMAGE").unwrap()).unwrap();
    staged.rewind().unwrap();
    image.seek(SeekFrom::Start(IMAGE_OFFSET)).unwrap();
    io::copy(&mut staged.take(len as u64), &mut image).unwrap();
    i32::from(mode() == "crash")
}

#[unsafe(no_mangle)]
pub extern "C" fn probe_crash() {
    kill_process(getpid(), Signal::KILL).unwrap();
}

#[unsafe(no_mangle)]
pub extern "C" fn probe_die_and_return() {
    if probe_save() == 1 {
        probe_crash();
    }
}
