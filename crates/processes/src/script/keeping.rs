//! The rank's half of bringing a script back: it keeps the images that its ancestors took (`waiting`), in its own
//! memory and so in its checkpoints. A restored rank has no ancestors. As it exits, it hands the images to
//! `regrow __finish`, which restores each in turn.

use super::alarm::Alarm;
use super::companions::Companions;
use super::image::{self, REFUSAL};
use super::sharing::{Command, Named, are_distinct, argument, descriptors, outlets, pipe_at};
use super::waiting::{CROWDED, IMAGE, OUTDATED, digest};
use super::{board, nameless};
use crate::Session;
use regrow_files::Found;
use regrow_files::fence::{self, Fence};
use regrow_files::session::{Layer, Question};
use regrow_shm::fd;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::{borrow, family, procfs};
use rustix::fs::OFlags;
use rustix::io::FdFlags;
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// An ancestor is given this long to come to its wait. One that reads the rank's output never does.
const PATIENCE: (u32, Duration) = (1000, Duration::from_millis(10));
/// So many attempts are allowed for a command that fills the program's input to end.
const FOR_WRITERS: u32 = 200;
/// The most that the kernel lets a pipe hold by default.
const PIPE_CAPACITY: usize = 1 << 20;
const LOST_PIPE: &str = "it has a pipe to another process";
const MOVED_ON: &str = "has a script that has acted on a signal or beside the program";

/// Whether the rank's script has to be restored before it can go on. An exit that gets no session must know.
static IS_LOST: AtomicBool = AtomicBool::new(false);
static HAS_FINALIZED: AtomicBool = AtomicBool::new(false);
static IS_AWAITED: AtomicBool = AtomicBool::new(false);

/// Whether the rank's ancestors have been captured in their waits, and so will report a signal that ends it.
pub fn is_awaited() -> bool {
    IS_AWAITED.load(Relaxed)
}

/// The program has called `MPI_Finalize`. An exit before that fails the job, whatever becomes of the script.
pub fn note_finalized() {
    HAS_FINALIZED.store(true, Relaxed);
    regrow_shm::Board::inherited().inspect(regrow_shm::Board::note_finalized);
}

pub fn is_lost() -> bool {
    IS_LOST.load(Relaxed)
}

pub fn awaits_rank() -> bool {
    family::has_script() && HAS_FINALIZED.load(Relaxed)
}

/// The rank exits from a signal handler, or while another thread keeps the receipts.
pub fn leave_unrecorded() {
    if IS_LOST.load(Relaxed) && awaits_rank() {
        super::halt(
            "the script that started it cannot be brought back, because the program exited from a signal handler, or \
             while another thread was running a command. End the script with `exec`",
        );
    }
}

#[derive(Default)]
pub enum Script {
    /// The daemon started the rank itself, or a script that became it.
    #[default]
    None,
    Running,
    /// The error says why there are none.
    Kept(Result<Images, String>),
    Lost(Images),
}

pub struct Images {
    /// Innermost first.
    processes: Vec<Vec<u8>>,
    /// The files that stand for their ids (`ids`).
    ids: Vec<Vec<u8>>,
    named: Vec<Named>,
    /// The descriptors that get a stand-in (`nameless`), each after its process's place.
    lost: Vec<(usize, RawFd)>,
    /// Likewise, those of pipes that they write to. Only companions can be at the other ends again.
    outlets: Vec<(usize, RawFd)>,
    /// A digest of the children that each had.
    children: Vec<String>,
    /// A file of theirs that a capture has found to be gone.
    gone: Option<String>,
    /// One of them has gone on since, and the latest capture did not find it back in its wait.
    is_outdated: bool,
    alarm: Alarm,
}

impl Script {
    /// What the rank will have to open again as it exits.
    pub(crate) fn lost_files(&self) -> impl Iterator<Item = &Found> {
        let named = if let Script::Lost(images) = self { &images.named[..] } else { &[] };
        named.iter().map(|it| &it.found)
    }

