//! A small memfd through which a rank, its daemon and the script that starts it tell each other things.
//!
//! A script is any number of processes, most of them short-lived. So they read and write it without
//! mapping it, a word at a time.

mod companions;
mod solo;

pub use companions::{Life, MOST_MEMBERS, Member, doubt_of_leftover, is_plain_output};
pub use solo::Solo;

use crate::{FirstIds, Home, fd};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use std::ffi::CStr;
use std::io::Write;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::path::Path;
use std::time::Duration;

/// Only the offsets are used.
#[repr(C)]
struct Layout {
    has_changed_files: u32,
    first_process: u32,
    rank_process: u32,
    child_status: u32,
    spans_hosts: u32,
    cut: u64,
    writes_made: [u64; 2],
    incarnation: u32,
    rank: u32,
    has_script: u32,
    has_checkpoint: u32,
    is_capture_durable: u32,
    wanted_fence: u32,
    saved_fence: u32,
    is_fenced: u32,
    has_passing_fence: u32,
    has_unsaved_fence: u32,
    awaited_ranks: u32,
    has_lock_gaps: u32,
    has_rank_left: u32,
    wants_lease: u32,
    captured_epoch: u32,
    abort: u64,
    lease: u64,
    has_late_input: u32,
    /// One word for each [`Want`].
    input_wants: [u32; 3],
    input: [u64; 2],
    /// The daemon's process id, and its descriptor of that pipe.
    input_holder: [u32; 2],
    input_fed: u64,
    terminator: u32,
    is_terminated: u32,
    ending_signals: u32,
    has_finalized: u32,
    is_output_unplaced: u32,
    is_script_lost: u32,
    has_unseen_writes: u32,
    is_script_signalled: u32,
    wants_core: u32,
    fault: u32,
    first_process_start: u64,
    former_ids: [u32; MOST_FORMER_IDS as usize],
    key_digest: u32,
    job_id: u64,
    rolled_back: [u64; 2],
    first_cut: u64,
    leg: u32,
    has_real_address: u32,
    lists_own_disks: u32,
    is_own_disk_in_use: u32,
    group: u32,
    ranks_here: u64,
    failed_ids: [u32; MOST_FORMER_IDS as usize],
    /// One byte for each class of device numbers.
    systems: [u8; 256],
    claims: [u8; LONGEST_PATH],
    undo: [u8; LONGEST_PATH],
    regrow: [u8; LONGEST_PATH],
    code_server: [u8; LONGEST_PATH],
    computers: [u8; LONGEST_PATH],
    trusted: [u8; LONGEST_PATH],
    unwatched: [u8; LONGEST_COMPLAINT],
    complaint: [u8; LONGEST_COMPLAINT],
    doubt: [u8; LONGEST_COMPLAINT],
    fences: [u8; FENCE_KINDS],
    pause: [u64; 2],
    is_machine_marked: u32,
    is_outage_general: u32,
    warning: [u8; LONGEST_COMPLAINT],
    cpus: [u64; 16],
    /// Each of the latest families has room here for its number and a digest of its command.
    commands: [[u64; 2]; FAMILIES as usize],
    /// Each of these two is a length, and then so many bytes.
    first_ids: [u8; LONGEST_ENCODED],
    home: [u8; LONGEST_ENCODED],
    companions: companions::Part,
    cpu_limit: u32,
    script_alarm: u64,
    awaits_other_ranks: u32,
    solo: u32,
    solo_claims: [u8; LONGEST_PATH],
}

macro_rules! at {
    ($field:ident) => {
        std::mem::offset_of!(Layout, $field) as u64
    };
}

/// The kept dynamic loader reads this field by itself.
pub const CODE_SERVER_AT: u64 = at!(code_server);
/// A rank that writes much maps this one.
pub const WRITES_MADE_AT: u64 = at!(writes_made);
pub const MOST_FORMER_IDS: u64 = 16;
pub const FENCE_KINDS: usize = 16;
/// So many of those, from the first, are ended by a checkpoint that begins after them.
pub const PASSING_FENCE_KINDS: usize = 5;
/// Those before the first table.
const GLANCED_WORDS: usize = at!(systems) as usize / 4;
const FAMILIES: u64 = 1024;
const LONGEST_ENCODED: usize = 16 << 10;
const LONGEST_PATH: usize = 4096;
const LONGEST_COMPLAINT: usize = 2048;

/// How much a stdin that has not come is needed.
#[derive(Clone, Copy)]
pub enum Want {
    /// A program that cannot be watched has it.
    Inherited,
    Polled,
    /// A read waits for it.
    Awaited,
}

pub struct Board<F>(pub F);

