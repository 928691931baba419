//! The daemon's side: threads of their own answer questions about code, so the daemon never waits for a file.
//!
//! Each connection carries one question and its answer. The loader's question is a bare path, and its answer
//! is the path to use instead. Any other is a zero byte and a [`Request`].

use crate::mapped::Mapped;
use crate::resolver::Asker;
use crate::{Form, Found, Loaded, Name, Resolver};
use regrow_shm::{Board, fd};
use regrow_undo::outage::outlast;
use rustix::fs::{Mode, OFlags};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// Room for the server's path, and a zero after it.
pub(crate) const ADDRESS_LEN: usize = 28;
pub(crate) const LONGEST_MESSAGE: usize = 4 * libc::PATH_MAX as usize;

/// The first and the longest pause between readings of the pins. Nearly all are made as the job starts.
const LEARN_EVERY: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));

/// Absent paths are written down once there has been no question for this long, or at the latest after this.
const WRITE_AFTER: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(5));

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Load { path: OsString, is_rank: bool },
    Locate(Name),
    Run(OsString),
    Recall { path: OsString, may_pin: bool },
}

/// For each rank's board. The loader reads `ADDRESS_LEN` bytes, and adds no zero of its own.
///
/// It is the rank's own descriptor, since a process in another user namespace, or with fewer capabilities, may not use the daemon's.
pub fn address() -> String {
    format!("{:\0<ADDRESS_LEN$}", format!("/proc/self/fd/{}", fd::CODE))
}

/// Serves for as long as the process lives. Returns what each rank inherits as [`fd::CODE`].
pub fn serve(resolver: Resolver) -> io::Result<OwnedFd> {
    let ((listener, door), resolver) = (listen()?, Arc::new(resolver));
    let learner = resolver.clone();
    thread::Builder::new().name("code-pins".into()).spawn(move || {
        let mut pause = LEARN_EVERY.0;
        loop {
            let _ = learner.store.learn_pins();
            thread::sleep(pause);
            pause = (2 * pause).min(LEARN_EVERY.1);
        }
    })?;
    let (writer, (answered, answers)) = (resolver.clone(), std::sync::mpsc::sync_channel(1));
    thread::Builder::new().name("code-absent".into()).spawn(move || {
        while answers.recv().is_ok() {
            let began = Instant::now();
            while answers.recv_timeout(WRITE_AFTER.0).is_ok() && began.elapsed() < WRITE_AFTER.1 {}
            let _ = writer.store.write_absent();
        }
    })?;
    crate::acceptors::serve(listener, move |connection| {
        let peer = rustix::net::sockopt::socket_peercred(&connection).ok();
        if let Some(peer) = peer.filter(|peer| peer.uid == rustix::process::geteuid())
            && converse(&resolver, &connection, peer.pid.as_raw_nonzero().get() as u32).is_ok()
        {
            let _ = answered.try_send(());
        }
    })?;
    Ok(door)
}

/// A listener with no name, and the descriptor by which it is reached through /proc. Only this user's processes can go that way.
///
/// Any user could call an abstract socket, and pass it a descriptor whose closing never ends. And any user could take its
/// name once the daemon had died.
fn listen() -> io::Result<(OwnedFd, OwnedFd)> {
    let open = |path: &Path| rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let listen_in = |parent: &Path| -> io::Result<_> {
        let private = Permissions::from_mode(0o700);
        let directory = tempfile::Builder::new().prefix("regrow-").permissions(private).tempdir_in(parent)?;
        // The path of a socket must be short.
        let (opened, listener) = (open(directory.path())?, socket()?);
        let path = PathBuf::from(format!("/proc/self/fd/{}/code", opened.as_raw_fd()));
        rustix::net::bind(&listener, &SocketAddrUnix::new(&path)?)?;
        rustix::net::listen(&listener, libc::SOMAXCONN)?;
        Ok((listener, open(&path)?))
    };
    let others = [std::env::temp_dir(), "/tmp".into(), "/var/tmp".into()];
    listen_in("/dev/shm".as_ref()).or_else(|cause| {
        let failed = || io::Error::other(format!("cannot make a socket in /dev/shm or in TMPDIR: {cause}"));
        others.iter().find_map(|parent| listen_in(parent).ok()).ok_or_else(failed)
    })
}

