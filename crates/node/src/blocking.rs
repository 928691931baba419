//! The rule that keeps disks and file servers off the event loops: whatever may wait for one needs a [`Blocking`], and the
//! event loop and the member thread never have one.
//!
//! `clippy.toml` refuses every call that may wait. A function that takes a `&Blocking` may lift that refusal, and so
//! may a call on memory, a pipe or `/proc`, which says so. The job directory is reached only through [`Job::directory`].
//! Closing a file may wait too, so a file on a disk is held as a `LargeFile`.

use regrow_job::{Description, JobDir};
use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// Proof that this thread may wait. It cannot be passed to another.
pub struct Blocking(PhantomData<*const ()>);

impl Blocking {
    /// For the vault's threads, and for the event loop's own before and after it serves.
    pub fn outside_the_loop() -> Blocking {
        Blocking(PhantomData)
    }
}

/// Starts a thread that may wait.
pub fn spawn(name: &str, work: impl FnOnce(&Blocking) + Send + 'static) -> io::Result<std::thread::Thread> {
    let thread = std::thread::Builder::new().name(name.into()).spawn(move || work(&Blocking(PhantomData)))?;
    Ok(thread.thread().clone())
}

/// Drops something whose end takes long, such as a file, a gigabyte of memory or a process, off the data path.
pub fn drop_elsewhere(value: impl Send + 'static) {
    // If no thread can be had, the closure is dropped here, and the value with it.
    let _ = spawn("dropper", move |_| drop(value));
}

/// Does work for the event loop, and wakes it afterwards. Each piece has a thread of its own, so one that hangs delays
/// no other.
#[derive(Clone)]
pub struct Workers(Arc<dyn Fn() + Send + Sync>, #[cfg(test)] Option<Sender<Work>>);

#[cfg(test)]
pub type Work = Box<dyn FnOnce(&Blocking) + Send>;

/// The outcome of such work.
pub struct Pending<T>(Receiver<io::Result<T>>);

/// The thread that has done a piece of work ends when this is dropped.
pub struct Lifetime {
    _end: Sender<()>,
}

impl Workers {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Workers {
        Workers(
            Arc::new(wake),
            #[cfg(test)]
            None,
        )
    }

    /// The test does each piece of work itself, as late as it likes.
    #[cfg(test)]
    pub fn by_hand() -> (Workers, Receiver<Work>) {
        let (sender, work) = mpsc::channel();
        (Workers(Arc::new(|| {}), Some(sender)), work)
    }

    pub fn run<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Blocking) -> io::Result<T> + Send + 'static,
    ) -> Pending<T> {
        self.run_and_stay(name, work).0
    }

    /// For starting a process that is to die with the daemon. The kernel kills it as soon as the thread ends that started it.
    #[expect(clippy::disallowed_methods, reason = "the worker waits")]
    pub fn run_and_stay<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Blocking) -> io::Result<T> + Send + 'static,
    ) -> (Pending<T>, Lifetime) {
        let ((reply, outcome), (_end, ended)) = (mpsc::channel(), mpsc::channel());
        #[cfg(test)]
        if let Some(by_hand) = &self.1 {
            let _ = by_hand.send(Box::new(move |blocking| _ = reply.send(work(blocking))));
            return (Pending(outcome), Lifetime { _end });
        }
        let (wake, refusal) = (self.0.clone(), reply.clone());
        let started = spawn(name, move |blocking| {
            let _ = reply.send(work(blocking));
            wake();
            let _ = ended.recv();
        });
        if let Err(cause) = started {
            let _ = refusal.send(Err(io::Error::other(format!("cannot start a thread: {cause}"))));
        }
        (Pending(outcome), Lifetime { _end })
    }
}

impl<T> Pending<T> {
    /// Gives the outcome once.
    pub fn poll(&self) -> Option<io::Result<T>> {
        self.0.try_recv().ok()
    }

    /// Returns once the work has ended, or after this long.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn wait_for(self, most: Duration, _: &Blocking) {
        let _ = self.0.recv_timeout(most);
    }
}

/// The job, as far as it is known without a look at its directory.
#[derive(Clone)]
pub struct Job(Arc<JobDir>);

impl Job {
    pub fn new(directory: &JobDir) -> Job {
        Job(Arc::new(directory.clone()))
    }

    pub fn description(&self) -> &Description {
        self.0.description()
    }

    pub fn disk_timeout(&self) -> Duration {
        crate::timeouts::disk_timeout(self.description())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn leg(&self) -> u32 {
        self.0.leg()
    }

    pub fn claims(&self) -> PathBuf {
        self.0.claims()
    }

    pub fn key_digest(&self) -> u32 {
        self.0.key_digest()
    }

    pub fn directory(&self, _: &Blocking) -> &JobDir {
        &self.0
    }
}