/// What a daemon looks for at each tick.
pub struct Glance {
    pub wants_lease: bool,
    pub has_passing_fence: bool,
    /// See [`Board::set_captured_epoch`].
    pub captured_epoch: u32,
    /// The number of the latest fence that the script has asked its daemon to save as a receipt, or zero.
    pub wanted_fence: u32,
    pub is_own_disk_in_use: bool,
    pub is_terminated: bool,
}

impl Board<BorrowedFd<'static>> {
    /// `None` in a process that no daemon started, or that has not been handed the board.
    pub fn inherited() -> Option<Self> {
        const _: () = assert!(fd::BOARD == 1004);
        Board::at(fd::BOARD, c"/proc/self/fd/1004")
    }

    /// `None` except in a child of a rank.
    pub fn lent() -> Option<Self> {
        const _: () = assert!(fd::LENT_BOARD == 1009);
        Board::at(fd::LENT_BOARD, c"/proc/self/fd/1009")
    }

    fn at(fd: RawFd, path: &CStr) -> Option<Self> {
        let mut name = [0; 32];
        let len = rustix::fs::readlinkat_raw(rustix::fs::CWD, path, &mut name[..]).ok()?;
        // SAFETY: the descriptor is open, as its name shows, and the program is not allowed to close it.
        name[..len].starts_with(b"/memfd:regrow-board").then(|| Board(unsafe { BorrowedFd::borrow_raw(fd) }))
    }
}

fn class_of(device: u64) -> usize {
    rustix::fs::major(device).wrapping_mul(131).wrapping_add(rustix::fs::minor(device)) as usize % 256
}

/// When the process that has this id now was started. It allocates nothing, since a signal handler asks.
pub fn start_of(pid: u32) -> Option<u64> {
    /// Counted from the field after the name, which is in brackets and may contain anything.
    const FIELD: usize = 20;
    let (mut path, mut stat) = ([0; 32], [0; 512]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let file =
        rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, OFlags::CLOEXEC, Mode::empty()).ok()?;
    rustix::io::read(file, &mut stat[..]).ok()?;
    let fields = stat.rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(fields.split(|&byte| byte == b' ').nth(FIELD)?).ok()?.parse().ok()
}

/// What stands for the computer that has this `boot_id`.
pub fn host_of(boot_id: &[u8]) -> u32 {
    crc32fast::hash(boot_id).max(1)
}

impl<F: AsFd> Board<F> {
    pub fn has_changed_files(&self) -> bool {
        self.word(at!(has_changed_files)) != 0
    }

    pub fn note_changed_files(&self) {
        self.set_word(at!(has_changed_files), 1);
    }

    /// Whether the rank must wait in `MPI_Init` for a checkpoint, so that its script will never run again.
    pub fn awaits_checkpoint(&self) -> bool {
        self.has_script() && !self.has_checkpoint()
    }

    /// Whether it must wait there until that is settled for all ranks.
    pub fn awaits_other_ranks(&self) -> bool {
        self.word(at!(awaits_other_ranks)) != 0
    }

    pub fn set_awaits_other_ranks(&self, awaits: bool) {
        self.set_word(at!(awaits_other_ranks), awaits.into());
    }

    pub fn has_checkpoint(&self) -> bool {
        self.word(at!(has_checkpoint)) != 0
    }

    /// It takes one system call.
    pub fn glance(&self) -> Glance {
        let mut words = [[0; 4]; GLANCED_WORDS];
        let _ = rustix::io::pread(&self.0, words.as_flattened_mut(), 0);
        let word = |at: u64| u32::from_ne_bytes(words[at as usize / 4]);
        Glance {
            wants_lease: word(at!(wants_lease)) != 0,
            has_passing_fence: word(at!(has_passing_fence)) != 0,
            captured_epoch: word(at!(captured_epoch)),
            wanted_fence: word(at!(wanted_fence)),
            is_own_disk_in_use: word(at!(is_own_disk_in_use)) != 0,
            is_terminated: word(at!(is_terminated)) != 0,
        }
    }

    pub fn want_fence(&self, number: u32) {
        self.set_word(at!(wanted_fence), number);
    }

    pub fn saved_fence(&self) -> u32 {
        self.word(at!(saved_fence))
    }

    pub fn set_saved_fence(&self, number: u32) {
        self.set_word(at!(saved_fence), number);
    }

    /// Returns once such a receipt is saved, of a fence that the next checkpoint ends. The loggers of an incarnation that has
    /// been replaced refuse it, so nothing is done behind a fence that a successor has missed.
    pub fn hand_in_passing_fence(&self) {
        self.set_word(at!(has_passing_fence), 1);
        self.await_daemon(|| {
            self.word(at!(has_passing_fence)) != 0 || self.word(at!(has_unsaved_fence)) != 0
        });
    }

