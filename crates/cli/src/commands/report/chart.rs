//! The timeline itself: lanes over one axis of time.
//!
//! Everything is placed in percent, so it fits any window. Ten seconds are no pixel of three weeks, so
//! marks have a least width, and a failure's cost is also drawn as a height.

use crate::words::timeline::{Failure, Leg, Outcome, Timeline};
use crate::words::units::{date_and_time, duration, local};
use bytesize::ByteSize;
use maud::{Markup, html};

/// The classes of the parts of [`Failure::phases`].
pub const PHASES: [&str; 3] = ["detecting", "restoring", "replaying"];

const MOST_TICKS: u64 = 8;
const DAY: u64 = 86_400;
const STEPS: [u64; 20] = [
    1,
    2,
    5,
    10,
    15,
    30,
    60,
    120,
    300,
    600,
    900,
    1800,
    3600,
    7200,
    10_800,
    21_600,
    43_200,
    DAY,
    2 * DAY,
    3 * DAY,
];

struct Axis {
    from_ms: u64,
    span_ms: u64,
}

impl Axis {
    fn percent(&self, at_ms: u64) -> f64 {
        100.0 * at_ms.saturating_sub(self.from_ms) as f64 / self.span_ms as f64
    }

    fn place(&self, from_ms: u64, to_ms: u64) -> String {
        let left = self.percent(from_ms);
        format!("left:{left:.3}%;width:{:.3}%", (self.percent(to_ms) - left).max(0.0))
    }

    /// At round local times.
    fn ticks(&self) -> impl Iterator<Item = (u64, String)> {
        let least = self.span_ms.div_ceil(1000 * MOST_TICKS);
        let step = STEPS.into_iter().find(|&step| step >= least).unwrap_or(least.next_multiple_of(7 * DAY));
        let format = match step {
            ..60 => "%T",
            _ if self.span_ms < 1000 * DAY => "%R",
            60..DAY => "%b %-d %R",
            _ => "%b %-d",
        };
        let offset_ms = i64::from(local(self.from_ms).offset().seconds()) * 1000;
        let on_wall = self.from_ms.saturating_add_signed(offset_ms);
        let first = self.from_ms + on_wall.next_multiple_of(1000 * step.min(DAY)) - on_wall;
        let times = (first..=self.from_ms + self.span_ms).step_by(1000 * step as usize);
        times.map(move |at| (at, local(at).strftime(format).to_string()))
    }
}

pub fn chart(timeline: &Timeline) -> Markup {
    let (Some(first), Some(last)) = (timeline.legs.first(), timeline.legs.last()) else {
        return html! { p { "No events are known. The job has not started, or nothing was kept of it." } };
    };
    let axis = Axis { from_ms: first.began_ms, span_ms: last.ended_ms.saturating_sub(first.began_ms).max(1) };
    let failures = || (1..).zip(&timeline.failures);
    let longest = scale_ms(timeline);
    html! {
        .chart {
            .grid { @for (at, label) in axis.ticks() {
                span style={ "left:" (format!("{:.3}%", axis.percent(at))) } { b { (label) } }
            } }
            .channel.job {
                .name { "Job" }
                @for leg in &timeline.legs { (self::leg(leg, leg.began_ms < last.began_ms, &axis)) }
                @for (number, failure) in failures().filter(|(_, failure)| failure.lost_ms() > 0) {
                    a.mark.stall href={ "#failure-" (number) } title=(tip(failure))
                        style=(axis.place(failure.began_ms, failure.ended_ms)) {
                        @if failure.lost_ms() > axis.span_ms / 200 { (phases(failure)) }
                    }
                }
            }
            @if !timeline.failures.is_empty() { .channel.lost {
                .name { "Time lost" }
                .scale { span { (duration(longest)) } span { "0" } }
                @for (number, failure) in failures() {
                    a.bar.fatal[is_cut_short(failure)] href={ "#failure-" (number) } title=(tip(failure))
                        style=(format!("left:{:.3}%;height:{:.1}%", axis.percent(failure.began_ms), share(failure, longest))) {
                        (phases(failure))
                        @if let Some(label) = label(failure, timeline.failures.len()) {
                            em.before[axis.percent(failure.began_ms) > 75.0] { (label) }
                        }
                    }
                }
            } }
            (machines(timeline, &axis))
            @if !timeline.archives.is_empty() { .channel.archives {
                .name { "Archives" }
                @for archive in &timeline.archives {
                    .mark.archive style=(axis.place(archive.unix_ms, archive.unix_ms)) title={
                        "Archive " (archive.number) ", " (date_and_time(archive.unix_ms)) ", " (ByteSize(archive.bytes))
                    } {}
                }
            } }
        }
        .legend {
            span { i.running {} "running" }
            @if timeline.lost_ms() > 0 { @for phase in PHASES { span { i class=(phase) {} (phase) } } }
            @if timeline.redone_ms() > 0 { span { i.undone {} "done again after a resume" } }
        }
    }
}

