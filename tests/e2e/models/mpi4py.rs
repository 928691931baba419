//! mpi4py's own test suite, with a job for each of its modules.

use super::{THREE_MACHINES, check_each, left_out_of, names_in, source};
use regrow_tests::{Program, User};

#[test]
fn mpi4pys_suite_passes_in_every_supported_area() {
    let user = User::with_regrow();
    let (python, driver) = (user.install_python(), user.copy(&source("mpi4py_suite.py")));
    let (suite, left_out) = (python.join("mpi4py/test"), left_out_of("mpi4py"));
    let parts: String =
        left_out.iter().filter(|name| name.contains('.')).map(|part| format!(" -x {part}")).collect();

    let mut modules: Vec<_> =
        names_in(&suite).iter().filter_map(|name| name.strip_suffix(".py")).map(String::from).collect();
    modules.retain(|module| module.starts_with("test_") && !left_out.contains(&module.as_str()));
    check_each(&modules, |module| {
        let args = format!("{} {} {module}{parts}", driver.display(), suite.display());
        let program = Program { path: python.join("bin/python"), args };
        let outcome = user.run(&format!("-n 3 {THREE_MACHINES}"), &program, &[]).finish();
        outcome.assert_regrow_ran_unprivileged();
        outcome.assert_passed();
        assert!(!outcome.stderr.contains("Ran 0 tests"), "{module} ran no tests");
    });
}
