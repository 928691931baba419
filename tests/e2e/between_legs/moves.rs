//! A path means what is there now. So a run that has been moved goes on only with a link at its old place.

use crate::copied_jobs::shell;
use crate::open_bugs::ONE;
use regrow_tests::{Job, Program};
use std::fs;

const REFUSAL: &str = "that path no longer leads there";

fn read(job: &Job, name: &str) -> String {
    fs::read_to_string(job.path(name)).unwrap()
}

/// Runs `script` with these commands. `start` runs a job whose directory is `own`, and `resume` another leg of it.
/// Each gives the job an errand, and stops it once that is done.
fn legs(script: &str) -> Job {
    let program = Program::new("errands.c", "");
    let job = Job::init("-n 1", &program);
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    let (regrow, program) = (regrow.display(), program.path.display());
    shell(
        &job,
        &format!(
            r#"set -e; top=$PWD; regrow={regrow}; program={program}; count=0
            leg() {{
                echo "$1" >errand.$count; shift
                {regrow} "$@" >$top/log.$count 2>$top/said &
                until grep -qs "done $count" $top/log.$count; do kill -0 $! || return 0; sleep 0.1; done
                {regrow} stop $top/own || [ $? = 75 ]; wait; count=$((count + 1))
            }}
            start() {{ leg "$1" run --job $top/own -n 1 -- ${{2-}} {program}; }}
            resume() {{ leg "$1" resume $top/own; }}
            {script}"#
        ),
    );
    job
}

/// The latest resume must have been refused. Gives the command with which that ends.
#[track_caller]
fn advice(job: &Job) -> String {
    let said = read(job, "said");
    assert!(said.contains(REFUSAL), "the resume was not refused for the move: {said}");
    said.trim_end().rsplit_once(": ").unwrap().1.into()
}

/// Runs `before` and the command that the refusal names, and then gives `errand` to the job in `directory`.
fn go_on_as_advised(job: &Job, before: &str, directory: &str, errand: &str) {
    let (advice, regrow) = (advice(job), regrow_tests::staged_build().join("bin/regrow"));
    shell(
        job,
        &format!(
            r#"set -e; top=$PWD; {before}; {advice}; cd {directory}
            for last in errand.*; do :; done; echo "{errand}; touch stop" >$last; {} resume $top/own"#,
            regrow.display()
        ),
    );
}

#[test]
fn absolute_paths_lead_to_a_run_that_was_moved_twice_once_each_refusals_command_has_been_run() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    fs::create_dir(at("run")).and_then(|()| fs::write(at("run/name"), "own\n")).unwrap();
    let mut job = Job::run(&format!("{ONE} --cwd {}", at("run").display()), &Program::new("absolute.c", ""));
    job.wait_for_line("round");
    for (from, to) in [("run", "it's first"), ("it's first", "second")] {
        job.stop_with_archive();
        fs::rename(at(from), at(to)).unwrap();
        job.assert_refuses("resume job --check", REFUSAL);
        let (_, said) = job.command("resume job");
        shell(&job, said.trim_end().rsplit_once(": ").unwrap().1);
        job.resume("").wait_for_line("round");
    }
    fs::write(at("second/stop"), "").unwrap();
    let rounds = job.finish().with_whole_output().stdout.lines().count();
    for name in ["second/by-rank", "second/by-command"] {
        assert_eq!(fs::read_to_string(at(name)).unwrap(), "own\n".repeat(rounds), "{name}");
    }
}

#[test]
fn the_refusal_names_the_highest_directory_that_was_moved() {
    let job = legs(
        r#"mkdir -p all/run all/out; cd all/run; start true; mv $top/all $top/first; resume "echo own >$top/all/out/series""#,
    );
    go_on_as_advised(&job, "true", "first/run", "echo own >$top/all/out/series");
    assert_eq!(read(&job, "first/out/series"), "own\n");
}

#[test]
fn the_refusal_has_a_parent_made_that_has_gone_too() {
    let job = legs(
        "mkdir -p all/run; cd all/run; start true; mv $top/all/run $top/first; rmdir $top/all; resume true",
    );
    go_on_as_advised(&job, "true", "first", "echo own >$top/all/run/series");
    assert_eq!(read(&job, "first/series"), "own\n");
}

