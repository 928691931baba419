//! Moves lanes between machines to [windows](regrow_shm::lane::window), in a job with `--network verbs`.
//!
//! A sender makes a queue pair, and leaves its ticket in the lane's memory. Its daemon dials the receivers', which opens the window with
//! a queue pair of its own, and then has no part in any write. The lane has worked on its socket meanwhile, and stays there if any of
//! that fails. After a failure, all new lanes to that machine do for a while.
//!
//! A replaced sender is fenced like any other, by its inlets. Its window is closed later, and no other lane ever gets that memory.

use super::MOST_HANDSHAKES;
use super::handshake::{self, Request, reply};
use crate::blocking::{Pending, Workers, drop_elsewhere};
use regrow_job::{Description, Network, VerbsUse};
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Time};
use regrow_shm::lane::LaneMemory;
use regrow_shm::lane::window::{Exposed, NARROW_SIZE, Stage, WIDE};
use regrow_transport::{Connection, Credentials};
use regrow_verbs::{Adapter, Failure, Port, Ticket, annex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

/// How long lanes to a machine stay on TCP. This doubles with each failure that comes within the longest of the last.
const RESPITE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(600);
/// By then the sender's daemon has seen the lane end, and does not take the sender's failed write for a fault of the network.
const CLOSES_AFTER: Duration = Duration::from_millis(500);

/// Opens and tries the adapter that a daemon at this address would use. `None` if the job wants none.
pub fn open_adapter(job: &Description, own: IpAddr) -> Option<Result<Adapter, Failure>> {
    let Network::Verbs { adapter } = &job.network else { return None };
    let open = || {
        annex::load(job.environment.get(annex::VARIABLE).map(String::as_str))?;
        let adapter = Adapter::open(&Port::choose(adapter.as_deref(), own)?)?;
        regrow_verbs::try_write(&adapter, NARROW_SIZE).map(|()| adapter)
    };
    Some(open())
}

/// Both ends of a lane's socket know it by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SocketId([u8; 8]);

impl SocketId {
    fn of(socket: &Connection) -> Option<SocketId> {
        socket.lane_secrets().map(|[ours, theirs]| SocketId(std::array::from_fn(|at| ours[at] ^ theirs[at])))
    }
}

/// The reply is the daemon's ticket, or a [`Failure`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Wanted {
    socket: SocketId,
    is_wide: bool,
    ticket: Ticket,
}

/// A window that a rank here may ask for.
struct Outgoing {
    socket: SocketId,
    there: MachineId,
    index: usize,
    memory: Arc<LaneMemory>,
    dialling: Option<Pending<Result<Ticket, Failure>>>,
    is_in_use: bool,
    has_failed: bool,
}

struct Incoming {
    socket: SocketId,
    exposed: Arc<Exposed>,
    /// Whether the narrow window has been asked for, and the wide one.
    are_taken: [bool; 2],
    closes_at: Option<Time>,
}

struct Trouble {
    failure: Failure,
    until: Time,
    respite: Duration,
}

#[derive(Default)]
pub struct Windows {
    adapter: Option<Result<Adapter, Failure>>,
    outgoing: Vec<Outgoing>,
    incoming: Vec<Incoming>,
    troubles: BTreeMap<MachineId, Trouble>,
}

impl Windows {
    pub fn new(adapter: Option<Result<Adapter, Failure>>) -> Windows {
        Windows { adapter, ..Windows::default() }
    }

    fn adapter(&self) -> Option<&Adapter> {
        self.adapter.as_ref()?.as_ref().ok()
    }

    /// How many descriptors each rank needs for the adapter.
    pub(super) fn descriptors_in_rank(&self) -> usize {
        self.adapter().map_or(0, |_| regrow_shm::lane::ADAPTER_DESCRIPTORS)
    }

    pub(super) fn descriptors(&self) -> usize {
        self.incoming.len()
    }

    /// The memory for a lane between machines.
    pub(super) fn create_memory(&self, streams: usize) -> io::Result<(LaneMemory, OwnedFd)> {
        LaneMemory::create(streams + usize::from(self.adapter().is_some()))
    }

    /// Call before a sender is granted that memory, with the index of each window, and the machine and the socket that it is for.
    pub(super) fn offer<'a>(
        &mut self,
        file: &OwnedFd,
        windows: impl IntoIterator<Item = (usize, MachineId, &'a Connection)>,
    ) -> io::Result<()> {
        let Some(adapter) = self.adapter() else { return Ok(()) };
        let memory = Arc::new(LaneMemory::map_again(file.as_fd())?);
        memory.window(0).set_stage(&Stage::Offered(adapter.port.clone()));
        self.outgoing.extend(windows.into_iter().filter_map(|(index, there, socket)| {
            let (socket, memory) = (SocketId::of(socket)?, memory.clone());
            Some(Outgoing {
                socket,
                there,
                index,
                memory,
                dialling: None,
                is_in_use: false,
                has_failed: false,
            })
        }));
        Ok(())
    }

    /// Call before receivers are granted that memory.
    pub(super) fn expect(&mut self, file: &OwnedFd, socket: &Connection) -> io::Result<()> {
        let Some(socket) = self.adapter().and(SocketId::of(socket)) else { return Ok(()) };
        let exposed = Arc::new(Exposed::new(file.try_clone()?)?);
        self.incoming.push(Incoming { socket, exposed, are_taken: [false; 2], closes_at: None });
        Ok(())
    }

