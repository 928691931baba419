//! What the program and its libraries give away without being run. A call that is there may never be made.

use super::findings::{Findings, Topic};
use crate::launch::program::{is_served, other_mpi};
use goblin::elf::program_header::{PF_W, PT_LOAD};
use goblin::elf::{Elf, Sym};
use regrow_code::{is_cxx_bindings, is_network_library};
use regrow_job::{Description, Program};
use regrow_node::Linkage;
use std::collections::BTreeSet;
use std::path::Path;

/// The table that the library's bindings are generated from.
const CALLS: &str = include_str!("../../../../mpi/table/calls.txt");
const FEW: usize = 6;

const DEVICES: [&str; 7] =
    ["libcuda", "libamdhip", "libOpenCL", "libze_loader", "libibverbs", "libfabric", "libucp."];
const UNRESTORABLE: [(&str, &[&str]); 6] = [
    ("a network socket", &["socket", "connect", "bind"]),
    ("shared memory", &["shm_open", "shmat"]),
    (
        "an event descriptor",
        &["epoll_create", "epoll_create1", "timerfd_create", "signalfd", "inotify_init", "inotify_init1"],
    ),
    ("a named pipe", &["mkfifo"]),
    ("a lock on a file", &["flock", "lockf", "lockf64"]),
    ("a child process", &["fork", "popen", "posix_spawn", "posix_spawnp"]),
];

/// Gives the size of the program's static data.
pub fn check(job: &Description, described: &Program, findings: &mut Findings) -> u64 {
    let (bytes, shown) = (regrow_nfs::read(&described.path).unwrap_or_default(), described.path.display());
    let Ok(program) = Elf::parse(&bytes) else {
        let text = format!(
            "{shown} is a script, so the program in it was not examined. Give the doctor that one too, and see \
             docs/scripts.md."
        );
        findings.warn(Topic::Program, text);
        return 0;
    };
    findings.pass(Topic::Program);
    let defines = |symbol: Sym, name| symbol.st_shndx != 0 && name == Some("PMPI_Init");
    if program.syms.iter().any(|it| defines(it, program.strtab.get_at(it.st_name)))
        || program.dynsyms.iter().any(|it| defines(it, program.dynstrtab.get_at(it.st_name)))
    {
        let text =
            format!("{shown} has an MPI linked into it, and would not use Regrow's. Link it dynamically.");
        findings.fatal(Topic::Program, text);
    }

    let libraries = regrow_node::inspect(job, described).map(|linkage| linkage.libraries).unwrap_or_default();
    let mut uses_mpi = check_imports(&described.path, &program, findings);
    let is_served = is_served(program.libraries.iter().copied());
    for library in &libraries {
        let name = library.file_name().unwrap_or_default().to_string_lossy();
        // Those that MPICH's bindings for C++ ask for are not loaded.
        if is_network_library(name.as_bytes()) && libraries.iter().any(|it| is_cxx_bindings(it)) {
            continue;
        } else if let Some(mpi) = other_mpi(&name).filter(|_| !is_served) {
            let text = format!(
                "one of its libraries needs {mpi} ({name}), which the program itself does not use. Use the \
                 builds of its libraries that are made for MPICH."
            );
            findings.fatal(Topic::Program, text);
        } else if DEVICES.iter().any(|device| name.starts_with(device)) {
            let text = format!(
                "it loads {name}. No checkpoint can bring back a GPU or a network device, so the job halts if \
                 a rank that has opened one fails. Build it for CPUs alone."
            );
            findings.warn(Topic::Program, text);
        }
        // The system's libraries can do nearly everything, which says nothing about this program.
        let is_own = !["/usr", "/lib", "/lib64"].iter().any(|system| library.starts_with(system));
        let bytes = regrow_nfs::read(library).unwrap_or_default();
        if let Ok(elf) = Elf::parse(&bytes) {
            uses_mpi |= match is_own && !name.starts_with("libmpi.") {
                true => check_imports(library, &elf, findings),
                false => imports(&elf).any(|name| mpi_call(name).is_some()),
            };
        }
    }
    if !uses_mpi {
        findings.note(
            Topic::Program,
            format!("{shown} names no MPI call. What it loads or starts later was not examined"),
        );
    }
    let writable = program.program_headers.iter().filter(|it| it.p_type == PT_LOAD && it.p_flags & PF_W != 0);
    writable.map(|segment| segment.p_memsz).sum()
}

