# The loading of UCX halted a replay

## How it showed

An independent test of real models' habits lost a machine before the first checkpoint of a program that was linked with UCX. That attaches a private segment, and removes it again.

## Cause

Every `shmat` was taken for a channel that no receipt holds.

## Fix

A segment of `IPC_PRIVATE` can be found only by its id. The receipt that halts a replay is now made when the rank next communicates, changes something or starts a child, and only if the segment still exists (`children/segments.rs`).
In a script such a segment raises no fence, since any way to tell its id would.

## Test

`models/probe-of-private-shared-memory-halts`, and the two tests of private segments in `starts`.
