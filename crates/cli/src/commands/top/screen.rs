//! Shares a screen of any size between the heading, the map, the table and the latest events. Pure.

use super::heading::heading;
use super::look::{FAINT, Look};
use super::map::map;
use super::picture::Picture;
use super::table::{Order, table};
use crate::words::units::local;
use ratatui::text::{Line, Span};

const PLAIN_WIDTH: usize = 80;
const PLAIN_HEIGHT: usize = 60;
/// A table of fewer machines is not worth its headings.
const LEAST_ROWS: usize = 3;
const DAY_MS: u64 = 86_400_000;

pub struct Screen {
    look: Look,
    pub order: Order,
    /// The user has asked for the table in the map's place.
    pub hides_map: bool,
    /// The first row of the table that is in view, and how many were at the last drawing.
    pub first: usize,
    pub rows: usize,
}

impl Screen {
    pub fn new(look: Look) -> Screen {
        Screen { look, order: Order::Rack, hides_map: false, first: 0, rows: 0 }
    }

    /// One frame, for a file or a pipe.
    pub fn text(&mut self, picture: &Picture) -> String {
        let lines = self.body(picture, PLAIN_WIDTH, PLAIN_HEIGHT);
        Vec::from_iter(lines.iter().map(|line| line.to_string().trim_end().to_owned())).join("\n")
    }

    /// Exactly `height` lines, the last of which names the keys.
    pub fn lines(&mut self, picture: &Picture, width: usize, height: usize) -> Vec<Line<'static>> {
        let mut lines = self.body(picture, width, height.saturating_sub(1));
        lines.resize(height.saturating_sub(1), Line::default());
        lines.push(Line::styled(self.keys(picture.machines.len()), FAINT));
        lines.into_iter().map(|line| self.look.apply(line)).collect()
    }

    fn body(&mut self, picture: &Picture, width: usize, height: usize) -> Vec<Line<'static>> {
        let (mut lines, machines) = (heading(picture, self.look, width), picture.machines.len());
        // Each part starts with an empty line. The events keep their room, so that nothing moves when one comes.
        let for_events = (height / 8 + 1).min(height.saturating_sub(lines.len()) / 3);
        let room = |lines: &[Line]| height.saturating_sub(lines.len() + for_events + 1);
        if machines >= room(&lines) && !self.hides_map {
            let map = map(&picture.machines, self.look, width, room(&lines));
            lines.extend([Line::default()].into_iter().chain(map));
        }
        self.rows = Some(room(&lines).saturating_sub(1).min(machines))
            .filter(|&rows| rows >= LEAST_ROWS.min(machines))
            .unwrap_or(0);
        self.first = self.first.min(machines - self.rows);
        if self.rows > 0 {
            lines.push(Line::default());
            lines.extend(table(picture, self.order, self.first, self.rows, width));
        }
        let events = events(picture, height.saturating_sub(lines.len() + 1));
        lines.extend((!events.is_empty()).then(Line::default).into_iter().chain(events));
        lines.truncate(height);
        lines
    }

    fn keys(&self, machines: usize) -> String {
        let order = format!("s sort: {}", self.order.name());
        let rows = format!("up/down {}-{} of {machines}", self.first + 1, self.first + self.rows);
        match self.rows {
            _ if self.rows == machines && !self.hides_map => format!("q quit   {order}"),
            0 => "q quit   t table".to_owned(),
            _ if self.hides_map => format!("q quit   t map   {order}   {rows}"),
            _ => format!("q quit   t table   {order}   {rows}"),
        }
    }
}

