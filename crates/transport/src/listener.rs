//! The one door that strangers can reach: a port, and a thread that does every handshake on it.
//!
//! The thread never blocks on a caller, and gives each a fixed amount of memory and time. Callers
//! that have not shown the key queue apart from those that have, so they can only evict each other.
//! A greeting shows the key only once, so one that is played back takes no place in that queue.

use crate::handshake::{self, Answerer, Arriving, GREETING, PROOF, REPLY};
use crate::{Connection, Credentials, Error, socket};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use std::collections::{BTreeMap, HashSet};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Few, because strangers must not use up the daemon's descriptors.
const MAX_STRANGERS: usize = 64;
/// Enough for every machine of a large job to call at once.
const MAX_GREETED: usize = 2048;
/// At least so many of the latest greetings are remembered. An older one that is played back waits for a proof, once more.
const REMEMBERED: usize = 100_000;
const PATIENCE: Duration = Duration::from_secs(10);
/// Handshakes under way get a turn after this many new callers.
const ACCEPTS_PER_TURN: usize = 32;
/// How often to look at deadlines, or to retry when out of descriptors.
const TICK: Duration = Duration::from_millis(100);

const STOP: Token = Token(0);
const PORT: Token = Token(1);

/// A bound port. Callers wait in the kernel until it is served.
#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
}

impl Listener {
    pub fn bind(address: SocketAddr) -> Result<Listener, Error> {
        let bound = socket::listen(address).and_then(|socket| Ok((socket.local_addr()?, socket)));
        match bound {
            Ok((address, socket)) => Ok(Listener { socket, address }),
            Err(error) if error.kind() == ErrorKind::AddrInUse => Err(Error::PortInUse(address)),
            Err(error) => Err(Error::CannotListen(address, error)),
        }
    }

    /// The address, with the port that the kernel chose if 0 was asked for.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Hands over each authenticated connection. `on_connection` runs on the listener's thread, so
    /// it must not block.
    pub fn serve(
        mut self,
        credentials: Credentials,
        on_connection: impl Fn(Connection) + Send + 'static,
    ) -> io::Result<Serving> {
        let poll = Poll::new()?;
        let stop = Waker::new(poll.registry(), STOP)?;
        poll.registry().register(&mut self.socket, PORT, Interest::READABLE)?;
        let door = Door {
            poll,
            socket: self.socket,
            credentials,
            on_connection: Box::new(on_connection),
            strangers: BTreeMap::new(),
            greeted: BTreeMap::new(),
            heard: Default::default(),
            last_token: PORT,
        };
        let thread = thread::Builder::new().name("listener".into()).spawn(move || door.run())?;
        Ok(Serving { stop, thread: Some(thread) })
    }
}

/// Dropping this closes the port. Connections already handed over live on.
#[derive(Debug)]
#[must_use = "the listener stops when this is dropped"]
pub struct Serving {
    stop: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Serving {
    pub fn stop(self) {}
}

impl Drop for Serving {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.stop.wake(), self.thread.take()) {
            let _ = thread.join();
        }
    }
}

struct Caller<State> {
    stream: TcpStream,
    deadline: Instant,
    state: State,
}

struct Door {
    poll: Poll,
    socket: TcpListener,
    credentials: Credentials,
    on_connection: Box<dyn Fn(Connection) + Send>,
    /// Tokens only grow, so the first in each map is the oldest.
    strangers: BTreeMap<Token, Caller<Arriving<GREETING>>>,
    greeted: BTreeMap<Token, Caller<(Answerer, Arriving<PROOF>)>>,
    /// The ends of the tags of the greetings that were welcome: the latest, and those before them.
    heard: [HashSet<[u8; 8]>; 2],
    last_token: Token,
}

impl Door {
    fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        let mut accept_in = None;
        loop {
            let idle = self.strangers.is_empty() && self.greeted.is_empty();
            match self.poll.poll(&mut events, accept_in.or((!idle).then_some(TICK))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("the listener's own epoll descriptor is valid"),
            }
            for event in &events {
                match event.token() {
                    STOP => return,
                    PORT => accept_in = Some(Duration::ZERO),
                    token => self.advance(token),
                }
            }
            if accept_in.is_some() {
                accept_in = self.accept();
            }
            let now = Instant::now();
            evict(&mut self.strangers, MAX_STRANGERS, now);
            evict(&mut self.greeted, MAX_GREETED, now);
        }
    }

    /// Takes some callers, and says how soon to come back if there may be more.
    fn accept(&mut self) -> Option<Duration> {
        for _ in 0..ACCEPTS_PER_TURN {
            let mut stream = match self.socket.accept() {
                Ok((stream, _)) => stream,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                // Most likely out of descriptors, and a stranger's is the one to spare.
                Err(_) if self.strangers.pop_first().is_some() => continue,
                Err(_) => return Some(TICK),
            };
            self.last_token.0 += 1;
            let token = self.last_token;
            if self.poll.registry().register(&mut stream, token, Interest::READABLE).is_ok() {
                let deadline = Instant::now() + PATIENCE;
                self.strangers.insert(token, Caller { stream, deadline, state: Arriving::new() });
                self.advance(token);
            }
        }
        Some(Duration::ZERO)
    }

    /// A caller that is not put back is hung up on.
    fn advance(&mut self, token: Token) {
        if let Some(stranger) = self.strangers.remove(&token) {
            self.hear_greeting(token, stranger);
        } else if let Some(mut caller) = self.greeted.remove(&token) {
            match caller.state.1.read_from(&caller.stream) {
                Ok(Some(proof)) => {
                    let Some(session) = caller.state.0.finish(proof) else { return };
                    let released = self.poll.registry().deregister(&mut caller.stream);
                    if released.and_then(|()| socket::tune(&caller.stream, session.channel)).is_ok() {
                        (self.on_connection)(Connection::new(caller.stream, session));
                    }
                }
                Ok(None) => drop(self.greeted.insert(token, caller)),
                Err(_) => {}
            }
        }
    }

    fn hear_greeting(&mut self, token: Token, mut caller: Caller<Arriving<GREETING>>) {
        let Ok(greeting) = caller.state.read_from(&caller.stream).map(Option::<&_>::copied) else { return };
        let tag = greeting.and_then(|it| it.last_chunk().copied()).unwrap_or_default();
        let (reply, answerer) = match (caller.state.check_preamble(), greeting) {
            (_, Some(_)) if self.heard.iter().any(|tags| tags.contains(&tag)) => return,
            (Ok(()), Some(greeting)) => Answerer::reply(&self.credentials, &greeting),
            (Ok(()), None) => return drop(self.strangers.insert(token, caller)),
            (Err(Error::Version { .. }), _) => (handshake::blank(), None),
            (Err(_), _) => return,
        };
        // A new socket always has room for this much.
        if let (Ok(REPLY), Some(answerer)) = (caller.stream.write(&reply), answerer) {
            if self.heard[0].len() >= REMEMBERED {
                self.heard[1] = std::mem::take(&mut self.heard[0]);
            }
            self.heard[0].insert(tag);
            let Caller { stream, deadline, .. } = caller;
            self.greeted.insert(token, Caller { stream, deadline, state: (answerer, Arriving::new()) });
        }
    }
}

fn evict<State>(callers: &mut BTreeMap<Token, Caller<State>>, limit: usize, now: Instant) {
    while callers.first_key_value().is_some_and(|(_, oldest)| callers.len() > limit || oldest.deadline <= now)
    {
        callers.pop_first();
    }
}
