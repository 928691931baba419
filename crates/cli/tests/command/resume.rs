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
        strangers.push(listener.serve(Credentials::fresh(Key::generate(), false), drop).unwrap());
        assert_eq!(sandbox.run("regrow resume --check job").code, Some(code), "{}", strangers.len());
    }
}
