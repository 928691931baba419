//! Up to k-1 machines fail, and neither the answer nor any survivor shows it. 32 ranks on 8 machines, k = 3.

pub use regrow_tests::assert_no_orphans;
use regrow_tests::{Job, Outcome, Program};

const RANKS: usize = 32;

fn run(program: &Program, fault: fn(&mut Job)) -> Outcome {
    let mut job = Job::run(&format!("-n {RANKS} --machines 8 --checkpoint-every 500ms"), program);
    job.wait_for_checkpoints(1);
    fault(&mut job);
    // Restarted ranks must also get through whole rounds of checkpoints with the survivors.
    let recovered = job.wait_for_recovery();
    job.wait_for_checkpoints(recovered.ranks.iter().map(|rank| rank.checkpoints).max().unwrap() + 2);
    job.stop()
}

fn no_failure(_: &mut Job) {}

fn one_rank_killed(job: &mut Job) {
    job.kill_rank(13);
}

fn one_machine_killed_and_wiped(job: &mut Job) {
    job.kill_machines(&["m0"]).wipe_store("m0");
}

fn two_neighbours_killed_together(job: &mut Job) {
    job.kill_machines(&["m3", "m4"]).wipe_store("m3").wipe_store("m4");
}

fn yardstick(flags: &str, fault: fn(&mut Job)) {
    let halo = Program::repeated("bench/halo.c", &format!("-s 1000 -w 200000 -p 250{flags}"));
    run(&halo, fault).assert_repeats(&halo.mpich_answer(RANKS));
}

fn named(fault: fn(&mut Job)) {
    yardstick("", fault);
}

fn wildcard(fault: fn(&mut Job)) {
    yardstick(" -a", fault);
}

fn orphans(fault: fn(&mut Job)) {
    assert_no_orphans(&run(&Program::new("orphans.c", "1500+"), fault));
}

macro_rules! under_each_fault {
    ($($workload:ident),*) => {$(
        mod $workload {
            under_each_fault!($workload: no_failure, one_rank_killed, one_machine_killed_and_wiped,
                two_neighbours_killed_together);
        }
    )*};
    ($workload:ident: $($fault:ident),*) => {$(
        #[test]
        fn $fault() {
            super::$workload(super::$fault);
        }
    )*};
}

under_each_fault!(named, wildcard, orphans);
