//! `regrow status`: the job's machines and ranks, as JSON or as two tables.

use crate::args::Question;
use crate::contact::survey::Survey;
use crate::words::imbalance::Imbalance;
use crate::words::lateness::{self, Delay};
use crate::words::{Result, answer, count, say, spans, story, tuning, way_on};
use bytesize::ByteSize;
use regrow_control::{JobState, What};
use regrow_job::{Costs, Delays, Description, JobDir, Lateness, Pauses};
use regrow_protocol::roster::{Archived, Doubt, End, Stop};
use regrow_protocol::{Incarnation, IncarnationId, Rank};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

#[derive(Serialize)]
struct Status<'a> {
    state: JobState,
    can_lose: u32,
    k: u32,
    end: Option<&'a End>,
    doubts: &'a [Doubt],
    /// The machines whose stores are full or nearly so.
    full_stores: Vec<&'a str>,
    gray_machines: std::collections::BTreeMap<&'a str, regrow_protocol::roster::Ailment>,
    #[serde(flatten)]
    balance: Imbalance<'a>,
    /// The newest, which `regrow resume` would go on from.
    archive: Option<Archived>,
    /// The number of the one that is being made.
    archiving: Option<u64>,
    stopping: bool,
    resumes: u32,
    time_to_saved: Option<TimeToSaved>,
    /// The sum over the ranks.
    #[serde(serialize_with = "lateness::by_name")]
    lateness: Lateness,
    delays: Vec<Delay>,
    programs: Vec<ProgramStatus<'a>>,
    machines: Vec<MachineStatus<'a>>,
    ranks: Vec<RankStatus<'a>>,
}

#[derive(Serialize)]
struct ProgramStatus<'a> {
    path: &'a std::path::Path,
    args: &'a [String],
    first_rank: Rank,
    last_rank: Rank,
}

/// A pid that is not known is null, and never 0, which `kill` takes for the caller's whole group.
#[derive(Serialize)]
pub struct MachineStatus<'a> {
    pub name: &'a str,
    pub rack: &'a str,
    pub pid: Option<u32>,
    pub state: &'static str,
    pub address: SocketAddr,
    #[serde(flatten)]
    pub costs: Costs,
}

/// Of the receipts that held sends, on the machines that answered.
#[derive(Serialize)]
struct TimeToSaved {
    receipts: u64,
    p50_us: u64,
    p99_us: u64,
    longest_us: u64,
}

/// The counters are 0 while the rank's machine is silent.
#[derive(Serialize)]
pub struct RankStatus<'a> {
    pub rank: Rank,
    pub machine: &'a str,
    pub pid: Option<u32>,
    pub incarnation: Incarnation,
    pub checkpoints: u64,
    pub checkpoint_age_ms: u64,
    pub log_bytes: u64,
    pub log_budget_bytes: u64,
    pub spilled_bytes: u64,
    pub deliveries: u64,
    pub receipts_saved: u64,
    pub restored_deliveries: u64,
    pub payload_bytes: u64,
    pub pauses: Pauses,
    #[serde(serialize_with = "lateness::by_name")]
    pub lateness: Lateness,
    pub recovering: bool,
    pub replayed_percent: u8,
    pub stopped: Option<Stop>,
    pub exit: Option<i32>,
    /// Empty unless it is bound.
    pub cpus: Vec<u32>,
}

