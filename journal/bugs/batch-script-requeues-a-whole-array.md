# The batch script requeued a whole array

## How it showed

An independent test of the operator's tools found it. The other members lost their work since their archives.

## Cause

To `scontrol`, the number of an array's last member means the array.

## Fix

The script names its own member.

## Test

`tests/cases/check build operator/batch-script-requeues-a-whole-array`
