# A failure in `gzip` halted the job

## How it showed

An independent test of real models' habits lost a machine during `system("gzip restart")`. The job halted. So it did in `mv`, `mkdir` and `ncdump`.

## Cause

A command's first change or lock raised a fence, since a second run would repeat it.

## Options

| Option | Verdict |
|---|---|
| Take the changes back, as a resume does | [Gave a wrong answer](command-cut-short.md). A reader claims nothing, and may have seen a flag or opened the file |
| Hide a command's files until it ends | Changes a run with no failure. A rank that waits for a flag would wait for good |
| Run it again, and hide what the first run has made | Tried for scripts until 7330e564. Each test found another way to tell the runs apart |
| **Record the first run's looks and changes, and replay those** | Chosen. A look that has no record halts the job, so nothing rests on a list of what to hide |

## Fix

`files/trail.rs`. Each change is noted in the job directory before its lease is checked, and its result afterwards. The answers to all earlier looks at files go with it. A second run gets those answers, and must ask for the same changes in the same order.

Why that is safe:

- No change is made twice or taken back, so other processes see what they would of one run that paused.
- Up to the trail's end the second run has learnt the same of the job's files as the first. Long reads are made again and compared by a digest, and an `open` must find the very file. What else may differ [cannot show what has happened since](second-run-sees-the-present.md), and has led to the same changes.
- What the first run learnt after its last change has had no effect outside it.
- A change with no result is finished only if it is a write at a known place, and every byte there is already as the write would leave it. On NFS it is then watched as a resume watches a child's call.
- A change that might have died in a lost machine's cache raises the fence, as does all that is no change to a file.

A child of `fork` or `vfork` is started anew [as one of `posix_spawn` is](child-of-popen-cut-short.md), since its calls before `exec` are watched too. The end of the pipe by which Python learns of that `exec` is recorded as a miss, which is saved only when something leaves the rank.

HDF5's shared lock is no longer a deed. A writer that is ordered by messages never meets it, and one that races gets what it would if the reader had begun later. The reader is listed among the holders, so that a rank waits while a file server keeps the lock for a lost machine.

## Cost

Two appends in the job directory for each change, synced on a file server, and a few local calls for each look.

## Still open

Process ids and random numbers are not replayed, so `mktemp` and `sed -i` halt a second run. So does a failure within a call that appends or changes a name.

## Test

`models/failure-in-gzip-halts`, `cut_short`, and `a_command_that_has_locked_a_file_to_read_it_is_run_again`.
