//! The allocation that this command runs in, as its environment describes it.

use super::commands;
use crate::args::MachineOptions;
use crate::words::{Result, refusal};
use std::process::Command;

/// Names the allocation for a command that runs outside it.
pub(super) const NAMED: &str = "REGROW_ALLOCATION";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allocation {
    /// The number that srun knows it by.
    id: String,
    /// What other commands know it by. To them, the number of an array's last job means the whole array.
    pub name: String,
    /// The nodes that it began with, as Slurm abbreviates them.
    pub(super) nodes: String,
    /// How many tasks each of those has room for.
    pub(super) slots: Vec<u32>,
    /// The node that this process is on, if Slurm started it.
    pub this_node: Option<String>,
    is_heterogeneous: bool,
}

impl Allocation {
    /// The allocation, if there is one and `options` name no other machines.
    pub fn of(options: &MachineOptions) -> Result<Option<Allocation>> {
        if options.names_machines() { Ok(None) } else { Allocation::find() }
    }

    pub fn find() -> Result<Option<Allocation>> {
        match std::env::var(NAMED).ok().filter(|id| !id.is_empty()) {
            Some(id) => Allocation::named(&id),
            None => Allocation::read(|name| std::env::var(name).ok()),
        }
    }

    /// One that this process is outside of, as from `salloc --no-shell`. Its nodes are taken to be alike.
    fn named(id: &str) -> Result<Option<Allocation>> {
        let nodes = commands::Standing::of(id)?.nodes;
        let record = commands::ask("scontrol", &["show", "job", id])?;
        let number = |name| {
            commands::field(&record, name)?.split(':').next()?.parse::<usize>().ok().filter(|&it| it > 0)
        };
        let tasks =
            number("NtasksPerN:B:S:C").unwrap_or(number("NumTasks").unwrap_or(1).div_ceil(nodes.len()));
        Allocation::read(|name| match name {
            "SLURM_JOB_ID" => Some(id.to_owned()),
            "SLURM_JOB_NODELIST" => Some(nodes.join(",")),
            "SLURM_JOB_NUM_NODES" => Some(nodes.len().to_string()),
            "SLURM_TASKS_PER_NODE" => Some(format!("{tasks}(x{})", nodes.len())),
            _ => None,
        })
    }

    /// The same for one task of a step that Regrow has started. Its variables describe that step, so no nodes are known.
    pub(super) fn of_task(name: &str) -> Allocation {
        let variable = |name| std::env::var(name).ok();
        Allocation {
            id: variable("SLURM_JOB_ID").unwrap_or(name.into()),
            name: name.into(),
            nodes: String::new(),
            slots: Vec::new(),
            this_node: variable("SLURMD_NODENAME"),
            is_heterogeneous: variable("SLURM_HET_SIZE").is_some(),
        }
    }

    fn read(variable: impl Fn(&str) -> Option<String>) -> Result<Option<Allocation>> {
        let (Some(id), Some(nodes)) = (variable("SLURM_JOB_ID"), variable("SLURM_JOB_NODELIST")) else {
            return Ok(None);
        };
        let number = |name| variable(name).and_then(|text| text.parse::<u32>().ok());
        // `srun --pty bash` has several tasks too, but only the first has a terminal to take commands from.
        if let Some(copies @ 2..) = number("SLURM_STEP_NUM_TASKS")
            && variable("SLURM_PTY_PORT").is_none()
            // A rank is given that number too, but no task's id.
            && (variable("REGROW_RANK").is_none() || variable("SLURM_TASK_PID").is_some())
        {
            return Err(refusal!(
                "srun has started {copies} copies of Regrow, and each would start a job of its own. Leave out srun: Regrow calls it by itself."
            ));
        }
        let count = number("SLURM_JOB_NUM_NODES").unwrap_or(1) as usize;
        let per_node = |name| variable(name).and_then(|text| expand(&text)).filter(|all| all.len() == count);
        // Inside a job step, the tasks are the step's, which may be on fewer nodes.
        let slots = per_node("SLURM_TASKS_PER_NODE").or_else(|| {
            let each = number("SLURM_CPUS_PER_TASK").unwrap_or(1).max(1);
            Some(per_node("SLURM_JOB_CPUS_PER_NODE")?.iter().map(|cpus| (cpus / each).max(1)).collect())
        });
        let slots = slots.ok_or_else(|| {
            refusal!(
                "neither SLURM_TASKS_PER_NODE nor SLURM_JOB_CPUS_PER_NODE describes the nodes of Slurm job {id}. Leave them as Slurm set them, or name the machines with --hosts."
            )
        })?;
        let name = match (variable("SLURM_ARRAY_JOB_ID"), variable("SLURM_ARRAY_TASK_ID")) {
            (Some(array), Some(index)) => format!("{array}_{index}"),
            _ => id.clone(),
        };
        let (this_node, is_heterogeneous) =
            (variable("SLURMD_NODENAME"), variable("SLURM_HET_SIZE").is_some());
        Ok(Some(Allocation { id, name, nodes, slots, this_node, is_heterogeneous }))
    }

