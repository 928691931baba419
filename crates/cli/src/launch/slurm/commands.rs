//! Asking Slurm, through its commands.

use crate::words::{Result, refusal};
use std::process::{Command, Stdio};
use std::time::Duration;

/// They say where Slurm is, and who is asking.
const KEPT: [&str; 7] = [
    "SLURM_CONF",
    "SLURM_CONF_SERVER",
    "SLURM_CLUSTERS",
    "SLURM_WORKING_CLUSTER",
    "SLURM_JWT",
    "SLURM_SACK_KEY",
    "SLURM_SACK_JWKS",
];

/// One of Slurm's commands. It would take most variables of its kind as options, which were meant for ranks.
pub fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    // A job that it submits has an allocation of its own.
    command.env_remove(super::allocation::NAMED);
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        let is_option =
            ["SLURM_", "SRUN_", "SQUEUE_", "SCANCEL_"].iter().any(|start| name.starts_with(start));
        if is_option && !KEPT.contains(&&*name) {
            command.env_remove(name);
        }
    }
    command
}

/// The stdout of a command that succeeds.
pub fn ask(program: &str, args: &[&str]) -> Result<String> {
    let failed = |cause: &str| {
        refusal!(
            "Slurm's `{program} {}` failed: {cause}. Regrow needs it inside an allocation. Try it by hand, or name the machines with --hosts.",
            args.join(" ")
        )
    };
    let output = command(program)
        .args(args)
        .stdin(Stdio::null())
        .output()
        .map_err(|cause| failed(&cause.to_string()))?;
    if !output.status.success() {
        return Err(failed(String::from_utf8_lossy(&output.stderr).trim()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// The names that `list`, such as `n[01-16]`, stands for.
pub fn names(list: &str) -> Result<Vec<String>> {
    Ok(ask("scontrol", &["show", "hostnames", list])?.lines().map(String::from).collect())
}

/// The value of `name` in what `scontrol show` prints, if it has no spaces.
pub fn field<'a>(record: &'a str, name: &str) -> Option<&'a str> {
    record.split_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
}

/// The options with which sbatch puts a job where the one with this `record` is, and charges it alike.
pub fn options_like(record: &str) -> Vec<String> {
    let option = |(option, name)| {
        field(record, name).filter(|&it| it != "(null)").map(|it| format!("--{option}={it}"))
    };
    let names = [("partition", "Partition"), ("account", "Account"), ("qos", "QOS")];
    names.into_iter().filter_map(option).collect()
}

/// What an allocation is now. Slurm takes failed nodes out of it, and an operator may change its limit.
pub struct Standing {
    /// Where the batch script runs, or ran.
    pub batch_host: String,
    pub nodes: Vec<String>,
    /// `None` if there is no limit.
    pub time_left: Option<Duration>,
}

impl Standing {
    pub fn of(allocation: &str) -> Result<Standing> {
        let lines = ask("squeue", &["--noheader", "--jobs", allocation, "--sort=i", "--format=%B %L %N"])?;
        // A heterogeneous job has one for each component. With `SLURM_CLUSTERS` there may be a heading.
        let line = lines.lines().find(|line| !line.starts_with("CLUSTER:")).unwrap_or_default();
        let [batch_host, time_left, nodes] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err(refusal!(
                "Slurm job {allocation} has no nodes any more. Get a new allocation, or unset SLURM_JOB_ID to run without Slurm."
            ));
        };
        Ok(Standing { batch_host: batch_host.into(), nodes: names(nodes)?, time_left: duration(time_left) })
    }
}

/// `[[days-]hours:]minutes:seconds`.
fn duration(text: &str) -> Option<Duration> {
    let parts = text.rsplit(['-', ':']).zip([1, 60, 3600, 86400]);
    let seconds = parts.map(|(part, unit)| Some(part.parse::<u64>().ok()? * unit)).sum::<Option<u64>>();
    seconds.map(Duration::from_secs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_as_squeue_prints_them() {
        let seconds =
            ["9:05", "1:00:00", "20-23:59:58", "UNLIMITED"].map(|text| Some(duration(text)?.as_secs()));
        assert_eq!(seconds, [Some(545), Some(3600), Some(21 * 86400 - 2), None]);
    }
}
