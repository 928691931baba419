# Threads' ids changed at a restore

## How it showed

Found by an independent test of the state of restored processes. `gettid` changed in every thread but the main one, and calls with the old ids failed.

## Cause

Only the process's id was translated.

## Fix

Each thread takes its first id from capture to revival (`snapshot/src/revived.rs`). The table is completed to a permutation, so that a new thread never shows an id that an old one has. Every call that takes a thread's id translates it, and so do paths under `/proc/self/task`.

## Test

`tests/cases/process/threads-ids-change-after-a-resume`, and `identity::` in `tests/e2e`.
