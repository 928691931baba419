//! The daemon's part in the [lists of own disks](regrow_undo::own_disks): where each rank is, and what is lost at the end.

use super::RankProcess;
use crate::blocking::{self, Blocking, Job};
use crate::member::Member;
use crate::unsynced::has_unlisted;
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Doubt, Proposal, Roster};
use regrow_shm::Board;
use regrow_undo::fence;
use regrow_undo::outage::outlast;
use regrow_undo::own_disks::{self, Lists, Viewer};
use std::fs::{self, File};
use std::io;
use std::time::Duration;

const NAP: Duration = Duration::from_millis(5);
/// How many of the lost files a doubt names.
const NAMED: usize = 5;

/// Stands for the ranks on the computer of the machine `me`. Zero while no rank anywhere has been restarted.
pub fn ranks_here(me: MachineId, roster: &Roster) -> u64 {
    if roster.ranks.distinct().all(|placement| placement.incarnation == 0) {
        return 0;
    }
    // All loopback addresses are of one computer.
    let address =
        |id| roster.machines.get(&id).map(|it| Some(it.address.ip()).filter(|it| !it.is_loopback()));
    let runs = roster.ranks.runs().filter(|(_, placement)| address(placement.machine) == address(me));
    own_disks::digest(runs.flat_map(|(ranks, placement)| ranks.map(|rank| (rank, placement.incarnation))))
}

