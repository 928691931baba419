# A late write was read, and then hidden

## How it showed

It was a known issue, from reading. A rank read a cut-off machine's old byte, and the job ended with 0.

## Cause

The successor looked for the late write only at checkpoints, and by then it had been written over.

## Fix

The successor also looks before it writes there. If another rank writes there and any rank has read there, the job gets a doubt. **This is safe, and still open:** the reader is not given the right bytes.

## Test

`tests/cases/check build nfs/late-write-is-read-and-written-over`, which is expected to fail with a halt.
