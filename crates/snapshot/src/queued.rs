//! Pending signals whose number and values count: real-time ones, and those of timers.
//!
//! Only taking a signal shows its value, so a capture takes them all and sends them again. A thread cannot take those
//! that wait for another one.

use arrayvec::ArrayVec;
use rustix::io::Result;
use rustix::thread::Timespec;

use crate::procfs;
use crate::scratch::Table;
use crate::sys::{self, signals_in, syscall};

const MOST: usize = 64;

// The 32-bit fields of a `siginfo_t`, of which the kernel keeps the first twelve.
const NUMBER: usize = 0;
const CODE: usize = 2;
const TIMER: usize = 4;
const OVERRUN: usize = 5;
const KEPT: usize = 12;
const FIELDS: usize = 32;

pub type Queue = ArrayVec<Queued, MOST>;

#[derive(Clone, Copy)]
pub struct Queued {
    info: [i32; KEPT],
    is_for_any_thread: bool,
}

impl Queued {
    /// Those of `set` that wait for the calling thread or for any, in order. `None` if they are too many.
    pub fn save(set: u64, text: &mut Table<u8>) -> Result<Option<Queue>> {
        if set == 0 {
            return Ok(Some(ArrayVec::new()));
        }
        let mut taken = Table::new()?;
        let outcome = signals_in(set).try_for_each(|signal| take_all(signal, &mut taken, text));
        let sent = taken.iter().map(Queued::send).fold(Ok(()), Result::and);
        outcome.and(sent).map(|()| ArrayVec::try_from(&taken[..]).ok())
    }

    /// Call on the thread that saved it, with signals blocked.
    pub fn send(&self) -> Result<()> {
        let (mut info, signal, tid) = ([0; FIELDS], self.info[NUMBER], sys::tid());
        info[..KEPT].copy_from_slice(&self.info);
        // SAFETY: the kernel only reads `info`. It lets a thread choose all of that if it names itself.
        unsafe {
            if self.is_for_any_thread {
                syscall!(SYS_rt_sigqueueinfo, tid, signal, info.as_ptr()).map(drop)
            } else {
                syscall!(SYS_rt_tgsigqueueinfo, sys::pid(), tid, signal, info.as_ptr()).map(drop)
            }
        }
    }

    fn timer(&self) -> Option<i32> {
        (self.info[CODE] == libc::SI_TIMER).then_some(self.info[TIMER])
    }
}

fn take_all(signal: i32, taken: &mut Table<Queued>, text: &mut Table<u8>) -> Result<()> {
    let (set, at_once, mut is_for_any_thread) = (1u64 << (signal - 1), Timespec::default(), false);
    // A very fast timer would never let the queue run dry.
    let mut repeats = 0;
    while repeats < MOST {
        // The kernel hands out a thread's own first.
        is_for_any_thread = is_for_any_thread || procfs::signal_set(sys::tid(), "SigPnd:", text)? & set == 0;
        let mut info = [0; FIELDS];
        // SAFETY: the kernel reads the 8 bytes of `set` and `at_once`, and fills `info`.
        if unsafe { syscall!(SYS_rt_sigtimedwait, &raw const set, info.as_mut_ptr(), &raw const at_once, 8) }
            .is_err()
        {
            return Ok(());
        }
        let new = Queued { info: std::array::from_fn(|field| info[field]), is_for_any_thread };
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
