//! A rank that is restored from an archive is in another leg of the job, perhaps on other computers, or on the same
//! one after it has been started again.

use super::claims::Log;
use super::location::{Location, open_path};
use super::own_disk::own_host;
use super::table::{File, Found, Kind, State, examine, inode_of};
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::loan::reserve_number;
use regrow_sys::paths::{join, parent, show};
use regrow_sys::{Syscall, role};
use regrow_undo::copies::{self, Fates};
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, Mode, OFlags};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

/// Where the rank last was.
#[derive(Default)]
pub struct Leg {
    /// The name of the computer, if the whole job was on one.
    only_computer: Option<Vec<u8>>,
    /// The name of the one that the rank was on.
    computer: Vec<u8>,
    /// How much of the path of the claims is that of the job directory.
    job_len: usize,
    pub is_resumed: bool,
    /// This incarnation was restored from the last leg's archive.
    pub is_new: bool,
    /// Other ranks may hold locks from the last leg that they have not yet written down in this one.
    pub has_unknown_locks: bool,
}

fn computer() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().to_vec()
}

/// Fails as in an outage if another job's directory, or another user's, has taken the place of this job's.
pub fn require_own_directory() -> rustix::io::Result<()> {
    let Some(board) = role::find_board() else { return Ok(()) };
    check_of_directory(&board)?(parent(&board.undo()))
}

/// The same for the directory that it is given. It needs no descriptor of the process's.
pub fn check_of_directory(
    board: &Board<BorrowedFd>,
) -> rustix::io::Result<impl Fn(&[u8]) -> rustix::io::Result<()> + Send + Sync + use<>> {
    let (claims, undo, user) = (board.claims(), board.undo(), rustix::fs::fstat(board.0)?.st_uid);
    let leg = parent(&claims).strip_prefix(parent(&undo)).unwrap_or_default().to_vec();
    let (key_digest, id) = (board.key_digest(), format!("\"id\": {},", board.job_id()));
    // To a process that may outlive the job, its directory has then gone for good.
    let errno = if board.is_dismissed() { rustix::io::Errno::NOENT } else { rustix::io::Errno::NOTCONN };
    Ok(move |job: &[u8]| {
        let is_foreign = rustix::fs::stat(job).is_ok_and(|it| it.st_uid != user);
        let head = |leg: &[u8], name: &[u8]| {
            let (path, mut head) = (join(&[job, leg].concat(), name), vec![0; 256]);
            let file = rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()?;
            rustix::io::read(file, &mut head[..]).ok().map(|len| show(head[..len].trim_ascii()).into_owned())
        };
        // A running job can do without a key that has been deleted or damaged.
        let is_another = || match head(&leg, b"key") {
            Some(key) => {
                xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32 != key_digest
                    && !head(&leg, b"job.json").is_some_and(|text| text.contains(&id))
            }
            // The other job may not have got as far as this leg.
            None => {
                head(b"", b"job.json").is_some_and(|text| text.contains("\"id\": ") && !text.contains(&id))
            }
        };
        if is_foreign || is_another() { Err(errno) } else { Ok(()) }
    })
}

/// Comes before a change by a rank or a child. No file loses its name until every rank of a resumed job has opened its own.
pub fn await_resumed_ranks(board: &Board<BorrowedFd>, call: Syscall) {
    if call.removes_name() {
        await_all_ranks_once(board);
    }
}

pub(super) fn await_all_ranks_once(board: &Board<BorrowedFd>) {
    if board.awaited_ranks() > 0 && super::locks::await_all_ranks(&Log::of_rank(board)).is_ok() {
        board.set_awaited_ranks(0);
    }
}

