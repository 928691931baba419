//! Stop and copy: park the other threads, write the image into staging, and let them go.

mod descriptors;
mod identities;
mod memory;
pub(crate) mod pagemap;
mod writer;

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use rustix::io::Errno;
use rustix::thread::{Timespec, nanosleep};

use self::descriptors::OpenFile;
use self::identities::Identities;
pub use self::memory::note_call;
pub(crate) use self::memory::while_readable;
use self::writer::Writer;
use crate::error::{Doing, Failure};
use crate::image::{self, Record};
use crate::layout::Layout;
use crate::loader::Loader;
use crate::park::{Link, Parked};
use crate::platform::Platform;
use crate::process::Process;
use crate::procfs::{self, Lossy, ProcPath};
use crate::restore::abandon;
use crate::scratch::{self, Table};
use crate::staging::{BoundedSink, Sink, WaitForRoom};
use crate::sys::{SignalsBlocked, syscall, thread_pointer};
use crate::thread::Rseq;
use crate::vdso::Place;
use crate::{CaptureError, Staging, context};

#[derive(Clone, Copy, Default)]
pub struct Options<'a> {
    /// Descriptors that a restored process inherits, at the same numbers, from the restoring one.
    /// The launcher's stdin, stdout and stderr are inherited too, wherever the program has moved them.
    pub ignore_fds: &'a [RawFd],
    /// Descriptors that come back as empty files in memory, for the caller to put the right files in their places.
    pub placeholder_fds: &'a [RawFd],
    /// Mappings of files that lie within these come back with stand-ins, whatever has become of the files.
    /// One that is shared and writable stays so, as anonymous memory.
    pub copied_memory: &'a [std::ops::Range<u64>],
    /// Mappings that begin within what this gives do not come back.
    pub ignore_memory: Option<fn() -> std::ops::Range<usize>>,
    pub substitutes: &'a [Substitute],
    pub surroundings: Surroundings,
    /// What the caller knows of shared mappings of files.
    pub shared_memory: &'a [SharedMemory],
    /// Come back in `/`, for the caller to enter the right working directory.
    pub forgets_directory: bool,
    /// Come back without any children, for the caller to make up for that.
    pub leaves_out_children: bool,
    /// The same for only these, which have ended.
    pub ended_children: &'a [i32],
    /// Succeed even if something cannot come back. The image then holds only the names of those things.
    pub force: bool,
    /// Something that the caller knows cannot come back.
    pub unrestorable: Option<&'a str>,
    /// Without it, staging takes as much memory as the image.
    pub wait_for_room: Option<WaitForRoom<'a>>,
}

/// A file that holds the same as a mapped one, and that a restore is to map in its place.
#[derive(Clone, Debug)]
pub struct Substitute {
    pub addresses: std::ops::Range<u64>,
    /// Of the file that is mapped now.
    pub inode: u64,
    pub path: Vec<u8>,
}

/// Whose a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A restore needs the same at its path.
    Job,
    /// Likewise, and its path says what it holds.
    Kept,
    /// Another machine may have other contents or none, and so may this one later. The image holds it.
    Machine,
}

/// How to tell what belongs to the machine. By default nothing does.
#[derive(Clone, Copy)]
pub struct Surroundings {
    /// Takes a path. It is called while threads are parked, as the next is.
    pub origin: fn(&[u8]) -> Origin,
    /// Takes the `sockaddr` of a socket's peer. Such a socket comes back closed, as if its server had been restarted.
    pub is_service: fn(&[u8]) -> bool,
}

impl Default for Surroundings {
    fn default() -> Self {
        Self { origin: |_| Origin::Job, is_service: |_| false }
    }
}

#[derive(Clone, Debug)]
pub struct SharedMemory {
    pub addresses: std::ops::Range<u64>,
    /// It was made through a descriptor that may write, so it can be made writable.
    pub may_store: bool,
    /// The caller checks the file itself after [`resume`](crate::resume).
    pub is_watched: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Captured {
    /// The first `len` bytes of staging are the image. It restores only if `unrestorable` is empty.
    Original { len: u64, unrestorable: Vec<String> },
    /// This is a new process. Mappings of memfds named `regrow-*` are gone, and so are their
    /// descriptors, unless they were inherited.
    Restored,
}

/// All the memory that a capture works in. None of it is in the image.
pub(crate) struct Workspace {
    pub sink: Sink,
    manifest: Table<u8>,
    text: Table<u8>,
    files: Table<OpenFile>,
    identities: Identities,
}

impl Workspace {
    pub fn new(sink: Sink) -> Result<Self, Errno> {
        let identities = Identities::new()?;
        Ok(Self { sink, manifest: Table::new()?, text: Table::new()?, files: Table::new()?, identities })
    }
}

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
/// The thread that is writing an image, or zero.
static COPIER: AtomicUsize = AtomicUsize::new(0);

/// Whether this thread is in the middle of a capture. Memory is copied piece by piece, so whatever changed a heap now
/// would leave the image with one half of the change.
#[inline]
pub fn is_copying() -> bool {
    let copier = COPIER.load(Relaxed);
    copier != 0 && copier == thread_pointer()
}

/// Copies the calling process into `staging`. Returns once here, and once in each process restored
/// from the image. Any thread may call it.
///
/// `while_paused` runs in the original, after a successful copy, while the other threads are still
/// parked. It must not allocate or take a lock. Those threads are parked by a signal, so calls that
/// the kernel never restarts (`nanosleep`, `poll`) return `EINTR` in them, unless they are an [`Attempt`](crate::Attempt).
pub fn capture(
    staging: &mut Staging,
    options: &Options,
    while_paused: &mut dyn FnMut(),
) -> Result<Captured, CaptureError> {
    let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);

