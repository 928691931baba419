//! Opening a file. Replay gets a placeholder with the same number, since by then the file may be gone.

use super::ask::Asked;
use super::change::{Edit, Intent};
use super::claims::{Action, Claim};
use super::descriptors::{is_reserved, replace_descriptor};
use super::location::{Location, open_path, reopen};
use super::names::{Effect, Name};
use super::nfs::{only_outage, open_despite_creation, with_flags_for_nfs};
use super::read::LARGE;
use super::table::{File, Found, Inode, Kind, State, examine, inode_of};
use crate::pipes;
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::paths::{MOST_LINKS, file_name, join, parent, show};
use regrow_sys::process::{real_pid, sleep, thread_id};
use regrow_sys::procfs::path_of;
use regrow_sys::{Place, Returned, Syscall, at, borrow, failure, opens_for_change};
use rustix::fs::{AtFlags, CWD, MemfdFlags, Mode, OFlags};
use rustix::io::{Errno, FdFlags};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, RawFd};

/// The same call as `openat`, unless it restricts how the path is resolved.
pub fn without_openat2(call: Syscall) -> Option<Syscall> {
    let [flags, mode, resolve] =
        call.input::<[usize; 3]>(2).filter(|_| call.args[3] == size_of::<open_how>())?;
    (resolve == 0).then_some(Syscall { number: SYS_openat, ..call.with(2, flags).with(3, mode) })
}

/// The program's, in order.
pub fn open_descriptors() -> rustix::io::Result<Vec<RawFd>> {
    let directory = rustix::fs::open(c"/proc/self/fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let (own, mut fds) = (directory.as_raw_fd(), Vec::new());
    for entry in rustix::fs::Dir::new(directory)? {
        let fd = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok());
        fds.extend(fd.filter(|&fd| fd != own && !is_reserved(fd)));
    }
    fds.sort_unstable();
    Ok(fds)
}

/// Of two descriptors with the same flags: only a duplicate sees those of the other change.
fn share_description(one: BorrowedFd, other: BorrowedFd) -> bool {
    let Ok(flags) = rustix::fs::fcntl_getfl(one) else { return false };
    let _ = rustix::fs::fcntl_setfl(one, flags ^ OFlags::NONBLOCK);
    let seen = rustix::fs::fcntl_getfl(other);
    let _ = rustix::fs::fcntl_setfl(one, flags);
    seen.is_ok_and(|seen| seen != flags)
}

/// The file at `fd`, if it is a pipe that the process was started with. Any path may lead there, by way of `/dev/stdout`.
fn inherited_pipe(fd: RawFd) -> Option<Found> {
    let name = Some(path_of(fd)).filter(|name| name.starts_with(b"pipe:"))?;
    let is_same = |&other: &RawFd| other != fd && path_of(other) == name;
    let other = regrow_shm::fd::OUTPUTS.into_iter().chain(open_descriptors().ok()?).find(is_same)?;
    (!pipes::is_ranks_own(other) || pipes::is_input(other)).then_some(Found {
        kind: Kind::Pipe(other),
        at: Location::default(),
        flags: rustix::fs::fcntl_getfl(borrow(fd)).ok()?.bits() as i32,
        mode: 0,
        offset: 0,
        shown: (0, 0),
        device: None,
        sighting: None,
        digest: None,
        is_linkable: false,
        version: Default::default(),
        input: None,
    })
}

/// Whether the path leads, as `/dev/stdout` does, to a descriptor that is copied to the files of `tee`. Another of the same pipe may not be.
pub(super) fn leads_to_tee(call: Syscall, place: Place) -> bool {
    let mut path = call.path(place.argument).to_vec();
    for _ in 0..MOST_LINKS {
        let Ok(target) = rustix::fs::readlinkat(at(place.directory), &path[..], Vec::new()) else { break };
        let target = target.into_bytes();
        if target.starts_with(b"pipe:") {
            let name = file_name(&path);
            return show(name).parse().is_ok_and(pipes::is_copied_to_logs);
        }
        path = if target.starts_with(b"/") || !path.contains(&b'/') {
            target
        } else {
            join(parent(&path), &target)
        };
    }
    false
}

