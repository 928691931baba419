# What scripts, ended ranks and earlier legs had put on a machine's own disk went missing

## How it showed

An independent tester of the operator's tools found these, on computers that each had a disk of their own. The first four exited with 0 and a wrong answer.

1. A rank's script copied a file of settings to that disk. After a drain or the loss of the machine the program found none, and used its defaults. So it went with a directory that the rank had made.
2. A rank left its part of the result there and exited. Its neighbour was moved, and collected one part too few.
3. A job was stopped and resumed on other hosts, or on the same in another order. A listing, a `stat`, a command or another rank missed the earlier files.
4. With no spare, ranks of two machines came to share a disk, and read each other's file of one name.
5. A drain halted a job that had begun on one host and been given more.
6. A drain halted a job in which one rank had deleted another's file.
7. A job could not be resumed after its hosts had been rebooted, though its files were there.

## Cause

Each rank knew only the files that it and its children had written, and only its own `open` looked for those that a resume had left behind.
A job of one host was taken never to get another. A drain passed over files that had gone, and the successor did not. A disk was known only by its computer's boot id.

## Fix

Every process of a job lists each name that it is about to make, write or remove on its machine's own disk in `claims/disk-HOST` (`files/inventory.rs`), unless the job has only loopback addresses, or has one computer and its job directory on that disk.
Each entry has the computer on which its rank began. Ranks that began on one computer expect one disk, and the rules follow from that:

- A drain is refused while one of their files is on that disk, unless a script has made it and it has only been appended to, as a log is.
- A rank that has moved makes their directories again.
- Their files count as there if they are the same file on a computer of the same name, which covers a reboot, or if a script has staged one and the file here has the same digest.
- Whoever looks for any other halts the job: the rank, a child or the script, by its path or by listing its directory, or by running a program that cannot be watched. To append to it, replace it or delete it is allowed.
- A process of a rank that has moved halts the job if it uses a file that ranks of another computer have made on the disk that it has now, or looks for one that its former neighbours have made elsewhere since. Their new directories are made for it.

So a log, an empty directory and a temporary file that is gone halt nothing. A rank's own files still [halt the job at once](files-left-on-a-lost-disk.md) if their machine is lost.
A capture now forgets those that have gone, unless a program that cannot be watched has run on that computer, and a drain is refused for all the others.

## Cost

Each such change costs one more small write in the job directory, and a capture reads what has been added to the list. A file that a script has staged is read once more, for its digest.
After a move, each use of a file on the machine's own disk, outside the operating system's directories, reads the last 256 KiB of the list, and all of it once in each process if the file is not named there. So does each use of an old file that has replaced one that was left behind.
A look for one that is missing reads `claims/origin-HOST`, and what has been added to the lists of the computers named there. After the loss of a machine a temporary file took about 1.7 ms on a busy computer, where it had taken 0.4 to 0.6 ms.
A list is never shortened within a leg, and grows by the length of the path and about 15 bytes for each change.
A drain, and `regrow kill` without `--force`, are now refused while a staged file is there, even if the program will never read it again. The board and the receipt of a rank's process id have new fields.

## Test

Those in `own_disks`, from `a_file_that_a_script_has_staged_is_not_missed` on. `logs_scratch_directories_and_temporary_files_are_no_loss` and `nor_is_a_staged_file_that_is_only_deleted_or_that_is_there_too` are for what must not halt.

## What an independent tester found

That tester drained and lost machines, with and without a spare, under wrappers with logs, staged files and `rm -rf`, Fortran's scratch files and Python's temporary files, and with machines that share one kernel and its disks. These failed, and have been fixed:

- `mv` first tries a rename that fails if its target is a directory, and that was listed as made. A staged file that had been moved so was missed after a loss, and the job exited with 0. The same mistake in a child's own list halted a job for the directory.
- A directory that `rmdir` had failed to remove was not made again.
- A job of one computer could not be resumed after a reboot if the user had taken earlier output away, since that seemed to be on another machine. Nothing is listed now on the disk that has the job directory.
- A file that had been made anew after a move counted as left behind again after some thousands of other changes.
- A drain was accepted beside a script's log, and the job then halted as it listed that directory. Such a listing now begins an empty log. To read that still halts the job.
- `regrow kill --rank` was refused in a job of one machine that had written any file.
- Ranks that had been parted read all their lists for each new file, and so became ever slower.

