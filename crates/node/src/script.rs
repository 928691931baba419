//! `regrow __finish IMAGE... SHARED...`: what a restored rank becomes as it exits, if a script had started it.
//!
//! Each IMAGE is a descriptor that holds a process of that script, captured as it waited for the one before.
//! Each SHARED is an open file that they share, as `FLAGS OFFSET PLACE FD PLACE FD ...:PATH`. A PLACE counts images.

use regrow_shm::{Board, fd};
use rustix::fs::{Mode, OFlags, SeekFrom};
use rustix::process::{Pid, Signal, WaitOptions};
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;

/// The file, and who had it at which descriptor.
#[expect(clippy::disallowed_methods, reason = "this process is not the daemon")]
fn open_shared(word: &[u8]) -> Result<(OwnedFd, Vec<[u64; 2]>), String> {
    let (numbers, path) = word.split_at(word.iter().position(|&byte| byte == b':').unwrap_or(0));
    let numbers = Vec::from_iter(String::from_utf8_lossy(numbers).split(' ').flat_map(str::parse::<u64>));
    let ([[flags, offset], holders @ ..], _) = numbers.as_chunks() else { return Err("bad usage".into()) };
    let path = crate::code::locate(&path[1..])?;
    let flags = OFlags::from_bits_retain(*flags as u32) - (OFlags::TMPFILE | OFlags::NOFOLLOW);
    let file = rustix::fs::open(&path[..], flags, Mode::empty())
        .and_then(|file| rustix::fs::seek(&file, SeekFrom::Start(*offset)).map(|_| file))
        .map_err(|errno| format!("{}: {errno}", String::from_utf8_lossy(&path)))?;
    Ok((file, holders.to_vec()))
}

pub fn finish() -> ! {
    let words = std::env::args_os().skip(2).map(OsStringExt::into_vec);
    let (shared, images): (Vec<_>, Vec<_>) = words.partition(|word| word.contains(&b':'));
    let images: Option<Vec<RawFd>> =
        images.iter().map(|word| str::from_utf8(word).ok()?.parse().ok()).collect();
    let (Some(images), Some(board)) = (images, Board::inherited()) else {
        eprintln!("regrow: only a rank finishes its script");
        std::process::exit(2);
    };
    for (output, stream) in fd::OUTPUTS.into_iter().zip([1, 2]) {
        // SAFETY: this replaces what the rank printed to, which nothing here owns.
        unsafe { libc::dup2(output, stream) };
    }
    let shared: Result<Vec<_>, _> = shared.iter().map(|word| open_shared(word)).collect();
    let shared = shared.unwrap_or_else(|error| {
        board.complain(&format!("the script that started it cannot be brought back: {error}"));
        crash()
    });
    for (image, place) in images.into_iter().zip(0..) {
        let given = Vec::from_iter(shared.iter().flat_map(|(file, holders)| {
            holders
                .iter()
                .filter(|holder| holder[0] == place)
                .map(|holder| (holder[1] as RawFd, file.as_raw_fd()))
        }));
        // SAFETY: this process has one thread.
        let child = unsafe { libc::fork() };
        if child == 0 {
            // SAFETY: the rank left the image there, and nothing else owns it.
            let image = unsafe { File::from_raw_fd(image) };
            let error = regrow_snapshot::restore_sharing(image, 0, &crate::code::locate, &given);
            board.complain(&format!("the script that started it cannot be brought back: {error}"));
            std::process::exit(regrow_snapshot::RESTORE_FAILED);
        }
        let child = Pid::from_raw(child.max(0));
        match child.map(|child| rustix::process::waitpid(Some(child), WaitOptions::empty())) {
            Some(Ok(Some((_, status)))) if board.complaint().is_none() => {
                board.set_child_status(status.as_raw())
            }
            _ => crash(),
        }
    }
    let status = board.child_status();
    if libc::WIFEXITED(status) { std::process::exit(libc::WEXITSTATUS(status)) } else { crash() }
}

/// The daemon then halts the job if there is a complaint, and otherwise restarts the rank.
pub fn crash() -> ! {
    loop {
        let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
    }
}
