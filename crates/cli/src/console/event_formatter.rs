//! Tells the job's events in a few lines for each failure, however many ranks it hit. Pure.

use crate::words::story::{self, ranks};
use crate::words::units::{date_and_time, duration};
use regrow_control::{Event, View, What};
use regrow_protocol::{Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// Machines that fall silent together are found one by one, and each is an event.
const RETELL_MS: u64 = 5000;
/// The ranks of one machine stop waiting for their leases at nearly the same moment.
const WORTH_TELLING_MS: u64 = 200;
/// Longer than an election takes, or a search for the machines that are left.
const TELL_OF_NO_QUORUM: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct EventFormatter {
    /// The number of the last event told.
    told: u64,
    held_since: Option<Time>,
    /// The ranks restarted since the job was last whole, and when the first of them was.
    restarted: BTreeSet<Rank>,
    since_ms: u64,
    /// For how long its machine had been silent by then.
    silent_ms: u64,
    /// When a machine was last lost, and after how long a silence.
    last_loss: (u64, u64),
    replaying: BTreeSet<Rank>,
    /// When the latest recovery was told to be over, and the time that it had lost by then.
    recovered: Option<(u64, u64)>,
    redundancy_lost: bool,
    /// When the present wait was last told of.
    waiting_ms: Option<u64>,
    has_no_quorum: bool,
}

impl EventFormatter {
    /// One that says nothing of `earlier` events.
    pub fn after(earlier: &[Event]) -> EventFormatter {
        EventFormatter { told: earlier.last().map_or(0, |event| event.number), ..EventFormatter::default() }
    }

    /// Like [`tell`](Self::tell), but a rack is lost in several decisions, so it waits a little for the rest.
    /// The same goes for the many ranks that one file server stops.
    pub fn follow(&mut self, view: &View, now: Time) -> Vec<String> {
        let new = self.untold(&view.events);
        let is_stop =
            |event: &Event| matches!(event.what, What::RankStopped { .. } | What::RankContinued { .. });
        let is_spreading = !view.suspects.is_empty() || new.iter().all(is_stop);
        let may_grow = is_spreading && !new.is_empty() && new.iter().all(is_part_of_loss);
        if may_grow && now < *self.held_since.get_or_insert(now) + LONGEST_HOLD {
            return Vec::new();
        }
        self.held_since = None;
        self.tell(&view.events)
    }

    /// Without a quorum there are no events, and a log would stay silent until the job halts.
    pub fn follow_quorum(&mut self, unheard: Duration, unix_ms: u64) -> Option<String> {
        let is_gone = unheard >= TELL_OF_NO_QUORUM;
        let line = match (std::mem::replace(&mut self.has_no_quorum, is_gone), is_gone) {
            (false, true) => "too few machines answer for the job to decide anything; waiting for them",
            (true, false) => "enough machines answer again",
            _ => return None,
        };
        Some(format!("{} {line}", date_and_time(unix_ms)))
    }

    pub fn has_told_of_no_quorum(&self) -> bool {
        self.has_no_quorum
    }

    /// The lines for those of `events` that have not been told, each starting with its time.
    pub fn tell(&mut self, events: &[Event]) -> Vec<String> {
        let new = self.untold(events);
        self.told = new.last().map_or(self.told, |event| event.number);
        let mut lines = Vec::new();
        for run in
            new.chunk_by(|a, b| is_part_of_loss(a) && is_part_of_loss(b) && story::is_same_episode(a, b))
        {
            let of_kind = |is_kind: fn(&What) -> bool| run.iter().filter(move |event| is_kind(&event.what));
            let together = of_kind(is_told_together);
            lines.extend(
                story::condense(&Vec::from_iter(together.cloned()))
                    .iter()
                    .map(|(event, line)| dated(event, line)),
            );
            let restarts = of_kind(|what| matches!(what, What::RankRestarted { .. }));
            lines.extend(restarts.clone().next().map(|first| dated(first, &story::restarts(restarts))));
            lines.extend(run.iter().filter_map(|event| Some(dated(event, &self.line(event)?))));
        }
        lines
    }

    fn untold<'a>(&self, events: &'a [Event]) -> &'a [Event] {
        &events[events.partition_point(|event| event.number <= self.told)..]
    }

    /// Machines that come and go, moves, stops and restarts are only noted. `tell` gives them a line together.
    fn line(&mut self, event: &Event) -> Option<String> {
        match event.what {
            What::RankRestarted { rank, .. } => {
                if self.restarted.is_empty() {
                    self.since_ms = event.unix_ms;
                    self.silent_ms = if self.last_loss.0 == event.unix_ms { self.last_loss.1 } else { 0 };
                }
                self.restarted.insert(rank);
                self.replaying.insert(rank);
                None
            }
            What::RankCaughtUp { rank, .. } => (self.replaying.remove(&rank) && self.replaying.is_empty())
                .then(|| {
                    let took_ms = event.unix_ms.saturating_sub(self.since_ms);
                    self.recovered = Some((event.unix_ms, took_ms + self.silent_ms));
                    format!(
                        "recovered: {} caught up in {}; time lost {}",
                        ranks(&std::mem::take(&mut self.restarted)),
                        duration(took_ms),
                        duration(took_ms + self.silent_ms),
                    )
                }),
            // A rank may catch up, and only then come to a change of a file, for which it has to wait.
            What::RankAwaitedLease { rank, waited_ms } if self.replaying.is_empty() => {
                let (told_ms, lost_ms) = self.recovered?;
                let more_ms = waited_ms.min(event.unix_ms.saturating_sub(told_ms));
                (more_ms >= WORTH_TELLING_MS).then(|| {
                    self.recovered = Some((event.unix_ms, lost_ms + more_ms));
                    format!(
                        "recovered: rank {rank} has also waited {} to change a file; time lost {} in all",
                        duration(more_ms),
                        duration(lost_ms + more_ms),
                    )
                })
            }
            What::MachineLost { silent_ms, .. } => {
                self.last_loss = (event.unix_ms, silent_ms);
                self.redundancy_lost = true;
                None
            }
            What::CopiesLost { .. } => {
                self.redundancy_lost = true;
                Some(story::line(&event.what))
            }
            What::RedundancyRestored { .. } => {
                std::mem::take(&mut self.redundancy_lost).then(|| event.what.to_string())
            }
            _ if is_told_together(&event.what) => None,
            What::Waiting { .. } if self.waiting_ms.is_some_and(|told| event.unix_ms < told + RETELL_MS) => {
                None
            }
            What::Waiting { .. } | What::WaitOver => {
                self.waiting_ms = (event.what != What::WaitOver).then_some(event.unix_ms);
                Some(story::line(&event.what))
            }
            // The end is told last of all, after the program's output.
            What::Started { .. }
            | What::RankRestored { .. }
            | What::RankAwaitedLease { .. }
            | What::Ended(_) => None,
            _ => Some(story::line(&event.what)),
        }
    }
}

