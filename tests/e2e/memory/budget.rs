//! A machine's budget of memory: in a real control group, and what is said when a job does not fit.

use super::{MIB, has_disk, leave};
use regrow_tests::{Cluster, Job, Program, Status};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;
use tempfile::TempDir;

/// A control group below the test's own, which all machines of a job share. It must outlive them.
struct Limit(TempDir);

impl Limit {
    /// In version 2 a group with processes can have none below it with a limit, so this needs version 1.
    fn new(mib: u64) -> Option<Limit> {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = groups.lines().find_map(|line| line.split_once(":memory:/"))?.1;
        let mut group = TempDir::new_in(Path::new("/sys/fs/cgroup/memory").join(own)).ok()?;
        group.disable_cleanup(true);
        let limit = Limit(group);
        fs::write(limit.0.path().join("memory.limit_in_bytes"), (mib * MIB).to_string()).unwrap();
        has_disk().then_some(limit)
    }

    fn run(&self, ranks: u64, program: &Program) -> Cluster {
        let mut cluster = Cluster::init(&format!("-n {ranks} --machines 5"), program);
        for name in ["m0", "m1", "m2", "m3", "m4"] {
            cluster.boot_after(name, &format!("echo $$ >{}/cgroup.procs", self.0.path().display()));
        }
        cluster.attach();
        cluster
    }

    #[track_caller]
    fn assert_no_kill(&self) {
        let control = fs::read_to_string(self.0.path().join("memory.oom_control")).unwrap();
        assert!(control.contains("oom_kill 0\n"), "the kernel has killed for memory");
    }

    /// Until each rank has had so many more.
    fn wait_for_checkpoints(&self, cluster: &mut Cluster, more: u64) {
        let least = |status: &Status| status.ranks.iter().map(|it| it.checkpoints).min().unwrap_or(0);
        let wanted = least(&cluster.status()) + more;
        cluster.wait_until("more checkpoints", |status| {
            self.assert_no_kill();
            least(status) >= wanted
        });
    }
}

impl Drop for Limit {
    fn drop(&mut self) {
        let _ = fs::remove_dir(self.0.path());
    }
}

const NO_GROUPS: &str = "skipped: this needs a disk, and control groups of version 1";

#[test]
fn a_model_that_leaves_100_mib_a_rank_is_not_killed_with_default_settings_even_by_a_loss() {
    let Some(limit) = Limit::new(10 * (48 + 100)) else { return eprintln!("{NO_GROUPS}") };
    let mut cluster = limit.run(10, &Program::new("output_steps.c", "48 0"));
    limit.wait_for_checkpoints(&mut cluster, 3);
    cluster.kill_machines(&["m2"]).wait_for_recovery();
    limit.wait_for_checkpoints(&mut cluster, 1);
    cluster.stop().assert_passed();
    limit.assert_no_kill();
}

#[test]
fn a_model_that_uses_a_quarter_of_its_limit_can_double_once_its_logs_have_filled() {
    let Some(limit) = Limit::new(5 * 4 * 64) else { return eprintln!("{NO_GROUPS}") };
    let mut cluster = limit.run(5, &Program::new("output_steps.c", "64 64"));
    limit.wait_for_checkpoints(&mut cluster, 2);
    cluster.tell("output");
    limit.wait_for_checkpoints(&mut cluster, 2);
    cluster.wait_for_line("taken");
    cluster.stop().assert_passed();
    limit.assert_no_kill();
}

/// Three machines on a computer that seems to have `free_mib`, whatever they take.
fn job_with(free_mib: u64, options: &str, sizes: &str, setup: &str) -> Cluster {
    let options = format!("-n 3 --machines 3 -k 2 {options}");
    let mut cluster = Cluster::init(&options, &Program::new("output_steps.c", sizes));
    leave(&cluster, free_mib);
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, &format!("mount --bind meminfo /proc/meminfo && {setup}"));
    }
    cluster.attach();
    cluster
}

/// Until two more checkpoints have shown the daemon what the ranks now hold.
fn change_field(cluster: &mut Cluster, command: &str, word: &str) {
    let before = cluster.stdout().matches(word).count();
    cluster.shell(command);
    cluster.wait(word, |job| (job.stdout().matches(word).count() > before).then_some(()));
    let checkpoints = cluster.status().ranks[0].checkpoints;
    cluster.wait_for_checkpoints(checkpoints + 2);
}

