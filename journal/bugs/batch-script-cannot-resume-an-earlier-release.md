# The batch script could not resume an earlier release's job

## How it showed

An independent test of the operator's tools found it. After an upgrade the documented script ended with 2 for a stopped job of format 2 or 3.

## Cause

It gave `--on-event`, which the job's own `regrow` does not know.

## Fix

It gives that only if `ON_EVENT` is set.

## Test

`tests/cases/check build operator/batch-script-cannot-resume-an-earlier-release`.