fn dated(event: &Event, line: &str) -> String {
    format!("{} {line}", date_and_time(event.unix_ms))
}

fn is_told_together(what: &What) -> bool {
    matches!(
        what,
        What::MachineLost { .. }
            | What::MachineJoined { .. }
            | What::MachineSignalled { .. }
            | What::MachineDrained { .. }
            | What::RankMoved { .. }
            | What::RankStopped { .. }
            | What::RankContinued { .. }
    )
}

fn is_part_of_loss(event: &Event) -> bool {
    story::is_common(&event.what) && !matches!(event.what, What::Waiting { .. })
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::MachineId;
    use regrow_protocol::roster::StoppedBy;

    #[test]
    fn a_quorum_that_goes_and_comes_back_is_told_once_each_way() {
        let mut event_formatter = EventFormatter::default();
        let told = [1, 3, 0, 11, 12, 0, 1]
            .map(|s| event_formatter.follow_quorum(Duration::from_secs(s), 0).is_some());
        assert_eq!(told, [false, false, false, true, false, true, false]);
    }

    #[test]
    fn a_wait_for_a_lease_after_catching_up_is_added_once_to_the_time_lost() {
        let restart =
            |rank| What::RankRestarted { rank, incarnation: 1, machine: "m8".into(), reason: "".into() };
        let caught_up = |rank| What::RankCaughtUp { rank, incarnation: 1 };
        let awaited = |rank| What::RankAwaitedLease { rank, waited_ms: 1800 };
        let story = [
            (0, restart(4)),
            (0, restart(5)),
            (400, caught_up(4)),
            (500, caught_up(5)),
            (2500, awaited(4)),
            (2510, awaited(5)),
        ];
        let events = (1..).zip(story).map(|(number, (unix_ms, what))| Event { number, unix_ms, what });
        let lines = EventFormatter::default().tell(&Vec::from_iter(events));
        assert!(lines.len() == 3 && lines[2].ends_with("time lost 2.3 s in all"), "{lines:?}");
    }

    #[test]
    fn a_lost_rack_is_told_in_four_lines() {
        let (mut event_formatter, events) = (EventFormatter::default(), story::tests::loss_of(32));
        let mut follow = |told: usize, suspects: &[MachineId]| {
            let (events, suspects) =
                (events[..told].to_vec().into(), BTreeSet::from_iter(suspects.to_vec()).into());
            event_formatter.follow(&View { events, suspects, ..View::default() }, Time::ZERO)
        };
        let lines = [follow(1, &[]), follow(181, &[MachineId(1)]), follow(events.len(), &[])].concat();
        assert_eq!(lines.len(), 4, "{lines:?}");
    }

    #[test]
    fn the_ranks_that_one_file_server_stops_are_told_in_one_line() {
        let (by, mut event_formatter) = (StoppedBy::FileSystem, EventFormatter::default());
        let stopped = |rank| What::RankStopped { rank, machine: format!("m{}", rank / 8), pid: 7, by };
        let events =
            (1..).zip(0..512).map(|(number, rank)| Event { number, unix_ms: number, what: stopped(rank) });
        let mut follow = |told, now| {
            event_formatter.follow(
                &View { events: Vec::from_iter(events.clone().take(told)).into(), ..View::default() },
                now,
            )
        };
        let lines = [follow(100, Time::ZERO), follow(512, LONGEST_HOLD)].concat();
        assert!(lines.len() == 1 && lines[0].contains("ranks 0-511 on m0 to m63 are stopped"), "{lines:?}");
    }

    #[test]
    fn a_lost_machine_is_told_once_and_in_four_lines() {
        let restart = |rank| What::RankRestarted {
            rank,
            incarnation: 1,
            machine: "m8".into(),
            reason: "m1 was lost".into(),
        };
        let mut story = vec![What::Started { ranks: 32, machines: 8 }];
        story.push(What::MachineLost {
            machine: "m1".into(),
            rack: "r0".into(),
            reason: "silent".into(),
            silent_ms: 100,
        });
        story.extend((4..8).map(restart));
        story.extend((4..8).map(|rank| What::RankRestored { rank, incarnation: 1, checkpoint: 2 }));
        story.extend((4..8).map(|rank| What::RankCaughtUp { rank, incarnation: 1 }));
        story.push(What::RedundancyRestored { can_lose: 2 });
        // The loss and the restarts are one decision.
        let unix_ms = |number: u64| 100 * if (2..=6).contains(&number) { 3 } else { number };
        let events: Vec<_> =
            (1..).zip(story).map(|(number, what)| Event { number, unix_ms: unix_ms(number), what }).collect();

        let mut event_formatter = EventFormatter::default();
        let lines =
            [&events[..12], &events[..3], &events[5..]].map(|view| event_formatter.tell(view)).concat();
        assert_eq!(lines.len(), 4, "{lines:?}");
        assert_eq!(
            lines[1..3],
            [
                dated(&events[2], "restarting ranks 4-7 on m8: m1 was lost"),
                dated(&events[13], "recovered: ranks 4-7 caught up in 1.1 s; time lost 1.2 s")
            ]
        );
    }
}
