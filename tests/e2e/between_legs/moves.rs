//! A job's paths follow a directory that is moved between its legs, though another run takes the old place.

use crate::copied_jobs::shell;
use crate::open_bugs::ONE;
use regrow_tests::{Job, Program};
use std::fs;

#[test]
fn absolute_paths_follow_a_directory_that_was_moved_though_another_run_has_its_path() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    let make = |name: &str| fs::create_dir(at("run")).and_then(|()| fs::write(at("run/name"), name)).unwrap();
    make("own\n");
    let mut job = Job::run(&format!("{ONE} --cwd {}", at("run").display()), &Program::new("absolute.c", ""));
    job.wait_for_line("round").stop_with_archive();
    fs::rename(at("run"), at("first")).unwrap();
    make("sibling\n");
    job.resume("").wait_for_line("round").stop_with_archive();
    fs::rename(at("first"), at("second")).unwrap();
    job.resume("").wait_for_line("round");
    fs::write(at("second/stop"), "").unwrap();
    let rounds = job.finish().with_whole_output().stdout.lines().count();
    for name in ["second/by-rank", "second/by-command"] {
        assert_eq!(fs::read_to_string(at(name)).unwrap(), "own\n".repeat(rounds), "{name}");
    }
    assert_eq!(fs::read_dir(at("run")).unwrap().count(), 1);
}

#[test]
fn a_move_is_followed_by_the_first_call_and_through_links_and_beside_the_working_directory() {
    for (given, moved) in
        [("all/run", "all/run"), ("link/run", "all/run"), ("all/out/../run", "all/run"), ("all/out", "all")]
    {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().canonicalize().unwrap().join(name);
        let make = |file: &str| {
            ["all/run", "all/out"].iter().for_each(|it| fs::create_dir_all(at(it)).unwrap());
            fs::write(at(given).join(file), "").unwrap();
        };
        std::os::unix::fs::symlink("all", at("link")).unwrap();
        make("own");
        // An equal directory in its place would be a copy of it.
        fs::write(at("all/run/input"), "").unwrap();
        let within = at(given).canonicalize().unwrap().strip_prefix(at(moved)).unwrap().join("stop");
        let program = Program::new("by_path.c", at(given).to_str().unwrap());
        let mut job = Job::run(&format!("{ONE} --cwd {}", at("all/run").display()), &program);
        job.wait_for_line("ready").stop_with_archive();
        fs::rename(at(moved), at("first")).unwrap();
        make("stop");
        job.resume("").status();
        job.stop_with_archive();
        fs::rename(at("first"), at("second")).unwrap();
        job.resume("").status();
        fs::write(at("second").join(within), "").unwrap();
        job.finish();
        assert!(at(given).join("stop").exists(), "{given}");
    }
}

#[test]
fn the_first_relative_path_after_a_move_starts_from_the_new_place() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    fs::create_dir_all(at("run/out")).unwrap();
    fs::write(at("run/out/own"), "").unwrap();
    std::os::unix::fs::symlink(at("run/out"), at("run/link")).unwrap();
    let options = format!("-n 1 --machines 5 --checkpoint-every 1h --cwd {}", at("run").display());
    let mut job = Job::run(&options, &Program::new("by_path.c", "link"));
    job.wait_for_line("ready").stop_with_archive();
    fs::rename(at("run"), at("first")).unwrap();
    job.resume("").status();
    job.kill_rank(0).wait_for_recovery();
    fs::write(at("first/out/stop"), "").unwrap();
    job.finish();
}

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
            start() {{ leg "$1" run --job $top/own -n 1 --on-event 'touch told' -- ${{2-}} {program}; }}
            resume() {{ leg "$1" resume $top/own; }}
            {script}"#
        ),
    );
    job
}

