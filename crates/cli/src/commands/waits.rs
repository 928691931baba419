//! `regrow waits`: which rank waits for which, and in what call.

use crate::args::Question;
use crate::contact::survey::Survey;
use crate::words::wait_graph::WaitGraph;
use crate::words::{Result, answer, story};
use regrow_control::JobState;
use regrow_job::JobDir;
use regrow_protocol::rank::Need;
use regrow_protocol::{IncarnationId, Rank};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

pub fn waits(question: &Question) -> Result<i32> {
    let job = JobDir::open(&question.job)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    let graph = WaitGraph::of(&survey.view.roster, survey.reports.values());
    let deadlock = graph.deadlock().filter(|_| survey.view.state == JobState::Running);
    let states = (0..graph.ranks).map(|rank| (rank, state(&survey, &graph, rank)));
    if question.json {
        let ranks = Vec::from_iter(states.map(|(rank, state)| as_json(&survey, &graph, rank, state)));
        let deadlock = deadlock.map(|it| json!({"ranks": it.ranks, "cycle": it.cycle}));
        answer(json!({"deadlock": deadlock, "ranks": ranks}));
        return Ok(0);
    }
    deadlock.iter().flat_map(|deadlock| graph.report(deadlock)).for_each(answer);
    let mut others = BTreeMap::<&str, BTreeSet<Rank>>::new();
    states.for_each(|(rank, state)| _ = others.entry(state).or_default().insert(rank));
    others.iter().for_each(|(state, ranks)| answer(format_args!("{state}: {}", story::ranks(ranks))));
    graph.waits.keys().for_each(|&rank| answer(graph.sentence(rank)));
    Ok(0)
}

fn state(survey: &Survey, graph: &WaitGraph, rank: Rank) -> &'static str {
    let placement = &survey.view.roster.ranks[rank as usize];
    match survey.reports.get(&IncarnationId { rank, incarnation: placement.incarnation }) {
        _ if graph.exited.contains(&rank) => "exited",
        _ if placement.recovering => "recovering",
        None => "silent",
        Some(report) if report.stopped.is_some() => "stopped",
        Some(report) if report.wait.is_some() => "waiting",
        Some(_) => "computing",
    }
}

fn as_json(survey: &Survey, graph: &WaitGraph, rank: Rank, state: &str) -> Value {
    let (roster, wait) = (&survey.view.roster, graph.waits.get(&rank));
    let blocked = wait.and_then(|wait| wait.blocked.as_ref());
    let needs = blocked.map_or(&[][..], |blocked| &blocked.needs);
    let tag = |need: &Need| if let Need::Message { tag, .. } = need { *tag } else { None };
    json!({
        "rank": rank,
        "machine": roster.name(roster.ranks[rank as usize].machine),
        "state": state,
        "cause": wait.map(|wait| wait.awaited.name()),
        "call": blocked.map(|blocked| &blocked.call),
        "waited_ms": wait.map(|wait| wait.ms),
        "waits_for": Vec::from_iter(needs.iter().map(|need| need.peer())),
        "tags": Vec::from_iter(needs.iter().map(tag)),
    })
}
