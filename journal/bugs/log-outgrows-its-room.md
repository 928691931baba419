# A log outgrew its store, the memory, or a limit

## How it showed

An independent review of commit 7481b8d found it.
Only the first of these needed a fault.

- Stores had room for a dozen checkpoints, and Regrow chose logs of 1 GiB. When one rank was killed, whole tails did not fit, and the job halted.
- With the store on tmpfs, a log whose budget had been cut to 64 MiB spilled 2 GiB into the same memory.
- `ulimit -v` in a script, or at a resume, halted the job. A `ulimit -f` below 1 GiB killed every daemon without a word.

## Cause

The size of a tmpfs was ignored, a disk's room never brought a budget below 1 GiB, and the spill was bounded by `--log-spill` alone.
The log was mapped at its largest size, 4 GiB, unless the first launcher had a limit.

## Fix

- The room in the store bounds what the logs hold, in memory and spilled together, and may bring a budget down to 16 MiB. On tmpfs the spill comes out of the logs' share of memory (`job/src/tuning.rs`). Output still spills.
- A rank maps its log as that grows, and takes at most a quarter of its `ulimit -v`. It says where it had to stop, and its daemon makes that the largest budget (`shm/src/rank_end.rs`, `node/src/log/mod.rs`).
- Each daemon sizes a chosen log by its own limits (`node/src/log/budget.rs`), and a file that outgrows `ulimit -f` gives it an error and does not kill it.
- That first stopped a job with full stores after 16 MiB, though its messages fitted in memory, and made one full disk bring on a checkpoint for every 16 MiB.
  So a store that has had no room for even the smallest logs for 10 s no longer limits the budgets (`node/src/tuner/mod.rs`).

A store can still be too small for even the least logs, or for those that `--log-memory` gives. `regrow doctor` says so.

## Cost

With a small store, checkpoints come more often and senders wait sooner. A full one may stop its ranks for 10 s. A rank makes one `mremap` for each 32 MiB that its log first grows by. Neither was measured.

## Test

`tuning::a_chosen_budget_fits_the_limits_of_the_daemons` and the three tests after it, `the_tails_of_all_that_the_logs_hold_fit_in_the_store` in `crates/job/src/room.rs`,
and `a_log_spills_no_more_than_its_machine_has_room_for` in `crates/node/src/log/tests`.
An independent review tried stores with no room at all, which showed the fault above, and limits on memory together with kills.

## Small stores and falling budgets

**How it showed.** With stores of 12 MiB and checkpoints of under 0.5 MiB, the job halted at a failure, and once without one. Reading showed that a log did not shrink to a lower budget
while its receiver computed, though it had room to spill.

**Cause.** No budget was below 16 MiB. A new process also began with 1 GiB, and was given 14 MiB of pages before its daemon had looked at the store.
And a log never spilled what only awaited checkpoints, even when its machine needed the memory.

**Fix.** A small store can bring a budget down to the size of the rank, if that is between 1 and 16 MiB, and to four pages for each destination that it really has.
A new log has the least budget until its daemon has looked, which it does at once, or for 5 s if the store hangs. A log that is over its budget spills whatever it holds.

**Cost.** With such a store there is a checkpoint for every megabyte or so that is sent. This was not measured.
So there is in any job, for up to 5 s after a process starts, if its daemon's look at the store or at the memory hangs.

**Test.** `tuning::a_job_survives_failures_with_stores_of_a_few_megabytes`, and `a_log_shrinks_to_a_lower_budget_though_all_that_it_holds_only_awaits_checkpoints` in `crates/node/src/log/tests`.
An independent review sent up to 100 MB head to head from the first moment of each process, with kills, falling budgets, small stores and a look that hung. Every byte was right.

## Still open

A log whose budget falls keeps what its receiver has yet to take, once `--log-spill` is used up:
`tuning::a_log_that_cannot_spill_shrinks_to_a_lower_budget_while_its_receiver_stands_still` is expected to fail. Those bytes may not be dropped, and the user has forbidden more on the disk, so by then no fix is possible.
It could be prevented by never letting a log hold more than 64 MiB and `--log-spill` together. That was not done: a small `--log-spill` would then keep every chosen log small, and a store in memory would gain nothing.
