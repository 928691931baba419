//! What it costs to store a file in three whole copies and in five shares, and to fetch it. All vaults are in this process.
//!
//!     cargo run --release -p regrow-vault --example checkpoint_cost -- DIRECTORY FILE...
//!
//! The files are one rank's checkpoints, and are stored by turns. So name two at least, or nothing will have changed.

use regrow_protocol::{Basis, CheckpointId, CopyId, Share};
use regrow_transport::{Credentials, Key, Listener};
use regrow_vault::{Event, Holder, Place, Source, Stretch, Vault};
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

/// The CPU time and the wall time of `work`. Dropping what it gives is not timed.
fn timed<T>(work: impl FnOnce() -> T) -> [Duration; 2] {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it starts at zero");
    let before = (cpu(), Instant::now());
    let _outcome = work();
    [cpu() - before.0, before.1.elapsed()]
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = std::env::args().nth(1).ok_or("name a directory for the stores")?;
    let open = |path: String| Ok(Arc::new(Image(File::open(&path)?, std::fs::metadata(&path)?.len())));
    let images = std::env::args().skip(2).map(open).collect::<io::Result<Vec<_>>>()?;
    let share = |index| Some(Share { index, data: 3, parity: 2 });
    measure("whole", &[None; 3], &directory, &images)?;
    measure("coded", &[4, 0, 1, 2, 3].map(share), &directory, &images)
}

/// The first of `shares` stays at home.
fn measure(
    form: &str,
    shares: &[Option<Share>],
    directory: &str,
    images: &[Arc<Image>],
) -> Result<(), Box<dyn Error>> {
    let len = images.first().ok_or("name the files to store")?.len() as f64;
    let (stores, key, (sender, events)) = (tempfile::tempdir_in(directory)?, Key::generate(), channel());
    let (mut vaults, mut holders, mut servers) = (Vec::new(), Vec::new(), Vec::new());
    for (name, &share) in shares.iter().enumerate() {
        let (credentials, sender) = (Credentials::fresh(key.clone(), false), sender.clone());
        let on_event = move |event| drop(sender.send(event));
        let vault = Vault::open(stores.path().join(name.to_string()), credentials.clone(), on_event)?;
        let (listener, adopter) = (Listener::bind("127.0.0.1:0".parse()?)?, vault.clone());
        holders.push(Holder { place: Place::There(credentials.me, listener.local_addr()), share });
        servers.push(listener.serve(credentials, move |connection| adopter.adopt(connection))?);
        vaults.push(vault);
    }
    holders[0].place = Place::Here;
    let id = |number| CheckpointId { rank: 0, incarnation: 0, number, basis: Basis::SelfContained };
    let copy = |number, holder: &Holder| CopyId { checkpoint: id(number), share: holder.share };
    let store = |number| {
        let image = &images[number as usize % images.len()];
        holders.iter().for_each(|it| vaults[0].deposit(copy(number, it), image.clone(), it.place));
        assert!(events.iter().take(holders.len()).all(|event| matches!(event, Event::Arrived(_))));
        vaults.iter().zip(&holders).for_each(|(vault, holder)| vault.remove(copy(number - 1, holder)));
    };
    let fetch = |from: &[Holder]| {
        vaults[0].fetch(id(GENERATIONS + 1), from.to_vec());
        events.recv().ok().filter(|event| matches!(event, Event::Fetched { .. })).expect("a copy")
    };
    let report = |name: &str, work: &dyn Fn(u64) -> [Duration; 2]| {
        let runs: Vec<_> = (1..=GENERATIONS).map(work).skip(2).collect();
        let [cpu, wall] = [0, 1].map(|clock| {
            let mut times: Vec<_> = runs.iter().map(|run| run[clock]).collect();
            times.sort();
            times[times.len() / 2].as_secs_f64() * f64::from(1 << 30) / len
        });
        println!("{form}: {name}, median s/GiB: CPU {cpu:.2}, wall {wall:.2}");
    };
    report("store", &|number| timed(|| store(number)));
    let traffic = || [vaults[0].traffic().images_sent, vaults.iter().map(|it| it.traffic().stored).sum()];
    let before = traffic();
    store(GENERATIONS + 1);
    let [sent, written] = [0, 1].map(|kind| (traffic()[kind] - before[kind]) as f64 / len);
    println!("{form}: images sent {sent:.2}, written {written:.2}");
    report("fetch from others", &|_| timed(|| fetch(&holders[1..])));
    let with_own = [&holders[..1], &holders[2..]].concat();
    report("fetch with its own in place of another", &|_| timed(|| fetch(&with_own)));
    vaults.iter().for_each(Vault::close);
    Ok(())
}