pub fn status(question: &Question) -> Result<i32> {
    let job = JobDir::open(&question.job)?;
    let survey = Survey::take(&job)?;
    if survey.answered.is_empty() && survey.end.is_none() && job.has_started() {
        say("no machine answers, and none has said how the job ended");
    }
    let machines = machines(job.description(), &survey);
    let ranks = ranks(&survey);
    let late = lateness_of(&ranks);
    let archives = &survey.view.roster.archives;
    let status = Status {
        state: survey.view.state,
        can_lose: survey.view.can_lose,
        k: job.description().k,
        end: survey.end.as_ref(),
        doubts: &survey.view.roster.doubts,
        full_stores: survey.view.roster.full_stores.iter().map(|&id| survey.view.roster.name(id)).collect(),
        gray_machines: survey
            .view
            .roster
            .gray
            .iter()
            .map(|(&id, it)| (survey.view.roster.name(id), it.ailment))
            .collect(),
        balance: if survey.end.is_none() { Imbalance::of(&survey.view.roster) } else { Imbalance::default() },
        archive: job.newest_archive(),
        archiving: archives.attempt.filter(|_| survey.end.is_none()).map(|attempt| attempt.number),
        stopping: archives.is_stopping && survey.end.is_none(),
        resumes: job.leg(),
        time_to_saved: time_to_saved(&machines),
        lateness: lateness::total(&late),
        delays: lateness::delays(late),
        programs: Vec::from_iter(job.description().program_ranks().map(|(program, ranks)| ProgramStatus {
            path: &program.path,
            args: &program.args,
            first_rank: ranks.start,
            last_rank: ranks.end.saturating_sub(1),
        })),
        machines,
        ranks,
    };
    answer(if question.json {
        serde_json::to_string(&status).expect("every key is a string")
    } else {
        status.tables()
    });
    Ok(0)
}

/// One entry for each name, in the order of the job's list. A machine that has returned hides its former lives.
pub fn machines<'a>(description: &'a Description, survey: &'a Survey) -> Vec<MachineStatus<'a>> {
    let Survey { view, .. } = survey;
    let mut by_name = BTreeMap::new();
    // The roster forgets all but the latest machines that have gone.
    let was_drained = BTreeMap::from_iter(view.events.iter().filter_map(|event| match &event.what {
        What::MachineDrained { machine } => Some((machine, true)),
        What::MachineLost { machine, .. } => Some((machine, false)),
        _ => None,
    }));
    for host in &description.hosts {
        let state = match survey.failed.contains_key(&host.address) || survey.answered.is_empty() {
            _ if was_drained.get(&host.name) == Some(&true) => "drained",
            _ if !view.roster.machines.is_empty() || view.state == JobState::Halted => "lost",
            true => "suspect",
            false => "up",
        };
        let (name, rack) = (host.name.as_str(), host.rack.as_str());
        by_name.insert(
            name,
            MachineStatus { name, rack, pid: None, state, address: host.address, costs: Costs::default() },
        );
    }
    let departed = view.roster.departed.iter().filter_map(|id| view.roster.machines.get_key_value(id));
    for (id, machine) in departed.chain(view.roster.machines.iter().filter(|(_, machine)| !machine.lost)) {
        let state = match survey.has_missed(*id) || view.suspects.contains(id) {
            _ if view.roster.is_drained(*id) => "drained",
            _ if machine.lost => "lost",
            true => "suspect",
            false if view.roster.is_draining(*id) => "draining",
            false => "up",
        };
        let (name, rack) = (machine.name.as_str(), machine.rack.as_str());
        let costs = survey.answered.get(id).or(survey.left.get(name)).cloned().unwrap_or_default();
        by_name.insert(
            name,
            MachineStatus { name, rack, pid: Some(machine.pid), state, address: machine.address, costs },
        );
    }
    let founders: Vec<_> =
        description.hosts.iter().filter_map(|host| by_name.remove(host.name.as_str())).collect();
    founders.into_iter().chain(by_name.into_values()).collect()
}

fn time_to_saved(machines: &[MachineStatus]) -> Option<TimeToSaved> {
    let delays = Delays::sum(machines.iter().map(|machine| &machine.costs.time_to_saved));
    Some(TimeToSaved {
        receipts: delays.count(),
        p50_us: delays.percentile(50)?,
        p99_us: delays.percentile(99)?,
        longest_us: delays.percentile(100)?,
    })
}