    pub fn take_passing_fence(&self) -> bool {
        let is_there = self.word(at!(has_passing_fence)) != 0;
        if is_there {
            self.set_word(at!(has_unsaved_fence), 1);
            self.set_word(at!(has_passing_fence), 0);
        }
        is_there
    }

    pub fn note_passing_fence_saved(&self) {
        self.set_word(at!(has_unsaved_fence), 0);
    }

    /// Whether this incarnation has inherited such a receipt.
    pub fn is_fenced(&self) -> bool {
        self.word(at!(is_fenced)) != 0
    }

    pub fn note_fenced(&self) {
        self.set_word(at!(is_fenced), 1);
    }

    /// Whether the rank has passed `MPI_Finalize`, so that other ranks' scripts may be past their programs.
    pub fn has_finalized(&self) -> bool {
        self.word(at!(has_finalized)) != 0
    }

    /// Whether timing may decide where among the rank's calls its stdout is written.
    pub fn is_output_unplaced(&self) -> bool {
        self.word(at!(is_output_unplaced)) != 0 || self.has_script()
    }

    pub fn note_unplaced_output(&self) {
        self.set_word(at!(is_output_unplaced), 1);
    }

    pub fn note_finalized(&self) {
        self.set_word(at!(has_finalized), 1);
    }

    /// The number of ranks in a resumed job, whose locks are known only once all have started. Otherwise zero.
    pub fn awaited_ranks(&self) -> u32 {
        self.word(at!(awaited_ranks))
    }

    pub fn set_awaited_ranks(&self, ranks: u32) {
        self.set_word(at!(awaited_ranks), ranks);
    }

    /// Whether the rank has died so often at one point that another crash would end the job.
    pub fn wants_core(&self) -> bool {
        self.word(at!(wants_core)) != 0
    }

    pub fn set_wants_core(&self, does: bool) {
        self.set_word(at!(wants_core), does.into());
    }

    /// The least hard limit of processor time that the script has set, in seconds.
    pub fn cpu_limit(&self) -> Option<u32> {
        self.word(at!(cpu_limit)).checked_sub(1)
    }

    pub fn note_cpu_limit(&self, seconds: u32) {
        self.set_word(at!(cpu_limit), seconds.min(self.cpu_limit().unwrap_or(seconds)).saturating_add(1));
    }

    /// When the first timer of a process that waits for the rank expires, by [`crate::clock`].
    pub fn script_alarm(&self) -> Option<Duration> {
        Some(self.long_word(at!(script_alarm))).filter(|&at| at != 0).map(Duration::from_nanos)
    }

    pub fn set_script_alarm(&self, at: Option<Duration>) {
        self.set_long_word(
            at!(script_alarm),
            at.map_or(0, |at| at.as_nanos().try_into().unwrap_or(u64::MAX)),
        );
    }

    /// The signal of which such a rank has died. Behind a script, only its parent would know.
    pub fn fault(&self) -> Option<i32> {
        Some(self.word(at!(fault)) as i32).filter(|&signal| signal != 0)
    }

    pub fn set_fault(&self, signal: i32) {
        self.set_word(at!(fault), signal as u32);
    }

    pub fn has_script(&self) -> bool {
        self.word(at!(has_script)) != 0
    }

    /// Whether the rank holds a lock that was free for a while, which its other processes have to allow for.
    pub fn has_lock_gaps(&self) -> bool {
        self.word(at!(has_lock_gaps)) != 0
    }

    pub fn set_lock_gaps(&self, has_any: bool) {
        self.set_word(at!(has_lock_gaps), has_any.into());
    }

    pub fn note_script(&self) {
        self.set_word(at!(has_script), 1);
    }

    /// The rank has a durable checkpoint, or was restored from one.
    pub fn note_checkpoint(&self) {
        self.set_word(at!(has_checkpoint), 1);
    }

    pub fn set_capture_durable(&self, is_durable: bool) {
        self.set_word(at!(is_capture_durable), is_durable.into());
    }

    /// Whether no replay will need the receipts from before this process's latest capture. It says so once.
    pub fn take_capture_durable(&self) -> bool {
        self.take_flag(at!(is_capture_durable))
    }

    fn take_flag(&self, at: u64) -> bool {
        let is_set = self.word(at) != 0;
        if is_set {
            self.set_word(at, 0);
        }
        is_set
    }

    /// The process that the daemon started, once the daemon has said.
    pub fn first_process(&self) -> Option<u32> {
        Some(self.word(at!(first_process))).filter(|&pid| pid != 0)
    }

    pub fn set_first_process(&self, pid: u32) {
        self.set_long_word(at!(first_process_start), start_of(pid).unwrap_or(0));
        self.set_word(at!(first_process), pid);
    }

