//! The lines about the job as a whole. Each fits in 80 columns, with what matters most first.

use super::look::{BAD, BOLD, BUSY, DOUBTFUL, FAINT, GOOD, Look};
use super::picture::{Condition, Picture, Recovery};
use crate::words::timeline::Outcome;
use crate::words::units::{duration, local, percent, quantity};
use crate::words::{count, story};
use bytesize::ByteSize;
use ratatui::style::Style;
use ratatui::text::{Line, Span};
use regrow_control::JobState;
use regrow_job::{Cause, Waits};

const LABEL: usize = 11;
const BAR: usize = 10;
/// A wait that is Regrow's doing stands out from this share on.
const NOTABLE_WAIT: f64 = 0.1;
/// Less is shown as 0%.
const NO_WAIT: f64 = 0.005;

type Spans = Vec<Span<'static>>;

pub fn heading(picture: &Picture, look: Look, width: usize) -> Vec<Line<'static>> {
    let is_running = picture.end.is_none() && picture.is_answered;
    let is_guarded = is_running && picture.is_protected && picture.state != JobState::Starting;
    let rows = [
        ("Can lose", is_running.then(|| can_lose(picture))),
        ("Failures", failures(picture)),
        ("Recovery", recovery(picture, look, width).filter(|_| is_running)),
        ("Messages", messages(picture)),
        ("Waiting", waiting(picture, width)),
        ("Late", late(picture)),
        ("Log", log(picture, look).filter(|_| is_guarded)),
        ("Checkpoint", checkpoint(picture).filter(|_| is_guarded)),
        ("Archive", archive(picture)),
    ];
    let row = |(label, spans): (&str, Option<Spans>)| {
        Some(Line::from_iter([Span::styled(format!("{label:LABEL$}"), FAINT)].into_iter().chain(spans?)))
    };
    let notice = notice(picture);
    let style = if picture.state == JobState::Halted { BAD } else { DOUBTFUL };
    let notice = textwrap::wrap(&notice, width.max(1)).into_iter().filter(|line| !line.is_empty());
    let notice = notice.map(|line| Line::styled(line.into_owned(), style));
    [title(picture, width)].into_iter().chain(notice).chain(rows.into_iter().filter_map(row)).collect()
}

fn fits(spans: &Spans, width: usize) -> bool {
    LABEL + spans.iter().map(Span::width).sum::<usize>() <= width
}

fn title(picture: &Picture, width: usize) -> Line<'static> {
    let style = match picture.state {
        JobState::Running | JobState::Finished => GOOD.bold(),
        JobState::Halted => BAD,
        _ => BUSY,
    };
    let hosts = picture.machines.iter().filter(|machine| !machine.ranks.is_empty()).count();
    let mut facts = format!("  {}", count(picture.ranks as usize, "rank"));
    if hosts > 0 {
        facts += &format!(" on {}", count(hosts, "machine"));
    }
    if !picture.timeline.legs.is_empty() {
        facts += &format!(", for {}", duration(picture.timeline.ran_ms()));
    }
    let mut line = Line::from_iter([
        Span::styled(format!("{}  ", picture.name), BOLD),
        Span::styled(format!(" {} ", picture.state), style.reversed()),
        facts.into(),
    ]);
    let time = local(picture.taken_ms).strftime(" %T").to_string();
    if let Some(room) = width.checked_sub(line.width()).filter(|&room| room >= time.len()) {
        line.push_span(Span::styled(format!("{time:>room$}"), FAINT));
    }
    line
}

fn notice(picture: &Picture) -> String {
    match &picture.end {
        Some(end) if end.report.is_empty() => String::new(),
        Some(end) => format!("Exit code {}: {}", end.code, end.report),
        None if picture.state == JobState::Starting => "Waiting for the job's machines to start.".into(),
        None if !picture.is_answered => "No machine answers, and none has said how the job ended.".into(),
        None if !picture.has_quorum => {
            "The machines that answer have no quorum, so they can decide nothing.".into()
        }
        None => match &picture.stops[..] {
            [first, _, ..] => format!("{first}. `regrow status` shows the others that are stopped."),
            few => few.concat(),
        },
    }
}

