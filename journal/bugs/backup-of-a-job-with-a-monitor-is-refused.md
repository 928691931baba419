# The backup of a job with a monitor was refused

## How it showed

An independent test of the operator's tools found it. A trusted monitor appended to its log after the cut of a stop, and the backup was refused as that of a job which had not been stopped.

## Cause

Any undo record after the cut counted against a copy.

## Fix

Records do not count if the leg's exit record says that it stopped at that archive. The resume warns that the monitor's last lines stay.

## Test

`tests/cases/check build operator/backup-of-a-job-with-a-monitor-is-refused`.