/// The job is stopped in `run`, which then becomes `first`, and another `run` is made. `prepare` runs in each.
fn after_a_move(prepare: &str, errand: &str) -> Job {
    legs(&format!(
        r#"mkdir run; cd run; name=own; {prepare}; start true; rm told; cd ..; mv run first
        mkdir run; cd run; name=other; {prepare}; cd ../first; resume "{errand}""#
    ))
}

#[test]
fn a_move_is_followed_by_the_command_for_events_and_by_a_link_within_the_directory() {
    let job = after_a_move("ln -s $PWD/a link; ln -s $PWD/b near", "touch $top/run/link near");
    assert!(["told", "a", "b"].iter().all(|it| job.path("first").join(it).exists()));
}

#[test]
fn a_command_that_walks_down_an_old_path_follows_a_directory_that_was_moved() {
    let job = after_a_move("true", "mkdir -p $top/run/made; echo own >../run/made/series");
    assert!(!job.path("run/made").exists(), "the directory was made in the other run");
    assert_eq!(read(&job, "first/made/series"), "own\n");
}

#[test]
fn a_relative_path_stays_in_a_run_that_was_moved_up() {
    let job = legs(
        r#"mkdir -p study/ocean/ocean; cd study/ocean; start true; mv $top/study/ocean $top/aside
        rmdir $top/study; mv $top/aside $top/study; resume "echo own >ocean/series""#,
    );
    assert_eq!(read(&job, "study/ocean/series"), "own\n");
}

fn after_a_move_down(errand: &str) -> Job {
    legs(&format!(
        r#"mkdir study; cd study; start true; mv $top/study $top/aside
        mkdir $top/study; mv $top/aside $top/study/first; resume "{errand}""#
    ))
}

#[test]
fn a_command_that_walks_down_the_new_path_of_a_run_that_was_moved_down_gets_there() {
    assert!(after_a_move_down("mkdir -p $top/study/first/plots").path("study/first/plots").exists());
}

#[test]
#[should_panic(expected = "was made in the old place")]
fn known_issue_a_command_that_walks_down_the_old_path_of_a_run_that_was_moved_down_follows_it() {
    let job = after_a_move_down("mkdir -p $top/study/plots");
    assert!(!job.path("study/plots").exists(), "the directory was made in the old place");
}

#[test]
fn a_moved_rank_is_replayed_though_a_link_to_the_old_path_has_changed_since() {
    let top = tempfile::tempdir().unwrap();
    let at = |name: &str| top.path().canonicalize().unwrap().join(name);
    fs::create_dir(at("run")).unwrap();
    let options = format!("-n 1 --machines 5 --checkpoint-every 1h --cwd {}", at("run").display());
    let mut job = Job::run(&options, &Program::new("errands.c", ""));
    fs::write(at("run/errand.0"), "ln -s $PWD/absent errand.1").unwrap();
    job.wait_for_line("done 0").stop_with_archive();
    fs::rename(at("run"), at("first")).unwrap();
    std::os::unix::fs::symlink("first", at("run")).unwrap();
    job.resume("").status();
    fs::write(at("first/draft"), "rm errand.1").unwrap();
    fs::rename(at("first/draft"), at("first/absent")).unwrap();
    job.wait_for_line("done 1");
    fs::write(at("first/errand.2"), "true").unwrap();
    job.wait_for_line("done 2").kill_rank(0).wait_for_recovery();
    fs::write(at("first/stop"), "").unwrap();
    job.finish();
}

