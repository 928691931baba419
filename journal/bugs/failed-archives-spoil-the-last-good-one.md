# Archives that were given up spoilt the last good one

Found by an independent test of [the thinning of undo logs](failed-archives-fill-the-job-directory.md), which caused it. No release had it.
Thinning drops the bytes of a file that was made after the last good archive. If that file had shrunk, a resume missed those bytes and refused, before it had worked out that the file was a later one.
It now asks that only of the files that were there at the cut.

The test is the case `operator/failed-archives-spoil-the-last-good-one`.
