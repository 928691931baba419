//! The daemon's side: starts the proxy, replaces one that has ended or hangs, and has it join tunnels.

use crate::control::{self, Greeting, Identity, Offer, Order, Token};
use crate::{COMMAND, PATIENCE};
use regrow_shm::lane::Tunnel;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{AddressFamily, RecvFlags, Shutdown, SocketFlags, SocketType};
use rustix::process::{Pid, Signal, kill_process};
use rustix::rand::{GetRandomFlags, getrandom};
use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const OPENING: Duration = Duration::from_secs(60);
/// The pause before another proxy is started. It doubles while they last for less than its upper end.
const PAUSE: std::ops::Range<Duration> = Duration::from_millis(50)..Duration::from_secs(60);

pub struct Settings {
    address: IpAddr,
    variables: BTreeMap<String, String>,
}

impl Settings {
    /// `address` is the daemon's. Of the job's `environment`, the proxy gets what finds and configures libfabric.
    pub fn new(address: IpAddr, environment: &BTreeMap<String, String>) -> Settings {
        let mut variables = environment.clone();
        variables.retain(|name, _| name.starts_with("FI_") || name == "LD_LIBRARY_PATH");
        Settings { address, variables }
    }
}

/// One life of the proxy.
pub struct Proxy {
    socket: OwnedFd,
    identity: Identity,
    has_ended: AtomicBool,
}

/// Ends its process when it is dropped.
struct Process(Child);

#[derive(Clone)]
pub struct Supervisor(Arc<Mutex<Arc<Proxy>>>);

/// Opens the fabric and closes it again. Says which provider and device that was, or why it cannot be opened.
pub fn probe(settings: &Settings) -> io::Result<String> {
    let (proxy, mut process) = Proxy::start(settings)?;
    rustix::net::shutdown(&proxy.socket, Shutdown::Both)?;
    process.exits_soon();
    Ok(proxy.to_string())
}

/// Says whether `is_done` has come true in time.
fn comes_soon(mut is_done: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !is_done() {
        if began.elapsed() > PATIENCE {
            return false;
        }
        std::thread::sleep(Duration::from_millis(1) + began.elapsed() / 8);
    }
    true
}

impl Supervisor {
    /// Waits until the first proxy has opened the fabric.
    pub fn start(settings: Settings) -> io::Result<Supervisor> {
        let (tell, outcome) = std::sync::mpsc::channel();
        // The kernel ends a proxy with the thread that has started it.
        std::thread::Builder::new().name("fabric".into()).spawn(move || match Proxy::start(&settings) {
            Ok((proxy, process)) => {
                let shared = Arc::new(Mutex::new(proxy.clone()));
                let current = Arc::downgrade(&shared);
                let _ = tell.send(Ok(Supervisor(shared)));
                supervise(&settings, &current, (proxy, process));
            }
            Err(cause) => _ = tell.send(Err(cause)),
        })?;
        outcome.recv().map_err(io::Error::other)?
    }

    /// Waits a little for one that is being replaced.
    pub fn proxy(&self) -> Option<Arc<Proxy>> {
        let current = || self.0.lock().expect("nothing panics with it").clone();
        comes_soon(|| !current().has_ended()).then(current)
    }
}

fn supervise(settings: &Settings, current: &Weak<Mutex<Arc<Proxy>>>, first: (Arc<Proxy>, Process)) {
    let (mut started, mut pause) = (Ok(first), PAUSE.start);
    loop {
        let (began, Some(shared)) = (Instant::now(), current.upgrade()) else { return };
        match started {
            Ok((proxy, _process)) => {
                tracing::info!("lanes to other machines use libfabric: {proxy}");
                *shared.lock().expect("nothing panics with it") = proxy.clone();
                drop(shared);
                let is_silent = proxy.watch().kind() == io::ErrorKind::WouldBlock;
                proxy.has_ended.store(true, Relaxed);
                tracing::warn!(
                    "the fabric's proxy {}, and is replaced",
                    if is_silent { "hangs" } else { "has ended" }
                );
            }
            Err::<_, io::Error>(cause) => tracing::warn!("libfabric cannot be opened again: {cause}"),
        }
        pause = if began.elapsed() > PAUSE.end { PAUSE.start } else { PAUSE.end.min(2 * pause) };
        std::thread::sleep(pause);
        started = Proxy::start(settings);
    }
}

