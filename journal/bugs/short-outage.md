# A short outage of the file server halted a recovery, a stop or the end

## How it showed

An independent review of commit 7481b8d found it.
While the file server gave errors:

- the loss of one machine halted the job within seconds, and blamed the kept programs or a file "deleted or replaced";
- `regrow stop` gave up after 0.1 s;
- a job that finished was left as `halted`, so the batch script would have run it again;
- `regrow run` exited with 1 though the errors had passed, and all output had been printed.

## Cause

Each of these tried once, and took any error for a lasting one, or for a missing file.

## Fix

They wait out an outage, as a rank's reads and writes do: the daemon's answers about kept code, a restore's looks at its files, the working directory,
writing, publishing and loading an archive, and the daemons' farewells. A console waits for `--wait-for-machines`, or for a signal, to complete the journal and note the end.

The error may come back just after a look has found none. So it is the start of the process itself that is tried again, and the console's last reading too.
An error in listing the output that ranks have left is no longer taken for an empty directory, nor one in reading the program for a static program.

## Cost

Where only one machine's mount is broken, a rank that is placed there may wait five minutes before it is tried elsewhere. An archive on a broken disk
is given up after five minutes, and not at once.

## Test

In `faults::outages`: `a_restore_waits_for_the_program_and_its_kept_copy`, `a_stop_waits_for_the_job_directory` and `the_note_that_the_job_has_ended_waits_for_the_job_directory`.
`an_outage_is_not_taken_for_a_file_that_has_gone` in `crates/interpose/src/files/location.rs`.
An independent review made errors come and go many times a second, during a loss with and without a checkpoint, a stop and the end. That halted a rank with no checkpoint,
and gave a good job the code 1, which `a_start_waits_for_the_working_directory`, `a_program_that_cannot_be_read_just_now_is_not_taken_for_a_static_one`
and `an_outage_at_the_last_reading_is_waited_out` now cover.

## What this left open

If errors came and went while a rank with no checkpoint was started again, its program could end before it had been loaded, most likely because the dynamic loader met one.
The job then halted, and said that replay had diverged. That struck 2 of 9 such runs.
`faults::outages::a_start_outlasts_an_error_that_the_dynamic_loader_meets` gives the loader such an error, and passes since [a later fix](loader-meets-an-outage.md).
