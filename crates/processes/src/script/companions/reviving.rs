//! A restored rank makes its companions' pipes again, opens their files, and hands those to the keeper, `regrow __keep`.

use super::collecting::stamp_at;
use super::{Holders, Kept};
use crate::Session;
use crate::script::sharing::{Command, argument};
use crate::script::{board, image, members};
use regrow_files::session::Layer;
use regrow_files::{fence, open_descriptors, replace_descriptor};
use regrow_shm::{Life, Member, clock, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::masks::without_signals;
use regrow_sys::paths::show;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::{borrow, family, raw};
use rustix::fs::OFlags;
use rustix::io::{Errno, FdFlags, fcntl_dupfd_cloexec, fcntl_setfd};
use rustix::pipe::{self, PipeFlags};
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::time::Duration;

/// Away from the numbers that the program would be given.
const ASIDE: RawFd = 920;
const PATIENCE: Duration = Duration::from_secs(120);
const NAP: Duration = Duration::from_millis(1);

impl Session<'_> {
    /// Call while the script lives.
    pub(in crate::script) fn note_line(&mut self) {
        if self.processes.companions.line.is_empty() {
            let rank = real_pid() as u32;
            self.processes.companions.line = [vec![rank], family::ancestors(rank)].concat();
        }
    }

    /// This process has just been restored. Says whether all that ran beside it is back, apart from its own commands.
    pub(in crate::script) fn revive_companions(&mut self) -> bool {
        let companions = &mut self.processes.companions;
        companions.spares.drain(..).for_each(|(fd, _)| _ = raw(libc::SYS_close, [fd as usize, 0, 0, 0]));
        // The next keeper watches only those that a companion still has.
        for path in std::mem::take(&mut companions.unconfirmed) {
            if !companions.files().any(|it| show(&it.at.path) == path) {
                regrow_sys::doubt::note(&regrow_shm::doubt_of_leftover(&path));
            }
        }
        let (kept, epoch, _lifted) = (companions.kept.take(), companions.request, lift_limits());
        let opened = kept.as_ref().map(|kept| self.open_for_companions(kept));
        let (kept, opened) = match (kept, opened) {
            (Some(kept), Some(Ok(opened))) => (kept, opened),
            // Every resume would halt again.
            (Some(kept), Some(Err(reason))) if kept.is_fed() || !self.files.comes_from_archive() => {
                self.halt_for_companions(&reason)
            }
            _ => {
                self.list_members(&[]);
                return false;
            }
        };
        if kept.has_looked_late && self.files.comes_from_archive() {
            regrow_sys::doubt::note(
                "was resumed with a process beside it that was captured after the other ranks had gone on, and may \
                 have seen their later files",
            );
        }
        // They print when they will, and the new board does not say that there is a script.
        regrow_threads::unplaced_output::note();
        self.list_members(&kept.members);
        fence::begin_epoch_of_companions(epoch);
        board().set_opened_epoch(epoch);
        if let Err(reason) = self.hand_out(&kept, &opened) {
            self.halt_for_companions(&reason);
        }
        true
    }

    fn halt_for_companions(&mut self, reason: &str) -> ! {
        self.recorder.halt(format!("what its script runs beside the rank cannot be brought back: {reason}"))
    }

    fn list_members(&self, companions: &[Member]) {
        let line = &self.processes.companions.line;
        if companions.len() + line.len() > 1 {
            let lives =
                std::iter::once(Life::Running(real_pid() as u32)).chain(std::iter::repeat(Life::Absent));
            let line =
                line.iter().zip(lives).map(|(&first, life)| Member { first, parent: 0, group: 0, life });
            board().set_members(&Vec::from_iter(companions.iter().copied().chain(line)));
        }
        members::watch();
    }

    /// One for each of [`Kept::holders`].
    fn open_for_companions(&mut self, kept: &Kept) -> Result<Vec<OwnedFd>, String> {
        let mut opened = Vec::new();
        for (found, holders) in &kept.files {
            let file = self.files().open_for_script(found.clone()).and_then(|file| {
                // What was written may have been read and taken out again.
                let stamps = holders.stamp.zip(stamp_at(&format!("/proc/self/fd/{}", file.as_raw_fd())));
                let is_emptied = stamps.is_some_and(|(then, now)| now != then && now.0 <= then.0);
                match is_emptied && !self.files.comes_from_archive() {
                    true => Err("it has been changed since the checkpoint, and has not grown".into()),
                    false => Ok(file),
                }
            });
            opened
                .push(file.map_err(|why| format!("{} cannot be opened again: {why}", show(&found.at.path)))?);
        }
        for it in &kept.pipes {
            let make = || {
                let (reader, writer) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
                pipe::fcntl_setpipe_size(&writer, it.capacity)?;
                rustix::io::write(&writer, &it.contents)?;
                for (end, holders) in [&reader, &writer].into_iter().zip(&it.ends) {
                    rustix::fs::fcntl_setfl(end, OFlags::from_bits_retain(holders.flags))?;
                }
                Ok([reader, writer])
            };
            opened.extend(make().map_err(|errno: Errno| format!("a pipe cannot be made: {errno}"))?);
        }
        Ok(opened)
    }

    fn hand_out(&mut self, kept: &Kept, opened: &[OwnedFd]) -> Result<(), String> {
        for (file, holders) in opened.iter().zip(kept.holders()) {
            for &own in &holders.rank {
                let placeholder = fcntl_dupfd_cloexec(borrow(own), ASIDE);
                replace_descriptor(file.as_raw_fd(), own);
                if !placeholder.and_then(rustix::fs::fstat).is_ok_and(|it| it.st_size == 0) {
                    return Err("a second thread has printed before its pipe was back".into());
                }
            }
            if !holders.ancestors.is_empty() {
                let spare = fcntl_dupfd_cloexec(file, ASIDE).map_err(|errno| errno.to_string())?;
                self.processes.companions.spares.push((spare.into_raw_fd(), holders.ancestors.clone()));
            }
        }
        start_keeper(kept, opened).map_err(|errno| format!("no process can be started: {errno}"))
    }
}

