//! A rank's process: starting it, or restoring it; its pipes; and how it ended.

use crate::blocking::Blocking;
use crate::code::{OWN_EXECUTABLE, RANK_VARIABLE};
use crate::handover::Handover;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use regrow_job::{Description, Program};
use regrow_shm::{RankEnd, RankFiles, Record, fd};
use rustix::event::EventfdFlags;
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, Signal, WaitId, WaitIdOptions};
use std::cell::Cell;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// The size of the scratch files that a capture works in.
const LEAST_FILE_LIMIT: u64 = 1 << 28;
const ANOTHER_MPI: &str = "regrow-cannot-run-a-rank-that-loads-another-MPI";

/// What the daemon starts every rank with.
pub struct Launcher {
    /// The daemon's own, even after another has been installed in its place.
    pub executable: PathBuf,
    /// From [`regrow_code::serve`].
    pub code_server: Option<OwnedFd>,
    /// Whether this machine has dropped what it had cached of files that a resume took back, and in which seconds.
    pub rolled_back: std::sync::Mutex<Option<std::ops::Range<i64>>>,
    lib: PathBuf,
    /// The limit on descriptors that the daemon had before it raised its own.
    pub descriptors: Rlimit,
}

/// What a rank inherits, apart from its doorbell.
pub struct Inherited<'a> {
    pub rank: regrow_protocol::Rank,
    /// With none, it has the daemon's.
    pub cpus: &'a [regrow_job::binding::Cpu],
    pub link: &'a RankFiles,
    pub staging: &'a File,
    pub receipts: &'a File,
    pub board: &'a File,
    /// The process to restore.
    pub image: Option<&'a File>,
    pub input: Option<&'a File>,
}

pub struct Process {
    /// `None` once it has been waited for.
    child: Option<Child>,
    pidfd: OwnedFd,
    /// The rank itself, if the child is only a script around it.
    inner: Option<(u32, OwnedFd)>,
    doorbell: OwnedFd,
    /// Stdout and stderr.
    pipes: [File; 2],
    is_muted: bool,
    /// Whether [`Process::reap`] has said how it ended.
    has_ended: bool,
    /// Whether a rehearsal has killed its group before that.
    is_struck: Cell<bool>,
}

#[derive(Clone, Copy, Debug)]
pub enum Death {
    Exited(i32),
    Killed(i32),
}

