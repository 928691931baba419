//! `regrow __manual DIRECTORY`: writes the man pages and `options.md` from what `--help` says.

use super::mpiexec;
use crate::args::help;
use crate::words::{Result, refusal};
use clap::{Arg, Command};
use std::fs;
use std::path::Path;

const COMPILERS: [&str; 5] = ["mpicc", "mpicxx", "mpifort", "mpif90", "mpif77"];
/// Their `--help` is the compiler's own.
const COMPILERS_USAGE: &str = "\
Runs gcc, g++ or gfortran with these arguments, and with Regrow's headers and library.

  -cc=, -cxx=, -fc=COMMAND  use another compiler. So do REGROW_CC, REGROW_CXX and REGROW_FC
  -show                     print the command, and run nothing
  --showme:compile          print only the flags for compiling
  --showme:link             print only those for linking";

pub fn manual(directory: &Path) -> Result<i32> {
    clap_mangen::generate_to(help::command(), directory)
        .and_then(|()| write_plain(directory, &["mpiexec", "mpirun"], "run MPI programs", mpiexec::USAGE))
        .and_then(|()| write_plain(directory, &COMPILERS, "compile MPI programs", COMPILERS_USAGE))
        .and_then(|()| fs::write(directory.join("options.md"), reference()))
        .map_err(|cause| refusal!("cannot write in {}: {cause}.", directory.display()))?;
    Ok(0)
}

fn write_plain(directory: &Path, names: &[&str], purpose: &str, text: &str) -> std::io::Result<()> {
    names.iter().try_for_each(|name| {
        let head = format!(".TH {name} 1 \"\" Regrow\n.SH NAME\n{name} \\- {purpose}\n");
        let body = format!(".SH DESCRIPTION\n.nf\n{}\n.fi\n", text.replace('-', "\\-"));
        fs::write(directory.join(name).with_extension("1"), head + &body + ".SH SEE ALSO\nregrow(1)\n")
    })
}

fn reference() -> String {
    let mut whole = help::command().disable_help_subcommand(true).disable_help_flag(true);
    whole.build();
    let overview = indented(whole.get_after_help().unwrap_or_default());
    let of_run = whole.find_subcommand("run").map(rows).unwrap_or_default();
    let commands = whole.get_subcommands_mut().filter(|it| !it.is_hide_set());
    let sections = String::from_iter(commands.map(|command| section(command, &of_run)));
    format!(
        "# Commands and options\n\n\
         `regrow COMMAND --help` and `man regrow-COMMAND` say the same. `make options` generates this page from the command.\n\n\
         {overview}{sections}\n## mpiexec\n\n{}\n## mpicc, mpicxx and mpifort\n\n{}",
        indented(mpiexec::USAGE),
        indented(COMPILERS_USAGE)
    )
}

/// An option that is the same as in `run` is only named.
fn section(command: &mut Command, of_run: &[Row]) -> String {
    let usage = indented(command.render_usage());
    let is_shared = |row: &Row| command.get_name() != "run" && row.flag.is_some() && of_run.contains(row);
    let (shared, own): (Vec<_>, Vec<_>) = rows(command).into_iter().partition(is_shared);
    let mut table = String::from_iter(own.into_iter().map(|row| row.text));
    if !table.is_empty() {
        table = format!("| Argument | Meaning |\n|---|---|\n{table}\n");
    }
    if !shared.is_empty() {
        let flags = Vec::from_iter(shared.into_iter().filter_map(|row| row.flag)).join("`, `");
        table += &format!("It takes these as [`run`](#regrow-run) does: `{flags}`.\n\n");
    }
    let (name, about) = (command.get_name(), command.get_about().unwrap_or_default());
    let examples = indented(command.get_after_help().unwrap_or_default());
    format!("\n## regrow {name}\n\n{about}.\n\n{usage}\n{table}{examples}")
}

#[derive(PartialEq)]
struct Row {
    flag: Option<String>,
    text: String,
}

fn rows(command: &Command) -> Vec<Row> {
    command.get_arguments().filter(|it| !it.is_hide_set()).map(row).collect()
}

fn row(arg: &Arg) -> Row {
    let flag = arg.get_long().map(|it| format!("--{it}")).or(arg.get_short().map(|it| format!("-{it}")));
    let short = arg.get_long().and(arg.get_short()).map(|it| format!("-{it}, ")).unwrap_or_default();
    let mut meaning = arg.get_long_help().or(arg.get_help()).unwrap_or_default().to_string();
    if arg.get_action().takes_values() {
        let values = Vec::from_iter(arg.get_possible_values().iter().map(|it| it.get_name().to_owned()));
        meaning.extend((!values.is_empty()).then(|| format!(" [one of: {}]", values.join(", "))));
        meaning.extend(arg.get_default_values().iter().map(|it| format!(" [default: {}]", it.display())));
    }
    let cell = |text: String| text.replace('|', "\\|").replace('\n', " ");
    Row { flag, text: format!("| `{short}{}` | {} |\n", cell(arg.to_string()), cell(meaning).trim()) }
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
