//! Pending signals, with their number, their senders and their values.
//!
//! Only taking a signal shows those, so a capture takes them all and sends them again. A thread cannot take those that
//! wait for another one, so each takes its own.

use std::sync::atomic::Ordering::SeqCst;

use arrayvec::ArrayVec;
use rustix::io::Result;
use rustix::thread::Timespec;

use crate::park::Parked;
use crate::procfs;
use crate::scratch::Table;
use crate::sys::{self, signals_in, syscall};

const MOST: usize = 64;

// The 32-bit fields of a `siginfo_t`, of which the kernel keeps the first twelve.
const NUMBER: usize = 0;
const CODE: usize = 2;
const TIMER: usize = 4;
const SENDER: usize = 4;
const OVERRUN: usize = 5;
const KEPT: usize = 12;
const FIELDS: usize = 32;

pub type Queue = ArrayVec<Queued, MOST>;

#[derive(Clone, Copy)]
pub struct Queued {
    info: [i32; KEPT],
    /// The thread that it waits for, by its tid at the capture. `None` if any may take it.
    thread: Option<i32>,
    is_from_this_process: bool,
}

impl Queued {
    /// Those of `set` that wait for some thread, or for `any`, in order. `None` if they are too many.
    /// They are taken out of each thread's own set.
    pub fn save(set: u64, any: u64, parked: &Parked, text: &mut Table<u8>) -> Result<Option<Queue>> {
        if parked.threads().fold(any, |all, thread| all | thread.pending.load(SeqCst)) & set == 0 {
            return Ok(Some(ArrayVec::new()));
        }
        let mut taken = Table::new()?;
        let mut take =
            |set, thread| signals_in(set).try_for_each(|it| take_all(it, thread, &mut taken, text));
        let outcome =
            parked.threads().try_for_each(|thread| match thread.pending.fetch_and(!set, SeqCst) & set {
                0 => Ok(()),
                own => parked.run_on(thread, || take(own, Some(thread.captured_tid))),
            });
        let outcome = outcome.and_then(|()| take(any & set, None));
        let sent = taken.iter().map(|it| it.send(parked)).fold(Ok(()), Result::and);
        // Another's `SIGTERM` is meant for this process, as its machine shuts down, and would end every successor.
        let is_kept = |it: &&Queued| {
            it.info[NUMBER] != libc::SIGTERM || it.is_from_this_process || it.timer().is_some()
        };
        let mut queue = Queue::new();
        let has_room = taken.iter().filter(is_kept).all(|&it| queue.try_push(it).is_ok());
        outcome.and(sent).map(|()| has_room.then_some(queue))
    }

    /// Call with signals blocked.
    pub fn send(&self, parked: &Parked) -> Result<()> {
        let (mut info, signal) = ([0; FIELDS], self.info[NUMBER]);
        info[..KEPT].copy_from_slice(&self.info);
        if self.is_from_this_process {
            info[SENDER] = sys::pid();
        }
        // SAFETY: the kernel only reads `info`. It lets a thread choose all of that if it names itself.
        unsafe {
            match parked.threads().find(|thread| Some(thread.captured_tid) == self.thread) {
                None => syscall!(SYS_rt_sigqueueinfo, sys::tid(), signal, info.as_ptr()).map(drop),
                Some(thread) => parked.run_on(thread, || {
                    syscall!(SYS_rt_tgsigqueueinfo, sys::pid(), sys::tid(), signal, info.as_ptr()).map(drop)
                }),
            }
        }
    }

    pub fn timer(&self) -> Option<i32> {
        (self.info[CODE] == libc::SI_TIMER).then_some(self.info[TIMER])
    }
}

/// `thread` is the caller, or `None` once every thread has taken its own.
fn take_all(signal: i32, thread: Option<i32>, taken: &mut Table<Queued>, text: &mut Table<u8>) -> Result<()> {
    let (set, at_once) = (1u64 << (signal - 1), Timespec::default());
    // A very fast timer would never let the queue run dry.
    let mut repeats = 0;
    while repeats < MOST {
        // The kernel hands out a thread's own first.
        let is_own = procfs::signal_set(sys::tid(), "SigPnd:", text)? & set != 0;
        if thread.is_some() && !is_own {
            return Ok(());
        }
        let mut info = [0; FIELDS];
        // SAFETY: the kernel reads the 8 bytes of `set` and `at_once`, and fills `info`.
        if unsafe { syscall!(SYS_rt_sigtimedwait, &raw const set, info.as_mut_ptr(), &raw const at_once, 8) }
            .is_err()
        {
            return Ok(());
        }
        let new = Queued {
            info: std::array::from_fn(|field| info[field]),
            thread: is_own.then(sys::tid),
            is_from_this_process: matches!(info[CODE], libc::SI_USER | libc::SI_QUEUE | libc::SI_TKILL)
                && info[SENDER] == sys::pid(),
        };
        // A timer whose signal has been taken sends another, so each capture would add one to them.
        match new.timer().and_then(|timer| taken.iter_mut().find(|it| it.timer() == Some(timer))) {
            Some(first) => {
                first.info[OVERRUN] = first.info[OVERRUN].saturating_add(info[OVERRUN]).saturating_add(1);
                repeats += 1;
            }
            None => taken.push(new)?,
        }
    }
    Ok(())
}
