# A stack whose limit the program had raised ended at 128 MiB

## How it showed

Found by an independent test of programs. The program crashed with no failure, where MPICH ran it.

## Cause

Without randomization, the kernel puts the first mapping 128 MiB below the stack.

## A fix that was undone

`ADDR_COMPAT_LAYOUT`, in which mappings go upwards, mended it. But behind a library with gigabytes of data there was then no free memory near the C library, so nothing was recorded, and a failure halted the job.
Commands inherit that layout too, and GCC's thread sanitizer refuses it.

## Fix

A kept program is started with 64 GiB more on its soft limit, and the kept loader takes that back before the C library is loaded. The library's constructor would be too late, since threads' stacks have been sized by then.
An unlimited stack would move the mappings out of the range that the thread sanitizer accepts. A machine whose hard limit is lower restores the rank without that room, and its new mappings then get other addresses.
Each restore makes one more `exec`, which was not measured. Under a hard limit of less than 64 GiB, and in an unprotected job, the bug is open.

## Test

`a_program_can_use_the_stack_whose_limit_it_has_raised_itself`, and two tests of the stack in `identity::`.