pub fn note_ranks_here(board: &Board<File>, digest: u64) {
    // Without a real address, only a resume brings a rank to another computer.
    if board.has_real_address() || board.lists_own_disks() && board.leg() > 0 {
        board.set_ranks_here(digest);
    }
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn lists(job: &Job, board: &Board<File>, blocking: &Blocking) -> io::Result<Lists> {
    outlast(|| job.directory(blocking).require_own())?;
    let host = regrow_shm::host_of(fs::read("/proc/sys/kernel/random/boot_id")?.trim_ascii());
    let job = job.path().as_os_str().as_encoded_bytes().into();
    Ok(Lists::new(Viewer { job, leg: board.leg(), host, group: board.group() }))
}

/// Lists the rank's arrival, and tells it its group. Only a first start waits for this, since it decides the group.
pub fn arrive(job: &Job, board: &Board<File>, blocking: &Blocking) {
    let arrived = lists(job, board, blocking).and_then(|mut lists| {
        outlast(|| {
            Ok(lists.arrive(
                board.rank(),
                board.incarnation(),
                board.first_cut(),
                !board.has_real_address(),
            )?)
        })?;
        if board.incarnation() == 0 {
            crate::temporary::mark_directories(job.description(), board.rank(), blocking);
        }
        // This only tells the user early. The look at the end is the one that counts.
        if board.ranks_here() != 0 && lists.follow().is_ok() {
            doubt_about_unproven(&lists, board).inspect(|doubt| board.note_doubt(doubt));
        }
        Ok(lists.viewer.group)
    });
    // No such group has a list, so whoever needs one halts the job.
    board.set_group(
        arrived.inspect_err(|error| tracing::warn!("cannot list an arrival: {error}")).unwrap_or(u32::MAX),
    );
}

fn doubt_about_unproven(lists: &Lists, board: &Board<File>) -> Option<String> {
    lists.unproven_after_move(!board.has_real_address()).map(|path| {
        format!(
            "began on a computer that ranks have left, and nothing proves that the file system of {} is shared. Keep the \
             job directory on that file system",
            String::from_utf8_lossy(path)
        )
    })
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn lost_at_end(
    job: &Job,
    board: &Board<File>,
    roster: &Roster,
    is_abort: bool,
    blocking: &Blocking,
) -> Option<String> {
    while board.group() == 0 {
        std::thread::sleep(NAP);
    }
    let has_exited = |rank: u32| roster.ranks[rank as usize].exit.is_some();
    let lost = lists(job, board, blocking).and_then(|mut lists| {
        let lost =
            outlast(|| Ok(if is_abort { lists.abort() } else { lists.end(board.rank(), has_exited) }?))?;
        Ok((lost, lists))
    });
    match lost {
        Ok((lost, lists)) if lost.is_empty() => doubt_about_unproven(&lists, board),
        Ok((lost, _)) if lost.iter().all(|it| own_disks::plain_name(it) != it) => Some(format!(
            "has left a file as {}, since its name was one which ranks of another machine had made on that own disk",
            String::from_utf8_lossy(&lost[0])
        )),
        Ok((lost, _)) => {
            let names = Vec::from_iter(lost.iter().take(NAMED).map(|path| String::from_utf8_lossy(path)));
            let more =
                if lost.len() > NAMED { format!(" and {} more", lost.len() - NAMED) } else { String::new() };
            Some(format!(
                "has ended without {}{more}, of which another machine's own disk has all or part",
                names.join(", ")
            ))
        }
        Err(error) => Some(format!(
            "may have left files on another machine's own disk, whose list cannot be read: {error}"
        )),
    }
}

fn doubt_about_resumes(job: &Job, blocking: &Blocking) -> Option<String> {
    let job = Some(job.directory(blocking)).filter(|it| it.leg() > 1)?;
    let computer = outlast(|| job.cut_off_resumes()).ok()?.pop()?;
    Some(format!(
        "has a file in danger: a resume on {computer} was putting files back when it fell silent. Unless that has ended, \
         switch that computer off before it reaches the file server again"
    ))
}

/// The last rank to end fences the calls that lost machines may still have under way.
fn doubts_after_fencing(
    job: &Job,
    board: &Board<File>,
    member: &Member,
    is_abort: bool,
    blocking: &Blocking,
) -> Vec<String> {
    let have_exited = || {
        let ranks = &member.view().roster.ranks;
        (0..ranks.len()).map(|rank| ranks[rank].exit.is_some()).collect()
    };
    let fenced = outlast(|| {
        let job = job.directory(blocking);
        let is_shared =
            rustix::fs::statfs(job.path()).is_ok_and(|it| regrow_undo::identity::is_shared(it.f_type));
        if !is_shared && !regrow_nfs::exists(job.path().join("in-flight")) {
            return Ok(Vec::new());
        }
        job.require_own()?;
        let is_last = is_abort || fence::end(job.path(), board.leg(), board.rank(), have_exited)?;
        if is_last { fence::set_all(job.path(), is_abort) } else { Ok(Vec::new()) }
    });
    fenced.unwrap_or_else(|error| vec![format!("cannot tell whether it has a file in danger: {error}")])
}

impl RankProcess {
    /// Proposes the rank's exit or abort, once its files will outlast a power cut.
    /// If any rank may have moved, a doubt about the files that were lost comes first.
    #[expect(clippy::disallowed_methods, reason = "a thread of its own waits")]
    pub fn propose_exit(&self, exit: Proposal, job: &Job, member: &Member) {
        // On loopback the board does not show changes beside the job directory. Nor does it show a predecessor's.
        let board = &self.board;
        let is_untouched =
            board.has_real_address() && board.incarnation() == 0 && !board.is_own_disk_in_use();
        let needs_sync = job.description().protection && (!is_untouched || has_unlisted(board));
        let has_lost_any = member.view().roster.ranks.distinct().any(|it| it.incarnation > 0);
        let may_have_lost_any = job.description().protection && (has_lost_any || board.leg() > 0);
        if board.ranks_here() == 0 && !needs_sync && !may_have_lost_any {
            return member.propose(exit);
        }
        let (job, member, board) = (job.clone(), member.clone(), self.board.0.try_clone().map(Board));
        let check = |board: Board<File>| {
            blocking::spawn("lost files", move |blocking| {
                let is_abort = matches!(exit, Proposal::Abort { .. });
                let synced =
                    needs_sync.then(|| crate::unsynced::sync(job.directory(blocking), has_unlisted(&board)));
                let unsynced = synced
                    .and_then(Result::err)
                    .map(|cause| format!("has ended, and its files could not all be stored: {cause}"));
                let lost = (board.ranks_here() != 0)
                    .then(|| lost_at_end(&job, &board, &member.view().roster, is_abort, blocking));
                let unfenced = may_have_lost_any
                    .then(|| doubts_after_fencing(&job, &board, &member, is_abort, blocking));
                for text in unsynced
                    .into_iter()
                    .chain(lost.flatten())
                    .chain(board.unconfirmed_files().iter().map(|it| regrow_shm::doubt_of_leftover(it)))
                    .chain(doubt_about_resumes(&job, blocking))
                    .chain(unfenced.unwrap_or_default())
                {
                    let doubt = Doubt { rank: board.rank(), text };
                    member.propose(Proposal::Doubt(doubt.clone()));
                    while member.view().roster.lacks(&doubt) && member.view().roster.end.is_none() {
                        std::thread::sleep(NAP);
                    }
                }
                member.propose(exit);
            })
        };
        // Crashing is the one failure that the other machines are certain to handle.
        board.and_then(check).expect("a thread can be started");
    }
}
