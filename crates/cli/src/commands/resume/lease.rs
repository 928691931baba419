//! Keeps a resume that was paused or cut off from changing files once another has taken over.
//!
//! A look before each change would leave a gap between the two, in which a pause can fall. So a timer interrupts the
//! working thread whenever its lease runs out, and the handler renews it or ends the process. The kernel runs that
//! handler before a thread that wakes can make another call. The next resume waits for longer than a lease.

use crate::words::{REFUSED, Result, line, refusal};
use regrow_job::JobDir;
use regrow_protocol::machine::LEASE;
use std::ffi::CString;
use std::io;

/// Nothing else uses it, and one that comes late is ignored.
const SIGNAL: i32 = libc::SIGURG;

pub struct Lease {
    timer: Timer,
    handler: signal_hook::SigId,
    /// Tells a resume that takes over that a call of this one may be under way.
    note: Option<CString>,
}

#[derive(Clone, Copy)]
struct Timer(usize);

impl Timer {
    fn for_this_thread() -> io::Result<Timer> {
        // SAFETY: zeroes are a valid event and a valid set of signals, and the calls use only what they are given.
        unsafe {
            let (mut event, mut signals, mut timer) =
                std::mem::zeroed::<(libc::sigevent, libc::sigset_t, libc::timer_t)>();
            libc::sigaddset(&raw mut signals, SIGNAL);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &raw const signals, std::ptr::null_mut());
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
            event.sigev_notify_thread_id = libc::gettid();
            match libc::timer_create(libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer) {
                0 => Ok(Timer(timer as usize)),
                _ => Err(io::Error::last_os_error()),
            }
        }
    }

    fn start(self) {
        let term = LEASE / 2;
        let it_value = libc::timespec { tv_sec: term.as_secs() as i64, tv_nsec: term.subsec_nanos().into() };
        let once = libc::itimerspec { it_value, it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 } };
        // SAFETY: the timer is deleted only once no handler has it.
        unsafe { libc::timer_settime(self.0 as libc::timer_t, 0, &raw const once, std::ptr::null_mut()) };
    }
}

impl Lease {
    /// Until it is dropped, this thread begins no call unless `job` was the latest leg a moment before.
    pub fn take(job: &JobDir, changes_shared_files: bool) -> Result<Lease> {
        let note = changes_shared_files.then(|| job.note_putting_back()).transpose()?;
        let note =
            note.map(|it| CString::new(it.into_os_string().into_encoded_bytes()).expect("it is a path"));
        let (probe, path) = (job.probe(), job.path().display());
        let overtaken = line(format_args!(
            "another `regrow resume` has taken the job over, so this one ends. Watch it with: regrow attach {path}"
        ));
        let unsure = line(format_args!(
            "cannot read {path}, so another resume may have taken the job over. Repair that, and resume again."
        ));
        let hold = |timer: Timer| {
            let own_note = note.clone();
            let renew = move || {
                // A lease runs from before the look.
                timer.start();
                let last_words = match probe.is_latest() {
                    Ok(true) => return,
                    Ok(false) => &overtaken,
                    Err(_) => &unsure,
                };
                let _ = own_note.as_deref().map(rustix::fs::unlink);
                let _ = rustix::io::write(rustix::stdio::stderr(), last_words.as_bytes());
                signal_hook::low_level::exit(REFUSED)
            };
            // SAFETY: `renew` only makes system calls. It takes no lock, and allocates nothing.
            let handler = unsafe { signal_hook::low_level::register(SIGNAL, renew) }?;
            signal_hook::low_level::raise(SIGNAL).map(|()| Lease { timer, handler, note })
        };
        Timer::for_this_thread()
            .and_then(hold)
            .map_err(|cause| refusal!("cannot set a timer: {cause}. Raise `ulimit -i`, and resume again."))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let _ = self.note.as_deref().map(rustix::fs::unlink);
        signal_hook::low_level::unregister(self.handler);
        // SAFETY: nothing else has the timer any more.
        unsafe { libc::timer_delete(self.timer.0 as libc::timer_t) };
    }
}
