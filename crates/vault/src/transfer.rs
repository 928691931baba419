//! Each transfer from start to end. Everything here blocks, and runs on a thread pool's thread.

use crate::block::{Block, Blocks, each_block};
use crate::calls::Calls;
use crate::fullness::Fullness;
use crate::loan::Loan;
use crate::message::{Arriving, Channel, Message};
use crate::patience::{Progress, with_patience};
use crate::scratch;
use crate::scrub::Waiting;
use crate::store_dir::{Partial, Reading, StoreDir, Synced};
use crate::tails::{self, Missing, Pieces, Plan};
use crate::throttle::Throttles;
use crate::{Checksums, Event, Failure, Place, Tail, Traffic};
use regrow_compress::{Codec, is_zeroes};
use regrow_protocol::{CheckpointId, MachineId, Rank};
use regrow_transport::{Credentials, dial};
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

/// Answering a call needs no disk, so a machine that takes longer is gone, and not worth a thread.
const ANSWER: Duration = Duration::from_secs(10);
/// Memory has room for a checkpoint of this length, so it is not worth a long wait for a store that may only be slow.
const SHORT: u64 = 32 << 20;

/// What the threads share. No lock is held while waiting for a disk, a peer or `on_event`.
pub struct Store {
    pub store_dir: StoreDir,
    pub fullness: Fullness,
    pub held: Mutex<HashMap<CheckpointId, Arc<Synced>>>,
    /// Copies that are no longer held, and whose files are still there.
    pub superseded: Mutex<Vec<(Rank, Arc<Synced>)>>,
    pub scrubber: Waiting,
    /// Alive while a fetch that was left behind in a call to the store is still there, and when that began.
    pub hung_fetch: Mutex<Option<(Weak<()>, Instant)>>,
    pub calls: Calls,
    pub traffic: Mutex<Traffic>,
    pub throttles: Throttles,
    pub credentials: Credentials,
    pub patience: Duration,
    pub on_event: Box<dyn Fn(Event) + Send + Sync>,
}

/// The files that a deposit goes into.
struct Room<'a> {
    plan: Plan,
    /// For the tails that are missing, with their length.
    segment: Option<(Partial<'a>, u64)>,
    rest: Partial<'a>,
}

impl Store {
    pub fn emit(&self, event: Event) {
        if !self.store_dir.is_closed() {
            (self.on_event)(event);
        }
    }

    /// Gives the new copy if it is on this machine, for the caller to [`hold`](Self::hold).
    /// The tails of `loan` follow `blocks`.
    pub fn deposit(
        &self,
        id: CheckpointId,
        mut blocks: impl Blocks,
        loan: &Loan,
        to: Place,
    ) -> Result<Option<Synced>, Failure> {
        let length = blocks.length();
        let gather = |missing| Missing::new(&loan.tails, missing, |buffer, at| loan.read_tails(buffer, at));
        let Place::There(machine, address) = to else {
            let Room { plan, segment, rest } = self.begin(id, length, &loan.tails)?;
            let segment =
                segment.map(|(segment, _)| self.fill(segment, gather(plan.missing())?)).transpose()?;
            return Ok(Some(self.fill(rest, blocks)?.with_tails(plan.complete(segment))));
        };
        let mut channel = self.call(machine, address, self.patience)?;
        channel.send(&Message::Deposit { id, length, tails: loan.tails.clone() })?;
        let Message::Ready { missing } = channel.receive()? else { return Err(Failure::Unexpected) };
        let mut missing = gather(missing)?;
        channel.throttle = Some(self.throttles.join(machine));
        let sent = self
            .send_blocks(&mut missing, &mut channel)
            .and_then(|()| self.send_blocks(&mut blocks, &mut channel));
        let mut traffic = self.traffic.lock().unwrap();
        // The head and short tails are in the same blocks as the image, and count at their full length.
        let tails = channel.sent.min(missing.length() + loan.unshared);
        traffic.tails_sent += tails;
        traffic.images_sent += channel.sent - tails;
        drop(traffic);
        sent?;
        // Its source need not wait for the other machine's disk, which has many blocks to go.
        drop((blocks, channel.throttle.take()));
        channel.patience *= 4;
        channel.expect(&Message::Stored).map(|()| None)
    }

    pub fn take_deposit(
        &self,
        id: CheckpointId,
        length: u64,
        tails: &[Tail],
        channel: &mut Channel,
    ) -> Result<(), Failure> {
        let Room { plan, segment, rest } = self.begin(id, length, tails)?;
        channel.send(&Message::Ready { missing: plan.missing() })?;
        let segment = segment
            .map(|(segment, length)| self.fill(segment, Arriving::new(channel, length)))
            .transpose()?;
        self.hold(id, self.fill(rest, Arriving::new(channel, length))?.with_tails(plan.complete(segment)));
        channel.send(&Message::Stored)
    }