    /// False if the daemon has yet to say which that is. The caller may have outlived it by weeks, and so have its id.
    pub fn kill_first_process(&self) -> bool {
        let Some(first) = self.first_process() else { return false };
        let start = self.long_word(at!(first_process_start));
        if start == 0 || start_of(first).is_none_or(|it| it == start) {
            let _ = Pid::from_raw(first as i32).map(|first| kill_process(first, Signal::KILL));
        }
        true
    }

    /// Whether the rank or its script had this id when the script, which has now been restored, was captured.
    pub fn is_former_id(&self, pid: u32) -> bool {
        self.has_id(at!(former_ids), pid)
    }

    pub fn has_former_ids(&self) -> bool {
        self.word(at!(former_ids)) != 0
    }

    pub fn set_former_ids(&self, ids: &[u32]) {
        self.set_ids(at!(former_ids), ids);
    }

    /// Whether any rank that has lately failed on this machine had this id, or its first process had.
    pub fn is_failed_id(&self, pid: u32) -> bool {
        self.has_id(at!(failed_ids), pid)
    }

    /// There is room for only the first few.
    pub fn set_failed_ids(&self, ids: &[u32]) {
        self.set_ids(at!(failed_ids), ids);
    }

    fn has_id(&self, at: u64, pid: u32) -> bool {
        let ids = (0..MOST_FORMER_IDS).map(|index| self.word(at + 4 * index));
        ids.take_while(|&id| id != 0).any(|id| id == pid)
    }

    fn set_ids(&self, at: u64, ids: &[u32]) {
        (0..MOST_FORMER_IDS).zip(ids).for_each(|(index, &id)| self.set_word(at + 4 * index, id));
    }

    /// What the rank has left running is no longer part of the job. It needs no lease, and must not signal
    /// whoever has the first process's id by now. No process has this one.
    pub fn dismiss(&self) {
        self.set_real_address(false);
        self.set_lists_own_disks(false);
        self.set_long_word(at!(lease), u64::MAX);
        self.set_first_process(i32::MAX as u32);
    }

    pub fn is_dismissed(&self) -> bool {
        self.first_process() == Some(i32::MAX as u32)
    }

    /// The process that has called `MPI_Init`.
    pub fn rank_process(&self) -> Option<u32> {
        Some(self.word(at!(rank_process))).filter(|&pid| pid != 0)
    }

    pub fn set_rank_process(&self, pid: u32) {
        self.set_word(at!(rank_process), pid);
    }

    /// Whether the rank has exited or called `exec`, so that the lines after it in its script are due.
    pub fn has_rank_left(&self) -> bool {
        self.word(at!(has_rank_left)) != 0
    }

    pub fn note_rank_left(&self) {
        self.set_word(at!(has_rank_left), 1);
    }

    /// Whether the rank has been restored without its script, which it has to bring back as it leaves.
    pub fn is_script_lost(&self) -> bool {
        self.word(at!(is_script_lost)) != 0
    }

    pub fn note_script_lost(&self) {
        self.set_word(at!(is_script_lost), 1);
    }

    /// Whether the script has sent its rank a signal that is meant to end it, as `timeout` does.
    pub fn is_script_ending_rank(&self) -> bool {
        self.word(at!(ending_signals)) != 0
    }

    /// A death by such a signal is no failure.
    pub fn has_script_sent(&self, signal: i32) -> bool {
        (1..32).contains(&signal) && self.word(at!(ending_signals)) & 1 << signal != 0
    }

    pub fn note_ending_signal(&self, signal: i32) {
        self.set_word(at!(ending_signals), self.word(at!(ending_signals)) | 1 << signal);
    }

    /// For a process of the script that has been restored: how its child ended, as `wait` would say.
    pub fn child_status(&self) -> i32 {
        self.word(at!(child_status)) as i32
    }

    pub fn set_child_status(&self, status: i32) {
        self.set_word(at!(child_status), status as u32);
    }

    /// The code of `MPI_Abort`, which a signal handler or a second thread can leave here while the outbox is in use.
    pub fn abort(&self) -> Option<i32> {
        Some(self.long_word(at!(abort))).filter(|&word| word != 0).map(|word| word as i32)
    }

    pub fn set_abort(&self, code: i32) {
        self.set_long_word(at!(abort), 1 << 32 | u64::from(code as u32));
    }

    /// Whether a rank might come back on a machine with other disks.
    pub fn spans_hosts(&self) -> bool {
        self.word(at!(spans_hosts)) != 0
    }

    pub fn set_spans_hosts(&self, spans_hosts: bool) {
        self.set_word(at!(spans_hosts), spans_hosts.into());
    }

    /// Whether the job is protected, and has several computers or could be joined by others.
    pub fn has_real_address(&self) -> bool {
        self.word(at!(has_real_address)) != 0
    }

