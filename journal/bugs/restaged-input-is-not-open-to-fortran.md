# An input that was staged again was not open to Fortran

## How it showed

Found by an independent test of the operator's tools. After a resume `INQUIRE` did not know an input that was open for reading and writing, and had been replaced by its copy. The model opened it again, and its total was wrong.

## Cause

Such a copy was taken only at the descriptor's next use. Until then its path did not show the old inode number.

## Fix

It is taken when replay ends, after the same search of 10 s.

## Test

`tests/cases/check build operator/restaged-input-is-not-open-to-fortran`.
