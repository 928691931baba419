# Bad buffers were accepted, and `FIONBIO` was missed

## How it showed

Found by an independent test of programs and files. `write(fd, NULL, 5)` gave 0, `writev` of 1,500 parts wrote 1,024, and `F_GETFL` missed a flag that `FIONBIO` had set.

## Cause

Regrow gathers a recorded call's bytes itself, so the kernel never saw those arguments. `FIONBIO` went to the kernel, past the table that answers `F_GETFL`.

## Fix

Files and recorded pipes give `EFAULT` and `EINVAL` as the kernel does. `FIONBIO` becomes an `F_SETFL`. A wild pointer other than null is not checked.

## Test

`odd_files::buffers_that_the_kernel_refuses`.
