//! Whole copies against an erasure code, for five vaults on loopback sockets and k = 3:
//!
//!     cargo run --release -p regrow-vault --example erasure_race -- DIRECTORY
//!
//! Each machine stores four checkpoints of 256 MiB, three times over. Then one machine is lost, and a
//! sixth fetches its four. Either way, a checkpoint outlives any two machines.

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use regrow_protocol::{Basis, CheckpointId};
use regrow_vault::{Event, Place, Source, Stretch, Vault};
use regrow_wire::{Credentials, Key, Listener, Serving};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::error::Error;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

const MACHINES: usize = 5;
const RANKS: usize = 4 * MACHINES;
const COPIES: usize = 3;
const DATA: usize = 3;
const PARITY: usize = COPIES - 1;

/// How much of each shard is coded at a time.
const PIECE: usize = 64 << 10;
const SHARD: u64 = ((256u64 << 20) / DATA as u64).next_multiple_of(PIECE as u64);
const WHOLE: u64 = SHARD * DATA as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Side {
    Whole,
    Coded,
}

/// A file in memory, as staging is.
struct Memory(File, u64);

impl Memory {
    /// Holds the bytes that `rank`'s checkpoint has from `start` on.
    fn new(rank: usize, start: u64, len: u64) -> Arc<Memory> {
        let file = File::from(memfd_create("shard", MemfdFlags::CLOEXEC).unwrap());
        pieces(len).for_each(|at| file.write_all_at(&piece(rank, start + at), at).unwrap());
        Arc::new(Memory(file, len))
    }
}