    /// How many nodes it began with.
    pub fn size(&self) -> u32 {
        self.slots.len() as u32
    }

    /// `None` if there is no limit, or Slurm does not say.
    pub fn time_left(&self) -> Option<std::time::Duration> {
        commands::Standing::of(&self.name).ok()?.time_left
    }

    /// Whether it is no more than the node that this process is on. There is nothing for srun to do then.
    pub fn is_this_node(&self) -> bool {
        self.this_node.as_ref() == Some(&self.nodes)
    }

    /// The ranks of a job that does not say: one for each task, apart from those of the spares.
    pub fn tasks(&self, options: &MachineOptions) -> u32 {
        let workers = self.slots.len().saturating_sub(options.spare_count() as usize);
        self.slots[..workers].iter().map(|&slots| options.slots.unwrap_or(slots)).fold(0, u32::saturating_add)
    }

    /// An srun of one task on each of `nodes`, to which the caller adds the command.
    ///
    /// Every task gets a copy of stdin, and finds the name of its node in `SLURMD_NODENAME`.
    pub fn srun(&self, nodes: &[&str]) -> Command {
        let mut srun = commands::command("srun");
        srun.arg(format!("--jobid={}", self.id)).arg(format!("--nodelist={}", nodes.join(",")));
        srun.args(self.is_heterogeneous.then_some("--het-group=0"));
        srun.args([format!("--nodes={}", nodes.len()), format!("--ntasks={}", nodes.len())]);
        srun.args(["--ntasks-per-node=1", "--job-name=regrow", "--export=ALL", "--mpi=none", "--quiet"]);
        // By default, or by a site's choice, a dead node, a failed task or an early exit ends the whole step.
        srun.args(["--no-kill", "--kill-on-bad-exit=0", "--wait=0"]);
        // So does a rank that runs out of memory. Releases before 24.11 would refuse this as a flag.
        srun.env("SLURM_OOM_KILL_STEP", "0");
        // So does a node that resets its connection before it has left srun, unless srun believes that it serves a terminal.
        srun.env("SLURM_PTY_PORT", "0");
        // A daemon's ranks inherit its CPUs and memory, so it needs all that the job has on its node.
        srun.args(["--whole", "--mem=0", "--cpu-bind=none", "--overlap"]);
        srun
    }
}

/// `2(x3),1` is 2, 2, 2 and 1.
fn expand(text: &str) -> Option<Vec<u32>> {
    let mut all = Vec::new();
    for run in text.split(',') {
        let (value, times) = run.strip_suffix(')').map_or(Some((run, "1")), |run| run.split_once("(x"))?;
        all.extend(std::iter::repeat_n(value.parse::<u32>().ok()?, times.parse::<u16>().ok()?.into()));
    }
    Some(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(settings: &str) -> Result<Option<Allocation>> {
        let all = format!("JOB_ID=7 JOB_NODELIST=n[1-4] JOB_NUM_NODES=4 {settings}");
        Allocation::read(|name| {
            let start = format!("{}=", name.strip_prefix("SLURM_")?);
            all.split(' ').find_map(|setting| setting.strip_prefix(&start)).map(String::from)
        })
    }

    #[test]
    fn slots_are_the_tasks_of_each_node_or_else_what_its_cpus_allow() {
        let slots = |settings| read(settings).unwrap().unwrap().slots;
        assert_eq!(slots("TASKS_PER_NODE=2(x3),1 JOB_CPUS_PER_NODE=64(x4)"), [2, 2, 2, 1]);
        assert_eq!(slots("TASKS_PER_NODE=1 JOB_CPUS_PER_NODE=8,4(x2),1 CPUS_PER_TASK=2"), [4, 2, 2, 1]);
        assert!(read("TASKS_PER_NODE=2(x3").is_err());
    }

    #[test]
    fn copies_that_srun_started_are_refused_but_a_terminal_is_not() {
        assert!(read("TASKS_PER_NODE=1(x4) STEP_NUM_TASKS=4").is_err());
        assert!(read("TASKS_PER_NODE=1(x4) STEP_NUM_TASKS=4 PTY_PORT=9").is_ok());
    }

    #[test]
    fn a_job_of_an_array_is_never_mistaken_for_the_array() {
        let allocation = read("TASKS_PER_NODE=1(x4) ARRAY_JOB_ID=7 ARRAY_TASK_ID=3").unwrap().unwrap();
        assert_eq!((&*allocation.id, &*allocation.name), ("7", "7_3"));
    }
}
