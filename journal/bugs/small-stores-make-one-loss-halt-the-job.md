# Small stores make one loss halt the job

## How it showed

An independent test of suspected bugs gave stores of 40 MiB and logs of 48 MiB, and killed a machine during a round.

## Cause

A round that is given up has each rank store its whole tails. With `--log-memory`, nothing relates those to the stores.

## Fix

None yet. One attempt set `longest_tails` from the store's room with `--log-memory` too, so that ranks would wait for a round. The case halted as before in 3 of 3 runs, and the change was dropped.
By reading, that wait ends after `--wait-for-machines`, and no round can shorten a tail that its receiver has yet to replay. Two generations of such tails still do not fit.

A second attempt kept each log below `--log-memory`, at the size whose tails the store has room for (`Room::store_share`). The case then passed in 2 of 4 runs. With half that size it passed in none of 8.
Those runs shared four cores. So the size of the logs is not all of the cause, and that change was dropped too.

The stores were then listed in one run that halted. Each had about three ranks' durable checkpoints of 4 MiB, and as many from the round that was given up, which left room for one whole copy of 13 MiB with its tails.
Five of six were full, two of them with such a copy of the same rank, and nothing changed until the halt. To delete the failed round's copies would free about 12 MiB in each.
But three whole copies and the older ones that they replace take 51 MiB of 40, so that alone cannot mend it, and it was not built. The manual asks for about 180 MiB here.

The first attempt was later made again by mistake. It passed once, halted in the next four runs, and was dropped again.
The shortage is now [said by the first checkpoint](../memory-budget.md#saying-so), so it is no longer found out at the loss.

## Tests

`suspected/small-stores-make-one-loss-halt-the-job` is an expected failure.
