//! Which CPUs ranks and their threads run on. The daemon's own tests have sockets and hardware threads.

use regrow_tests::{Job, Process, Program, output_of, staged_build, succeed};
use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use tempfile::NamedTempFile;

type Cpus = BTreeSet<u32>;

/// Also a file for the test's own claims, since its jobs would otherwise avoid those of other tests.
fn two_cores() -> Option<([u32; 2], NamedTempFile)> {
    let own = cpus_in(&fs::read_to_string("/proc/thread-self/status").unwrap());
    let core = |cpu| fs::read(format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list")).ok();
    let first = *own.last()?;
    let second = own.into_iter().rfind(|&cpu| core(cpu) != core(first));
    second.is_none().then(|| eprintln!("skipped: this computer has one core"));
    Some(([first, second?], NamedTempFile::new().unwrap()))
}

/// One of Regrow's commands, with only the CPUs that a scheduler might have given it.
fn confined(command: &str, cpus: &str) -> Command {
    let mut taskset = Command::new("taskset");
    taskset.args(["-c", cpus]).arg(staged_build().join("bin").join(command));
    taskset
}

fn cpus_in(status: &str) -> Cpus {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let ranges = list.trim().split(',').map(|range| range.split_once('-').unwrap_or((range, range)));
    ranges.flat_map(|(first, last)| first.parse().unwrap()..=last.parse().unwrap()).collect()
}

fn cpus_of_ranks(job: &mut Job) -> Vec<Cpus> {
    let status = job.status();
    status
        .ranks
        .iter()
        .map(|rank| cpus_in(&Process::find(rank.pid.unwrap()).unwrap().read("status")))
        .collect()
}

fn cpus_of_threads(job: &mut Job) -> BTreeSet<Cpus> {
    let threads = fs::read_dir(format!("/proc/{}/task", job.status().ranks[0].pid.unwrap())).unwrap();
    threads
        .filter_map(|it| Some(cpus_in(&fs::read_to_string(it.ok()?.path().join("status")).ok()?)))
        .collect()
}

fn apart(cpus: &[u32]) -> BTreeSet<Cpus> {
    cpus.iter().map(|&cpu| [cpu].into()).collect()
}

#[test]
fn ranks_of_several_machines_get_a_core_each_among_those_given_with_or_without_protection() {
    let Some((cpus @ [first, second], claims)) = two_cores() else { return };
    let scratch = tempfile::tempdir().unwrap();
    let run = |options: &str| {
        let mut mpiexec = confined("mpiexec", &format!("{first},{second}"));
        mpiexec.args(options.split(' ')).args([
            "-n",
            "2",
            "sh",
            "-c",
            "echo $PMI_RANK $(grep Cpus_allowed_list /proc/self/status)",
        ]);
        let output = succeed(mpiexec.env("REGROW_CPU_CLAIMS", claims.path()).current_dir(&scratch));
        Vec::from_iter(BTreeSet::from_iter(output.lines()).iter().map(|line| cpus_in(&line[2..])))
    };
    for options in ["-bind-to core --protection off", "--machines 2 -k 1 -genv SLURM_CPUS_PER_TASK 1"] {
        assert_eq!(BTreeSet::from_iter(run(options)), apart(&cpus), "{options}");
    }
    assert_eq!(run(&format!("-bind-to user:{second},{first}")), [[second].into(), [first].into()]);
    assert_eq!(run("--protection off"), [cpus.into(), cpus.into()]);
}

#[test]
fn a_cpu_that_the_job_was_not_given_is_refused_and_nothing_is_made() {
    let Some(([first, second], _)) = two_cores() else { return };
    let (scratch, mut run) = (tempfile::tempdir().unwrap(), confined("regrow", &first.to_string()));
    let output = output_of(
        run.args(["run", "--bind-to", &format!("user:{second}"), "--", "true"]).current_dir(&scratch),
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("may use only {first}.")));
    assert_eq!((output.status.code(), fs::read_dir(&scratch).unwrap().count()), (Some(2), 0));
}

#[test]
fn a_second_job_avoids_the_core_of_a_rank_also_after_that_has_been_restarted_and_moved() {
    let Some(([first, second], claims)) = two_cores() else { return };
    let binding = format!(
        "--bind-to core --cpu-set {first},{second} --env REGROW_CPU_CLAIMS={}",
        claims.path().display()
    );
    let options = format!("-n 1 --machines 3 -k 2 --checkpoint-every 500ms {binding}");
    let mut job = Job::run(&options, &Program::new("bound.c", "late"));
    let assert_avoided = |job: &mut Job| {
        let own = cpus_of_ranks(job).remove(0);
        let other = cpus_in(&job.regrow(&format!("run --protection off {binding} -- cat /proc/self/status")));
        assert_eq!(BTreeSet::from([own, other]), apart(&[first, second]));
    };
    assert_avoided(job.wait_for_checkpoints(1));
    job.kill_rank(0).wait_for_recovery();
    assert_avoided(&mut job);
    job.kill_machines(&["m0"]).wait_for_recovery();
    assert_avoided(&mut job);
    job.stop().assert_passed();
}

#[test]
fn bound_threads_keep_a_core_each_through_a_restart() {
    let Some((cpus @ [first, second], _)) = two_cores() else { return };
    let options = format!(
        "-n 1 --checkpoint-every 200ms --cpus-per-rank 2 --cpu-set {first},{second} --env OMP_PROC_BIND=close"
    );
    let mut job = Job::run(&options, &Program::new("bound.c", "early"));
    job.wait_for_line("2 threads").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    job.wait("both threads to be bound", |job| apart(&cpus).is_subset(&cpus_of_threads(job)).then_some(()));
    job.stop().assert_passed();
}

#[test]
fn threads_that_openmp_binds_before_or_after_a_resume_are_on_the_new_cpus() {
    let Some(([first, second], _)) = two_cores() else { return };
    for moment in ["early", "late"] {
        let options =
            format!("-n 1 --checkpoint-every 500ms --bind-to user:{first} --env OMP_PROC_BIND=close");
        let mut job = Job::run(&options, &Program::new("bound.c", moment));
        job.wait_for_checkpoints(1);
        assert_eq!(cpus_of_threads(&mut job), apart(&[first]));
        job.stop_with_archive();
        job.resume(&format!("--bind-to user:{second}")).tell("threads").wait_for_line("told");
        assert_eq!(cpus_of_threads(&mut job), apart(&[second]), "{moment}");
        assert!(job.regrow("status job --json").contains(&format!(r#""cpus":[{second}]"#)));
        job.stop().assert_passed();
    }
}
