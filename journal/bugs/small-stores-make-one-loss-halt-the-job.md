# Small stores make one loss halt the job

## How it showed

An independent test of suspected bugs gave stores of 40 MiB and logs of 48 MiB, and killed a machine during a round.

## Cause

A round that is given up has each rank store its whole tails. With `--log-memory`, nothing relates those to the stores.

## Fix

None yet. One attempt set `longest_tails` from the store's room with `--log-memory` too, so that ranks would wait for a round. The case halted as before in 3 of 3 runs, and the change was dropped.
By reading, that wait ends after `--wait-for-machines`, and no round can shorten a tail that its receiver has yet to replay. Two generations of such tails still do not fit.

## Tests

`suspected/small-stores-make-one-loss-halt-the-job` is an expected failure.
