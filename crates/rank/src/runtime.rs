//! Drives the protocol's engine inside a real process: waits when it is pending, and checkpoints when asked.

use crate::checkpoint::{Checkpointer, Returned};
use crate::clock::Clock;
use crate::link::{Link, die};
use regrow_protocol::machine::diverged;
use regrow_protocol::rank::{Address, Answer, Buffer, Engine, Pattern, Query, Request, Stall};
use regrow_protocol::receipt::Outcome;
use regrow_shm::{Record, fd};
use rustix::io::FdFlags;
use rustix::process::Signal;
use std::cell::UnsafeCell;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// Beyond this many bytes of unmatched messages, sources that the program is not waiting for are slowed.
const UNMATCHED_LIMIT: usize = 8 << 20;

/// A rank that has missed this many polls in a row offers its core at each further one.
const EAGER_POLLS: u32 = 16;

/// Memory of the program's that a receive may write to.
pub struct ProgramBuffer {
    start: *mut u8,
    capacity: usize,
}

impl ProgramBuffer {
    /// # Safety
    /// `start` must stay valid for writes of `capacity` bytes until the receive completes.
    pub unsafe fn new(start: *mut u8, capacity: usize) -> ProgramBuffer {
        ProgramBuffer { start, capacity }
    }
}

impl Buffer for ProgramBuffer {
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        let len = bytes.len().min(self.capacity.saturating_sub(offset as usize));
        if len > 0 {
            // SAFETY: this lies within the capacity that was promised to `new`.
            unsafe { self.start.add(offset as usize).copy_from_nonoverlapping(bytes.as_ptr(), len) };
        }
    }
}

pub struct Runtime {
    engine: Engine<ProgramBuffer>,
    link: Link,
    checkpointer: Checkpointer,
    clock: Clock,
    /// The program's sends and receives.
    progress: u64,
    misses_in_a_row: u32,
    /// The process that is the rank. A child that it forks has the same memory, and must keep quiet.
    pid: u32,
}

struct Global(UnsafeCell<Option<Runtime>>);

// SAFETY: MPI's thread levels up to `MPI_THREAD_SERIALIZED` let one thread at a time call in.
unsafe impl Sync for Global {}

static RUNTIME: Global = Global(UnsafeCell::new(None));

/// Runs `action` on the process's runtime, starting that if need be.
pub fn with<T>(action: impl FnOnce(&mut Runtime) -> T) -> T {
    // SAFETY: one thread at a time calls in, and nothing that `action` does calls in again.
    let runtime = unsafe { &mut *RUNTIME.0.get() }.get_or_insert_with(Runtime::start);
    let result = action(runtime);
    if let Some(daemon) = runtime.link.daemon() {
        daemon.wake_daemon();
    }
    result
}

impl Runtime {
    #[cold]
    fn start() -> Runtime {
        let mut link = Link::open();
        let mut runtime = Runtime {
            engine: Engine::new(link.place().1, UNMATCHED_LIMIT),
            checkpointer: Checkpointer::new(),
            clock: Clock::new(link.daemon().map(|daemon| daemon.setup().created)),
            link,
            progress: 0,
            misses_in_a_row: 0,
            pid: 0,
        };
        runtime.begin_incarnation();
        runtime
    }

    pub fn init(&mut self) -> (u32, u32) {
        extern "C" fn note_exit() {
            with(|runtime| {
                if runtime.pid == own_pid() {
                    runtime.tell(Record::Exiting);
                }
            });
        }
        // SAFETY: the handler lives as long as the process, since this library is never unloaded.
        unsafe { libc::atexit(note_exit) };
        self.tell(Record::Initialized { pid: self.pid });
        self.link.place()
    }

    pub fn tell(&mut self, record: Record) {
        if let Some(daemon) = self.link.daemon() {
            daemon.tell(&record);
        }
    }

    pub fn send(&mut self, address: Address, payload: &[u8], synchronous: bool) -> Option<Request> {
        self.note_progress();
        let mut sending = self.engine.start_send(address, payload.len(), synchronous);
        self.drive(|engine, link| engine.poll_send(link, &mut sending, payload));
        sending.request
    }

    pub fn receive(&mut self, pattern: Pattern, buffer: ProgramBuffer) -> Request {
        self.note_progress();
        self.engine.receive(&mut self.link, pattern, buffer)
    }

    pub fn forget(&mut self, request: Request) {
        self.engine.forget(request);
    }

    pub fn ask(&mut self, query: Query) -> Answer {
        let answer = self.call(|engine, link| engine.poll_query(link, query));
        let missed = answer == Answer::Missed && !self.engine.is_replaying();
        self.misses_in_a_row = if missed { self.misses_in_a_row.saturating_add(1) } else { 0 };
        if self.misses_in_a_row > EAGER_POLLS {
            // What it polls for has to come through a daemon, which may need this core.
            rustix::thread::sched_yield();
        }
        answer
    }

