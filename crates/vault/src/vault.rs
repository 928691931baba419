//! The vault as its daemon sees it: each request goes to a thread pool, and each outcome becomes an event.

use crate::calls::Calls;
use crate::loan::Loan;
use crate::message::Message;
use crate::preparer::Profile;
use crate::priority::Priority;
use crate::scrub::scrub;
use crate::store::Store;
use crate::store_dir::StoreDir;
use crate::thread_pool::ThreadPool;
use crate::throttle::Throttles;
use crate::waiting::Waiting;
use crate::{Allowance, Event, Failure, Holder, Holdings, Place, Source, Traffic};
use regrow_huge_pages::warm;
use regrow_protocol::{CheckpointId, CopyId, MachineId, Rank};
use regrow_transport::{Connection, Credentials};
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long a deposit may take over one block.
const PATIENCE: Duration = Duration::from_secs(60);

/// Transfers of one kind to or from one machine at a time. More would only share the same disk.
const STREAMS: usize = 4;
/// Enough to keep a disk busy while one waits for a core.
const WRITERS: usize = 3;
const WARMERS: usize = 4;

/// Only [`open`](Self::open) and [`close`](Self::close) ever wait for a disk or a peer.
#[derive(Clone)]
pub struct Vault(Arc<Inner>);

/// Each kind of work has its own thread pool, so that no two vaults can wait for each other's threads.
struct Inner {
    store: Arc<Store>,
    outgoing: Mutex<HashMap<Transfer, Arc<Outgoing>>>,
    /// Of each rank's last source.
    profiles: Mutex<HashMap<Rank, Arc<Profile>>>,
    depositors: Arc<ThreadPool>,
    rebuilders: Arc<ThreadPool>,
    fetchers: Arc<ThreadPool>,
    /// Fetches from shares.
    gatherers: Arc<ThreadPool>,
    /// Hears what callers want, and serves fetches. A gather keeps one vault's thread while it waits for another's, so there
    /// are more for each caller than it has gatherers and rebuilders.
    answerers: Arc<ThreadPool>,
    /// Takes callers' deposits.
    receivers: Arc<ThreadPool>,
    deleters: Arc<ThreadPool>,
    warmers: Arc<ThreadPool>,
    evicters: Arc<ThreadPool>,
    is_evicting: AtomicBool,
    /// Drops cancelled sources. Freeing a large one takes a while, but must not wait for a disk.
    releasers: Arc<ThreadPool>,
}

/// A copy, and where it is going.
type Transfer = (CopyId, Option<MachineId>);

/// What a copy is being made from. Its address tells a transfer from a later one of the same name.
enum Outgoing {
    Lent(Arc<Loan>),
    Stored(Vec<Holder>),
}

impl Outgoing {
    fn loan(&self) -> Option<&Loan> {
        if let Outgoing::Lent(loan) = self { Some(loan) } else { None }
    }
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

    /// Fails if something is at `dir` that would keep a vault from opening there now. It makes and deletes nothing.
    pub fn check(dir: &Path) -> io::Result<()> {
        StoreDir::check(dir)
    }