/// Of the 400 MiB that seem free, 300 are for the field. What rank 0's log and staging hold is no part of those.
fn leaves_room_for_the_field(job: &mut Job) -> bool {
    let status = job.status();
    let rank = &status.ranks[0];
    let held = |fd| fs::metadata(format!("/proc/{}/fd/{fd}", rank.pid.unwrap())).unwrap().blocks() * 512;
    rank.log_budget_bytes < 100 * MIB + held(1000) + held(1002)
}

/// A peak that does not return is forgotten by four times its age at the earliest. On a slow computer the budget may not have
/// settled by then, so the model goes on with its output steps, as a real one does.
#[test]
fn logs_leave_room_for_a_field_that_the_model_has_held_before() {
    let mut cluster = job_with(3 * 400, "--checkpoint-every 1s", "1 300", "true");
    let began = Instant::now();
    cluster.wait_until("a large budget", |status| status.ranks[0].log_budget_bytes > 200 * MIB);
    let output_step = |_| {
        change_field(&mut cluster, "touch output", "taken");
        let remembered_until = 4 * began.elapsed();
        change_field(&mut cluster, "rm output", "freed");
        let rest = remembered_until.saturating_sub(began.elapsed());
        cluster.comes_within(rest.as_secs(), leaves_room_for_the_field)
    };
    assert!((0..3).any(output_step), "the logs may take the field's memory");
    cluster.stop().assert_passed();
}

/// The warning is given once for all machines, and the job goes on.
fn assert_warns(mut cluster: Cluster, gist: &str, figures: &str) {
    cluster.wait_for_warning(gist).wait_for_checkpoints(2);
    let outcome = cluster.stop();
    let said = Vec::from_iter(outcome.stderr.lines().filter(|line| line.contains(gist)));
    assert!(matches!(said[..], [line] if line.contains(figures)), "{}", outcome.stderr);
    outcome.assert_passed();
}

#[test]
fn a_store_that_is_too_small_for_a_loss_is_named_before_any() {
    let small = "mkdir -p store && mount -t tmpfs -o size=600m,mode=700 store store";
    let cluster =
        job_with(30_000, "--checkpoint-every 1s --log-memory 256MiB --checkpoints-in store", "8 0", small);
    assert_warns(cluster, "may be too small for a loss", "a loss may need 5");
}

#[test]
fn logs_that_cannot_fit_are_named_before_they_fill() {
    let cluster = job_with(3 * 200, "--checkpoint-every 1s --log-memory 1GiB", "1 0", "true");
    assert_warns(cluster, "may be killed if the sender logs fill", "MiB of memory, where 10");
}

#[test]
fn memory_that_is_too_little_for_any_checkpoint_is_named() {
    let cluster = job_with(0, "--checkpoint-every 1s", "8 0", "true");
    assert_warns(cluster, "too little memory for even the smallest", "MiB is needed");
}

/// Each machine has a control group of its own, with four times the memory of its rank, and a store on tmpfs. `STATE_MIB` gives another size.
#[test]
fn a_model_that_compresses_outlasts_losses_in_four_times_its_size_with_no_disk() {
    let mib = std::env::var("STATE_MIB").map_or(192, |text| text.parse().unwrap());
    let Some(limits) = (0..8).map(|_| Limit::new(4 * mib)).collect::<Option<Vec<_>>>() else {
        return eprintln!("{NO_GROUPS}");
    };
    let mut cluster =
        Cluster::init("-n 5 --machines 5 --spares 3", &Program::new("fields.c", &mib.to_string()));
    cluster.shell("mount -t tmpfs -o mode=700 none store");
    for (number, limit) in limits.iter().enumerate() {
        cluster.boot_after(
            &format!("m{number}"),
            &format!("echo $$ >{}/cgroup.procs", limit.0.path().display()),
        );
    }
    cluster.attach();
    for lost in [&["m1", "m2"][..], &["m3"]] {
        limits[0].wait_for_checkpoints(&mut cluster, 2);
        cluster.wait_for_repair();
        cluster.expect_to_lose(lost).crash(lost).wait_for_recovery();
    }
    limits[0].wait_for_checkpoints(&mut cluster, 2);
    let outcome = cluster.stop();
    for limit in &limits {
        limit.assert_no_kill();
        let peak = fs::read_to_string(limit.0.path().join("memory.max_usage_in_bytes")).unwrap();
        println!("at most {} MiB", peak.trim().parse::<u64>().unwrap() / MIB);
    }
    println!("{}", outcome.stderr);
    assert!(!outcome.stderr.contains("protected") && !outcome.stderr.contains("put off"));
    outcome.assert_passed();
}
