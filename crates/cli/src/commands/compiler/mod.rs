//! `mpicc`, `mpicxx` and `mpifort`: the system's compiler, with Regrow's headers and library added.
//!
//! They answer both MPICH's and Open MPI's questions, since build systems ask either.

mod buffers;
pub mod gfortran;
mod modules;

use crate::launch::installation::Installation;
use crate::words::{Result, answer, refusal, say};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    C,
    Cxx,
    Fortran,
}

#[derive(Debug, PartialEq, Eq)]
enum Plan {
    Show(Vec<String>),
    Run(Vec<String>),
}

impl Language {
    /// The compiler's command, which may be several words, as in `ccache gcc`.
    fn compiler(self) -> String {
        let (suffix, default) = match self {
            Language::C => ("CC", "gcc"),
            Language::Cxx => ("CXX", "g++"),
            Language::Fortran => ("FC", "gfortran"),
        };
        let chosen = |prefix| {
            std::env::var(format!("{prefix}_{suffix}")).ok().filter(|value| !value.trim().is_empty())
        };
        chosen("REGROW").or_else(|| chosen("MPICH")).unwrap_or_else(|| default.to_owned())
    }
}

pub fn compile(language: Language, args: &[String]) -> Result<i32> {
    let installation = Installation::find()?;
    let modules = |compiler: &[String]| {
        let all = modules::directories(compiler, &installation.include).into_iter();
        all.filter_map(|it| it.map_err(|why| say(format!("warning: {why}"))).ok()).collect()
    };
    match plan(language, &language.compiler(), &installation, args, modules) {
        Plan::Show(words) => {
            // CMake understands double quotes, and only after the flag's own letters.
            let quote = |word: &String| match word.find('/') {
                Some(path) if word.contains(' ') => format!("{}\"{}\"", &word[..path], &word[path..]),
                _ => word.clone(),
            };
            answer(words.iter().map(quote).collect::<Vec<_>>().join(" "));
            Ok(0)
        }
        Plan::Run(words) => {
            let cause = Command::new(&words[0]).args(&words[1..]).exec();
            Err(refusal!(
                "cannot run the compiler {}: {cause}. Install it, or name another in REGROW_CC, REGROW_CXX or REGROW_FC.",
                words[0]
            ))
        }
    }
}

/// `modules` gives the directories of a Fortran compiler's own modules.
fn plan(
    language: Language,
    compiler: &str,
    installation: &Installation,
    args: &[String],
    modules: impl Fn(&[String]) -> Vec<PathBuf>,
) -> Plan {
    let lib = installation.lib.display().to_string();
    let mut compiler: Vec<String> = compiler.split_whitespace().map(String::from).collect();
    let mut question = None;
    let mut own = Vec::new();
    for arg in args {
        match arg.split_once('=') {
            Some(("-cc" | "-cxx" | "-fc" | "-f90" | "-f77", command)) if !command.trim().is_empty() => {
                compiler = command.split_whitespace().map(String::from).collect();
            }
            _ if is_question(arg) => question = Some(arg.trim_start_matches('-').replace('_', "-")),
            _ => own.push(arg.clone()),
        }
    }

    let modules = if language == Language::Fortran { modules(&compiler) } else { Vec::new() };
    let include =
        Vec::from_iter(modules.iter().chain([&installation.include]).map(|it| it.display().to_string()));
    let mut compile = Vec::from_iter(include.iter().map(|directory| format!("-I{directory}")));
    let mut libraries = vec!["mpich".to_owned()];
    if language == Language::Fortran {
        libraries.insert(0, "mpichfort".to_owned());
        if refuses_mismatches(&compiler) {
            compile.push("-fallow-argument-mismatch".to_owned());
        }
    }
    let mut link = vec![format!("-L{lib}"), format!("-Wl,-rpath,{lib}")];
    link.extend(libraries.iter().map(|library| format!("-l{library}")));

    let stops_early =
        own.iter().any(|arg| ["-c", "-S", "-E", "-M", "-MM", "-fsyntax-only"].contains(&arg.as_str()));
    // `mpicc -v` has nothing to link, and would fail for want of `main` if it were given libraries.
    let has_input = own.iter().any(|arg| arg == "-" || !arg.starts_with('-'));
    let command = |links: bool| [&compiler[..], &compile, &own, if links { &link } else { &[] }].concat();
    let Some(question) = question else {
        let mut command = command(has_input && !stops_early);
        // CMake finds Fortran's libraries in the linker's line from `-v`, which must begin with the linker.
        if is_gfortran(&compiler) && own.iter().any(|arg| may_name_fortran(arg)) {
            let wrapper = format!("{},{}", installation.executable.display(), gfortran::COMMAND);
            // GCC has no escape for a comma in the path.
            if wrapper.matches(',').count() == 1 {
                command.splice(compiler.len()..compiler.len(), ["-wrapper".to_owned(), wrapper]);
            }
        }
        return Plan::Run(command);
    };
    Plan::Show(match question.as_str() {
        "compile-info" => command(false),
        "link-info" => command(true),
        "showme:compile" | "show-compile-info" => compile,
        "showme:link" | "show-link-info" => link,
        "showme:command" => compiler,
        "showme:incdirs" => include,
        "showme:libdirs" => vec![lib],
        "showme:libs" => libraries,
        "showme:version" => vec!["Regrow".to_owned(), env!("CARGO_PKG_VERSION").to_owned()],
        _ => command(!stops_early),
    })
}

