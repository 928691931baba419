//! The daemon's work on archives. The job directory may be slow or stuck, so the event loop never touches it for them.

#[expect(clippy::disallowed_methods, reason = "all that it offers needs a `Blocking`")]
mod desk;
mod fence;
mod late_captures;
mod scrub;

pub use fence::Fence;

use crate::blocking;
use crate::checkpoint::Fetched;
use crate::member::Member;
use desk::{ArchiveTask, Desk};
use regrow_control::View;
use regrow_job::{Index, JobDir};
use regrow_protocol::roster::{Archived, Proposal, Step};
use regrow_protocol::{CheckpointId, IncarnationId, MachineId, Rank};
use scrub::Scrubber;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};

/// What has been done in the background. Failures go straight to the consensus group.
pub enum Done {
    Written {
        archive: u64,
        rank: Rank,
    },
    /// The rank's part has not been written, since it needs a file that was deleted between its capture and the cut.
    LostFile {
        archive: u64,
        rank: Rank,
        path: PathBuf,
    },
    Loaded {
        incarnation_id: IncarnationId,
        number: u64,
        checkpoint: Fetched,
    },
}

/// What goes into an archive with a rank's checkpoint.
pub struct Part {
    pub archive: u64,
    /// The job stops with it.
    pub is_last: bool,
    pub open_files: Vec<regrow_undo::copies::OpenFile>,
    pub user_signals: [u64; 2],
}

pub struct Archivist {
    desk: Arc<Desk>,
    tasks: Sender<ArchiveTask>,
    /// The checkpoints that are being fetched from vaults, and for which archive.
    awaited: BTreeMap<CheckpointId, Part>,
    /// The latest archive for which the disks have been synced, and whether whole. Once is enough, since that comes after the cut.
    synced_for: (u64, bool),
    pub late_captures: late_captures::LateCaptures,
}

impl Archivist {
    pub fn spawn(
        job: &JobDir,
        store: PathBuf,
        me: MachineId,
        member: Member,
        notify: impl Fn(Done) + Send + Sync + 'static,
    ) -> io::Result<Archivist> {
        let (job, notify, discarded) = (job.clone(), Box::new(notify), AtomicU64::new(0));
        let desk = Arc::new(Desk { job, store, member, notify, discarded });
        let (tasks, queue) = mpsc::channel();
        let worker = desk.clone();
        blocking::spawn("archivist", move |blocking| worker.work(queue, blocking))?;
        let (job, member) = (desk.job.clone(), desk.member.clone());
        blocking::spawn("archive-scrub", move |_blocking| {
            Scrubber { job: &job, member: &member, me, _blocking }.run()
        })?;
        Ok(Archivist {
            desk,
            tasks,
            awaited: BTreeMap::new(),
            synced_for: (0, false),
            late_captures: Default::default(),
        })
    }

    /// Call before `expect`. The list of changes `may_lack` some if the rank has exited, or has had children or a script.
    pub fn sync_own_disks(&mut self, archive: u64, may_lack: bool) {
        if self.synced_for < (archive, may_lack) {
            self.synced_for = (archive, may_lack);
            self.assign(ArchiveTask::SyncOwnDisks { archive, may_lack });
        }
    }

    pub fn expect(&mut self, id: CheckpointId, part: Part) {
        self.awaited.insert(id, part);
    }

    /// The archive that a fetch which has now ended was for, if any.
    pub fn claim(&mut self, id: CheckpointId) -> Option<Part> {
        self.awaited.remove(&id)
    }

    pub fn write(&self, part: Part, id: CheckpointId, checkpoint: Fetched) {
        self.assign(ArchiveTask::Write { part, id, checkpoint });
    }

    pub fn give_up(&self, number: u64, reason: String, is_lasting: bool) {
        self.desk.member.propose(Proposal::Archive(Step::GiveUp { number, reason, is_lasting }));
    }

    pub fn publish(&self, number: u64, view: &View) {
        let archived = Archived { number, unix_ms: view.roster.archives.cut_unix_ms, bytes: 0 };
        let (cpu, events) = (regrow_snapshot::platform(), view.events.to_vec());
        self.assign(ArchiveTask::Publish(Index {
            archived,
            cpu,
            events,
            doubts: view.roster.doubts.to_vec(),
        }));
    }

    pub fn discard(&mut self, archive: u64, all: bool) {
        self.awaited.clear();
        self.desk.discarded.fetch_max(archive, Ordering::Relaxed);
        self.assign(ArchiveTask::Discard { archive, all });
    }

    pub fn prune(&self, kept: &[Archived]) {
        self.assign(ArchiveTask::Prune(kept.to_vec()));
    }

    /// All of a machine's ranks are read at once, since the job is waiting.
    pub fn load(&self, incarnation_id: IncarnationId) {
        let desk = self.desk.clone();
        if let Err(cause) =
            blocking::spawn("archive-load", move |blocking| desk.load(incarnation_id, blocking))
        {
            self.desk.member.propose(Proposal::Unfit {
                incarnation_id,
                reason: format!("cannot start a thread: {cause}"),
            });
        }
    }

    fn assign(&self, task: ArchiveTask) {
        self.tasks.send(task).expect("its thread lives as long as the archivist");
    }
}