/// The time lost that fills a bar. The long wait before a halt would flatten all the rest.
pub fn scale_ms(timeline: &Timeline) -> u64 {
    let survived = timeline.survived().map(Failure::lost_ms).max().filter(|&longest| longest > 0);
    survived.or(timeline.failures.iter().map(Failure::lost_ms).max()).unwrap_or(0).max(100)
}

/// In percent of `scale_ms`.
pub fn share(failure: &Failure, scale_ms: u64) -> f64 {
    100.0 * failure.lost_ms().min(scale_ms) as f64 / scale_ms as f64
}

pub fn phases(failure: &Failure) -> Markup {
    html! { @for (phase, ms) in PHASES.into_iter().zip(failure.phases()) {
        i class=(phase) style={ "flex:" (ms) } {}
    } }
}

fn tip(failure: &Failure) -> String {
    format!(
        "{}: {}. Time lost: {}",
        date_and_time(failure.began_ms),
        failure.title(),
        duration(failure.lost_ms())
    )
}

fn is_cut_short(failure: &Failure) -> bool {
    !matches!(failure.outcome, Outcome::Survived | Outcome::Open)
}

/// Among many, only those that stand out.
fn label(failure: &Failure, among: usize) -> Option<String> {
    match failure.rack() {
        _ if is_cut_short(failure) => {
            Some(format!("{}, {}", failure.outcome.label()?, duration(failure.lost_ms())))
        }
        _ if among <= 3 => Some(format!("{}, {}", failure.title(), duration(failure.lost_ms()))),
        rack => rack.map(|rack| format!("rack {rack}")),
    }
}

fn leg(leg: &Leg, has_successor: bool, axis: &Axis) -> Markup {
    let word = leg.end.as_ref().map(|end| match end.code {
        _ if end.halted => "halted",
        0 => "finished",
        regrow_control::STOPPED => "stopped",
        _ => "ended",
    });
    let word = word.or(has_successor.then_some("last heard of"));
    html! {
        .mark.running style=(axis.place(leg.began_ms, leg.ended_ms))
            title={ (date_and_time(leg.began_ms)) " to " (date_and_time(leg.ended_ms)) } {
            @if let Some(word) = word { em class=(word) { (word) } }
        }
        @if let Some(undone_ms) = leg.undone_ms {
            .mark.undone style=(axis.place(undone_ms, leg.ended_ms))
                title={ "Done again, from the archive of " (date_and_time(undone_ms)) } {}
        }
    }
}

/// A line that steps down at each loss, and breaks between legs.
fn machines(timeline: &Timeline, axis: &Axis) -> Markup {
    let counts = || timeline.machines.iter().map(|&(_, count)| count);
    let (Some(least), Some(most)) = (counts().min(), counts().max()) else { return html! {} };
    let height = |count: u32| 100.0 * f64::from(most - count) / f64::from((most - least).max(1));
    let mut path = String::new();
    for leg in &timeline.legs {
        let steps = timeline.machines.iter().filter(|(at, _)| (leg.began_ms..=leg.ended_ms).contains(at));
        for (index, &(at, count)) in steps.enumerate() {
            let (x, y) = (axis.percent(at), height(count));
            path += &if index == 0 { format!("M{x:.3} {y:.1}") } else { format!("H{x:.3}V{y:.1}") };
        }
        if !path.is_empty() {
            path += &format!("H{:.3}", axis.percent(leg.ended_ms));
        }
    }
    html! { .channel.machines {
        .name { "Machines" }
        .scale { span { (most) } @if least < most { span { (least) } } }
        svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label="Machines in the job" { path d=(path) {} }
    } }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_axis_has_a_few_ticks_however_long_it_is() {
        for seconds in [3, 30, 700, 5 * 3600, 3 * DAY, 21 * DAY, 400 * DAY] {
            let ticks = Axis { from_ms: 1_800_000_123_456, span_ms: 1000 * seconds }.ticks().count();
            assert!((3..=9).contains(&ticks), "{ticks} in {seconds} s");
        }
    }
}
