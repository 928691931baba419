//! Whether an allocation was asked for with `--no-kill`. Without it, Slurm ends all of it when one node fails.
//!
//! Slurm does not show that setting, so it is looked for wherever it can have been given.

use super::Allocation;
use super::commands::{ask, field};

impl Allocation {
    /// What to tell the user, unless the allocation is known to outlive a node.
    pub fn warning(&self) -> Option<String> {
        if std::env::var("SLURM_DISTRIBUTION").is_ok_and(|it| it.starts_with("arbitrary")) {
            return Some(format!(
                "Slurm job {} has --distribution=arbitrary. From 26.11, Slurm ends such a job when any one node fails, in \
                 spite of --no-kill. Leave that option out: Regrow does not follow it.",
                self.name
            ));
        }
        let record = ask("scontrol", &["show", "job", &self.name]).unwrap_or_default();
        let is_batch = field(&record, "BatchFlag") != Some("0");
        let in_variable = || {
            let value = std::env::var(if is_batch { "SBATCH_NO_KILL" } else { "SALLOC_NO_KILL" }).ok()?;
            Some(is_on(&value))
        };
        let line = self.command_line(&record);
        // In Slurm's order of precedence.
        let given = line
            .as_deref()
            .and_then(in_words)
            .or_else(in_variable)
            .or_else(|| in_script(&script(&self.name)?));
        if given == Some(true) {
            return None;
        }
        let remedy = match is_batch {
            true => "Add `#SBATCH --no-kill` to the batch script, and submit it again",
            false => "Ask for the allocation again, with --no-kill",
        };
        let name = &self.name;
        Some(match (line, given) {
            (None, None) => format!(
                "Slurm job {name} shows no sign of --no-kill. Unless that was on the command line, which this Slurm does not show, \
                 Slurm will end the whole job when any one node fails. {remedy}."
            ),
            _ => format!(
                "Slurm job {name} was not given --no-kill, so Slurm will end the whole job when any one node fails. {remedy}."
            ),
        })
    }

    pub fn warn(&self) {
        if let Some(warning) = self.warning() {
            crate::words::say(format_args!("warning: {warning}"));
        }
    }

    /// Only recent releases show it, and older ones that keep accounts.
    fn command_line(&self, record: &str) -> Option<String> {
        let shown = record.lines().find_map(|line| line.trim().strip_prefix("SubmitLine=")).map(String::from);
        let accounted = || {
            let options =
                ["--allocations", "--noheader", "--parsable2", "--format=SubmitLine", "--jobs", &self.name];
            ask("sacct", &options).ok().filter(|line| !line.trim().is_empty())
        };
        shown.or_else(line_of_salloc).or_else(accounted)
    }
}

/// The text of an allocation's batch script.
pub fn script(allocation: &str) -> Option<String> {
    ask("scontrol", &["write", "batch_script", allocation, "-"]).ok()
}

/// The command line of the salloc that this process descends from, if any.
fn line_of_salloc() -> Option<String> {
    let parent = |pid: &String| {
        let status = regrow_nfs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:")).map(|pid| pid.trim().to_owned())
    };
    let is_salloc =
        |pid: &String| regrow_nfs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"salloc\n");
    let salloc = std::iter::successors(Some("self".to_owned()), parent).find(is_salloc)?;
    Some(regrow_nfs::read_to_string(format!("/proc/{salloc}/cmdline")).ok()?.replace('\0', " "))
}

/// sbatch reads directives up to the first command.
fn in_script(script: &str) -> Option<bool> {
    let head = script.lines().take_while(|line| line.trim().is_empty() || line.trim_start().starts_with('#'));
    head.filter_map(|line| in_words(line.strip_prefix("#SBATCH")?.split('#').next()?)).last()
}

fn in_words(line: &str) -> Option<bool> {
    // In `salloc regrow run -k 2`, the flag is Regrow's.
    let is_regrow = |word: &str| matches!(word.rsplit('/').next(), Some("regrow" | "mpiexec" | "mpirun"));
    let setting = |word: &str| match word {
        "-k" | "--no-kill" => Some(true),
        "-koff" => Some(false),
        _ => word.strip_prefix("--no-kill=").map(is_on),
    };
    line.split_whitespace().take_while(|word| !is_regrow(word)).filter_map(setting).last()
}

fn is_on(value: &str) -> bool {
    !matches!(value, "off" | "no")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_sbatch_reads_counts() {
        assert_eq!(in_script("#!/bin/sh\n\n#SBATCH -N 8 --no-kill # why\nregrow run"), Some(true));
        assert_eq!(in_script("#!/bin/sh\n#SBATCH -k\n#SBATCH --no-kill=off"), Some(false));
        for idle in
            ["##SBATCH --no-kill", "#SBATCH -N 8 # --no-kill", "set -e\n#SBATCH --no-kill", " #SBATCH -k"]
        {
            assert_eq!(in_script(idle), None, "{idle}");
        }
    }

    #[test]
    fn regrows_own_flag_does_not_count() {
        assert_eq!(in_words("salloc -N5 bin/regrow run -k 2 ./model"), None);
        assert_eq!(in_words("salloc -k -N5 regrow run ./model"), Some(true));
    }
}
