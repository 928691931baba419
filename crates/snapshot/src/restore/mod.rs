//! Turns the calling process into a captured one.
//!
//! All that can fail for a reason is done first, in ordinary Rust: checking the platform and opening
//! every file. The rest replaces the very code that would do it, so it is written down as a script
//! of system calls, and run from a corner of the address space that neither process uses.

mod descriptors;
mod executable;
mod memory;
mod script;
pub(crate) mod thread_files;
mod vdso;

use std::convert::Infallible;
use std::ffi::OsStr;
use std::fs::File;
use std::num::NonZeroUsize;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use self::descriptors::{Descriptors, Numbers};
use self::memory::AddressSpace;
use self::script::Script;
use crate::error::Doing;
use crate::image::{Header, Image};
use crate::launcher::{self, Streams};
use crate::layout::Layout;
use crate::platform::Platform;
use crate::process::Limit;
use crate::sys::{self, SignalsBlocked, syscall};
use crate::thread::Rseq;
use crate::vdso::Place;
use crate::{RestoreError, procfs};

/// The exit code of a process whose restore failed after the point of no return.
pub const RESTORE_FAILED: i32 = 113;

/// Gives the present path of a file that the captured process had mapped or open, or says why there is none.
pub type Locate<'a> = &'a dyn Fn(&[u8]) -> Result<Vec<u8>, String>;

/// Becomes the process whose image starts at `offset` in `image`. Returns only if that is impossible.
/// An image that is open for writing is used up.
///
/// The caller must have a single thread. Its descriptors are closed, except those that the image
/// inherits. A failure after its memory is gone writes one line to stderr and exits with [`RESTORE_FAILED`].
///
/// The caller's command line is run once more if it was started with another limit on its stack than that process,
/// and must then make the same call.
pub fn restore(image: File, offset: u64, locate: Locate) -> RestoreError {
    restore_alone(image, offset, locate, false)
}

/// The same for a process that has done nothing since its capture, and checks the shared mappings that it watches.
pub fn resume(image: File, offset: u64, locate: Locate) -> RestoreError {
    restore_alone(image, offset, locate, true)
}

fn restore_alone(image: File, offset: u64, locate: Locate, is_resumed: bool) -> RestoreError {
    let Err(error) = (layout_of(&image, offset).and_then(Layout::adopt))
        .and_then(|_| try_restore(image, offset, locate, None, is_resumed));
    error
}

/// For a caller whose children are to become these images. Its command line is run once more if one of them was started
/// with a larger stack, and the hard limit allows that.
pub fn make_room_for(images: &[File]) {
    let layouts = images.iter().filter_map(|image| layout_of(image, 0).ok()).chain([Layout::own()]);
    let _ = layouts.max_by_key(|layout| layout.stack_limit).map(Layout::adopt);
}

fn layout_of(image: &File, offset: u64) -> Result<Layout, RestoreError> {
    let (header, manifest) = Header::read(image, offset)?;
    Ok(Image::parse(&manifest, header.manifest.at)?.process.layout)
}

/// The same, where each of `given` is a descriptor of the image's, and one of the caller's that takes its place.
/// The caller is never started again.
///
/// `AT_FDCWD` stands for the working directory. A caller that gives that vouches for every file, so none is opened by its path.
pub fn restore_sharing(image: File, offset: u64, locate: Locate, given: &[(i32, i32)]) -> RestoreError {
    let Err(error) = try_restore(image, offset, locate, Some(given), false);
    error
}

