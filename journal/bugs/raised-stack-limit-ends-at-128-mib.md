# A stack whose limit the program had raised ended at 128 MiB

## How it showed

Found by an independent test of programs. The program crashed with no failure, where MPICH ran it.

## Cause

Without randomization, the kernel puts the first mapping 128 MiB below the stack.

## A fix that was undone

`ADDR_COMPAT_LAYOUT`, in which mappings go upwards, mended it. But behind a library with gigabytes of data there was then no free memory near the C library, so nothing was recorded, and a failure halted the job.
Commands inherit that layout too, and GCC's thread sanitizer refuses it. **So the bug is open.** Starting the rank under its hard limit, and lowering that again once it is loaded, has not been tried.

## Test

`known_issue_a_program_can_use_the_stack_whose_limit_it_has_raised_itself` is expected to fail.