    // Whatever allocates or takes a lock on first use has its first use here.
    let vdso = Place::current().doing("examine the vdso")?;
    Platform::get();
    Rseq::get();
    Loader::get();
    let workspace = staging.workspace().doing("map the staging memory")?;
    workspace.sink.prepare().doing("map the staging memory")?;

    let len = match pause(workspace, vdso, options, while_paused)? {
        Outcome::Restored => return Ok(Captured::Restored),
        Outcome::Refused => None,
        Outcome::Copied { len } => Some(len),
    };
    let unrestorable = image::records(&workspace.manifest)
        .filter_map(
            |record| if let Ok(Record::Unrestorable(name)) = record { Some(name.to_owned()) } else { None },
        )
        .collect();
    match len {
        Some(len) => Ok(Captured::Original { len, unrestorable }),
        None => Err(CaptureError::Unsupported(unrestorable)),
    }
}

/// Runs `action` while no other thread does, under the rules of a capture.
pub(crate) fn while_parked(action: &mut dyn FnMut() -> Result<(), Errno>) -> Result<(), Errno> {
    let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    let mut text = Table::new()?;
    let _blocked = SignalsBlocked::new();
    let own = Link::for_this_thread();
    let parked = Parked::all(&own, &mut text)?;
    if parked.is_complete() { action() } else { Err(Errno::BUSY) }
}

enum Outcome {
    Copied { len: u64 },
    Refused,
    Restored,
}

fn pause(
    workspace: &mut Workspace,
    vdso: Place,
    options: &Options,
    while_paused: &mut dyn FnMut(),
) -> Result<Outcome, Failure> {
    let _blocked = SignalsBlocked::new();
    let own = Link::for_this_thread();
    let parked = park_outside_loader(&own, &mut workspace.text).doing("stop the other threads")?;
    let process = Process::save(&parked, &mut workspace.text).doing("read signals and timers")?;

    let mut outcome = Ok(Outcome::Refused);
    let resumed = context::mark(&own.thread.context, &mut || {
        COPIER.store(thread_pointer(), Relaxed);
        outcome = write_image(workspace, vdso, options, &parked, &process);
    });
    COPIER.store(0, Relaxed);
    if let Some(message) = resumed {
        scratch::note_restore();
        parked.resume(message);
        Loader::get().hand_over(&parked);
        let present =
            |former| parked.threads().find(|it| it.captured_tid == former).map(|it| it.tid.load(Relaxed));
        crate::owners::rename_owners(present);
        if crate::restore::thread_files::reopen(present).is_err() {
            abandon("its descriptors could not be listed");
        }
        if process.restore(&parked).is_err() {
            abandon("the kernel refused a timer, a signal or a limit");
        }
        return Ok(Outcome::Restored);
    }
    if let Ok(Outcome::Copied { .. }) = outcome {
        while_paused();
    }
    outcome
}

/// A thread that is still in the loader after a few tries is deep inside it, and can be restored there.
fn park_outside_loader<'own>(own: &'own Link, text: &mut Table<u8>) -> Result<Parked<'own>, Errno> {
    for _ in 0..5 {
        let parked = Parked::all(own, text)?;
        if !parked.is_complete() || !Loader::get().is_locked_by_other_than(own.thread.captured_tid) {
            return Ok(parked);
        }
        drop(parked);
        let _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: 200_000 });
    }
    Parked::all(own, text)
}

