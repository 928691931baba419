# A restore lost a timer's expiry

## How it showed

Found by an independent test of the state of restored processes. A timer with `SIGEV_THREAD` that expired during a capture never called its function again.

## Cause

The C library's signal for timers came back without its value, and its thread ignored that.

## Fix

It is saved like any other queued signal. A timer whose signal was saved is then read again, so that it does not expire twice.

## Test

`tests/cases/check build process/resume-loses-a-timers-expiry`.
