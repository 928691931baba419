//! What the vault's threads share: the copies that it holds, and the way to other vaults.

use crate::block::{Blocks, Digest};
use crate::calls::Calls;
use crate::copy::{Reading, Synced};
use crate::fullness::Fullness;
use crate::message::Channel;
use crate::pool::Pool;
use crate::store_dir::StoreDir;
use crate::thread_pool::ThreadPool;
use crate::throttle::Throttles;
use crate::waiting::Waiting;
use crate::{Event, Failure, Holdings, Traffic};
use regrow_protocol::{CopyId, MachineId, Rank};
use regrow_transport::{Connection, Credentials, dial};
use rustix::net::sockopt;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

/// Answering a call needs no disk, so a machine that takes longer is gone, and not worth a thread.
const ANSWER: Duration = Duration::from_secs(10);
/// How long the readers of a superseded copy get before its file is given up.
const LAST_READ: Duration = Duration::from_secs(2);
/// The kernel doubles it.
const FRUGAL_SOCKET: usize = 192 << 10;

/// No lock but `retiring` is held while waiting for a disk, a peer or `on_event`.
pub struct Store {
    pub store_dir: StoreDir,
    pub fullness: Fullness,
    pub held: Mutex<HashMap<CopyId, Arc<Synced>>>,
    /// Each rank's last copy to prove damaged, and why. Whoever asks for it is told that cause, until another arrives.
    pub damaged: Mutex<HashMap<Rank, (CopyId, String)>>,
    /// Copies that are no longer held, and whose files are still there.
    pub superseded: Mutex<Vec<(CopyId, Arc<Synced>)>>,
    /// A rank's next deposit waits for a file that is being recycled, or it would take room for a third. Ranks share these.
    pub retiring: [Mutex<()>; 32],
    pub scrubber: Waiting,
    /// Alive while a fetch that was left behind in a call to the store is still there, and when that began.
    pub hung_fetch: Mutex<Option<(Weak<()>, Instant)>>,
    pub calls: Calls,
    pub traffic: Mutex<Traffic>,
    pub throttles: Throttles,
    pub pool: Arc<Pool>,
    pub writers: Arc<ThreadPool>,
    pub credentials: Credentials,
    pub patience: Duration,
    pub on_event: Box<dyn Fn(Event) + Send + Sync>,
}

impl Store {
    pub fn emit(&self, event: Event) {
        if !self.store_dir.is_closed() {
            (self.on_event)(event);
        }
    }

    /// How long a disk may take to deliver one block.
    pub fn read_patience(&self) -> Duration {
        self.patience / 4
    }

    pub fn is_hung(&self) -> bool {
        self.scrubber.has_lasted(self.read_patience())
    }

    pub fn hangs_under(&self, copy: &Synced) -> bool {
        self.is_hung() && !copy.is_in_memory()
    }

    pub fn noting_refusal<T>(&self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if let Err(Failure::Write(error)) = &outcome {
            self.fullness.note_failure(error);
        }
        outcome
    }

    pub fn holdings(&self) -> Holdings {
        let mut by_rank = HashMap::new();
        for (id, copy) in self.held.lock().unwrap().iter() {
            let bytes = by_rank.entry(id.checkpoint.rank).or_insert(0);
            *bytes = copy.size_with_successor().max(*bytes);
        }
        Holdings { in_memory: self.pool.held(), two_generations: by_rank.values().sum() }
    }

    pub fn hold(&self, id: CopyId, copy: Synced) {
        self.damaged.lock().unwrap().remove(&id.checkpoint.rank);
        let replaced = self.held.lock().unwrap().insert(id, Arc::new(copy));
        self.emit(Event::Arrived(id));
        drop(replaced);
    }

    pub fn held_ids(&self) -> Vec<CopyId> {
        self.held.lock().unwrap().keys().copied().collect()
    }

    /// Lends this vault's copy to `reader`. Gives it up if it proves damaged, and doubts it if it cannot be read.
    pub fn read<T>(
        &self,
        id: CopyId,
        reader: impl FnOnce(Reading) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let copy = self.held.lock().unwrap().get(&id).cloned();
        self.read_copy(id, copy.or_else(|| self.former(id)).ok_or_else(|| self.why_not_held(id))?, reader)
    }

    /// A copy that a later checkpoint has superseded, until its file is written over.
    fn former(&self, id: CopyId) -> Option<Arc<Synced>> {
        let is_later = |other: &CopyId| {
            other.checkpoint.rank == id.checkpoint.rank && other.checkpoint.number > id.checkpoint.number
        };
        self.held.lock().unwrap().keys().any(is_later).then_some(())?;
        let waiting = self.superseded.lock().unwrap().iter().find(|it| it.0 == id).map(|it| it.1.clone());
        waiting.or_else(|| self.store_dir.recycled_files.lend(id))
    }

