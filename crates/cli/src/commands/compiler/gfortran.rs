//! gfortran runs each step of a build through here. What its compiler [passes as buffers](super::buffers) is then refused, or
//! mended: such a call goes to a stub, which sets the spans and tells the library that no array is a copy.

use super::buffers::{self, Argument, Passed};
use crate::launch::installation::Installation;
use crate::words::{Result, refusal};
use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const COMMAND: &str = "__gfortran";
const REGISTERS: [&str; 6] = ["rdi", "rsi", "rdx", "rcx", "r8", "r9"];
const DUMPS: [&str; 2] = ["original", "cfg"];
/// With these, each call is in the assembly by itself, after a comment that names its line.
const BY_LINES: [&str; 6] =
    ["-w", "-fverbose-asm", "-fno-lto", "-fno-crossjumping", "-fno-tree-tail-merge", "-fno-ipa-icf"];
/// They make no code, or need the dumps for themselves.
const NOT_CHECKED: [&str; 5] =
    ["-E", "-fsyntax-only", "-fdump-tree-all", "-fdump-tree-original", "-fdump-tree-cfg"];

/// `words` is the step's command line.
pub fn step(mut words: Vec<OsString>) -> Result<i32> {
    let program = words.first().cloned().unwrap_or_default();
    let failed = |cause: io::Error| refusal!("cannot run {}: {cause}.", program.display());
    let has = |flag: &&str| words.iter().any(|word| word.as_encoded_bytes().starts_with(flag.as_bytes()));
    let compiles = Path::new(&program).ends_with("f951") && !NOT_CHECKED.iter().any(has);
    let Some(at) = (1..words.len()).find(|&at| compiles && words[at - 1] == "-o") else {
        return Err(failed(Command::new(&program).args(words.iter().skip(1)).exec()));
    };
    let scratch = tempfile::tempdir().or_else(|_| tempfile::tempdir_in(".")).map_err(failed)?;
    // Programs can show their compiler's options, so those must be the same in every build. The copy is inherited.
    let directory = regrow_nfs::open(&scratch)
        .and_then(|it| Ok(rustix::io::fcntl_dupfd_cloexec(it, 99)?))
        .map_err(failed)?;
    rustix::io::fcntl_setfd(&directory, rustix::io::FdFlags::empty())
        .map_err(|errno| failed(errno.into()))?;
    let file = |name| PathBuf::from(format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()));
    let output = std::mem::replace(&mut words[at], file("assembly").into());
    let compile = |flags: &[String]| {
        let status = Command::new(&program).args(&words[1..]).args(flags).status().map_err(failed)?;
        status.code().ok_or_else(|| refusal!("{} has ended with {status}.", program.display()))
    };
    if let code @ 1.. =
        compile(&DUMPS.map(|dump| format!("-fdump-tree-{dump}-lineno={}", file(dump).display())))?
    {
        return Ok(code);
    }
    // A file with no procedure has no dumps.
    let bytes_of = |path| regrow_nfs::read(path).unwrap_or_default();
    let text_of = |path| String::from_utf8_lossy(&bytes_of(path)).into_owned();
    let procedures = buffers::procedures(&text_of(Installation::find()?.include.join("mpi_f08.F90")));
    let [original, cfg] = DUMPS.map(|dump| text_of(file(dump)));
    let all = buffers::passed(&procedures, &original, &cfg);
    refuse_copies(&all)?;
    let mut assembly = bytes_of(file("assembly"));
    // A pipe cannot be read again.
    if all.iter().any(needs_stub) && Path::new(&words[1]).is_file() {
        if let code @ 1.. = compile(&BY_LINES.map(String::from))? {
            return Ok(code);
        }
        assembly = with_stubs(&text_of(file("assembly")), &all).into();
    }
    if output == "-" { io::stdout().write_all(&assembly) } else { std::fs::write(output, assembly) }
        .map_err(failed)?;
    Ok(0)
}

fn refuse_copies(all: &[Passed]) -> Result<()> {
    let Some(copy) = all.iter().find(|it| it.buffer.is_kept && it.argument == Argument::Copy) else {
        return Ok(());
    };
    Err(refusal!(
        "{}: gfortran passes {} a copy of an array, which ends as that call returns. It does so for an expression, and \
         for a section such as `cells%salt`. Pass an array of your own, or the first element with a datatype.",
        copy.place,
        copy.procedure.split("_f08").next().unwrap_or_default()
    ))
}

