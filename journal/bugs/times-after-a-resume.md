# A resume changed which file is the newest

## How it showed

An independent review cut all power to two Python programs, and resumed them. Both exited with 0 and a wrong answer. One went on from `max(files, key=os.path.getctime)`, and was wrong in 3 runs of 7.
The other wrote into the directory that had been modified longest ago, and was wrong in 2 runs of 2 with 2 s of work to take back. The times at which files were written came back right.

## Cause

Setting a new file aside modifies its directory, whose time had no record. A file that is put back gets the present as its time of change, and no call can set that.

## Fix

- The first change to a name in a directory records the directory's times, and a digest of its names. A roll-back sets the time last, if the names are those again. If they are not, somebody else has changed the directory, and a program that watches its time must notice that.
  An independent tester found that a file which the user had replaced under the same name was hidden so. The time now stays, too, if a file that the job has not named was born later. That needs times of birth, and also applies to files that were copied with the job directory.
- Each record has the time of change. For each one that a roll-back leaves, it notes in `JOB/undo/changed` the one that it stands for (`undo/src/times.rs`). Ranks, scripts and children are given that by `stat` and its kin.
  The note is found by the inode and the real time, so it ceases to apply when the file next changes.

Touching the files in their old order was considered. It would have to touch files that the job has never changed, in any directory, and wait for a tick of the clock for each.
A program that cannot be watched, or that asks by its own `syscall` instruction, still sees the time of the resume. That is a known issue: `a_program_that_cannot_be_watched_sees_the_old_time_of_change_too` and the next are expected to fail.

## Cost

After each archive, one more record and one listing for each directory in which names change. A roll-back makes a symbolic link for each thing that it puts back, and takes a second longer where times are whole seconds.
Each `stat` reads a word of the board, and one of a file that was put back reads a link in the job directory. The records and the board have new fields.

## Test

`undoing::files_and_directories_that_are_put_back_have_the_times_that_they_had`, which resumes three times. In `crates/undo`, `a_directory_in_which_a_file_was_made_gets_its_time_back` and the next two, and every random history now compares both times.
`files_keep_their_order_by_the_time_of_change` used to ask the file system, and now asks for the times that the job is shown.

An independent tester made random changes to two trees through 12 stops and 8 crashes, and compared both times of everything in them, as the rank and a child saw them. Nothing differed.
That tester also read the changed tests. The counts of records are still exact, and the test of the order is as strict together with the first test above, which asks by `stat`.
