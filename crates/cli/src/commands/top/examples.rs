//! Pictures for tests.

use super::picture::{Condition, Logs, Machine, Picture, Rates, Recovery};
use crate::words::story;
use crate::words::timeline::examples::{START, Story};
use crate::words::timeline::{Present, Timeline};
use regrow_control::JobState;
use regrow_job::Waits;
use std::time::Duration;

pub fn healthy(machines: u32, in_a_rack: u32) -> Picture {
    let waits =
        Waits { running_us: 100, messages_us: 20, receipts_us: 3, checkpoints_us: 2, ..Waits::default() };
    let machine = |number| Machine {
        name: format!("m{number}"),
        rack: format!("r{}", number / in_a_rack),
        condition: Condition::Up,
        ranks: (8 * number..8 * number + 8).collect(),
        rates: Some(Rates { messages: 320e3, payload_bytes: 300e6, waits }),
        logs: Some(Logs { fill: 0.4, spilled_bytes: 0, checkpoint_age_ms: Some(12_000) }),
    };
    Picture {
        name: "tide".into(),
        taken_ms: START + 60_000,
        state: JobState::Running,
        is_answered: true,
        has_quorum: true,
        is_protected: true,
        ranks: 8 * machines,
        k: 3,
        can_lose: 2,
        checkpoint_every: Duration::from_secs(30),
        machines: (0..machines).map(machine).collect(),
        timeline: Timeline::of(&Story::start(machines).events, Present::RunningAt(START + 60_000)),
        ..Picture::default()
    }
}

pub fn losing_a_rack() -> Picture {
    let (mut picture, mut story) = (healthy(1000, 32), Story::start(1000));
    story.wait(30_000).archive().wait(25_000).lose(64..96);
    picture.machines[64..96].iter_mut().for_each(|machine| machine.condition = Condition::Lost);
    picture.machines[512..544].iter_mut().for_each(|machine| machine.condition = Condition::Recovering);
    Picture {
        state: JobState::Recovering,
        can_lose: 0,
        recovery: Recovery {
            ranks: (512..768).collect(),
            restoring: 56,
            replaying: 100,
            progress: 0.4,
            repairing: 900,
        },
        timeline: Timeline::of(&story.events, Present::RunningAt(picture.taken_ms)),
        events: story::condense(&story.events)
            .into_iter()
            .map(|(event, line)| (event.unix_ms, line))
            .collect(),
        ..picture
    }
}
