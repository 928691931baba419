//! Whether machines can listen where their daemons will, and reach each other there by TCP and UDP.
//!
//! An examiner answers only what starts with the job's random id, and only with that id.

use super::findings::{Findings, Topic};
use crate::words::story;
use regrow_control::MAX_DATAGRAM;
use regrow_job::Description;
use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

/// In a larger job each machine calls this many, and is called by as many.
const MOST_CALLED: usize = 64;
const CALLERS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(4);
const DATAGRAM_TRIES: u32 = 8;
/// Several packets of any size, since some networks drop only the large ones.
const LONG_MESSAGE: usize = 64 << 10;

type Id = [u8; 8];

/// Says whether it could. It listens until the process ends.
pub fn listen(job: &Description, me: usize, findings: &mut Findings) -> bool {
    let (address, id) = (job.hosts[me].address, job.id.to_le_bytes());
    if let Some(port) = job.metrics_port
        && let Err(cause) = TcpListener::bind((address.ip(), port))
    {
        findings.warn(
            Topic::Ports,
            format!("cannot serve metrics on port {port}: {cause}. Choose another --metrics-port."),
        );
    }
    let bound = TcpListener::bind(address).and_then(|tcp| Ok((tcp, UdpSocket::bind(address)?)));
    let (tcp, udp) = match bound {
        Ok(sockets) => sockets,
        Err(cause) => {
            let text = format!(
                "cannot listen on {address}: {cause}. Free the port, or choose another with `port=`."
            );
            findings.fatal(Topic::Ports, text);
            return false;
        }
    };
    thread::spawn(move || {
        tcp.incoming()
            .flatten()
            .for_each(|stream| drop(thread::Builder::new().spawn(move || answer(stream, id))));
    });
    thread::spawn(move || {
        let mut packet = [0; MAX_DATAGRAM];
        while let Ok((len, from)) = udp.recv_from(&mut packet) {
            if packet[..len].starts_with(&id) {
                let _ = udp.send_to(&id, from);
            }
        }
    });
    true
}

pub fn call_peers(job: &Description, me: usize, listening: &[usize], findings: &mut Findings) {
    let Some(own) = listening.iter().position(|&place| place == me) else { return };
    let others = [&listening[own + 1..], &listening[..own]].concat();
    let (from, id) = (job.hosts[me].address.ip(), job.id.to_le_bytes());
    let results = [
        ("TCP", unreached(job, &others, |to| call(Some(from), to, id))),
        ("UDP", unreached(job, &others, |to| send_datagram(from, to, id))),
    ];
    for (protocol, names) in results.into_iter().filter(|(_, names)| !names.is_empty()) {
        let text = format!(
            "cannot reach {} by {protocol}. Open the job's port between all of its machines, for large packets \
             too. It is one of 20000 to 32767, unless the hosts file gives `port=`.",
            story::names(names)
        );
        findings.fatal(Topic::Ports, text);
    }
}

pub fn call_as_console(job: &Description, listening: &[usize], findings: &mut Findings) {
    let names = unreached(job, listening, |to| call(None, to, job.id.to_le_bytes()));
    if !names.is_empty() {
        let text = format!(
            "this machine cannot reach {} by TCP, and `regrow run` collects the output from here. Open the \
             job's port to it, or run on one of the job's machines.",
            story::names(names)
        );
        findings.fatal(Topic::Ports, text);
    }
}

fn unreached<'a>(
    job: &'a Description,
    places: &[usize],
    reach: impl Fn(SocketAddr) -> io::Result<()> + Sync,
) -> BTreeSet<&'a str> {
    let chosen = places.iter().step_by(places.len().div_ceil(MOST_CALLED).max(1));
    let hosts = Vec::from_iter(chosen.map(|&place| &job.hosts[place]));
    thread::scope(|scope| {
        let callers = hosts.chunks(hosts.len().div_ceil(CALLERS).max(1)).map(|few| {
            scope.spawn(|| {
                Vec::from_iter(few.iter().filter(|it| reach(it.address).is_err()).map(|it| &*it.name))
            })
        });
        Vec::from_iter(callers)
            .into_iter()
            .flat_map(|caller| caller.join().expect("a call does not panic"))
            .collect()
    })
}

fn answer(mut stream: TcpStream, id: Id) -> io::Result<()> {
    let mut message = vec![0; LONG_MESSAGE];
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.read_exact(&mut message)?;
    if message.starts_with(&id) { stream.write_all(&id) } else { Ok(()) }
}

/// A daemon calls from its own address, and a firewall may go by that.
fn call(from: Option<IpAddr>, to: SocketAddr, id: Id) -> io::Result<()> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(to), socket2::Type::STREAM, None)?;
    from.map_or(Ok(()), |ip| socket.bind(&SocketAddr::new(ip, 0).into()))?;
    socket.connect_timeout(&to.into(), PATIENCE)?;
    let mut stream = TcpStream::from(socket);
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(&id.repeat(LONG_MESSAGE / id.len()))?;
    let mut echo = Id::default();
    stream.read_exact(&mut echo)?;
    if echo == id { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

fn send_datagram(from: IpAddr, to: SocketAddr, id: Id) -> io::Result<()> {
    let socket = UdpSocket::bind((from, 0))?;
    socket.connect(to)?;
    socket.set_read_timeout(Some(PATIENCE / DATAGRAM_TRIES))?;
    let (message, mut echo) = (id.repeat(MAX_DATAGRAM / id.len()), Id::default());
    let mut tries = (0..DATAGRAM_TRIES).map(|_| socket.send(&message).and_then(|_| socket.recv(&mut echo)));
    if tries.any(|outcome| outcome.is_ok()) { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) }
}
