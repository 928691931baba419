//! A rank's own sockets to the ranks of other machines, to measure against the path through the daemon.
//!
//! It is for `--protection off` only, with `REGROW_DIRECT=PORT,ADDRESS,...` in the ranks' environment. Ranks are dealt
//! to the addresses in blocks, and listen at `PORT` plus their rank. Those at one address still use their daemon.
//! Nothing is logged, digested or authenticated, so this is the best that the direct path could do.

use regrow_protocol::{Mark, Rank};
use rustix::event::{Timespec, epoll};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::time::Duration;

const PIECE: usize = 256 << 10;
/// How long a rank looks before it sleeps, and how long it then sleeps before it looks at its daemon.
const SPIN: Duration = Duration::from_micros(200);
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

pub struct Sockets {
    /// By rank, with the end of what has come from it.
    peers: Vec<Option<(TcpStream, Mark)>>,
    epoll: OwnedFd,
    readable: Vec<epoll::Event>,
    buffer: Vec<u8>,
    last_work: Duration,
}

impl Sockets {
    /// Each rank calls those before it, and answers those after it.
    pub fn connect(setting: &str, me: Rank, ranks: u32) -> io::Result<Sockets> {
        let (port, addresses) = setting.split_once(',').ok_or(ErrorKind::InvalidInput)?;
        let port: u16 = port.parse().map_err(io::Error::other)?;
        let addresses: Result<Vec<IpAddr>, _> = addresses.split(',').map(str::parse).collect();
        let addresses = addresses.map_err(io::Error::other)?;
        let place =
            |rank: Rank| (addresses[rank as usize * addresses.len() / ranks as usize], port + rank as u16);

        let listener = TcpListener::bind(place(me))?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut peers: Vec<_> = (0..ranks).map(|_| None).collect();
        for other in (0..ranks).filter(|&other| place(other).0 != place(me).0) {
            let (stream, rank) =
                if other < me { (call(place(other), me)?, other) } else { answer(&listener)? };
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            epoll::add(&epoll, &stream, epoll::EventData::new_u64(rank.into()), epoll::EventFlags::IN)?;
            *peers.get_mut(rank as usize).ok_or(ErrorKind::InvalidData)? = Some((stream, Mark::START));
        }
        let readable = Vec::with_capacity(ranks as usize);
        Ok(Sockets { peers, epoll, readable, buffer: vec![0; PIECE], last_work: Duration::ZERO })
    }

    /// How much the kernel took, or `None` if `to` is on this machine.
    pub fn write(&mut self, to: Rank, parts: [&[u8]; 2]) -> Option<usize> {
        let (stream, _) = self.peers[to as usize].as_mut()?;
        self.last_work = regrow_shm::clock();
        // A rank that has gone ends the job, so an error only has to be waited out.
        Some(stream.write_vectored(&parts.map(IoSlice::new)).unwrap_or(0))
    }

    pub fn read(&mut self) -> Option<(Rank, &[u8], Mark)> {
        if self.readable.is_empty() {
            self.look(&Timespec::default());
        }
        let source = self.readable.pop()?.data.u64() as Rank;
        let (stream, end) = self.peers[source as usize].as_mut()?;
        match stream.read(&mut self.buffer) {
            Ok(len @ 1..) => {
                self.last_work = regrow_shm::clock();
                end.position += len as u64;
                return Some((source, &self.buffer[..len], *end));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            _ => drop(epoll::delete(&self.epoll, stream)),
        }
        None
    }

    /// Passes a moment. The caller then looks at its sockets and its daemon again.
    pub fn pause(&mut self) {
        if self.readable.is_empty() && regrow_shm::clock() >= self.last_work + SPIN {
            self.look(&NAP);
        } else {
            rustix::thread::sched_yield();
        }
    }

    fn look(&mut self, most: &Timespec) {
        let _ = epoll::wait(&self.epoll, rustix::buffer::spare_capacity(&mut self.readable), Some(most));
    }
}

fn call(address: (IpAddr, u16), me: Rank) -> io::Result<TcpStream> {
    loop {
        match TcpStream::connect(address) {
            Ok(mut stream) => return stream.write_all(&me.to_le_bytes()).map(|()| stream),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                std::thread::sleep(Duration::from_millis(5))
            }
            Err(error) => return Err(error),
        }
    }
}

fn answer(listener: &TcpListener) -> io::Result<(TcpStream, Rank)> {
    let (mut stream, mut rank) = (listener.accept()?.0, [0; 4]);
    stream.read_exact(&mut rank)?;
    Ok((stream, Rank::from_le_bytes(rank)))
}
