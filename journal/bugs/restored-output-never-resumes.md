# Restored output never resumed

## How it showed

An independent test of the operator's tools found it. A stopped job's files were restored, and its directory was left alone. Every resume halted.

## Cause

Ranks looked for the old ids.

## Fix

A stopped job takes them for copies if they have their times and their contents. Lengths and times alone let other bytes pass. [Only equal contents prove a copy](sibling-run-passes-for-a-copy.md).

## Test

`tests/cases/check build operator/restored-output-never-resumes`.