    pub fn set_real_address(&self, has_one: bool) {
        self.set_word(at!(has_real_address), has_one.into());
    }

    /// Whether the job is protected. Even one that no other computer can join may be resumed on another.
    pub fn lists_own_disks(&self) -> bool {
        self.word(at!(lists_own_disks)) != 0
    }

    pub fn set_lists_own_disks(&self, does: bool) {
        self.set_word(at!(lists_own_disks), does.into());
    }

    /// Whether any process of the job has listed a change to this machine's own disk. The daemon passes that on.
    pub fn is_own_disk_in_use(&self) -> bool {
        self.word(at!(is_own_disk_in_use)) != 0
    }

    pub fn note_own_disk_in_use(&self) {
        self.set_word(at!(is_own_disk_in_use), 1);
    }

    /// The computer on which the rank began. Zero until the daemon has listed its arrival on this one.
    pub fn group(&self) -> u32 {
        self.word(at!(group))
    }

    pub fn set_group(&self, host: u32) {
        self.set_word(at!(group), host);
    }

    /// A digest of the ranks on this computer. Zero until a rank of the job has been restarted.
    pub fn ranks_here(&self) -> u64 {
        self.long_word(at!(ranks_here))
    }

    pub fn set_ranks_here(&self, digest: u64) {
        self.set_long_word(at!(ranks_here), digest);
    }

    /// That of the archive from which this leg has gone on. Zero in the first.
    pub fn first_cut(&self) -> u64 {
        self.long_word(at!(first_cut))
    }

    pub fn set_first_cut(&self, cut: u64) {
        self.set_long_word(at!(first_cut), cut);
    }

    pub fn leg(&self) -> u32 {
        self.word(at!(leg))
    }

    pub fn set_leg(&self, leg: u32) {
        self.set_word(at!(leg), leg);
    }

    /// The device and inode of the pipe that is the rank's stdin, unless that is empty.
    pub fn input(&self) -> Option<[u64; 2]> {
        Some([0, 8].map(|at| self.long_word(at!(input) + at))).filter(|&[_, inode]| inode != 0)
    }

    /// Where that pipe can be opened.
    pub fn input_path(&self) -> String {
        format!("/proc/{}/fd/{}", self.word(at!(input_holder)), self.word(at!(input_holder) + 4))
    }

    /// The caller must keep `pipe` open.
    pub fn set_input(&self, pipe: BorrowedFd) -> rustix::io::Result<()> {
        let status = rustix::fs::fstat(pipe)?;
        self.set_word(at!(input_holder), std::process::id());
        self.set_word(at!(input_holder) + 4, std::os::fd::AsRawFd::as_raw_fd(&pipe) as u32);
        self.set_long_word(at!(input), status.st_dev);
        self.set_long_word(at!(input) + 8, status.st_ino);
        Ok(())
    }

    /// How much the daemon has written to that pipe. `None` while it writes more.
    pub fn input_fed(&self) -> Option<u64> {
        Some(self.long_word(at!(input_fed))).filter(|&fed| fed != u64::MAX)
    }

    pub fn set_input_fed(&self, fed: Option<u64>) {
        self.set_long_word(at!(input_fed), fed.unwrap_or(u64::MAX));
    }

    /// Whether the launcher has yet to store the rank's stdin.
    pub fn has_late_input(&self) -> bool {
        self.word(at!(has_late_input)) != 0
    }

    pub fn set_late_input(&self, is_late: bool) {
        self.set_word(at!(has_late_input), is_late.into());
    }

    pub fn is_input_wanted(&self, want: Want) -> bool {
        self.word(at!(input_wants) + 4 * want as u64) != 0
    }

    pub fn want_input(&self, want: Want) {
        self.set_word(at!(input_wants) + 4 * want as u64, 1);
    }

    /// The process of the job that has last sent `SIGTERM`, `SIGHUP` or `SIGINT` to any. It may be gone by the time that arrives.
    pub fn terminator(&self) -> Option<u32> {
        Some(self.word(at!(terminator))).filter(|&pid| pid != 0)
    }

    pub fn set_terminator(&self, pid: u32) {
        self.set_word(at!(terminator), pid);
    }

    /// Whether the program has been let act on a `SIGTERM` from outside the job.
    pub fn is_terminated(&self) -> bool {
        self.word(at!(is_terminated)) != 0
    }

    pub fn note_terminated(&self) {
        self.set_word(at!(is_terminated), 1);
    }

    /// Whether the script has handled a signal from outside the job, such as a batch system's notice of a time limit.
    pub fn is_script_signalled(&self) -> bool {
        self.word(at!(is_script_signalled)) != 0
    }

