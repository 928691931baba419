//! The vault as its daemon sees it: each request goes to a thread pool, and each outcome becomes an event.

use crate::calls::Calls;
use crate::loan::Loan;
use crate::message::{Channel, Message};
use crate::priority::Priority;
use crate::scrub::{Waiting, scrub};
use crate::store_dir::StoreDir;
use crate::thread_pool::ThreadPool;
use crate::throttle::Throttles;
use crate::transfer::Store;
use crate::{Event, Failure, Place, Source, Traffic};
use regrow_huge_pages::warm;
use regrow_protocol::{CheckpointId, MachineId, Rank};
use regrow_transport::{Connection, Credentials};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long a deposit may take over one block.
const PATIENCE: Duration = Duration::from_secs(60);

/// Transfers of one kind to or from one machine at a time. More would only share the same disk.
const STREAMS: usize = 4;

/// Only [`open`](Self::open) and [`close`](Self::close) ever wait for a disk or a peer.
#[derive(Clone)]
pub struct Vault(Arc<Inner>);

/// Each kind of work has its own thread pool, so that no two vaults can wait for each other's threads.
struct Inner {
    store: Arc<Store>,
    outgoing: Mutex<HashMap<(CheckpointId, Option<MachineId>), Outgoing>>,
    depositors: Arc<ThreadPool>,
    fetchers: Arc<ThreadPool>,
    /// Hears what callers want, and serves fetches.
    answerers: Arc<ThreadPool>,
    /// Takes callers' deposits.
    receivers: Arc<ThreadPool>,
    deleters: Arc<ThreadPool>,
    warmers: Arc<ThreadPool>,
    /// Drops cancelled sources. Freeing a large one takes a while, but must not wait for a disk.
    releasers: Arc<ThreadPool>,
}

struct Outgoing {
    /// Also tells this transfer from a later one of the same name. A forward's is empty.
    loan: Arc<Loan>,
    is_forward: bool,
}

