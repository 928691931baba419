//! Debian's NetPIPE binary, which checks every byte of messages from 5 bytes to 6 MiB.

use super::THREE_MACHINES;
use regrow_tests::{Program, User};

#[test]
fn netpipes_integrity_test_passes() {
    let user = User::with_regrow();
    for receives in ["", "-a", "-S"] {
        let netpipe = Program { path: "/usr/bin/NPmpich2".into(), args: format!("-i -n 10 {receives}") };
        let outcome = user.run(&format!("-n 2 {THREE_MACHINES}"), &netpipe, &[]).finish();
        outcome.assert_regrow_ran_unprivileged();
        let sizes: Vec<_> = outcome.stderr.lines().filter(|line| line.contains(" times --> ")).collect();
        assert!(sizes.len() >= 40, "{}", outcome.stderr);
        assert!(sizes.iter().all(|line| line.ends_with("Integrity check passed")), "{}", outcome.stderr);
    }
}
