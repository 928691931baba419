//! `regrow top`: the job at a glance, again and again.
//!
//! ```text
//! daemons --> survey (its own thread) --> picture --> screen --> terminal, or plain text
//! ```
//!
//! A survey may wait for silent machines. The screen never waits for a survey.

#[cfg(test)]
mod examples;
mod heading;
mod look;
mod map;
mod picture;
mod screen;
mod table;
mod terminal;

use crate::contact::survey::Survey;
use crate::words::units::now_ms;
use crate::words::{Result, answer};
use look::Look;
use picture::{Picture, Readings};
use regrow_job::JobDir;
use screen::Screen;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Between the first two surveys, since it takes two to have a rate.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// A survey costs each machine little, but a few relay for all.
const PAUSE_PER_MACHINE: Duration = Duration::from_millis(2);
const LEAST_PAUSE: Duration = Duration::from_secs(1);

struct Watcher {
    path: PathBuf,
    readings: Readings,
    pictures: u64,
    next: Instant,
    every: Option<Duration>,
}

pub fn top(path: &Path, once: bool, every: Option<Duration>) -> Result<i32> {
    let mut watcher = Watcher {
        path: path.to_owned(),
        readings: Readings::default(),
        pictures: 0,
        next: Instant::now(),
        every,
    };
    let first = watcher.next_picture()?;
    let is_dumb = std::env::var_os("TERM").is_some_and(|term| term == "dumb");
    if !once && !is_dumb && std::io::stdout().is_terminal() {
        // One refusal may only mean that the job was resumed, with a new key, in the middle of a survey.
        return terminal::show(first, move || watcher.next_picture().or_else(|_| watcher.next_picture()));
    }
    let picture = if first.end.is_some() { first } else { watcher.next_picture()? };
    answer(Screen::new(Look::PLAIN).text(&picture));
    Ok(0)
}

impl Watcher {
    /// Waits until it is due.
    fn next_picture(&mut self) -> Result<Picture> {
        std::thread::sleep(self.next.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        // Opened afresh, so that it follows a job that has been resumed.
        let job = JobDir::open(&self.path)?;
        let survey = Survey::take(&job)?;
        let timeline = survey.timeline(&job.history(&survey.view.events));
        let picture =
            Picture::of(job.name(), job.description(), &survey, timeline, &mut self.readings, now_ms());

        let pause = self.every.unwrap_or(LEAST_PAUSE.max(PAUSE_PER_MACHINE * picture.machines.len() as u32));
        self.pictures += 1;
        self.next = began + if self.pictures == 1 { FIRST_PAUSE } else { pause };
        // After the end, each survey reads a file of every machine's.
        self.next += if picture.end.is_some() { 4 * pause } else { Duration::ZERO };
        Ok(picture)
    }
}
