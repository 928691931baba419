//! The MPI programs that tests run. They are built against MPICH, and know nothing of Regrow.

use crate::cores::{Reservation, Turn};
use crate::{repository, staged_build, succeed};
use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::SystemTime;

/// An executable with its arguments.
#[derive(Clone, Debug)]
pub struct Program {
    pub path: PathBuf,
    pub args: String,
}

impl Program {
    /// `source` is a C, C++ or Fortran file under `tests/programs/`.
    pub fn new(source: &str, args: &str) -> Program {
        Program::compiled(&format!("tests/programs/{source}"), args)
    }

    /// An executable script under `tests/programs/`.
    pub fn script(name: &str) -> Program {
        Program { path: repository().join("tests/programs").join(name), args: String::new() }
    }

    /// The same, as the arguments of a script that starts it.
    pub fn through(&self, script: &str) -> Program {
        Program { args: format!("{} {}", self.path.display(), self.args), ..Program::script(script) }
    }

    pub fn yardstick(args: &str) -> Program {
        Program::compiled("bench/halo.c", args)
    }

    pub fn patterns(args: &str) -> Program {
        Program::compiled("bench/programs/patterns.c", args)
    }

    /// The C program at `source`, unchanged, run again and again in one job until [`Job::stop`](crate::Job::stop).
    pub fn repeated(source: &str, args: &str) -> Program {
        let path = built_once(&format!("repeated/{source}"), |scratch| {
            let wrapped = ["main", "MPI_Init", "MPI_Finalize", "malloc", "calloc", "free"];
            let mut mpicc = Command::new("mpicc.mpich");
            mpicc.args([source, "tests/programs/repeat.c"].map(|file| repository().join(file)));
            mpicc.args(wrapped.map(|function| format!("-Wl,--wrap={function}")));
            succeed(mpicc.args(["-O2", "-lm", "-o", "program"]).current_dir(scratch));
            scratch.join("program")
        });
        Program { path, args: args.into() }
    }

    /// Another process writes the copy. A child of another test's thread could inherit a descriptor of ours, and no
    /// program can be run while one is open for writing to it.
    pub fn copy_to(&self, path: &Path) {
        succeed(Command::new("cp").arg(&self.path).arg(path));
    }

    pub(crate) fn is_repeated(&self) -> bool {
        self.path.starts_with(staged_build().join("programs/repeated"))
    }

