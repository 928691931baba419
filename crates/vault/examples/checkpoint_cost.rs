//! What it costs to store and fetch checkpoints, with encryption. Each of five vaults in this process has one rank.
//!
//!     cargo run --release -p regrow-vault --example checkpoint_cost -- DIRECTORY noise|model MIB whole|DATA+PARITY [memory]
//!
//! Noise changes all over. A model has a sixth of zeroes, a third of fields that stay, and half that change.
//! Copies go to stores in the directory, unless the last word is `memory`.

use regrow_protocol::{Basis, CheckpointId, CopyId, Share};
use regrow_transport::{Credentials, Key, Listener};
use regrow_vault::{Allowance, Event, Holder, Place, Source, Vault};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};
use std::error::Error;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc::channel};
use std::time::{Duration, Instant};

const RANKS: usize = 5;
const GENERATIONS: u64 = 9;
const MIB: u64 = 1 << 20;

/// As a rank's staging is.
struct Image(File, u64);

impl Image {
    fn new(len: u64) -> io::Result<Image> {
        let file = File::from(memfd_create("image", MemfdFlags::CLOEXEC)?);
        regrow_huge_pages::warm(file.as_fd(), len, || true).map(|()| Image(file, len))
    }

    fn capture(&self, is_noise: bool, generation: u64) -> io::Result<()> {
        let (mut rng, mut bytes) = (fastrand::Rng::with_seed(generation), vec![0; MIB as usize]);
        for at in (0..self.1).step_by(MIB as usize) {
            let sixth = at * 6 / self.1;
            let phase = (at + if sixth < 3 { 0 } else { generation }) as f64;
            match sixth {
                _ if is_noise => rng.fill(&mut bytes),
                0 => bytes.fill(0),
                _ => (0..).zip(bytes.as_chunks_mut().0).for_each(|(cell, double)| {
                    *double = (15.0 + (phase + f64::from(cell) / 9e3).sin()).to_le_bytes()
                }),
            }
            self.0.write_all_at(&bytes, at)?;
        }
        Ok(())
    }
}

impl Source for Image {
    fn len(&self) -> u64 {
        self.1
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buf, offset)
    }
}

/// The CPU time and the wall time of `work`, in seconds for a GiB of `bytes`. Dropping what it gives is not timed.
fn timed<T>(bytes: u64, work: impl FnOnce() -> T) -> [f64; 2] {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it starts at zero");
    let before = (cpu(), Instant::now());
    let _outcome = work();
    [cpu() - before.0, before.1.elapsed()].map(|it| it.as_secs_f64() * f64::from(1 << 30) / bytes as f64)
}

/// The first two runs have no pages to use again.
fn report(name: &str, runs: &[[f64; 2]]) {
    let [cpu, wall] = [0, 1].map(|clock| {
        let mut times = Vec::from_iter(runs[2..].iter().map(|run| run[clock]));
        times.sort_by(f64::total_cmp);
        times[times.len() / 2]
    });
    println!("{name}, s/GiB: CPU {cpu:.2}, wall {wall:.3}; the first: CPU {:.2}", runs[0][0]);
}

fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [directory, kind, mib, form, rest @ ..] = &words[..] else {
        return Err(
            "give a directory, noise or model, the MiB of a rank, and whole or a code like 3+2".into()
        );
    };
    // The first stays at home.
    let shares = match form.split_once('+') {
        None => vec![None; 3],
        Some((data, parity)) => {
            let (data, parity) = (data.parse()?, parity.parse()?);
            (0..data + parity).rev().map(|index| Some(Share { index, data, parity })).collect()
        }
    };
    let len = mib.parse::<u64>()? * MIB;
    let data = shares[0].map_or(1, |share| share.data.into());
    let generation = len * shares.len().min(RANKS) as u64 / data * 9 / 8;
    let (stores, key, (sender, events)) = (tempfile::tempdir_in(directory)?, Key::generate(), channel());
    let (mut vaults, mut places, mut servers) = (Vec::new(), Vec::new(), Vec::new());
    for name in 0..shares.len().max(RANKS) {
        let (credentials, sender) = (Credentials::fresh(key.clone(), true), sender.clone());
        let on_event = move |event| drop(sender.send(event));
        let vault = Vault::open(stores.path().join(name.to_string()), credentials.clone(), on_event)?;
        vault.allow(match rest {
            [] => Allowance { buffers: 2 * len, expected: 2 * len, ..Allowance::default() },
            _ => Allowance {
                for_copies: u64::MAX,
                for_fetches: u64::MAX,
                ready: 2 * generation,
                makes_ahead: true,
                ..Allowance::default()
            },
        });
        let (listener, adopter) = (Listener::bind("127.0.0.1:0".parse()?)?, vault.clone());
        places.push(Place::There(credentials.me, listener.local_addr()));
        servers.push(listener.serve(credentials, move |connection| adopter.adopt(connection))?);
        vaults.push(vault);
    }
    let images = (0..RANKS).map(|_| Image::new(len).map(Arc::new)).collect::<io::Result<Vec<_>>>()?;
    let holders = |rank: usize| {
        let place = |step| if step == 0 { Place::Here } else { places[(rank + step) % places.len()] };
        Vec::from_iter(shares.iter().enumerate().map(|(step, &share)| Holder { place: place(step), share }))
    };
    let id = |rank, number| CheckpointId {
        rank: rank as u32,
        incarnation: 0,
        number,
        basis: Basis::SelfContained,
    };
    let traffic = || {
        let all = vaults.iter().map(Vault::traffic);
        [all.clone().map(|it| it.images_sent).sum::<u64>(), all.map(|it| it.stored).sum()]
    };

    let (mut runs, mut before) = (Vec::new(), traffic());
    for number in 1..=GENERATIONS {
        images.iter().try_for_each(|image| image.capture(kind == "noise", number))?;
        before = traffic();
        runs.push(timed(RANKS as u64 * len, || {
            for (rank, image) in images.iter().enumerate() {
                for Holder { place, share } in holders(rank) {
                    vaults[rank].deposit(
                        CopyId { checkpoint: id(rank, number), share },
                        image.clone(),
                        place,
                    );
                }
            }
            assert!(events.iter().take(RANKS * shares.len()).all(|it| matches!(it, Event::Arrived(_))));
        }));
        for (rank, (step, &share)) in
            (0..RANKS).flat_map(|r| shares.iter().enumerate().map(move |it| (r, it)))
        {
            vaults[(rank + step) % vaults.len()].remove(CopyId { checkpoint: id(rank, number - 1), share });
        }
    }
    report("store", &runs);
    let [sent, stored] = [0, 1].map(|it| (traffic()[it] - before[it]) as f64 / (RANKS as u64 * len) as f64);
    println!("images sent {sent:.2}, stored {stored:.2}");

    let all = holders(0);
    for (name, from) in [("fetch", &all[1..]), ("fetch without two", &all[..all.len() - 2])] {
        let fetch = || {
            vaults[0].fetch(id(0, GENERATIONS), from.to_vec());
            events.recv().ok().filter(|event| matches!(event, Event::Fetched { .. })).expect("a copy")
        };
        report(name, &[(); 7].map(|()| timed(len, fetch)));
    }
    vaults.iter().for_each(Vault::close);
    Ok(())
}