/// Callers of `mpif.h` pass buffers of many types to one routine, which gfortran refuses from version 10 unless it is told not to.
fn refuses_mismatches(compiler: &[String]) -> bool {
    let version = || -> Option<u32> {
        let output = Command::new(&compiler[0]).args(&compiler[1..]).arg("-dumpversion").output().ok()?;
        String::from_utf8_lossy(&output.stdout).trim().split('.').next()?.parse().ok()
    };
    is_gfortran(compiler) && version().is_none_or(|major| major >= 10)
}

fn may_name_fortran(arg: &str) -> bool {
    arg.starts_with("-x")
        || arg.starts_with('@')
        || !arg.starts_with('-')
            && arg.rsplit_once('.').is_some_and(|it| it.1.starts_with(['f', 'F']) && !it.1.contains('/'))
}

fn is_gfortran(compiler: &[String]) -> bool {
    compiler.iter().any(|word| word.contains("gfortran"))
}

fn is_question(arg: &str) -> bool {
    let name = arg.trim_start_matches('-').replace('_', "-");
    let fixed = ["show", "showme", "compile-info", "link-info", "show-compile-info", "show-link-info"];
    arg.starts_with('-') && (fixed.contains(&name.as_str()) || name.starts_with("showme:"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn planned(language: Language, line: &str) -> String {
        let installation = Installation {
            executable: "/p/bin/regrow".into(),
            lib: "/p/lib".into(),
            include: "/p/include".into(),
        };
        match plan(
            language,
            "cc",
            &installation,
            &line.split(' ').map(String::from).collect::<Vec<_>>(),
            |_| Vec::new(),
        ) {
            Plan::Show(words) => format!("show {}", words.join(" ")),
            Plan::Run(words) => format!("run {}", words.join(" ")),
        }
    }

    #[test]
    fn libraries_follow_the_users_files_and_only_when_linking() {
        assert_eq!(
            planned(Language::C, "a.c -o a"),
            "run cc -I/p/include a.c -o a -L/p/lib -Wl,-rpath,/p/lib -lmpich"
        );
        assert_eq!(planned(Language::C, "-c a.c -cc=clang"), "run clang -I/p/include -c a.c");
        assert_eq!(planned(Language::C, "-v"), "run cc -I/p/include -v");
    }

    #[test]
    fn gfortrans_steps_are_wrapped_unless_it_only_links() {
        let is_wrapped =
            |line| planned(Language::Fortran, &format!("-fc=gfortran {line}")).contains("-wrapper");
        assert_eq!(
            ["-c a.F90", "-x f95 a", "@words", "-v -I/j.fox a.f90.o -o /j.fox/a"].map(is_wrapped),
            [true, true, true, false]
        );
    }

    #[test]
    fn build_systems_get_answers_in_either_dialect() {
        assert_eq!(
            planned(Language::Cxx, "-show"),
            "show cc -I/p/include -L/p/lib -Wl,-rpath,/p/lib -lmpich"
        );
        assert_eq!(planned(Language::C, "-compile_info"), "show cc -I/p/include");
        assert_eq!(planned(Language::C, "--showme:incdirs"), "show /p/include");
        assert_eq!(
            planned(Language::Fortran, "-showme:link"),
            "show -L/p/lib -Wl,-rpath,/p/lib -lmpichfort -lmpich"
        );
    }
}