    pub(crate) fn is_script(&self) -> bool {
        let mut start = [0; 2];
        fs::File::open(&self.path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == *b"#!"
    }

    pub fn coast(args: &str) -> Program {
        let path = built_once("examples/coast", |scratch| build_coast(Path::new("mpifort.mpich"), scratch));
        Program { path, args: args.into() }
    }

    pub fn coast_server() -> Program {
        let build =
            |scratch: &Path| build_coast(Path::new("mpifort.mpich"), scratch).with_file_name("coast-server");
        Program { path: built_once("examples/coast-server", build), args: String::new() }
    }

    /// The model, built in `directory` by another MPI's compiler wrapper.
    pub fn coast_built_by(mpifort: &Path, directory: &Path, args: &str) -> Program {
        Program { path: build_coast(mpifort, directory), args: args.into() }
    }

    fn compiled(source: &str, args: &str) -> Program {
        let file = repository().join(source);
        let compiler = match file.extension().and_then(|extension| extension.to_str()) {
            Some("c") => "mpicc.mpich",
            Some("cpp") => "mpicxx.mpich",
            _ => "mpifort.mpich",
        };
        let path = built_once(source, |scratch| {
            let flags = ["-O2", "-pthread", "-lm", "-o", "program"];
            let openmp = fs::read_to_string(&file)
                .is_ok_and(|text| text.contains("#include <omp.h>") || text.contains("!$omp"));
            let flags = flags.into_iter().chain(["-fopenmp", "-rdynamic"].into_iter().filter(|_| openmp));
            succeed(Command::new(compiler).arg(&file).args(flags).current_dir(scratch));
            scratch.join("program")
        });
        Program { path, args: args.into() }
    }

    /// What this printed under MPICH. It is recorded, because MPICH crawls with more ranks than cores.
    pub fn mpich_answer(&self, ranks: usize) -> String {
        self.recorded_answer(ranks).unwrap_or_else(|heading| {
            panic!("Add `{heading}` to tests/answers.txt, and run scripts/record-answers.")
        })
    }

    /// The same, from a run under MPICH now if none is recorded. A job that was held may have run to any length.
    pub fn answer(&self, ranks: usize) -> String {
        self.recorded_answer(ranks).unwrap_or_else(|_| {
            let (_cores, directory) = (Reservation::wait_for(ranks), tempfile::tempdir().unwrap());
            let mut mpiexec = Command::new("mpiexec.mpich");
            mpiexec.args(["-n", &ranks.to_string()]).arg(&self.path).args(self.args.split_whitespace());
            succeed(mpiexec.env("OMP_WAIT_POLICY", "passive").current_dir(&directory))
        })
    }

    /// The error is the heading that is missing.
    fn recorded_answer(&self, ranks: usize) -> Result<String, String> {
        let heading = format!("$ -n {ranks} {} {}", self.path.file_prefix().unwrap().display(), self.args);
        let recorded = include_str!("../answers.txt").lines().skip_while(|line| *line != heading).skip(1);
        let answer: Vec<_> = recorded.take_while(|line| !line.starts_with("$ ")).collect();
        if answer.is_empty() { Err(heading) } else { Ok(answer.join("\n")) }
    }
}

/// `source` is a C file under `tests/programs/`.
pub fn shared_library(source: &str) -> PathBuf {
    let source = format!("tests/programs/{source}");
    built_once(&source, |scratch| {
        let flags = ["-O2", "-shared", "-fPIC", "-o", "library", "-ldl"];
        succeed(Command::new("gcc").arg(repository().join(&source)).args(flags).current_dir(scratch));
        scratch.join("library")
    })
}

fn build_coast(mpifort: &Path, directory: &Path) -> PathBuf {
    let settings = [format!("MPIFORT={}", mpifort.display()), format!("OUT={}", directory.display())];
    succeed(Command::new("make").args(settings).current_dir(repository().join("examples/coast")));
    directory.join("coast")
}

/// When any file that a program may be built from was last changed.
fn last_change(path: &Path) -> Option<SystemTime> {
    let Ok(entries) = fs::read_dir(path) else {
        let kind = path.extension().or(path.file_name())?.to_str()?.to_lowercase();
        let is_source = ["c", "cpp", "f", "f90", "h", "makefile", "rs"].contains(&&*kind);
        return path.metadata().ok()?.modified().ok().filter(|_| is_source);
    };
    entries.flatten().filter_map(|entry| last_change(&entry.path())).max()
}

/// Keeps what `build` makes under the staged build, for other tests' processes, and to be run by hand after a failure.
pub(crate) fn built_once(source: &str, build: impl FnOnce(&Path) -> PathBuf) -> PathBuf {
    static STAMP: LazyLock<String> = LazyLock::new(|| {
        let sources = ["tests/programs", "tests/src/program.rs", "bench", "examples"];
        format!("{:?}", sources.map(|it| last_change(&repository().join(it))))
    });

    let path = staged_build().join("programs").join(source).with_added_extension("out");
    let (directory, stamp) = (path.parent().unwrap(), path.with_extension("stamp"));
    fs::create_dir_all(directory).unwrap();
    let _turn = Turn::wait_for(&stamp);
    if !path.exists() || fs::read_to_string(&stamp).unwrap() != *STAMP {
        let scratch = tempfile::tempdir_in(directory).unwrap();
        let fresh = build(scratch.path());
        // Another run of the tests may be about to restore a rank from the file that is there.
        if fs::read(&fresh).ok() != fs::read(&path).ok() {
            fs::rename(fresh, &path).unwrap();
        }
        fs::write(stamp, &*STAMP).unwrap();
    }
    path
}