    /// Those of its files of which a capture has no copy.
    pub(crate) fn needed_files(&self) -> impl Iterator<Item = &regrow_files::Found> {
        let named =
            if let Script::Kept(Ok(images)) | Script::Lost(images) = self { &images.named[..] } else { &[] };
        named.iter().filter(|it| !it.is_kept()).map(|it| &it.found)
    }

    pub fn named(&mut self) -> &mut [Named] {
        if let Script::Kept(Ok(images)) | Script::Lost(images) = self { &mut images.named } else { &mut [] }
    }

    /// Why a failure would halt the job, though an archive can be made.
    pub fn hindrance(&self) -> Option<String> {
        matches!(self, Script::Kept(Ok(images)) if images.is_outdated).then(|| MOVED_ON.into())
    }

    /// Whether it lives, and has been captured.
    pub(super) fn has_images(&self) -> bool {
        matches!(self, Script::Kept(Ok(_)))
    }

    fn doubt_missed_alarm(&mut self) {
        if let Script::Lost(images) = self {
            images.alarm.doubt_if_missed();
        }
    }

    fn has_lost_pipe(&self, companions: &Companions) -> bool {
        let (Script::Kept(Ok(images)) | Script::Lost(images)) = self else { return false };
        images.outlets.iter().any(|it| !companions.has_pipe_of(it))
    }

    /// It continues a sentence that starts with the rank's name.
    pub fn flaw(&self, companions: &Companions) -> Option<String> {
        let (Script::Kept(Ok(images)) | Script::Lost(images)) = self else { return None };
        if self.has_lost_pipe(companions) {
            return Some(format!("was started by a script that cannot be brought back: {LOST_PIPE}"));
        }
        let name = images.gone.as_ref()?;
        Some(format!("was started by a script that has {name} open, which has been deleted or replaced"))
    }
}

/// The digest of its children, if it has left an image of this kind since they last changed.
fn has_left(pid: u32, kind: &str) -> Option<String> {
    image::published(pid, kind).filter(|it| *it == digest(&procfs::children(pid)))
}

/// Comes with that digest. The other children are added to `siblings`, and are given `grace` attempts to end.
fn image_of(pid: u32, siblings: &mut Vec<u32>, grace: u32) -> Result<(Vec<u8>, String), String> {
    let mut reason = "it does not simply wait for the rank".into();
    for attempt in 0..PATIENCE.0 {
        // It may be withdrawn at any moment.
        let image = |kind| {
            let (digest, image) = (has_left(pid, kind)?, image::read(pid));
            (!image.is_empty() && has_left(pid, kind)? == digest).then_some((image, digest))
        };
        if let Some(image) = image(IMAGE) {
            return Ok(image);
        }
        // A child that has just ended may be all that is in the way.
        let is_final = || {
            procfs::children(pid).into_iter().filter(|&it| !procfs::link(it, "exe").is_empty()).count() > 1
        };
        if attempt >= grace
            && is_final()
            && let Some(image) = image(CROWDED)
        {
            siblings.extend(procfs::children(pid));
            return Ok(image);
        } else if image::published(pid, REFUSAL).is_some() {
            reason = String::from_utf8_lossy(&image::read(pid)).into_owned();
            if attempt >= FOR_WRITERS && is_final() {
                break;
            }
        }
        sleep(PATIENCE.1);
    }
    Err(format!("`{}` cannot be captured ({reason})", procfs::name(pid)))
}

