//! A capture leaves files out, and replay works on placeholders. When it ends, real files take their places.

use super::ask::Asked;
use super::descriptors::replace_descriptor;
use super::inventory::SHARE;
use super::location::{THOROUGH, open_path, reopen};
use super::mapping::Mapping;
use super::table::{Found, Kind, State, examine, inode_of, version};
use super::{Files, claims, own_disk};
use crate::outage::{is_outage, waited_in_vain};
use crate::session::Session;
use libc::AT_FDCWD;
use regrow_code::{Client, Name};
use regrow_shm::clock;
use regrow_sys::borrow;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::show;
use regrow_sys::procfs::{path_of, proc_path};
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, Mode, OFlags, RawDir, SeekFrom};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// How long to search for all the files that have moved, before it is known whether the program will use them again.
pub(super) const BRIEF: Duration = Duration::from_secs(1);
const MOST_LIFTS: u32 = 100;

impl Files {
    /// What the latest capture found open, and a restored rank would not find. It continues a sentence that starts
    /// with the rank's name.
    pub fn flaw(&self) -> Option<String> {
        let lost =
            self.table.select(|file| file.state == State::Attached && file.is_lost && file.remains.is_none());
        let name = self.table[*lost.first()?].name();
        Some(format!("has {name} open, which has been deleted or replaced, and could not be opened again"))
    }
}