fn events(picture: &Picture, most: usize) -> Vec<Line<'static>> {
    let line = |(unix_ms, text): &(u64, String)| {
        let format =
            if picture.taken_ms.saturating_sub(*unix_ms) < DAY_MS / 2 { "%T " } else { "%b %-d %R " };
        let time = Span::styled(local(*unix_ms).strftime(format).to_string(), FAINT);
        Line::from_iter([time, text.lines().next().unwrap_or_default().to_owned().into()])
    };
    picture.events[picture.events.len().saturating_sub(most)..].iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::top::examples::{healthy, losing_a_rack};
    use crate::commands::top::picture::Condition;

    fn draw(screen: &mut Screen, picture: &Picture, width: usize, height: usize) -> Vec<String> {
        let lines = screen.lines(picture, width, height);
        assert_eq!(lines.len(), height);
        let clip =
            |line: &Line| String::from_iter(line.to_string().chars().take(width)).trim_end().to_owned();
        lines.iter().map(clip).collect()
    }

    #[test]
    fn eight_machines_get_a_row_each() {
        let lines = draw(&mut Screen::new(Look::PLAIN), &healthy(8, 4), 80, 24);
        assert!(lines[0].starts_with("tide   running   64 ranks on 8 machines, for 1 min"), "{lines:#?}");
        assert_eq!(
            lines[1..10],
            [
                "Can lose   2 more machines at once (k = 3), with 0 spares left",
                "Failures   none",
                "Messages   2.6M/s, 40.0k/s a rank; 2.2 GiB/s between machines",
                "Waiting    25%: messages 20%, receipts 3%, log 0%, checkpoints 2%, recovery 0%",
                "Log        ####------ 40% full on m7, 40% on average",
                "Checkpoint the oldest is 12.0 s old, on m7; due every 30s",
                "",
                "RACK  MACHINE  STATE       RANKS   MSG/S     LOG  CHECKPOINT  WAITING",
                "r0    m0       up          0-7      320k     40%      12.0 s      25%",
            ]
        );
        assert!(lines[16].starts_with("r1    m7"), "{lines:#?}");
    }

    #[test]
    fn a_thousand_machines_fit_on_a_small_screen_in_the_middle_of_a_recovery() {
        let text = draw(&mut Screen::new(Look::PLAIN), &losing_a_rack(), 80, 24).join("\n");
        assert!(
            text.contains("Recovery   ####------ 40%, 8.0 s: 56 restoring, 100 replaying, 100 caught up"),
            "{text}"
        );
        assert!(text.contains("R 32 recovering  X 32 lost  . 936 up"), "{text}");
        assert!(text.contains("r2  XXXXXXXX") && text.contains("restarting ranks 512-767"), "{text}");
        assert!((0..32).all(|rack| text.contains(&format!("r{rack} "))), "{text}");
    }

    #[test]
    fn one_suspect_shows_however_the_machines_are_racked() {
        for rack in [1, 2, 4, 32, 333, 1000] {
            let mut picture = healthy(1000, rack);
            picture.machines[777].condition = Condition::Suspect;
            for (width, height) in [(80, 24), (60, 18), (200, 60)] {
                let text = draw(&mut Screen::new(Look::PLAIN), &picture, width, height).join("\n");
                assert_eq!(text.matches('?').count(), 2, "in the legend and on the map:\n{text}");
            }
        }
    }

    #[test]
    fn the_table_puts_trouble_first_and_scrolls_no_further_than_its_end() {
        let (mut screen, picture) = (Screen { hides_map: true, ..Screen::new(Look::PLAIN) }, losing_a_rack());
        let lines = draw(&mut screen, &picture, 80, 24);
        assert!(
            lines.iter().skip_while(|line| !line.starts_with("RACK")).nth(1).unwrap().contains("recovering")
        );
        screen.first = usize::MAX;
        assert!(draw(&mut screen, &picture, 80, 24)[23].ends_with("-1000 of 1000"));
    }

    #[test]
    fn no_size_is_too_small_and_no_colour_is_used_unasked() {
        for picture in [Picture::default(), healthy(8, 1), losing_a_rack()] {
            for (width, height) in [(0, 1), (1, 1), (5, 40), (200, 2), (20, 12)] {
                let lines = Screen::new(Look::PLAIN).lines(&picture, width, height);
                assert!(
                    lines.iter().flatten().all(|span| span.style.fg.is_none() && span.content.is_ascii())
                );
            }
        }
    }
}
