//! What a console does once the job's end is known: the last output, the summary, and the exit code.

use super::{Console, Ending};
use crate::signals::Signals;
use crate::words::{lateness, way_on};
use regrow_job::Farewell;
use regrow_protocol::roster::End;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::Duration;

impl Console {
    /// Completes the journal, and has the printer finish with `ending`'s report. Gives the job's code.
    pub fn conclude(&mut self, ending: Ending) -> i32 {
        // A guess gives way to a farewell that has only now been written.
        let last = self.job.last_farewell();
        let Ending { end, committed } = match &last {
            Some(Farewell { end, committed: true, .. }) => Ending { end: end.clone(), committed: true },
            _ => ending,
        };
        let code = end.code;
        self.narrator.tell(&self.verdict.view().events).iter().for_each(|line| self.printer.say(line));
        self.take_over();
        if let Some(mut collector) = self.collector.take() {
            let gathered = collector.gather_left_output(committed).and_then(|()| collector.sync());
            self.check_journal(gathered);
        }
        self.hang_up();
        let is_stopped = last.as_ref().is_some_and(|last| last.view.roster.is_stopped())
            || self.view().roster.is_stopped();
        let report = way_on::after(&end, is_stopped, &self.job);
        let report = if end.halted { format!("halted: {report}") } else { report };
        let mut last_words = self.summary(last.as_ref(), &end);
        last_words.extend(Some(report).filter(|report| !report.is_empty()));
        self.printer.finish(last_words, is_stopped);
        // Daemons that were killed, or have their own copy of the directory, leave no farewell here.
        if last.is_none_or(|last| committed && !last.committed) {
            let (machine, view) = ("console".to_owned(), self.view().clone());
            // Only a later `regrow status` misses it, and says that no machine answers.
            let _ = self.job.say_farewell(&Farewell {
                machine,
                view,
                ranks: Vec::new(),
                costs: [].into(),
                end,
                committed,
            });
        }
        // Such a job is never resumed, and the records keep files that it has deleted from giving up their room.
        if committed && code == 0 {
            let _ = regrow_undo::Undo::in_job(self.job.path()).forget_before(u64::MAX);
        }
        code
    }

    /// Gives the job's `code`, unless that would claim success for output that was not delivered.
    pub fn wait_for_printer(&self, code: i32, signals: Option<&Signals>) -> i32 {
        while !self.printer.has_finished() {
            if let Some(signal) = signals.and_then(Signals::take) {
                return 128 + signal;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        let unprinted = self.printer.failure().is_some_and(|failure| failure != ErrorKind::BrokenPipe);
        if code == 0 && (unprinted || self.journal_has_failed) { 1 } else { code }
    }

    fn summary(&mut self, last: Option<&Farewell>, end: &End) -> Vec<String> {
        let own = self.verdict.view();
        let left = last.map(|last| &last.view).filter(|left| left.roster.version > own.roster.version);
        let unheard = self.verdict.since_quorum(self.now).unwrap_or_default();
        let chronicle = self.annals.close(&self.job, left.unwrap_or(own), end, unheard);
        let summary = [chronicle.summary(), last.map(slowness).unwrap_or_default()].concat();
        match (chronicle.failures.is_empty(), self.is_terse) {
            (true, true) => Vec::new(),
            (false, false) => {
                let hint = format!("for a timeline: regrow report {}", self.job.path().display());
                [summary, vec![hint]].concat()
            }
            _ => summary,
        }
    }
}

/// Says nothing unless every rank is accounted for, since the one that is missing may have been the busiest.
fn slowness(Farewell { view, ranks, .. }: &Farewell) -> Vec<String> {
    let latest = ranks
        .iter()
        .filter(|it| view.roster.placement(it.rank).is_some_and(|now| now.incarnation == it.incarnation));
    let latest = BTreeMap::from_iter(latest.map(|it| (it.rank, it.lateness)));
    if latest.len() < view.roster.ranks.len() {
        Vec::new()
    } else {
        lateness::summary(&lateness::delays(latest))
    }
}
