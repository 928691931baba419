# `mremap` failed after a restore

## How it showed

Found by an independent test of checkpoints. A program mapped fresh pages over half of an array and then grew it, which gave `EFAULT`.

## Cause

A restore added `MAP_NORESERVE` to all anonymous memory, and `MADV_HUGEPAGE` to any that had huge pages. The kernel joins only mappings with the same flags.

## Fix

A restore sets the flags that the mapping had, among them `MADV_NOHUGEPAGE`, and the process's `PR_SET_THP_DISABLE`. Large memory is mapped in pieces, since the kernel may refuse it at once.
A program that sets any of these has its flags read at each capture, for which the kernel walks its page tables.

## Test

`tests/cases/check build checkpoints/mremap-fails-after-a-restore`.
