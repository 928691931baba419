//! Lets the world outside use the rank's receipts.

use crate::link::Link;
use crate::program_buffer::ProgramBuffer;
use regrow_protocol::rank::{Engine, Recalled, Stall};
use regrow_protocol::receipt::{Call, Outcome};
use regrow_shm::Record;
use std::time::Duration;

/// A change to a file is begun only with this much of the lease left.
const LEASE_SLACK: Duration = Duration::from_millis(500);

pub struct Recorder<'a> {
    pub engine: &'a mut Engine<ProgramBuffer>,
    pub link: &'a mut Link,
    pub progress: u64,
    pub has_joined: bool,
    pub is_provisional: bool,
}

pub fn finish_recall(engine: &mut Engine<ProgramBuffer>, link: &mut Link) -> Recalled {
    loop {
        match engine.poll_recall(link) {
            Ok(recalled) => return recalled,
            Err(Stall::Pending) => _ = link.wait(Duration::MAX, || false),
            Err(stall) => link.halt(stall.reason()),
        }
    }
}

impl regrow_interpose::Recorder for Recorder<'_> {
    fn recall(&mut self) -> Recalled {
        self.engine.begin();
        finish_recall(self.engine, self.link)
    }

    fn glance(&mut self, shares_number: bool) -> Recalled {
        if !shares_number {
            self.engine.begin_glance();
        }
        finish_recall(self.engine, self.link)
    }

    fn peek(&self) -> Option<Option<Outcome>> {
        self.engine.peek()
    }

    fn peek_at_glances(&self, visit: &mut dyn FnMut(Call, Outcome) -> bool) -> bool {
        self.engine.glances_ahead().all(|(call, outcome)| visit(call, outcome))
    }

    fn position(&self) -> (Call, u64) {
        self.engine.position()
    }

    fn progress(&self) -> u64 {
        self.progress
    }

    fn take_skipped_glances(&mut self) -> Vec<(Call, Outcome)> {
        self.engine.take_skipped_glances()
    }

    fn note(&mut self, outcome: Option<Outcome>) {
        self.engine.note(self.link, outcome);
    }

    fn pass(&mut self) {
        self.engine.pass();
    }

    fn is_replaying_receipts(&self) -> bool {
        self.engine.is_replaying_receipts()
    }

    fn is_in_replay(&self) -> bool {
        self.engine.is_in_replay()
    }

    fn owes_sends(&mut self) -> bool {
        self.link.daemon().is_some_and(|daemon| daemon.owes_sends())
    }

    fn has_joined(&self) -> bool {
        self.has_joined
    }

    fn await_lease(&mut self) {
        if self.is_provisional {
            regrow_interpose::before_change(
                "used a file from a second thread while the first was in MPI_Init",
            );
        }
        match self.link.daemon() {
            Some(daemon) if daemon.is_muted() => {
                regrow_interpose::before_change("made a change after it had started another program");
                regrow_interpose::await_lease_of_script()
            }
            Some(daemon) => daemon.await_lease(LEASE_SLACK),
            None => {}
        }
    }

    fn lease_end(&mut self) -> Option<Duration> {
        let daemon = self.link.daemon()?;
        let board = daemon.is_muted().then(regrow_shm::Board::inherited).flatten();
        Some(board.map_or_else(|| daemon.lease_end(), |board| board.lease()))
    }

    fn cut(&mut self) -> u64 {
        self.link.daemon().map_or(0, |daemon| daemon.cut())
    }

    fn mute(&mut self) {
        self.link.daemon().into_iter().for_each(|daemon| daemon.set_muted(true));
    }

    fn warn(&mut self, text: String) {
        if let Some(daemon) = self.link.daemon() {
            daemon.tell(&Record::Warn(text));
        }
    }

    fn forbid_moves(&mut self, text: String) {
        if let Some(daemon) = self.link.daemon() {
            daemon.tell(&Record::ForbidsMoves(text));
        }
    }

    fn halt(&mut self, reason: String) -> ! {
        self.link.halt(reason)
    }

    fn leave_machine(&mut self, reason: String) -> ! {
        self.link.give_up(Record::Unfit, reason)
    }
}
