//! Starting and ending, and what a program may ask about its surroundings.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU32, AtomicU64};

use crate::abi::objects::Object;
use crate::abi::{Buffer, Language, Out, OutText, Slot, foreign};
use crate::collective::{self, Channel, Link};
use crate::comm::{Comm, Context};
use crate::constants::*;
use crate::error::{Result, ensure, natural};
use crate::handle::Handle;
use crate::info::Info;
use crate::{attribute, progress};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Unstarted,
    Running,
    Finalized,
}

// Atomic because any thread may ask for these at any time.
static PHASE: AtomicU8 = AtomicU8::new(Phase::Unstarted as u8);
static WORLD_RANK: AtomicU32 = AtomicU32::new(0);
static WORLD_SIZE: AtomicU32 = AtomicU32::new(0);
static THREAD_LEVEL: AtomicI32 = AtomicI32::new(THREAD_SINGLE);
static MAIN_THREAD: AtomicU64 = AtomicU64::new(0);

#[inline]
pub fn phase() -> Phase {
    match PHASE.load(Acquire) {
        0 => Phase::Unstarted,
        1 => Phase::Running,
        _ => Phase::Finalized,
    }
}

pub fn world_rank() -> u32 {
    WORLD_RANK.load(Relaxed)
}

pub fn world_size() -> u32 {
    WORLD_SIZE.load(Relaxed)
}

/// The address of the thread's control block which, unlike its id, survives a restore.
pub fn this_thread() -> u64 {
    // SAFETY: has no preconditions.
    unsafe { libc::pthread_self() }
}

fn start(thread_level: i32) -> Result<()> {
    ensure!(phase() == Phase::Unstarted, ERR_OTHER, "MPI was initialized before, and can be only once.");
    let (rank, size) = regrow_rank::init();
    crate::abi::layers::check_late_loads();
    warn_of_other_mpi();
    // As under MPICH, so that no line is lost if another rank ends the job.
    // SAFETY: the C library's own stream, which is given no buffer of ours.
    unsafe { libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IONBF, 0) };
    WORLD_RANK.store(rank, Relaxed);
    WORLD_SIZE.store(size, Relaxed);
    THREAD_LEVEL.store(thread_level, Relaxed);
    MAIN_THREAD.store(this_thread(), Relaxed);
    PHASE.store(Phase::Running as u8, Release);
    regrow_rank::send_unless_finalized(for_finalize(collective::parting_addresses)?);
    Ok(())
}

/// Whatever needs that library gets this one's calls, and passes them handles that mean nothing here.
fn warn_of_other_mpi() {
    let is_other = |it: &&Object| it.is_mpi && !it.has_own_abi() && !foreign::is_in_use();
    if let Some(other) = crate::abi::objects::loaded().iter().find(is_other) {
        regrow_rank::warn(format!(
            "has loaded {}, which is of an MPI with another ABI. Use the builds of its libraries that are made for MPICH",
            other.path.to_string_lossy()
        ));
    }
}

pub fn init() -> Result<()> {
    start(THREAD_SINGLE)
}

pub fn init_thread(required: i32, provided: Out) -> Result<()> {
    // Some models start threads that race for work if they may, and replay cannot follow those. Off, since others cannot
    // run without; set it if such a model halts at a failure. See journal/thread-multiple.md.
    let is_withheld =
        std::env::var_os("REGROW_NO_THREAD_MULTIPLE").is_some_and(|it| !it.is_empty() && it != "0");
    start(required.clamp(THREAD_SINGLE, if is_withheld { THREAD_SERIALIZED } else { THREAD_MULTIPLE }))?;
    // Many programs never look at what they were given.
    if required > THREAD_SERIALIZED {
        regrow_rank::threads::allow_multiple();
    }
    // The one way to fail is a null pointer, which MPICH allows here.
    query_thread(provided).or(Ok(()))
}

pub fn initialized(flag: Out) -> Result<()> {
    flag.set(phase() != Phase::Unstarted)
}

unsafe extern "C" {
    static stdout: *mut libc::FILE;
}

