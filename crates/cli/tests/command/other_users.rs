//! Job directories and stores that another user owns, or may write in.

use crate::sandbox::Sandbox;

#[track_caller]
fn assert_refused(sandbox: &Sandbox, command: &str, words: &str) {
    let outcome = sandbox.run(&format!("regrow {command}"));
    assert!(outcome.code == Some(2) && outcome.stderr.contains(words), "{command}: {outcome:?}");
    assert!(!sandbox.path("ran").exists() && !sandbox.has_processes(), "{command}");
}

/// A job whose copy of `regrow` is a script that leaves a mark.
fn trap() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write("trap", "#!/bin/sh\ntouch ran\n");
    sandbox.shell(
        "chmod +x trap; bin/regrow init job -n 1 -- ./trap </dev/null 2>/dev/null; cd job/code
         pin=$(echo pins/*.regrow); printf %s $(find * -type f -name trap) >$pin; cd ../..
         bin/regrow resume --check job; rm ran",
    );
    sandbox
}

const RUNNING: [&str; 5] =
    ["resume --check job", "resume job/", "node job --name m0", "join job", "attach job"];

#[test]
fn nothing_is_run_from_a_job_directory_that_others_may_write_in() {
    let sandbox = trap();
    for mode in ["770", "1777"] {
        sandbox.shell(&format!("chmod {mode} job"));
        RUNNING
            .iter()
            .chain(&["status job"])
            .for_each(|command| assert_refused(&sandbox, command, "chmod go-w"));
    }
}

#[test]
fn a_store_that_others_may_write_in_is_not_used() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkdir -m 770 store");
    assert_refused(&sandbox, "init refused --store store -- true", "chmod go-w");
    assert_eq!(sandbox.run("regrow init job -- true").code, Some(0));
    // A daemon that is let in ends the job at once, for want of a library.
    assert_refused(&sandbox, "node job --name m0 --store store", "chmod go-w");
    sandbox.shell("chmod 755 store; mkdir -m 777 store/m0; touch store/m0/keep");
    assert_refused(&sandbox, "node job --name m0 --store store", "chmod go-w");
}

#[test]
fn the_directory_above_may_be_shared() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkdir -m 1777 tmp; mkdir -m 2775 project; mkdir -m 775 project/empty");
    for (job, store) in [("tmp/job", "tmp"), ("project/job", "project/store"), ("project/empty", "tmp/store")]
    {
        assert_eq!(sandbox.run(&format!("regrow init {job} --store {store} -- true")).code, Some(0));
        assert_eq!(sandbox.run(&format!("regrow status {job}")).code, Some(0));
    }
}

#[test]
fn what_is_another_users_is_refused() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give a directory away");
    }
    let sandbox = trap();
    sandbox.shell("mv job own; ln -s own job; chown -h 65534 job");
    RUNNING.iter().for_each(|command| assert_refused(&sandbox, command, "another user"));
    sandbox.shell("rm job; mv own job; mkdir empty; mkdir -p store/m0; chown 65534 job empty store/m0");
    RUNNING.iter().for_each(|command| assert_refused(&sandbox, command, "another user"));
    assert_refused(&sandbox, "init empty -- true", "another user");
    assert_refused(&sandbox, "init new --store empty -- true", "another user");
    assert_refused(&sandbox, "run --job new --store store -- true", "another user");
}

/// A job of another user's, beside a directory that only root may enter.
fn given_away() -> Option<Sandbox> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root can give a directory away");
        return None;
    }
    let sandbox = Sandbox::new();
    sandbox.shell(
        "chmod 755 .; bin/regrow init job -- true </dev/null 2>&1; chown -R 12345:12345 job
         mkdir -m 700 roots; echo precious >roots/file",
    );
    Some(sandbox)
}

#[test]
fn roots_report_writes_nothing_of_roots_through_a_users_link() {
    let Some(sandbox) = given_away() else { return };
    sandbox.shell("ln -s ../roots/file job/report.html; ln -s ../roots job/out; ln -s job alias");
    for output in ["", "--output job/report.html", "--output job/out/file", "--output alias/out/file"] {
        assert_refused(&sandbox, format!("report job {output}").trim_end(), "Permission denied");
        sandbox.shell("grep -qx precious roots/file");
    }
}

#[test]
fn roots_report_belongs_to_whoever_owns_its_place() {
    let Some(sandbox) = given_away() else { return };
    sandbox.shell(
        "bin/regrow report job; test $(stat -c %u job/report.html) = 12345
         mv job roots; bin/regrow report roots/job --output roots/page; test $(stat -c %u:%g roots/page) = 0:0",
    );
}

#[test]
fn roots_report_shows_a_user_nothing_that_only_root_may_read() {
    let Some(sandbox) = given_away() else { return };
    sandbox.shell("mv job/job.json roots; ln -s ../roots/job.json job");
    assert_refused(&sandbox, "report job", "Permission denied");
}

/// Its user may open it for others to read, and so does a copy into a directory that was made by hand.
#[test]
fn the_umask_lets_nobody_else_write_in_the_directories_of_a_job() {
    let sandbox = Sandbox::new();
    sandbox.shell(
        "umask 0; bin/regrow run --job job -- true </dev/null 2>&1 || true; test -d job/logs
         ! find job -maxdepth 1 -type d -perm /022 | grep .",
    );
}