fn write_image(
    workspace: &mut Workspace,
    vdso: Place,
    options: &Options,
    parked: &Parked,
    process: &Process,
) -> Result<Outcome, Failure> {
    let Workspace { sink, manifest, text, files, identities } = workspace;
    let sink = BoundedSink { sink, room: options.wait_for_room };
    let mut writer = Writer::new(sink, manifest).doing("write to the staging memory")?;
    if let Some(name) = options.unrestorable {
        writer.refuse(format_args!("{name}")).doing("describe the process")?;
    }
    refuse_stragglers(&mut writer, parked, text).doing("list the threads")?;
    if !options.leaves_out_children {
        refuse_children(&mut writer, parked, options.ended_children, text)
            .doing("list the child processes")?;
    }
    if process.timers().incomplete {
        let name = format_args!("a timer on one thread's CPU clock, or more than 64 timers");
        writer.refuse(name).doing("list the timers")?;
    }
    if process.has_too_many_signals() {
        writer.refuse(format_args!("more than 64 pending signals")).doing("list the signals")?;
    }
    descriptors::save(&mut writer, options, files, text).doing("save the open files")?;
    memory::save(&mut writer, options, files, identities, text).doing("copy memory into staging")?;
    save_process(&mut writer, vdso, options, parked, text).doing("describe the process")?;
    if writer.has_refused() && !options.force {
        return Ok(Outcome::Refused);
    }
    Ok(Outcome::Copied { len: writer.finish().doing("write to the staging memory")? })
}

fn refuse_stragglers(writer: &mut Writer, parked: &Parked, text: &mut Table<u8>) -> Result<(), Errno> {
    parked.for_each_straggler(|tid| {
        let path = ProcPath::new(format_args!("/proc/self/task/{tid}/comm"));
        let name = Lossy(procfs::read(path.as_c_str(), text).unwrap_or_default().trim_ascii());
        writer.refuse(format_args!("a thread that will not stop for a checkpoint ({name}, tid {tid})"))
    })?;
    if !parked.is_complete() && !writer.has_refused() {
        writer.refuse(format_args!("a thread that stopped too late for the checkpoint"))?;
    }
    Ok(())
}

fn refuse_children(
    writer: &mut Writer,
    parked: &Parked,
    ended: &[i32],
    text: &mut Table<u8>,
) -> Result<(), Errno> {
    for thread in parked.threads() {
        let path = ProcPath::new(format_args!("/proc/self/task/{}/children", thread.captured_tid));
        for child in procfs::words(procfs::read(path.as_c_str(), text)?) {
            if ended.contains(&(procfs::decimal(child)? as i32)) {
                continue;
            }
            let path = ProcPath::new(format_args!("/proc/{}/comm", Lossy(child)));
            let mut name = [0; 16];
            let len = procfs::open(path.as_c_str()).and_then(|file| rustix::io::read(file, &mut name));
            let name = Lossy(name[..len.unwrap_or(0)].trim_ascii());
            writer.refuse(format_args!("a child process ({name}, pid {})", Lossy(child)))?;
        }
    }
    Ok(())
}

fn save_process(
    writer: &mut Writer,
    vdso: Place,
    options: &Options,
    parked: &Parked,
    text: &mut Table<u8>,
) -> Result<(), Errno> {
    let mut directory = [0u8; libc::PATH_MAX as usize];
    // SAFETY: the kernel fills at most the buffer, and returns a length that counts the NUL.
    let directory = match unsafe { syscall!(SYS_getcwd, directory.as_mut_ptr(), directory.len()) } {
        _ if options.forgets_directory => b"/",
        Ok(len) => &directory[..len - 1],
        Err(_) => return writer.refuse(format_args!("a working directory that has been deleted")),
    };
    let Some(main) = parked.main_thread().filter(|_| !writer.has_refused()) else { return Ok(()) };

    // Fields are numbered as in proc(5). The second is a name, which may contain anything.
    let status = procfs::read(c"/proc/self/stat", text)?;
    let after_name = status.rsplit(|&byte| byte == b')').next().unwrap_or_default();
    let field =
        |number: usize| procfs::decimal(procfs::words(after_name).nth(number - 3).unwrap_or_default());
    // SAFETY: asking for an impossible break only reports the present one.
    let heap_end = unsafe { syscall!(SYS_brk, 0)? } as u64;
    #[rustfmt::skip]
    let bounds = [
        field(26)?, field(27)?, field(45)?, field(46)?, field(47)?, heap_end,
        field(28)?, field(48)?, field(49)?, field(50)?, field(51)?,
    ];
    writer.record(&Record::Process(image::Process {
        platform: Platform::get(),
        layout: Layout::own(),
        vdso,
        vdso_code: vdso.bytes(),
        bounds,
        auxiliary_vector: procfs::read(c"/proc/self/auxv", text)?,
        directory,
        // SAFETY: this only asks.
        refuses_huge_pages: unsafe { syscall!(SYS_prctl, libc::PR_GET_THP_DISABLE)? } as u64,
        stack_pointer: main.context.stack_pointer() as u64,
        thread_pointer: main.pointer as u64,
    }))
}