impl Source for Memory {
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

fn pieces(len: u64) -> impl Iterator<Item = u64> {
    (0..len).step_by(PIECE)
}

fn piece(rank: usize, offset: u64) -> Vec<u8> {
    (offset * 31 + rank as u64).to_le_bytes().repeat(PIECE / 8)
}

fn id(rank: usize, generation: u64, part: usize) -> CheckpointId {
    CheckpointId {
        rank: rank as u32,
        incarnation: part as u32,
        number: generation,
        basis: Basis::SelfContained,
    }
}

struct Machine {
    vault: Vault,
    place: Place,
    _serving: Serving,
}

impl Machine {
    fn open(dir: &Path, key: &Key, events: Sender<Event>) -> Result<Machine, Box<dyn Error>> {
        let credentials = Credentials::fresh(key.clone(), false);
        let vault = Vault::open(dir, credentials.clone(), move |event| drop(events.send(event)))?;
        let (listener, adopter) = (Listener::bind("127.0.0.1:0".parse()?)?, vault.clone());
        let place = Place::There(credentials.me, listener.local_addr());
        let serving = listener.serve(credentials, move |connection| adopter.adopt(connection))?;
        Ok(Machine { vault, place, _serving: serving })
    }
}

/// The machine that keeps one copy or shard. The first stays with its rank.
fn keeper(machines: &[Machine], rank: usize, part: usize) -> &Machine {
    &machines[(rank + part) % MACHINES]
}

fn encode(shards: &[Arc<Memory>]) {
    let (mut encoder, mut buffer) = (ReedSolomonEncoder::new(DATA, PARITY, PIECE).unwrap(), vec![0; PIECE]);
    for at in pieces(SHARD) {
        for shard in &shards[..DATA] {
            shard.read_at(&mut buffer, at).unwrap();
            encoder.add_original_shard(&buffer).unwrap();
        }
        for (shard, bytes) in shards[DATA..].iter().zip(encoder.encode().unwrap().recovery_iter()) {
            shard.0.write_all_at(bytes, at).unwrap();
        }
    }
}

/// Makes the one file that a restore needs, from any `DATA` shards.
fn decode(shards: &BTreeMap<usize, File>) -> File {
    let whole = Memory::new(0, 0, 0).0.try_clone().unwrap();
    let (mut decoder, mut buffer) = (ReedSolomonDecoder::new(DATA, PARITY, PIECE).unwrap(), vec![0; PIECE]);
    for at in pieces(SHARD) {
        let put = |part: usize, bytes: &[u8]| whole.write_all_at(bytes, part as u64 * SHARD + at).unwrap();
        for (&part, shard) in shards {
            shard.read_exact_at(&mut buffer, at).unwrap();
            if part < DATA {
                put(part, &buffer);
                decoder.add_original_shard(part, &buffer).unwrap();
            } else {
                decoder.add_recovery_shard(part - DATA, &buffer).unwrap();
            }
        }
        decoder.decode().unwrap().restored_original_iter().for_each(|(part, bytes)| put(part, bytes));
    }
    whole
}

fn store(side: Side, machines: &[Machine], parts: &[Vec<Arc<Memory>>], generation: u64) {
    let deposit = move |rank: usize, part: usize| {
        let to = if part == 0 { Place::Here } else { keeper(machines, rank, part).place };
        let id = id(rank, generation, if side == Side::Coded { part } else { 0 });
        keeper(machines, rank, 0).vault.deposit(id, parts[rank][part].clone(), to);
    };
    (0..RANKS).for_each(|rank| (0..COPIES).for_each(|part| deposit(rank, part)));
    // One more thread on each machine makes the parity, while the data is on its way.
    thread::scope(|scope| {
        for machine in (0..MACHINES).filter(|_| side == Side::Coded) {
            scope.spawn(move || {
                for rank in (machine..RANKS).step_by(MACHINES) {
                    encode(&parts[rank]);
                    (DATA..DATA + PARITY).for_each(|part| deposit(rank, part));
                }
            });
        }
    });
}

fn fetch(side: Side, machines: &[Machine], generation: u64, events: &Receiver<Event>) -> Vec<File> {
    let (lost, wanted) = ((0..RANKS).step_by(MACHINES), if side == Side::Coded { DATA } else { 1 });
    for (rank, part) in lost.clone().flat_map(|rank| (1..=wanted).map(move |part| (rank, part))) {
        let id = id(rank, generation, if side == Side::Coded { part } else { 0 });
        machines[MACHINES].vault.fetch(id, keeper(machines, rank, part).place);
    }
    let mut fetched: BTreeMap<u32, BTreeMap<usize, File>> = BTreeMap::new();
    for event in events.iter().take(lost.count() * wanted) {
        let Event::Fetched { id, file, .. } = event else { panic!("{event:?}") };
        fetched.entry(id.rank).or_default().insert(id.incarnation as usize, file);
    }
    let join = |mut parts| if side == Side::Coded { decode(&parts) } else { parts.remove(&0).unwrap() };
    thread::scope(|scope| {
        let joining: Vec<_> = fetched.into_values().map(|parts| scope.spawn(move || join(parts))).collect();
        joining.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, used, result) = (Instant::now(), cpu(), work());
    print!("  {what} {:.2} s, {:.1} CPU s", start.elapsed().as_secs_f64(), (cpu() - used).as_secs_f64());
    result
}

fn race(side: Side, dir: &Path) -> Result<(), Box<dyn Error>> {
    let (key, (sender, events)) = (Key::generate(), channel());
    let open = |index: usize| Machine::open(&dir.join(index.to_string()), &key, sender.clone());
    let machines = (0..=MACHINES).map(open).collect::<Result<Vec<_>, _>>()?;
    let parts_of = |rank| match side {
        Side::Whole => vec![Memory::new(rank, 0, WHOLE); COPIES],
        Side::Coded => (0..DATA + PARITY).map(|part| Memory::new(rank, part as u64 * SHARD, SHARD)).collect(),
    };
    let parts: Vec<Vec<_>> = (0..RANKS).map(parts_of).collect();
    let (count, mib) = (parts[0].len(), parts[0][0].len() >> 20);
    print!("{side:?}: {} MiB stored, {} sent.", count as u64 * mib, (count as u64 - 1) * mib);

    for generation in 1..=3 {
        timed("durable", || {
            store(side, &machines, &parts, generation);
            assert!(events.iter().take(RANKS * count).all(|event| matches!(event, Event::Arrived(_))));
        });
        for (rank, part) in (0..RANKS).flat_map(|rank| (0..count).map(move |part| (rank, part))) {
            let superseded = id(rank, generation - 1, if side == Side::Coded { part } else { 0 });
            keeper(&machines, rank, part).vault.remove(superseded);
        }
    }
    let (files, mut buffer) = (timed("fetched", || fetch(side, &machines, 3, &events)), vec![0; PIECE]);
    println!();
    for (file, rank) in files.iter().zip((0..).step_by(MACHINES)) {
        assert!(
            pieces(WHOLE).all(|at| file.read_exact_at(&mut buffer, at).is_ok() && buffer == piece(rank, at))
        );
    }
    machines.iter().for_each(|machine| machine.vault.close());
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a directory for the stores")?)?;
    [Side::Whole, Side::Coded].into_iter().try_for_each(|side| race(side, dir.path()))
}
