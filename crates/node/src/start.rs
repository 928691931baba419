//! Takes the machine's port and store, and starts the daemon's threads.

use crate::archivist::Archivist;
use crate::blocking::{Blocking, Job, Workers};
use crate::clients::Clients;
use crate::clock::Clock;
use crate::cores::Cores;
use crate::daemon_state::DaemonState;
use crate::event_loop::EventLoop;
use crate::lanes::Lanes;
use crate::lanes::windows::{Windows, open_adapter};
use crate::links::Links;
use crate::log::Spiller;
use crate::member::Member;
use crate::metrics::Metrics;
use crate::notice::Notice;
use crate::process::Launcher;
use crate::stops::StopDetector;
use crate::ticker::Ticker;
use crate::tokens::{CLIENTS, PEERS, WAKER};
use crate::tuner::Tuner;
use mio::{Events, Poll, Waker};
use regrow_job::JobDir;
use regrow_job::tuning::{LONGEST_INTERVAL, receipts_per_checkpoint};
use regrow_protocol::machine::{Config, Limits, Machine};
use regrow_protocol::roster;
use regrow_transport::{Channel, Connection, Credentials, Idleness, Listener, Mesh, Serving};
use regrow_vault::Vault;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: String,
    /// These three override the job's description.
    pub address: Option<SocketAddr>,
    pub rack: Option<String>,
    pub store: Option<PathBuf>,
    /// This process has been a daemon of the job before, whatever the job directory says.
    pub has_served: bool,
    /// The job's launcher has started it.
    pub is_launched: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the job lists no machine of that name. To join as a spare, give --address and --rack.")]
    NoAddress,
    #[error(transparent)]
    Port(#[from] regrow_transport::Error),
    #[error("cannot use UDP port {0}: {1}. Free it, or give the machine another port.")]
    Datagrams(SocketAddr, io::Error),
    #[error(transparent)]
    Store(io::Error),
    #[error("it cannot use --network verbs: {0}. Mend that, or leave the option out.")]
    Verbs(regrow_verbs::Failure),
    #[error("the system refused: {0}")]
    System(#[from] io::Error),
}

impl StartError {
    pub fn is_port_in_use(&self) -> bool {
        matches!(self, StartError::Port(regrow_transport::Error::PortInUse(_)))
    }
}

/// The daemon is reachable for as long as the [`Serving`] is kept.
pub fn start(
    job: &JobDir,
    options: &NodeOptions,
    blocking: &Blocking,
) -> Result<(EventLoop, Serving), StartError> {
    let description = job.description();
    let listed = description.host(&options.name);
    let address = options.address.or(listed.map(|host| host.address)).ok_or(StartError::NoAddress)?;
    let rack =
        options.rack.clone().or(listed.map(|host| host.rack.clone())).unwrap_or_else(|| options.name.clone());
    let store = description.store_of(&options.name, options.store.as_deref());
    let credentials = Credentials { source: Some(address.ip()), ..job.credentials() };
    let me = credentials.me;

    crate::heap::give_back_large_buffers();
    crate::heap::keep_within_address_space();
    crate::resident::lock_code(blocking);
    let may_found = !options.has_served && (options.is_launched || !description.has_launcher);
    let adapter = open_adapter(description, address.ip());
    // A job that is under way must not stop for want of an adapter.
    if let Some(Err(failure)) = &adapter
        && may_found
        && listed.is_some()
        && description.resumed.is_none()
    {
        return Err(StartError::Verbs(failure.clone()));
    }
    let mut launcher = Launcher::new(description.protection.then_some(&description.regrow_lib))?;
    launcher.code_server = Some(crate::code::serve(job, &store)?);
    let launcher = Arc::new(launcher);
    let listener = Listener::bind(address)?;
    let udp = UdpSocket::bind(address).map_err(|error| StartError::Datagrams(address, error))?;
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
    let (sender, notices) = mpsc::channel();
    let wake = move || drop(waker.wake());
    let spiller = Spiller::spawn(wake.clone())?;
    let workers = Workers::new(wake.clone());
    let notify = move |notice| {
        if sender.send(notice).is_ok() {
            wake();
        }
    };

    // The vault checks the machine's own directory.
    let claimed = store.parent().map_or(Ok(()), regrow_job::claim_store);
    claimed.map_err(|cause| StartError::Store(io::Error::other(cause)))?;
    let (notify_of_vault, directory) = (notify.clone(), store.clone());
    let patience = crate::timeouts::disk_timeout(job.description());
    let vault = Vault::open(&store, credentials.clone(), move |event| {
        notify_of_vault(Notice::of_vault(event, me, &directory, patience))
    })
    .map_err(StartError::Store)?;
    if let Some(stores) = store.parent().map(PathBuf::from) {
        crate::blocking::spawn("old-stores", move |it| crate::abandoned_stores::clear_beside(&stores, it))?;
    }
    if description.protection {
        let part = crate::tuner::Available::find().own(|bytes| bytes / description.hosts.len() as u64);
        crate::tuner::allow_as_spare(part, 1, description, false, &vault);
        let (notify, place) = (notify.clone(), store.display().to_string());
        vault.watch_room(move |trouble| notify(Notice::Store(trouble.map(|it| format!("{place}: {it}")))))?;
    }

    let name = options.name.clone();
    let platform = regrow_snapshot::platform();
    let cores = std::thread::available_parallelism()?.get() as u32;
    let slots = listed.and_then(|host| host.slots).unwrap_or(0);
    let size = roster::Size { cores, memory: crate::available_memory(), slots };
    let machine = roster::Machine {
        name: name.clone(),
        rack,
        address,
        pid: std::process::id(),
        platform,
        size,
        lost: false,
    };
    let notify_of_view = notify.clone();
    let mut config = description.config(me, machine, job.claim(&name) && may_found);
    config.is_returning = options.has_served;
    config.contacts = job.addresses().split_off(description.hosts.len());
    let member =
        Member::spawn(config, udp, credentials.clone(), move || notify_of_view(Notice::ViewChanged))?;

    let notify_of_archive = notify.clone();
    let archivist = Archivist::spawn(job, store.clone(), me, member.clone(), move |done| {
        notify_of_archive(Notice::Archive(done))
    })?;

    let bundles = crate::bundle::Bundles::default();
    let (control, bulk, waiters) = (member.clone(), vault.clone(), bundles.waiters.clone());
    let serving =
        listener.serve(credentials.clone(), move |connection: Connection| match connection.channel() {
            Channel::Control => control.adopt(connection),
            Channel::Bundle => crate::bundle::serve(connection, waiters.clone(), notify.clone()),
            Channel::Bulk => bulk.adopt(connection),
            Channel::Data | Channel::Client | Channel::Lane => notify(Notice::Accepted(Box::new(connection))),
        })?;

    let mesh = |channel, tokens| {
        io::Result::Ok(Mesh::new(credentials.clone(), channel, poll.registry().try_clone()?, tokens))
    };
    let clock = Clock::new(description.created);
    let peers = mesh(Channel::Data, PEERS)?
        .closing(idleness(description.checkpoint_every.unwrap_or(LONGEST_INTERVAL)));
    let event_loop = EventLoop {
        peers: Box::new(crate::detours::with_detours(Box::new(peers), me, description.wait_for_machines)),
        lanes: Lanes::new(credentials.clone()),
        has_had_work: true,
        exits: Default::default(),
        signal: Default::default(),
        user_signals: Default::default(),
        ticker: Ticker::new(poll.registry())?,
        links: Links::new(me, description),
        clients: Clients::new(mesh(Channel::Client, CLIENTS)?),
        machine: Machine::new(Config {
            me,
            replicas: description.k as usize,
            protected: description.protection,
            carries: description.carries(),
            checkpoint_every: description.first_interval(),
            archive_every: description.archive_every,
            copies: description.copies,
            wait_for_machines: description.wait_for_machines,
            limits: Limits {
                busy_receiver: description.first_log_budget() / 64,
                receipts_per_checkpoint: receipts_per_checkpoint(description.first_log_budget()),
                ..Limits::default()
            },
        }),
        // Not the member's view, which may hold a roster already: only a change of view starts ranks.
        view: Default::default(),
        state: DaemonState {
            me,
            name,
            job: Job::new(job),
            sharing: Default::default(),
            store,
            clock,
            launcher,
            registry: Arc::new(poll.registry().try_clone()?),
            workers,
            pace: description
                .protection
                .then(|| crate::pace::PaceMeter::spawn(me, member.clone(), description.rebalance_after))
                .transpose()?,
            stops: StopDetector::spawn(member.clone())?,
            member,
            vault,
            archivist,
            bundles,
            fence: None,
            leases_end: Default::default(),
            roster: Arc::default(),
            cores: Cores::Shared,
            core_for_ticks: None,
            binder: crate::binding::Binder::of(description, blocking)?,
            rank_processes: BTreeMap::new(),
            fetched: BTreeMap::new(),
            kept_logs: BTreeMap::new(),
            writes_made: BTreeMap::new(),
            failed_ids: Vec::new(),
            console: None,
            last_output: Default::default(),
            totals: Default::default(),
            tuning: Default::default(),
            sent: Default::default(),
            time_to_saved: Default::default(),
            most_logger_bytes: 0,
            full_links: Vec::new(),
            has_closed_lane: false,
            answering: Default::default(),
            windows: Windows::new(adapter),
            loopback: Default::default(),
        },
        poll,
        events: Events::with_capacity(256),
        notices,
        spiller,
        metrics: Metrics::serve(job, address.ip()),
        tuner: Tuner::new(clock.now()),
        news: Default::default(),
        store_report: Default::default(),
        health: Default::default(),
        last_work: clock.now(),
        last_cleared: clock.now(),
    };
    Ok((event_loop, serving))
}

/// Some connections are used only at checkpoints, whose calls should not have to wait for a handshake.
fn idleness(checkpoint_every: Duration) -> Idleness {
    let after = (2 * checkpoint_every).clamp(Duration::from_secs(10), Duration::from_secs(120));
    Idleness { after, kept: 16 }
}
