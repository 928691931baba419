# Tests that failed by chance

An independent run of the tests under load found these.

**Three tests of `SIGHUP` failed under `nohup`,** whose children inherit the signal as ignored. Cargo's runner and `scripts/test` now start every test with `env --default-signal`.

**`known_issue_a_rank_survives_a_failure_just_after_the_status_of_a_command` once did not fail as expected.** It killed the rank without knowing that the command's status had been saved,
and without that receipt the command is rightly run again. It now waits for a line of output, which is held until then. That this was the cause is inferred:
the old test failed as expected in all of some 220 runs on a busy computer, and in 24 with daemons paused around the kill.

**One test of lateness is said to have failed once,** and no log was kept. All eleven passed 72 times at a load of 50 to 110 on 32 cores. With 56 at once on one core they became slow, but no assertion failed.
The cause is not known, and the tests are unchanged.
