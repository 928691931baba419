# A wrapper's filter or monitor made every failure halt the job

## How it showed

An independent test of real wrappers lost one machine under `./model | grep -v DEBUG`, and under `./monitor & ./model`. Both jobs halted. The first could not be archived either, and a resume of the second left a doubt.

## Cause

A checkpoint held only the processes that waited for the rank.

## Options

| Option | Verdict |
|---|---|
| Start the process afresh | Wrong for `cat -n`, `wc` or a half-filled buffer, and a subshell has no command to start |
| Go on without it if it has changed nothing | Wrong for `(until [ -e done ]; do sleep 1; done; cp out final) &` |
| Capture it in a signal handler | It might be inside Regrow, between a fence and its change |
| **Have it capture itself while it waits** | Chosen, and the only one built |

## Fix

`script/companions`. Why a restore is safe:

- The images and pipes are of one instant. A process withdraws its image before it goes on, the rank sees the same images twice, and it looks again after its own capture.
- The rank learns nothing from them but through files, which has receipts. It may only write to their pipes.
- Going back is then like a pause, unless a deed has been noticed. Stdout is compared, and so is a filter's write at its own offset. Every other change, and a signal, raises a fence first.
- A filter does not see the end of its input when the rank dies, so `wc` prints no total.
- After a capture they change nothing until an archive's cut has passed, so a resume takes back exactly what their images lack. A rank that captures late keeps the earlier cut until then. If a companion has looked at a file meanwhile, the resume has a doubt.

The restored processes are all children of one keeper. The board tells each which were its own, and how they end.

## What went wrong

An independent test had a monitor write an order to a file, which the program obeyed and emptied. The restored monitor found the file as long as at the checkpoint, and wrote the order again. Now only a process that reads a pipe is spared the fence, and a file that has changed but not grown halts the restore.
The same test found that a restored process lost its `taskset`. Reading showed that another rank's `kill -0` would take a companion to have ended, so that now counts as a fence.
It also lost a monitor's lines in a resume after a late capture. The daemon passed the cut on in two places, and only one held it back.
Under load, two tests left a `sleep` behind. Its rank had died in a capture, for whose end it waited. It now goes on once the rank has gone.

## Cost

Such a process wakes 50 times a second while it waits, and sees a signal up to 20 ms late. Each checkpoint waits about that long for it, and holds its image. None of this was measured.

## Still open

A monitor that has logged a sample since the checkpoint still halts the job. Its second sample cannot be told from a repeated line of a loop that counts.

## Test

`companions`, `monitors`, `models/wrapper-with-a-filter-halts` and `models/wrapper-with-a-monitor-halts`.