impl Vault {
    /// Creates `dir` if need be, and deletes what earlier vaults left in it, and nothing else.
    /// `on_event` is called from many threads.
    pub fn open(
        dir: impl AsRef<Path>,
        credentials: Credentials,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> io::Result<Vault> {
        Vault::open_with_patience(dir, credentials, PATIENCE, on_event)
    }

    /// Deletes what a vault that was killed has left in `dir`, and calls `also`, unless another may be using it.
    pub fn clear(dir: &Path, also: impl FnOnce()) {
        StoreDir::clear(dir, also);
    }

    /// A deposit fails if one block takes `patience`, and a fetch if one takes a quarter of it, or a third
    /// on this machine's own disk.
    pub fn open_with_patience(
        dir: impl AsRef<Path>,
        credentials: Credentials,
        patience: Duration,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> io::Result<Vault> {
        let dir = dir.as_ref();
        let store_dir = StoreDir::open(dir).map_err(|error| {
            let advice = "Give a directory on this machine's own disk with --store.";
            io::Error::new(error.kind(), format!("cannot use the store {}: {error}. {advice}", dir.display()))
        })?;
        let inner = Arc::new(Inner {
            store: Arc::new(Store {
                store_dir,
                fullness: Default::default(),
                held: Mutex::default(),
                superseded: Mutex::default(),
                scrubber: Waiting::default(),
                hung_fetch: Mutex::default(),
                calls: Calls::default(),
                traffic: Mutex::default(),
                throttles: Throttles::default(),
                credentials,
                patience,
                on_event: Box::new(on_event),
            }),
            outgoing: Mutex::default(),
            depositors: ThreadPool::new("vault-deposit", Priority::Background, STREAMS),
            fetchers: ThreadPool::new("vault-fetch", Priority::Normal, STREAMS),
            answerers: ThreadPool::new("vault-answer", Priority::Normal, 2 * STREAMS),
            receivers: ThreadPool::new("vault-receive", Priority::Background, 2 * STREAMS),
            deleters: ThreadPool::new("vault-delete", Priority::Background, 1),
            warmers: ThreadPool::new("vault-warm", Priority::Background, 1),
            releasers: ThreadPool::new("vault-release", Priority::Normal, 1),
        });
        let scrubbed = Arc::clone(&inner);
        std::thread::Builder::new().name("vault-scrub".into()).spawn(move || {
            Priority::Background.apply();
            scrub(&scrubbed.store);
        })?;
        Ok(Vault(inner))
    }

    /// From now on, `report` is told why the store is full or nearly so, and then `None` when it has room again.
    pub fn watch_room(&self, report: impl Fn(Option<String>) + Send + 'static) -> io::Result<()> {
        let store = Arc::clone(&self.0.store);
        let watch = move || store.fullness.watch(&store.store_dir, report);
        std::thread::Builder::new().name("vault-room".into()).spawn(watch).map(drop)
    }

    /// Serves a connection that was accepted on [`Channel::Bulk`](regrow_transport::Channel::Bulk).
    pub fn adopt(&self, connection: Connection) {
        let peer = Some(connection.peer());
        let mut channel = Channel::new(connection, self.0.store.patience, &self.0.store.calls);
        let inner = Arc::clone(&self.0);
        // Without a thread the connection is dropped, and its caller reports that.
        self.0.answerers.submit_while(peer, channel.is_open(), move |thread| {
            match thread.map(|()| channel.receive()) {
                Ok(Ok(Message::Fetch { id })) => {
                    let outcome = inner.store.serve_fetch(id, &mut channel);
                    channel.conclude(outcome);
                }
                Ok(Ok(Message::Deposit { id, length, tails })) => {
                    Arc::clone(&inner.receivers).submit_while(peer, channel.is_open(), move |thread| {
                        let outcome = started(thread)
                            .and_then(|()| inner.store.take_deposit(id, length, &tails, &mut channel));
                        channel.conclude(outcome);
                    })
                }
                _ => {}
            }
        });
    }

    /// Stores `source` at `to`, unless `id` is on its way there already. The source is dropped as
    /// soon as it has been read.
    pub fn deposit(&self, id: CheckpointId, source: Arc<dyn Source>, to: Place) {
        let outgoing = self.0.outgoing.lock().unwrap();
        let siblings = outgoing.iter().filter(|((other, _), _)| *other == id).map(|(_, other)| &*other.loan);
        let loan = Arc::new(Loan::of(source, siblings));
        drop(outgoing);
        self.send(id, to, Outgoing { loan, is_forward: false });
    }

    pub fn traffic(&self) -> Traffic {
        *self.0.store.traffic.lock().unwrap()
    }

    /// Stores this vault's copy at `to`, unless `id` is on its way there already.
    pub fn forward(&self, id: CheckpointId, to: Place) {
        self.send(id, to, Outgoing { loan: Arc::default(), is_forward: true });
    }

    /// Abandons the deposits of `rank`, without an event, and drops their sources. One that has been
    /// read to its end may still arrive. Forwards go on: they need nothing of the rank.
    pub fn cancel(&self, rank: Rank) {
        self.abandon(|id, outgoing| id.rank == rank && !outgoing.is_forward);
    }

    /// Fails every transfer that is connected to one of these machines, in either direction.
    pub fn hang_up(&self, on: impl Fn(MachineId) -> bool) {
        self.0.store.throttles.forget(&on);
        self.0.store.calls.hang_up(on);
    }

    /// How many connections it has made to other vaults.
    pub fn calls_answered(&self) -> u64 {
        self.0.store.calls.answered.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Ends in one [`Event::Fetched`] or one [`Event::FetchFailed`].
    pub fn fetch(&self, id: CheckpointId, from: Place) {
        let inner = Arc::clone(&self.0);
        self.0.fetchers.submit(from.machine(), move |thread| {
            inner.store.emit(match started(thread).and_then(|()| inner.store.fetch(id, from)) {
                Ok((file, checksums)) => Event::Fetched { id, from: from.machine(), file, checksums },
                Err(failure) => Event::FetchFailed { id, from: from.machine(), reason: failure.to_string() },
            });
        });
    }

    /// Whether this vault's copy should not be counted on, because reading it has failed or the disk hangs.
    pub fn is_in_doubt(&self, id: CheckpointId) -> bool {
        let store = &self.0.store;
        store.scrubber.has_lasted(store.read_patience())
            || store.held.lock().unwrap().get(&id).is_some_and(|copy| copy.is_in_doubt())
    }

    /// Gives up this vault's copy, if it has one. Those who are reading it finish first, and a
    /// deposit that is under way still arrives.
    pub fn remove(&self, id: CheckpointId) {
        let copy = self.0.store.held.lock().unwrap().remove(&id);
        if let Some(copy) = copy {
            self.0.store.superseded.lock().unwrap().push((id.rank, copy));
            let inner = Arc::clone(&self.0);
            // With no thread, this would run on the caller's. The rank's next deposit does it instead.
            self.0.deleters.submit(None, move |thread| thread.map_or((), |()| inner.store.retire(id.rank)));
        }
    }

    /// Backs the first `len` bytes of an unused staging file with memory, in the background.
    pub fn warm(&self, staging: File, len: u64) {
        let inner = Arc::clone(&self.0);
        self.0.warmers.submit(None, move |thread| {
            // A failure only makes the first capture slower.
            let _ = thread.and_then(|()| warm(staging.as_fd(), len, || !inner.store.store_dir.is_closed()));
        });
    }

    /// Abandons every transfer, and deletes the vault's files before it returns. Events stop.
    pub fn close(&self) {
        self.0.store.store_dir.close();
        self.abandon(|_, _| true);
        let held = std::mem::take(&mut *self.0.store.held.lock().unwrap());
        let superseded = std::mem::take(&mut *self.0.store.superseded.lock().unwrap());
        drop((held, superseded));
        self.0.store.store_dir.recycled_files.delete(|_| true);
    }

    fn abandon(&self, which: impl Fn(CheckpointId, &Outgoing) -> bool) {
        let mut outgoing = self.0.outgoing.lock().unwrap();
        let abandoned = outgoing.extract_if(|&(id, _), outgoing| which(id, outgoing));
        let sources: Vec<_> = abandoned.filter_map(|(_, outgoing)| outgoing.loan.take_back()).collect();
        drop(outgoing);
        if !sources.is_empty() {
            self.0.releasers.submit(None, move |_| drop(sources));
        }
    }

    fn send(&self, id: CheckpointId, to: Place, new: Outgoing) {
        let (name, loan, is_forward) = ((id, to.machine()), Arc::clone(&new.loan), new.is_forward);
        let mut outgoing = self.0.outgoing.lock().unwrap();
        if outgoing.contains_key(&name) {
            return;
        }
        outgoing.insert(name, new);
        drop(outgoing);

        let (inner, lent) = (Arc::clone(&self.0), Arc::clone(&loan));
        let is_wanted = move || is_forward || !lent.is_taken_back();
        self.0.depositors.submit_while(to.machine(), is_wanted, move |thread| {
            let store = &inner.store;
            let outcome = started(thread).and_then(|()| match is_forward {
                true => store.read(id, |copy| store.deposit(id, copy, &loan, to)),
                false => store.deposit(id, loan.blocks()?, &loan, to),
            });
            // It may never have begun, and its siblings must not wait for it.
            loan.take_back();
            // It is over before its event is out, so that whoever hears the event can try again.
            let mut outgoing = inner.outgoing.lock().unwrap();
            let wanted = outgoing.get(&name).is_some_and(|current| Arc::ptr_eq(&current.loan, &loan));
            if wanted {
                outgoing.remove(&name);
            }
            drop(outgoing);
            match outcome {
                Ok(Some(copy)) => store.hold(id, copy),
                Err(failure) if wanted => {
                    store.emit(Event::DepositFailed { id, to: to.machine(), reason: failure.to_string() });
                }
                _ => {}
            }
        });
    }
}

fn started(thread: io::Result<()>) -> Result<(), Failure> {
    thread.map_err(Failure::NoThread)
}