    pub fn read_clock(&mut self) -> Duration {
        self.engine.begin();
        let read = self.drive_all(|runtime| {
            let read = || runtime.clock.read().map(|time| Outcome::Number(time.as_nanos() as u64));
            runtime.engine.poll_read(&mut runtime.link, read)
        });
        match read {
            Some(Outcome::Number(nanoseconds)) => self.clock.show(Duration::from_nanos(nanoseconds)),
            Some(_) => self.diverge("it read the clock at another point"),
            None => {}
        }
        self.clock.shown()
    }

    /// Makes one of the engine's numbered calls.
    pub fn call<T>(
        &mut self,
        poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> T {
        self.engine.begin();
        self.drive(poll)
    }

    pub fn diverge(&mut self, how: &str) -> ! {
        self.halt(diverged(how))
    }

    fn drive<T>(
        &mut self,
        mut poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> T {
        self.drive_all(|runtime| poll(&mut runtime.engine, &mut runtime.link))
    }

    fn drive_all<T>(&mut self, mut poll: impl FnMut(&mut Runtime) -> Result<T, Stall>) -> T {
        loop {
            if self.link.daemon().is_some_and(|daemon| self.checkpointer.is_due(daemon)) {
                self.checkpoint();
            }
            match (poll(self), self.link.daemon()) {
                (Ok(result), _) => return result,
                (Err(Stall::Diverged(how)), _) => self.diverge(how),
                (Err(Stall::Pending), Some(daemon)) => daemon.wait(self.checkpointer.not_before),
                (Err(Stall::Pending), None) => {
                    die("the only rank is waiting for a message that nobody can send")
                }
            }
        }
    }

    #[cold]
    fn checkpoint(&mut self) {
        let capture = self.engine.capture(&mut self.link).unwrap_or_else(|stall| self.stalled(stall));
        let daemon = self.link.daemon().expect("a daemon asked for it");
        match self.checkpointer.take(daemon, capture) {
            Ok(Returned::Original) => {}
            Ok(Returned::Restored) => {
                if let Link::Daemon(stale) = std::mem::replace(&mut self.link, Link::open()) {
                    stale.discard_after_restore();
                }
                self.clock.moved();
                self.begin_incarnation();
                self.tell(Record::Initialized { pid: self.pid });
            }
            Err(error) => self.halt(format!("it cannot be checkpointed: {error}")),
        }
    }

    fn begin_incarnation(&mut self) {
        self.pid = own_pid();
        let Some(daemon) = self.link.daemon() else { return };
        daemon.note_progress(self.progress);
        // If a script stands between this process and its daemon, it must not outlive the script.
        let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        // SAFETY: these descriptors were inherited with the link, and are never closed.
        let inherited = |fd| unsafe { BorrowedFd::borrow_raw(fd) };
        for fd in fd::ALL {
            let _ = rustix::io::fcntl_setfd(inherited(fd), FdFlags::CLOEXEC);
        }
        if daemon.setup().incarnation > 0 {
            let receipts = read_all(inherited(fd::RECEIPTS));
            let receipts =
                receipts.unwrap_or_else(|error| self.halt(format!("its receipts cannot be read: {error}")));
            self.engine.resume(&mut self.link, receipts).unwrap_or_else(|stall| self.stalled(stall));
        }
    }

    fn note_progress(&mut self) {
        self.progress += 1;
        if let Some(daemon) = self.link.daemon() {
            daemon.note_progress(self.progress);
        }
    }

    fn stalled(&mut self, stall: Stall) -> ! {
        let Stall::Diverged(how) = stall else { unreachable!("this call waits for nothing") };
        self.diverge(how)
    }

    /// Stops here for good. The daemon ends the process, with the job.
    fn halt(&mut self, reason: String) -> ! {
        let Some(daemon) = self.link.daemon() else { die(&reason) };
        daemon.tell(&Record::Halt(reason));
        daemon.wake_daemon();
        loop {
            std::thread::park();
        }
    }
}

fn own_pid() -> u32 {
    rustix::process::getpid().as_raw_nonzero().get() as u32
}

fn read_all(file: BorrowedFd) -> rustix::io::Result<Vec<u8>> {
    let mut bytes = vec![0; rustix::fs::fstat(file)?.st_size as usize];
    let mut filled = 0;
    while filled < bytes.len() {
        match rustix::io::pread(file, &mut bytes[filled..], filled as u64)? {
            0 => return Err(rustix::io::Errno::IO),
            read => filled += read,
        }
    }
    Ok(bytes)
}
