//! Finds out whether this machine is *gray*: alive, but far worse at serving others than they are.
//!
//! Each machine probes the members of its ranks' replica sets, and tells each whether it lags far behind the rest. So neither
//! a busy computer nor a prober's own bad link accuses anybody. The accused machine judges, and reports to consensus.
//! One whose vault has been late tries its own store, since the cause may have passed.

use crate::blocking::{Blocking, Pending, Workers};
use regrow_protocol::message::Probe;
use regrow_protocol::roster::{Ailment, Gray, Proposal, Roster};
use regrow_protocol::{MachineId, Rank, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Just under two calm ticks, so that probes wake nobody who is not awake.
const PROBE_EVERY: Duration = Duration::from_millis(190);
const WINDOW: Duration = Duration::from_secs(5);
/// Only what an answer takes beyond the first counts as lag, and no more than the second.
const PROMPT: Duration = Duration::from_millis(30);
const LOST: Duration = Duration::from_secs(1);
/// A member lags if its mean lag in a window is this much more than so many times the others' median. One packet in 26 that
/// has to be sent again makes 6.5 ms.
const MARGIN: Duration = Duration::from_millis(5);
const TIMES: u32 = 6;
/// So many bad windows in a row make a machine gray, and so many more make it leave its replica sets.
const BAD_WINDOWS: u32 = 4;
const LASTING_WINDOWS: u32 = 24;
/// So many good ones end that. It doubles with each relapse, and is forgotten after as many as the most.
const GOOD_WINDOWS: std::ops::Range<u32> = 4..256;
const WATCHERS: usize = 4;
/// A store is slow if it takes this long to sync so many bytes.
const TRIAL: (Duration, usize) = (Duration::from_millis(250), 4 << 20);

#[derive(Default)]
pub struct Health {
    members: BTreeMap<MachineId, Member>,
    next_probe: Time,
    window_end: Time,
    /// The latest probe from each machine in this window.
    heard: BTreeMap<MachineId, Probe>,
    trial: Option<Pending<bool>>,
    verdict: Verdict,
}

#[derive(Default)]
struct Member {
    unanswered: VecDeque<Time>,
    lag: Duration,
    probes: u32,
    usual: Duration,
    lags: bool,
}

#[derive(Default)]
struct Verdict {
    gray: Option<Gray>,
    report: u64,
    /// Windows in a row, of one kind or the other.
    bad: u32,
    good: u32,
    /// Bad windows since it became gray.
    suffered: u32,
    relapses: u32,
}

impl Health {
    /// Gives the probes to send.
    pub fn probe(
        &mut self,
        members: impl FnOnce() -> BTreeSet<MachineId>,
        is_late_vault: impl Fn(MachineId) -> bool,
        now: Time,
    ) -> Vec<(MachineId, Probe)> {
        if now < self.next_probe {
            return Vec::new();
        }
        self.next_probe = now + PROBE_EVERY;
        let members = members();
        self.members.retain(|id, _| members.contains(id));
        let probe = |id| {
            let member = self.members.entry(id).or_default();
            member.settle(now.saturating_sub(LOST), now);
            member.unanswered.push_back(now);
            (id, Probe { sent: now, lags: member.lags, is_late_vault: is_late_vault(id) })
        };
        members.into_iter().map(probe).collect()
    }

    pub fn handle_probe(&mut self, from: MachineId, probe: Probe) {
        self.heard.insert(from, probe);
    }

    pub fn handle_answer(&mut self, from: MachineId, sent: Time, now: Time) {
        self.members.entry(from).and_modify(|member| member.settle(sent, now));
    }

    /// Call at each tick. Gives what consensus has to be told.
    pub fn tick(
        &mut self,
        me: MachineId,
        roster: &Roster,
        (store, workers): (&Path, &Workers),
        now: Time,
    ) -> Option<Proposal> {
        if now < self.window_end {
            return None;
        }
        self.window_end = now + WINDOW;
        self.compare_members();
        let heard = std::mem::take(&mut self.heard);
        let outcome = self.trial.as_ref().map(Pending::poll);
        let is_store_slow = matches!(outcome, Some(None | Some(Ok(true))));
        // A trial that hangs is not repeated.
        self.trial.take_if(|_| matches!(outcome, Some(Some(_))));
        let was_store_slow = self.verdict.gray.is_some_and(|gray| gray.ailment == Ailment::Store);
        if self.trial.is_none() && (was_store_slow || heard.values().any(|probe| probe.is_late_vault)) {
            let store = store.to_owned();
            self.trial = Some(workers.run("trial", move |blocking| is_slow(&store, blocking)));
        }
        let accusers = heard.values().filter(|probe| probe.lags).count();
        let lags = accusers > 0 && accusers >= heard.len().div_ceil(2).max(heard.len().min(2));
        self.verdict.follow(is_store_slow.then_some(Ailment::Store).or(lags.then_some(Ailment::Lag)));
        let Verdict { gray, report, .. } = self.verdict;
        (roster.gray.get(&me).copied() != gray).then_some(Proposal::Gray { machine: me, report, gray })
    }

    fn compare_members(&mut self) {
        let (means, usual): (Vec<_>, Vec<_>) = self.members.values_mut().map(Member::end_window).unzip();
        for (at, member) in self.members.values_mut().enumerate() {
            let mut others = [&usual[..at], &usual[at + 1..]].concat();
            others.sort_unstable();
            member.lags =
                others.get(others.len() / 2).is_some_and(|&usual| means[at] >= MARGIN + TIMES * usual);
        }
    }
}

impl Member {
    /// Gives its mean lag, and that or the mean of the last few windows. Where all stall at times, most have calm windows.
    fn end_window(&mut self) -> (Duration, Duration) {
        let mean = std::mem::take(&mut self.lag) / std::mem::take(&mut self.probes).max(1);
        self.usual = (3 * self.usual + mean) / 4;
        (mean, mean.max(self.usual))
    }

    /// Counts the probes that were sent by then. An answer stands for those before it too.
    fn settle(&mut self, through: Time, now: Time) {
        while let Some(sent) = self.unanswered.pop_front_if(|sent| *sent <= through) {
            self.lag += now.saturating_sub(sent).min(LOST).saturating_sub(PROMPT);
            self.probes += 1;
        }
    }
}

impl Verdict {
    fn follow(&mut self, ailment: Option<Ailment>) {
        let before = self.gray;
        if let Some(ailment) = ailment {
            (self.bad, self.good) = (self.bad + 1, 0);
            if self.gray.is_some() || self.bad >= BAD_WINDOWS {
                self.suffered += 1;
                let ailment = self.gray.map_or(ailment, |gray| gray.ailment);
                self.gray = Some(Gray { ailment, is_lasting: self.suffered > LASTING_WINDOWS });
            }
        } else {
            (self.bad, self.good) = (0, self.good.saturating_add(1));
            let needed = GOOD_WINDOWS.end.min(GOOD_WINDOWS.start << self.relapses.min(16));
            if self.gray.take_if(|_| self.good >= needed).is_some() {
                (self.suffered, self.good, self.relapses) = (0, 0, self.relapses + 1);
            } else if self.good >= GOOD_WINDOWS.end {
                self.relapses = 0;
            }
        }
        self.report += u64::from(self.gray != before);
    }
}

/// The replicas of these ranks. A machine that has left all sets is probed by a few hosts, or it would seem to be well.
pub fn probed_by(me: MachineId, ranks: impl Iterator<Item = Rank>, roster: &Roster) -> BTreeSet<MachineId> {
    let sets = ranks.filter_map(|rank| roster.placement(rank)?.sets.last());
    let is_watched = |id: &&MachineId| {
        let first = id.0 as usize % roster.hosts.len().max(1);
        roster.hosts.iter().cycle().skip(first).take(WATCHERS).any(|&host| host == me)
    };
    let gray = roster.gray.iter().filter(|(_, gray)| gray.is_lasting).map(|(id, _)| id).filter(is_watched);
    sets.flat_map(|set| set.members.iter()).chain(gray).copied().filter(|&id| id != me).collect()
}

#[expect(clippy::disallowed_methods, reason = "it has a `Blocking`")]
fn is_slow(store: &Path, _: &Blocking) -> std::io::Result<bool> {
    let (began, file) = (Instant::now(), tempfile::tempfile_in(store)?);
    file.write_all_at(&vec![1; TRIAL.1], 0)?;
    file.sync_all()?;
    Ok(began.elapsed() >= TRIAL.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five machines probe each other for so many seconds. Gives each change: the second, the machine, and what it became.
    fn changes(
        seconds: u64,
        round_trip_ms: impl Fn(u64, [u64; 2], u64) -> u64,
    ) -> Vec<(u64, u64, Option<bool>)> {
        let mut machines = Vec::from_iter((0..5).map(|_| Health::default()));
        let (mut roster, mut changes, workers) = (Roster::default(), Vec::new(), Workers::new(|| ()));
        for (step, me) in (5..seconds * 5).flat_map(|step| (0..5).map(move |me| (step, me))) {
            let (now, id) = (Duration::from_millis(200 * step), MachineId(me));
            let others = || (0..5).filter(|&other| other != me).map(MachineId).collect();
            for (to, probe) in machines[me as usize].probe(others, |_| false, now) {
                machines[to.0 as usize].handle_probe(id, probe);
                let noise = (step * 25 + me * 5 + to.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let noise = (noise ^ noise >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40;
                let took = Duration::from_millis(round_trip_ms(step / 5, [me, to.0], noise));
                machines[me as usize].handle_answer(to, now, now + took);
            }
            let report = machines[me as usize].tick(id, &roster, (Path::new("/"), &workers), now);
            if let Some(Proposal::Gray { gray, .. }) = report {
                let all = std::sync::Arc::make_mut(&mut roster.gray);
                all.remove(&id);
                all.extend(gray.map(|gray| (id, gray)));
                changes.push((step / 5, me, gray.map(|gray| gray.is_lasting)));
            }
        }
        changes
    }

    #[test]
    fn a_machine_that_loses_packets_is_gray_then_leaves_its_sets_and_serves_again_when_it_is_well() {
        let found = changes(300, |second, ends, noise| {
            u64::from(second < 200 && ends.contains(&2) && noise % 10 == 0) * 200
        });
        assert!(
            matches!(found[..], [(15..40, 2, Some(false)), (130..180, 2, Some(true)), (215..235, 2, None)]),
            "{found:?}"
        );
    }

    #[test]
    fn nobody_is_gray_on_a_busy_computer_or_for_one_pause_or_one_bad_link() {
        assert_eq!(changes(3000, |_, _, noise| noise % 400), []);
        assert_eq!(changes(3000, |_, _, noise| u64::from(noise % 30 == 0) * 300), []);
        assert_eq!(
            changes(100, |second, ends, _| u64::from((18..24).contains(&second) && ends.contains(&2)) * 900),
            []
        );
        assert_eq!(changes(100, |_, ends, _| u64::from(ends.iter().all(|&end| end < 2)) * 900), []);
    }

    #[test]
    fn a_machine_that_comes_and_goes_is_trusted_ever_later_and_is_not_replaced_in_its_sets_at_once() {
        let found = changes(600, |second, ends, _| u64::from(second % 90 < 30 && ends.contains(&2)) * 100);
        assert!(found.len() <= 6 && found[..4].iter().all(|change| change.2 != Some(true)), "{found:?}");
    }
}
