//! `regrow __finish IMAGE... ID... OPEN...`: what a restored rank becomes as it exits, if a script had started it.
//!
//! Each IMAGE is a descriptor that holds a process of that script, captured as it waited for the one before.
//! Each ID names a file among the claims, which makes the process id that an image had answer until it has ended.
//! Each OPEN is a descriptor that takes the place of some of theirs, as `FILE:PLACE FD PLACE FD ...`. A PLACE counts
//! images, and the FD of a working directory is `AT_FDCWD`.

use regrow_shm::{Board, Life, fd};
use rustix::process::{Pid, Signal, WaitOptions};
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;

/// A file, and who had it at which descriptor.
type Open = (OwnedFd, Vec<[i32; 2]>);

fn parse_open(word: &[u8]) -> Option<Open> {
    let (file, holders) = str::from_utf8(word).ok()?.split_once(':')?;
    let holders: Vec<i32> = holders.split_whitespace().map(|it| it.parse().ok()).collect::<Option<_>>()?;
    // SAFETY: the rank left the file there, and nothing else owns it.
    Some((unsafe { OwnedFd::from_raw_fd(file.parse().ok()?) }, holders.as_chunks().0.to_vec()))
}

pub struct Arguments {
    pub images: Vec<File>,
    ids: Vec<Vec<u8>>,
    pub open: Vec<Open>,
}

impl Arguments {
    /// Call once. It also prepares this process to restore those images, and to wait for them.
    pub fn take() -> Option<Arguments> {
        let words = std::env::args_os().skip(2).map(OsStringExt::into_vec);
        let (open, images): (Vec<_>, Vec<_>) = words.partition(|word| word.contains(&b':'));
        let (ids, images): (Vec<_>, Vec<_>) = images.into_iter().partition(|word| word.contains(&b'/'));
        let images: Vec<RawFd> =
            images.iter().map(|word| str::from_utf8(word).ok()?.parse().ok()).collect::<Option<_>>()?;
        Board::inherited()?;
        let open = open.iter().map(|word| parse_open(word)).collect::<Option<_>>()?;
        // SAFETY: the rank left the images there, and nothing else owns them.
        let images = Vec::from_iter(images.into_iter().map(|image| unsafe { File::from_raw_fd(image) }));
        regrow_snapshot::make_room_for(&images);
        for (output, stream) in fd::OUTPUTS.into_iter().zip([1, 2]) {
            // SAFETY: this replaces what the rank printed to, which nothing here owns.
            unsafe { libc::dup2(output, stream) };
        }
        // SAFETY: no handler is set. The program may have ignored the signal.
        unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
        Some(Arguments { images, ids, open })
    }
}

/// Restores the image in a child, which calls `prepare` first.
pub fn start(
    board: &Board<impl AsFd>,
    image: File,
    place: i32,
    open: &[Open],
    prepare: impl Fn(),
) -> Option<Pid> {
    let given = Vec::from_iter(open.iter().flat_map(|(file, holders)| {
        holders.iter().filter(|holder| holder[0] == place).map(|holder| (holder[1], file.as_raw_fd()))
    }));
    // SAFETY: this process has one thread.
    let child = unsafe { libc::fork() };
    if child == 0 {
        prepare();
        let error = regrow_snapshot::restore_sharing(image, 0, &crate::code::locate, &given);
        board.complain(&format!("the script that started it cannot be brought back: {error}"));
        std::process::exit(regrow_snapshot::RESTORE_FAILED);
    }
    Pid::from_raw(child.max(0))
}

pub fn finish() -> ! {
    let (Some(Arguments { images, ids, mut open }), Some(board)) = (Arguments::take(), Board::inherited())
    else {
        eprintln!("regrow: only a rank finishes its script");
        std::process::exit(2);
    };
    take_back_input(&board);
    for (image, place) in images.into_iter().zip(0..) {
        let child = start(&board, image, place, &open, || ());
        // A description that stayed open here would keep its locks after the script had closed it.
        open.retain(|(_, holders)| holders.iter().any(|holder| holder[0] > place));
        match child.map(|child| rustix::process::waitpid(Some(child), WaitOptions::empty())) {
            Some(Ok(Some((_, status)))) if board.complaint().is_none() => {
                board.set_child_status(status.as_raw())
            }
            _ => crash(),
        }
        let life = child.map(|child| Life::Running(child.as_raw_pid() as u32));
        board.members().position(|it| Some(it.life) == life).inspect(|&it| board.set_life(it, Life::Gone));
        ids.get(place as usize).into_iter().for_each(|id| forget_id(&board, id));
    }
    let status = board.child_status();
    if libc::WIFEXITED(status) { std::process::exit(libc::WEXITSTATUS(status)) } else { crash() }
}

/// The program may have closed its stdin, or put another file there.
#[expect(clippy::disallowed_methods, reason = "this process has no event loop")]
fn take_back_input(board: &Board<impl AsFd>) {
    if board.input().is_some() {
        let input = File::open(board.input_path()).unwrap_or_else(|_| crash());
        // SAFETY: nothing here owns what this replaces.
        unsafe { libc::dup2(input.as_raw_fd(), 0) };
    }
}

#[expect(clippy::disallowed_methods, reason = "this process has no event loop")]
fn forget_id(board: &Board<impl AsFd>, name: &[u8]) {
    use regrow_undo::outage::{is_outage, wait_out};
    let path = [&board.claims()[..], b"/", name].concat();
    // An earlier incarnation may have come this far.
    match wait_out(|&errno| is_outage(errno), |_| rustix::fs::unlink(&path[..])) {
        Ok(()) | Err(rustix::io::Errno::NOENT) => {}
        Err(errno) => {
            board.complain(&format!("its script cannot use the job directory: {errno}"));
            crash()
        }
    }
}

/// The daemon then halts the job if there is a complaint, and otherwise restarts the rank.
pub fn crash() -> ! {
    loop {
        let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
    }
}
