//! Finding the user's program, and checking that Regrow's library can take the place of its MPI.

use crate::words::{Result, refusal};
use goblin::elf::{Elf, header};
use regrow_code::Interpreter;
use regrow_job::{Description, Program};
use rustix::fs::Access;
use std::fmt::Display;
use std::path::{Path, PathBuf};

const OWN_ARCHITECTURE: u16 =
    if cfg!(target_arch = "aarch64") { header::EM_AARCH64 } else { header::EM_X86_64 };

/// The absolute path of `name`, looked up as a shell would, and failing that in `cwd`.
///
/// Links are not followed, because programs such as a virtual environment's Python depend on their path.
pub fn find(name: &str, search_path: &str, cwd: &Path) -> Result<PathBuf> {
    let directories = std::env::split_paths(search_path).filter(|_| !name.contains('/'));
    let in_path =
        directories.map(|directory| cwd.join(directory).join(name)).find(|path| is_executable(path));
    let path: PathBuf = in_path.unwrap_or_else(|| cwd.join(name)).components().collect();
    let shown = path.display();
    match regrow_nfs::metadata(&path) {
        Err(_) if !name.contains('/') => {
            Err(refusal!("cannot find the program {name} in PATH or in {}. Give its path.", cwd.display()))
        }
        Err(cause) => Err(refusal!("cannot find the program {shown}: {cause}. Check its path.")),
        Ok(file) if !file.is_file() => Err(refusal!("{shown} is not a file. Name the program to run.")),
        Ok(_) if !is_executable(&path) => Err(refusal!("{shown} is not executable. Try: chmod +x {shown}")),
        Ok(_) => Ok(path),
    }
}

fn is_executable(path: &Path) -> bool {
    path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok()
}

/// A script passes, and so does a program that names no MPI: either may load one later.
pub fn check(path: &Path) -> Result<()> {
    let shown = path.display();
    if ["mpiexec", "mpirun", "srun"].iter().any(|launcher| path.ends_with(launcher)) {
        return Err(refusal!(
            "{shown} is a launcher, and Regrow starts the ranks itself. Name only the program."
        ));
    }
    let bytes = regrow_nfs::read(path)
        .map_err(|cause| refusal!("cannot read {shown}: {cause}. Check its permissions."))?;
    if bytes.starts_with(b"#!") {
        if bytes
            .split(|&byte| byte == b'\n')
            .next()
            .is_some_and(|line| line.ends_with(b"\r") && !line.contains(&b' '))
        {
            return Err(refusal!("{shown} has the line ends of Windows. Try: dos2unix {shown}"));
        }
        return Ok(());
    }
    let elf = Elf::parse(&bytes).map_err(|_| {
        refusal!(
            "{shown} is neither a Linux executable nor a script that starts with #!. Name the program to run."
        )
    })?;
    if elf.header.e_machine != OWN_ARCHITECTURE {
        let architecture = header::machine_to_str(elf.header.e_machine);
        return Err(refusal!("{shown} was built for {architecture}, so it cannot run here. Rebuild it."));
    }
    if elf.interpreter.is_none() {
        return Err(refusal!(
            "{shown} is statically linked, so it cannot load Regrow's library. Link it dynamically, with Regrow's or MPICH's mpicc."
        ));
    }
    let mut imports =
        elf.dynsyms.iter().filter(|it| it.st_shndx == 0).filter_map(|it| elf.dynstrtab.get_at(it.st_name));
    let is_served = is_served(elf.libraries.iter().copied());
    if is_served && imports.any(|name| name.starts_with("mpi_") && name.ends_with("_f08_")) {
        return Err(refusal!(
            "{shown} uses the module mpi_f08 of another MPI than MPICH. Rebuild it with Regrow's or MPICH's mpifort."
        ));
    }
    match elf.libraries.iter().find_map(|library| Some((library, other_mpi(library)?))).filter(|_| !is_served)
    {
        Some((library, mpi)) => Err(refusal!(
            "{shown} is linked to {mpi} ({library}), which Regrow cannot replace. Rebuild it with Regrow's or MPICH's mpicc or mpifort."
        )),
        None => Ok(()),
    }
}

/// Fails if this machine lacks what the kernel, or `env`, would start in order to run `program`.
pub fn check_interpreter(job: &Description, program: &Program) -> Result<()> {
    let found = regrow_nfs::open(&program.path).and_then(|file| regrow_code::interpreter(&file));
    let (interpreter, argument) = match found {
        Ok(Some(Interpreter::Script(interpreter, argument))) => (interpreter, argument),
        Ok(Some(Interpreter::Loader(loader))) => (loader, None),
        _ => return Ok(()),
    };
    let missing = |name: &dyn Display| {
        refusal!(
            "{} needs the interpreter {name}, which cannot be run here. Install that, or name another.",
            program.path.display()
        )
    };
    if !is_executable(&program.cwd.join(&interpreter)) {
        return Err(missing(&interpreter.display()));
    }
    let is_name = |word: &&str| !word.starts_with('-') && !word.contains(['=', ' ', '\t']);
    let name = argument.as_deref().and_then(Path::to_str).filter(is_name);
    match (name, program.variables.get("PATH").or(job.environment.get("PATH"))) {
        (Some(name), Some(search_path)) if interpreter.ends_with("env") => {
            find(name, search_path, &program.cwd).map(drop).map_err(|_| missing(&name))
        }
        _ => Ok(()),
    }
}

/// Whether these libraries are of Open MPI 3 to 5 or of the standard's ABI, and of no MPI beside that.
pub fn is_served<'a>(libraries: impl Iterator<Item = &'a str> + Clone) -> bool {
    let is_whole = |abi: fn(&str) -> bool| {
        let mut of_mpi = libraries.clone().filter(|it| {
            it.starts_with("libmpi.")
                || it.starts_with("libmpich")
                || it.starts_with("libmpifort")
                || it.starts_with("libmpi_")
        });
        of_mpi.clone().next().is_some() && of_mpi.all(abi)
    };
    is_whole(|it| other_mpi(it) == Some("Open MPI") && it.ends_with(".so.40"))
        || is_whole(|it| it == "libmpi_abi.so.1")
}

/// The MPI that `library` belongs to, if its ABI is not MPICH's.
pub fn other_mpi(library: &str) -> Option<&'static str> {
    let (name, version) = library.split_once(".so")?;
    match (name, version) {
        ("libmpi" | "libmpich", "" | ".12") => None,
        ("libmpi", ".20" | ".40" | ".80")
        | ("libopen-pal" | "libopen-rte" | "libmpi_cxx" | "libmpi_mpifh", _) => Some("Open MPI"),
        _ if name.starts_with("libmpi_usempi") => Some("Open MPI"),
        ("libmpi" | "libmpich" | "libmpi_abi" | "libmpi_ibm" | "libmpi_cray" | "libmpi_intel", _) => {
            Some("another MPI")
        }
        ("libmpi_ilp64", _) => Some("Intel MPI's bindings for integers of 8 bytes"),
        _ if name.starts_with("libmpi_gnu") => Some("another MPI"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_abis_are_other_mpis() {
        for library in
            ["libmpich.so.12", "libmpi.so.12", "libmpichfort.so.12", "libmpifort.so.12", "libmpfr.so.6"]
        {
            assert_eq!(other_mpi(library), None, "{library}");
        }
        assert_eq!(other_mpi("libmpi.so.40"), Some("Open MPI"));
        assert_eq!(other_mpi("libmpi_usempif08.so.40"), Some("Open MPI"));
        assert_eq!(other_mpi("libmpich.so.3"), Some("another MPI"));
    }
}
