//! Parks the other threads with no capture, for a caller that must know who has changed the process's memory.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::park::{LET_GO_AT, Link, Parked};
use crate::platform::Host;
use crate::scratch::Table;
use crate::sys;
use crate::thread::Rseq;

/// What a parked thread may still use of its stack, below its link.
const WAITING_FRAMES: usize = 4096;

/// The other threads stay parked until this is dropped. No capture may begin meanwhile.
pub struct Pause {
    // It borrows the link, so it is dropped first.
    parked: Option<Parked<'static>>,
    own: Box<Link>,
    /// The memory that parked threads, and the kernel on behalf of any thread, may write all the same.
    pub restless: Vec<Range<usize>>,
}

impl Pause {
    /// The caller has blocked its own signals. `holding` runs the parking, which allocates nothing, with whatever locks
    /// no parked thread may have. A thread that will not park runs on.
    pub fn begin(holding: impl FnOnce(&mut dyn FnMut())) -> Pause {
        // The first calls of these take locks and allocate, which a parking thread's handler must not.
        let (rseq, host) = (Rseq::get(), Host::get());
        let mut pause = Pause { parked: None, own: Box::new(Link::for_this_thread()), restless: Vec::new() };
        // SAFETY: the box is neither changed nor freed until `parked` has been dropped.
        let own = unsafe { &*std::ptr::from_ref::<Link>(&pause.own) };
        LET_GO_AT.store(u64::MAX, SeqCst);
        holding(&mut || {
            pause.parked =
                host.and_then(|_| Table::new()).and_then(|mut text| Parked::all(own, &mut text)).ok()
        });
        for thread in pause.parked.iter().flat_map(Parked::threads) {
            pause.restless.extend(rseq.map(|rseq| rseq.area(thread.pointer)));
            if !std::ptr::eq(thread, &own.thread) {
                let link = std::ptr::from_ref(thread).addr();
                pause.restless.push(link - WAITING_FRAMES..link + size_of::<Link>());
            }
        }
        pause
    }

    /// Lets the threads go on by themselves after this long, in case the caller comes to wait for one. `None` takes that back.
    pub fn limit(&self, patience: Option<Duration>) {
        LET_GO_AT.store(patience.map_or(u64::MAX, |it| (sys::monotonic() + it).as_nanos() as u64), SeqCst);
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.parked = None;
        LET_GO_AT.store(0, SeqCst);
    }
}
