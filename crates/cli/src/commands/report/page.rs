//! The report's page: totals, the chart, and a row for each failure. `maud` escapes all that goes in.

use super::chart::{self, chart};
use crate::words::timeline::{Failure, Outcome, Timeline};
use crate::words::units::{date_and_time, duration, local, percent};
use crate::words::{count, lateness, story};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use regrow_control::JobState;
use regrow_job::{Cause, Lateness, Waits};
use regrow_protocol::Rank;
use std::collections::BTreeMap;

const MOST_REPEATERS: usize = 8;

pub struct Page<'a> {
    pub name: &'a str,
    pub program: &'a str,
    pub ranks: u32,
    pub k: u32,
    pub state: JobState,
    pub timeline: &'a Timeline,
    /// Of the latest leg, on the machines that are left.
    pub waits: Waits,
    /// Of the latest incarnation of each rank.
    pub lateness: &'a [(Rank, Lateness)],
    pub written_ms: u64,
}

impl Page<'_> {
    pub fn html(&self) -> String {
        let timeline = self.timeline;
        let end = timeline.legs.last().and_then(|leg| leg.end.as_ref());
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                    title { (self.name) ": Regrow report" }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    h1 { (self.name) " " span class={ "state " (self.state) } { (self.state) } }
                    p.faint {
                        code { (self.program) } ", " (count(self.ranks as usize, "rank")) ", k = " (self.k)
                        @if let Some(leg) = timeline.legs.first() { ". Started " (date_and_time(leg.began_ms)) }
                        @if let Some(end) = end { ". Exit code " (end.code) } "."
                    }
                    @if let Some(end) = end.filter(|end| !end.report.is_empty()) {
                        p.notice.halted[end.halted] { @if end.halted { b { "Halted: " } } (end.report) }
                    }
                    @if timeline.missing > 0 { p.notice {
                        (count(timeline.missing as usize, "event")) " from while no console was attached are left out."
                    } }
                    (self.totals())
                    h2 { "Timeline" }
                    (chart(timeline))
                    (self.waits())
                    (self.delays())
                    (self.failures())
                    (self.others())
                    p.faint {
                        "Written by Regrow " (env!("CARGO_PKG_VERSION")) " at " (date_and_time(self.written_ms))
                        ". Times are in " (local(self.written_ms).strftime("%Z (%:z)")) "."
                    }
                }
            }
        };
        page.into_string()
    }

    fn totals(&self) -> Markup {
        let timeline = self.timeline;
        let total = |name: &str, value: String, remark: String| {
            html! { div { small { (name) } strong { (value) } small { (remark) } } }
        };
        let survived = match (timeline.survived().count(), timeline.failures.len()) {
            (survived, all) if survived == all => all.to_string(),
            (survived, all) => format!("{survived} of {all}"),
        };
        let toll = Some(timeline.toll()).filter(|toll| !toll.is_empty());
        let remarks = Vec::from_iter(toll.into_iter().chain(timeline.others_by_outcome()));
        let legs =
            if timeline.legs.len() > 1 { format!("in {} legs", timeline.legs.len()) } else { String::new() };
        html! { .totals {
            (total("Ran for", duration(timeline.ran_ms()), legs))
            (total("Failures survived", survived, remarks.join("; ")))
            (total("Time lost", duration(timeline.lost_ms()), format!("{} of the time", percent(timeline.share_lost()))))
            @if let Some(newest) = timeline.archives.last() {
                (total("Archives", timeline.archives.len().to_string(), format!("newest {}", date_and_time(newest.unix_ms))))
            }
            @if timeline.redone_ms() > 0 {
                (total("Done again", duration(timeline.redone_ms()), "after resuming from archives".into()))
            }
        } }
    }

    fn waits(&self) -> Markup {
        let waits = Cause::ALL.map(|cause| (cause.name(), self.waits.share(cause)));
        html! { @if self.waits.running_us > 0 {
            h2 { "Where the ranks' time went" }
            .shares {
                i.running style={ "flex:" (1e3 * self.waits.share_of_work()) } {}
                @for (name, share) in waits { i class=(name) style={ "flex:" (1e3 * share) } {} }
            }
            .legend {
                span { i.running {} "working " (percent(self.waits.share_of_work())) }
                span { "waiting for:" }
                @for (name, share) in waits { span { i class=(name) {} (name) " " (percent(share)) } }
            }
            @if self.timeline.legs.len() > 1 || !self.timeline.failures.is_empty() {
                p.faint { "In the latest leg, on the machines that were not lost." }
            }
        } }
    }

    fn delays(&self) -> Markup {
        let (delays, total) =
            (lateness::delays(self.lateness.iter().copied()), lateness::total(self.lateness));
        let forecasts = lateness::forecasts(self.lateness);
        html! {
            @if !delays.is_empty() {
                h2 { "What made ranks late" }
                @for line in lateness::summary(&delays) { p.notice { "The job was " (line) "." } }
                p.faint {
                    "Each delay lasted for this share of the time at the rank that had most of it. It cost no more than "
                    "the busiest rank waited. The cost is nearer its most if the late ranks took turns."
                }
                .wide { table {
                    tr {
                        th { "Delay" } @for name in ["Sends", "Lasted", "Cost", "At most"] { th.number { (name) } } th { "Late" }
                    }
                    @for [what, numbers @ .., ranks] in delays.iter().map(|delay| delay.row(&total)) {
                        tr { td { (what) } @for number in numbers { td.number { (number) } } td { (ranks) } }
                    }
                } }
            }
            @if !forecasts.is_empty() {
                h2 { "Outcomes that were not foreseen" }
                table {
                    tr { th { "Outcome" } th.number { "Missed its forecast" } th.number { "Had none" } th { "Most at" } }
                    @for [name, missed, unforecast, most] in forecasts {
                        tr { td { (name) } td.number { (missed) } td.number { (unforecast) } td { (most) } }
                    }
                }
            }
        }
    }

    fn failures(&self) -> Markup {
        let (failures, scale_ms) = (&self.timeline.failures, chart::scale_ms(self.timeline));
        let repeaters = repeaters(failures);
        html! { @if !failures.is_empty() {
            h2 { "Failures" }
            p.faint {
                "Time lost runs from a failure until its last rank has caught up. Ranks that needed nothing from "
                "it went on working. Failures that overlap are one. Redundancy is repaired while the job runs."
            }
            @if !repeaters.is_empty() { p { "Lost more than once: " (repeaters.join(", ")) "." } }
            .wide { table {
                tr {
                    th { "Began" } th { "What failed" } th { "Restarted" }
                    th.number { "Detecting" } th.number { "Restoring" } th.number { "Replaying" }
                    th.number { "Time lost" } th {} th.number { "Repaired in" }
                }
                @for (number, failure) in (1..).zip(failures) { (row(number, failure, scale_ms)) }
            } }
        } }
    }

    fn others(&self) -> Markup {
        html! { @if !self.timeline.others.is_empty() {
            h2 { "Other events" }
            table { @for (event, line) in story::condense(&self.timeline.others) {
                tr { td.time { (date_and_time(event.unix_ms)) } td.text { (line) } }
            } }
        } }
    }
}