const LIBRARY: &str = r#"echo "char name[] = \"$name\";" | cc -shared -xc - -o physics.so"#;
const LINKED: &str = "echo 'extern char name[]; int puts(const char *); int main() { puts(name); }' | cc -xc - -xnone $top/run/physics.so";
const STATIC: &str = r#"echo "int creat(const char *, int), dprintf(int, const char *, ...);
    int main() { dprintf(creat(\"$top/run/result\", 0666), \"own%c\", 10); }" | cc -static -xc -"#;

/// A run with the program that `build` makes, and another run in its old place. `last` ends the second leg.
fn with_tool(build: &str, last: &str) -> Job {
    legs(&format!(
        r#"mkdir run; cd run; name=own; {LIBRARY}; {build} -o tool; echo '"$@"; ./tool >result' >wrapper; touch a b c
        start true "sh wrapper"; cd ..; mv run first; mkdir run; cd run; name=other; {LIBRARY}; echo other >result
        cd ../first; {last}"#
    ))
}

#[test]
fn a_library_that_is_first_loaded_after_a_move_is_the_runs_own() {
    let job = with_tool(LINKED, "touch stop; $regrow resume $top/own");
    assert_eq!(read(&job, "first/result"), "own\n");
}

fn assert_command_follows(build: &str, errand: &str) {
    let job = with_tool(build, &format!("resume '{errand}'"));
    assert_eq!(read(&job, "run/result"), "other\n");
    assert!(read(&job, "said").contains("stopped"), "{}", read(&job, "said"));
    assert_eq!(read(&job, "first/result"), "own\n");
}

#[test]
#[should_panic(expected = "cannot be led to the new place")]
fn known_issue_a_command_loads_its_own_library_after_a_move() {
    assert_command_follows(LINKED, "./tool >result");
}

#[test]
#[should_panic(expected = "cannot be led to the new place")]
fn known_issue_a_static_command_follows_a_directory_that_was_moved() {
    assert_command_follows(STATIC, "./tool");
}

#[test]
#[should_panic(expected = "the other run's library was used")]
fn known_issue_a_command_that_closes_its_library_has_loaded_its_own_after_a_move() {
    let build = r#"echo "void *dlopen(const char *, int), *dlsym(void *, const char *); int dlclose(void *), puts(const char *);
        int main() { void *it = dlopen(\"$top/run/physics.so\", 2); puts(dlsym(it, \"name\")); dlclose(it); }" | cc -xc -"#;
    let job = with_tool(build, "resume './tool >result'");
    assert_eq!(read(&job, "first/result"), "own\n", "the other run's library was used");
}

#[test]
fn a_move_is_noted_though_a_link_has_taken_the_old_place() {
    let job = legs(
        r#"mkdir run; cd run; start true; mv $top/run $top/first; ln -s first $top/run; resume true
        rm $top/run; mkdir $top/run; resume "echo own >$top/run/series""#,
    );
    assert!(!job.path("run/series").exists(), "the file was made in the other run");
    assert_eq!(read(&job, "first/series"), "own\n");
}

#[test]
fn a_move_is_followed_though_the_ranks_work_far_below_the_directory() {
    let job = legs(
        r#"mkdir -p run/members/0; echo true >run/members/0/errand.0; start true "env -C run/members/0"
        mv run first; mkdir run; cd first/members/0; resume "echo own >$top/run/series""#,
    );
    assert!(!job.path("run/series").exists(), "the file was made in the other run");
    assert_eq!(read(&job, "first/series"), "own\n");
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
fn a_move_within_a_directory_that_was_moved_before_is_followed() {
    let job = legs(
        r#"mkdir -p project/run; cd project/run; start true; mv $top/project $top/renamed; resume true
        mv $top/renamed/run $top/renamed/first; mkdir $top/renamed/run; resume "echo own >$top/project/run/series""#,
    );
    assert!(!job.path("renamed/run/series").exists(), "the file was made in the other run");
    assert_eq!(read(&job, "renamed/first/series"), "own\n");
}

#[test]
fn a_move_that_is_taken_back_before_the_next_archive_is_forgotten() {
    let job = legs(
        r#"mkdir -p project/run; cd project/run; start true; mv $top/project $top/renamed
        $regrow resume $top/own --no-start; mv $top/renamed $top/project; mkdir -p $top/renamed/run
        resume "echo own >$top/project/run/series""#,
    );
    assert!(!job.path("renamed/run/series").exists(), "the file was made in the other run");
    assert_eq!(read(&job, "project/run/series"), "own\n");
}
