//! What the rules cost each daemon of a large job. To see the times:
//!
//!     MACHINES=10000 RACK=625 cargo test --release -p regrow-control --test rules large_job -- --nocapture
#![allow(
    clippy::disallowed_macros,
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it reads its settings, and times and prints what it sees"
)]

use super::*;
use regrow_protocol::Copies;
use std::time::Duration;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

impl Job {
    fn time(&mut self, what: &str, commands: impl IntoIterator<Item = Command>) {
        let (commands, began) = (Vec::from_iter(commands), std::time::Instant::now());
        self.0.apply(0, &commands);
        println!("{what}: {:.1?}", began.elapsed());
    }
}

#[test]
fn a_large_job_that_loses_a_rack_gives_no_survivor_more_than_one_new_partner() {
    let (machines, rack) = (setting("MACHINES", 512), setting("RACK", 32));
    let (ranks, racks) = (8 * machines as Rank, machines / rack);
    // Real ids are in no order.
    let id = |number: u64| MachineId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let berth = |number: u64| Berth {
        name: format!("m{number}"),
        ranks: ranks.min(8 * number as Rank)..ranks.min(8 * number as Rank + 8),
        machine: Some((id(number), machine(number, number / rack))),
        voter: None,
    };
    let ledger = Ledger::new(3, true).carrying(true).storing(Copies::Coded);
    let mut job = Job(ledger.rebalancing_after(Some(Duration::ZERO)));
    job.time("the start", [Command::Start((0..machines + rack).map(berth).collect())]);
    let before = job.0.roster().clone();

    job.time("a rack's loss", [Command::Silence(Silence::overdue((0..rack).map(id)))]);
    let after = job.0.roster().clone();
    for (old, new) in before.ranks.iter().zip(after.ranks.iter()).skip(8 * rack as usize) {
        let members = new.sets.last().unwrap().members.iter();
        assert!(members.filter(|id| !old.sets[0].members.contains(id)).count() <= 1, "{new:?}");
    }

    let repairs = (0..).zip(after.ranks.iter()).flat_map(|(rank, placement)| {
        let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
        let set = placement.sets.last().unwrap().version;
        [
            Proposal::Settled { incarnation_id, set },
            Proposal::CaughtUp { incarnation_id },
            Proposal::Repaired { incarnation_id },
        ]
    });
    job.time("its repair", repairs.chain([Proposal::Swept { era: after.era }]).map(Command::Propose));
    assert_eq!(job.can_lose(), 2);

    job.time("evening out", [Command::ReviewBalance(1)]);
    let join = |number| Command::Join { id: id(number), machine: machine(number, racks + 1), born: 1 };
    job.time("a new rack", (machines + rack..machines + 2 * rack).map(join));
    let exits = (0..).zip(after.ranks.iter()).map(|(rank, placement)| Proposal::Exited {
        incarnation_id: IncarnationId { rank, incarnation: placement.incarnation },
        code: 0,
        finish: Default::default(),
    });
    job.time("the exits", exits.map(Command::Propose));
    assert_eq!(job.end().code, 0);
}
