//! A process beside each daemon, which deletes that daemon's checkpoints if it is killed. They hold all of their ranks' memory.

use regrow_node::clear_store_after_daemon;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{io, thread};

/// The disk may hang.
const PATIENCE: Duration = Duration::from_secs(5);
/// It is no argument, so that `pkill -f` with the job's name spares the sweeper.
const STORE: &str = "REGROW_STORE_TO_SWEEP";

/// Dropping it ends the process, and leaves the store to the daemon.
pub struct Sweeper(Child);

impl Sweeper {
    /// Call before the daemon runs, or it would take this for a rank's orphan.
    pub fn start(store: &Path) -> io::Result<Sweeper> {
        let mut command = Command::new("/proc/self/exe");
        command.arg("__sweep").env(STORE, store).current_dir("/").process_group(0);
        command.stdin(pidfd_open(getpid(), PidfdFlags::empty())?).stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().map(Sweeper)
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        // If it has died, it may have been reaped with the orphans.
        if matches!(self.0.try_wait(), Ok(None)) {
            let _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
}

/// `regrow __sweep`: its stdin becomes ready when the daemon has gone.
pub fn sweep() -> ! {
    // These reach all of a job's processes without ending it. After those that do, the daemon clears its own store.
    for signal in [libc::SIGHUP, libc::SIGUSR1, libc::SIGUSR2] {
        let _ = signal_hook::flag::register(signal, Default::default());
    }
    let (store, daemon) = (std::env::var_os(STORE).map(PathBuf::from), io::stdin());
    let has_gone =
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&daemon, PollFlags::IN)], None)).is_ok();
    let _ = thread::Builder::new().spawn(|| {
        thread::sleep(PATIENCE);
        std::process::exit(1)
    });
    store.filter(|_| has_gone).inspect(|store| clear_store_after_daemon(store));
    std::process::exit(0)
}