Their tests are those from `a_staged_directory_that_mv_has_put_into_another_is_not_missed` to `parted_ranks_do_not_read_all_their_lists_for_each_new_file`. The tester did not try netCDF or a full job directory.

## Still open

- A program that cannot be watched halts a rank that has left any file behind, even a script's log, for which a drain is not refused (`a_program_that_cannot_be_watched_can_run_after_a_log_was_left_behind`). Nothing shows that it does not read that file.
- A file that a former neighbour has removed on its own computer is still found on this one (`a_parted_rank_does_not_read_a_file_that_its_neighbour_has_removed`). Such a removal is only noticed when the rank is next restarted or resumed. To look for it at each call has not been tried.
- A rank that has removed a file which the job had not made finds the spare's file of that name after a move (`a_rank_that_has_removed_an_older_file_does_not_find_the_spares`). So it finds its own again on a computer that has been rebooted since it left. To cover those, every temporary file would have to be remembered for as long as the job runs, which has not been tried.
- A rank that has been parted from its neighbours halts at a program that cannot be watched, if one of them has any file on its own disk (`a_parted_rank_can_run_such_a_program_though_its_neighbour_has_a_file_of_its_own`), and at a listing of that file's directory. It also halts if it uses a name that a neighbour has since written too, even with the same bytes (`parted_ranks_can_stage_the_same_bytes_under_one_name`) or only to lock it. Such jobs used to finish. The checks were kept, because without them other jobs exit with 0 and a wrong answer.
- A rank that has stayed can read a file that a newcomer has made on its disk (`nor_does_one_that_has_been_joined_read_the_newcomers_file`). So can a newcomer read theirs, on the disk of the job directory (`nor_does_one_that_has_joined_others_read_their_file_on_the_disk_of_the_job_directory`), since nothing shows which part of that is shared. Neither fix has been tried.
- In a job's first leg a rank that has never been restarted is not checked. It misses a new file of a neighbour that has moved without it, as during a drain or where a computer has two daemons (`a_rank_that_stays_does_not_miss_the_new_file_of_a_neighbour_that_was_drained`). To check every rank would make each look at its own disk wait for the job directory.
- What a rank that has ended, or a script, has left on a lost disk halts the job only if the job looks for it (`the_loss_of_a_file_that_only_the_user_would_look_for_halts_the_job`). A script that leaves a result there makes the same calls as one that stages an input or notes its process id, so a halt, at once or at the end, would also stop those ordinary jobs. The right answer needs a copy of each such file on another machine, which has not been tried. A rank's own stores through a shared mapping are not listed either (`a_file_that_a_rank_which_has_ended_had_stored_into_is_not_taken_for_the_spares`).
- In the fourth case the job halts, though it had no fault (`ranks_that_share_a_disk_after_a_drain_keep_their_files_apart`). A drain cannot know which names the program will use. The right answer would need a disk for each group of ranks.

A second independent tester found that a staged file was missed again, with exit code 0, if the disk also held a copy of the job directory or served the shared one. A job of several computers now lists that disk too.
A drain is still accepted there, and the job halts when it looks for the file. The test is `nor_is_one_on_the_disk_that_serves_the_job_directory`.

A third independent tester reran those cases, and each halted the job. That tester also found the next bug.

## An old file on the disk of the job directory

A rank that had moved adopted any file of the same name on the disk that held its job directory, and the job exited with 0. Such a file was taken to be shared, wherever the job had made its own.
Each entry now says which job directory was on the same disk, if any. A file is adopted without proof only if it was beside the job directory, and that is the same one here, or is on a file server, or the job has been resumed since.
To adopt only proved files would have halted a job whose file server is one of its machines.

Each listed change costs two more looks at a directory, and on that disk about 15 more bytes. The lists have a new format.
The tests are `nor_is_it_taken_for_an_old_one_on_the_disk_of_the_job_directory` and `one_that_is_shared_with_the_job_directory_is_no_loss`.

## A rank that comes back