    pub fn note_script_signalled(&self) {
        self.set_word(at!(is_script_signalled), 1);
    }

    /// A child or a script is about to change the file system with this device number.
    pub fn note_changed_system(&self, device: u64) {
        if !self.changed_systems()(device) {
            self.write_despite_limit(&[1], at!(systems) + class_of(device) as u64);
        }
    }

    /// Says of a device number whether it may have been noted.
    pub fn changed_systems(&self) -> impl Fn(u64) -> bool + use<F> {
        let mut marks = [0; 256];
        let _ = rustix::io::pread(&self.0, &mut marks, at!(systems));
        move |device| marks[class_of(device)] != 0
    }

    /// Whether a program that cannot be watched may have written, to any file system, what has yet to be synced.
    pub fn has_unseen_writes(&self) -> bool {
        self.word(at!(has_unseen_writes)) != 0
    }

    pub fn set_unseen_writes(&self, may_have_any: bool) {
        self.set_word(at!(has_unseen_writes), may_have_any.into());
    }

    /// The latest cut that the job has passed. Zero if none.
    pub fn cut(&self) -> u64 {
        self.long_word(at!(cut))
    }

    pub fn set_cut(&self, cut: u64) {
        self.set_long_word(at!(cut), cut);
    }

    /// The seconds in which resumes have left times of change on the files that they put back.
    pub fn rolled_back(&self) -> std::ops::Range<i64> {
        match self.long_word(at!(rolled_back) + 8) {
            0 => 0..0,
            end => self.long_word(at!(rolled_back)) as i64..end as i64,
        }
    }

    pub fn set_rolled_back(&self, seconds: std::ops::Range<i64>) {
        self.set_long_word(at!(rolled_back), seconds.start as u64);
        self.set_long_word(at!(rolled_back) + 8, seconds.end as u64);
    }

    /// Until when the script and the rank's children may change files, by [`clock`](crate::clock).
    pub fn lease(&self) -> Duration {
        Duration::from_nanos(self.long_word(at!(lease)))
    }

    pub fn set_lease(&self, until: Duration) {
        self.set_long_word(at!(lease), until.as_nanos() as u64);
    }

    /// The daemon looks at each tick.
    pub fn wish_for_lease(&self) {
        self.set_word(at!(wants_lease), 1);
    }

    pub fn take_wish_for_lease(&self) -> bool {
        self.take_flag(at!(wants_lease))
    }

    /// The last of the rank's writes that is known to have reached this machine's kernel, and a digest of its run.
    /// A successor on the same
    /// machine starts with its predecessor's number.
    pub fn writes_made(&self) -> [u64; 2] {
        let mut words = [[0; 8]; 2];
        let _ = rustix::io::pread(&self.0, words.as_flattened_mut(), at!(writes_made));
        words.map(u64::from_ne_bytes)
    }

    pub fn set_writes_made(&self, made: [u64; 2]) {
        let _ = rustix::io::pwrite(&self.0, made.map(u64::to_ne_bytes).as_flattened(), at!(writes_made));
    }

    pub fn incarnation(&self) -> u32 {
        self.word(at!(incarnation))
    }

    pub fn set_incarnation(&self, incarnation: u32) {
        self.set_word(at!(incarnation), incarnation);
    }

    pub fn rank(&self) -> u32 {
        self.word(at!(rank))
    }

    pub fn set_rank(&self, rank: u32) {
        self.set_word(at!(rank), rank);
    }

    /// The directory that keeps what files held at each cut.
    pub fn undo(&self) -> Vec<u8> {
        self.path(at!(undo))
    }

    /// The directory in which ranks write down their changes to files.
    pub fn claims(&self) -> Vec<u8> {
        self.path(at!(claims))
    }

    /// Of the file `key` beside that. It tells the job's directory from another that has taken its name.
    pub fn key_digest(&self) -> u32 {
        self.word(at!(key_digest))
    }

    pub fn job_id(&self) -> u64 {
        self.long_word(at!(job_id))
    }

    pub fn set_job(&self, id: u64, key_digest: u32) {
        self.set_long_word(at!(job_id), id);
        self.set_word(at!(key_digest), key_digest);
    }

    /// The `regrow` command.
    pub fn regrow(&self) -> Vec<u8> {
        self.path(at!(regrow))
    }

    /// The path of the socket at which the daemon answers questions about the job's code.
    pub fn code_server(&self) -> Vec<u8> {
        self.path(at!(code_server))
    }

    pub fn set_code_server(&self, address: &str) {
        let _ = rustix::io::pwrite(&self.0, address.as_bytes(), at!(code_server));
    }

    pub fn set_paths(&self, claims: &Path, undo: &Path, regrow: &Path) {
        for (at, path) in [(at!(claims), claims), (at!(undo), undo), (at!(regrow), regrow)] {
            self.set_path(at, path);
        }
    }