/// For each machine, since each has its own libraries.
pub fn check_linkage(Linkage { missing, undefined, .. }: &Linkage, findings: &mut Findings) {
    if !missing.is_empty() {
        let text =
            format!("the loader cannot find {}. Install that, or add it to LD_LIBRARY_PATH.", few(missing));
        findings.fatal(Topic::Program, text);
    } else if !undefined.is_empty() {
        let text = format!(
            "neither Regrow nor any library defines {}. Regrow has MPI's calls, and not the inner parts \
             of another MPI. Rebuild the program with Regrow's mpicc or mpifort.",
            few(undefined)
        );
        findings.fatal(Topic::Program, text);
    }
}

/// Says whether it imports any MPI call.
fn check_imports(path: &Path, elf: &Elf, findings: &mut Findings) -> bool {
    let name = path.file_name().unwrap_or_default().display();
    let calls: BTreeSet<String> = imports(elf).filter_map(mpi_call).collect();
    for section in CALLS.split("\n[") {
        let Some((why, lines)) =
            section.split_once("] unsupported: ").and_then(|(_, it)| it.split_once('\n'))
        else {
            continue;
        };
        let listed = lines.lines().filter_map(|line| Some(line.split_once('(')?.0));
        let used = listed
            .filter(|call| calls.contains(&call.to_lowercase()))
            .map(|call| if call.starts_with("MPIX_") { call.into() } else { format!("MPI_{call}") });
        if let used @ [_, ..] = &Vec::from_iter(used)[..]
            && !section.starts_with('#')
        {
            findings.warn(Topic::Program, format!("{name} may call {}, which would fail. {why}", few(used)));
        }
    }
    for (what, functions) in UNRESTORABLE {
        if let Some(function) = imports(elf).find(|import| functions.contains(import)) {
            let text = format!(
                "{name} may call {function}. A rank that fails while it holds {what} may halt the job. See \
                 docs/limits.md, and rehearse with `regrow kill`."
            );
            findings.warn(Topic::Program, text);
        }
    }
    !calls.is_empty()
}

fn imports<'a>(elf: &'a Elf) -> impl Iterator<Item = &'a str> {
    elf.dynsyms.iter().filter(|it| it.st_shndx == 0).filter_map(|it| elf.dynstrtab.get_at(it.st_name))
}

/// The call's name in lower case, without `MPI_`, for its symbol in C or in any form of Fortran.
fn mpi_call(symbol: &str) -> Option<String> {
    let symbol = symbol.to_lowercase();
    let symbol = symbol.trim_start_matches('p').trim_end_matches('_');
    let name = if symbol.starts_with("mpix_") { symbol } else { symbol.strip_prefix("mpi_")? };
    let suffixes = ["_large", "_f08ts", "_f08", "_c"];
    Some(suffixes.iter().fold(name, |name, suffix| name.strip_suffix(suffix).unwrap_or(name)).to_owned())
}

fn few(names: &[String]) -> String {
    match names.split_at_checked(FEW) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_known_in_every_language() {
        for symbol in ["MPI_Put", "PMPI_Put_c", "mpi_put_", "MPI_PUT", "mpi_put_f08ts_large_"] {
            assert_eq!(mpi_call(symbol).as_deref(), Some("put"), "{symbol}");
        }
        assert_eq!(mpi_call("mpfr_add"), None);
    }
}
