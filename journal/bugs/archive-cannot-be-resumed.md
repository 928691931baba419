# A stop confirmed an archive that could not be resumed

## How it showed

An independent review of commit 7481b8d found it.
In three ways, `regrow stop` ended a healthy job and every resume then halted. Somebody had deleted a log that a rank had open. A rank had a file open
under a name that it had removed, and later removed the file's other name. Or a rank held a lock on one range of a file while another rank wrote its
own range.

## Cause

The capture saw that the file could not be found, and did not count that as a flaw. It noted the name that had gone, and a copy that a resume has made
is found only by its name. A lock remembered the file's version at its own rank's capture, and the new leg had no claims to explain later writes by
other ranks.

## Fix

A capture looks for each open file under its other names, for up to a second, and notes where it is. If the rank's file, or one that its script may
write, is not found, that is a flaw: the archive is given up, and a stop is refused. A resume forgets the versions of locked files.

That alone refused every later archive of a model that never closes its namelist, once the user had edited it. So a capture keeps the contents of a lost
file that is open for reading, has at most 64 MiB, and has not changed since it was opened. After a resume each rank reads a copy of its own.

That still refused the archives of a job whose log had been deleted. So a capture keeps a lost file that the rank writes too, unless another rank or a script may read it, and after a resume that is a scratch file.
Each rank that has a lost file open or mapped says in `JOB/deleted` whether it may read or write, before its capture (`interpose/src/files/deleted.rs`). A deleted input of the script's is kept likewise, through `/proc`.
Any change to a copy that another rank may read halts the job: by a write, a new length, a mapping or a child.

## Cost

A job gets no new archive while a rank has a deleted file open that has over 64 MiB, or is locked, or that one rank has written and another may read, or that the script may write. A
resume no longer notices that a process outside the job has changed a locked file, as it does not for other files. Each capture opens each file that
only the script has open for writing.

Checkpoints contain deleted files, and after a resume all that is written to one. The receipt of an `open` has the file's size and time. A stop can still be followed by a halt if a rank writes
for the first time to a deleted file that another may read, or if the script's last lines read one that was deleted after the script had been lost in a failure.

## Test

In `loose_ends`: `a_job_is_not_stopped_while_a_file_that_it_has_open_has_been_deleted`,
`a_file_that_was_open_under_a_name_that_had_gone_is_found_after_a_resume` and `a_write_beside_a_locked_range_does_not_halt_a_resume`.

An independent review edited and deleted inputs, a redirected stdin and the script, and tried a large here-document. It added
`an_input_that_has_been_replaced_while_it_is_open_is_in_the_way_of_no_archive` and `a_resumed_rank_does_not_write_to_its_own_copy_of_an_input`.

`a_job_can_be_stopped_after_its_log_has_been_deleted`, `a_job_whose_ranks_all_append_to_its_log_can_be_stopped_after_that_is_deleted` and the two tests that use `end_without_its_input` are for the later fix.
`so_do_two_ranks_that_have_one_such_file_open_for_reading_too` is expected to fail.
An independent review deleted and replaced the logs that ranks and their children wrote and read back, and stopped, resumed and killed them twice each. Every line was there once.
