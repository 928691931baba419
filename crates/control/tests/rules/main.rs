//! The rules alone, as stories. Machine `i` is named `m{i}`, and hosts the ranks `2i` and `2i + 1`.

mod aborts;
mod balancing;
mod copies;
mod gray;
mod losses;
mod orders;
mod outages;
mod places;
mod placing;
mod ranks;
mod repairs;
mod scale;
mod shares;
mod stores;
mod sweeps;

use regrow_control::{Berth, Command, Founder, JobState, Ledger, Silence, What, deal_ranks};
use regrow_protocol::roster::{Circumstance, End, Machine, Placement, Proposal, Urgency};
use regrow_protocol::{IncarnationId, MachineId, Rank};
use std::collections::{BTreeMap, BTreeSet};

struct Job(Ledger);

fn machine(id: u64, rack: u64) -> Machine {
    let address = ([10, 0, 0, 1], id as u16).into();
    Machine {
        name: format!("m{id}"),
        rack: format!("r{rack}"),
        address,
        pid: 0,
        platform: 0,
        size: Default::default(),
        lost: false,
    }
}

fn ids<const N: usize>(ids: [u64; N]) -> BTreeSet<MachineId> {
    ids.map(MachineId).into()
}

impl Job {
    fn on(machines: u64) -> Job {
        Job::in_racks(3, &[machines])
    }

    fn in_racks(k: usize, sizes: &[u64]) -> Job {
        Job::of_racks(Ledger::new(k, true), sizes)
    }

    fn of_racks(ledger: Ledger, sizes: &[u64]) -> Job {
        let racks = (0..).zip(sizes).flat_map(|(rack, &size)| (0..size).map(move |_| rack));
        Job::of(ledger, (0..).zip(racks).map(|(id, rack)| machine(id, rack)))
    }

    fn of(ledger: Ledger, machines: impl IntoIterator<Item = Machine>) -> Job {
        let berth = |(i, machine): (u32, Machine)| Berth {
            name: machine.name.clone(),
            ranks: 2 * i..2 * i + 2,
            machine: Some((MachineId(i.into()), machine)),
            voter: None,
        };
        let mut job = Job(ledger);
        job.decide(Command::Start((0..).zip(machines).map(berth).collect()));
        job
    }

    fn decide(&mut self, command: Command) -> &mut Job {
        self.0.apply(0, [&command]);
        assert!(self.0.is_void(&command), "{command:?} could be applied twice");
        self
    }

    fn join(&mut self, id: u64, machine: Machine) -> &mut Job {
        self.decide(Command::Join { id: MachineId(id), machine, born: id })
    }

    fn silence<const N: usize>(&mut self, machines: [u64; N]) -> &mut Job {
        self.decide(Command::Silence(Silence::overdue(ids(machines))))
    }

    fn give_up(&mut self) -> &mut Job {
        let overdue = self.0.suspects().iter().copied();
        self.decide(Command::Silence(Silence { expired: true, ..Silence::overdue(overdue) }))
    }

    fn propose(&mut self, rank: Rank, proposal: impl Fn(IncarnationId) -> Proposal) -> &mut Job {
        self.decide(Command::Propose(proposal(IncarnationId {
            rank,
            incarnation: self.rank(rank).incarnation,
        })))
    }

    fn bad_link(&mut self, ends: [u64; 2], urgency: Urgency) -> &mut Job {
        self.decide(Command::Propose(Proposal::BadLink { ends: ends.map(MachineId), urgency }))
    }

    fn lost(&self) -> Vec<u64> {
        self.0.roster().machines.iter().filter(|(_, machine)| machine.lost).map(|(id, _)| id.0).collect()
    }

    fn crash(&mut self, rank: Rank, signal: i32, progress: u64) -> &mut Job {
        self.crash_while(Circumstance::Running, rank, signal, progress)
    }

    fn crash_while(
        &mut self,
        circumstance: Circumstance,
        rank: Rank,
        signal: i32,
        progress: u64,
    ) -> &mut Job {
        self.propose(rank, |incarnation_id| Proposal::Crashed {
            incarnation_id,
            signal,
            progress,
            circumstance,
        })
    }

    fn repair(&mut self) -> &mut Job {
        for rank in 0..self.0.roster().ranks.len() as Rank {
            let set = self.rank(rank).sets.last().unwrap().version;
            self.propose(rank, |incarnation_id| Proposal::Settled { incarnation_id, set });
            self.propose(rank, |incarnation_id| Proposal::CaughtUp { incarnation_id });
            self.propose(rank, |incarnation_id| Proposal::Repaired { incarnation_id });
        }
        self
    }

    fn rank(&self, rank: Rank) -> &Placement {
        self.0.roster().placement(rank).unwrap()
    }

    fn set(&self, rank: Rank) -> Vec<u64> {
        self.rank(rank).sets.last().unwrap().members.iter().map(|member| member.0).collect()
    }

    fn can_lose(&self) -> u32 {
        self.0.can_lose(self.0.suspects())
    }

    fn end(&self) -> &End {
        self.0.roster().end.as_ref().expect("the job should have ended")
    }

    #[track_caller]
    fn assert_halted(&self, words: &[&str]) {
        let End { code: 70, halted: true, report } = self.end() else { panic!("{:?}", self.end()) };
        assert!(words.iter().all(|word| report.contains(word)), "{report}");
    }

    /// How many machines' sets name each machine.
    fn loads(&self) -> BTreeMap<MachineId, usize> {
        let sets = self.0.roster().ranks.iter().map(|rank| &rank.sets.last().unwrap().members);
        let mut loads = BTreeMap::new();
        for &member in sets.collect::<BTreeSet<_>>().into_iter().flat_map(|set| set.iter()) {
            *loads.entry(member).or_default() += 1;
        }
        loads
    }
}
