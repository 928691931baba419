//! What `regrow resume --check` says of a job that cannot be read in full. For code 1, a batch script starts afresh.

use crate::sandbox::Sandbox;

fn check_after(script: &str) -> Option<i32> {
    let sandbox = Sandbox::new();
    sandbox.shell(&format!("bin/regrow init job -n 1 -- true </dev/null 2>/dev/null; {script}"));
    sandbox.run("regrow resume --check job").code
}

#[test]
fn a_job_that_never_ran_may_be_started_afresh() {
    for script in ["true", "rm -r job", "rm -r job/*", "rm -r job/job.json job/code"] {
        assert_eq!(check_after(script), Some(1), "{script}");
    }
}

#[test]
fn a_job_that_has_lost_its_description_or_a_leg_is_not_taken_for_none() {
    for script in [
        "rm job/job.json",
        "mkdir job/legs/1",
        "mkdir -p job/archives/4.1; touch job/archives/4.1/index",
        "rm -r job; ln -s unmounted/job job",
    ] {
        assert_eq!(check_after(script), Some(2), "{script}");
    }
}

#[test]
fn strangers_at_a_few_of_its_old_addresses_do_not_keep_a_job_from_being_judged() {
    use regrow_transport::{Credentials, Key, Listener};
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job --machines 5 -- true").code, Some(0));
    let job = regrow_job::JobDir::open(&sandbox.path("job")).unwrap();
    let mut strangers = Vec::new();
    for (host, code) in job.description().hosts.iter().zip([1, 1, 2]) {
        let listener = Listener::bind(host.address).unwrap();
        // They pass themselves off as another leg of this job.
        let credentials = Credentials { key: Key::generate(), ..job.credentials() };
        strangers.push(listener.serve(credentials, drop).unwrap());
        assert_eq!(sandbox.run("regrow resume --check job").code, Some(code), "{}", strangers.len());
    }
}

/// These are of another job.
#[test]
fn strangers_at_half_of_its_old_addresses_do_not_keep_a_job_from_being_judged() {
    use regrow_transport::{Credentials, Key, Listener};
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job --machines 2 -k 1 -- true").code, Some(0));
    let job = regrow_job::JobDir::open(&sandbox.path("job")).unwrap();
    let listener = Listener::bind(job.description().hosts[0].address).unwrap();
    let _stranger = listener.serve(Credentials::fresh(Key::generate(), false), drop).unwrap();
    let outcome = sandbox.run("regrow resume --check job");
    assert_eq!(outcome.code, Some(1), "{outcome:?}");
}

#[test]
fn a_finished_job_whose_exit_record_is_damaged_or_unreadable_is_not_run_again() {
    use regrow_control::{JobState, View};
    use regrow_protocol::roster::{End, Roster};
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job -- true").code, Some(0));
    let end = End { code: 0, halted: false, report: String::new() };
    let roster = Roster { version: 2, end: Some(end.clone()), ..Roster::default() }.into();
    let view = View { roster, state: JobState::Finished, ..View::default() };
    let exit_record = regrow_job::ExitRecord {
        leases_left: None,
        machine: "m0".into(),
        view,
        ranks: vec![],
        costs: [].into(),
        end,
        committed: true,
    };
    regrow_job::JobDir::open(&sandbox.path("job")).unwrap().write_exit_record(&exit_record).unwrap();
    let check = || sandbox.run("regrow resume --check job").code;
    assert_eq!(check(), Some(3));

    for directory in ["job/farewells", "job/views"] {
        let file = std::fs::read_dir(sandbox.path(directory)).unwrap().next().unwrap().unwrap().path();
        let sound = std::fs::read(&file).unwrap();
        for at in 0..sound.len().min(10) {
            let mut damaged = sound.clone();
            damaged[at] ^= 2;
            std::fs::write(&file, damaged).unwrap();
            assert_eq!(check(), Some(2), "byte {at} in {directory}");
        }
        if directory == "job/views" {
            assert!(regrow_job::JobDir::open(&sandbox.path("job")).unwrap().claim("m0"));
            let outcome = sandbox.run("regrow attach job");
            assert!(outcome.stderr.contains("do not run it again"), "{outcome:?}");
        }
        std::fs::write(&file, sound).unwrap();
    }
    sandbox.shell("rm -r job/farewells; ln -s farewells job/farewells");
    assert_eq!(check(), Some(2));
}
