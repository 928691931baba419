# Private pages followed their file after a restore

## How it showed

Found by an independent test of checkpoints. A rank stored into a private mapping what was there already. After a recovery it wrote the file, and its memory changed too.

## Cause

The image did not say which pages the rank had stored into, and a page that equalled the file was taken for the file's.

## Fix

The kernel's page map decides, at the capture and at the exchange. A restore puts the file's pages into a file in memory, and the rank's over a private mapping of that. A page that the kernel has merged with its page of zeroes now counts as the rank's too, which was not tried with KSM.

## Test

`tests/cases/check build checkpoints/private-pages-follow-the-file-after-a-restore`, and `inputs::mappings` in `tests/e2e`.
