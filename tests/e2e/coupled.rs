//! Several programs in one job.

use regrow_tests::{Job, Program, staged_build, succeed};
use std::fs;
use std::path::Path;
use std::process::Command;

/// `@` stands for the program.
fn sorted_output(launcher: &Path, line: &str, configfile: &str) -> Vec<String> {
    let (scratch, program) = (tempfile::tempdir().unwrap(), Program::new("coupled.c", ""));
    let fill = |text: &str| text.replace('@', program.path.to_str().unwrap());
    fs::write(scratch.path().join("programs"), fill(configfile)).unwrap();
    let output = succeed(Command::new(launcher).args(line.split(' ').map(fill)).current_dir(&scratch));
    let mut lines = Vec::from_iter(output.lines().map(String::from));
    lines.sort();
    lines
}

#[test]
fn each_program_gets_the_number_arguments_variables_and_directory_that_mpich_gives_it() {
    let programs = "-n 2 -env OWN a -wdir / @ ocean 1 : @ ice 1 : -env ALL own -np 1 @ server 1";
    let (line, file) =
        (format!("-genv ALL all {programs}"), format!("# parts\n{}\n", programs.replace(" : ", "\n\n")));
    let expected = sorted_output("mpiexec.mpich".as_ref(), &line, "");
    assert!(expected.contains(&"rank 2 is 1 [ice] - all in the job's".into()), "{expected:?}");
    for (launcher, line) in [
        ("bin/mpiexec", &*line),
        ("bin/mpiexec", "--protection off -genv ALL all -configfile programs"),
        ("bin/regrow", &format!("run --env ALL=all -- {programs}")),
        ("bin/regrow", "run --env ALL=all --configfile programs"),
    ] {
        assert_eq!(sorted_output(&staged_build().join(launcher), line, &file), expected, "{line}");
    }
}

#[test]
fn a_list_of_programs_may_come_from_windows_and_have_quotes_and_a_line_of_common_options() {
    let file = "\u{feff}-genv ALL 'a b'\r\n-n 1 \\\r\n  @ \"$HOME *\" 1 # the model\r\n";
    let lines = sorted_output(&staged_build().join("bin/mpiexec"), "--app programs", file);
    assert_eq!(lines[1], "rank 0 is 0 [$HOME *] - a b in the job's");
}

#[test]
fn a_program_without_a_number_of_ranks_gets_the_slots_that_the_others_leave() {
    let line = "run --machines 2 --slots 2 -k 1 -- @ ocean 1 : -n 1 @ server 1";
    let lines = sorted_output(&staged_build().join("bin/regrow"), line, "");
    assert_eq!(lines.last().unwrap(), "rank 3 is 1 [server] - - in the job's");
}

#[test]
fn programs_keep_what_is_their_own_through_a_lost_machine_and_a_resume() {
    let path = Program::new("coupled.c", "").path;
    let args = format!("ocean 100+ : -n 2 --env OWN=b --cwd / {} server 100+", path.display());
    let mut job = Job::run("-n 3 --machines 3 -k 2 --checkpoint-every 500ms", &Program { path, args });
    job.wait_for_checkpoints(1).kill_machines(&["m1"]).wait_for_recovery();
    let status = job.regrow("status job");
    assert!(status.lines().any(|line| line.contains("coupled.c.out") && line.ends_with("3-4")), "{status}");
    job.stop_with_archive();
    job.resume("--machines 3");
    let outcome = job.stop().with_whole_output();
    outcome.assert_passed();
    assert_eq!(outcome.lines_of(2), ["is 0 [ocean] - - in the job's"; 2]);
    assert_eq!(outcome.lines_of(3), ["is 1 [server] b - in the root"; 2]);
}