fn can_lose(picture: &Picture) -> Spans {
    if !picture.is_protected {
        return vec![Span::styled("nothing: protection is off", DOUBTFUL)];
    }
    let style = match picture.can_lose {
        all if all + 1 >= picture.k => GOOD.bold(),
        0 => BAD,
        _ => DOUBTFUL,
    };
    let number = |condition| picture.machines.iter().filter(|machine| machine.condition == condition).count();
    let (spares, suspects) = (number(Condition::Spare), number(Condition::Suspect));
    // The job takes a few seconds to doubt a machine that this command has missed already.
    let doubt = if suspects > 0 { format!("; {suspects} silent") } else { String::new() };
    vec![
        Span::styled(count(picture.can_lose as usize, "more machine"), style),
        format!(" at once (k = {}), with {} left", picture.k, count(spares, "spare")).into(),
        Span::styled(doubt, DOUBTFUL),
    ]
}

fn failures(Picture { timeline, .. }: &Picture) -> Option<Spans> {
    timeline.legs.first()?;
    let text = match timeline.failures.len() {
        0 => "none".to_owned(),
        _ => format!(
            "{} survived{}; time lost {} ({})",
            timeline.survived().count(),
            String::from_iter(timeline.others_by_outcome().map(|others| format!(", {others}"))),
            duration(timeline.lost_ms()),
            percent(timeline.share_lost())
        ),
    };
    Some(vec![text.into()])
}

fn recovery(picture: &Picture, look: Look, width: usize) -> Option<Spans> {
    let Recovery { ref ranks, restoring, replaying, progress, repairing } = picture.recovery;
    let open = picture.timeline.failures.last().filter(|failure| failure.outcome == Outcome::Open);
    let since = open.map_or(String::new(), |failure| format!(", {}", duration(failure.lost_ms())));
    if restoring + replaying == 0 {
        let text = match open {
            Some(failure) => format!("{}{since}", failure.title()),
            None if repairing > 0 => format!("copying {} to new replicas", count(repairing, "rank")),
            None => return None,
        };
        return Some(vec![Span::styled(text, BUSY)]);
    }
    let stages = [
        (restoring, "restoring"),
        (replaying, "replaying"),
        (ranks.len() - restoring - replaying, "caught up"),
    ];
    let stages =
        stages.iter().filter(|(ranks, _)| *ranks > 0).map(|(ranks, stage)| format!("{ranks} {stage}"));
    let mut spans = look.bar(progress, BAR, BUSY).to_vec();
    spans.push(Span::styled(format!(" {:.0}%", (100.0 * progress).min(99.0)), BUSY));
    spans.push(format!("{since}: {}", Vec::from_iter(stages).join(", ")).into());
    spans.push(Span::styled(format!(" ({})", story::ranks(ranks)), FAINT));
    if !fits(&spans, width) {
        spans.pop();
    }
    Some(spans)
}

fn messages(picture: &Picture) -> Option<Spans> {
    let rates = || picture.machines.iter().filter_map(|machine| machine.rates);
    if rates().next().is_none() {
        return (picture.end.is_none() && picture.is_answered)
            .then(|| vec![Span::styled("measuring", FAINT)]);
    }
    let (messages, bytes) = rates().fold((0.0, 0.0), |(n, b), it| (n + it.messages, b + it.payload_bytes));
    let bytes = format!("{}/s between machines", ByteSize(bytes as u64));
    let mean = if picture.end.is_some() { ", on average" } else { "" };
    // Deliveries are counted by their receipts.
    if !picture.is_protected {
        return Some(vec![format!("{bytes}{mean}").into()]);
    }
    Some(vec![
        Span::styled(format!("{}/s", quantity(messages)), BOLD),
        format!(", {}/s a rank; {bytes}{mean}", quantity(messages / f64::from(picture.ranks))).into(),
    ])
}

