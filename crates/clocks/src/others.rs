//! Clocks that are not the caller's own, such as the processor time of another thread.

use super::{if_recorded, timespec};
use regrow_files::session::{Layer, Question};
use regrow_snapshot::revived;
use regrow_sys::{Returned, Syscall};
use regrow_threads::ids;
use std::collections::BTreeMap;
use std::time::Duration;

/// For each thread, by its first id: what has been added to its clock, and the latest recorded reading.
pub type Shown = BTreeMap<i32, [Duration; 2]>;

/// `clock_gettime` in the rank.
pub fn read(call: Syscall) -> Returned {
    let recorded = if_recorded(|session| {
        let (result, thread, time) = session.remember(Question::about(call.number, 1), |_| measure(call));
        let Some(thread) = thread.filter(|_| result == 0) else { return (result, thread, time) };
        // A replay may have taken less time than the run whose readings it was shown.
        let [added, latest] = session.clocks.of_others.entry(thread).or_default();
        *latest = (time + *added).max(*latest);
        *added = *latest - time;
        (result, Some(thread), *latest)
    });
    let (result, _, time) = recorded.unwrap_or_else(|| measure(call));
    if result == 0 {
        call.output(1, timespec(time));
    }
    result
}

/// The call's result, the first id of the thread whose clock this is, and its time.
fn measure(call: Syscall) -> (Returned, Option<i32>, Duration) {
    // Such an id is the complement of the tid, followed by three bits that say what is measured.
    let clock = call.int(0);
    let thread = (clock < 0 && clock & 4 != 0).then(|| ids::meant_thread(!(clock >> 3)));
    let earlier = Duration::from_nanos(thread.map_or(0, |tid| revived::earlier_times(tid)[0]));
    let mut now = [0u64; 2];
    let call = call.with(1, now.as_mut_ptr() as usize);
    let result = ids::translate_thread(call).unwrap_or_else(|| call.execute());
    (result, thread.map(revived::first_tid), earlier + Duration::new(now[0], now[1] as u32))
}
