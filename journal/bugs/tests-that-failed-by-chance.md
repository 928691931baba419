# Tests that failed by chance

An independent run of the tests under load found these.

**Three tests of `SIGHUP` failed under `nohup`,** whose children inherit the signal as ignored. Cargo's runner and `scripts/test` now start every test with `env --default-signal`.

**`known_issue_a_rank_survives_a_failure_just_after_the_status_of_a_command` once did not fail as expected.** It killed the rank without knowing that the command's status had been saved,
and without that receipt the command is rightly run again. It now waits for a line of output, which is held until then. That this was the cause is inferred:
the old test failed as expected in all of some 220 runs on a busy computer, and in 24 with daemons paused around the kill.

**`lateness::a_rank_times_its_waits_for_a_choice_and_for_files` timed out** in 2 of 2 runs at a load of over 150 on 32 cores, after 72 passes at a load of 50 to 110.
It waits for a rank to give up on a message that is 50 ms late. But a rank holds out for a multiple of the time that a receipt takes to save, which was then longer than that: of 172,672 deliveries it gave up on none.
The delay now grows until it is too long. The assertion is the same.

**`starts::a_copy_of_the_program_that_calls_mpi_init_runs_and_cannot_be_restored` failed once** at that load. The harness first saw the copy's id after it had exited, and so took it for a restart. The test now looks before it lets the job end.

**A resume just after `cut_all_power` once found `resume.lock` taken.** By reading, the killed launcher had lost its memory, and so left the harness's list, but had yet to close its files. The harness now reaps it.
