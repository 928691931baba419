//! What the deposits of one source share, so that each stripe is read, compressed and coded once for all of them.
//!
//! The first to reach a stripe [prepares](crate::preparer) it. It is kept until the others have passed it, and a deposit that is a
//! whole window ahead waits. That costs little, since a checkpoint is not durable before its last copy is. But a peer that
//! hangs or crawls must hold up no other, so it is soon left behind, and then prepares for itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

/// In blocks. At most 16 MiB, and more than a socket's buffers hold.
const WINDOW: usize = 128;
/// Likewise, where memory is short and those are small too.
const FRUGAL_WINDOW: usize = 16;

/// How long a deposit may wait for each block that it has passed. So none is held below 8 MiB of its copy a second.
/// At half that pace the protocol would take its vault for a slow one.
const FAIR_WAIT: Duration = Duration::from_millis(16);
/// How much of that it may save up. A sibling may begin late, since it has waited for another rank's copy to be synced.
const ALLOWANCE: Duration = Duration::from_secs(2);

/// It may still hold a stripe that all have passed, whose buffers can be used again.
type Slot<T> = Arc<T>;

struct Window<T> {
    /// In stripes.
    capacity: usize,
    state: Mutex<State<T>>,
    has_room: Condvar,
}

#[derive(Default)]
struct State<T> {
    /// The stripe that each deposit has reached, or `None` once it has ended or been left behind.
    positions: Vec<Option<usize>>,
    /// How long each may yet wait.
    allowances: Vec<Duration>,
    stripes: BTreeMap<usize, Slot<T>>,
    passed: Vec<Slot<T>>,
}

/// One deposit's place in a window.
pub struct Cursor<T> {
    window: Arc<Window<T>>,
    number: usize,
}

impl<T> State<T> {
    fn last(&self) -> Option<usize> {
        self.positions.iter().flatten().copied().min()
    }
}

impl<T> Window<T> {
    fn join(self: Arc<Self>) -> Cursor<T> {
        let mut state = self.state.lock().unwrap();
        let is_in_time = state.last().is_none_or(|last| last < self.capacity);
        let number = state.positions.len();
        state.positions.push(is_in_time.then_some(0));
        state.allowances.push(ALLOWANCE);
        drop(state);
        Cursor { window: self, number }
    }

    /// Frees the stripes that all have passed.
    fn trim(&self, state: &mut State<T>) {
        let last = state.last().unwrap_or(usize::MAX);
        while let Some(passed) = state.stripes.first_entry().filter(|stripe| *stripe.key() < last) {
            // Whoever waits is woken for more than one stripe.
            if passed.key().is_multiple_of(self.capacity.div_ceil(4)) {
                self.has_room.notify_all();
            }
            state.passed.push(passed.remove());
        }
    }
}

impl<T> Cursor<T> {
    pub fn sibling(&self) -> Cursor<T> {
        Arc::clone(&self.window).join()
    }

    pub fn leave(&self) {
        let mut state = self.window.state.lock().unwrap();
        state.positions[self.number] = None;
        self.window.trim(&mut state);
        if state.last().is_none() {
            state.passed.clear();
        }
        self.window.has_room.notify_all();
    }
}

impl<T: Default> Cursor<T> {
    /// For stripes of `width` blocks.
    pub fn first(width: usize, is_frugal: bool) -> Cursor<T> {
        let capacity = if is_frugal { FRUGAL_WINDOW } else { WINDOW }.div_ceil(width).max(2);
        Arc::new(Window { capacity, state: Mutex::default(), has_room: Condvar::new() }).join()
    }

    /// Gives the place for this stripe, unless the deposit is on its own.
    pub fn advance_to(&self, stripe: usize) -> Option<Slot<T>> {
        let (window, number) = (&self.window, self.number);
        let mut state = window.state.lock().unwrap();
        state.allowances[number] = (state.allowances[number] + FAIR_WAIT).min(ALLOWANCE);
        state.positions[number].iter_mut().for_each(|position| *position = stripe);
        loop {
            window.trim(&mut state);
            let (last, allowance) = (state.last(), state.allowances[number]);
            if state.positions[number].is_none() || state.stripes.contains_key(&stripe) {
                return state.stripes.get(&stripe).cloned();
            } else if state.stripes.len() < window.capacity {
                // One that has been left behind may still be using a slot that the others have passed.
                let slot = state.passed.pop().filter(|slot| Arc::strong_count(slot) == 1).unwrap_or_default();
                return Some(Arc::clone(state.stripes.entry(stripe).or_insert(slot)));
            } else if last == Some(stripe) {
                return None;
            } else if allowance.is_zero() {
                state
                    .positions
                    .iter_mut()
                    .for_each(|position| _ = position.take_if(|&mut at| Some(at) == last));
                state.allowances[number] = ALLOWANCE;
            } else {
                let since = Instant::now();
                state = window.has_room.wait_timeout(state, allowance.min(ALLOWANCE / 4)).unwrap().0;
                state.allowances[number] = allowance.saturating_sub(since.elapsed());
            }
        }
    }
}

impl<T> Drop for Cursor<T> {
    fn drop(&mut self) {
        self.leave();
    }
}