    /// Gives up on a store that hangs. It is then tried again in memory, as it is if the store refuses the file.
    pub fn fetch(self: &Arc<Self>, id: CheckpointId, from: Place) -> Result<(File, Checksums), Failure> {
        let attempt = |is_in_memory: bool, token: Arc<()>| {
            let store = Arc::clone(self);
            // It is longer than any wait for the other machine, so that only this one's disk can use it up.
            with_patience(self.patience / 3, move |progress| {
                let _token = token;
                store.fetch_once(id, from, is_in_memory, progress)
            })
        };
        let is_there = |fetch: &(Weak<()>, Instant)| fetch.0.strong_count() > 0;
        let has_lasted = |fetch: &(_, Instant)| is_there(fetch) && fetch.1.elapsed() >= self.patience / 3;
        let is_hung = self.hung_fetch.lock().unwrap().as_ref().is_some_and(has_lasted)
            || self.scrubber.has_lasted(self.read_patience());
        if !is_hung {
            let token = Arc::new(());
            let lasting = (Arc::downgrade(&token), Instant::now());
            match attempt(false, token) {
                Ok(Err(Failure::Write(_))) => {}
                Ok(outcome) => return outcome,
                Err(_) => {
                    let mut hung = self.hung_fetch.lock().unwrap();
                    *hung = hung.take().filter(is_there).or(Some(lasting));
                }
            }
        }
        attempt(true, Arc::default()).map_err(Failure::Read)?
    }

    fn fetch_once(
        &self,
        id: CheckpointId,
        from: Place,
        is_in_memory: bool,
        progress: &Progress,
    ) -> Result<(File, Checksums), Failure> {
        let limit = |length| if is_in_memory || length > SHORT { Duration::MAX } else { self.patience / 20 };
        let create = |length| {
            progress.note_and_allow(limit(length)).map_err(|_| Failure::Abandoned)?;
            if is_in_memory {
                scratch::in_memory(length)
            } else {
                scratch::on_disk(&self.store_dir, id, length)
            }
            .map_err(Failure::Write)
        };
        let Place::There(machine, address) = from else {
            return self.read(id, |mut copy| {
                let file =
                    (is_in_memory || !copy.is_plain_file()).then(|| create(copy.length())).transpose()?;
                let limit = limit(copy.length());
                let checksums = self.expand(&mut copy, file.as_ref(), progress, limit)?;
                Ok((file.unwrap_or_else(|| copy.into_file()), checksums))
            });
        };
        // The job is stalled meanwhile, and there are other copies to try.
        let mut channel = self.call(machine, address, self.read_patience())?;
        progress.note().map_err(|_| Failure::Abandoned)?;
        channel.send(&Message::Fetch { id })?;
        let Message::Sending { length } = channel.receive()? else { return Err(Failure::Unexpected) };
        let file = create(length)?;
        let checksums =
            self.expand(&mut Arriving::new(&mut channel, length), Some(&file), progress, limit(length))?;
        Ok((file, checksums))
    }

    /// The file, if there is one, must hold only zeroes. Each use of it is given no more than `limit`.
    fn expand(
        &self,
        blocks: &mut impl Blocks,
        into: Option<&File>,
        progress: &Progress,
        limit: Duration,
    ) -> Result<Checksums, Failure> {
        let (mut codec, mut checksums) = (Codec::default(), Checksums::default());
        let go_on = || self.while_open().and_then(|()| progress.note().map_err(|_| Failure::Abandoned));
        let hurry = || progress.note_and_allow(limit).map_err(|_| Failure::Abandoned);
        go_on()?;
        blocks.pour(|Block { offset, bytes, .. }, size| {
            go_on()?;
            let original = codec.expand(bytes, size).map_err(|_| Failure::Malformed)?;
            checksums.update(original);
            if let Some(file) = into.filter(|_| !is_zeroes(bytes, size)) {
                hurry()?;
                file.write_all_at(original, offset).map_err(Failure::Write)?;
            }
            go_on()
        })?;
        // A store may take writes and yet answer no read, which would be held against the vault that sent them.
        if let Some(file) = into {
            hurry()?;
            file.read_at(&mut [0], 0).map_err(Failure::Write)?;
        }
        Ok(checksums)
    }

    /// How long a disk may take to deliver one block.
    pub fn read_patience(&self) -> Duration {
        self.patience / 4
    }

    pub fn serve_fetch(&self, id: CheckpointId, channel: &mut Channel) -> Result<(), Failure> {
        self.read(id, |mut copy| {
            channel.send(&Message::Sending { length: copy.length() })?;
            self.send_blocks(&mut copy, channel)
        })
    }

