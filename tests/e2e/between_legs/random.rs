//! Whatever has given 75 goes on to the right files, whatever becomes of the computers and wherever the job is restored from.

use crate::copied_jobs::shell;
use regrow_tests::{Job, Program};
use std::fs;

const BACKUPS: [&str; 4] = [
    "true",
    "tar cf backup job out && rm -r job out && tar xf backup",
    "rm -rf original && mkdir original && mv job out original && cp -a original/job original/out .",
    "cp -r job job2 && cp -r out out2 && rm -r job out && mv job2 job && mv out2 out",
];

/// The seed fixes the program and all that is done to it. `REGROW_TEST_SEED` is added to it.
fn play(seed: u64) {
    let seed = seed + std::env::var("REGROW_TEST_SEED").map_or(0, |it| it.parse().unwrap());
    let (mut rng, node) = (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
    let temporary = node.path().join("allocation");
    fs::create_dir(&temporary).unwrap();
    let ranks = rng.u32(1..4);
    let options = format!("-n {ranks} --machines 5 --env TMPDIR={}", temporary.display());
    let mut job = Job::run(&options, &Program::new("random_habits.c", &format!("{seed} 0")));
    job.wait_for_file("out/log0");
    for _ in 0..3 {
        job.wait_for_growth("out/log0").stop_with_archive();
        let (backup, crashes) = (rng.choice(BACKUPS).unwrap(), rng.u32(0..2));
        println!("seed {seed}: `{backup}`, and then {crashes} power cuts");
        shell(job.cut_all_power(), backup);
        for crash in (0..=crashes).rev() {
            fs::remove_dir_all(&temporary).unwrap();
            job.regrow("resume job --check");
            match rng.u32(0..3) {
                0 => job.resume_after_reboot(),
                _ => job.resume_on_another_computer(&format!("--machines {}", rng.u32(5..8))),
            };
            job.wait_for_warning("going on from").wait_for_line("round");
            if crash > 0 {
                job.wait_for_growth("out/log0").cut_all_power();
            }
        }
    }
    let outcome = job.stop();
    let undisturbed = Program::new("random_habits.c", &format!("{seed} {}", outcome.rounds()));
    let undisturbed = Job::run(&format!("-n {ranks} --protection off"), &undisturbed).finish();
    outcome.assert_same_files_under_out_as(&undisturbed);
    assert_eq!(outcome.with_whole_output().stdout, undisturbed.stdout);
}

#[test]
fn random_programs_that_are_stopped_backed_up_and_cut_off_end_with_the_right_files() {
    (1..5).for_each(play);
}
