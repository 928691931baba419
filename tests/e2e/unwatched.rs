//! A program that runs without Regrow's library marks its computer, and a restart from or on that computer is a doubt.

use regrow_tests::{Job, Program, succeed};
use std::fs;
use std::process::Command;

const ONE: &str = "-n 1 --checkpoint-every 1h";
const UNWATCHED: &str = "env -u LD_PRELOAD /bin/true";
const DOUBT: &str = "which cannot be watched";

fn errands(options: &str) -> Job {
    Job::run(options, &Program::new("errands.c", ""))
}

/// Returns once rank 0 has run this as its first command.
pub fn run_errand<'a>(job: &'a mut Job, command: &str) -> &'a mut Job {
    fs::write(job.path("task"), command).unwrap();
    crate::undoing::give_errand(job, 0, "[ $REGROW_RANK != 0 ] || { bash task && echo 'task is done' >&2; }");
    job.wait_for_warning("task is done")
}

/// Its two machines are two computers, and so is each spare.
fn on_several_computers() -> Job {
    let mut job =
        Job::init("-n 2 --machines 2 --spares 3 --checkpoint-every 1h", &Program::new("errands.c", ""));
    job.start_nodes(1);
    for name in ["m1", "m2", "m3", "m4"] {
        job.start_node_elsewhere(name, 0);
    }
    job.attach().wait_for_checkpoints(0);
    job
}

#[test]
fn an_unwatched_program_gives_a_warning_and_no_doubt_while_no_rank_is_restarted() {
    let mut job = errands(ONE);
    run_errand(&mut job, UNWATCHED).wait_for_warning("will leave a doubt");
    job.stop();
}

#[test]
fn a_restart_after_an_unwatched_program_leaves_a_doubt() {
    let mut job = errands(ONE);
    run_errand(&mut job, UNWATCHED).kill_rank(0);
    job.stop_with_doubt("/bin/true, which cannot be watched");
}

#[test]
fn an_unwatched_program_after_the_restart_of_a_neighbour_leaves_a_doubt() {
    let mut job = errands("-n 2 --checkpoint-every 1s");
    job.wait_for_checkpoints(1).kill_rank(1).wait_for_recovery();
    run_errand(&mut job, UNWATCHED);
    job.stop_with_doubt(DOUBT);
}

#[test]
fn a_resume_after_an_unwatched_program_leaves_a_doubt() {
    let mut job = errands(ONE);
    run_errand(&mut job, UNWATCHED).stop_with_archive();
    job.resume("").status();
    job.stop_with_doubt(DOUBT);
}

#[test]
fn a_restart_that_concerns_only_other_computers_leaves_no_doubt() {
    let mut job = on_several_computers();
    run_errand(&mut job, UNWATCHED).kill_rank(1).wait_for_recovery();
    job.stop();
}

#[test]
fn a_rank_that_has_run_an_unwatched_program_and_moves_to_a_copy_of_the_job_directory_leaves_a_doubt() {
    let mut job = on_several_computers();
    run_errand(&mut job, UNWATCHED);
    fs::remove_dir_all(job.path("job/computers")).unwrap();
    job.kill_machines(&["m0"]);
    job.stop_with_doubt(DOUBT);
}

#[test]
fn the_mark_of_an_unwatched_program_reaches_a_spare_whose_copy_of_the_job_directory_lacks_it() {
    let options = "-n 1 --machines 1 --spares 2 -k 2 --checkpoint-every 1h";
    let mut job = Job::init(options, &Program::new("errands.c", ""));
    job.start_nodes(3).attach().wait_until("the spares", |status| status.can_lose > 0);
    run_errand(&mut job, UNWATCHED).wait_for_line("done 0");
    fs::remove_dir_all(job.path("job/computers")).unwrap();
    let home = job.status().ranks[0].machine.clone().unwrap();
    job.kill_machines(&[&home]);
    job.stop_with_doubt(DOUBT);
}

#[test]
fn a_trusted_program_leaves_no_doubt_and_exempts_no_other() {
    for (trusted, is_exempt) in [("true", true), ("/usr/bin/true", true), ("false", false)] {
        let mut job = errands(&format!("{ONE} --trust {trusted}"));
        run_errand(&mut job, UNWATCHED).kill_rank(0).wait_for_recovery();
        if is_exempt {
            job.stop()
        } else {
            job.stop_with_doubt(DOUBT)
        };
    }
}

#[test]
fn a_static_program_that_takes_a_lock_or_one_of_32_bits_is_unwatched() {
    let exits = "void _start(void) { __asm__(\"int $0x80\" : : \"a\"(1), \"b\"(0)); }";
    for (source, options) in
        [("int flock(int, int); int main(void) { flock(-1, 0); }", "-static"), (exits, "-m32 -nostdlib -pie")]
    {
        let mut job = errands(ONE);
        fs::write(job.path("tool.c"), source).unwrap();
        let mut gcc = Command::new("gcc");
        succeed(gcc.args(options.split(' ')).args(["tool.c", "-o", "tool"]).current_dir(job.path("")));
        // This computer need not be able to run the second.
        run_errand(&mut job, "./tool 2>/dev/null; true").kill_rank(0);
        job.stop_with_doubt("./tool, which cannot be watched");
    }
}

#[test]
fn a_program_in_a_container_that_lacks_the_library_leaves_a_doubt() {
    let mut job = errands(ONE);
    std::fs::create_dir(job.path("root")).unwrap();
    let parts = "$(ldd /bin/true | grep -o '/lib[^ ]*' | grep -v libmpi) /bin/true";
    let command =
        format!("cp -L --parents {parts} root 2>/dev/null; unshare -r --root=root /bin/true 2>/dev/null");
    run_errand(&mut job, &command);
    job.stop_with_doubt("out of sight of the job directory");
}

#[test]
fn modules_ldd_time_numactl_and_pythons_search_for_a_library_leave_no_doubt() {
    let mut job = errands(ONE);
    fs::create_dir(job.path("modules")).unwrap();
    fs::write(job.path("modules/tide"), "#%Module\nsetenv TIDE high\n").unwrap();
    let command = r#"set -e; export MODULES_RUN_QUARANTINE=LD_PRELOAD; . /usr/share/modules/init/bash
        module use modules; module load tide; echo $TIDE
        ldd /bin/true >/dev/null; /usr/bin/time -o /dev/null numactl --show >/dev/null
        python3 -c 'import ctypes.util as u, platform; u.find_library("m"); u.find_library("none"); platform.platform()'
        LD_PRELOAD=libm.so.6 sh -c 'grep -c -m1 libmpi /proc/self/maps'
        echo true >plain; chmod +x plain; env ./plain"#;
    run_errand(&mut job, command).kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "high\n1\ndone 0\n");
}