An independent review suspected this, and tests confirmed it. A rank went from one computer to another, where a neighbour wrote a file, and then came back. If the job had made or removed that name there before, the rank read the old file or found none, and the job exited with 0.
Nothing said which of two computers' entries was the later, and this computer's always won.

Each entry now has a *stamp*: the total length of the lists that ranks of its origin may add to. Entries are applied in that order, and only a later one clears a file that was left behind. A file that has been changed in place on two computers counts as whole on neither.
After a move each listed change costs a listing of `claims/origin-HOST` and a look at each list that is named there. The lists and the board have a new format.
The tests are `a_rank_that_comes_back_does_not_take_its_old_file_for_the_new_one` and the two after it.

## A rank that a resume leaves where it was

Only the calls of a rank that had moved were checked. One that stayed did not find a file that a former neighbour then made elsewhere, and the job exited with 0.
Even one that was checked read its own old file after the neighbour had replaced it, forgot the neighbour's files at the next resume, and was not checked on the disk of the job directory.

Every rank of a resumed job of several computers is now checked against its neighbours' lists, for files that exist too, and on that disk too. A rank's inventory follows those lists from leg to leg.

In such a job, and after a move, each use of a path on a machine's own disk, outside the operating system's directories, costs a listing of `claims/origin-HOST` and a look at the lists that are named there. An independent tester measured `stat` and `open` on own disks, in a resumed job on several hosts, as about 2 to 4 times slower than before (single runs on a busy machine). It also waits if the job directory does.
The job now halts if parted ranks write one name and the earlier writer then reads it, even if both wrote the same. The board has a new bit.
The tests are those from `nor_does_one_that_has_stayed_miss_the_new_file_of_one_that_has_moved` to `parted_ranks_can_use_shared_files_and_their_own`.

## A file that is changed in place

A file that was opened to read and write was not listed, because Fortran opens its input so. If a script, or a rank that then ended, changed it, a rank that had moved found none or read the spare's, and the job exited with 0.
Such a file is now listed before the first change through its descriptor, and so is one that is cut by `truncate`.

That costs one more entry for each such file, and a look at the descriptor's flags before each write of a child or a script. A drain is now refused while such a file is there.
The tests are `so_does_that_of_one_which_a_rank_that_has_ended_had_changed_in_place` and the two after it.

## What a fourth tester found

An independent tester attacked the last four fixes. The first three of these exited with 0 and a wrong answer.

1. A program that cannot be watched missed a file that a former neighbour had made in this leg. A restarted rank used to halt for that, until such files were left for each call to ask about, which `execve` did not do. It now does, and the neighbours' directories are made for it.
2. A listing missed a directory that a former neighbour had made, and so the files in it. Such directories are now made before the listing.
3. A rank wrote a file on one computer, removed it on another, came back and read it. The inventory now remembers which computers still have a file whose name has passed to another. If the job has removed it since, and it is there when the rank arrives, a look for it halts the job. To write it anew is allowed.
4. A job that was resumed after a reboot halted for intact files if a computer had several ranks. The first to arrive adopted the files of all, and the others then passed over them, and took them for lost. A rank now also finds those again that a neighbour has adopted in this leg.

The first fix halts more jobs of parted ranks, as [above](#still-open). A program that cannot be watched now reads the neighbours' lists before it starts, and a rank remembers one more path for each file that has changed computers. No format has changed.
The tests are `so_do_several_ranks_of_one_computer`, those from `a_program_that_cannot_be_watched_does_not_miss_the_new_file_of_a_former_neighbour` to `neither_it_nor_a_listing_misses_a_new_directory`, and `a_rank_that_comes_back_does_not_read_a_file_that_it_has_removed_elsewhere`. Each failed without its fix.

## What the last tester found

An independent tester found two cases that were right before the last fixes, and are still open. A parted rank that lists a directory gets a copy of each directory that its neighbour has there, and keeps it after the neighbour's `rmdir`.
Without that copy the listing misses the directory, so to undo the fix would only swap one wrong answer for another. And a rank that comes back halts at a listing, or at a program that cannot be watched, for an older file that it has removed elsewhere.
`nor_does_it_keep_a_directory_that_it_has_listed` and `a_rank_that_comes_back_can_run_such_a_program_after_it_has_removed_its_file_elsewhere` are expected to fail.
