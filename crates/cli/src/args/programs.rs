//! The programs of a job: `./ocean in.nml : -n 2 ./io-server`, or the lines of a file.

use super::values::variable;
use super::{JobOptions, dialects, text_file};
use crate::words::{Result, refusal};
use clap::{Parser, value_parser};
use std::path::{Path, PathBuf};

/// What may stand between two colons.
#[derive(Debug, Parser)]
#[command(no_binary_name = true, disable_help_flag = true, args_override_self = true)]
pub struct ProgramOptions {
    #[arg(short = 'n', long, value_name = "N", value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub ranks: Option<u32>,
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = variable)]
    pub variables: Vec<(String, String)>,
    #[arg(long, value_name = "DIR")]
    pub cwd: Option<PathBuf>,
    #[command(flatten)]
    pub binding: super::binding::BindingOptions,
    /// Never empty.
    #[arg(skip)]
    pub command: Vec<String>,
}

impl JobOptions {
    /// There is at least one.
    pub fn programs(&self) -> Result<Vec<ProgramOptions>> {
        let words = self.configfile.as_deref().map_or_else(|| Ok(self.command.clone()), read_configfile)?;
        let mut programs = segments(&words).map(parse).collect::<Result<Vec<_>>>()?;
        if self.ranks.is_some() && programs[0].ranks.is_some() {
            return Err(refusal!("-n is given twice for {}. Give each program one.", programs[0].command[0]));
        }
        programs[0].ranks = programs[0].ranks.or(self.ranks);
        Ok(programs)
    }
}

pub fn segments(words: &[String]) -> impl Iterator<Item = &[String]> {
    words.split(|word| word == ":")
}

pub(super) fn parse(words: &[String]) -> Result<ProgramOptions> {
    let segment = dialects::translate(words)?;
    if let Some(option) = segment.job.first() {
        return Err(refusal!(
            "`{option}` is about the whole job. Give it before `--`, with the job's options."
        ));
    } else if segment.command.is_empty() {
        return Err(refusal!(
            "a program is missing beside a `:`. Write: -n 8 ./ocean : -n 2 ./io-server. To pass `:` as an argument, start the program from a script."
        ));
    }
    let options =
        ProgramOptions::try_parse_from([segment.program, segment.binding].concat()).map_err(|error| {
            let text = error.to_string();
            let problem = text.lines().next().unwrap_or_default().trim_start_matches("error: ");
            refusal!("in the options of {}: {problem}.", segment.command[0])
        })?;
    Ok(ProgramOptions { command: segment.command.to_vec(), ..options })
}

/// The command line that has a colon between the lines of `file`. Quotes and comments are a shell's, and nothing is expanded.
pub fn read_configfile(file: &Path) -> Result<Vec<String>> {
    let source = format!("the list of programs {}", file.display());
    let mut lines = Vec::new();
    for line in continued_lines(&text_file::read(file, &source)?) {
        let words = shlex::split(&line).ok_or_else(|| refusal!("{source} has an open quote in: {line}"))?;
        lines.extend(segments(&words).filter(|words| !words.is_empty()).map(<[_]>::to_vec));
    }
    if lines.is_empty() {
        return Err(refusal!("{source} names no program. Write lines such as `-n 8 ./ocean`."));
    }
    Ok(lines.join(&":".to_owned()))
}

/// Joins each line that ends with a backslash to the next, unless that is in a comment or is itself escaped.
pub fn continued_lines(text: &str) -> Vec<String> {
    let mut lines = Vec::<String>::new();
    for line in text.lines().chain([""]) {
        match lines.last_mut().filter(|last| last.ends_with('\\') && shlex::split(last).is_none()) {
            Some(last) => last.replace_range(last.len() - 1.., &format!(" {line}")),
            None => lines.push(line.into()),
        }
    }
    lines
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_backslash_that_a_shell_would_heed_continues_a_line() {
        let lines = super::continued_lines("a \\\nb # c \\\nd '#' \\\ne\\\\\nf \\\n");
        assert_eq!(lines, ["a  b # c \\", "d '#'  e\\\\", "f  "]);
    }
}
