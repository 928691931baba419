# A rank loaded two copies of Regrow's library

## How it showed

An independent review of commit 7481b8d found it.
The job directory took just over a second to answer while ranks started. Some ranks of a program that was linked against MPICH then had two copies of Regrow's
library, which both wrote to the daemon's memory. The job halted, and blamed the program.

## Cause

The loader asks once for `LD_PRELOAD` and once for `libmpich.so.12`, and knows them for one library only by the inode. The daemon chose between the job directory
and its own store anew for each question. One question without an answer, after an error in reading a pin or in starting a thread, did the same with the original.

## Fix

The daemon looks at what the asking process has mapped (`code/src/mapped.rs`), and answers with that file if it is a copy of the same library, or its original.
It answers on the accepting thread if it can start no other. If a process gets two copies all the same, the library notices as it starts, and halts the job with that reason.

## Cost

The daemon reads `/proc/PID/maps` for each library that is loaded, which was not measured.

## Test

`a_process_is_given_the_copy_of_a_library_that_it_has_already` in `crates/code`, and `builds::a_rank_with_two_copies_of_regrows_library_halts_and_says_so` in `tests/e2e`.
An independent review ran C and Fortran programs that name a second installation by a run path or by `LD_LIBRARY_PATH`. They halt with that message, where they had crashed or run unprotected.
