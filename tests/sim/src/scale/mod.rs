//! One large job, with Raft, gossip and every checker: a halo exchange runs calmly, loses machines, and finishes.
//!
//! The load on a machine is the same at every size, so whatever grows in the [`Figures`] is the runtime's doing.

mod figures;
mod loss;
mod repair;

pub use figures::{Figures, Load, Repair};
pub use loss::Loss;

use crate::meter::{Meter, Traffic};
use crate::network::NODE_BITS;
use crate::workload::{Op, Workload};
use crate::{CarrySettings, LaneSettings, Layout, Scenario, Sim};
use regrow_protocol::Copies;
use regrow_protocol::carry::Mode;
use regrow_protocol::machine::Limits;
use regrow_protocol::roster::{End, Roster};
use std::time::Duration;

const REPLICAS: usize = 3;
const STEP: Duration = Duration::from_millis(500);
/// Hundreds of these pass before a daemon saves their readings. The first open the lanes, and are learnt.
const QUICK_STEP: Duration = Duration::from_micros(200);
const FIRST_STEPS: u64 = 25;
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// How often the job is looked at, and so how exact its times are.
const GLANCE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args)]
pub struct Trial {
    /// Machines that start with ranks: an even number, from 6
    #[arg(long, default_value_t = 512)]
    pub machines: usize,
    /// On each of those
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=256))]
    pub ranks: u32,
    #[arg(long, default_value_t = 16)]
    pub racks: usize,
    /// Further machines, that start with no ranks
    #[arg(long, default_value_t = 32)]
    pub spares: usize,
    #[arg(long, default_value = "blocks")]
    pub layout: Layout,
    /// What falls silent. Each further loss comes when the job has repaired the one before
    #[arg(long, default_value = "rack", value_delimiter = ',')]
    pub lose: Vec<Loss>,
    /// How long the job runs before the first loss
    #[arg(long, default_value_t = 40)]
    pub calm_seconds: u64,
    /// How long its steps go on for each loss. The checkers' memory grows with all steps
    #[arg(long, default_value_t = 20)]
    pub seconds_a_loss: u64,
    /// The size of each rank's checkpoint
    #[arg(long, default_value_t = 16)]
    pub state_mib: u64,
    /// Store checkpoints as shares, rather than as whole copies
    #[arg(long)]
    pub shares: bool,
    /// How fast a machine sends checkpoints, and receives them
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pub link_mib_s: u64,
    /// The longest delay of a packet to a peer that has been sent nothing for 30 s
    #[arg(long, default_value_t = 0)]
    pub cold_ms: u64,
    /// Read a clock this often in each step, and carry the receipts. The steps then take 200 us
    #[arg(long, default_value_t = 0)]
    pub readings: usize,
    /// With readings, the calm is this many steps. They take most of the simulator's time
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    pub calm_steps: u64,
    /// Model Raft and gossip. Otherwise each machine has its own ledger, and 10,000 of those need over 60 GiB
    #[arg(long)]
    pub model_consensus: bool,
    /// Have the checkers forget receipts that are safe. With readings, a large job needs that, but it hides a gather that drops one
    #[arg(long)]
    pub forget_safe: bool,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Trial {
    /// Fails if a promise is broken, or the job does not finish.
    pub fn run(&self) -> Result<Figures, String> {
        let mut sim = Sim::new(self.scenario()?);
        // The losses are struck from here. Until the last is repaired, the job is not held to be at rest.
        sim.nemesis.is_scripted = true;
        sim.take_traffic();
        let start =
            sim.wait_for(|sim| sim.daemons.iter().all(|daemon| daemon.machine.roster().version > 0))?;
        let calm = if self.readings > 0 {
            sim.meter_quick_steps(self.calm_steps)?
        } else {
            sim.meter_calm(self.calm_seconds)?
        };

        // The largest jobs take many minutes.
        let losses = self.lose.iter().inspect(|loss| eprintln!("now losing: {loss:?}"));
        let repairs = losses.map(|&loss| sim.suffer(loss)).collect::<Result<_, _>>()?;
        eprintln!("now running to the end");
        sim.nemesis.healed = Some(sim.env.now);
        let outcome = sim.run();
        match (outcome.violation, outcome.end) {
            (Some(violation), _) => Err(violation.to_string()),
            (None, Some(End { code: 0, .. })) => Ok(Figures { start, calm, repairs, events: outcome.events }),
            (None, end) => Err(format!("the job did not finish: {end:?}")),
        }
    }

    fn scenario(&self) -> Result<Scenario, String> {
        if self.machines + self.spares > 1 << NODE_BITS {
            return Err(format!("at most {} machines can be simulated, with the spares", 1 << NODE_BITS));
        } else if self.model_consensus && self.lose.contains(&Loss::LeadersRack) {
            return Err("the model of consensus has no leader whose rack could be lost".into());
        }
        // Each machine has a strip of a row, and so four other machines for neighbours, or three in a small job.
        let is_fit = |across: &usize| {
            self.machines.is_multiple_of(*across) && across * across * self.ranks as usize >= self.machines
        };
        let Some(across) = (2..=self.machines / 3).find(is_fit) else {
            return Err(format!(
                "{} machines do not make a grid. Give an even number, from 6",
                self.machines
            ));
        };
        // Nobody gets on during a stall, so these steps outlast the losses.
        let busy = Duration::from_secs(self.calm_seconds + self.seconds_a_loss * self.lose.len() as u64);
        let steps = (busy.as_millis() / STEP.as_millis()) as u64;
        let (width, height) = (across as u32 * self.ranks, (self.machines / across) as u32);
        let mut workload = match self.readings {
            0 => Workload::halo(width, height, steps, &[Op::Compute(STEP)]),
            readings => {
                let work = [vec![Op::Compute(QUICK_STEP)], vec![Op::Reading; readings]].concat();
                Workload::halo(width, height, FIRST_STEPS + self.calm_steps + 8, &work)
            }
        };
        workload.linger(0);
        Ok(Scenario {
            seed: self.seed,
            forgets_safe: self.forget_safe,
            machines: self.machines + self.spares,
            spares: self.spares,
            racks: self.racks.max(1),
            layout: self.layout,
            real_control: !self.model_consensus,
            copies: if self.shares { Copies::Coded } else { Copies::Whole },
            lanes: (self.readings > 0).then_some(LaneSettings::STEADY),
            carrying: CarrySettings::roomy(Mode::Carry),
            // Real tails are long, and then checkpoints lean.
            limits: Limits { short_tails: 0, ..Limits::default() },
            checkpoint_every: CHECKPOINT_EVERY,
            failure_timeout: Duration::from_secs(3),
            wait_for_machines: Duration::from_secs(60),
            latency: Duration::from_micros(400),
            round: Duration::from_micros(200),
            image_len: self.state_mib << 20,
            bandwidth: Some(self.link_mib_s << 20),
            cold_path: Duration::from_millis(self.cold_ms),
            ..Scenario::calm(workload, REPLICAS)
        })
    }
}

