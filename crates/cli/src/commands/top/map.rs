//! Every machine on one screen: a mark for each, rack by rack.
//!
//! Where that is too many, each mark stands for a few neighbours, and shows the one that most needs to be seen.

use super::look::{FAINT, Look, fit};
use super::picture::{Condition, Machine};
use ratatui::text::{Line, Span};
use std::collections::BTreeMap;

const LONGEST_LABEL: usize = 14;
const GAP: &str = "  ";

/// Some of a rack's marks. A rack that is longer than a line has several.
struct Strip<'a> {
    label: &'a str,
    marks: Vec<Condition>,
}

/// A legend, and then as many lines as it takes, up to `height` in all.
pub fn map(machines: &[Machine], look: Look, width: usize, height: usize) -> Vec<Line<'static>> {
    let racks = Vec::from_iter(machines.chunk_by(|a, b| a.rack == b.rack));
    let largest = racks.iter().map(|rack| rack.len()).max().unwrap_or(0);
    // With racks of one or two, the labels would leave no room for marks. Lines then start with a machine's name.
    let by_rack = (1..=largest / 2).map(|scale| (scale, true));
    for (scale, is_by_rack) in by_rack.chain((1..=machines.len()).map(|scale| (scale, false))) {
        let groups = if is_by_rack { &racks[..] } else { &[machines] };
        let lines = lay_out(groups, is_by_rack, scale, look, width);
        if lines.len() < height {
            return [legend(machines, scale, look)].into_iter().chain(lines).collect();
        }
    }
    Vec::from_iter((height > 0).then(|| legend(machines, 1, look)))
}

fn lay_out(
    groups: &[&[Machine]],
    is_by_rack: bool,
    scale: usize,
    look: Look,
    width: usize,
) -> Vec<Line<'static>> {
    let all = || groups.iter().flat_map(|group| group.iter());
    let label_width =
        all().map(|it| label(it, is_by_rack).chars().count()).max().unwrap_or(0).min(LONGEST_LABEL);
    let room = width.saturating_sub(label_width + 1).max(1);
    // A round number of marks in a line makes it easier to count along.
    let room = if room > 10 && !is_by_rack { room / 10 * 10 } else { room };
    let strips = groups.iter().flat_map(|group| group.chunks(room * scale)).map(|part| Strip {
        label: label(&part[0], is_by_rack),
        marks: part.chunks(scale).filter_map(|few| few.iter().map(|it| it.condition).max()).collect(),
    });
    let strips = Vec::from_iter(strips);
    let longest = strips.iter().map(|strip| strip.marks.len()).max().unwrap_or(0);
    let columns = ((width + GAP.len()) / (label_width + 1 + longest + GAP.len())).max(1);
    let spans = |strip: &Strip| {
        let label = Span::styled(fit(strip.label, label_width) + " ", FAINT);
        let padding = Span::raw(" ".repeat(longest - strip.marks.len()) + GAP);
        Vec::from_iter(
            [label].into_iter().chain(strip.marks.iter().map(|&it| look.mark(it))).chain([padding]),
        )
    };
    strips.chunks(columns).map(|row| row.iter().flat_map(spans).collect()).collect()
}

fn label(machine: &Machine, is_by_rack: bool) -> &str {
    if is_by_rack { &machine.rack } else { &machine.name }
}

fn legend(machines: &[Machine], scale: usize, look: Look) -> Line<'static> {
    let mut counts = BTreeMap::<Condition, usize>::new();
    machines.iter().for_each(|machine| *counts.entry(machine.condition).or_default() += 1);
    let entry = |(&condition, count): (&Condition, _)| {
        [look.mark(condition), format!(" {count} {}  ", condition.word()).into()]
    };
    let scale = (scale > 1).then(|| Span::styled(format!("({scale} to a mark)"), FAINT));
    counts.iter().rev().flat_map(entry).chain(scale).collect()
}
