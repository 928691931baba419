# `mpiexec` deleted the archive that it advised to resume

## How it showed

An independent test of the operator's tools found it. On one computer without `--job`, `mpiexec` gave 75 or 143, named a directory to resume, and deleted that. So went the core file of a crash.

## Cause

The directory was removed however the job had ended.

## Fix

It stays if the job has had an archive and has not finished, or has left a core file. `mpiexec` says so.

## Test

`tests/cases/check build operator/mpiexec-deletes-the-archive-of-a-stopped-job`.
