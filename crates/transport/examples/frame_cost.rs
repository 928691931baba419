//! What a frame costs with a checksum and with encryption, between two meshes on loopback.
//!
//!     cargo run --release -p regrow-transport --example frame_cost

use mio::{Events, Poll};
use regrow_transport::{Channel, Credentials, Key, Listener, Mesh, dial};
use rustix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::sync::mpsc::channel;
use std::time::Duration;

const RUNS: usize = 7;

fn main() -> Result<(), Box<dyn Error>> {
    println!("processor time to send and receive one frame, in ns: median (least-most) of {RUNS} runs");
    for (size, batch) in [(64, 32), (940, 1), (940, 32), (65_536, 1)] {
        let mut costs = [Vec::new(), Vec::new()];
        for run in 0..2 * RUNS {
            costs[run % 2].push(frame_cost(run % 2 == 1, size, batch)?.as_nanos());
        }
        let [checksum, encryption] = costs.map(|mut costs| {
            costs.sort();
            format!("{} ({}-{})", costs[RUNS / 2], costs[0], costs[RUNS - 1])
        });
        println!("{size:6} B, {batch:2} to a write: checksum {checksum:22} encryption {encryption}");
    }
    Ok(())
}

/// One thread drives both ends, so its clock covers both, and the kernel's work as well.
fn frame_cost(encrypt: bool, size: usize, batch: u32) -> Result<Duration, Box<dyn Error>> {
    let key = Key::generate();
    let [near, far] = [(); 2].map(|()| Credentials::fresh(key.clone(), encrypt));
    let listener = Listener::bind("127.0.0.1:0".parse()?)?;
    let (address, (accept, accepted)) = (listener.local_addr(), channel());
    let _serving = listener.serve(far.clone(), move |connection| drop(accept.send(connection)))?;

    let (mut poll, mut events, to) = (Poll::new()?, Events::with_capacity(8), far.me);
    let mut sender = Mesh::new(near.clone(), Channel::Data, poll.registry().try_clone()?, 0..8);
    let mut receiver = Mesh::new(far, Channel::Data, poll.registry().try_clone()?, 8..16);
    sender.adopt(dial(address, &near, Channel::Data, None, Duration::from_secs(10))?);
    receiver.adopt(accepted.recv()?);

    let (payload, writes, start) = (vec![1; size], 10_000, processor_time());
    for _ in 0..writes {
        (0..batch).for_each(|_| assert!(sender.reply(to, |frame| frame.extend_from_slice(&payload))));
        let mut awaited = batch;
        while awaited > 0 {
            sender.flush();
            poll.poll(&mut events, receiver.has_backlog().then_some(Duration::ZERO))?;
            events.iter().for_each(|event| assert!(receiver.ready(event) || sender.ready(event)));
            receiver.receive(|_, _, _| awaited -= 1);
        }
    }
    Ok((processor_time() - start) / (writes * batch))
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is never negative")
}