/// Lends `action` the link for the barrier of `MPI_Finalize`.
fn for_finalize<T>(action: impl FnOnce(Link<'_>) -> T) -> Result<T> {
    let world = Handle::<Comm>::new(COMM_WORLD).get()?;
    Ok(action(Channel::new(Context::FINALIZE.collective(), 0).link(&world)))
}

pub fn finalize() -> Result<()> {
    // Libraries hang their clean-up on these attributes, and it may still communicate.
    for comm in [COMM_SELF, COMM_WORLD] {
        attribute::delete_all(Handle::<Comm>::new(comm))?;
    }
    // Another rank may end the job while this one waits, and what this one has printed may say why.
    // SAFETY: the C library's own stream.
    unsafe { libc::fflush(stdout) };
    // Programs and their scripts go on to read what other ranks wrote before this call, which MPICH makes safe.
    for_finalize(|link| progress::block_on(collective::part(link)))?;
    progress::poll_background();
    crate::abi::layers::check_late_loads();
    regrow_rank::finalize();
    PHASE.store(Phase::Finalized as u8, Release);
    Ok(())
}

pub fn finalized(flag: Out) -> Result<()> {
    flag.set(phase() == Phase::Finalized)
}

pub fn abort(_: Handle<Comm>, code: i32) -> Result<()> {
    if phase() == Phase::Unstarted {
        crate::error::end_job(code, &format!("the program called MPI_Abort with code {code}."));
    }
    // The job's own report names the rank and the code.
    regrow_rank::abort(code)
}

pub fn query_thread(provided: Out) -> Result<()> {
    provided.set(THREAD_LEVEL.load(Relaxed))
}

pub fn is_thread_main(flag: Out) -> Result<()> {
    flag.set(MAIN_THREAD.load(Relaxed) == this_thread())
}

pub fn get_version(version: Out, subversion: Out) -> Result<()> {
    // That of the program's own header.
    let (major, minor) = match foreign::of(Language::C).map(|it| it.abi) {
        Some(foreign::Abi::OpenMpi) => (3, 1),
        Some(foreign::Abi::Standard) => (5, 0),
        None => (VERSION, SUBVERSION),
    };
    version.set(major)?;
    subversion.set(minor)
}

pub fn get_library_version(version: OutText, len: Out) -> Result<()> {
    let text = concat!("Regrow ", env!("CARGO_PKG_VERSION"), ", with the ABI of MPICH 4.0");
    version.set_with_len(text, MAX_LIBRARY_VERSION_STRING, len)
}

pub fn get_processor_name(name: OutText, len: Out) -> Result<()> {
    name.set_with_len(&regrow_rank::machine_name(), MAX_PROCESSOR_NAME, len)
}

/// It names no hardware, since a rank may move to another machine at any time.
pub fn get_hw_resource_info(info: Slot<Info>) -> Result<()> {
    info.create(Info::default())
}

pub fn wtime() -> f64 {
    if phase() == Phase::Unstarted {
        return 0.0;
    }
    // Models time their OpenMP loops with this whatever level they asked for. Receipts for those
    // readings would fall among the main thread's in an order that timing decides.
    let is_other = MAIN_THREAD.load(Relaxed) != this_thread();
    let is_racing = is_other && THREAD_LEVEL.load(Relaxed) < THREAD_SERIALIZED;
    if is_racing { regrow_rank::unrecorded_seconds() } else { regrow_rank::seconds(is_other) }
}

pub fn wtick() -> f64 {
    regrow_rank::CLOCK_RESOLUTION.as_secs_f64()
}

/// For profilers to intercept.
pub fn pcontrol(_level: i32) {}

/// Works by being opaque to the Fortran compiler.
pub fn f_sync_reg(_: Buffer) {}

pub fn alloc_mem(size: i64, _: Handle<Info>, address: Out) -> Result<()> {
    let size = natural(size, ERR_ARG, "The size")?;
    // SAFETY: has no preconditions.
    let memory = unsafe { libc::malloc(size.max(1)) };
    ensure!(!memory.is_null(), ERR_NO_MEM, "{size} bytes could not be allocated.");
    address.set(memory.expose_provenance())
}

pub fn free_mem(memory: Buffer) -> Result<()> {
    // SAFETY: MPI demands that it came from `alloc_mem`.
    unsafe { libc::free(memory.address().cast()) };
    Ok(())
}