    fn why_not_held(&self, id: CopyId) -> Failure {
        match self.damaged.lock().unwrap().get(&id.checkpoint.rank) {
            Some((damaged, reason)) if *damaged == id => {
                Failure::Damaged(std::io::Error::other(reason.clone()))
            }
            _ => Failure::NotHeld,
        }
    }

    /// The same for a copy that may have been removed since.
    pub fn read_copy<T>(
        &self,
        id: CopyId,
        copy: Arc<Synced>,
        reader: impl FnOnce(Reading) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let outcome = Reading::open(Arc::clone(&copy)).and_then(reader);
        if let Err(Failure::Unreadable(_)) = outcome {
            copy.set_in_doubt(true);
        } else if let Err(Failure::Damaged(reason)) = &outcome {
            let mut held = self.held.lock().unwrap();
            // A good copy may have replaced it meanwhile, or another reader may have been first.
            if held.get(&id).is_some_and(|current| Arc::ptr_eq(current, &copy)) {
                held.remove(&id);
                self.damaged.lock().unwrap().insert(id.checkpoint.rank, (id, reason.to_string()));
                drop((held, copy));
                self.emit(Event::Damaged { id, reason: reason.to_string() });
            }
        }
        outcome
    }

    /// A file that is being read cannot be recycled, and most readers are about to finish.
    pub fn await_readers_of_superseded(&self, rank: Rank) {
        let deadline = Instant::now() + LAST_READ;
        let is_read =
            |(of, copy): &(CopyId, Arc<Synced>)| of.checkpoint.rank == rank && Arc::strong_count(copy) > 1;
        while Instant::now() < deadline && self.superseded.lock().unwrap().iter().any(is_read) {
            std::thread::sleep(LAST_READ / 200);
        }
    }

    /// Ends the rank's superseded copies. One file is kept if its checkpoints still come here.
    pub fn retire(&self, rank: Rank) {
        let _turn = self.retiring[rank as usize % self.retiring.len()].lock().unwrap();
        let take = || {
            let mut superseded = self.superseded.lock().unwrap();
            superseded
                .iter()
                .position(|it| it.0.checkpoint.rank == rank)
                .map(|index| superseded.swap_remove(index))
        };
        while let Some((id, copy)) = take() {
            let ranks: HashSet<Rank> =
                self.held.lock().unwrap().keys().map(|id| id.checkpoint.rank).collect();
            if let Some(copy) = Arc::into_inner(copy).and_then(Synced::into_blank) {
                self.store_dir.recycled_files.keep(id, copy);
            }
            self.store_dir.recycled_files.delete(|rank| !ranks.contains(&rank));
        }
    }

    /// The rank's latest copy that is the same share, of those that are wanted.
    pub fn latest_like(
        &self,
        like: CopyId,
        is_wanted: impl Fn(CopyId, &Synced) -> bool,
    ) -> Option<(CopyId, Arc<Synced>)> {
        let held = self.held.lock().unwrap();
        let related = held.iter().filter(|&(&id, copy)| {
            (id.checkpoint.rank, id.share) == (like.checkpoint.rank, like.share) && is_wanted(id, copy)
        });
        related.max_by_key(|(id, _)| id.checkpoint).map(|(&id, copy)| (id, Arc::clone(copy)))
    }

    /// Sends the blocks from `first` on, or of those that have these digests only that they do.
    pub fn send_blocks(
        &self,
        blocks: &mut dyn Blocks,
        first: usize,
        digests: &[Option<Digest>],
        channel: &mut Channel,
    ) -> Result<(), Failure> {
        for number in first..blocks.shape().blocks() {
            self.while_open()?;
            let head = blocks.advance_if_changed(number, digests)?;
            channel.offer(number, head.map(|head| blocks.bytes(head).map(|it| (head, it))).transpose()?)?;
            if !channel.drain(channel.patience)? {
                return Err(regrow_transport::Error::TimedOut.into());
            }
        }
        channel.flush()
    }

    pub fn call(
        &self,
        machine: MachineId,
        address: SocketAddr,
        patience: Duration,
    ) -> Result<Channel, Failure> {
        self.while_open()?;
        let connection = dial(
            address,
            &self.credentials,
            regrow_transport::Channel::Bulk,
            Some(machine),
            patience.min(ANSWER),
        )?;
        self.calls.answered.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        Ok(self.channel(connection, patience))
    }

    pub fn channel(&self, connection: Connection, patience: Duration) -> Channel {
        if self.pool.is_frugal() {
            // They would grow to several MiB each, which a control group of version 2 counts. A failure leaves them so.
            let _ = sockopt::set_socket_send_buffer_size(&connection, FRUGAL_SOCKET);
            let _ = sockopt::set_socket_recv_buffer_size(&connection, FRUGAL_SOCKET);
        }
        Channel::new(connection, patience, &self.calls)
    }

    pub fn while_open(&self) -> Result<(), Failure> {
        if self.store_dir.is_closed() { Err(Failure::Abandoned) } else { Ok(()) }
    }
}
