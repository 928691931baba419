# The batch script gave up after one refused stop

## How it showed

An independent test of the operator's tools found it. The time limit's warning came while a rank had a pipe to a child, and the job ran into the limit.

## Cause

The script asked once.

## Fix

It asks up to seven times, over two minutes.

## Test

`tests/cases/check build operator/batch-script-gives-up-after-one-refused-stop`
