# A backup just after a stop was refused

## How it showed

An independent test of the operator's tools found it. With no console, `regrow stop` gave 75 before any daemon had written its exit record. A backup that was made at once passed for that of a job which had not been stopped.

## Cause

The command went by a live daemon's view.

## Fix

It waits for the exit record of each machine that has ranks, unless that is gone or takes 30 s. If there is none by then, it writes one itself.

## Test

`tests/cases/check build operator/backup-just-after-stop-is-refused`.