impl Sim {
    fn roster(&self) -> &Roster {
        self.ledger().expect("every member has a ledger").roster()
    }

    fn meter_calm(&mut self, seconds: u64) -> Result<Load, String> {
        // The first quarter is left out, as it is part of starting.
        let calm = Duration::from_secs(seconds);
        self.wait(calm / 4)?;
        self.take_traffic();
        self.wait(calm - calm / 4)?;
        Ok(Load::new(&self.take_traffic(), self.roster(), calm - calm / 4))
    }

    fn meter_quick_steps(&mut self, steps: u64) -> Result<Load, String> {
        self.wait_for_step(FIRST_STEPS)?;
        let began = self.env.now;
        self.take_traffic();
        self.wait_for_step(FIRST_STEPS + steps)?;
        Ok(Load::new(&self.take_traffic(), self.roster(), self.env.now - began))
    }

    fn wait_for_step(&mut self, step: u64) -> Result<(), String> {
        let home = self.home(0).expect("the job has started");
        while self.daemons[home].here.processes[&0].program.record.steps < step && self.env.now < PATIENCE {
            self.wait(QUICK_STEP)?;
        }
        Ok(())
    }

    /// What the machines that are up have sent and received since this was last asked.
    fn take_traffic(&mut self) -> Vec<Traffic> {
        let meter = self.env.meter.replace(Meter::new(self.daemons.len()));
        let machines = meter.into_iter().flat_map(|meter| meter.machines).enumerate();
        machines.filter(|&(node, _)| !self.env.network.is_dead(node)).map(|(_, traffic)| traffic).collect()
    }

    fn wait(&mut self, time: Duration) -> Result<(), String> {
        let until = self.env.now + time;
        while self.env.now < until {
            if !self.step() {
                let ended = || format!("the job ended too soon: {:?}", self.end());
                return Err(self.env.checkers.violation.as_ref().map_or_else(ended, ToString::to_string));
            }
        }
        Ok(())
    }

    /// Returns how long it took.
    fn wait_for(&mut self, has_happened: impl Fn(&Sim) -> bool) -> Result<Duration, String> {
        let began = self.env.now;
        while !has_happened(self) {
            if self.env.now > began + PATIENCE {
                return Err(format!("the job has been stuck since {began:.1?}"));
            }
            self.wait(GLANCE)?;
        }
        Ok(self.env.now - began)
    }
}
