# A short outage of the file server halted a recovery, a stop or the end

## How it showed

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

## Cost

Where only one machine's mount is broken, a rank that is placed there may wait five minutes before it is tried elsewhere. An archive on a broken disk
is given up after five minutes, and not at once.

## Test

In `faults::outages`: `a_restore_waits_for_the_program_and_its_kept_copy`, `a_stop_waits_for_the_job_directory` and `so_does_the_note_that_the_job_has_ended`.
`an_outage_is_not_taken_for_a_file_that_has_gone` in `crates/outside/src/files/location.rs`.
