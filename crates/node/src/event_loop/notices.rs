//! What the event loop does about each [`Notice`].

use super::{EventLoop, world};
use crate::archivist::{Done, Fence};
use crate::checkpoint::Fetched;
use crate::cores::Cores;
use crate::daemon_state::DaemonIo;
use crate::notice::Notice;
use crate::rank_process::own_disks;
use regrow_protocol::machine::VaultEvent;
use regrow_protocol::{CheckpointId, MachineId, Time};
use regrow_transport::Channel;

impl EventLoop {
    pub(super) fn handle_notice(&mut self, notice: Notice, now: Time) {
        // A bundle may ask for a copy that has gone, which says nothing of links.
        let notice = match notice {
            Notice::Fetch { id, from, outcome } => match self.state.bundles.claim(id, outcome) {
                Some(outcome) => Notice::Fetch { id, from, outcome },
                None => return,
            },
            other => other,
        };
        if let Notice::Vault(VaultEvent::DepositFailed { to: peer, .. })
        | Notice::Fetch { from: Some(peer), outcome: Err(_), .. } = notice
        {
            let complaints =
                self.links.handle_failed_transfer(peer, self.state.vault.calls_answered(), &self.view, now);
            complaints.into_iter().for_each(|complaint| self.state.member.propose(complaint));
        }
        match notice {
            Notice::Accepted(connection) if connection.channel() == Channel::Data => {
                self.peers.adopt(*connection)
            }
            Notice::Accepted(connection) if connection.channel() == Channel::Lane => {
                self.lanes.adopt(*connection, &self.state);
            }
            Notice::Accepted(connection) => self.clients.mesh.adopt(*connection),
            Notice::Vault(event) => self.machine.handle_vault(event, now, world!(self)),
            Notice::Fetch { id, from, outcome } => self.handle_fetch(id, from, outcome, now),
            Notice::Archive(Done::Written { archive, rank }) => self.machine.handle_copy(archive, rank, true),
            Notice::Archive(Done::LostFile { archive, rank, path }) => {
                /// After so many attempts, a stop is refused.
                const MOST_FAILURES: u32 = 6;
                self.state.archivist.late_captures.ranks.insert(rank);
                let reason = format!(
                    "{} was deleted or replaced just after rank {rank} had been captured with it open",
                    path.display()
                );
                self.state.archivist.give_up(
                    archive,
                    reason,
                    self.state.roster.archives.failures >= MOST_FAILURES,
                );
            }
            Notice::Archive(Done::Loaded { incarnation_id, number, checkpoint }) => {
                if self.machine.handle_loaded(incarnation_id, number, &checkpoint.manifest) {
                    self.state.fetched.insert(incarnation_id.rank, checkpoint);
                }
            }
            Notice::Store(trouble) => {
                self.store_report.note(trouble);
                self.report_store();
            }
            Notice::Errand(errand) => errand(self, now),
            Notice::ViewChanged => self.handle_view(now),
        }
    }

    fn report_store(&mut self) {
        if let Some(report) = self.store_report.owed(self.state.me, &self.view.roster) {
            self.state.member.propose(report);
        }
    }

    fn handle_view(&mut self, now: Time) {
        let view = self.state.member.view();
        if view == self.view {
            return;
        }
        self.view = view;
        self.state.roster = self.view.roster.clone();
        if self.state.fence.is_none() && self.view.roster.archives.cut > 0 {
            // Crashing is the one failure that the other machines are certain to handle.
            self.state.fence = Some(Fence::spawn(&self.state.job).expect("a thread can be started"));
        }
        self.state
            .rank_processes
            .values()
            .for_each(|rank_process| rank_process.pass_cut(self.view.roster.archives.cut));
        let ranks_here = own_disks::ranks_here(self.state.me, &self.view.roster);
        self.state.rank_processes.values().for_each(|it| own_disks::note_ranks_here(&it.board, ranks_here));
        self.state.cores = Cores::of(self.state.me, &self.view.roster);
        self.state.core_for_ticks = crate::cores::for_ticks(self.state.me, &self.view.roster);
        for rank_process in self.state.rank_processes.values() {
            self.state.cores.tell(rank_process, self.state.me, &self.view.roster);
        }
        self.machine.handle_roster(self.view.roster.clone(), now, world!(self));
        for (&id, _) in self.view.roster.machines.iter().filter(|(_, machine)| machine.lost) {
            self.peers.forget(id);
        }
        // One that the roster does not list yet has joined since.
        let machines = &self.view.roster.machines;
        self.state.vault.hang_up(|id| machines.get(&id).is_some_and(|machine| machine.lost));
        self.report_store();
        self.links.handle_view(&self.view);
        self.tuner.handle_view(&self.view, self.state.job.description().k);
        self.clients.show(self.state.me, &self.view);
    }

    fn handle_fetch(
        &mut self,
        id: CheckpointId,
        from: Option<MachineId>,
        outcome: Result<Fetched, String>,
        now: Time,
    ) {
        match (outcome, self.state.archivist.claim(id)) {
            (Ok(checkpoint), Some(part)) => {
                self.machine.handle_copy(part.archive, id.rank, false);
                self.state.archivist.write(part, id, checkpoint);
            }
            (Ok(checkpoint), None) => {
                if self.machine.handle_fetched(id, &checkpoint.manifest) {
                    self.state.fetched.insert(id.rank, checkpoint);
                }
            }
            (Err(reason), Some(crate::archivist::Part { archive, .. })) => {
                let reason = format!("the checkpoint of rank {} could not be fetched: {reason}", id.rank);
                self.state.archivist.give_up(archive, reason, false);
            }
            (Err(reason), None) => {
                let failure = VaultEvent::FetchFailed { id, from: from.unwrap_or(self.state.me), reason };
                self.machine.handle_vault(failure, now, world!(self));
            }
        }
    }
}
