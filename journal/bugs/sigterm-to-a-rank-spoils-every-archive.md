# `SIGTERM` to a rank spoiled every archive

## How it showed

An independent test of the operator's tools found it. A model took 25 s to end after the signal. The archives of that time pushed the good ones out, and every resume halted as the job had.

## Cause

A rank put its captures off for only 10 s.

## Fix

A daemon gives up every archive with a rank that has been sent `SIGTERM` from outside. That leg could not end with 0 in any case.

## Test

`tests/cases/check build operator/sigterm-to-a-rank-spoils-every-archive`.
