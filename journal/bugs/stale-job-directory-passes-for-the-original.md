# An original resumed over its copy's work

## How it showed

An independent test of the operator's tools found it. A stopped job's directory was moved away, its copy ran on over the same files, and the original was moved back. It resumed, and ended with 0 and a wrong log.

## Cause

The lengths that a stop records were compared only in a copy.

## Fix

They are also compared if the job directory has been renamed, which its time of change shows. To compare them always would refuse a batch script that adds a line to the model's log between legs. A mark among the program's files would be visible to it.

This misses a directory in which a name was made or removed after its return, as by `regrow report`, and a copy that changed only files which were closed at the stop.

## Test

`tests/cases/check build operator/stale-job-directory-passes-for-the-original`.
