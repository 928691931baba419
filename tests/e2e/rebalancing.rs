//! Ranks leave crowded and slow machines by themselves, unless that could do harm.

use regrow_tests::{Cluster, Job, Process, Program, Status};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::collections::BTreeSet;
use std::sync::Arc;

/// No checkpoint is taken but those of moves.
const FULL: &str = "-n 12 --machines 6 --checkpoint-every 1h --rebalance-after 500ms";

fn pack_and_bring_back<'a>(job: &'a mut Job, name: &str) -> &'a mut Job {
    job.wait_until("two machines to be expendable", |status| status.can_lose == 2);
    job.kill_machines(&[name]).wait_for_recovery();
    let packed = job.wait_until("the repair", |status| status.can_lose == 2);
    assert_eq!(packed.crowded_machines.len(), 2);
    job.start_node(name, "")
}

fn wait_for_words(job: &mut Job, words: &str) {
    job.wait(words, |job| job.stderr().contains(words).then_some(()));
}

fn own_cpus() -> Vec<usize> {
    let own = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&cpu| own.is_set(cpu)).collect()
}

fn assert_files_are_right(job: Job) -> String {
    let outcome = job.stop();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run("-n 12 --protection off", &program).finish());
    outcome.stderr.clone()
}

#[test]
fn packed_ranks_go_back_together_to_a_machine_that_returns_and_their_files_are_right() {
    let mut job = Job::run(FULL, &Program::new("files.c", "0"));
    pack_and_bring_back(job.wait_for_file("out/shared"), "m0");
    let status = job.wait_until("the move", |status| status.crowded_machines.is_empty());
    assert_eq!(status.ranks_on("m0"), [0, 1]);
    let said = assert_files_are_right(job);
    assert!(said.contains("moving ranks 0-1 to m0") && said.contains("moved 2 ranks"), "{said}");
}

#[test]
fn both_machines_of_a_move_may_fail_in_the_middle_of_it() {
    let mut job = Job::run("-n 12 --machines 7 --rebalance-after 500ms", &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").kill_machines(&["m0"]).wait_for_recovery();
    // The move cannot get past a rank that takes no checkpoint.
    job.pause_rank(0).start_node("m0", "");
    let is_under_way = |status: &Status| status.moving.iter().any(|it| it.rank == 0) && status.can_lose == 2;
    let status =
        job.wait_until("its neighbour to have gone ahead", |it| is_under_way(it) && it.ranks_on("m0") == [1]);
    job.kill_machines(&["m0", status.ranks[0].machine.as_ref().unwrap()]).wait_for_recovery();
    assert_files_are_right(job);
}

#[test]
fn a_rank_with_a_lock_that_an_outsider_could_take_stays_where_it_is() {
    let mut job = Job::run(FULL, &Program::new("limits.c", "lock"));
    pack_and_bring_back(job.wait_for_line("under way"), "m0");
    wait_for_words(&mut job, "is put off: rank 1 has a lock on");
    let status = job.wait_until("its neighbour to move", |status| status.ranks_on("m0") == [0]);
    assert_eq!(status.ranks[1].incarnation, 1);
    let outcome = job.stop();
    assert_eq!(outcome.read("held").len(), outcome.rounds());
}

#[test]
fn a_rank_goes_back_from_a_machine_that_has_returned_without_the_mount_of_its_open_file() {
    let mut cluster = Cluster::run(FULL, &Program::new("apart.c", "log"));
    cluster.wait_for_file("logs/0").wait_for_file("logs/1");
    cluster.lose(&["m0"]).wait_for_recovery();
    cluster.boot_after("m0", "mount -t tmpfs none logs");
    let is_back =
        |it: &Status| it.ranks[..2].iter().any(|rank| rank.incarnation > 2) && it.ranks_on("m0").is_empty();
    cluster.wait_until("the ranks to go there and back", is_back);
    cluster.stop().assert_passed();
}

#[test]
fn a_machine_whose_ranks_are_starved_is_named_and_replaced() {
    let [first, second, third, ..] = own_cpus()[..] else {
        return eprintln!("skipped: this computer has fewer than three CPUs");
    };
    let options = "-n 3 --machines 3 -k 2 --rebalance-after 1s --failure-timeout 20s";
    let mut cluster = Cluster::init(options, &Program::new("apart.c", "compute"));
    for (name, cpu) in [("m0", first), ("m1", second), ("m2", third)] {
        cluster.boot_after(name, &format!("taskset -pc {cpu} $$"));
    }
    let pid = rustix::process::Pid::from_raw(cluster.attach().status().ranks[1].pid.unwrap() as i32);
    // So it is by far the slowest, whatever else this computer is doing.
    rustix::process::setpriority_process(pid, 12).unwrap();
    let is_wanted = Arc::new(());
    let wish = Arc::downgrade(&is_wanted);
    std::thread::spawn(move || {
        let mut cpus = CpuSet::new();
        cpus.set(second);
        sched_setaffinity(None, &cpus).unwrap();
        while wish.strong_count() > 0 {}
    });
    cluster.wait_until("m1 alone to be named", |status| status.slow_machines.keys().eq(["m1"]));
    wait_for_words(&mut cluster, "warning: machine m1 runs at");
    cluster
        .expect_to_lose(&["m1"])
        .boot("spare")
        .wait_until("the move", |status| status.ranks_on("spare") == [1]);
    drop(is_wanted);
    cluster.stop().assert_passed();
}

#[test]
fn a_restarted_rank_that_had_to_share_a_core_gets_its_own_once_another_job_has_freed_one() {
    let [first, .., last] = own_cpus()[..] else { return eprintln!("skipped: this computer has one CPU") };
    let claims = tempfile::NamedTempFile::new().unwrap();
    let on = |cpus: &str| {
        format!(
            "-n 1 --bind-to hwthread --cpu-set {cpus} --env REGROW_CPU_CLAIMS={}",
            claims.path().display()
        )
    };
    let start = |options: &str| {
        let mut job = Job::run(options, &Program::new("bound.c", "late"));
        job.status();
        job.give_cores_back();
        job
    };
    let cpus_of_threads =
        |job: &mut Job| {
            let process = Process::find(job.status().ranks[0].pid.unwrap()).unwrap();
            let threads = std::fs::read_dir(format!("/proc/{}/task", process.pid)).unwrap().flatten();
            let statuses = threads.filter_map(|it| std::fs::read_to_string(it.path().join("status")).ok());
            BTreeSet::from_iter(statuses.map(|it| {
                it.split_once("Cpus_allowed_list:\t").unwrap().1.lines().next().unwrap().to_owned()
            }))
        };
    let [stays, ends] = [first, last].map(|cpu| start(&on(&cpu.to_string())));
    let mut job = start(&format!(
        "{} --checkpoint-every 300ms --env OMP_PROC_BIND=close",
        on(&format!("{first},{last}"))
    ));
    job.wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    assert_eq!(cpus_of_threads(&mut job), [first.to_string()].into());

    ends.stop().assert_passed();
    job.wait("the rank to be bound anew", |job| {
        (cpus_of_threads(job) == [last.to_string()].into()).then_some(())
    });
    job.tell("threads").wait_for_line("told");
    assert_eq!(cpus_of_threads(&mut job), [last.to_string()].into(), "a new thread is bound to the old CPU");
    [stays, job].into_iter().for_each(|job| job.stop().assert_passed());
}