impl Kept {
    fn holders(&self) -> impl Iterator<Item = &Holders> {
        self.files.iter().map(|it| &it.1).chain(self.pipes.iter().flat_map(|it| &it.ends))
    }

    /// Whether the rank or an ancestor writes to any of them.
    fn is_fed(&self) -> bool {
        self.pipes.iter().any(|it| !it.ends[1].rank.is_empty() || !it.ends[1].ancestors.is_empty())
    }
}

/// Returns once each companion has a process.
fn start_keeper(kept: &Kept, opened: &[OwnedFd]) -> rustix::io::Result<()> {
    // The keeper puts other files at the standard numbers, which the program may have left free.
    let (mut words, mut given) = (vec![b"__keep".to_vec()], Vec::new());
    for image in &kept.images {
        let file = given.push_mut(fcntl_dupfd_cloexec(image::as_file(image)?, 3)?);
        words.push(file.as_raw_fd().to_string().into_bytes());
    }
    for (file, holders) in opened.iter().zip(kept.holders()) {
        words.push(argument(given.push_mut(fcntl_dupfd_cloexec(file, 3)?).as_raw_fd(), &holders.companions));
    }
    let kept_open = given.iter().map(AsRawFd::as_raw_fd).chain(fd::OUTPUTS).chain([fd::BOARD, fd::CODE]);
    let (kept_open, open, command) = (Vec::from_iter(kept_open), open_descriptors()?, Command::new(words));
    // Two copies are made, and neither sends a signal, so the program never learns of a child. The daemon adopts the second.
    let first = without_signals(|| {
        let first = raw(libc::SYS_clone, [0; 4]);
        if first == 0 {
            if raw(libc::SYS_clone, [0; 4]) == 0 {
                for &fd in open.iter().chain(&fd::UNCAPTURED) {
                    let flags = if kept_open.contains(&fd) { FdFlags::empty() } else { FdFlags::CLOEXEC };
                    let _ = fcntl_setfd(borrow(fd), flags);
                }
                command.exec();
            }
            raw(libc::SYS_exit_group, [0; 4]);
        }
        first
    });
    if first < 0 {
        return Err(Errno::from_raw_os_error(-first as i32));
    }
    while raw(libc::SYS_wait4, [first as usize, 0, libc::__WALL as usize, 0]) == -i64::from(libc::EINTR) {}
    let deadline = clock() + PATIENCE;
    while board().members().any(|it| it.life == Life::Starting) {
        (clock() < deadline).then_some(()).ok_or(Errno::TIMEDOUT)?;
        sleep(NAP);
    }
    Ok(())
}
