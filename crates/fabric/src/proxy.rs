//! `regrow __fabric ADDRESS`: the process that moves bytes between a machine's tunnels and its endpoint.

use crate::control::{self, Greeting, Order, Token};
use crate::endpoint::{Endpoint, PeerId, Refusal};
use crate::flow::{Flow, Told, split_token};
use crate::{MOST_STUCK_SWEEPS, SWEEP};
use regrow_shm::lane::Tunnel;
use regrow_shm::{Address, create_wake_socket};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags};
use rustix::net::RecvFlags;
use std::error::Error;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::time::{Duration, Instant};

/// After its last work it keeps looking for this long, and offers its core to others between looks.
const SPIN: Duration = Duration::from_micros(500);
/// It takes orders this often while it is too busy to sleep.
const ORDERS: Duration = Duration::from_millis(5);
/// If the provider cannot wake it, it sleeps for one in this many parts of the time that it has been idle, up to a limit.
const NAP_SHARE: u32 = 8;
const LONGEST_NAP: Duration = Duration::from_millis(2);
/// One tunnel sends no more messages before the others have had their turns.
const BURST: usize = 8;

struct Route {
    flow: Flow,
    peer: PeerId,
    /// Unread datagrams count against the socket that sent them, so one for all would let frozen ranks silence it.
    waker: UnixDatagram,
}

struct Proxy<'a> {
    daemon: BorrowedFd<'a>,
    endpoint: Endpoint,
    routes: FxHashMap<Token, Route>,
    wake_socket: OwnedFd,
    sweeps_without_buffer: u32,
}

/// Runs until the daemon hangs up, and gives the exit code.
pub fn serve() -> i32 {
    let stdin = io::stdin();
    let Err(cause) = run(stdin.as_fd()) else { return 0 };
    eprintln!("regrow: the fabric's proxy ends: {cause}");
    1
}

fn run(daemon: BorrowedFd) -> Result<(), Box<dyn Error>> {
    let own = std::env::args().nth(2).ok_or("only a daemon starts this")?.parse()?;
    rustix::thread::set_name(c"regrow-fabric")?;
    let endpoint = Endpoint::open(own);
    let greeting: Greeting = endpoint.as_ref().map(|it| it.identity.clone()).map_err(String::clone);
    control::send(daemon, &greeting, None)?;
    let Ok(endpoint) = endpoint else { return Ok(()) };
    Proxy::new(daemon, endpoint)?.run()
}

impl<'a> Proxy<'a> {
    fn new(daemon: BorrowedFd<'a>, endpoint: Endpoint) -> io::Result<Proxy<'a>> {
        let (routes, wake_socket) = (FxHashMap::default(), create_wake_socket()?);
        Ok(Proxy { daemon, endpoint, routes, wake_socket, sweeps_without_buffer: 0 })
    }

    fn run(mut self) -> Result<(), Box<dyn Error>> {
        let [mut worked, mut next_orders, mut next_sweep] = [Instant::now(); 3];
        loop {
            let (has_worked, now) = (self.send() | self.receive()?, Instant::now());
            if now >= next_orders {
                if !self.take_orders()? {
                    return Ok(());
                }
                next_orders = now + ORDERS;
            }
            if now >= next_sweep {
                self.sweep()?;
                next_sweep = now + regrow_beat::until_next(SWEEP);
            }
            if has_worked {
                worked = now;
            } else if now < worked + SPIN {
                rustix::thread::sched_yield();
            } else if self.sleep(now - worked, next_sweep - now) {
                next_orders = now;
            }
        }
    }

    fn send(&mut self) -> bool {
        let mut has_sent = false;
        for Route { flow, peer, .. } in self.routes.values_mut() {
            for _ in 0..BURST {
                if !flow.has_message() || flow.tunnel.is_closed() {
                    break;
                }
                let mut told = Told::default();
                let fill = |message: &mut [u8]| {
                    let len;
                    (len, told) = flow.fill(message);
                    len
                };
                match self.endpoint.send(*peer, fill) {
                    Ok(()) => flow.note_sent(told),
                    Err(Refusal::Failed) => flow.tunnel.close(),
                    Err(Refusal::Busy) => break,
                }
                (has_sent, self.sweeps_without_buffer) = (true, 0);
            }
        }
        has_sent
    }

    fn receive(&mut self) -> Result<bool, String> {
        self.endpoint.poll(|message| {
            if let Some((token, rest)) = split_token(message)
                && let Some(Route { flow, waker, .. }) = self.routes.get_mut(&token)
                && !flow.tunnel.is_closed()
                && flow.handle(rest)
            {
                flow.tunnel.wake_ranks(waker.as_fd());
            }
        })
    }

    /// Says whether the daemon is still there.
    fn take_orders(&mut self) -> Result<bool, Box<dyn Error>> {
        self.routes.retain(|_, route| !route.flow.tunnel.is_closed());
        loop {
            let (Order { token, peer }, file) = match control::receive(self.daemon, RecvFlags::DONTWAIT) {
                Ok(order) => order,
                Err(cause) => return Ok(cause.kind() == io::ErrorKind::WouldBlock),
            };
            let tunnel = Tunnel::open(file.ok_or("it has run out of descriptors")?.as_fd())?;
            tunnel.set_proxy(&Address::of(self.wake_socket.as_fd())?);
            let (flow, waker) = (Flow::new(tunnel, peer.token), UnixDatagram::unbound()?);
            self.routes.insert(token, Route { flow, peer: self.endpoint.peer(peer.endpoint.name)?, waker });
        }
    }

    /// Only a new endpoint gets back the buffers that dead peers have kept.
    fn sweep(&mut self) -> Result<(), &'static str> {
        self.routes.values_mut().for_each(|route| route.flow.sweep());
        // A daemon that is paused lets these pile up.
        let _ = control::send(self.daemon, &true, None);
        self.sweeps_without_buffer += u32::from(!self.endpoint.has_free_buffer());
        if self.sweeps_without_buffer > MOST_STUCK_SWEEPS { Err("no send completes") } else { Ok(()) }
    }

