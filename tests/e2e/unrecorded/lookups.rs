//! What the name service does to answer is not recorded.

use regrow_tests::{Job, Program, repository, succeed};
use std::process::Command;

#[test]
fn a_lookup_is_replayed_though_the_machine_s_cache_now_has_the_answer() {
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("lookups.c", ""));
    let (source, module) = (repository().join("tests/programs/name_cache.c"), job.path("libnss_site.so.2"));
    succeed(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-Wl,-soname,libnss_site.so.2", "-o"])
            .args([module, source]),
    );
    job.wait_for_line("awaiting go").tell("go").wait_for_line("awaiting stop").tell("cached").kill_rank(0);
    job.stop().assert_passed();
}
