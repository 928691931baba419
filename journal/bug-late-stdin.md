# A slow pipe gave rank 0 an empty stdin

## How it showed

`(sleep 2; seq 10) | regrow run -- ./sum` printed `sum 0`, with a warning and code 0. Any error in opening the stored copy gave an empty stdin too.

## Cause

The launcher cannot wait for a pipe, since schedulers hand down pipes that are never written or closed. So it gave up after 0.2 s.
The daemon took every error for the absence of the copy.

## Fix

The job starts with an empty copy, and the launcher fills it when the pipe has been closed, and then publishes its length
(`shm/src/late_input.rs`). A call that depends on its contents waits for that, in the rank, its script or a child
(`outside/src/files/late_input.rs`). The rank waits outside its receipts, and takes checkpoints meanwhile. `fstat` shows a pipe, so that
nobody believes its size. With protection off the daemon feeds a real pipe.

If the launcher ends first it says so, and if it dies it stops renewing a file's time. A read then halts the job, in the second case after five minutes.
`regrow init` cannot stay, so it says so at once.

Every job has a copy, even an empty one. An error in opening it is waited out if it is a file server's, and otherwise the rank does not start.

A statically linked program that the script or the rank starts has no call diverted. It finds the copy empty if it is too early.

## Cost

One more file in each job directory. With a late stdin, each read and `fstat` in rank 0's processes first looks at what its descriptor is, and the launcher touches
a file every 10 s. Neither was measured. A program that reads an idle pipe now waits, as under other MPI libraries.

## Test

`late_input::` in `tests/e2e`.