    /// Another machine asks for a window. If its lane is gone, to hang up says enough.
    pub(super) fn open(&mut self, wanted: Wanted, mut caller: Connection, workers: &Workers) {
        let mut refuse = |failure: &Failure| _ = reply(&mut caller, &Err::<Ticket, _>(failure));
        let adapter = match &self.adapter {
            Some(Ok(adapter)) => adapter.clone(),
            Some(Err(failure)) => return refuse(failure),
            None => return,
        };
        let Some(lane) =
            self.incoming.iter_mut().find(|it| it.socket == wanted.socket && it.closes_at.is_none())
        else {
            return;
        };
        if std::mem::replace(&mut lane.are_taken[usize::from(wanted.is_wide)], true) {
            return refuse(&Failure::NoAnswer);
        }
        let (exposed, index) = (lane.exposed.clone(), if wanted.is_wide { WIDE } else { 0 });
        workers.run("window", move |_| reply(&mut caller, &exposed.open(index, &adapter, &wanted.ticket)));
    }

    /// Call in each round.
    pub(super) fn advance(&mut self) {
        for window in &mut self.outgoing {
            let Some(outcome) = window.dialling.as_ref().and_then(Pending::poll) else { continue };
            window.dialling = None;
            if let Ok(answer) = outcome {
                window
                    .memory
                    .window(window.index)
                    .set_stage(&answer.map_or_else(Stage::Failed, Stage::Answered));
            }
        }
    }

    pub(super) fn tick(&mut self, now: Time, roster: &Roster, credentials: &Credentials, workers: &Workers) {
        let live = |there: &MachineId| roster.machines.get(there).filter(|it| !it.lost);
        let mut dialling = self.outgoing.iter().filter(|it| it.dialling.is_some()).count();
        for window in &mut self.outgoing {
            let (shared, trouble) = (
                window.memory.window(window.index),
                self.troubles.get(&window.there).filter(|it| now < it.until),
            );
            let stage = shared.stage();
            window.is_in_use = stage == Some(Stage::InUse);
            match (stage, trouble, live(&window.there)) {
                _ if window.dialling.is_some() => {}
                (Some(Stage::Asked(_)), Some(trouble), _) => {
                    shared.set_stage(&Stage::Failed(trouble.failure.clone()))
                }
                (Some(Stage::Asked(ticket)), None, Some(machine)) if dialling < MOST_HANDSHAKES / 2 => {
                    let wanted = Wanted { socket: window.socket, is_wide: window.index == WIDE, ticket };
                    let (there, address, credentials) = (window.there, machine.address, credentials.clone());
                    window.dialling = Some(workers.run("window", move |_| {
                        Ok(handshake::dial(there, address, &credentials, |_| Request::Window(wanted))?.1)
                    }));
                    dialling += 1;
                }
                // The lane has its narrow window.
                (Some(Stage::Failed(_)), ..) if window.index == WIDE && !window.memory.is_broken() => {}
                (Some(Stage::Failed(_)), Some(_), _) => window.has_failed = true,
                // Its successor tries again.
                (Some(Stage::Failed(_)), None, _) if window.has_failed => window.memory.note_broken(),
                (Some(Stage::Failed(failure)), None, Some(machine)) => {
                    let earlier = self.troubles.get(&window.there).map(|it| it.respite);
                    let respite = earlier.map_or(RESPITE.start, |it| RESPITE.end.min(2 * it));
                    tracing::info!("lanes to {} use TCP for {respite:?}: {failure}", machine.name);
                    self.troubles.insert(window.there, Trouble { failure, until: now + respite, respite });
                    window.has_failed = true;
                }
                _ => {}
            }
        }
        self.outgoing.retain(|it| !it.memory.is_broken());
        self.troubles.retain(|there, it| live(there).is_some() && now < it.until + RESPITE.end);
        for lane in self.incoming.iter_mut().filter(|it| it.exposed.is_broken()) {
            lane.closes_at.get_or_insert(now + CLOSES_AFTER);
        }
        let closed =
            Vec::from_iter(self.incoming.extract_if(.., |it| it.closes_at.is_some_and(|at| now >= at)));
        if !closed.is_empty() {
            drop_elsewhere(closed);
        }
    }

    pub fn report(&self, roster: &Roster) -> Option<VerbsUse> {
        let adapter = match self.adapter.as_ref()? {
            Ok(adapter) => adapter,
            Err(failure) => {
                return Some(VerbsUse { trouble: Some(format!("to all: {failure}")), ..VerbsUse::default() });
            }
        };
        let count =
            |is_meant: fn(&Outgoing) -> bool| self.outgoing.iter().filter(|it| is_meant(it)).count() as u32;
        let mut on_tcp = self.outgoing.iter().filter(|it| it.index != WIDE && !it.is_in_use);
        let trouble = on_tcp.find_map(|it| self.troubles.get_key_value(&it.there));
        Some(VerbsUse {
            port: Some(adapter.port.to_string()),
            lanes: count(|it| it.index != WIDE && it.is_in_use),
            wide_lanes: count(|it| it.index == WIDE && it.is_in_use),
            lanes_on_tcp: count(|it| it.index != WIDE && !it.is_in_use),
            trouble: trouble.map(|(&there, it)| format!("to {}: {}", roster.name(there), it.failure)),
        })
    }
}