fn row(number: usize, failure: &Failure, scale_ms: u64) -> Markup {
    let time = |ms| if ms == 0 { "–".to_owned() } else { duration(ms) };
    let repair_ms = failure.repaired_ms.map_or(0, |repaired| repaired.saturating_sub(failure.began_ms));
    let rack =
        failure.machines.iter().next().filter(|(name, rack)| failure.machines.len() == 1 && name != rack);
    html! { tr id={ "failure-" (number) } {
        td.time { (date_and_time(failure.began_ms)) }
        td {
            (failure.title()) " "
            @if let Some(label) = failure.outcome.label() {
                @let is_fatal = failure.outcome == Outcome::Fatal;
                span.state.halted[is_fatal].recovering[!is_fatal] { (label) }
            }
            @if let Some((_, rack)) = rack { span.faint { " in " (rack) } }
            @if !failure.reason.is_empty() { span.faint { " (" (failure.reason) ")" } }
        }
        td.ranks { @if failure.ranks.is_empty() { "–" } @else { (story::ranks(&failure.ranks)) } }
        @for ms in failure.phases() { td.number { (time(ms)) } }
        td.number { b { (time(failure.lost_ms())) } }
        td.picture { .phases style=(format!("width:{:.1}%", chart::share(failure, scale_ms))) { (chart::phases(failure)) } }
        td.number { (time(repair_ms)) }
    } }
}

