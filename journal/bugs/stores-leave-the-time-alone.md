# Replay read a mapped file that another rank had stored into since

## How it showed

One of the project's own tests found it first.
One rank stored through a shared mapping, and another read the file through a mapping of its own, in an order that barriers decided. The reader was killed. Its replay saw other bytes, and the job exited with 0.
A test of [writable mappings](writable-mapping.md) showed it for a small, read-only mapping. An independent tester then showed it for one of 16 MiB, and for a private, writable one.

## Cause

The time of the file was taken for proof that nothing had changed. A store sets that only if its page was clean.

## Fix

A small, read-only mapping is compared byte by byte, however old the time is, if a rank has mapped the file for writing in this leg, or a running child has claimed it. Otherwise the file is synced once before its time is trusted.

For any other mapping, the reader notes the time at `mmap` or at a capture, lets the clock tick, and syncs a file that is under ten minutes old. Every page is then clean, so the next store shows.
At first it noted the time last. An independent tester let the writer go on storing meanwhile. The page was then dirty again under the time that was noted, and the job exited with 0 and a wrong sum.
If the job may have stored into the file, a new time halts replay even if the bytes are the same again. So does any time on tmpfs, where no page is ever clean.

## Still open

A process outside the job claims nothing. On tmpfs its stores still go unnoticed. To close that, replay would have to halt for every large mapping of a file there.

## Cost

A sync and up to 20 ms for each such `mmap` of a young file, and for each capture that finds the file changed. It was not measured.
On tmpfs, the failure of such a reader now halts the job even if the job's stores had ended before it mapped the file.

## Test

`tests/e2e/stores.rs`.

Another independent tester let the writer go on at 451a1db8: quickly, slowly and over many pages, while the reader mapped the file shared, privately or twice, or took checkpoints. All 18 runs halted, where eight had given a wrong sum before the time was noted first.
With a writer that had ended, three runs of three were right.
