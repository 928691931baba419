# Two Pythons that ran at once halted a job, or doubled a line

## How it showed

An independent tester of scripts found three bugs. Until a process calls `MPI_Init`, the first Python or MPI program to start is recorded as the rank.

1. With no failure, `python3 a.py | python3 b.py; ./model` halted six of ten jobs of four ranks.
2. A Python wrote a line while another slept in the background. After a kill before the first checkpoint, the line was there twice, and the job exited with 0.
3. A shell read a line from a descriptor, and then let a Python in the background read the next. After such a kill it got the third line for the first, and the job exited with 0.

## Cause

1. Each found the rank's place vacant, and took it only later, by a plain store. Both then wrote to the outbox.
2. The second Python had found the place taken, and was watched as part of the script. Replay skipped the first one's sleep, so the second became the rank, had no receipts, and wrote unwatched.
3. Replay skips Python's waiting, and [moves the offset that they share](offset-shared-with-python.md) before the shell has read.

## Fix

1. A process that starts claims the place by compare-and-swap, and the loser is part of the script. A process that calls `MPI_Init` still takes the place from whoever has it.
2. A loser notes in the script's history that it is about to change a file, unless the place is held by its ancestor. A script with such a note cannot run again.
   At first a holder that had gone was excepted too. But that may have exited only just then, or have been killed and exit by itself the next time, and the line was written twice. This was found by reading.
3. A script that reads a file which the rank for now has open, and that does not descend from it, notes that in its history. The next incarnation halts before it reads or seeks through an inherited descriptor of that file.
   So it does if replay finds the kernel's offset elsewhere than its receipts say, which covers a shell that read before the Python had started or after it had ended. A Python that only asks for the offset no longer moves it.
   At first a script that had opened the file for itself counted too, so an independent tester's `md5sum input & ./model <input` halted. Now `kcmp` is asked whether they share the offset, at each such read. Where a sandbox forbids that, the path still decides.

## Cost

A failure before the first checkpoint halts a job in which such a loser has changed a file, even if it would have lost again and written the same. One of the tester's pipelines of two Pythons, which had survived such a kill, now halts. So does a Python that changes a file after another was killed, or had called `exec`. The history has two new kinds of entry.

The third fix halts such a job even if the two would have come in the same order again. Before `MPI_Init`, each read by a script makes a few more calls. This was not measured.

## Still open

Nothing records which of two Pythons won, so a replay in which the other wins can halt as diverged. `a_script_runs_again_though_the_other_of_two_pythons_is_now_the_quicker` is expected to fail.
No fix was tried. A process is known in the next incarnation only by its command line, which two may share, and the winner would have to wait for a place that may never fall vacant.

A Python that has called `exec` keeps the rank's place, as one that was killed does. So a later change by a Python, or by the program before `MPI_Init`, keeps the script from running again.
`a_script_runs_again_though_a_python_has_written_after_another_called_exec` is expected to fail. No fix was tried.

## Test

`scripts::of_two_pythons_that_start_together_only_one_is_the_rank` starts 32 pairs, and failed without the fix, though that is a matter of chance. `only_the_first_claim_on_a_vacant_place_succeeds` in `crates/shm` tests the claim itself.
`scripts::a_python_that_ran_beside_another_does_not_append_twice` and the test after it failed without the second fix. `a_script_reads_the_same_line_again_beside_a_python_in_the_background` and the two tests after it failed without the third.
`nor_does_one_whose_input_the_script_has_opened_for_itself` failed before `kcmp` was asked.

Another independent tester ran ten jobs with pipelines of three Pythons, which all finished with the right lines. Of seventeen kinds of wrapper that were killed before the first checkpoint, sixteen halted and one finished, and none wrote a line twice.
