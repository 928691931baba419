//! A row for each machine. A narrow screen loses the columns on the right.

use super::look::{BOLD, FAINT, fit};
use super::picture::{Condition, Logs, Machine, Picture};
use crate::words::spans;
use crate::words::units::{duration, quantity};
use bytesize::ByteSize;
use ratatui::style::Style;
use ratatui::text::{Line, Span};
use regrow_job::Cause;
use std::cmp::Reverse;
use std::ops::Range;

const LONGEST_CELL: usize = 20;
const LONGEST_RANKS: usize = 14;
const GAP: &str = "  ";
/// The rack, the name, the state and the ranks. Numbers follow.
const WORDS: usize = 4;
const HEADINGS: [&str; 8] = ["RACK", "MACHINE", "STATE", "RANKS", "MSG/S", "LOG", "CHECKPOINT", "WAITING"];
const ONLY_WHILE_RUNNING: Range<usize> = 5..7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// By rack, behind those that need attention if not all are in view.
    Rack,
    Log,
    Checkpoint,
    /// The machine that waits least is the one that the others wait for.
    Busiest,
}

impl Order {
    pub fn next(self) -> Order {
        match self {
            Order::Rack => Order::Log,
            Order::Log => Order::Checkpoint,
            Order::Checkpoint => Order::Busiest,
            Order::Busiest => Order::Rack,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Order::Rack => "rack",
            Order::Log => "fullest log",
            Order::Checkpoint => "oldest checkpoint",
            Order::Busiest => "least waiting",
        }
    }
}

/// The headings, and then `rows` machines from the `first` on.
pub fn table(picture: &Picture, order: Order, first: usize, rows: usize, width: usize) -> Vec<Line<'static>> {
    let machines = sorted(&picture.machines, order, rows);
    let causes = Cause::ALL.map(|cause| format!("FOR {}", cause.name().to_uppercase()));
    let relevant = |mut row: Vec<String>| {
        row.drain(if picture.end.is_some() { ONLY_WHILE_RUNNING } else { 0..0 });
        row
    };
    let headings =
        relevant(HEADINGS.map(String::from).into_iter().chain(causes).chain(["SENT/S".into()]).collect());
    let basic = headings.len() - Cause::ALL.len() - 1;
    let cells = Vec::from_iter(machines.iter().map(|machine| relevant(cells(machine))));
    let widest = |column: usize| cells.iter().chain([&headings]).map(|row| row[column].chars().count()).max();
    let mut widths =
        Vec::from_iter((0..headings.len()).map(|column| widest(column).unwrap_or(0).min(LONGEST_CELL)));
    // Columns would otherwise shift whenever a machine's state changes.
    widths[2] = Condition::Recovering.word().len();
    widths[3] = widths[3].min(LONGEST_RANKS);
    widths[WORDS..].iter_mut().for_each(|width| *width = (*width).max(6));
    widths[headings.len() - 1] = "1023.9 MiB".len();
    let fits = |columns: &usize| {
        widths[..*columns].iter().map(|width| width + GAP.len()).sum::<usize>() <= width + GAP.len()
    };
    let columns = (1..=basic).chain([headings.len() - 1, headings.len()]).rfind(fits).unwrap_or(1);

    let line = |row: &[String], style: &dyn Fn(usize) -> Style| {
        let cell = |(column, (text, &width)): (usize, (&String, &usize))| {
            let text = if column < WORDS { fit(text, width) } else { format!("{text:>width$}") };
            Span::styled(text + GAP, style(column))
        };
        Line::from_iter(row.iter().zip(&widths).enumerate().take(columns).map(cell))
    };
    let body = machines.iter().zip(&cells).skip(first).take(rows).map(|(machine, row)| {
        line(row, &|column| match column {
            0 => FAINT,
            2 => machine.condition.style(),
            _ => Style::new(),
        })
    });
    [line(&headings, &|_| BOLD)].into_iter().chain(body).collect()
}

fn sorted(machines: &[Machine], order: Order, rows: usize) -> Vec<&Machine> {
    let mut sorted = Vec::from_iter(machines);
    let parts = |share: f64| (1e6 * share) as u64;
    sorted.sort_by_key(|machine| {
        Reverse(match order {
            Order::Rack if machines.len() <= rows => None,
            // Three weeks leave more lost machines than a screen has rows, and the map shows them.
            Order::Rack if matches!(machine.condition, Condition::Lost | Condition::Drained) => None,
            Order::Rack => Some(machine.condition.max(Condition::Up) as u64),
            Order::Log => machine.logs.map(|logs| parts(logs.fill) + logs.spilled_bytes),
            Order::Checkpoint => machine.logs.map(|logs| logs.checkpoint_age_ms.unwrap_or(u64::MAX)),
            Order::Busiest => machine.logs.and(machine.rates).map(|rates| parts(rates.waits.share_of_work())),
        })
    });
    sorted
}

fn cells(machine: &Machine) -> Vec<String> {
    let percent = |share: f64| format!("{:.0}%", 100.0 * share);
    let rates = machine.rates.filter(|rates| rates.waits.running_us > 0);
    let logs = machine.logs;
    let age = |logs: Logs| logs.checkpoint_age_ms.map_or("none yet".into(), duration);
    let numbers = [
        rates.map(|rates| quantity(rates.messages)),
        logs.map(|logs| percent(logs.fill)),
        logs.map(age),
        rates.map(|rates| percent(1.0 - rates.waits.share_of_work())),
    ];
    let causes = Cause::ALL.map(|cause| rates.map(|rates| percent(rates.waits.share(cause))));
    let sent = rates.map(|rates| ByteSize(rates.payload_bytes as u64).to_string());
    let words: [String; WORDS] = [
        machine.rack.clone(),
        machine.name.clone(),
        machine.condition.word().to_owned(),
        spans(machine.ranks.iter().copied()),
    ];
    words
        .into_iter()
        .chain(numbers.into_iter().chain(causes).chain([sent]).map(Option::unwrap_or_default))
        .collect()
}