    /// Says whether the daemon has woken it.
    fn sleep(&mut self, idle: Duration, most: Duration) -> bool {
        let flows = || self.routes.values().map(|route| &route.flow);
        let is_refused = flows().any(Flow::has_message);
        flows().for_each(|flow| flow.tunnel.proxy_dozes());
        let mut has_order = false;
        if (is_refused || !flows().any(Flow::has_message)) && self.endpoint.may_sleep() {
            let will_be_woken = !is_refused && self.endpoint.wait_fd().is_some();
            let most = if will_be_woken { most } else { LONGEST_NAP.min(idle / NAP_SHARE) };
            let files = [self.daemon, self.wake_socket.as_fd()].into_iter().chain(self.endpoint.wait_fd());
            let mut polled = Vec::from_iter(files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)));
            let _ = rustix::event::poll(&mut polled, Some(&most.try_into().expect("it is short")));
            has_order = !polled[0].revents().is_empty();
            if !polled[1].revents().is_empty() {
                while rustix::net::recv(&self.wake_socket, &mut [0; 1], RecvFlags::DONTWAIT).is_ok() {}
            }
        } else {
            rustix::thread::sched_yield();
        }
        flows().for_each(|flow| flow.tunnel.proxy_rises());
        has_order
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Offer;

    fn send(from: &mut Endpoint, to: &mut Proxy, token: Token, position: u64, bytes: &[u8]) {
        let peer = from.peer(to.endpoint.identity.name.clone()).unwrap();
        let message = [&token.to_le_bytes()[..], &position.to_le_bytes(), &[0; 24], bytes].concat();
        while from.send(peer, |mut room| io::Write::write(&mut room, &message).unwrap()).is_err() {
            from.poll(|_| {}).and(to.receive()).unwrap();
        }
        while !from.poll(|_| {}).and(to.receive()).unwrap() {}
    }

    #[test]
    fn only_the_token_of_an_open_tunnel_lets_bytes_in() {
        const TOKEN: Token = 7;
        let [Ok(endpoint), Ok(mut other)] = [(); 2].map(|()| Endpoint::open([127, 0, 0, 1].into())) else {
            return eprintln!("skipped: libfabric cannot be opened here");
        };
        let ((daemon, own), (tunnel, file)) = (UnixDatagram::pair().unwrap(), Tunnel::create().unwrap());
        let order = Order { token: TOKEN, peer: Offer { endpoint: other.identity.clone(), token: 0 } };
        control::send(daemon.as_fd(), &order, Some(file.as_fd())).unwrap();
        let mut proxy = Proxy::new(own.as_fd(), endpoint).unwrap();
        proxy.take_orders().unwrap();

        (0..Token::BITS).for_each(|bit| send(&mut other, &mut proxy, TOKEN ^ 1 << bit, 0, b"a stranger"));
        assert!(!tunnel.is_joined() && !tunnel.is_closed());
        send(&mut other, &mut proxy, TOKEN, 0, b"known");
        tunnel.close();
        send(&mut other, &mut proxy, TOKEN, 5, b"a zombie");
        let mut bytes = [0; 8];
        tunnel.inward().copy_out(0, &mut bytes);
        assert_eq!((&bytes, tunnel.inward().written()), (b"known\0\0\0", 5));
    }
}