    /// Whether a vault is using `dir`, or has left something there.
    pub fn has_files_in(dir: &Path) -> bool {
        StoreDir::has_files_in(dir)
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
        // No event loop has slept yet.
        crate::priority::all_cpus();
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
                damaged: Mutex::default(),
                superseded: Mutex::default(),
                retiring: Default::default(),
                scrubber: Waiting::default(),
                hung_fetch: Mutex::default(),
                calls: Calls::default(),
                traffic: Mutex::default(),
                throttles: Throttles::default(),
                pool: Default::default(),
                writers: ThreadPool::new("vault-write", Priority::Background, WRITERS),
                credentials,
                patience,
                on_event: Box::new(on_event),
            }),
            outgoing: Mutex::default(),
            depositors: ThreadPool::new("vault-deposit", Priority::Background, STREAMS),
            rebuilders: ThreadPool::new("vault-rebuild", Priority::Background, STREAMS / 2),
            gatherers: ThreadPool::new("vault-fetch", Priority::Normal, 2 * STREAMS),
            profiles: Mutex::default(),
            fetchers: ThreadPool::new("vault-fetch", Priority::Normal, STREAMS),
            answerers: ThreadPool::new("vault-answer", Priority::Normal, 6 * STREAMS),
            receivers: ThreadPool::new("vault-receive", Priority::Background, 2 * STREAMS),
            deleters: ThreadPool::new("vault-delete", Priority::Background, 1),
            warmers: ThreadPool::new("vault-warm", Priority::Background, WARMERS),
            evicters: ThreadPool::new("vault-evict", Priority::Normal, 1),
            is_evicting: false.into(),
            releasers: ThreadPool::new("vault-release", Priority::Normal, 1),
        });
        let scrubbed = Arc::clone(&inner);
        std::thread::Builder::new().name("vault-scrub".into()).spawn(move || {
            Priority::Background.apply();
            scrub(&scrubbed.store);
        })?;
        Ok(Vault(inner))
    }

    /// Whether deposits that a link limits are to move at the same moments as other machines'. That takes larger buffers.
    pub fn allow_beats(&self, are_wanted: bool) {
        self.0.store.throttles.allow_beats(are_wanted && !self.0.store.pool.is_frugal());
    }

    /// While deposits are urgent they do not give way to messages.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.0.store.throttles.lift(is_urgent);
    }

    /// From now on, `report` is told why the store can take no copy, and then `None` when it can again.
    pub fn watch_room(&self, report: impl Fn(Option<String>) + Send + 'static) -> io::Result<()> {
        let store = Arc::clone(&self.0.store);
        let watch = move || crate::fullness::watch(&store, report);
        std::thread::Builder::new().name("vault-room".into()).spawn(watch).map(drop)
    }

    /// Serves a connection that was accepted on [`Channel::Bulk`](regrow_transport::Channel::Bulk).
    pub fn adopt(&self, connection: Connection) {
        let peer = Some(connection.peer());
        let mut channel = self.0.store.channel(connection, self.0.store.patience);
        let inner = Arc::clone(&self.0);
        // Without a thread the connection is dropped, and its caller reports that.
        self.0.answerers.submit_while(peer, channel.is_open(), move |thread| {
            match thread.map(|()| channel.receive()) {
                Ok(Ok(Message::Fetch { id, first, priority })) => {
                    if priority == Priority::Background {
                        channel.throttle = peer.map(|peer| inner.store.throttles.join(peer));
                    }
                    let outcome = inner.store.serve_fetch(id, first, &mut channel);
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

    /// Stores `source` or a share of it at `to`, unless `id` is on its way there already. The source is dropped as
    /// soon as it has been read.
    pub fn deposit(&self, id: impl Into<CopyId>, source: Arc<dyn Source>, to: Place) {
        let (id, outgoing) = (id.into(), self.0.outgoing.lock().unwrap());
        if outgoing.contains_key(&(id, to.machine())) {
            return;
        }
        let related = outgoing.iter().filter(|((other, _), _)| other.checkpoint == id.checkpoint);
        let mut profiles = self.0.profiles.lock().unwrap();
        let others = related.clone().filter_map(|(_, other)| other.loan());
        let loan =
            Arc::new(Loan::of(source, id.share, others, profiles.entry(id.checkpoint.rank).or_default()));
        // A share that this one makes up for has been given up on, so its siblings wait for it no longer.
        related
            .filter(|((other, _), _)| other.share.is_some() && id.share.is_none_or(|_| *other == id))
            .filter_map(|(_, other)| other.loan())
            .for_each(|loan| loan.seat.give_up());
        drop((outgoing, profiles));
        self.send(&self.0.depositors, id, to, Outgoing::Lent(loan));
    }

    pub fn allow(&self, allowance: Allowance) {
        let Inner { store, warmers, evicters, .. } = &*self.0;
        store.pool.allow(allowance);
        for _ in 0..if store.pool.needs_tending() { WARMERS } else { 0 } {
            let (store, watched) = (Arc::clone(store), Arc::clone(store));
            warmers.submit_while(
                None,
                move || watched.pool.needs_tending(),
                move |thread| {
                    while thread.is_ok() && !store.store_dir.is_closed() && store.pool.tend() {}
                },
            );
        }
        if store.pool.is_overfull() && !self.0.is_evicting.swap(true, SeqCst) {
            let inner = Arc::clone(&self.0);
            evicters.submit(None, move |thread| {
                let _ = started(thread).and_then(|()| inner.store.evict());
                inner.is_evicting.store(false, SeqCst);
            });
        }
    }

    pub fn is_store_in_memory(&self) -> bool {
        self.0.store.store_dir.is_in_memory
    }

    pub fn holdings(&self) -> Holdings {
        self.0.store.holdings()
    }

    pub fn traffic(&self) -> Traffic {
        *self.0.store.traffic.lock().unwrap()
    }

    /// Stores this vault's copy at `to`, unless `id` is on its way there already.
    pub fn forward(&self, id: CheckpointId, to: Place) {
        self.send(&self.0.depositors, id.into(), to, Outgoing::Stored(vec![Place::Here.into()]));
    }

    /// Likewise for a copy that is made from others: one that is whole, or enough shares.
    pub fn rebuild(&self, id: CopyId, from: Vec<Holder>, to: Place) {
        self.send(&self.0.rebuilders, id, to, Outgoing::Stored(from));
    }

    /// Abandons the deposits of `rank`, without an event, and drops their sources. One that has been
    /// read to its end may still arrive. Forwards and rebuilds go on: they need nothing of the rank.
    pub fn cancel(&self, rank: Rank) {
        self.abandon(|id, outgoing| id.checkpoint.rank == rank && outgoing.loan().is_some());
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

    /// Reads one whole copy, or enough shares. Ends in one [`Event::Fetched`] or one [`Event::FetchFailed`], which names the first
    /// of `from` unless another is to blame.
    pub fn fetch(&self, id: CheckpointId, from: Vec<Holder>) {
        let (inner, first) = (Arc::clone(&self.0), from.first().and_then(|holder| holder.place.machine()));
        let (pool, party) =
            if from.len() > 1 { (&self.0.gatherers, None) } else { (&self.0.fetchers, first) };
        pool.submit(party, move |thread| {
            inner.store.emit(match started(thread).and_then(|()| inner.store.fetch(id, &from)) {
                Ok((file, checksums)) => Event::Fetched { id, from: first, file, checksums },
                Err(Failure::OfHolder(from, failure)) => {
                    Event::FetchFailed { id, from, reason: failure.to_string() }
                }
                Err(failure) => Event::FetchFailed { id, from: first, reason: failure.to_string() },
            });
        });
    }

    /// Whether this vault's copy should not be counted on, because reading it has failed or the disk hangs.
    pub fn is_in_doubt(&self, id: impl Into<CopyId>) -> bool {
        let (store, id) = (&self.0.store, id.into());
        let held = store.held.lock().unwrap();
        held.get(&id).map_or_else(|| store.is_hung(), |copy| copy.is_in_doubt() || store.hangs_under(copy))
    }

    /// Gives up this vault's copy, if it has one. Those who are reading it finish first, and a
    /// deposit that is under way still arrives. While a later checkpoint is held, it can be fetched until the next begins.
    pub fn remove(&self, id: impl Into<CopyId>) {
        let id = id.into();
        let rank = id.checkpoint.rank;
        let copy = self.0.store.held.lock().unwrap().remove(&id);
        if let Some(copy) = copy {
            self.0.store.superseded.lock().unwrap().push((id, copy));
            let inner = Arc::clone(&self.0);
            // With no thread, this would run on the caller's. The rank's next deposit does it instead.
            self.0.deleters.submit(None, move |thread| {
                if thread.is_ok() {
                    inner.store.await_readers_of_superseded(rank);
                    inner.store.retire(rank);
                }
            });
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
    }

    fn abandon(&self, which: impl Fn(CopyId, &Outgoing) -> bool) {
        let mut outgoing = self.0.outgoing.lock().unwrap();
        let abandoned = outgoing.extract_if(|&(id, _), outgoing| which(id, outgoing));
        let sources: Vec<_> = abandoned.filter_map(|(_, outgoing)| outgoing.loan()?.take_back()).collect();
        drop(outgoing);
        if !sources.is_empty() {
            self.0.releasers.submit(None, move |_| drop(sources));
        }
    }

    fn send(&self, pool: &Arc<ThreadPool>, id: CopyId, to: Place, new: Outgoing) {
        let (name, new) = ((id, to.machine()), Arc::new(new));
        let mut outgoing = self.0.outgoing.lock().unwrap();
        if outgoing.contains_key(&name) {
            return;
        }
        outgoing.insert(name, Arc::clone(&new));
        drop(outgoing);

        let (inner, watched) = (Arc::clone(&self.0), Arc::clone(&new));
        let is_wanted = move || !watched.loan().is_some_and(Loan::is_taken_back);
        pool.submit_while(to.machine(), is_wanted, move |thread| {
            let store = &inner.store;
            let outcome = started(thread).and_then(|()| match &*new {
                Outgoing::Stored(from) => store.rebuild(id, from, to),
                Outgoing::Lent(loan) => store.deposit(id, loan, to),
            });
            // It may never have begun, and its siblings must not wait for it.
            new.loan().map(Loan::take_back);
            // It is over before its event is out, so that whoever hears the event can try again.
            let mut outgoing = inner.outgoing.lock().unwrap();
            let wanted = outgoing.get(&name).is_some_and(|current| Arc::ptr_eq(current, &new));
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
