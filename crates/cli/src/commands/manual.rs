//! `regrow __manual DIRECTORY`: writes the man pages and `options.md` from what `--help` says.

use super::mpiexec;
use crate::args::help;
use crate::words::{Result, refusal};
use clap::{Arg, Command};
use std::fs;
use std::path::Path;

pub fn manual(directory: &Path) -> Result<i32> {
    clap_mangen::generate_to(help::command(), directory)
        .and_then(|()| fs::write(directory.join("options.md"), reference()))
        .map_err(|cause| refusal!("cannot write in {}: {cause}.", directory.display()))?;
    Ok(0)
}

fn reference() -> String {
    let mut whole = help::command().disable_help_subcommand(true).disable_help_flag(true);
    whole.build();
    let overview = indented(whole.get_after_help().unwrap_or_default());
    let sections = String::from_iter(whole.get_subcommands_mut().filter(|it| !it.is_hide_set()).map(section));
    format!(
        "# Commands and options\n\n\
         `regrow COMMAND --help` and `man regrow-COMMAND` say the same. `make options` generates this page from the command.\n\n\
         {overview}{sections}\n## mpiexec\n\n{}",
        indented(mpiexec::USAGE)
    )
}

fn section(command: &mut Command) -> String {
    let usage = indented(command.render_usage());
    let mut table = String::from_iter(command.get_arguments().filter(|it| !it.is_hide_set()).map(row));
    if !table.is_empty() {
        table = format!("| Argument | Meaning |\n|---|---|\n{table}\n");
    }
    let (name, about) = (command.get_name(), command.get_about().unwrap_or_default());
    let examples = indented(command.get_after_help().unwrap_or_default());
    format!("\n## regrow {name}\n\n{about}.\n\n{usage}\n{table}{examples}")
}

fn row(arg: &Arg) -> String {
    let short = arg.get_long().and(arg.get_short()).map(|it| format!("-{it}, ")).unwrap_or_default();
    let mut meaning = arg.get_long_help().or(arg.get_help()).unwrap_or_default().to_string();
    if arg.get_action().takes_values() {
        let values = Vec::from_iter(arg.get_possible_values().iter().map(|it| it.get_name().to_owned()));
        meaning.extend((!values.is_empty()).then(|| format!(" [one of: {}]", values.join(", "))));
        meaning.extend(arg.get_default_values().iter().map(|it| format!(" [default: {}]", it.display())));
    }
    let cell = |text: String| text.replace('|', "\\|").replace('\n', " ");
    format!("| `{short}{}` | {} |\n", cell(arg.to_string()), cell(meaning).trim())
}

fn indented(text: impl ToString) -> String {
    textwrap::indent(text.to_string().trim_end(), "    ") + "\n"
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_page_of_options_is_what_the_command_generates() {
        assert!(super::reference() == include_str!("../../../../docs/options.md"), "run `make options`");
    }
}
