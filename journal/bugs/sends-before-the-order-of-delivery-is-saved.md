# A rank told others which message came first before that was saved

## How it showed

An independent test paused three of five loggers. A rank went on telling another, some 550 times a second, whose message `MPI_Waitany`, `MPI_Test` or `MPI_Iprobe` had found first.
When both ranks were then lost, the replay told another order.

## Cause

The outcomes of polls and of choices among requests counted as observations, and so were [carried](../carrying.md) with the next message and did not hold it.
But they say in which order messages were received, and nothing may leave that depends on an unsaved receipt.

## Fix

The engine no longer lets a caller say that its outcome may be carried. Only a glance at a clock is (`protocol/src/rank/engine/readings.rs`). A poll that found nothing holds the next send too.

## Cost

A send that follows a poll, or a choice that was not forecast, now waits for a round trip to the loggers.
The two builds ran by turns on 32 cores (AMD EPYC), with `bench/same-cores build ROW --seconds 3 --turns 1`, and 12 seconds for `losses`. No run had a checkpoint.
The later build also has the [64-bit digests](diverged-replay-reaches-a-survivor.md#cost) and other fixes, which were not timed by themselves.

| Row | Time over | 917f4ba3 | a35ddeb5 |
|---|---|--:|--:|
| `testall` | `--protection off` | 1.20, 1.15, 1.06 | 1.52, 1.51, 1.48 |
| `waitany` | Open MPI's | 0.98, 1.01, 1.00 | 1.11, 1.07, 0.97 |
| `coast` | Open MPI's | 1.13, 1.14, 1.11 | 1.17, 1.23, 1.16 |
| `losses` | Open MPI's | 1.38, 1.35, 1.34 | 1.42, 1.37, 1.41 |
| `named` | Open MPI's | 0.97, 0.84, 0.96 | 1.00, 1.01, 1.05 |

## Still open

Readings of clocks are still carried, unless the job has `--receipts loggers`. `promises/sent-before-saved` is expected to fail.

## Test

`record/sends-before-the-order-of-delivery-is-saved`. The simulator's checker `saved` lets only readings be carried, and catches the deliberate bugs `CarryChoices` and `CarryMisses`.

## The record under faults

An independent test ran `tests/cases/record/check` twice after the fix.

| Options | Result |
|---|---|
| `--seed 50117`, on 873389a5 | 25 scenarios held, and `withheld` failed: a file grew by 26 bytes while only two loggers answered |
| `--seed 96001 --seconds 20 --slack 20` | All 26 held, with 1,887,365 messages and 81 machines lost |

The second run has another seed and other limits, so it does not clear the first. `withheld` had also failed on 917f4ba3, with seed 91001, where an empty file appeared.

**The cause is not proved.** The scenario compares files 0.6 s and 1.2 s after it pauses the loggers. It cannot tell whether a change in between depends on an unsaved receipt, or is only late.
The code allows a late one. A restarted rank's first write waits up to 2.5 s for its predecessor's lease, after its receipts are saved. `permit_effect` then lets it go if the loggers have answered within the last second.
The events of seed 91001 fit that: rank 0 ended such a wait, of 818 ms, 0.45 s before the flag was raised, and so between the two looks.
The events of seed 50117 were not examined, and one later run of `withheld` with that seed held. The scenario is unchanged, and may fail so again.
