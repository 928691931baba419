//! Marks and colours. Colour only ever repeats what the characters say, and ASCII will do.

use super::picture::Condition;
use ratatui::style::{Color, Style};
use ratatui::text::{Line, Span};

pub const FAINT: Style = Style::new().dim();
pub const BOLD: Style = Style::new().bold();
pub const GOOD: Style = Style::new().fg(Color::Green);
pub const DOUBTFUL: Style = Style::new().fg(Color::Yellow).bold();
pub const BAD: Style = Style::new().fg(Color::Red).bold();
pub const BUSY: Style = Style::new().fg(Color::Cyan).bold();

#[derive(Clone, Copy)]
pub struct Look {
    pub has_unicode: bool,
    pub has_colour: bool,
}

impl Look {
    pub const PLAIN: Look = Look { has_unicode: false, has_colour: false };

    pub fn from_environment() -> Look {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let locale = ["LC_ALL", "LC_CTYPE", "LANG"].into_iter().find_map(variable).unwrap_or_default();
        Look {
            has_unicode: locale.to_lowercase().replace('-', "").contains("utf8"),
            has_colour: variable("NO_COLOR").is_none(),
        }
    }

    pub fn mark(self, condition: Condition) -> Span<'static> {
        let mark = match condition {
            Condition::Spare => self.choose("▫", "_"),
            Condition::Up => self.choose("▪", "."),
            Condition::Drained => "d",
            Condition::Lost => "X",
            Condition::Draining => "D",
            Condition::LogFull => "!",
            Condition::Recovering => "R",
            Condition::Suspect => "?",
        };
        let style = condition.style();
        Span::styled(mark, if condition > Condition::Lost { style.reversed() } else { style })
    }

    /// `share` is from 0 to 1.
    pub fn bar(self, share: f64, width: usize, style: Style) -> [Span<'static>; 2] {
        let full = ((share * width as f64).round() as usize).min(width);
        [
            Span::styled(self.choose("█", "#").repeat(full), style),
            Span::styled(self.choose("░", "-").repeat(width - full), FAINT),
        ]
    }

    pub fn apply(self, mut line: Line<'static>) -> Line<'static> {
        if !self.has_colour {
            line.style.fg = None;
            line.spans.iter_mut().for_each(|span| span.style.fg = None);
        }
        line
    }

    fn choose(self, unicode: &'static str, ascii: &'static str) -> &'static str {
        if self.has_unicode { unicode } else { ascii }
    }
}

impl Condition {
    pub fn word(self) -> &'static str {
        match self {
            Condition::Spare => "spare",
            Condition::Up => "up",
            Condition::Drained => "drained",
            Condition::Lost => "lost",
            Condition::Draining => "draining",
            Condition::LogFull => "log full",
            Condition::Recovering => "recovering",
            Condition::Suspect => "suspect",
        }
    }

    pub fn style(self) -> Style {
        match self {
            Condition::Spare | Condition::Drained => FAINT,
            Condition::Up => GOOD,
            Condition::Lost => BAD,
            Condition::Draining | Condition::Recovering => BUSY,
            Condition::LogFull | Condition::Suspect => DOUBTFUL,
        }
    }
}

/// Exactly `width` characters. A longer text loses its end, and says so.
pub fn fit(text: &str, width: usize) -> String {
    match text.chars().count() > width {
        true => text.chars().take(width.saturating_sub(1)).chain(['~']).collect(),
        false => format!("{text:width$}"),
    }
}
