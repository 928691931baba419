//! Vaults on real disks and loopback sockets.

mod compression;
mod damage;
mod full_disk;
mod keeping;
mod memory;
mod peers;
mod reuse;
mod revisions;
mod scrubbing;
mod shares;
mod staging;
mod tails;
mod unchanged;

use regrow_protocol::{Basis, CheckpointId, CopyId, MachineId};
use regrow_transport::{Credentials, Key, Listener, Serving};
use regrow_vault::{Allowance, Event, Holder, Place, Source, Vault};
use std::io::{self, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;

/// Only a test that has failed waits this long.
const FOREVER: Duration = Duration::from_secs(120);

/// So long that nothing passes a test by timing out.
const ENDLESS: Duration = Duration::from_secs(3600);

const MIB: usize = 1 << 20;
const ID: CheckpointId = id(3, 1);
const WHOLE: CopyId = CopyId { checkpoint: ID, share: None };

const fn id(rank: u32, number: u64) -> CheckpointId {
    CheckpointId { rank, incarnation: 0, number, basis: Basis::SelfContained }
}

fn credentials(encrypt: bool) -> Credentials {
    static KEY: LazyLock<Key> = LazyLock::new(Key::generate);
    Credentials::fresh(KEY.clone(), encrypt)
}

fn any_port() -> SocketAddr {
    "127.0.0.1:0".parse().unwrap()
}

struct Blob(Vec<u8>);

impl Source for Blob {
    fn len(&self) -> u64 {
        self.0.len() as u64
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        buf.copy_from_slice(&self.0[offset as usize..][..buf.len()]);
        Ok(())
    }
}

/// It does not compress, so its files and transfers are as long as it is. No byte is 0xff.
fn blob(size: usize) -> Arc<Blob> {
    let mut rng = fastrand::Rng::with_seed(size as u64);
    Arc::new(Blob((0..size).map(|_| rng.u8(..251)).collect()))
}

struct Machine {
    vault: Vault,
    place: Place,
    events: Receiver<Event>,
    _serving: Serving,
    dir: TempDir,
}

impl Machine {
    fn new() -> Machine {
        Machine::on(env!("CARGO_TARGET_TMPDIR"), ENDLESS)
    }

    fn on(disk: impl AsRef<Path>, patience: Duration) -> Machine {
        Machine::with(disk, patience, false)
    }

    fn with(disk: impl AsRef<Path>, patience: Duration, encrypt: bool) -> Machine {
        let (dir, credentials, (sender, events)) =
            (TempDir::new_in(disk).unwrap(), credentials(encrypt), channel());
        let on_event = move |event| drop(sender.send(event));
        let vault = Vault::open_with_patience(&dir, credentials.clone(), patience, on_event).unwrap();
        let (listener, adopter) = (Listener::bind(any_port()).unwrap(), vault.clone());
        let place = Place::There(credentials.me, listener.local_addr());
        let serving = listener.serve(credentials, move |connection| adopter.adopt(connection)).unwrap();
        Machine { vault, place, events, _serving: serving, dir }
    }

    /// It keeps up to so many MiB of copies in memory. Its store is on a disk, which the build's directory need not be.
    fn with_memory(mib: u64) -> Machine {
        let is_disk = |path: &&str| rustix::fs::statfs(*path).unwrap().f_type != libc::TMPFS_MAGIC;
        let disk = [env!("CARGO_TARGET_TMPDIR"), "/var/tmp"].into_iter().find(is_disk).expect("a disk");
        let machine = Machine::with(disk, ENDLESS, true);
        machine.vault.allow(Allowance {
            for_copies: mib << 20,
            for_fetches: if mib > 0 { u64::MAX } else { 0 },
            ..Default::default()
        });
        machine
    }

    fn holding(blob: &Arc<Blob>) -> Machine {
        let machine = Machine::new();
        machine.vault.deposit(ID, blob.clone(), Place::Here);
        assert_eq!(machine.arrival(), ID);
        machine
    }

    fn event(&self) -> Event {
        self.events.recv_timeout(FOREVER).expect("an event")
    }

    #[track_caller]
    fn arrival(&self) -> CheckpointId {
        match self.event() {
            Event::Arrived(id) => id.checkpoint,
            other => panic!("expected an arrival, not {other:?}"),
        }
    }

    #[track_caller]
    fn deposit_failure(&self, place: Place) -> String {
        match self.event() {
            Event::DepositFailed { id: WHOLE, to, reason } if to == place.machine() => reason,
            other => panic!("expected a failed deposit, not {other:?}"),
        }
    }

    #[track_caller]
    fn fetch(&self, wanted: CheckpointId, place: Place) -> Result<Vec<u8>, String> {
        self.gather(wanted, vec![place.into()]).map_err(|(blamed, reason)| {
            assert_eq!(blamed, place.machine());
            reason
        })
    }

    /// A failure comes with the machine that is blamed.
    #[track_caller]
    fn gather(
        &self,
        wanted: CheckpointId,
        from: Vec<Holder>,
    ) -> Result<Vec<u8>, (Option<MachineId>, String)> {
        self.vault.fetch(wanted, from);
        match self.event() {
            Event::Fetched { id, file, .. } if id == wanted => Ok(contents(file)),
            Event::FetchFailed { id, from, reason } if id == wanted => Err((from, reason)),
            other => panic!("expected the end of a fetch, not {other:?}"),
        }
    }

    #[track_caller]
    fn assert_fetches(&self, id: CheckpointId, place: Place, blob: &Blob) {
        assert!(self.fetch(id, place).unwrap() == blob.0);
    }

    fn files(&self) -> Vec<PathBuf> {
        fs::read_dir(&self.dir).unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

fn contents(mut file: fs::File) -> Vec<u8> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).unwrap();
    bytes
}

#[track_caller]
fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + FOREVER;
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(2));
    }
}