pub fn ranks(survey: &Survey) -> Vec<RankStatus<'_>> {
    let roster = &survey.view.roster;
    let placements = (0..).zip(roster.ranks.iter());
    let statuses = placements.map(|(rank, placement)| {
        let incarnation = placement.incarnation;
        let report = survey.reports.get(&IncarnationId { rank, incarnation }).cloned().unwrap_or_default();
        RankStatus {
            rank,
            machine: roster.name(placement.machine),
            pid: Some(report.pid).filter(|&pid| pid != 0),
            incarnation,
            checkpoints: report.checkpoints,
            checkpoint_age_ms: report.checkpoint_age_ms,
            log_bytes: report.log_bytes,
            log_budget_bytes: report.log_budget_bytes,
            spilled_bytes: report.spilled_bytes,
            deliveries: report.deliveries,
            receipts_saved: report.receipts_saved,
            restored_deliveries: report.restored_deliveries,
            payload_bytes: report.payload_bytes,
            pauses: report.pauses,
            lateness: report.lateness,
            recovering: placement.recovering,
            replayed_percent: if placement.recovering { report.replayed_percent } else { 100 },
            stopped: report.stopped.filter(|_| survey.end.is_none()),
            exit: placement.exit,
            cpus: report.cpus,
        }
    });
    statuses.collect()
}

pub fn lateness_of(ranks: &[RankStatus]) -> Vec<(Rank, Lateness)> {
    ranks.iter().map(|rank| (rank.rank, rank.lateness)).collect()
}

/// Which of `ranks` are stopped, and what to do.
pub fn stops(ranks: &[RankStatus]) -> Vec<String> {
    story::stops(ranks.iter().filter_map(|rank| {
        let Stop { pid, by } = rank.stopped?;
        Some(What::RankStopped { rank: rank.rank, machine: rank.machine.into(), pid, by })
    }))
}