/// What an open is about to change.
#[derive(Serialize, Deserialize)]
enum Target {
    Nothing,
    /// With its own path and a zero, if the call's is a symbolic link to it.
    New(Name, Option<Vec<u8>>),
    Emptied(Edit),
}

impl Target {
    fn is_on_server(&self) -> bool {
        match self {
            Target::Nothing => false,
            Target::New(name, _) => name.directory.host.is_none(),
            Target::Emptied(edit) => edit.file.host.is_none(),
        }
    }

    fn claims(&self) -> Vec<Claim> {
        match self {
            Target::Nothing => Vec::new(),
            Target::New(name, _) => vec![name.claim(Action::MakeName)],
            Target::Emptied(edit) => vec![edit.claim.clone()],
        }
    }
}

/// The call's result, and what it opened unless that is a pipe or a device.
type Opened = (Returned, Option<Found>);

impl Session<'_> {
    pub(super) fn open(&mut self, call: Syscall, flags: i32, asked: Asked) -> Returned {
        let call = call.with_directories();
        let place = call.place().expect("it opens a path");
        // Known only if this incarnation has opened it.
        let mut inode = None;
        let (result, found) = loop {
            if flags & (O_CREAT | O_TRUNC) == 0 || flags & O_PATH != 0 {
                break self.remember(asked.question, |session| {
                    session.require_all(asked);
                    session.refuse_if_missed(call);
                    session.list_in_inventory(call);
                    let call = with_flags_for_nfs(call);
                    let result = session.look_for_program(|| call.path(1), || open_despite_creation(call));
                    session.opened(result, &mut inode)
                });
            } else if let Some(opened) = self.open_changing(call, place, asked, &mut inode) {
                break opened;
            }
        };
        if result < 0 {
            return result;
        }
        let fd = result as RawFd;
        if inode.is_none() {
            self.open_placeholder(fd, flags);
        }
        let Some(mut found) = found else {
            let name = show(call.path(place.argument));
            if inode.is_none() {
                self.recorder.halt(format!("it used the pipe or device {name}, which cannot be replayed"));
            }
            self.warn_once("pipe", || {
                format!("opens the pipe or device {name}. The job will halt if that has to be replayed")
            });
            return result;
        };
        let was_direct = found.flags & O_DIRECT != 0;
        found.flags &= flags | !(O_DSYNC | O_DIRECT);
        if was_direct && found.kind == Kind::Input && inode.is_some() {
            let _ = rustix::fs::fcntl_setfl(borrow(fd), OFlags::from_bits_retain(found.flags as u32));
        }
        if let Kind::Pipe(other) = found.kind {
            if inode.is_none() {
                let pipe = reopen(other, OFlags::from_bits_retain(found.flags as u32));
                replace_descriptor(pipe.unwrap_or_else(|_| self.stray()).as_raw_fd(), fd);
            }
            if pipes::has_copied() && self.remember(asked.question, |_| leads_to_tee(call, place)) {
                pipes::copy_to_logs(fd);
            }
            return result;
        }
        let shown = found.shown;
        let scratch =
            self.files.table.select(|file| file.state == State::Scratch && file.found.shown == shown);
        let is_new_scratch = flags & O_TMPFILE == O_TMPFILE;
        if opens_for_change(flags) && !is_new_scratch && scratch.is_empty() {
            // That is how `mkstemp` and Python's `tempfile` make theirs.
            self.note_written(&found, flags & O_EXCL != 0 && call.int(place.argument + 2) == 0o600);
        }
        self.files.carried.note_open(&found);
        self.list(fd, found, inode);
        self.note_read_under_locks(fd);
        if is_new_scratch {
            self.begin_scratch(fd, flags & O_EXCL == 0);
        } else if let [other, ..] = scratch[..] {
            if inode.is_none() {
                let flags = OFlags::from_bits_retain((flags & !(O_CREAT | O_NOFOLLOW | O_DIRECT)) as u32);
                replace_descriptor(reopen(other, flags).unwrap_or_else(|_| self.stray()).as_raw_fd(), fd);
            }
            let table = &mut self.files.table;
            (table[fd].state, table[fd].found.is_linkable) = (State::Scratch, table[other].found.is_linkable);
        } else if flags & (O_CREAT | O_TRUNC) != 0 {
            self.put_off_sync(fd);
            self.stamp_copies(vec![self.files.table[fd].found.at.clone()]);
        }
        result
    }

    /// `memfd_create`. Such a file is a scratch file from the start, so replay really makes it.
    pub fn create_in_memory(&mut self, call: Syscall) -> Returned {
        if !regrow_threads::is_recorded_thread() {
            self.warn_of_thread(&format!("/memfd:{}", show(call.path(0))));
        }
        let (made, mut inode) = (call.execute(), None);
        let (result, found) = self
            .remember(Question::about(call.number, call.args[1]), |session| session.opened(made, &mut inode));
        if made != result {
            self.diverge(&format!("`memfd_create` gave {made}, and {result} the first time"));
        }
        if let Some(found) = found {
            self.list(result as RawFd, found, inode);
            self.files.table[result as RawFd].state = State::Scratch;
        }
        result
    }

    /// Others must be able to tell who created a file, so the call is made either as one that must create it or as one
    /// that cannot. `None` if another process has been quicker, and it must be tried again.
    fn open_changing(
        &mut self,
        call: Syscall,
        place: Place,
        asked: Asked,
        inode: &mut Option<Inode>,
    ) -> Option<Opened> {
        let flags = call.int(2);
        let look = |session: &mut Self| {
            session.refuse_if_missed(call);
            session.target_of(call, place)
        };
        let Intent { before: (since, target), in_doubt } = self.announce(asked, look, Target::claims);
        let (claims, is_new) = (target.claims(), matches!(target, Target::New(..)));
        if let Target::New(name @ Name { file: None, .. }, _) = &target {
            self.files.carried.forget(&name.path());
        }
        let made_with = if is_new { flags | O_EXCL } else { flags };
        let is_directory = || {
            examine(at(place.directory), call.path(1))
                .is_ok_and(|it| mode_t::from(it.stx_mode) & S_IFMT == S_IFDIR)
        };
        let mut open = |session: &mut Self, in_doubt: bool| {
            // A directory is refused to a call that could create a file.
            let call = call
                .with(2, (if is_new || is_directory() { made_with } else { made_with & !O_CREAT }) as usize);
            let call = with_flags_for_nfs(call);
            let result = match &target {
                Target::New(name, _)
                    if in_doubt && session.was_made(name, Effect::Make, since, flags & O_EXCL != 0) =>
                {
                    return session.adopt_created(call, flags);
                }
                Target::Emptied(edit) if in_doubt && session.was_edited(call, edit, since) => {
                    call.with(2, call.args[2] & !O_TRUNC as usize).execute()
                }
                Target::Nothing => {
                    session.list_in_inventory(call);
                    session.look_for_program(|| call.path(1), || open_despite_creation(call))
                }
                Target::New(name, path) => {
                    let call = path.as_ref().map_or(call, |path| call.with(1, path.as_ptr() as usize));
                    session.execute_claimed(call, &claims, std::slice::from_ref(name))
                }
                Target::Emptied(_) => session.execute_claimed(call, &claims, &[]),
            };
            let (result, found) = session.opened(result, inode);
            // A truncation is made without that flag.
            (result, found.map(|found| Found { flags: found.flags | flags & O_NOFOLLOW, ..found }))
        };
        let opened = match target {
            Target::Nothing => self.remember(asked.question, |session| open(session, false)),
            _ => self.once(asked, in_doubt, &claims, |session| {
                let opened: Opened =
                    session.change_despite_outage(target.is_on_server(), in_doubt, &claims, open);
                let changed = if opened.0 < 0 { Vec::new() } else { claims.clone() };
                (opened, changed)
            }),
        };
        if let (Target::New(name, _), Some(found)) = (&target, &opened.1) {
            self.note_changed(&name.path());
            self.files.note_created(found.shown);
            self.files.claims.ticks.note_created(found.at.key(), since);
        }
        if let (Target::New(..) | Target::Emptied(_), Some(found)) = (&target, &opened.1) {
            self.carry_from_start(found, is_new);
        }
        let overtaken = failure(if is_new { EEXIST } else { ENOENT });
        (opened.0 != overtaken || flags & (O_CREAT | O_EXCL) != O_CREAT).then_some(opened)
    }

    fn target_of(&mut self, call: Syscall, place: Place) -> Target {
        let (flags, directory, path) = (call.int(2), at(place.directory), call.path(1));
        let follows = flags & O_NOFOLLOW == 0 && flags & (O_CREAT | O_EXCL) != O_CREAT | O_EXCL;
        let how = if follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        let status = self
            .despite_outage(&format!("look up {}", show(path)), || rustix::fs::statat(directory, path, how));
        if flags & O_CREAT != 0 && (flags & O_EXCL != 0 || status.is_err()) {
            let mut name = self.look_up(place.directory, path);
            let (mut links, mut last) = (0, path.to_vec());
            while follows
                && name.file.is_some()
                && !last.ends_with(b"/")
                && links < MOST_LINKS
                && let Ok(next) = rustix::fs::readlink(name.path(), Vec::new())
            {
                let next = next.into_bytes();
                last = if next.starts_with(b"/") { next } else { join(parent(&name.path()), &next) };
                (name, links) = (self.look_up(AT_FDCWD, &last), links + 1);
            }
            // What the kernel refuses to follow is not followed for it.
            if links == MOST_LINKS || links > 0 && matches!(status, Err(Errno::LOOP | Errno::ACCESS)) {
                return Target::Nothing;
            }
            return Target::New(name, (links > 0).then(|| [&last[..], b"\0"].concat()));
        }
        let is_emptied =
            flags & O_TRUNC != 0 && status.is_ok_and(|status| status.st_mode & S_IFMT == S_IFREG);
        is_emptied.then(|| self.look_at(call)).flatten().map_or(Target::Nothing, Target::Emptied)
    }

    /// An earlier incarnation created the file. Its mode may forbid what its creator could do, so it is attached as after replay.
    fn adopt_created(&mut self, call: Syscall, flags: i32) -> Opened {
        let Ok(file) =
            rustix::fs::openat(at(call.int(0)), call.path(1), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        else {
            self.recorder
                .halt(format!("it failed while creating {}, which has gone since", show(call.path(1))))
        };
        let flags =
            flags & !(O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC) | OFlags::LARGEFILE.bits() as i32;
        (file.as_raw_fd().into(), self.describe(file.as_fd()).map(|(found, _)| Found { flags, ..found }))
    }

    fn opened(&mut self, result: Returned, inode: &mut Option<Inode>) -> Opened {
        let described = (result >= 0).then(|| self.describe(borrow(result as RawFd))).flatten();
        *inode = (result >= 0).then(|| described.as_ref().map_or((0, 0), |&(_, inode)| inode));
        (
            result,
            described.map(|(found, _)| found).or_else(|| inode.and_then(|_| inherited_pipe(result as RawFd))),
        )
    }

    /// Our own buffers are not aligned, so only NFS is given `O_DIRECT`. The program sees its own flags, in the table.
    pub(super) fn set_flags(&mut self, file: BorrowedFd, flags: i32) {
        let _ = rustix::fs::fcntl_setfl(file, OFlags::from_bits_retain((flags & !O_DIRECT) as u32));
        self.persist("bypass a file's cache", |_| only_outage(regrow_nfs::bypass_cache(file).map(drop)));
    }

    /// `inode` is `None` in replay.
    fn list(&mut self, fd: RawFd, mut found: Found, inode: Option<Inode>) {
        if found.flags & O_DIRECT != 0 && inode.is_some() && fd != AT_FDCWD {
            self.set_flags(borrow(fd), found.flags);
        }
        let files = &mut self.files;
        files.is_detached |= inode.is_none();
        files.table.devices.learn(found.device.take());
        files.table.numbers.learn(found.sighting.take());
        let state = if inode.is_some() { State::Attached } else { State::Detached };
        let same = files.table.select(|file| found.kind == Kind::Removed && file.found.shown == found.shown);
        let attributes = same.first().and_then(|&other| files.table[other].attributes.clone());
        files.table.insert(fd, File { attributes, ..File::new(found, state, inode.unwrap_or_default()) });
    }

    /// Describes what a process of the script has open at `link` in `/proc`. It makes no receipt.
    pub fn identify_for_script(&mut self, link: &str, flags: i32, offset: u64) -> Option<Found> {
        let open = |flags| rustix::fs::open(link, flags | OFlags::CLOEXEC, rustix::fs::Mode::empty()).ok();
        let (mut found, inode) = self.describe(open(OFlags::PATH)?.as_fd())?;
        let files = &mut self.files;
        if files.own_disk.spans_hosts
            && found.at.host.is_some()
            && found.kind != Kind::Directory
            && !opens_for_change(flags)
        {
            // To open and close a file that the rank has too would drop its locks.
            found.digest = match files.table.select(|file| file.inode == inode).first() {
                Some(&fd) => files.table[fd].found.digest,
                None => {
                    open(OFlags::RDONLY).and_then(|file| files.own_disk.digest(found.at.id, file.as_fd()))
                }
            };
        }
        let mut found = Found { flags, offset, ..found };
        self.note_input_of_script(&mut found, || open(OFlags::RDONLY));
        Some(found)
    }

    /// `None` for a pipe, a socket, or a device with a state of its own.
    fn describe(&mut self, file: BorrowedFd) -> Option<(Found, Inode)> {
        let path = path_of(file.as_raw_fd());
        let doing = format!("identify {}", show(&path));
        let status =
            self.despite_outage(&doing, || regrow_undo::identity::status_with_true_times(file)).ok()?;
        let flags = rustix::fs::fcntl_getfl(file).ok()?.bits() as i32;
        let system = self.persist(&doing, |_| regrow_undo::identity::system_of(file));
        let is_protected = || {
            status.stx_mode & 0o222 == 0
                || rustix::fs::access(&path[..], rustix::fs::Access::WRITE_OK).is_err()
        };
        let kind = match mode_t::from(status.stx_mode) & S_IFMT {
            S_IFDIR | S_IFREG if matches!(system, PROC_SUPER_MAGIC | SYSFS_MAGIC) => Kind::Generated,
            S_IFDIR if status.stx_nlink == 0 => Kind::Removed,
            S_IFDIR | S_IFLNK => Kind::Directory,
            S_IFREG if status.stx_size >= LARGE && !opens_for_change(flags) && is_protected() => Kind::Input,
            S_IFREG => Kind::Regular,
            // Null, zero, full and the random ones.
            S_IFCHR if status.stx_rdev_major == 1 => Kind::Generated,
            _ => return None,
        };
        let own = format!("/proc/{}/", real_pid());
        let own_thread = format!("{own}task/{}/", thread_id());
        let at = match (kind, path.strip_prefix(own.as_bytes())) {
            _ if let Some(rest) = path.strip_prefix(own_thread.as_bytes()) => {
                Location { path: [b"/proc/thread-self/", rest].concat(), ..Location::default() }
            }
            (_, Some(rest)) => Location { path: [b"/proc/self/", rest].concat(), ..Location::default() },
            (Kind::Generated, _) => Location { path, ..Location::default() },
            _ => self.persist(&doing, |_| Location::on(system, file)),
        };
        let files = &mut self.files;
        let may_be_copied = files.own_disk.spans_hosts
            && at.host.is_some()
            && matches!(kind, Kind::Regular | Kind::Input)
            && !opens_for_change(flags);
        if may_be_copied {
            files.own_disk.note_read(&at.path);
        }
        let digest = may_be_copied.then(|| files.own_disk.digest(at.id, file)).flatten();
        let shown = files.table.shown(inode_of(&status));
        let is_named = at.host.is_some() && status.stx_nlink > 0;
        let sighting =
            is_named.then(|| files.table.numbers.introduce(&at.path, inode_of(&status), shown)).flatten();
        let mut found = Found {
            kind,
            at,
            flags,
            mode: status.stx_mode,
            offset: 0,
            shown,
            device: files.table.devices.introduce(shown.0),
            sighting,
            digest,
            is_linkable: false,
            version: super::table::version_of(&status),
            input: None,
        };
        self.bypass_cache(file, &found);
        self.note_input(file, &mut found);
        Some((found, inode_of(&status)))
    }

    fn open_placeholder(&mut self, fd: RawFd, flags: i32) {
        // Another thread may have the number for a moment, for a file that is not recorded.
        for _ in 0..1000 {
            let placed = rustix::fs::memfd_create("placeholder", MemfdFlags::CLOEXEC).and_then(|empty| {
                if empty.as_raw_fd() == fd { Ok(empty) } else { rustix::io::fcntl_dupfd_cloexec(empty, fd) }
            });
            if let Some(placed) = placed.ok().filter(|placed| placed.as_raw_fd() == fd) {
                if flags & O_CLOEXEC == 0 {
                    let _ = rustix::io::fcntl_setfd(&placed, FdFlags::empty());
                }
                let _ = placed.into_raw_fd();
                return;
            }
            sleep(std::time::Duration::from_millis(5));
        }
        self.diverge(&format!("descriptor {fd} is in use, and was not the first time"));
    }

    /// `chdir` and `fchdir`. Without a call, it notes where the process was started.
    pub(super) fn change_directory(&mut self, call: Option<Syscall>, asked: Asked) -> Returned {
        let mut inode = None;
        let (result, found): Opened = self.remember(asked.question, |session| {
            session.require_all(asked);
            call.inspect(|&call| session.refuse_if_missed(call));
            let result = call.map_or(0, Syscall::execute);
            let here = open_path(CWD, b".").ok().filter(|_| result == 0);
            let described = here.and_then(|here| session.describe(here.as_fd()));
            inode = described.as_ref().map(|&(_, inode)| inode);
            (result, described.map(|(found, _)| found))
        });
        if let Some(found) = found {
            self.list(AT_FDCWD, found, inode);
            if inode.is_none() {
                self.follow_working_directory();
            }
        }
        result
    }

    pub fn inherited_descriptors(&mut self) -> Vec<RawFd> {
        self.persist("list its descriptors", |_| open_descriptors())
    }

    /// Lists what the process has as recording begins: its working directory, its stdin, and whatever it or a script has opened.
    pub fn adopt_inherited_files(&mut self) {
        let mut inodes = Vec::new();
        let question = Question::about(SYS_execve, 0);
        let (inherited, locks) = self.remember(question, |session| {
            let mut inherited: Vec<(RawFd, Result<Found, RawFd>)> = Vec::new();
            let descriptors = session.inherited_descriptors();
            // These come first, because describing a file may close a descriptor of it.
            let of = |&fd: &RawFd| super::locks_shown_by("self", fd).into_iter().map(move |lock| (fd, lock));
            let mut locks = Vec::from_iter(descriptors.iter().flat_map(of));
            for fd in descriptors {
                let Some((mut found, inode)) = session.describe(borrow(fd)) else { continue };
                let tells_nothing = found.flags & O_ACCMODE == O_WRONLY
                    || matches!(&found.at.path[..], b"/dev/null" | b"/dev/zero" | b"/dev/full");
                if found.kind == Kind::Generated && tells_nothing || !found.at.path.starts_with(b"/") {
                    continue;
                }
                found.offset = rustix::fs::tell(borrow(fd)).unwrap_or(0);
                // As after `> log 2>&1`.
                let original = inherited.iter().find(|(other, earlier)| {
                    earlier.as_ref().is_ok_and(|it| (it.shown, it.flags) == (found.shown, found.flags))
                        && share_description(borrow(*other), borrow(fd))
                });
                inherited.push((fd, original.map_or(Ok(found), |&(original, _)| Err(original))));
                inodes.push(inode);
            }
            locks.retain(|(fd, _)| inherited.iter().any(|it| it.0 == *fd));
            (inherited, locks)
        });
        for (index, (fd, found)) in inherited.into_iter().enumerate() {
            match found {
                Err(original) => self.files.table.duplicate(original, fd),
                Ok(found) => self.list(fd, found, inodes.get(index).copied()),
            }
        }
        self.change_directory(None, Asked::plain(question));
        self.adopt_locks(question, locks);
    }
}