/// The machines to complain of.
fn repeaters(failures: &[Failure]) -> Vec<String> {
    let mut losses = BTreeMap::<&str, usize>::new();
    failures
        .iter()
        .flat_map(|failure| failure.machines.keys())
        .for_each(|name| *losses.entry(name).or_default() += 1);
    let mut losses = Vec::from_iter(losses.into_iter().filter(|&(_, times)| times > 1));
    losses.sort_by_key(|&(_, times)| std::cmp::Reverse(times));
    let more = (losses.len() > MOST_REPEATERS).then(|| format!("and {} more", losses.len() - MOST_REPEATERS));
    let told = losses.iter().take(MOST_REPEATERS).map(|(name, times)| format!("{name} ({times} times)"));
    told.chain(more).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::words::timeline::Present;
    use crate::words::timeline::examples::{self, START, Story};
    use regrow_control::{Event, What};

    fn html(name: &str, events: &[Event], present: Present, state: JobState) -> String {
        let waits = Waits {
            running_us: 1000,
            messages_us: 210,
            receipts_us: 30,
            checkpoints_us: 15,
            ..Waits::default()
        };
        let timeline = &Timeline::of(events, present);
        Page {
            name,
            program: name,
            ranks: 4096,
            k: 3,
            state,
            timeline,
            waits,
            lateness: &[],
            written_ms: START,
        }
        .html()
    }

    /// With `REGROW_REPORT=FILE`, it is kept for a look in a browser.
    #[test]
    fn three_weeks_fit_in_one_small_file_that_needs_nothing_else() {
        let page = html("tide", &examples::three_weeks(), Present::Unknown, JobState::Finished);
        std::env::var_os("REGROW_REPORT").into_iter().for_each(|path| std::fs::write(path, &page).unwrap());
        assert_eq!(page.matches("<tr id=\"failure-").count(), 87);
        for part in [
            "86 of 87",
            "32 machines of rack r2 lost (m64 to m95)",
            "1 resumed from an archive",
            ">stopped<",
            "Done again",
        ] {
            assert!(page.contains(part), "{part}");
        }
        assert!(
            ["http:", "https:", "src=", "<script", "url(", "NaN"].iter().all(|part| !page.contains(part))
        );
        assert!(page.len() < 300_000);
    }

    #[test]
    fn a_failure_that_ended_the_job_is_shown_as_such() {
        let events = Story::start(8).wait(5000).lose(1..4).end(70).events.clone();
        assert!(html("tide", &events, Present::Unknown, JobState::Halted).contains("not recovered"));
    }

    #[test]
    fn names_and_reports_are_escaped() {
        let (mut story, evil) = (Story::start(8), "\"><script>alert(1)</script>");
        story.wait(5000).lose_spare(evil).crash(1).tell(What::Warning { rank: 0, text: evil.into() });
        let page = html(evil, &story.events, Present::RunningAt(START + 9000), JobState::Recovering);
        assert!(page.contains("&quot;&gt;&lt;script&gt;") && !page.contains("<script"));
    }

    #[test]
    fn a_job_that_has_barely_started_has_a_report_too() {
        assert!(html("tide", &[], Present::Unknown, JobState::Starting).contains("No events are known"));
        assert!(!html("tide", &Story::start(8).events, Present::Unknown, JobState::Running).contains("NaN"));
    }
}