impl Status<'_> {
    fn tables(&self) -> String {
        let (state, k) = (self.state, self.k);
        let view_summary = match self.end {
            Some(End { code, report, .. }) => {
                format!("{state} with code {code}. {report}").trim_end().to_owned()
            }
            None => format!("{state}; k = {k}; can lose {} now", count(self.can_lose as usize, "machine")),
        };
        let archive = self.archive.map(|archive| {
            format!(
                "\nnewest archive: {}, of {}, {}",
                archive.number,
                way_on::when(&archive),
                ByteSize(archive.bytes)
            )
        });
        let archiving = self.archiving.map(|number| {
            format!("\nwriting archive {number}{}", if self.stopping { ", and then stopping" } else { "" })
        });
        let doubts = self.doubts.iter().map(|doubt| format!("\nthe answer may be wrong: {doubt}"));
        // The report of an end with code 1 has them already.
        let doubts = doubts.filter(|_| self.end.is_none_or(|end| end.code != 1));
        let stores =
            self.full_stores.iter().map(|name| format!("\nthe store of {name} is full or nearly so"));
        let gray = self.gray_machines.iter().map(|(name, ailment)| format!("\n{name} {ailment}"));
        let stops = stops(&self.ranks).into_iter().map(|line| format!("\n{line}"));
        let slow = lateness::summary(&self.delays).into_iter().map(|line| format!("\n{line}"));
        let costs = || self.machines.iter().filter(|it| it.state != "lost").map(|machine| &machine.costs);
        let budgets = self.ranks.iter().map(|rank| rank.log_budget_bytes).filter(|&bytes| bytes > 0);
        let pool = costs().filter_map(|costs| costs.tuning.log_pool_bytes).min();
        let chosen =
            [tuning::shortest(costs()).map(tuning::interval), pool.and_then(|it| tuning::logs(budgets, it))];
        let chosen = chosen.into_iter().flatten().map(|line| format!("\n{line}"));
        let view_summary = String::from_iter(
            [view_summary]
                .into_iter()
                .chain(doubts)
                .chain(stores)
                .chain(gray)
                .chain(self.balance.lines().into_iter().map(|line| format!("\n{line}")))
                .chain(archive)
                .chain(archiving)
                .chain(chosen)
                .chain(crate::words::verbs::lines(&self.machines).into_iter().map(|line| format!("\n{line}")))
                .chain(stops)
                .chain(slow),
        );
        let pid = |pid: Option<u32>| pid.map_or("-".to_owned(), |pid| pid.to_string());
        let mut ranks_on = BTreeMap::<_, Vec<_>>::new();
        self.ranks.iter().for_each(|rank| ranks_on.entry(rank.machine).or_default().push(rank.rank));
        let machines = self.machines.iter().map(|machine| {
            let MachineStatus { name, rack, state, address, .. } = *machine;
            let ranks = spans(ranks_on.remove(name).unwrap_or_default());
            [name.to_owned(), rack.to_owned(), state.to_owned(), address.to_string(), pid(machine.pid), ranks]
        });
        let silent =
            BTreeSet::from_iter(self.machines.iter().filter(|it| it.state == "suspect").map(|it| it.name));
        let ranks = self.ranks.iter().map(|rank| {
            let state = match rank.exit {
                _ if rank.stopped.is_some() => "stopped".to_owned(),
                Some(code) => format!("exited {code}"),
                None if self.end.is_some() => "ended".to_owned(),
                None if silent.contains(rank.machine) => "unknown".to_owned(),
                None if rank.recovering => "replaying".to_owned(),
                None => "running".to_owned(),
            };
            [
                rank.rank.to_string(),
                rank.machine.to_owned(),
                state,
                pid(rank.pid),
                rank.incarnation.to_string(),
                rank.checkpoints.to_string(),
                ByteSize(rank.log_bytes).to_string(),
                ByteSize(rank.spilled_bytes).to_string(),
                rank.deliveries.to_string(),
                rank.receipts_saved.to_string(),
            ]
        });
        let mut parts = vec![view_summary, table("MACHINE RACK STATE ADDRESS PID RANKS", machines)];
        if self.programs.len() > 1 {
            let row =
                |it: &ProgramStatus| [it.path.display().to_string(), spans(it.first_rank..=it.last_rank)];
            parts.push(table("PROGRAM RANKS", self.programs.iter().map(row)));
        }
        if !self.ranks.is_empty() {
            parts.push(table(
                "RANK MACHINE STATE PID INCARNATION CHECKPOINTS LOG SPILLED DELIVERIES SAVED",
                ranks,
            ));
        }
        if self.ranks.iter().any(|rank| !rank.cpus.is_empty()) {
            let row = |it: &RankStatus| {
                [it.rank.to_string(), it.machine.to_owned(), spans(it.cpus.iter().copied())]
            };
            parts.push(table(
                "RANK MACHINE CPUS",
                self.ranks.iter().filter(|it| !it.cpus.is_empty()).map(row),
            ));
        }
        if !self.delays.is_empty() {
            let rows = self.delays.iter().map(|delay| delay.row(&self.lateness));
            parts.push(table("DELAY SENDS LASTED COST AT-MOST LATE", rows));
        }
        let forecasts = lateness::forecasts(&lateness_of(&self.ranks));
        if !forecasts.is_empty() {
            parts.push(table("OUTCOME MISSED UNFORECAST MOST", forecasts.into_iter()));
        }
        parts.join("\n\n")
    }
}

/// A crate for tables took twice as long over 4,096 rows as all the rest of `status`.
fn table<const COLUMNS: usize>(headings: &str, rows: impl Iterator<Item = [String; COLUMNS]>) -> String {
    let headings = Vec::from_iter(headings.split(' ').map(String::from));
    let rows: Vec<_> = [headings].into_iter().chain(rows.map(Vec::from)).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len() + 2).max().unwrap_or(0));
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        String::from_iter(cells).trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