    /// The directory that says on which computers a program has run unwatched.
    pub fn computers(&self) -> Vec<u8> {
        self.path(at!(computers))
    }

    /// What `--trust` has named, a line for each.
    pub fn trusted(&self) -> Vec<u8> {
        self.path(at!(trusted))
    }

    pub fn set_computers(&self, computers: &Path, trusted: &[String]) {
        self.set_path(at!(computers), computers);
        self.set_path(at!(trusted), trusted.join("\n").as_ref());
    }

    /// The program for which this computer is marked, once a process of this rank has run any unwatched.
    pub fn unwatched(&self) -> Option<String> {
        (self.word(at!(unwatched)) != 0).then(|| self.text(at!(unwatched))).flatten()
    }

    pub fn set_unwatched(&self, program: &str) {
        self.set_text(at!(unwatched), program);
    }

    /// Returns once the consensus group has marked this machine for that program.
    pub fn await_mark_of_machine(&self) {
        self.await_daemon(|| self.word(at!(is_machine_marked)) == 0);
    }

    pub fn note_machine_marked(&self) {
        self.set_word(at!(is_machine_marked), 1);
    }

    /// Whether most of the job's machines get no answer from a file server that it needs, as this one does.
    pub fn is_outage_general(&self) -> bool {
        self.word(at!(is_outage_general)) != 0
    }

    pub fn set_outage_general(&self, is: bool) {
        self.set_word(at!(is_outage_general), is.into());
    }

    /// For a process that is no rank. It continues a sentence that starts with the rank's name.
    pub fn set_warning(&self, text: &str) {
        self.set_text(at!(warning), text);
    }

    pub fn take_warning(&self) -> Option<String> {
        (self.word(at!(warning)) != 0)
            .then(|| self.text(at!(warning)))
            .flatten()
            .inspect(|_| self.set_warning(""))
    }

    fn await_daemon(&self, is_pending: impl Fn() -> bool) {
        while is_pending() && !self.is_dismissed() {
            let _ = rustix::thread::nanosleep(&rustix::time::Timespec { tv_sec: 0, tv_nsec: 2_000_000 });
        }
    }

    fn set_path(&self, at: u64, path: &Path) {
        let bytes = path.as_os_str().as_encoded_bytes();
        let _ = rustix::io::pwrite(&self.0, &bytes[..bytes.len().min(LONGEST_PATH)], at);
    }

    /// Why the job has to halt. The daemon looks once the first process has ended.
    pub fn complaint(&self) -> Option<String> {
        self.text(at!(complaint))
    }

    pub fn complain(&self, text: &str) {
        self.set_text(at!(complaint), text);
    }

    /// Returns once the consensus group has a doubt of the job's: this one, unless another was noted in the same instant.
    /// `text` continues a sentence that starts with the rank's name. The daemon's event loop must not call it.
    pub fn note_doubt(&self, text: &str) {
        let await_daemon = || {
            while self.doubt().is_some() && !self.is_dismissed() {
                let _ = rustix::thread::nanosleep(&rustix::time::Timespec { tv_sec: 0, tv_nsec: 5_000_000 });
            }
        };
        await_daemon();
        self.set_text(at!(doubt), text);
        await_daemon();
    }

    pub fn doubt(&self) -> Option<String> {
        (self.word(at!(doubt)) != 0).then(|| self.text(at!(doubt))).flatten()
    }

    pub fn take_doubt(&self) {
        self.set_text(at!(doubt), "");
    }

    /// When the archive that this leg goes on from was cut, and when the leg began, in milliseconds. Zeros in the first leg.
    pub fn pause(&self) -> [u64; 2] {
        [0, 8].map(|within| self.long_word(at!(pause) + within))
    }

    pub fn set_pause(&self, pause: [u64; 2]) {
        self.write_despite_limit(pause.map(u64::to_ne_bytes).as_flattened(), at!(pause));
    }

    /// The set of CPUs to which the daemon has moved the rank since it started it, if it has.
    pub fn cpus(&self) -> Option<[u64; 16]> {
        let mut words = [[0; 8]; 16];
        let _ = rustix::io::pread(&self.0, words.as_flattened_mut(), at!(cpus));
        Some(words.map(u64::from_ne_bytes)).filter(|&cpus| cpus != [0; 16])
    }

    pub fn set_cpus(&self, cpus: [u64; 16]) {
        self.write_despite_limit(cpus.map(u64::to_ne_bytes).as_flattened(), at!(cpus));
    }

    /// The rank's home, and the CPUs of this computer that stand for its own.
    pub fn home(&self) -> Option<(Home, [u64; 16])> {
        self.decode(at!(home))
    }

