# Small stores make one loss halt the job

## How it showed

An independent test of suspected bugs gave stores of 40 MiB and logs of 48 MiB, and killed a machine during a round.

## Cause

A round that is given up has each rank store its whole tails. With `--log-memory`, nothing relates those to the stores.

## Fix

None yet. One attempt set `longest_tails` from the store's room with `--log-memory` too, so that ranks would wait for a round. The case halted as before in 3 of 3 runs, and the change was dropped.
By reading, that wait ends after `--wait-for-machines`, and no round can shorten a tail that its receiver has yet to replay. Two generations of such tails still do not fit.

A second attempt kept each log below `--log-memory`, at the size whose tails the store has room for (`Room::store_share`). The case then passed in 2 of 4 runs. With half that size it passed in none of 8.
Those runs shared four cores. So the size of the logs is not all of the cause, and that change was dropped too. What fills the stores then was not looked at.

## Tests

`suspected/small-stores-make-one-loss-halt-the-job` is an expected failure.
