# A slow writer in the background was taken for an idle server

## How it showed

The documents admitted it, and an independent test showed it. A command with its own session and a listening socket wrote a line each second. The job left it after 10 s, with code 0. MPICH waits for it.

## Cause

Less than 100 kB in each second counted as idle.

## Fix

A process that still has the job's output, and has a file open for writing, is no server. A server that has only the output is idle only while it writes to no file.
A first version counted every write of any server with an open log. An independent test showed that an event loop which wakes itself then held the job.

## Test

`tests/cases/suspected/background-work-is-cut-short-with-code-0`.
