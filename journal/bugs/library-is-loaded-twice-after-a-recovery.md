# A restored rank loaded a library twice, or got another

## How it showed

Found by an independent test of the state of restored processes. On a spare where the job directory had another device number, `dlopen` loaded a second copy. In a copied job whose original was deleted, it returned another plugin, whose old inode number the new one had been given.

## Cause

The loader's list keeps the numbers that each file had when it was loaded.

## Fix

The loader's `fstat` is diverted too. A library that the process started with keeps its first numbers, and a later one is known by a digest of its kept name (`interpose/src/library_ids.rs`). To correct the loader's list at each restore would have depended on its private layout.

## Test

`tests/cases/process/library-is-loaded-twice-after-a-recovery` and `resumed-rank-loads-the-wrong-library`.
