//! How fast checkpoints reach another vault's disk over loopback, beside plain writes and a sync.
//!
//!     cargo run --release -p regrow-vault --example transfer_rate -- DIRECTORY

use regrow_protocol::{Basis, CheckpointId};
use regrow_transport::{Credentials, Key, Listener};
use regrow_vault::{Event, Place, Source, Vault};
use std::error::Error;
use std::io::{self, Write};
use std::sync::{Arc, mpsc::channel};
use std::time::Instant;

const MIB: u64 = 256;
const AT_ONCE: u32 = 4;

struct Noise(Vec<u8>);

impl Source for Noise {
    fn len(&self) -> u64 {
        MIB << 20
    }

    fn read_at(&self, buf: &mut [u8], _: u64) -> io::Result<()> {
        buf.copy_from_slice(&self.0[..buf.len()]);
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let dir =
        tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a directory on the disk to measure")?)?;
    let rate = |count: u32, start: Instant| (u64::from(count) * MIB) as f64 / start.elapsed().as_secs_f64();
    let noise = Arc::new(Noise((0..1 << 20).map(|_| fastrand::u8(..)).collect()));
    for encrypt in [false, true].repeat(3) {
        let (start, mut file, block) = (Instant::now(), tempfile::tempfile_in(&dir)?, vec![1; 1 << 20]);
        (0..u64::from(AT_ONCE) * MIB).try_for_each(|_| file.write_all(&block))?;
        file.sync_all()?;
        let plain = rate(AT_ONCE, start);

        let (key, (sender, events)) = (Key::generate(), channel());
        let open = |name| {
            let (credentials, sender) = (Credentials::fresh(key.clone(), encrypt), sender.clone());
            Vault::open(dir.path().join(name), credentials.clone(), move |event| drop(sender.send(event)))
                .map(|vault| (vault, credentials))
        };
        let ((near, _), (far, credentials)) = (open("near")?, open("far")?);
        let (listener, adopter) = (Listener::bind("127.0.0.1:0".parse()?)?, far.clone());
        let there = Place::There(credentials.me, listener.local_addr());
        let _serving = listener.serve(credentials, move |connection| adopter.adopt(connection))?;
        let id = |rank| CheckpointId { rank, incarnation: 0, number: 1, basis: Basis::SelfContained };

        let start = Instant::now();
        (0..AT_ONCE).for_each(|rank| near.deposit(id(rank), noise.clone(), there));
        assert!(events.iter().take(AT_ONCE as usize).all(|event| matches!(event, Event::Arrived(_))));
        let deposit = rate(AT_ONCE, start);

        let start = Instant::now();
        near.fetch(id(0), vec![there.into()]);
        let fetched = events.recv()?;
        assert!(matches!(fetched, Event::Fetched { .. }));
        let fetch = rate(1, start);
        println!("encrypt {encrypt:5}, MiB/s: plain {plain:5.0}, deposit {deposit:5.0}, fetch {fetch:5.0}");
        [near, far].iter().for_each(Vault::close);
    }
    Ok(())
}
