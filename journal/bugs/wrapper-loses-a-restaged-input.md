# A wrapper took a replaced input for an empty one

## How it showed

Found by an independent test of programs on NFS. A wrapper had a list open, which was replaced by an identical copy from another machine. The wrapper skipped its work, and the job exited with 0.

## Cause

The server forgets a file that has no name. A script or a child is given that error, since [no wait can mend it](removed-log-stalls-and-halts-on-nfs.md), and a shell takes it for the end of the file.

## Fix

Such a read leaves a doubt.

**Still open:** only a rank goes on in the copy. A script's description may be shared by several processes, and one of them cannot replace it for the others.
A rank whose input was replaced by other contents waits five minutes for a copy, and then halts with words that blame the server. To give it the error would let it go on with half an input.

## Test

`nfs/wrapper-loses-a-restaged-input-on-nfs` and `nfs/replaced-input-stalls-and-halts-on-nfs` in `tests/cases` are expected to fail, the first only with its doubt.