impl Session<'_> {
    /// Timing decides when a checkpoint is taken, so this must make no receipt.
    pub(crate) fn keep_script(&mut self) {
        if matches!(self.processes.script, Script::Running) {
            self.note_line();
            self.keep_ancestors();
        }
        if matches!(self.processes.script, Script::Kept(Ok(_))) && fence::is_raised(Fence::Trap) {
            self.keep_ancestors_again();
        }
        self.look_for_detached();
        if !matches!(self.processes.script, Script::Kept(Err(_))) {
            self.keep_companions();
        }
        self.follow_offsets();
        self.processes.script.doubt_missed_alarm();
        if let Script::Kept(Ok(images)) = &mut self.processes.script {
            images.named.iter_mut().for_each(Named::keep_if_deleted);
        }
        if let Script::Kept(Ok(images)) | Script::Lost(images) = &mut self.processes.script {
            images.gone = images.named.iter_mut().find_map(Named::look_for_loss);
        }
    }

    /// A script that has been lost has only the spares, which its companions may still move.
    fn follow_offsets(&mut self) {
        let (rank, processes) = (real_pid() as u32, &mut *self.processes);
        let (named, ancestors) = match &mut processes.script {
            Script::Kept(Ok(images)) if !fence::is_raised(Fence::Trap) => {
                (&mut images.named, family::ancestors(rank))
            }
            Script::Lost(images) => (&mut images.named, Vec::new()),
            _ => return,
        };
        let is_left_out = |&pid: &u32| !processes.companions.has(pid);
        let left_out = if processes.detached.is_some() { family::beside(true) } else { Vec::new() };
        let left_out = Vec::from_iter(left_out.into_iter().filter(is_left_out));
        for named in named {
            let holder @ (place, fd) = named.holders[0];
            let spare = processes.companions.spares().iter().find(|it| it.1.contains(&holder));
            if let Some(at) = spare.map(|it| (rank, it.0)).or(ancestors.get(place).map(|&pid| (pid, fd))) {
                let shares =
                    |&pid: &u32| descriptors(pid).any(|fd| are_distinct(at, (pid, fd)) == Some(false));
                named.follow_offset(at, left_out.iter().any(shares));
            }
        }
    }

    fn look_for_detached(&mut self) {
        let had_detached = self.processes.detached.is_some();
        let is_hopeless = matches!(self.processes.script, Script::Kept(Err(_)));
        if is_hopeless || !had_detached && !board().awaits_checkpoint() {
            return;
        }
        self.processes.detached = family::beside(!self.processes.children.may_be_running())
            .first()
            .map(|&pid| format!("it has left `{}` running beside the rank", procfs::name(pid)));
        if had_detached && self.processes.detached.is_none() {
            regrow_files::sync_for_others();
        }
    }

    /// One has gone on from its wait. This capture does not wait for it to come back, since it may never do so.
    fn keep_ancestors_again(&mut self) {
        let ancestors = family::ancestors(real_pid() as u32);
        let Script::Kept(Ok(Images { children, .. })) = &self.processes.script else { return };
        // A shell that waits for a command of its trap has another child than before.
        let is_back = |(&pid, before)| {
            has_left(pid, IMAGE).is_some() || has_left(pid, CROWDED).as_ref() == Some(before)
        };
        if ancestors.iter().zip(children).all(is_back) && self.files().forget_script_files() {
            self.keep_ancestors();
        } else if let Script::Kept(Ok(images)) = &mut self.processes.script {
            images.is_outdated = true;
            self.files().warn_once("outdated script", || {
                format!(
                    "{MOVED_ON}. The job will halt if this rank fails before the script simply waits again"
                )
            });
        }
    }

    /// Says whether the images expect just the children that there are now.
    pub(super) fn refresh_ancestors(&mut self) -> bool {
        let ancestors = family::ancestors(real_pid() as u32);
        let is_current = |script: &Script| match script {
            Script::Kept(Ok(images)) => {
                images.children == Vec::from_iter(ancestors.iter().map(|&pid| digest(&procfs::children(pid))))
            }
            _ => true,
        };
        let is_waiting = |&pid: &u32| has_left(pid, IMAGE).or_else(|| has_left(pid, CROWDED)).is_some();
        if !is_current(&self.processes.script)
            && ancestors.iter().all(is_waiting)
            && !fence::is_raised(Fence::Trap)
            && self.files().forget_script_files()
        {
            self.keep_ancestors();
        }
        is_current(&self.processes.script)
    }

    fn keep_ancestors(&mut self) {
        fence::begin_keeping_script();
        let ancestors = family::ancestors(real_pid() as u32);
        // What the program has yet to read of `cat input | ./model` can be kept once it is all in the pipe.
        let mut grace = 0;
        for fd in self.files().inherited_descriptors() {
            if rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|flags| !flags.contains(OFlags::WRONLY)) {
                let _ = rustix::pipe::fcntl_setpipe_size(borrow(fd), PIPE_CAPACITY);
                grace = pipe_at((real_pid() as u32, fd)).map_or(grace, |_| FOR_WRITERS);
            }
        }
        let mut siblings = Vec::new();
        let observer = ancestors.iter().find(|&&pid| family::observes(pid, real_pid() as u32));
        let images: Result<(Vec<_>, Vec<_>), String> = match observer {
            Some(&pid) => Err(format!("`{}` traces or measures the program", procfs::name(pid))),
            None if ancestors.is_empty() => Err("it has left the rank running in the background".into()),
            None => ancestors.iter().map(|&pid| image_of(pid, &mut siblings, grace)).collect(),
        };
        siblings.retain(|&pid| !ancestors.contains(&pid) && pid != real_pid() as u32);
        self.note_background_of_script(&siblings);
        let outlets = |(place, &pid)| outlets(pid).into_iter().map(move |fd| (place, fd));
        let images = images.and_then(|(processes, children)| {
            Ok(Images {
                processes,
                ids: self.note_ids(&ancestors),
                named: self.find_named(&ancestors)?,
                lost: nameless::find_shared(&ancestors),
                outlets: ancestors.iter().enumerate().flat_map(outlets).collect(),
                children,
                gone: None,
                is_outdated: false,
                alarm: Alarm::of_script(),
            })
        });
        if let Err(reason) = &images {
            self.recorder.warn(format!(
                "is started by a script that no checkpoint can bring back: {reason}. The job will halt if this \
                 rank fails"
            ));
        }
        if let Some(name) = self.files().file_locked_by_script() {
            self.recorder.warn(format!(
                "is started by a script that has a lock on {name}, which the program has not inherited. The job \
                 will halt if this rank fails"
            ));
        }
        self.files().record_all_locks();
        IS_AWAITED.store(images.is_ok(), Relaxed);
        self.processes.script = Script::Kept(images);
    }

    /// This process has just been restored.
    pub fn lose_script(&mut self) {
        super::fences::require_none();
        if self.processes.script.has_lost_pipe(&self.processes.companions) {
            self.processes.script = Script::Kept(Err(LOST_PIPE.into()));
        }
        let is_hopeless = matches!(self.processes.script, Script::Kept(Err(_)));
        let has_companions = !is_hopeless && self.revive_companions();
        self.go_on_without_background(has_companions);
        let script = std::mem::take(&mut self.processes.script);
        self.processes.script = match self
            .processes
            .detached
            .take()
            .map_or(script, |it| Script::Kept(Err(it)))
        {
            Script::Kept(Ok(images)) => Script::Lost(images),
            Script::Kept(Err(reason)) => self.recorder.halt(format!(
                "the script that started it cannot be brought back, so its remaining lines would never run: \
                 {reason}. End the script with `exec`"
            )),
            other => other,
        };
        // The next capture must look for them.
        self.processes.detached = has_companions.then(String::new);
        if let Script::Lost(images) = &mut self.processes.script
            && std::mem::take(&mut images.is_outdated)
        {
            match self.files.comes_from_archive() {
                true => regrow_sys::doubt::note(
                    "was resumed with an earlier state of its script, which had since acted on a signal or beside the \
                     program, and may lose or repeat that",
                ),
                false => self.recorder.halt(OUTDATED.into()),
            }
        }
        // Every resume would halt again.
        if let Some(name) = self.files().file_locked_by_script().filter(|_| self.files.comes_from_archive()) {
            regrow_files::doubt_lock(&name);
        } else if let Some(name) = self.files().file_locked_by_script() {
            self.recorder.halt(format!(
                "it failed while its script alone had a lock on {name}, which any process may have taken since. Let \
                 the program inherit that lock"
            ));
        }
        // The new leg has a directory of its own, and other scripts may still have these ids.
        if let Script::Lost(images) = &mut self.processes.script
            && self.files.comes_from_archive()
        {
            images.named.iter_mut().for_each(Named::take_up_copy);
            let ids = images.ids.clone();
            self.keep_ids(&ids);
        }
        if HAS_FINALIZED.load(Relaxed) {
            note_finalized();
        }
        IS_LOST.store(matches!(self.processes.script, Script::Lost(_)), Relaxed);
        if is_lost() {
            board().note_script_lost();
        }
    }

    /// The rank is about to exit. That its script goes on is a change like any other.
    pub(crate) fn leave_to_script(&mut self, code: i32) {
        if matches!(self.processes.script, Script::None) {
            return;
        }
        let in_doubt = self.files().intend(Question::about(libc::SYS_exit_group, 0), |_| ()).in_doubt;
        self.files().await_lease_for_others();
        if let Some(name) = self.files().file_locked_by_script().filter(|_| in_doubt) {
            self.recorder.halt(format!(
                "it failed while the lines after the program were running, and they have lost their lock on \
                 {name}. Run those after `regrow run`"
            ));
        } else if in_doubt
            && let Script::Lost(images) = &self.processes.script
            && self.revive_ids(&images.ids.clone())
        {
            self.recorder.halt(
                "it failed while the lines after the program were running, and another process has been told that \
                 they have ended. Wait for a file instead"
                    .into(),
            );
        }
        self.processes.script.doubt_missed_alarm();
        board().note_rank_left();
        if matches!(self.processes.script, Script::Lost(_))
            && let Script::Lost(images) = std::mem::take(&mut self.processes.script)
        {
            let _lifted = lift_limits();
            let mut opened = Vec::from_iter(images.named.iter().map(|it| self.open_named(it)));
            self.files().return_locks_to_script(Some(&mut opened));
            board().set_child_status(libc::W_EXITCODE(code & 0xff, 0));
            let Err(errno) = finish(&images, opened, self.processes.companions.spares());
            self.recorder.halt(format!("the script that started it cannot be brought back: {errno}"));
        }
        self.return_to_script();
    }

    /// Live. The script has not been lost, and is about to go on.
    fn return_to_script(&mut self) {
        if let Script::Kept(Ok(images)) = &self.processes.script {
            self.forget_ids(&images.ids.clone());
        }
        self.files().return_locks_to_script(None);
    }

    /// Live. The rank is about to become another program, which cannot restore a script when it ends.
    pub(crate) fn leave_script_behind(&mut self) {
        if matches!(self.processes.script, Script::Lost(_)) {
            self.recorder.halt(
                "the script that started it cannot be brought back, because the program calls `exec`. Run that \
                 with `system` instead"
                    .into(),
            );
        }
        self.return_to_script();
    }
}