pub(crate) fn socket() -> rustix::io::Result<OwnedFd> {
    rustix::net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

pub(crate) fn send(connection: &OwnedFd, message: &[u8]) -> rustix::io::Result<()> {
    rustix::io::retry_on_intr(|| rustix::net::send(connection, message, SendFlags::NOSIGNAL)).map(drop)
}

pub(crate) fn receive(connection: &OwnedFd) -> rustix::io::Result<Vec<u8>> {
    let mut message = vec![0; LONGEST_MESSAGE];
    let (len, _) =
        rustix::io::retry_on_intr(|| rustix::net::recv(connection, &mut message[..], RecvFlags::empty()))?;
    message.truncate(len);
    Ok(message)
}

/// A loader that gets no answer uses the original. Its rank then finds that it runs code which is not kept.
fn converse(resolver: &Resolver, connection: &OwnedFd, pid: u32) -> io::Result<()> {
    let question = receive(connection)?;
    let answer = match question.split_first() {
        Some((0, request)) => answer(resolver, pid, postcard::from_bytes(request).map_err(io::Error::other)?),
        _ => {
            let path =
                outlast(|| substitute(resolver, asker(pid)?, Path::new(OsStr::from_bytes(&question))))?;
            [path.as_os_str().as_bytes(), b"\0"].concat()
        }
    };
    Ok(send(connection, &answer)?)
}

fn substitute(resolver: &Resolver, asker: Asker, path: &Path) -> io::Result<PathBuf> {
    // The loader reads this link to expand `$ORIGIN`, and is given its text.
    if path == "/proc/self/exe" {
        return asker.absolute(path);
    }
    let found = match resolver.find(asker, path, Form::Plain) {
        Err(cause) => {
            let origin = asker.absolute(path).and_then(|it| it.canonicalize()).ok();
            return origin
                .and_then(|it| Mapped::by(asker.pid).any_copy_of(&it))
                .map(|it| resolver.store.guarded(it))
                .ok_or(cause);
        }
        Ok(found) => found.for_process_of(asker),
    };
    let substitute = found.substitute(path.as_os_str().as_bytes(), |name| {
        let mapped = Mapped::by(asker.pid);
        let path = mapped.original(name.origin()).map_or_else(|| locate(resolver, &mapped, name), Ok);
        path.map(|path| path.into_os_string().into_vec())
    });
    Ok(OsString::from_vec(substitute?).into())
}

fn locate(resolver: &Resolver, mapped: &Mapped, name: &Name) -> io::Result<PathBuf> {
    mapped.copy_of(name).map_or_else(|| resolver.store.locate(name), |it| Ok(resolver.store.guarded(it)))
}

fn answer(resolver: &Resolver, pid: u32, request: Request) -> Vec<u8> {
    fn encode<T: Serialize>(answer: impl FnMut() -> io::Result<T>) -> Vec<u8> {
        postcard::to_stdvec(&outlast(answer).map_err(|cause| cause.to_string())).expect("a Vec has room")
    }
    match request {
        Request::Load { path, is_rank } => encode(|| {
            let asker = asker(pid)?;
            let asker = if is_rank { Asker { pid: asker.pid, ..Asker::default() } } else { asker };
            resolver
                .load(asker, path.as_ref())
                .map(|it| Loaded { found: it.found.for_process_of(asker), ..it })
        }),
        Request::Locate(name) => {
            encode(|| Ok(locate(resolver, &Mapped::by(Some(pid)), &name)?.into_os_string()))
        }
        Request::Run(path) => encode(|| resolver.run(asker(pid)?, path.as_ref())),
        Request::Recall { path, may_pin } => {
            encode(|| Ok(resolver.recall(asker(pid)?, path.as_ref(), may_pin)?.map(OsString::from)))
        }
    }
}

fn asker(pid: u32) -> io::Result<Asker> {
    for link in ["ns/mnt", "root"] {
        if fs::read_link(format!("/proc/{pid}/{link}")).ok()
            != fs::read_link(format!("/proc/self/{link}")).ok()
        {
            return Err(io::Error::other("the process sees other file systems than its daemon does"));
        }
    }
    let board = Board(File::open(format!("/proc/{pid}/fd/{}", fd::BOARD))?);
    let is_starting = board.rank_process().is_none();
    Ok(Asker {
        pid: Some(pid),
        is_starting,
        is_repeating: is_starting && board.incarnation() > 0,
        may_have_made: board.has_changed_files(),
    })
}

impl Found {
    fn for_process_of(self, asker: Asker) -> Found {
        if let Found::Kept(name) = self { Found::Kept(Mapped::by_first_link(asker.pid, name)) } else { self }
    }

    /// A path at which the loader finds what `path` stands for.
    pub fn substitute<E>(
        &self,
        path: &[u8],
        locate: impl FnOnce(&Name) -> Result<Vec<u8>, E>,
    ) -> Result<Vec<u8>, E> {
        match self {
            Found::Kept(name) => locate(name),
            Found::Directory => Ok(b"/".into()),
            Found::Absent => Ok(Vec::new()),
            Found::Other => Ok(path.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Store;
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};
    use std::time::SystemTime;

    /// `cat` stands in for a library. It has been mapped once it answers.
    fn while_mapped(path: &Path, look: impl FnOnce(Asker)) {
        let mut command = Command::new(path);
        let mut cat = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        cat.stdin.as_mut().unwrap().write_all(b"x").unwrap();
        cat.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        look(Asker { pid: Some(cat.id()), ..Asker::default() });
        cat.wait().unwrap();
    }

    #[test]
    fn a_process_is_given_the_copy_of_a_library_that_it_has_already() {
        let scratch = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let [job, fallback] =
            ["job", "fall\nback"].map(|name| scratch.path().canonicalize().unwrap().join(name));
        let resolver =
            Resolver::new(Store::new(job.clone()).with_fallback(fallback.clone()), SystemTime::now());
        let cat = Path::new("/bin/cat");
        let ask = |asker| substitute(&resolver, asker, cat).unwrap();

        fs::write(&job, "the job directory takes no files").unwrap();
        let first = ask(Asker::default());
        fs::remove_file(&job).unwrap();
        assert!(first.starts_with(&fallback) && ask(Asker::default()).starts_with(&job));
        while_mapped(&first, |asker| assert_eq!(ask(asker), first));
        while_mapped(cat, |asker| assert_eq!(ask(asker), cat.canonicalize().unwrap()));

        // Another daemon cannot read the pins.
        fs::remove_dir_all(job.join("pins")).unwrap();
        std::os::unix::fs::symlink("pins", job.join("pins")).unwrap();
        let other = Resolver::new(Store::new(job), SystemTime::now());
        while_mapped(&first, |asker| assert_eq!(substitute(&other, asker, cat).unwrap(), first));
    }
}