fn try_restore(
    file: File,
    offset: u64,
    locate: Locate,
    shared: Option<&[(i32, i32)]>,
    is_resumed: bool,
) -> Result<Infallible, RestoreError> {
    let given = shared.unwrap_or_default();
    let (header, manifest) = Header::read(&file, offset)?;
    let image = Image::parse(&manifest, header.manifest.at)?;
    if let Some(difference) = Platform::get().difference_from(&image.process.platform) {
        return Err(RestoreError::Platform(difference));
    }
    check_own_process()?;
    // The captured limits come back at the end. Until then, nothing of ours should be in the way.
    for kind in
        [libc::RLIMIT_NOFILE, libc::RLIMIT_AS, libc::RLIMIT_DATA, libc::RLIMIT_NPROC, libc::RLIMIT_FSIZE]
    {
        Limit { soft: u64::MAX, hard: u64::MAX }
            .set_as_far_as_allowed(kind as usize)
            .doing("raise a limit")?;
    }

    let numbers = Numbers::needed_by(&image);
    let file = File::from(numbers.move_aside(file.into())?);
    let directory = match given.iter().find(|(fd, _)| *fd == libc::AT_FDCWD) {
        Some(&(_, ours)) => rustix::io::dup(sys::borrow(ours)),
        None => rustix::fs::open(image.process.directory, OFlags::PATH | OFlags::DIRECTORY, Mode::empty()),
    };
    let directory = directory.map_err(file_error("enter the working directory", image.process.directory))?;
    let directory = numbers.move_aside(directory)?;
    let mut space = AddressSpace::prepare(&image, &numbers, locate, is_resumed)?;
    let descriptors = Descriptors::prepare(&image, &numbers, &file, offset, locate, given)?;
    space.find_unlinked(&descriptors)?;

    let write_script = |script: &mut Script| {
        space.replace(script, file.as_raw_fd(), offset);
        script.on_failure("the working directory could not be entered");
        script.call(libc::SYS_fchdir, &[directory.as_raw_fd() as u64]);
        descriptors.install(script);
        script.call(libc::SYS_arch_prctl, &[sys::ARCH_SET_FS, image.process.thread_pointer]);
    };
    let loaded = script::load(|range| image.leaves_free(range), space.vdso.place, write_script)?;

    let _blocked = SignalsBlocked::new();
    if let Some(program) = space.program().filter(|_| shared.is_none()) {
        executable::run_as(program, || loaded.as_executable(image.process.stack_pointer, &space.vdso));
    }
    // Otherwise the kernel would go on writing to our old thread block, by then the program's memory.
    Rseq::get().map_or(Ok(()), Rseq::unregister).doing("unregister rseq")?;
    // SAFETY: we are the only thread, signals are blocked, and the script puts back a whole process.
    unsafe { loaded.run(image.process.stack_pointer) }
}

fn check_own_process() -> Result<(), RestoreError> {
    let threads =
        procfs::open(c"/proc/self/task").and_then(rustix::fs::fstat).doing("count threads")?.st_nlink - 2;
    if threads != 1 {
        let doing = "restore into a process that has other threads";
        return Err(RestoreError::System { doing, source: Errno::BUSY.into() });
    }
    Ok(())
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

fn file_error(doing: &'static str, path: &[u8]) -> impl Fn(Errno) -> RestoreError {
    move |errno| RestoreError::File { doing, path: as_path(path).into(), source: errno.into() }
}

/// What the script leaves for the resumed main thread, which gets its address as the message.
#[derive(Clone, Copy)]
#[repr(C)]
struct Handover {
    script_start: u64,
    script_len: u64,
    streams: Streams,
    vdso: Place,
}

/// # Safety
/// `message` is what the script resumed this thread with.
pub(crate) unsafe fn take_over(message: NonZeroUsize) {
    // SAFETY: the handover lies in the script's memory, which nothing uses after it has been read.
    unsafe {
        let handover = *(message.get() as *const Handover);
        launcher::note_streams(handover.streams);
        handover.vdso.make_current();
        crate::affinity::note_given();
        let _ = syscall!(SYS_munmap, handover.script_start, handover.script_len);
    }
}

const FAILURE_PREFIX: &str = "regrow: the restore failed part-way: ";

/// Gives up after the point of no return, when nothing in libc can be trusted yet.
pub(crate) fn abandon(why: &str) -> ! {
    let line = [FAILURE_PREFIX, why, "\n"].map(|part| std::io::IoSlice::new(part.as_bytes()));
    let _ = rustix::io::writev(sys::borrow(2), &line);
    loop {
        // SAFETY: it does not return.
        let _ = unsafe { syscall!(SYS_exit_group, RESTORE_FAILED) };
    }
}
