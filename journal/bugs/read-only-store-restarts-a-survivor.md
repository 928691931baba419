# A read-only store restarted a healthy rank

## How it showed

An independent test of checkpoints made a store read-only, under a model whose images pass through it.

## Cause

The daemon had no way to make a rank give up a capture, so it had the rank restarted elsewhere.

## Fix

The daemon closes the gate of staging, the rank gives the attempt up and runs on, and it tries again after 20 s.

**Still open:** if the job cannot go on without that checkpoint, or an archive needs it, the rank is restarted elsewhere as before. The other choice is a checkpoint with no image.
That rolls nothing back, but the job could then neither be stopped nor lose that machine, for as long as the disk stays bad.

## Tests

`checkpoints/read-only-store-restarts-a-survivor`.
