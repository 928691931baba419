# A damaged description, or an absurd size, hung the job or crashed its daemons

## How it showed

An independent review of commit 7481b8d found it.
With too few `ranks` in `job.json` a resume hung, and with a `k` of 0 every daemon panicked. `--log-memory 256TiB` wrapped to no pages, and the job hung. A hosts file could ask for 2^32-1 ranks.

## Cause

Only the command line's parser checked values, and it did not bound these two.

## Fix

Opening a job checks its description as the command line would, and compares `ranks` with the first placement. `--log-memory` is at most 1 TiB, and slots give at most 2^20 ranks.
Each is refused with code 2. The file also begins with a checksum of its other lines, since a wrong bit in an argument or a path leaves a possible value.

## Cost

`job.json` has one more field. Whoever edits the file by hand must delete that line.

## Test

`wrong_job::a_description_that_no_command_could_have_written` and `bad_input::sizes_that_no_machine_has` in `crates/cli/tests/command`, and `no_wrong_bit_in_its_description_makes_a_job_another` in `crates/job/tests`.
An independent review looked for extreme options and lists of hosts that `regrow init` takes and other commands then refuse, and found none.