    pub fn hold(&self, id: CheckpointId, copy: Synced) {
        let replaced = self.held.lock().unwrap().insert(id, Arc::new(copy));
        self.emit(Event::Arrived(id));
        drop(replaced);
    }

    pub fn held_ids(&self) -> Vec<CheckpointId> {
        self.held.lock().unwrap().keys().copied().collect()
    }

    /// Lends this vault's copy to `reader`. Gives it up if it proves damaged, and doubts it if it cannot be read.
    pub fn read<T>(
        &self,
        id: CheckpointId,
        reader: impl FnOnce(Reading) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let copy = self.held.lock().unwrap().get(&id).cloned().ok_or(Failure::NotHeld)?;
        let outcome = Reading::open(Arc::clone(&copy)).and_then(reader);
        if let Err(Failure::Unreadable(_)) = outcome {
            copy.set_in_doubt(true);
        } else if let Err(Failure::Damaged(reason)) = &outcome {
            let mut held = self.held.lock().unwrap();
            // A good copy may have replaced it meanwhile, or another reader may have been first.
            if held.get(&id).is_some_and(|current| Arc::ptr_eq(current, &copy)) {
                held.remove(&id);
                drop((held, copy));
                self.emit(Event::Damaged { id, reason: reason.to_string() });
            }
        }
        outcome
    }

    /// Ends the rank's superseded copies. One file is kept if its checkpoints still come here.
    pub fn retire(&self, rank: Rank) {
        let take = || {
            let mut superseded = self.superseded.lock().unwrap();
            superseded.iter().position(|&(of, _)| of == rank).map(|index| superseded.swap_remove(index).1)
        };
        while let Some(copy) = take() {
            let ranks: HashSet<Rank> = self.held.lock().unwrap().keys().map(|id| id.rank).collect();
            if let Some(name) = Arc::into_inner(copy).and_then(Synced::into_reusable) {
                self.store_dir.recycled_files.keep(rank, name);
            }
            self.store_dir.recycled_files.delete(|rank| !ranks.contains(&rank));
        }
    }

    /// Many threads write and only one deletes, so on a slow disk each writer clears up first.
    fn begin(&self, id: CheckpointId, length: u64, tails: &[Tail]) -> Result<Room<'_>, Failure> {
        tails::total(tails.iter().map(|tail| &tail.range)).ok_or(Failure::Unexpected)?;
        self.retire(id.rank);
        let earlier = self.latest_with_tails(id);
        let plan = Plan::new(tails, earlier.as_ref().map_or(&Pieces::default(), |(_, copy)| &copy.tails));
        self.fullness.note_need(length);
        let rest = self.noting_refusal(self.store_dir.begin(id, length))?;
        let segment = match tails::total(&plan.missing()) {
            Some(length @ 1..) => {
                Some((self.noting_refusal(self.store_dir.begin_segment(id, length))?, length))
            }
            _ => None,
        };
        Ok(Room { plan, segment, rest })
    }

    pub fn latest_with_tails(&self, like: CheckpointId) -> Option<(CheckpointId, Arc<Synced>)> {
        let held = self.held.lock().unwrap();
        let related = held.iter().filter(|(id, copy)| {
            (id.rank, id.incarnation) == (like.rank, like.incarnation) && copy.tails.length() > 0
        });
        related.max_by_key(|&(id, _)| id).map(|(&id, copy)| (id, Arc::clone(copy)))
    }

    fn fill(&self, file: Partial<'_>, blocks: impl Blocks) -> Result<Synced, Failure> {
        self.noting_refusal(file.fill(blocks)).inspect(|file| {
            let mut traffic = self.traffic.lock().unwrap();
            traffic.stored += file.stored();
            traffic.stored_uncompressed += file.length();
        })
    }

    fn noting_refusal<T>(&self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if let Err(Failure::Write(error)) = &outcome {
            self.fullness.note_failure(error);
        }
        outcome
    }

    fn send_blocks(&self, blocks: &mut impl Blocks, channel: &mut Channel) -> Result<(), Failure> {
        each_block(blocks.length(), |offset, size| {
            self.while_open().and_then(|()| blocks.send_block(offset, size, channel))
        })
    }

    fn call(&self, machine: MachineId, address: SocketAddr, patience: Duration) -> Result<Channel, Failure> {
        self.while_open()?;
        let connection = dial(
            address,
            &self.credentials,
            regrow_transport::Channel::Bulk,
            Some(machine),
            patience.min(ANSWER),
        )?;
        self.calls.answered.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        connection.stop_pacing_within_computer();
        Ok(Channel::new(connection, patience, &self.calls))
    }

    fn while_open(&self) -> Result<(), Failure> {
        if self.store_dir.is_closed() { Err(Failure::Abandoned) } else { Ok(()) }
    }
}
