//! Histories for tests. Each machine has eight ranks, and each rack 32 machines.

use regrow_control::{Event, What};
use regrow_protocol::Rank;
use regrow_protocol::roster::{Archived, End};
use std::ops::Range;

pub const START: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

pub struct Story {
    pub events: Vec<Event>,
    now: u64,
    archive: Archived,
}

impl Story {
    pub fn start(machines: u32) -> Story {
        let archive = Archived { number: 0, unix_ms: 0, bytes: 1 << 40 };
        let mut story = Story { events: Vec::new(), now: START, archive };
        story.tell(What::Started { ranks: 8 * machines, machines });
        story
    }

    pub fn tell(&mut self, what: What) -> &mut Story {
        self.events.push(Event { number: self.events.len() as u64 + 1, unix_ms: self.now, what });
        self
    }

    pub fn wait(&mut self, ms: u64) -> &mut Story {
        self.now += ms;
        self
    }

    /// They have been silent for three seconds.
    pub fn lose(&mut self, machines: Range<u32>) -> &mut Story {
        for number in machines.clone() {
            self.lose_in(&format!("m{number}"), &format!("r{}", number / 32));
        }
        for rank in 8 * machines.start..8 * machines.end {
            self.restart(rank, format!("m{} was lost", rank / 8));
        }
        self
    }

    pub fn lose_spare(&mut self, name: &str) -> &mut Story {
        self.lose_in(name, "r0")
    }

    pub fn crash(&mut self, rank: Rank) -> &mut Story {
        self.restart(rank, "it was killed by SIGKILL".into())
    }

    pub fn terminate(&mut self, rank: Rank) -> &mut Story {
        self.restart(rank, "it was killed by SIGTERM".into())
    }

    pub fn signal(&mut self, machine: &str) -> &mut Story {
        self.tell(What::MachineSignalled { machine: machine.into(), signal: "SIGTERM".into() })
    }

    pub fn catch_up(&mut self, ranks: Range<Rank>) -> &mut Story {
        ranks.fold(self, |story, rank| story.tell(What::RankCaughtUp { rank, incarnation: 1 }))
    }

    pub fn recover(&mut self, machines: Range<u32>, restore_ms: u64, replay_ms: u64) -> &mut Story {
        let ranks = 8 * machines.start..8 * machines.end;
        self.lose(machines).wait(restore_ms);
        for rank in ranks.clone() {
            self.tell(What::RankRestored { rank, incarnation: 1, checkpoint: 2 });
        }
        self.wait(replay_ms).catch_up(ranks).wait(2000).tell(What::RedundancyRestored { can_lose: 2 })
    }

    pub fn archive(&mut self) -> &mut Story {
        self.archive = Archived { number: self.archive.number + 1, unix_ms: self.now, ..self.archive };
        self.tell(What::Archived(self.archive))
    }

    pub fn resume(&mut self, machines: u32) -> &mut Story {
        self.tell(What::Resumed { ranks: 8 * machines, machines, from: self.archive })
    }

    pub fn end(&mut self, code: i32) -> &mut Story {
        let report = match code {
            70 => "rank 17 cannot be recovered.",
            143 => "interrupted by SIGTERM.",
            _ => "",
        };
        self.tell(What::Ended(End { code, halted: code == 70, report: report.into() }))
    }

    fn lose_in(&mut self, machine: &str, rack: &str) -> &mut Story {
        let (machine, rack, reason) = (machine.into(), rack.into(), "it stopped answering".into());
        self.tell(What::MachineLost { machine, rack, reason, silent_ms: 3000 })
    }

    fn restart(&mut self, rank: Rank, reason: String) -> &mut Story {
        let machine = format!("m{}", 512 + rank / 8 % 32);
        self.tell(What::RankRestarted { rank, incarnation: 1, machine, reason })
    }
}

pub fn half_a_minute() -> Vec<Event> {
    Story::start(8).wait(13_000).recover(1..2, 1000, 2000).wait(12_000).end(0).events.clone()
}

/// 84 machines lost one by one, a rack and a rank, with two stops and a halt.
pub fn three_weeks() -> Vec<Event> {
    let mut story = Story::start(544);
    for loss in 0..84u64 {
        let (machine, luck) = ((loss * loss * 7 % 509) as u32, loss * 7919 % 101);
        for _ in 0..1 + luck % 5 {
            story.wait(2 * HOUR).archive();
        }
        story.wait(luck * 5000 + 60_000).recover(machine..machine + 1, 1500 + luck * 10, 300 + luck * 150);
        match loss {
            20 | 65 => story.wait(HOUR).archive().wait(40_000).end(75).wait(9 * HOUR).resume(544),
            33 => story.wait(HOUR).recover(64..96, 9000, 24_000),
            45 => story.wait(HOUR).lose(200..203).wait(300_000).end(70).wait(5 * HOUR).resume(540),
            55 => story.wait(HOUR).crash(77).wait(6000).catch_up(77..78),
            _ if loss % 3 == 0 => story
                .wait(HOUR / 4)
                .tell(What::MachineJoined { machine: format!("m{machine}"), rack: "r0".into() }),
            _ => &mut story,
        };
    }
    story.wait(HOUR).end(0).events.clone()
}
