//! Looks whether the job has ended without this machine, or its directory has been deleted or taken by another.
//! It also leaves word there for machines and commands that are cut off.

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use crate::deletion::DeletionWatch;
use regrow_control::{View, What};
use regrow_protocol::roster::End;
use regrow_transport::Mesh;
use std::sync::Arc;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const COUNT_MARKS_EVERY: Duration = Duration::from_millis(500);
/// How many signs of life the job gives while a machine that is cut off waits for it.
const SIGNS_IN_A_WAIT: u32 = 8;

pub struct Lookout {
    since: Instant,
    look: Option<Pending<Option<End>>>,
    checked: Instant,
    /// Whether the directory is replaced, and whether it is deleted.
    check: Option<Pending<(bool, bool)>>,
    deletion: Arc<DeletionWatch>,
    /// Since when it has been deleted, with no console.
    abandoned: Option<Instant>,
    /// When it last had no reason to write the history, or tried to, and the last event that it has written.
    told: (Instant, u64),
    telling: Option<Pending<u64>>,
    signed: Instant,
    signing: Option<Pending<()>>,
    next_heartbeat: Instant,
    heartbeat: Option<Pending<()>>,
    /// `None` once the marks of most founders have been found.
    counted: Option<Instant>,
    counting: Option<Pending<bool>>,
}

impl Lookout {
    pub fn new() -> Lookout {
        Lookout {
            since: Instant::now(),
            look: None,
            checked: Instant::now() - LOOK_EVERY,
            check: None,
            deletion: Arc::default(),
            abandoned: None,
            told: (Instant::now(), 0),
            telling: None,
            signed: Instant::now(),
            signing: None,
            next_heartbeat: Instant::now(),
            heartbeat: None,
            counted: Some(Instant::now()),
            counting: None,
        }
    }

    /// Only a job whose founders share its directory may start without some of them.
    pub fn count_marks(&mut self, state: &DaemonState, view: &View) {
        if let Some(are_most) = self.counting.as_ref().and_then(Pending::poll) {
            (self.counting, self.counted) = (None, Some(Instant::now()));
            if are_most.unwrap_or(false) {
                state.member.note_shared_directory();
                self.counted = None;
            }
        }
        let is_due = self.counted.is_some_and(|counted| counted.elapsed() > COUNT_MARKS_EVERY);
        if view.roster.version == 0 && is_due && self.counting.is_none() {
            let job = state.job.clone();
            self.counting = Some(
                state.workers.run("lookout", move |blocking| Ok(job.directory(blocking).has_most_marks())),
            );
        }
    }

    /// If another job has it, ranks would write their claims there, and most likely into that job's files.
    /// If it is deleted and no console is left, a copy gets `--wait-for-machines` to turn up.
    pub fn has_lost_directory(&mut self, state: &DaemonState, clients: &Mesh) -> bool {
        if self.check.is_none() && self.checked.elapsed() >= LOOK_EVERY {
            let (job, deletion) = (state.job.clone(), self.deletion.clone());
            self.check = Some(state.workers.run("lookout", move |blocking| {
                Ok((job.directory(blocking).is_replaced(), deletion.is_deleted(job.path(), blocking)))
            }));
        }
        let Some(found) = self.check.as_ref().and_then(Pending::poll) else { return false };
        (self.check, self.checked) = (None, Instant::now());
        let (is_replaced, is_deleted) = found.unwrap_or_default();
        self.abandoned =
            (is_deleted && !has_console(state, clients)).then(|| self.abandoned.unwrap_or(self.checked));
        is_replaced
            || self.abandoned.is_some_and(|it| it.elapsed() > state.job.description().wait_for_machines)
    }

    /// A machine that was lost while it was cut off learns from the history that the job has gone on. A console keeps
    /// that, and without one rank 0's machine does.
    pub fn tell_of_losses(&mut self, state: &DaemonState, view: &View, clients: &Mesh) {
        if let Some(written) = self.telling.as_ref().and_then(Pending::poll) {
            (self.telling, self.told.1) = (None, written.unwrap_or(self.told.1));
        }
        let is_first = view.roster.placement(0).is_some_and(|it| it.machine == state.me);
        if !is_first || has_console(state, clients) || !view.has_quorum || self.telling.is_some() {
            self.told.0 = Instant::now();
        } else if self.told.0.elapsed() > LOOK_EVERY {
            self.told.0 = Instant::now();
            let new =
                view.events[view.events.partition_point(|event| event.number <= self.told.1)..].to_vec();
            if let Some(last) = new.last().map(|event| event.number)
                && new.iter().any(|event| matches!(event.what, What::MachineLost { .. }))
            {
                let job = state.job.clone();
                self.telling = Some(state.workers.run("history", move |blocking| {
                    job.directory(blocking).keep_history(&new).map(|()| last)
                }));
            }
        }
    }

    /// A job that is killed leaves no exit record, so a machine that is cut off keeps calling only while these come.
    /// So does a console that is cut off.
    pub fn give_sign_of_life(&mut self, state: &DaemonState, view: &View, clients: &Mesh) {
        self.signing.take_if(|signing| signing.poll().is_some());
        let job = state.job.description();
        let period = job.wait_for_machines.max(2 * job.failure_timeout) / SIGNS_IN_A_WAIT;
        let is_first = view.roster.placement(0).is_some_and(|it| it.machine == state.me);
        let is_wanted =
            is_first && view.has_quorum && (!view.roster.departed.is_empty() || !has_console(state, clients));
        if is_wanted && self.signing.is_none() && self.signed.elapsed() > period {
            self.signed = Instant::now();
            let (job, sign) = (state.job.clone(), format!("{:?} {:?}\n", state.me, state.clock.now()));
            self.signing = Some(
                state
                    .workers
                    .run("history", move |blocking| job.directory(blocking).give_sign_of_life(&sign)),
            );
        }
    }

    /// k machines give it, so that it goes on through any failure that the job survives.
    pub fn give_heartbeat(&mut self, state: &DaemonState, view: &View) {
        self.heartbeat.take_if(|writing| writing.poll().is_some());
        if self.heartbeat.is_some() || Instant::now() < self.next_heartbeat || view.roster.version == 0 {
            return;
        }
        self.next_heartbeat = Instant::now() + LOOK_EVERY;
        let live = view.roster.machines.iter().filter(|(_, machine)| !machine.lost);
        if live.take(state.job.description().k as usize).any(|(&id, _)| id == state.me) {
            let job = state.job.clone();
            self.heartbeat =
                Some(state.workers.run("lookout", move |blocking| job.directory(blocking).give_heartbeat()));
        }
    }

    /// A machine with a quorum hears of the end from the others.
    pub fn poll(&mut self, state: &DaemonState, has_quorum: bool) -> Option<End> {
        if has_quorum {
            self.since = Instant::now();
            return None;
        }
        if self.look.is_none() && self.since.elapsed() > LOOK_EVERY {
            let job = state.job.clone();
            self.look = Some(
                state.workers.run("lookout", move |blocking| Ok(job.directory(blocking).committed_end())),
            );
            self.since = Instant::now();
        }
        let found = self.look.as_ref()?.poll()?;
        self.look = None;
        found.ok()?
    }
}

fn has_console(state: &DaemonState, clients: &Mesh) -> bool {
    state.console.as_ref().is_some_and(|it| it.is_present(clients, state.clock.now()))
}
