# An outage was taken for a dead mount

## How it showed

Who found it was not recorded.
An outage of over 20 s reached the program if it struck a rank's very first look at a mount. A model may take that for a missing restart file, and end with 0 and a wrong result.

## Cause

A `stat` or an `open` that changes nothing [waits out an outage](../suspicions-batch.md), and a mount that is dead for good gives the same errors. An independent review found that such a mount in a search path halted the job.
The repair was to remember which mounts had answered, and to give the program the errors of any other after 20 s.

## Fix

That repair is undone, since a wrong answer is worse than a halt. Every look waits for five minutes, and then the rank is tried on another machine, or the job halts. The warning and the halt now name the path.

## Cost

A program that looks at a dead mount, and would pass over it without Regrow, halts the job until that path is out of its way or the mount is mended. That is a known issue, and no rule can be right for both cases:
until it ends, an outage is the same as a dead mount, so a wait that ends with the error is wrong for one, and a wait that ends with a halt for the other.
Each look by a relative path saves a `readlink`, which was not measured.

## Test

`faults::outages::an_outage_of_two_minutes_is_waited_out_at_the_first_look_too`. `a_mount_that_has_never_answered_gives_the_program_its_error` and `a_dead_mount_behind_a_symbolic_link_gives_the_program_its_error` are expected to fail.
An independent tester saw a rank wait at a dead FUSE mount, name the path, and move after five minutes.
