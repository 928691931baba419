//! Finds the [`Home`] of a rank that starts afresh. One that is restored has it in its image.
//!
//! A rank behind a script inherits no receipts, so its first start leaves its home in `JOB/homes/RANK`.

use crate::blocking::{self, Blocking, Job};
use crate::process::Launcher;
use regrow_job::Description;
use regrow_protocol::Rank;
use regrow_shm::{Board, HOME_FILES, Home};
use regrow_snapshot::affinity::Cpus;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

/// A restart does not wait longer for a job directory that is out of reach.
const PATIENCE: Duration = Duration::from_secs(2);

const LIMITS: [Resource; 7] = [
    Resource::Stack,
    Resource::Data,
    Resource::As,
    Resource::Cpu,
    Resource::Fsize,
    Resource::Memlock,
    Resource::Nofile,
];

/// The name of the machine to which `rank` was dealt.
pub fn machine_of(job: &Description, rank: Rank) -> &str {
    &job.hosts[job.place_of(rank)].name
}

/// Puts it on the board of a rank that is to start on the `cpus` of this `machine`.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn post(
    job: &Job,
    board: &Board<File>,
    machine: &str,
    cpus: Cpus,
    launcher: &Launcher,
    blocking: &Blocking,
) -> io::Result<()> {
    let dealt = &job.description().hosts[job.description().place_of(board.rank())];
    let mut here = examine(cpus, launcher, blocking)?;
    // If the first start has left nothing, the rank must still not share a name with its new neighbours.
    if dealt.name != machine && !dealt.address.ip().is_loopback() {
        here.host_name = dealt.name.clone().into();
        here.files[..2].fill(Some(format!("{}\n", dealt.name).into()));
    }
    let (sender, receiver) = mpsc::channel();
    let (job, name, offered) = (job.clone(), board.rank().to_string(), here.clone());
    blocking::spawn("home", move |blocking| {
        let is_own = job.directory(blocking).require_own();
        let _ = sender
            .send(is_own.and_then(|()| keep_first(&job.path().join("homes"), &name, &offered, blocking)));
    })?;
    let first = receiver.recv_timeout(PATIENCE).ok().and_then(Result::ok);
    board.set_home(&first.unwrap_or(here), cpus);
    Ok(())
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn examine(cpus: Cpus, launcher: &Launcher, _: &Blocking) -> io::Result<Home> {
    let host_name = rustix::system::uname().nodename().to_bytes().into();
    // The call that reads the umask also sets it, for every thread.
    let status = fs::read_to_string("/proc/self/status")?;
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:\t")).unwrap_or_default();
    let umask = u32::from_str_radix(umask, 8).map_err(io::Error::other)?;
    let soft = |it| if it == Resource::Nofile { launcher.descriptors } else { getrlimit(it) }.current;
    Ok(Home {
        host_name,
        cpus,
        umask,
        limits: LIMITS.map(soft).into(),
        files: HOME_FILES.map(|path| fs::read(path).ok()),
    })
}

/// Gives the process that is about to become the rank the umask and the limits of its first start, as far as this machine allows.
pub fn take_settings(home: &Home) -> io::Result<()> {
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(home.umask));
    for (resource, &first) in LIMITS.into_iter().zip(&home.limits) {
        let maximum = getrlimit(resource).maximum;
        setrlimit(resource, Rlimit { current: first.into_iter().chain(maximum).min(), maximum })?;
    }
    Ok(())
}

/// The home that is kept under `name`, which is the `offered` one if there was none.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn keep_first(directory: &Path, name: &str, offered: &Home, _: &Blocking) -> io::Result<Home> {
    if let Ok(bytes) = fs::read(directory.join(name)) {
        return postcard::from_bytes(&bytes).map_err(io::Error::other);
    }
    // Another rank may have made it, and any other failure shows in the next step.
    let _ = DirBuilder::new().mode(0o700).create(directory);
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&postcard::to_stdvec(offered).map_err(io::Error::other)?)?;
    // Closing it sends it to a file server.
    file.into_temp_path().persist(directory.join(name))?;
    Ok(offered.clone())
}