impl Session<'_> {
    /// Timing decides when a checkpoint is taken, so this must make no receipt and settle nothing.
    pub fn prepare_files_for_capture(&mut self) {
        self.require_no_late_call(false);
        self.require_unchanged_copies();
        self.end_doubt_if_ahead();
        self.store_and_publish_writes();
        self.files.stdin_offset = self.measure_stdin();
        if !self.files.is_detached {
            self.look_for_descendants();
            self.take_stock();
            self.read_carried_files();
            self.begin_epoch();
        }
        self.sync_for_checkpoint();
        self.renew_run();
        self.files.run.unmap();
        self.release_kept_reads();
        if !self.recorder.is_replaying_receipts() && !self.files.run.is_in_doubt {
            self.files.windows = Default::default();
        }
        self.note_scratch_attributes();
        self.note_versions_of_mappings();
        self.review_semaphores();
        let locked = self.locked_files();
        self.note_inputs();
        for fd in self.files.table.select(|file| file.state == State::Attached) {
            self.prepare_locks_for_capture(fd);
            let file = &mut self.files.table[fd];
            if matches!(file.found.kind, Kind::Regular | Kind::Input) && !self.files.run.is_in_doubt {
                let offset = rustix::fs::tell(borrow(fd)).ok();
                file.captured_offset = offset.filter(|&offset| !file.is_known_at(offset));
            }
            if file.found.kind != Kind::Generated {
                let (last, at) = (file.note_path(path_of(fd)), &mut file.found.at);
                // Every rank has a working directory, and one that uses no files must not wait for its server.
                if fd == AT_FDCWD && at.path == last && file.captured_version.is_some() {
                    continue;
                }
                // The name by which it was opened may have gone, while it has another.
                let is_deleted = rustix::fs::stat(proc_path(fd)).is_ok_and(|status| status.st_nlink == 0);
                let found = at.find(Duration::ZERO).or_else(|| {
                    at.path = last;
                    (!is_deleted).then(|| at.follow(if file.is_lost { Duration::ZERO } else { BRIEF }))?
                });
                let status = found.and_then(|found| rustix::fs::fstat(found).ok());
                file.captured_version =
                    status.map(|it| (it.st_size as u64, it.st_mtime, it.st_mtime_nsec as u32));
                // A directory that the rank has removed itself gets a stand-in.
                file.is_lost = file.attributes.is_none()
                    && status.is_none_or(|status| crate::is_deleted(&status, &at.path));
                if !file.is_copy {
                    let (was_lost, found) = (file.is_lost, file.found.clone());
                    let is_final = was_lost && super::deleted::is_final(fd, &found);
                    let remains =
                        (was_lost && !locked.contains(&fd)).then(|| self.keep_deleted(fd)).flatten();
                    let is_lost =
                        was_lost && (remains.is_some() || self.find_copy_of_input(&found).is_none());
                    let file = &mut self.files.table[fd];
                    (file.is_lost, file.remains, file.is_final) = (is_lost, remains, is_final);
                    self.prefer_copy_to_hidden_name(fd);
                }
            }
        }
    }

    /// Whether the file that a script has open can still be found. It makes no receipt.
    pub fn can_find_for_script(found: &mut Found) -> bool {
        found.kind != Kind::Regular
            || !regrow_sys::opens_for_change(found.flags)
            || found.at.is_on_another_host()
            || found.at.follow(BRIEF).is_some()
    }

    /// This process has just been restored.
    pub fn detach_files(&mut self) {
        own_disk::forget_host();
        let files = &mut self.files;
        files.claims.forget_machine();
        files.table.devices.find_again();
        files.semaphores.identify_again();
        files.turns.note_restore();
        files.is_detached = true;
        files.run.note_restore();
        files.carried.note_restore();
        for file in files.table.files().filter(|file| file.state != State::Scratch) {
            file.state = State::Detached;
            file.follow(file.captured_offset.unwrap_or(file.found.offset));
        }
        self.restore_scratch_attributes();
        self.lose_locks();
        self.detach_mappings();
        self.follow_working_directory();
    }

    /// In replay: goes there if it can, for the sake of what is not recorded.
    pub(super) fn follow_working_directory(&self) {
        if self.files.has_working_directory() {
            let path = &self.files.table[AT_FDCWD].found.at.path[..];
            let _ =
                rustix::process::chdir(crate::undoing::redirects::new_place(path).as_deref().unwrap_or(path));
        }
    }

    /// Call before anything is done live.
    #[inline]
    pub fn attach(&mut self) {
        if std::mem::take(&mut self.files.is_detached) {
            self.attach_all();
        }
    }

    #[cold]
    fn attach_all(&mut self) {
        let _lifted = lift_limits();
        self.require_children();
        self.require_sockets();
        self.await_servers(self.files.table.select(|file| file.state == State::Detached));
        self.files.table.devices.find_again();
        self.require_unchanged_system();
        self.arrive();
        self.put_back_carried_files();
        self.attach_mappings();
        self.check_early_mappings();
        for fd in self.files.table.select(|file| file.state == State::Scratch) {
            self.files.table[fd].inode = examine(borrow(fd), b"").as_ref().map_or((0, 0), inode_of);
        }
        let deadline = clock() + BRIEF;
        for fd in self.files.table.select(|file| file.state == State::Detached) {
            let _ = self.reattach(fd, deadline.saturating_sub(clock()));
        }
        if self.files.run.is_in_doubt {
            // A resume opens some files early, and calls in doubt have not moved their offsets.
            let table = &self.files.table;
            for fd in table.select(|it| {
                it.state == State::Attached && matches!(it.found.kind, Kind::Regular | Kind::Input)
            }) {
                let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(table[fd].found.offset));
            }
        }
        self.finish_writes();
        // Closing any descriptor of a file drops its locks, so these come after all the opening.
        self.retake_locks();
        self.require_no_handler_news();
    }

    /// A capture may come before a successor's first live call. It looks for the files of mappings and of the script,
    /// and would wait for each in silence, again and again.
    pub fn await_servers_for_capture(&mut self) {
        if self.files.is_detached {
            self.await_servers(Vec::new());
        }
    }

    fn await_servers(&mut self, open: Vec<RawFd>) {
        let Files { table, mappings, .. } = &self.files;
        let all = open
            .into_iter()
            .map(|fd| &table[fd].found)
            .chain(mappings.values().filter_map(Mapping::detached))
            .chain(self.helpers.lost_files().into_iter().flatten());
        for path in BTreeSet::from_iter(all.map(|found| found.at.path.clone())) {
            self.await_server(&path);
        }
    }

    /// Not live. A file that is out of reach would be taken for one that has been deleted. This process has written
    /// nothing yet, so it is free to try another machine.
    pub(super) fn await_server(&mut self, path: &[u8]) {
        let doing = format!("open {} again", show(path));
        let look = || open_path(CWD, path).err().filter(|&errno| is_outage(errno)).map_or(Ok(()), Err);
        if let Err(errno) = self.patiently(&doing, |_| look()) {
            self.recorder.leave_machine(waited_in_vain(&doing, errno))
        }
    }

    /// Returns a number for [`Session::last_known`].
    pub fn watch_description(&mut self, fd: RawFd) -> u64 {
        let table = &mut self.files.table;
        table.watched.insert(table.description(fd), None);
        table.description(fd)
    }

    /// Live. The path and offset of a watched description, now or when it was closed.
    pub fn last_known(&mut self, description: u64) -> (Vec<u8>, u64) {
        self.attach();
        let table = &self.files.table;
        let Some(fd) = table.descriptors().find(|&fd| table.description(fd) == description) else {
            return table.watched[&description].clone().expect("it has been closed");
        };
        self.require(fd);
        (path_of(fd), rustix::fs::tell(borrow(fd)).unwrap_or(self.files.table[fd].found.offset))
    }

    pub(super) fn require_all(&mut self, asked: Asked) {
        asked.fds.into_iter().flatten().for_each(|fd| self.require(fd));
    }

    /// Halts if the program is about to use a file that cannot be found again.
    pub(super) fn require(&mut self, fd: RawFd) {
        let table = &self.files.table;
        if table.contains(fd)
            && table[fd].state == State::Detached
            && let Err(reason) = self.reattach(fd, THOROUGH)
        {
            let name = self.files.table[fd].name();
            let had = if fd == AT_FDCWD { "as its working directory" } else { "open" };
            self.recorder.halt(format!("it had {name} {had}, and that cannot be opened again: {reason}"));
        }
    }

    /// The error is a reason, for the user.
    pub(super) fn reattach(&mut self, fd: RawFd, patience: Duration) -> Result<(), String> {
        let _lifted = lift_limits();
        self.files.table[fd].inode = (0, 0);
        self.take_up_final_copy(fd);
        let file = &self.files.table[fd];
        let opened = match file.attributes.clone().filter(|_| file.found.kind == Kind::Removed) {
            Some(attributes) => self.make_stand_in(fd, &attributes).map_err(|errno| errno.to_string())?,
            None => match file.remains.as_ref().filter(|_| file.is_copy) {
                Some(remains) => remains.copy(&file.found).map_err(|errno| errno.to_string())?,
                None => self.open_again(&file.found.clone(), patience)?,
            },
        };
        let table = &mut self.files.table;
        if fd == AT_FDCWD {
            rustix::process::fchdir(&opened).map_err(|errno| errno.to_string())?;
        }
        table.duplicates(fd).into_iter().for_each(|fd| replace_descriptor(opened.as_raw_fd(), fd));
        let file = &mut table[fd];
        if file.found.kind == Kind::Directory && file.found.offset != 0 {
            // Unless a listing has begun, ext4 does not notice a later return to its start.
            let _ = RawDir::new(&opened, &mut [MaybeUninit::uninit(); 512]).next();
        }
        let _ = rustix::fs::seek(&opened, SeekFrom::Start(file.found.offset));
        if file.is_copy {
            file.found.version = version(opened.as_fd()).unwrap_or(file.found.version);
        }
        if file.found.kind != Kind::Generated {
            file.note_path(path_of(opened.as_raw_fd()));
            let at = &mut file.found.at;
            at.id = FileId::of(opened.as_fd()).unwrap_or(at.id);
            at.host = at.host.map(|_| own_disk::this_host());
        }
        file.inode = examine(opened.as_fd(), b"").as_ref().map_or((0, 0), inode_of);
        (file.state, file.locks.is_lapsed) = (State::Attached, true);
        Ok(())
    }

    /// Live. The error is a reason, for the user.
    pub fn open_for_script(&mut self, mut found: Found) -> Result<OwnedFd, String> {
        // The name of a kept copy, such as the script's own text, says what it holds. Any copy of that name will do.
        if let Some((name, client)) = Name::in_path(&found.at.path).zip(Client::inherited()) {
            (found.kind, found.at.path) = (Kind::Generated, client.locate(&name)?);
        }
        let file = self.open_again(&found, THOROUGH)?;
        if found.offset != 0 {
            rustix::fs::seek(&file, SeekFrom::Start(found.offset)).map_err(|errno| errno.to_string())?;
        }
        Ok(file)
    }

    /// Opens the file that was `found`, and no other.
    pub(super) fn open_again(&mut self, found: &Found, patience: Duration) -> Result<OwnedFd, String> {
        let mut flags = OFlags::from_bits_retain(found.flags as u32) - (OFlags::DIRECT | OFlags::NOFOLLOW);
        flags.set(OFlags::TMPFILE, false);
        let carried = found.at.is_on_another_host().then(|| self.files.carried.open(&found.at)).flatten();
        let is_copy = found.at.is_on_another_host() && carried.is_none();
        let file = match found.kind {
            _ if let Some(file) = carried => file,
            Kind::Generated => {
                return rustix::fs::open(&found.at.path[..], flags | OFlags::CLOEXEC, Mode::empty())
                    .map_err(|errno| errno.to_string());
            }
            _ if found.at.is_given_up() => {
                return Err("the job has been copied, and that path did not lead to a copy of it".into());
            }
            _ if !is_copy => {
                self.find_or_copy(found, patience).ok_or("another process has deleted or replaced it")?
            }
            // Each machine has its own, and what the rank had written there is missed when it is needed.
            Kind::Directory => open_path(CWD, &found.at.path).map_err(|errno| format!("{errno}. {SHARE}"))?,
            _ => (found.digest.and_then(|_| open_path(CWD, &found.at.path).ok()))
                .or_else(|| self.find_staged_input(found))
                .or_else(|| self.continue_log(found))
                .ok_or(format!("it was on the lost machine's own disk. {SHARE}"))?,
        };
        self.doubt_unless_identified(&found.at);
        if flags.contains(OFlags::PATH) {
            return Ok(file);
        }
        // See `nfs::with_flags_for_nfs`.
        if flags.contains(OFlags::APPEND) && regrow_nfs::is_regular(file.as_fd()) == Ok(true) {
            flags |= OFlags::from_bits_retain(libc::O_DSYNC as u32);
        }
        let opened =
            self.open_despite_mode(file.as_fd(), found.at.key(), flags).map_err(|errno| errno.to_string())?;
        if found.flags & libc::O_DIRECT != 0 {
            self.set_flags(opened.as_fd(), found.flags);
        }
        self.drop_mapped_pages(opened.as_fd(), found);
        self.bypass_cache(opened.as_fd(), found);
        let digest = |own_disk: &mut own_disk::OwnDisk| {
            own_disk.digest(FileId::of(file.as_fd()).ok()?, opened.as_fd())
        };
        if is_copy && found.digest.is_some() && digest(&mut self.files.own_disk) != found.digest {
            return Err(format!(
                "it was on the lost machine's own disk, and the copy on this one differs. {SHARE}"
            ));
        }
        Ok(opened)
    }

    /// A program may create a file that nobody may write, and go on writing it. Its owner can lift that for a moment.
    /// The true mode is written down first, in case this incarnation fails too.
    pub(super) fn open_despite_mode(
        &mut self,
        file: BorrowedFd,
        key: claims::Key,
        flags: OFlags,
    ) -> rustix::io::Result<OwnedFd> {
        let log = &self.files.claims;
        let (note, path) = (log.path(format!("mode-{key:x}").as_bytes()), proc_path(file.as_raw_fd()));
        // Other ranks may be doing the same to this file, and put its mode back at any moment.
        for _ in 0..MOST_LIFTS {
            let noted = rustix::fs::readlink(&note[..], Vec::new())
                .ok()
                .and_then(|mode| mode.to_str().ok()?.parse().ok());
            let mode = match (reopen(file.as_raw_fd(), flags), noted) {
                (_, Some(mode)) => mode,
                (Err(Errno::ACCESS), None) => rustix::fs::fstat(file)?.st_mode & 0o7777,
                (opened, None) => return opened,
            };
            // That would not have refused its owner, so it is not the true mode.
            if mode & 0o600 == 0o600 {
                continue;
            }
            self.recorder.await_lease();
            let _ = rustix::fs::symlink(mode.to_string(), &note[..]);
            let opened = rustix::fs::chmod(&path, Mode::from_raw_mode(mode | 0o600)).and_then(|()| {
                let opened = reopen(file.as_raw_fd(), flags);
                rustix::fs::chmod(&path, Mode::from_raw_mode(mode)).and(opened)
            });
            let _ = rustix::fs::unlink(&note[..]);
            if !matches!(opened, Err(Errno::ACCESS)) {
                return opened;
            }
        }
        Err(Errno::ACCESS)
    }
}
