# Suspicions about Slurm, ssh and the file server

An independent review saw these once, or found them by reading. This is what became of each.

| Suspicion | Outcome |
|---|---|
| A `stat`, a listing or an `open` that changes nothing gave the program an outage's error. A model takes that for "no restart file", and can end with 0 and a wrong result | Fixed for ranks: these are tried again like a read (`interpose/src/outage.rs`). A path that fails for good now costs five minutes and a halt, [unless its mount has never answered](bugs/dead-mount.md). `faults::outages::a_stat_and_an_open_that_changes_nothing_wait_out_an_outage` |
| So does a `rename`, an `unlink` or an `open` that may change a file, and any call of a script or a child | Unchanged, and `docs/limits.md` says so. The program is told the truth, as without Regrow. A rank's error is a receipt, so replay agrees, and what an archive needs was kept before the call. To try again could make a change twice |
| An outage while a resumed leg loads its archive counts as `Unfit`, and three halt it | No longer so: `copy` in `node/src/archivist/desk.rs` waits it out |
| The batch script moves aside whatever has the job's name | No longer so: it ends with 2. `batch::the_script_does_not_start_again_over_an_attempt_that_has_no_archive` |
| A handler that calls `exit(1)` as one node shuts down fails a good run, and submitting again makes the files anew | [Fixed](bugs/exit-at-a-shutdown.md). The system's signal [never reaches the handler](bugs/late-shutdown.md) |
| With `regrow run` paused, the script stops the job and never requeues it | Fixed. `batch::the_script_requeues_a_stopped_job_whose_launcher_is_paused` |
| If `regrow resume` is killed between its new leg and srun, the script waits until the time limit | Fixed. `batch::the_script_requeues_a_job_whose_launcher_was_killed_before_it_had_started_the_daemons` |
| `regrow resume` over ssh ends with 2 after it has begun a leg, if a paused daemon has its port | It can happen, and loses nothing. The new leg names the archive and its fallback, and has the output so far. The files are where any resume puts them, and the old daemon is fenced out. The command can be run again |
| `output.journal` is deleted or cut short between two legs | Tried, after a stop. What it held is gone, since it is the only copy, but never unnoticed: each stream has its position in the archive. `resume` and `attach` said how many bytes were missing and ended with 1, and `resume --check` called the job finished. Lines that the archive still holds are printed again |
| One machine's mount gives errors for good, and the job halts after five minutes with spares idle | [Fixed](bugs/one-bad-mount.md), unless the rank has writes that are not synced |
