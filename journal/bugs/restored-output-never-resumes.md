# Restored output never resumed

## How it showed

An independent test of the operator's tools found it. A stopped job's files were restored, and its directory was left alone. Every resume halted.

## Cause

Ranks looked for the old ids.

## Fix

A stopped job takes them for copies if each that has been replaced has its length and its time of modification, or is an input with the same contents (`undo/src/copies/restored.rs`).

## Test

`tests/cases/check build operator/restored-output-never-resumes`.