/// A run with the program that `build` makes, and another run in its old place.
fn assert_tool_is_kept_from_the_other_run(build: &str, errand: &str) {
    let library = r#"echo "char name[] = \"$name\";" | cc -shared -xc - -o physics.so"#;
    let job = legs(&format!(
        r#"mkdir run; cd run; name=own; {library}; {build} -o tool; touch a b c; start true
        cd ..; mv run first; mkdir run; cd run; name=other; {library}; echo other >result; cd ../first; resume '{errand}'"#
    ));
    assert!(!job.path("first/result").exists(), "the tool has run, and wrote {}", read(&job, "first/result"));
    go_on_as_advised(&job, "mv run other", "first", errand);
    assert_eq!([read(&job, "first/result"), read(&job, "other/result")], ["own\n", "other\n"]);
}

#[test]
fn a_command_that_closes_its_library_loads_none_of_the_run_that_has_taken_the_old_place() {
    let build = r#"echo "void *dlopen(const char *, int), *dlsym(void *, const char *); int dlclose(void *), puts(const char *);
        int main() { void *it = dlopen(\"$top/run/physics.so\", 2); puts(dlsym(it, \"name\")); dlclose(it); }" | cc -xc -"#;
    assert_tool_is_kept_from_the_other_run(build, "./tool >result");
}

#[test]
fn a_command_loads_its_own_library_after_a_move() {
    let build = "echo 'extern char name[]; int puts(const char *); int main() { puts(name); }' | cc -xc - -xnone $top/run/physics.so";
    assert_tool_is_kept_from_the_other_run(build, "./tool >result");
}

#[test]
fn a_static_command_writes_to_its_own_run_after_a_move() {
    let build = r#"echo "int creat(const char *, int), dprintf(int, const char *, ...);
        int main() { dprintf(creat(\"$top/run/result\", 0666), \"own%c\", 10); }" | cc -static -xc -"#;
    assert_tool_is_kept_from_the_other_run(build, "./tool");
}

#[test]
fn a_run_that_was_moved_below_its_old_place_is_refused_and_makes_nothing_there() {
    let job = legs(
        r#"mkdir study; cd study; start true; mv $top/study $top/aside
        mkdir $top/study; mv $top/aside $top/study/first; resume "mkdir -p $top/study/plots""#,
    );
    assert!(!job.path("study/plots").exists(), "the directory was made in the old place");
    assert!(read(&job, "said").contains("Move the directory back"), "{}", read(&job, "said"));
}

#[test]
fn a_run_that_was_moved_above_its_old_place_goes_on_with_a_link() {
    let job = legs(
        r#"mkdir -p study/ocean; cd study/ocean; start true; mv $top/study/ocean $top/aside
        rmdir $top/study; mv $top/aside $top/study; resume true"#,
    );
    go_on_as_advised(&job, "true", "study", "mkdir -p $top/study/ocean/plots");
    assert!(job.path("study/plots").is_dir());
}

#[test]
fn a_resume_is_refused_once_another_run_has_taken_the_place_of_the_link() {
    let job = legs(
        r#"mkdir -p run/member; echo true >run/member/errand.0; start true "env -C run/member"
        mv run first; ln -s first run; cd first/member; resume true
        rm $top/run; mkdir $top/run; resume "echo own >$top/run/series""#,
    );
    go_on_as_advised(&job, "rmdir run", "first/member", "echo own >$top/run/series");
    assert_eq!(read(&job, "first/series"), "own\n");
}

#[test]
fn a_resume_is_refused_once_the_link_through_which_the_job_was_started_leads_to_another_run() {
    for below in [".", "run"] {
        let errand = format!("echo own >$top/current/{below}/series");
        let job = legs(&format!(
            r#"mkdir -p first/run second/run; ln -s first current; cd current/{below}; export PWD; start true
            ln -sfT second $top/current; cd $top/first/{below}; resume "{errand}""#
        ));
        assert!(!job.path(&format!("second/{below}/series")).exists(), "the file was made in the other run");
        go_on_as_advised(&job, "true", &format!("first/{below}"), &errand);
        assert_eq!(read(&job, &format!("first/{below}/series")), "own\n");
    }
}

#[test]
fn a_copy_of_a_run_that_was_moved_needs_the_link_too() {
    let job = legs(
        r#"mkdir run; cd run; start true; mv $top/run $top/first; ln -s first $top/run; resume true
        cd $top; tar cf backup own first; rm -r own first run; tar xf backup; cd first; resume true"#,
    );
    go_on_as_advised(&job, "true", "first", "echo own >$top/run/series");
    assert_eq!(read(&job, "first/series"), "own\n");
}

#[test]
fn a_run_that_was_moved_while_it_ran_is_refused_once_another_has_its_place() {
    let job = legs(
        r#"mkdir run; cd run; start "mv $top/run $top/first"
        mkdir $top/run; resume "echo own >$top/run/series""#,
    );
    assert!(!job.path("run/series").exists(), "the file was made in the other run");
    go_on_as_advised(&job, "rmdir run", "first", "echo own >$top/run/series");
    assert_eq!(read(&job, "first/series"), "own\n");
}

#[test]
fn a_run_that_was_moved_after_a_crash_has_its_files_put_back_through_the_link() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    fs::create_dir(at("run")).and_then(|()| fs::write(at("run/name"), "own\n")).unwrap();
    let mut job = Job::run(&format!("{ONE} --cwd {}", at("run").display()), &Program::new("absolute.c", ""));
    job.wait_for_line("round").regrow("archive job");
    job.wait_for_growth(at("run/by-command").to_str().unwrap()).cut_all_power();
    fs::rename(at("run"), at("first")).unwrap();
    job.assert_refuses("resume job", &format!("ln -sT {} {}", at("first").display(), at("run").display()));
    std::os::unix::fs::symlink(at("first"), at("run")).unwrap();
    job.resume("").wait_for_line("round");
    fs::write(at("first/stop"), "").unwrap();
    let rounds = job.finish().with_whole_output().stdout.lines().count();
    for name in ["first/by-rank", "first/by-command"] {
        assert_eq!(fs::read_to_string(at(name)).unwrap(), "own\n".repeat(rounds), "{name}");
    }
}

#[test]
fn a_run_that_was_copied_with_its_job_directory_and_deleted_goes_on_with_a_link() {
    let job = legs(
        r#"mkdir run; cd run; ln -s run/own $top/own; leg true run --job own -n 1 -- $program
        cd $top; cp -a run kept; rm -r run; ln -sfT kept/own own; cd kept; resume true"#,
    );
    go_on_as_advised(&job, "true", "kept", "echo own >$top/run/series");
    assert_eq!(read(&job, "kept/series"), "own\n");
}

#[test]
fn a_copy_is_refused_where_it_lies_though_the_ranks_work_below_the_directory() {
    let mut job = legs(
        r#"mkdir -p run/member; cd run; echo true >member/errand.0; ln -s run/own $top/own
        leg true run --job own -n 1 -- env -C member $program; cd ..; cp -a run kept; rm -r run; mkdir -p run/member"#,
    );
    job.assert_refuses("resume kept/own --check", "has been copied out of");
    shell(&job, "rm -r run; mv kept run");
    job.regrow("resume run/own --check");
}

#[test]
fn a_move_that_is_taken_back_needs_no_link() {
    let job = legs(
        r#"mkdir -p project/run; cd project/run; start true; mv $top/project $top/renamed; ln -s renamed $top/project
        $regrow resume $top/own --no-start; rm $top/project; mv $top/renamed $top/project; mkdir -p $top/renamed/run
        resume "echo own >$top/project/run/series""#,
    );
    assert_eq!(read(&job, "project/run/series"), "own\n");
}

#[test]
fn a_user_may_vouch_that_the_program_does_not_use_the_old_path() {
    let job = legs(
        r#"mkdir run; cd run; start true; mv $top/run $top/first
        leg "echo own >series" resume $top/own --accept-wrong-files"#,
    );
    assert!(read(&job, "said").contains("warning: the job knows its directory"));
    assert_eq!(read(&job, "first/series"), "own\n");
}

#[test]
fn a_rank_is_replayed_behind_the_link() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    fs::create_dir_all(at("run/out")).unwrap();
    fs::write(at("run/out/own"), "").unwrap();
    std::os::unix::fs::symlink(at("run/out"), at("run/link")).unwrap();
    let options = format!("-n 1 --machines 5 --checkpoint-every 1h --cwd {}", at("run").display());
    let mut job = Job::run(&options, &Program::new("by_path.c", "link"));
    job.wait_for_line("ready").stop_with_archive();
    fs::rename(at("run"), at("first")).unwrap();
    std::os::unix::fs::symlink("first", at("run")).unwrap();
    job.resume("").status();
    job.kill_rank(0).wait_for_recovery();
    fs::write(at("first/out/stop"), "").unwrap();
    job.finish();
}