fn needs_stub(it: &Passed) -> bool {
    it.argument == Argument::Allocatable || it.argument == Argument::Returned && it.buffer.is_kept
}

fn with_stubs(assembly: &str, all: &[Passed]) -> String {
    let (mut text, mut stubs, mut comment) = (String::new(), String::from("\t.att_syntax\n\t.text\n"), "");
    for (number, line) in assembly.split_inclusive('\n').enumerate() {
        comment = line.strip_prefix("# ").unwrap_or(comment);
        let operands = line.strip_prefix("\tcall\t").or(line.strip_prefix("\tjmp\t")).unwrap_or_default();
        let mut names = operands
            .split('#')
            .take(1)
            .flat_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_'));
        let called = names.find(|it| it.contains("_f08ts"));
        match called.and_then(|symbol| Some((symbol, stub(symbol, comment, all)?))) {
            Some((symbol, stub)) => {
                text += &line.replacen(symbol, &format!("{symbol}.{number}"), 1);
                stubs += &format!("{symbol}.{number}:\n{stub}");
            }
            None => text += line,
        }
    }
    text + &stubs
}

/// For a call after this comment. A line may have several, so only what holds for all of them counts.
fn stub(symbol: &str, comment: &str, all: &[Passed]) -> Option<String> {
    let procedure = symbol.trim_end_matches('_').trim_end_matches("_checked");
    let is_here = |it: &&Passed| {
        it.procedure == procedure && comment.strip_prefix(&it.place).is_some_and(|rest| rest.starts_with(':'))
    };
    let here = Vec::from_iter(all.iter().filter(is_here));
    here.iter().any(|it| needs_stub(it)).then_some(())?;
    let mut stub = String::new();
    for one in &here {
        if here.iter().all(|it| it.buffer != one.buffer || it.argument == Argument::Allocatable) {
            let descriptor = REGISTERS[one.buffer.position];
            // From the element's length to the span.
            stub += &format!("\tmovq 16(%{descriptor}), %r11\n\tmovq %r11, 32(%{descriptor})\n");
        }
    }
    let is_returned = here.iter().any(|it| it.argument == Argument::Returned);
    let target = if is_returned { &symbol.replace("_checked_", "_lasting_") } else { symbol };
    Some(stub + &format!("\tjmp {target}@PLT\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As gfortran 15 writes them, for a section of an allocatable array in line 7, and for a pointer in line 70.
    const DUMP: &str = "void send ()\n{
  [a.f90:7:9] parm.1.span = [a.f90:7:9] sea->wet.span;
  parm.1.data = (void *) &(*(real(kind=8)[0:] * restrict) sea->wet.data)[2 - sea->wet.dim[0].lbound];
  mpi_send_f08ts ([a.f90:7:9] &parm.1, [a.f90:7:9] &C.1);
  parm.2.span = p->span;
  parm.2.data = p->data + (sizetype) (((D.54 - p->dim[0].lbound) * D.5470) * 8);
  mpi_send_f08ts ([a.f90:70:9] &parm.2, [a.f90:70:9] &C.2);\n}\n";
    const ASSEMBLY: &str =
        "# a.f90:7: call\n\tcall\tmpi_send_f08ts_@PLT\t#\n# a.f90:70: call\n\tcall\tmpi_send_f08ts_@PLT\t#\n";

    #[test]
    fn the_span_is_set_for_a_section_of_an_allocatable_array_and_not_for_a_pointer() {
        let procedures = buffers::procedures("!buffers MPI_Send_f08ts 0\n");
        assert_eq!(
            with_stubs(ASSEMBLY, &buffers::passed(&procedures, DUMP, DUMP)),
            ASSEMBLY.replacen("_@", "_.1@", 1)
                + "\t.att_syntax\n\t.text\nmpi_send_f08ts_.1:\n\tmovq 16(%rdi), %r11\n\tmovq %r11, 32(%rdi)\n\
                   \tjmp mpi_send_f08ts_@PLT\n"
        );
    }
}