impl Proxy {
    fn start(settings: &Settings) -> io::Result<(Arc<Proxy>, Process)> {
        let (socket, theirs) =
            rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let process = Process::spawn(settings, theirs)?;
        set_socket_timeout(&socket, Timeout::Recv, Some(OPENING))?;
        let greeting = match control::receive::<Greeting>(socket.as_fd(), RecvFlags::empty()) {
            Ok((greeting, _)) => greeting,
            Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => Err("it hangs".into()),
            Err(_) => Err("it has crashed".into()),
        };
        let identity = greeting.map_err(io::Error::other)?;
        set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE))?;
        Ok((Arc::new(Proxy { socket, identity, has_ended: false.into() }), process))
    }

    /// Returns when it gives no more signs of life.
    fn watch(&self) -> io::Error {
        loop {
            if let Err(cause) = control::receive::<bool>(self.socket.as_fd(), RecvFlags::empty()) {
                return cause;
            }
        }
    }

    /// Its tunnels then lead nowhere.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub fn offer(&self) -> io::Result<Offer> {
        let mut token = [0; size_of::<Token>()];
        getrandom(&mut token, GetRandomFlags::empty())?;
        Ok(Offer { endpoint: self.identity.clone(), token: Token::from_le_bytes(token) })
    }

    /// Makes a tunnel, and waits until the peer's has been heard from. Also gives its file, for the ranks.
    pub fn join(&self, own: &Offer, peer: Offer) -> io::Result<(Tunnel, OwnedFd)> {
        if peer.endpoint.provider != self.identity.provider {
            return Err(io::Error::other(format!("its provider is {}", peer.endpoint.provider)));
        }
        let (tunnel, file) = Tunnel::create()?;
        control::send(self.socket.as_fd(), &Order { token: own.token, peer }, Some(file.as_fd()))?;
        comes_soon(|| tunnel.is_joined() || tunnel.is_closed() || self.has_ended());
        if tunnel.is_joined() {
            Ok((tunnel, file))
        } else {
            Err(io::Error::other("it does not answer there"))
        }
    }
}

impl std::fmt::Display for Proxy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "provider {}, on {}", self.identity.provider, self.identity.device)
    }
}

impl Process {
    fn spawn(settings: &Settings, socket: OwnedFd) -> io::Result<Process> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("regrow").arg(COMMAND).arg(settings.address.to_string());
        // Without these, the PSM libraries catch SIGTERM, and leave a file at each crash.
        command.env("IPATH_NO_BACKTRACE", "1").env("HFI_NO_BACKTRACE", "1").envs(&settings.variables);
        let prepare = || {
            for signal in regrow_shm::USER_SIGNALS {
                // SAFETY: this installs no handler. A scheduler sends these to all processes of a job.
                unsafe { libc::signal(signal, libc::SIG_IGN) };
            }
            Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?)
        };
        // SAFETY: `prepare` makes only system calls, which are safe between fork and exec.
        unsafe { command.pre_exec(prepare) };
        command.stdin(socket).stdout(Stdio::null()).spawn().map(Process)
    }

    fn exits_soon(&mut self) -> bool {
        comes_soon(|| !matches!(self.0.try_wait(), Ok(None)))
    }
}

impl Drop for Process {
    /// SIGTERM lets a provider remove its files.
    fn drop(&mut self) {
        for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
            if let Ok(None) = self.0.try_wait() {
                signals.iter().for_each(|&signal| _ = kill_process(Pid::from_child(&self.0), signal));
                self.exits_soon();
            }
        }
    }
}
