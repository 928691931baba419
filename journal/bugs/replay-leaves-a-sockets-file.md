# Replay left the file of a local socket behind

## How it showed

Found by an independent test of programs and files. CPython's `test_stat` diverged in replay, and this was the guess at why. A small program confirmed the bug, but `test_stat` has not been run again.

## Cause

`bind` was not recorded. Replay made the file again and skipped its removal. If the name was still taken, or its directory had gone, the program got an error that it had not had the first time.

## Fix

The result is a receipt. Replay repeats the removal or renaming of a file that it has made. If it cannot have the name, the socket gets one from the kernel, and the job halts if the rank then reads from it or still has it under that name when replay ends. A resume does not yet take such a file back.

## Test

`odd_files::the_files_of_local_sockets_come_out_of_a_replay_as_they_were`, and two expected failures beside it.
