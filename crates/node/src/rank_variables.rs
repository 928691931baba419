//! The variables that tell a rank, and a script around it, which rank it is.
//!
//! They describe the job as its ranks were dealt, and not the machine that a rank is on now. So a rank that starts
//! again elsewhere finds the same values, as its replay needs. One that is restored has them in its image.

use regrow_job::Description;
use regrow_protocol::Rank;
use std::process::Command;

/// What a launcher of `regrow run` itself has said of that one process. `PMI_FD` and `SLURM_TASK_PID` are also how
/// a child of a rank tells that another launcher has started it.
const NOT_INHERITED: [&str; 4] =
    ["PMI_FD", "SLURM_TASK_PID", "SLURM_TOPOLOGY_ADDR", "SLURM_TOPOLOGY_ADDR_PATTERN"];
/// Likewise. Scripts try these beside ours, and would all find rank 0.
const OTHER_LAUNCHERS: [&str; 4] = ["OMPI_COMM_WORLD_", "MV2_COMM_WORLD_", "PMIX_RANK", "PMI_ID"];

pub fn set(command: &mut Command, job: &Description, rank: Rank) {
    let is_stale = |name: &str| {
        NOT_INHERITED.contains(&name) || OTHER_LAUNCHERS.iter().any(|start| name.starts_with(start))
    };
    for name in job.environment.keys().filter(|name| is_stale(name)) {
        command.env_remove(name);
    }
    let names = job.hosts.iter().map(|host| &*host.name);
    let dealt = job.dealt().into_iter().map(|blocks| Vec::from_iter(blocks.into_iter().flatten()));
    let machines = Vec::from_iter(names.zip(dealt).filter(|(_, ranks)| !ranks.is_empty()));
    let node = machines.iter().position(|(_, ranks)| ranks.contains(&rank)).expect("every rank is dealt");
    let (name, neighbours) = &machines[node];

    // Programs take any variable of Slurm's as a sign that the rest are there too.
    let is_under_slurm = ["SLURM_JOB_ID", "SLURM_PROCID"].iter().any(|&it| job.environment.contains_key(it));
    let mut give = |names: &str, value: &dyn ToString| {
        let names = names.split(' ').filter(|name| is_under_slurm || !name.starts_with("SLURM"));
        command.envs(names.map(|name| (name, value.to_string())));
    };
    give("REGROW_RANK PMI_RANK SLURM_PROCID", &rank);
    give("REGROW_SIZE PMI_SIZE SLURM_NTASKS SLURM_NPROCS SLURM_STEP_NUM_TASKS", &job.ranks);
    give(
        "REGROW_LOCAL_RANK MPI_LOCALRANKID SLURM_LOCALID",
        &neighbours.partition_point(|&other| other < rank),
    );
    give("REGROW_LOCAL_SIZE MPI_LOCALNRANKS", &neighbours.len());
    give("SLURM_GTIDS", &commas(neighbours.iter()));
    give("SLURM_NODEID", &node);
    give("SLURM_NNODES SLURM_STEP_NUM_NODES", &machines.len());
    give("SLURM_TASKS_PER_NODE SLURM_STEP_TASKS_PER_NODE", &tasks_per_node(&machines));
    // A job of one machine is on the launcher's node, whose name in Slurm need not be its host name.
    if job.hosts.len() > 1 {
        give("SLURMD_NODENAME", name);
        give("SLURM_STEP_NODELIST", &commas(machines.iter().map(|(name, _)| name)));
    }
}

/// As Slurm writes it: `2(x3),1` is 2, 2, 2 and 1.
fn tasks_per_node(machines: &[(&str, Vec<Rank>)]) -> String {
    commas(machines.chunk_by(|a, b| a.1.len() == b.1.len()).map(|run| match run.len() {
        1 => run[0].1.len().to_string(),
        nodes => format!("{}(x{nodes})", run[0].1.len()),
    }))
}

fn commas(items: impl Iterator<Item: ToString>) -> String {
    Vec::from_iter(items.map(|item| item.to_string())).join(",")
}
