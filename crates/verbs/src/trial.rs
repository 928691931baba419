//! Whether an adapter works, as far as one machine can tell.

use crate::{Adapter, Failure, Initiator, Target};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(10);

/// Writes `len` bytes through the adapter to this process, and reads them back.
pub fn try_write(adapter: &Adapter, len: usize) -> Result<(), Failure> {
    let (mut here, mut there) = (vec![1_u8; len], vec![0_u8; len]);
    let (here, there) = (&raw mut here[..], &raw mut there[..]);
    // SAFETY: the memory is dropped last, and is touched only through these pointers, while no request is under way.
    unsafe {
        let mut initiator = Initiator::new(adapter, here)?;
        let target = Target::new(adapter, there, &initiator.ticket())?;
        initiator.connect(target.ticket())?;
        initiator.write(0..len)?;
        let (read, began) = (initiator.read(0..len)?, Instant::now());
        while !initiator.has_completed(read) && began.elapsed() < PATIENCE {
            initiator.reap()?;
            std::thread::yield_now();
        }
        let has_arrived =
            initiator.has_completed(read) && (*here).iter().chain(&*there).all(|&byte| byte == 1);
        has_arrived.then_some(()).ok_or(Failure::NoAnswer)
    }
}