impl Launcher {
    /// `lib` is the directory of Regrow's library, if not that of this installation.
    pub fn new(lib: Option<&PathBuf>) -> io::Result<Launcher> {
        let installed = std::env::current_exe()?.ancestors().nth(2).map(|prefix| prefix.join("lib"));
        let lib = lib.cloned().or(installed).ok_or(io::ErrorKind::NotFound)?;
        let executable = format!("/proc/{}/exe", std::process::id()).into();
        let descriptors = rustix::process::getrlimit(Resource::Nofile);
        if let Some(most) = descriptors.maximum.filter(|&most| most < fd::LEAST_LIMIT) {
            let least = fd::LEAST_LIMIT;
            let advice = format!("it may open only {most} files. Raise `ulimit -Hn` to {least} or more");
            return Err(io::Error::other(advice));
        }
        // Files in memory count too, and the kernel would end the daemon without a word.
        if let Some(most) =
            rustix::process::getrlimit(Resource::Fsize).current.filter(|&most| most < LEAST_FILE_LIMIT)
        {
            return Err(io::Error::other(format!(
                "its files may have only {most} bytes. Make `ulimit -f` unlimited"
            )));
        }
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: descriptors.maximum, ..descriptors })?;
        let current = descriptors.current.map(|current| current.max(fd::LEAST_LIMIT));
        Ok(Launcher {
            rolled_back: None.into(),
            executable,
            code_server: None,
            lib,
            descriptors: Rlimit { current, ..descriptors },
        })
    }

    /// Every event of the process is reported under `token`.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn spawn(
        &self,
        job: &Description,
        files: &Inherited,
        [(stdout, to_stdout), (stderr, to_stderr)]: [(PipeReader, PipeWriter); 2],
        registry: &Registry,
        token: Token,
        blocking: &Blocking,
    ) -> io::Result<Process> {
        if regrow_shm::Board(files.board).incarnation() > 0 {
            crate::temporary::make_directories(job, files.rank, blocking);
        }
        let program = job.program_of(files.rank);
        let mut rank = self.command(job, program, &program.path);
        crate::rank_variables::set(&mut rank, job, files.rank);
        let mut command = match files.image {
            Some(_) => {
                let mut command = Command::new(OWN_EXECUTABLE);
                command.arg0("regrow").arg("__restore");
                command
            }
            None if job.protection => {
                let mut command = Command::new(OWN_EXECUTABLE);
                command.arg0("regrow").arg("__start").arg(&program.path).args(&program.args);
                command.current_dir(&program.cwd);
                command.envs(rank.get_envs().filter_map(|(name, value)| {
                    Some((format!("{RANK_VARIABLE}{}", name.display()), value?))
                }));
                command
            }
            None => {
                rank.args(&program.args);
                rank
            }
        };
        let doorbell = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let mut inherited = vec![
            (files.link.link.as_fd(), fd::LINK),
            (files.link.grants.as_fd(), fd::GRANTS),
            (files.link.wake.as_fd(), fd::WAKE),
            (doorbell.as_fd(), fd::DOORBELL),
            (files.staging.as_fd(), fd::STAGING),
            (files.receipts.as_fd(), fd::RECEIPTS),
        ];
        if job.protection {
            inherited.push((files.board.as_fd(), fd::BOARD));
            inherited.extend(self.code_server.as_ref().map(|socket| (socket.as_fd(), fd::CODE)));
        }
        inherited.extend([to_stdout.as_fd(), to_stderr.as_fd()].into_iter().zip(fd::OUTPUTS));
        inherited.extend(files.image.map(|image| (image.as_fd(), fd::CHECKPOINT)));
        let handover = Handover::plan(&inherited);

        let (daemon, descriptors) = (rustix::process::getpid(), self.descriptors);
        let mut cpus = rustix::thread::CpuSet::new();
        files.cpus.iter().for_each(|&cpu| cpus.set(cpu as usize));
        let is_protected = job.protection;
        let prepare = move || {
            if cpus.count() > 0 {
                // They may have been taken from the job since. To run elsewhere costs only speed.
                let _ = rustix::thread::sched_setaffinity(None, &cpus);
            }
            if is_protected {
                crate::oom::offer_this_process();
            }
            rustix::process::setpgid(None, None)?;
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if rustix::process::getppid() != Some(daemon) {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            // Replay must find the program's memory at the same addresses, since some programs hash them.
            // SAFETY: this only sets a flag. Where a sandbox refuses, addresses stay random.
            unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as u64) };
            // What the daemon's own parent leaked would count as the rank's, and could not be restored.
            // SAFETY: this only marks descriptors. A kernel too old for it does nothing.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
            // SAFETY: this is the child, whose other descriptors were about to be closed by exec.
            unsafe { handover.perform() }?;
            Ok(rustix::process::setrlimit(Resource::Nofile, descriptors)?)
        };
        // SAFETY: `prepare` makes only system calls, which are safe between fork and exec.
        unsafe { command.pre_exec(prepare) };
        let child = command
            .stdin(files.input.map(File::try_clone).transpose()?.map_or_else(Stdio::null, Stdio::from))
            .stdout(to_stdout)
            .stderr(to_stderr)
            .spawn()?;

        crate::orphans::note_group(child.id());
        let pipes: [OwnedFd; 2] = [stdout.into(), stderr.into()];
        let pidfd = rustix::process::pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        let process = Process {
            child: Some(child),
            pidfd,
            inner: None,
            doorbell,
            pipes: pipes.map(File::from),
            is_muted: false,
            has_ended: false,
            is_struck: Cell::new(false),
        };
        for pipe in &process.pipes {
            rustix::io::ioctl_fionbio(pipe, true)?;
        }
        for source in [process.pidfd.as_fd(), process.pipes[0].as_fd(), process.pipes[1].as_fd()] {
            registry.register(&mut SourceFd(&source.as_raw_fd()), token, Interest::READABLE)?;
        }
        // Each write to an eventfd is an edge, so the doorbell never has to be read.
        registry.register(
            &mut SourceFd(&process.doorbell.as_raw_fd()),
            crate::tokens::DOORBELL,
            Interest::READABLE,
        )?;
        Ok(process)
    }

    pub fn library(&self) -> PathBuf {
        self.lib.join("libmpi.so.12")
    }

    pub fn aliases(&self) -> impl Iterator<Item = PathBuf> {
        regrow_code::ALIASES.iter().map(|alias| self.lib.join(alias))
    }

    /// Runs `executable` in the directory and environment of `program`.
    pub fn command(&self, job: &Description, program: &Program, executable: &Path) -> Command {
        let (mut command, environment) = (Command::new(executable), job.environment_of(program));
        // MPICH's launcher sets this too. Without it, `MPI_Abort` loses what a Fortran program has printed to a file.
        command.current_dir(&program.cwd).env_clear().env("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");
        // LLVM's and Intel's OpenMP then add up a reduction along a tree, and not in the order in which threads finish.
        if !environment.contains_key("KMP_FORCE_REDUCTION") {
            command.env("KMP_DETERMINISTIC_REDUCTION", "true");
        }
        // They also ask each core what it is, and read other files if two answer alike, as on a spare with fewer. Only
        // those that bind threads need to know.
        let binding = ["KMP_AFFINITY", "KMP_HW_SUBSET", "OMP_PLACES", "OMP_PROC_BIND", "GOMP_CPU_AFFINITY"];
        if !binding.iter().any(|&variable| environment.contains_key(variable)) {
            command.env("KMP_TOPOLOGY_METHOD", "flat");
        }
        // A real MPICH that finds no launcher makes each rank a job of its own. It prints this instead, and fails.
        command.envs(&environment).env("PMI_PORT", ANOTHER_MPI);
        let bytes = |path: PathBuf| path.into_os_string().into_vec();
        let mut preload =
            regrow_code::Preload::of([self.library()].into_iter().chain(self.aliases()).map(bytes));
        preload.directories.insert(0, bytes(self.lib.clone()));
        preload.directories.dedup();
        for (variable, list) in [("LD_LIBRARY_PATH", preload.directories), ("LD_PRELOAD", preload.entries)] {
            let mut value = std::ffi::OsString::from_vec(list.join(&b':'));
            if let Some(theirs) = environment.get(variable).filter(|theirs| !theirs.is_empty()) {
                value.push(format!(":{theirs}"));
            }
            command.env(variable, value);
        }
        command
    }
}