/// `opened` has a file for each of the named ones that has been found. The `spares` take precedence.
fn finish(
    images: &Images,
    opened: Vec<Option<OwnedFd>>,
    spares: &[(RawFd, Vec<(usize, RawFd)>)],
) -> rustix::io::Result<std::convert::Infallible> {
    // A filter must see the end of its input.
    for fd in regrow_files::open_descriptors()? {
        if fd > 2 && pipe_at((real_pid() as u32, fd)).is_some() {
            rustix::io::fcntl_setfd(borrow(fd), FdFlags::CLOEXEC)?;
        }
    }
    let mut words = vec![b"__finish".to_vec()];
    for image in &images.processes {
        words.push(image::as_file(image)?.into_raw_fd().to_string().into_bytes());
    }
    for (spare, holders) in spares {
        rustix::io::fcntl_setfd(borrow(*spare), FdFlags::empty())?;
        words.push(argument(*spare, holders));
    }
    words.extend(images.ids.iter().cloned());
    let holders = images.named.iter().map(|it| &it.holders);
    for (file, holders) in opened.into_iter().zip(holders).chain([(None, &images.lost)]) {
        let file = file.map_or_else(nameless::make_stand_in, Ok)?;
        // `__finish` puts other files at the standard numbers, which the program may have left free.
        let file = rustix::io::fcntl_dupfd_cloexec(file, 3)?;
        rustix::io::fcntl_setfd(&file, FdFlags::empty())?;
        words.push(argument(file.into_raw_fd(), holders));
    }
    for fd in fd::OUTPUTS.into_iter().chain([fd::BOARD, fd::CODE]) {
        rustix::io::fcntl_setfd(borrow(fd), FdFlags::empty())?;
    }
    Err(Command::new(words).exec())
}