fn waiting(picture: &Picture, width: usize) -> Option<Spans> {
    let waits: Waits = picture.machines.iter().filter_map(|machine| Some(machine.rates?.waits)).sum();
    if waits.running_us == 0 {
        return (picture.end.is_none() && picture.is_answered)
            .then(|| vec![Span::styled("measuring", FAINT)]);
    }
    let total = Span::styled(format!("{:.0}%:", 100.0 * (1.0 - waits.share_of_work())), BOLD);
    let part = |cause: Cause| {
        let style = match waits.share(cause) {
            ..NO_WAIT => FAINT,
            NOTABLE_WAIT.. if cause != Cause::Messages => DOUBTFUL,
            _ => Style::new(),
        };
        Span::styled(format!(" {} {:.0}%", cause.name(), 100.0 * waits.share(cause)), style)
    };
    let spans = |least: f64| {
        let parts = Cause::ALL.into_iter().filter(|&cause| waits.share(cause) >= least).map(part);
        Vec::from_iter([total.clone()].into_iter().chain(parts.flat_map(|part| [",".into(), part]).skip(1)))
    };
    let all = spans(0.0);
    Some(if fits(&all, width) { all } else { spans(NO_WAIT) })
}

fn late(picture: &Picture) -> Option<Spans> {
    let delay = picture.delay.as_ref().filter(|delay| delay.cost >= NO_WAIT)?;
    let style = if delay.is_costly() { DOUBTFUL } else { Style::new() };
    let others =
        if delay.late.len() > 1 { format!(" and {} more", delay.late.len() - 1) } else { String::new() };
    let cost = Span::styled(format!("{:.0}%: {}", 100.0 * delay.cost, delay.source.what()), style);
    Some(vec![cost, format!(", rank {}{others}", delay.latest).into()])
}

fn log(picture: &Picture, look: Look) -> Option<Spans> {
    let logs = || picture.machines.iter().filter_map(|machine| Some((machine, machine.logs?)));
    let (fullest, worst) = logs().max_by(|(_, a), (_, b)| a.fill.total_cmp(&b.fill))?;
    let mean = logs().map(|(_, logs)| logs.fill).sum::<f64>() / logs().count() as f64;
    let spilled: u64 = logs().map(|(_, logs)| logs.spilled_bytes).sum();
    let style = if fullest.condition == Condition::LogFull { DOUBTFUL } else { GOOD };
    let mut spans = look.bar(worst.fill, BAR, style).to_vec();
    spans.push(
        format!(" {:.0}% full on {}, {:.0}% on average", 100.0 * worst.fill, fullest.name, 100.0 * mean)
            .into(),
    );
    spans.extend((spilled > 0).then(|| Span::styled(format!("; {} spilled", ByteSize(spilled)), DOUBTFUL)));
    Some(spans)
}

fn checkpoint(picture: &Picture) -> Option<Spans> {
    let ages = picture.machines.iter().filter_map(|machine| Some((machine.logs?.checkpoint_age_ms, machine)));
    let (age_ms, machine) = ages.max_by_key(|(age_ms, _)| age_ms.unwrap_or(u64::MAX))?;
    let every = picture.checkpoint_every;
    let age = match age_ms {
        None => "none yet for some ranks".into(),
        Some(ms) => {
            let style = if u128::from(ms) > 3 * every.as_millis() { DOUBTFUL } else { Style::new() };
            Span::styled(format!("the oldest is {} old, on {}", duration(ms), machine.name), style)
        }
    };
    Some(vec![age, format!("; due every {}", crate::words::units::as_option(every)).into()])
}

fn archive(picture: &Picture) -> Option<Spans> {
    let newest = picture.archives.kept.last().or(picture.timeline.archives.last()).map(|archive| {
        let age = duration(picture.taken_ms.saturating_sub(archive.unix_ms));
        format!("number {} is {age} old, {}", archive.number, ByteSize(archive.bytes))
    });
    let attempt = picture.archives.attempt.filter(|_| picture.end.is_none());
    let next = attempt.map(|attempt| match attempt.is_last {
        true => Span::styled("; writing the last, to stop", BUSY),
        false => Span::styled(format!("; writing number {}", attempt.number), BUSY),
    });
    let failures = picture.archives.failures as usize;
    let trouble =
        (failures > 0).then(|| Span::styled(format!("; {} given up", count(failures, "attempt")), DOUBTFUL));
    (newest.is_some() || next.is_some() || trouble.is_some()).then(|| {
        [newest.unwrap_or_else(|| "none yet".into()).into()].into_iter().chain(next).chain(trouble).collect()
    })
}