impl Process {
    pub fn pid(&self) -> Option<u32> {
        self.pids().next()
    }

    /// The rank's comes before that of a script around it.
    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.inner.iter().map(|&(pid, _)| pid).chain(self.child.iter().map(Child::id))
    }

    /// Notes which process called `MPI_Init`.
    pub fn follow(&mut self, pid: u32, registry: &Registry, token: Token) {
        if self.pid().is_none_or(|own| own == pid) {
            return;
        }
        let pidfd = i32::try_from(pid)
            .ok()
            .and_then(Pid::from_raw)
            .and_then(|pid| rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok());
        if let Some(pidfd) = pidfd {
            let _ = registry.register(&mut SourceFd(&pidfd.as_raw_fd()), token, Interest::READABLE);
            self.inner = Some((pid, pidfd));
        }
    }

    /// Whether the rank has ended inside a script that goes on.
    pub fn has_lost_inner(&self) -> bool {
        self.inner.as_ref().is_some_and(|(_, pidfd)| {
            let mut ended = [rustix::event::PollFd::new(pidfd, rustix::event::PollFlags::IN)];
            rustix::event::poll(&mut ended, Some(&rustix::event::Timespec::default()))
                .is_ok_and(|ready| ready > 0)
        })
    }

    /// Appends what is in stdout (0) or stderr (1), up to a limit. Says whether there may be more.
    #[expect(clippy::disallowed_methods, reason = "the pipes do not block")]
    pub fn read_output(&mut self, pipe: usize, output: &mut Vec<u8>) -> bool {
        const LIMIT: u64 = 1 << 20;
        matches!((&self.pipes[pipe]).take(LIMIT).read_to_end(output), Ok(read) if read as u64 == LIMIT)
    }

    /// Stops output from waking the event loop, or lets it again. What came meanwhile then makes an event.
    pub fn mute_pipes(&mut self, is_muted: bool, registry: &Registry, token: Token) {
        if std::mem::replace(&mut self.is_muted, is_muted) != is_muted {
            // These ends never become writable. Unlike a new registration, a change of interest needs no memory.
            let interest = if is_muted { Interest::WRITABLE } else { Interest::READABLE };
            for pipe in &self.pipes {
                let changed = registry.reregister(&mut SourceFd(&pipe.as_raw_fd()), token, interest);
                changed.expect("it was registered when the process started");
            }
        }
    }

    /// Says once how the process ended. If a signal ended it, so it does whatever it left running.
    pub fn reap(&mut self) -> Option<Death> {
        let group = self.child.as_ref().filter(|_| !self.has_ended).map(Pid::from_child)?;
        // It stays a zombie for now, so that its group's number cannot go to a stranger before the kill.
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = rustix::process::waitid(WaitId::PidFd(self.pidfd.as_fd()), peek).ok()??;
        self.has_ended = true;
        // It may have been exiting already, but what it left running has died unfinished.
        if self.is_struck.get() {
            self.kill();
            return Some(Death::Killed(libc::SIGKILL));
        } else if status.exited() {
            let _ = rustix::process::kill_process_group(group, Signal::CONT);
        }
        status.exit_status().map(Death::Exited).or_else(|| {
            self.kill();
            status.terminating_signal().map(Death::Killed)
        })
    }

    pub fn pipes(&self) -> [&File; 2] {
        self.pipes.each_ref()
    }

    /// Once it has ended: whatever it left running is not to be killed.
    #[expect(clippy::disallowed_methods, reason = "it has ended already")]
    pub fn release(&mut self) {
        self.child.take().map(|mut child| child.wait());
    }

    /// Kills it in a rehearsal. Once it has exited there is only what it left running, whose end would pass for success.
    pub fn strike(&self) {
        if !self.has_ended {
            self.is_struck.set(true);
            self.kill();
        }
    }

    /// A script around the rank does not get it.
    pub fn signal_rank(&self, signal: i32) {
        let pidfd = self.inner.as_ref().map_or(&self.pidfd, |(_, pidfd)| pidfd);
        let _ =
            Signal::from_named_raw(signal).map(|signal| rustix::process::pidfd_send_signal(pidfd, signal));
    }

    pub fn kill(&self) {
        if let Some(child) = &self.child {
            let _ = rustix::process::kill_process_group(Pid::from_child(child), Signal::KILL);
            let _ = rustix::process::pidfd_send_signal(&self.pidfd, Signal::KILL);
        }
        if let Some((_, pidfd)) = &self.inner {
            let _ = rustix::process::pidfd_send_signal(pidfd, Signal::KILL);
        }
    }
}

impl Drop for Process {
    /// This waits, so the event loop drops it elsewhere.
    fn drop(&mut self) {
        self.kill();
        self.release();
    }
}

/// `regrow __restore`: becomes the rank in the image that this process inherited.
pub fn restore() -> ! {
    let Ok(Some(is_resumed)) = RankEnd::open().map(|daemon| Some(daemon?.setup().is_resumed)) else {
        eprintln!("regrow: only a daemon restores ranks");
        std::process::exit(2);
    };
    // SAFETY: the daemon, whose link this process has, put the checkpoint there, and nothing else owns it.
    let checkpoint = unsafe { File::from_raw_fd(fd::CHECKPOINT) };
    let offset = rustix::fs::tell(&checkpoint).unwrap_or_else(|error| give_up(error.to_string()));
    let restore = if is_resumed { regrow_snapshot::resume } else { regrow_snapshot::restore };
    give_up(restore(checkpoint, offset, &crate::code::locate).to_string())
}

/// Tells the daemon why this process cannot become the rank.
pub fn give_up(reason: String) -> ! {
    if let Ok(Some(mut daemon)) = RankEnd::open() {
        daemon.tell(&Record::Unfit(reason));
    }
    std::process::exit(regrow_snapshot::RESTORE_FAILED)
}