    pub fn set_home(&self, home: &Home, cpus: [u64; 16]) {
        self.encode(at!(home), &(home, cpus));
    }

    /// `None` unless the rank has been restarted.
    pub fn first_ids(&self) -> Option<FirstIds> {
        self.decode(at!(first_ids))
    }

    pub fn set_first_ids(&self, ids: &FirstIds) {
        self.encode(at!(first_ids), ids);
    }

    fn decode<T: serde::de::DeserializeOwned>(&self, at: u64) -> Option<T> {
        let mut bytes = vec![0; (LONGEST_ENCODED - 4).min(self.word(at) as usize)];
        rustix::io::pread(&self.0, &mut bytes[..], at + 4).ok()?;
        postcard::from_bytes(&bytes).ok()
    }

    fn encode(&self, at: u64, value: &impl serde::Serialize) {
        let bytes = postcard::to_stdvec(value).expect("a Vec has room");
        self.write_despite_limit(&bytes[..bytes.len().min(LONGEST_ENCODED - 4)], at + 4);
        self.set_word(at, bytes.len() as u32);
    }

    /// Whether this incarnation's fence of that kind stands.
    pub fn has_fence(&self, kind: usize) -> bool {
        self.word(at!(fences) + kind as u64).to_ne_bytes()[0] != 0
    }

    pub fn has_standing_passing_fence(&self) -> bool {
        (0..PASSING_FENCE_KINDS).any(|kind| self.has_fence(kind))
    }

    pub fn set_fence(&self, kind: usize, stands: bool) {
        self.write_despite_limit(&[stands.into()], at!(fences) + kind as u64);
    }

    fn text(&self, at: u64) -> Option<String> {
        let mut text = [0; LONGEST_COMPLAINT];
        let len = rustix::io::pread(&self.0, &mut text[..], at).ok().filter(|_| text[0] != 0)?;
        Some(String::from_utf8_lossy(&text[..len]).trim_end_matches('\0').to_owned())
    }

    /// One write of the whole room, so that two texts cannot mix.
    fn set_text(&self, at: u64, text: &str) {
        let mut padded = text.as_bytes().to_vec();
        padded.resize(LONGEST_COMPLAINT, 0);
        self.write_despite_limit(&padded, at);
    }

    /// The family that has last used this one's room, and what it has noted.
    pub fn command(&self, family: u64) -> [u64; 2] {
        [0, 8].map(|offset| self.long_word(at!(commands) + family % FAMILIES * 16 + offset))
    }

    pub fn set_command(&self, family: u64, digest: u64) {
        let note = [family, digest].map(u64::to_ne_bytes);
        self.write_despite_limit(note.as_flattened(), at!(commands) + family % FAMILIES * 16);
    }

    /// It reads little more than the path, since the kernel counts that as the process's work, and the daemon takes a
    /// process that reads much for one that is not idle.
    fn path(&self, at: u64) -> Vec<u8> {
        const PIECE: usize = 128;
        let mut path = Vec::new();
        while path.len() < LONGEST_PATH {
            let mut piece = [0; PIECE];
            let _ = rustix::io::pread(&self.0, &mut piece[..], at + path.len() as u64);
            let end = piece.iter().position(|&byte| byte == 0);
            path.extend_from_slice(&piece[..end.unwrap_or(PIECE)]);
            if end.is_some() {
                break;
            }
        }
        path
    }

    fn long_word(&self, at: u64) -> u64 {
        let mut word = [0; 8];
        let _ = rustix::io::pread(&self.0, &mut word[..], at);
        u64::from_ne_bytes(word)
    }

    fn set_long_word(&self, at: u64, word: u64) {
        let _ = rustix::io::pwrite(&self.0, &word.to_ne_bytes(), at);
    }

    fn word(&self, at: u64) -> u32 {
        let mut word = [0; 4];
        let _ = rustix::io::pread(&self.0, &mut word[..], at);
        u32::from_ne_bytes(word)
    }

    fn set_word(&self, at: u64, word: u32) {
        self.write_despite_limit(&word.to_ne_bytes(), at);
    }

    /// A script or a child may run under a `ulimit -f` that is shorter than the board, and would die of `SIGXFSZ`.
    fn write_despite_limit(&self, bytes: &[u8], at: u64) {
        let limit = getrlimit(Resource::Fsize);
        let is_lifted = limit.current.is_some_and(|most| most < at + bytes.len() as u64)
            && setrlimit(Resource::Fsize, Rlimit { current: limit.maximum, ..limit }).is_ok();
        let _ = rustix::io::pwrite(&self.0, bytes, at);
        if is_lifted {
            let _ = setrlimit(Resource::Fsize, limit);
        }
    }
}
