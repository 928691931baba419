//! What it costs to store a file in three vaults, and to fetch it. All of them are in this process.
//!
//!     cargo run --release -p regrow-vault --example checkpoint_cost -- DIRECTORY FILE...

use regrow_protocol::{Basis, CheckpointId};
use regrow_transport::{Credentials, Key, Listener};
use regrow_vault::{Event, Place, Source, Stretch, Vault};
use rustix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc::channel};
use std::time::{Duration, Instant};

/// The first two have no old file to write over, and are not counted.
const GENERATIONS: u64 = 9;

struct Image(File, u64);

impl Source for Image {
    fn len(&self) -> u64 {
        self.1
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buf, offset)
    }

    fn stretch(&self) -> Option<Stretch> {
        Some(Stretch { range: 0..self.1, file: self.0.try_clone().ok()? })
    }
}

/// The CPU time and the wall time of `work`.
fn timed(work: impl FnOnce()) -> [Duration; 2] {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it starts at zero");
    let before = (cpu(), Instant::now());
    work();
    [cpu() - before.0, before.1.elapsed()]
}

fn main() -> Result<(), Box<dyn Error>> {
    let stores = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a directory for the stores")?)?;
    for path in std::env::args().skip(2) {
        let image = Arc::new(Image(File::open(&path)?, std::fs::metadata(&path)?.len()));
        let (key, (sender, events)) = (Key::generate(), channel());
        let (mut vaults, mut places, mut servers) = (Vec::new(), Vec::new(), Vec::new());
        for name in ["a", "b", "c"] {
            let (credentials, sender) = (Credentials::fresh(key.clone(), false), sender.clone());
            let on_event = move |event| drop(sender.send(event));
            let vault = Vault::open(stores.path().join(name), credentials.clone(), on_event)?;
            let (listener, adopter) = (Listener::bind("127.0.0.1:0".parse()?)?, vault.clone());
            places.push(Place::There(credentials.me, listener.local_addr()));
            servers.push(listener.serve(credentials, move |connection| adopter.adopt(connection))?);
            vaults.push(vault);
        }
        places[0] = Place::Here;
        let id = |number| CheckpointId { rank: 0, incarnation: 0, number, basis: Basis::SelfContained };
        let store = |number| {
            places.iter().for_each(|&place| vaults[0].deposit(id(number), image.clone(), place));
            assert!(events.iter().take(places.len()).all(|event| matches!(event, Event::Arrived(_))));
            vaults.iter().for_each(|vault| vault.remove(id(number - 1)));
        };
        let fetch = |place| {
            vaults[0].fetch(id(GENERATIONS), place);
            events.recv().ok().filter(|event| matches!(event, Event::Fetched { .. })).expect("a copy")
        };
        let report = |name: &str, work: &dyn Fn(u64) -> [Duration; 2]| {
            let runs: Vec<_> = (1..=GENERATIONS).map(work).skip(2).collect();
            let [cpu, wall] = [0, 1].map(|clock| {
                let mut times: Vec<_> = runs.iter().map(|run| run[clock]).collect();
                times.sort();
                times[times.len() / 2].as_secs_f64() * f64::from(1 << 30) / image.len() as f64
            });
            println!("{path}: {name}, median s/GiB: CPU {cpu:.2}, wall {wall:.2}");
        };
        report("store", &|number| timed(|| store(number)));
        for (name, place) in [("fetch from another", places[1]), ("fetch its own", Place::Here)] {
            // Freeing the file is not timed.
            let kept = std::cell::Cell::new(None);
            report(name, &|_| {
                kept.take();
                timed(|| kept.set(Some(fetch(place))))
            });
        }
        vaults.iter().for_each(Vault::close);
    }
    Ok(())
}