impl Session<'_> {
    /// Call as each incarnation begins.
    pub fn join_leg(&mut self) {
        let Some(board) = Board::inherited() else { return };
        regrow_shm::fd::RESERVED.into_iter().for_each(reserve_number);
        let last = std::mem::replace(&mut self.files.claims.directory, board.claims());
        let (mut last, mut fates) = (Log::of_children(last), Fates::new());
        last.rank = self.files.claims.rank;
        self.files.leg.is_new = false;
        if last.directory != board.solo().map_or_else(|| board.claims(), |solo| solo.claims) {
            fates = self.enter_leg(&board, &mut last);
        } else {
            self.forget_deleted();
        }
        self.files.leg.computer = computer();
        if self.files.leg.has_unknown_locks {
            board.set_awaited_ranks(self.files.claims.ranks);
        }
        self.files.run.made_here = board.writes_made();
        if self.files.leg.is_new && board.incarnation() == 1 {
            self.reopen_files_of_archive();
        }
        // A rank that changes no file can do without the directory.
        let _ = self.files.claims.begin(board.incarnation());
        if self.files.leg.is_new {
            self.carry_mappings_over(&last, &fates);
        }
        if board.incarnation() > 0 {
            super::lock_holders::end_predecessors(&board);
            self.require_no_fence();
            self.note_late_calls(board.incarnation());
        }
    }

    /// The rank may go on in a long wait, during which another replaces a file that it has open. Others [wait](await_resumed_ranks)
    /// until it has those again. What cannot be had at once is left for its first live call.
    fn reopen_files_of_archive(&mut self) {
        let is_plain = |file: &File| {
            let Found { at, kind, flags, .. } = &file.found;
            let access = OFlags::from_bits_retain(*flags as u32) & OFlags::ACCMODE;
            (file.state == State::Detached && file.written.is_none() && !at.is_on_another_host())
                && matches!(kind, Kind::Regular | Kind::Input)
                && rustix::fs::open(&at.path[..], access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
                    .is_ok()
        };
        for fd in self.files.table.select(is_plain) {
            let _ = self.reattach(fd, Duration::ZERO);
        }
    }

    /// Whether this incarnation goes on straight from an archive, where no other has gone before it.
    pub(super) fn is_first_of_resumed_leg(&self) -> bool {
        self.files.leg.is_new && self.files.claims.incarnation == 1
    }

    fn enter_leg(&mut self, board: &Board<impl AsFd>, last_claims: &mut Log) -> Fates {
        let is_resumed = !last_claims.directory.is_empty();
        let (files, spans_hosts) = (&mut self.files, board.spans_hosts());
        let job = open_path(CWD, parent(&board.undo())).ok();
        let leg = Leg {
            only_computer: (!spans_hosts).then(computer),
            computer: computer(),
            job_len: parent(&board.undo()).len(),
            is_resumed,
            is_new: is_resumed,
            has_unknown_locks: is_resumed,
        };
        let last = std::mem::replace(&mut files.leg, leg);
        let is_same_computer = last.only_computer == Some(computer());

        // What was on a computer's own disk was synced for the archive. It is here if that disk is, and has been put
        // back. Otherwise a new boot id would make it look lost.
        let device = |file: &std::os::fd::OwnedFd| Some(inode_of(&examine(file.as_fd(), b"").ok()?).0);
        let job_device = job.as_ref().and_then(device);
        let host_now = |path: &[u8]| {
            let file = open_path(CWD, path).ok()?;
            (is_same_computer || job_device == device(&file)).then(|| own_host(file.as_fd()))
        };
        let is_still_here = |at: &Location| {
            last.computer == computer()
                && open_path(CWD, &at.path).and_then(|file| FileId::of(file.as_fd())) == Ok(at.id)
        };
        let renew_host = |at: &mut Location| {
            at.host = match at.host {
                Some(_) if is_still_here(at) => Some(super::this_host()),
                host => host.and_then(|host| host_now(&at.path).unwrap_or(Some(host))),
            };
        };
        let open = files.table.files().filter(|file| file.state != State::Scratch);
        open.for_each(|file| renew_host(&mut file.found.at));
        files.mappings.values_mut().for_each(|mapping| renew_host(&mut mapping.file.at));
        let of_script = self.helpers.files_mut(false).into_iter().map(|it| &mut it.at);
        for at in of_script.filter(|at| at.is_on_another_host() && is_still_here(at)) {
            at.host = Some(super::this_host());
        }
        // Those claims were moved or copied with the job directory.
        if let Some(within) = last_claims.directory.get(last.job_len..).filter(|_| is_resumed) {
            last_claims.directory = [parent(&board.undo()), within].concat();
        }
        let read_fates = |_: &mut Log| copies::fates(&board.undo(), board.first_cut());
        let fates = is_resumed.then(|| self.in_job_directory(read_fates)).flatten();
        fates.iter().for_each(|fates| self.take_copied_files(fates, renew_host));
        let files = &mut self.files;
        files.own_disk.enter_leg(spans_hosts, board.has_real_address());
        files.run.enter_leg();
        files.claims.ticks.enter_leg();
        files.kept_reads = Default::default();
        files.table.files().flat_map(|file| &mut file.listing).for_each(|it| it.is_from_archive = true);
        files.table.files().flat_map(|file| &mut file.written).for_each(|written| written.enter_leg());
        files.remade.enter_leg();
        if is_resumed {
            self.take_up_copies();
            self.carry_locks_over(fates.is_none().then_some(last_claims));
        }
        fates.unwrap_or_default()
    }
}
