# A resume cut off another job's lines

## How it showed

An independent tester of the operator's tools ran two jobs that append to one file of results. The first was ended by `SIGTERM`, the second ran to its end, and the first was resumed.
Both exited with 0, and the second's lines were gone. The file had 18 MB, so no copy was set aside either. Likewise a directory that the first had made was set aside with the second's file in it.

## Cause

An append is recorded only by the file's old length, and a new directory only by its name. So a roll-back took all that had been added for the job's.

## Fix

- The end that is cut off a large file is set aside, as a small file is whole.
- Before each append, a process renames a mark whose name counts its bytes (`undo/src/keeping/shares.rs`). Each name in a new directory gets a mark too.
  A resume is refused if a file has grown by more than the marks allow, or if a new directory has a file with no mark.

Taking out only the job's own lines was not tried. A file server's client does not learn where its bytes have landed.

## What is still open

Nothing is refused, and the other's bytes are only in `JOB/set-aside`, in these cases:

- The job has changed the file's length or attributes by any other call, or one child has made over 1,000 appends. To count there would cost a round trip to a file server for each write that is otherwise cached.
- The job has made the file since the archive, and has written nothing to it.
- The resume prints to that file, or the dynamic loader seems to have written to it for a program of the job.
- The job directory is on a computer's own disk, and the file on another file system. A power cut could then lose the marks and keep the bytes, which would refuse ordinary resumes.

For the second case, to take a new file with no mark for an empty one was tried. That keeps the other job's lines, but refuses a job's own output once it has been replaced by a copy, as when it is moved to another disk, since marks go by the inode.
For the first, every write could be counted like an append. That was not built. It would cost the round trip, and would refuse each resume of a job whose log, opened with `>`, has a writer that is not seen.

## Cost

After an archive, one rename for each append, and one symbolic link for each file that is lengthened otherwise and for each name in a new directory. A roll-back lists the new directories, and copies the ends of large files into the job directory.
A resume is now refused for a user's own notes in a directory that the job has made since its archive, and for what a program has added there by its own system calls.
Marks are not synced. They precede their changes on a file server and in the journal of ext4 or XFS. Elsewhere a power cut may lose one, which causes a needless refusal.

## Test

`undoing::a_resume_refuses_to_take_away_what_another_job_has_added`, and in `crates/undo` `what_another_job_has_appended_is_refused_and_then_set_aside_however_long_the_file_is`. Of the three after that, the last two are expected to fail.
`what_is_in_the_way_is_set_aside_and_other_files_are_left_alone` now expects the refusal first, and accepts it.

## What an independent tester tried

The tester looked for needless refusals of jobs that have no writers but their own, and found four. Each job could be resumed before this fix.

| What was taken for another job's | Why | Fix |
|---|---|---|
| The dynamic loader's `no version information available`, after `tool >>log 2>&1` | It writes before Regrow's library runs. | An `exec` leaves a mark with the length of its `stderr`, and the new program removes that if the length is the same. This costs a symbolic link and its removal. |
| A file that a script made as another of its processes made the directory | There was no directory yet when the call was looked at, so the name got no mark. | It gets one. |
| The old bytes of a log that the job deleted, a resume made again, and the job then appended to and renamed | It has another inode, so it counts as new, and had more bytes than were counted. `any_history_can_be_taken_back` failed for this now and then. | A roll-back leaves a mark with the length of each file that it makes again. |
| The launcher's lines, in a log that a rank appends to as well | A launcher leaves no marks. | Nothing is refused for a file that the resume itself prints to. |

The tests are `what_the_dynamic_loader_has_appended_for_a_child_is_the_jobs_own` and the two after it in `undoing`, and `a_file_is_the_jobs_own_if_its_directory_was_made_at_the_last_moment` and the next in `crates/undo`.
The two after those are expected to fail, for the needless refusals that remain: a lost mark, and a program's own system calls. The tester had neither Lustre nor btrfs.

No refusal came of ranks and children that append, rename and make directories while ranks are killed and the power is cut at random, of MPI-IO, of two resumes in a row,
or of `cp`, `tar`, `sed -i`, `tee -a`, `git`, Perl, SQLite and a compiler in a new directory.
The changed test had stopped checking that a file beside the new directory causes no refusal, and the model had stopped making appends that are not counted. Both are checked again.

A second independent tester found that the loader's mark also stayed if `exec` failed, or if anybody appended meanwhile, so a busy shared log was cut again. The mark now counts only if the 64 KiB after it
have words of the loader's. The test is `another_jobs_line_is_still_noticed_after_a_command_that_was_not_found`.

A third reran those cases, and each resume was refused with the other job's lines intact. The loader's complaints, `ldd` and a missing command caused no needless refusal.
But a resume leaves the loader's complaint in a log if that was the first thing appended after the archive. That is older.

## The loader's complaint stayed

A file's old length is recorded before the first write that Regrow sees. The loader's write is not seen, so the file had no record, or one that included the complaint.

In commit c58a7688 a program that started, and found that only the loader's lines had been added since its mark, counted those as an append of its own.
An independent tester showed that several programs which started together each counted their neighbours' lines too. A resume then took as much of another job's text for this job's, and cut it off, in 6 runs of 8.
That is worse than a line too many, so the fix was undone.

**Still open:** `so_it_is_if_it_was_the_first_thing_to_be_appended` and `so_it_is_if_the_program_could_not_be_loaded` are expected to fail. Nothing of Regrow's runs in a program that cannot be loaded.
To record the file before every `exec` would mend both. But it would make every `stderr` a file that the job has changed, and a resume would then refuse, or cut off others' lines, in a log to which the job has written nothing.
`a_log_to_which_the_job_has_written_nothing_is_left_to_others` guards against that.
