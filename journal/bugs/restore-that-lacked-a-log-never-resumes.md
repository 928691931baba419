# A restore that had lacked a log never resumed

## How it showed

An independent test of the fixes for archives found it. The working directory was restored without a log. The resume halted, and so did each one after the log was put back.

## Cause

The first resume only warned, and began a leg. After that the job no longer counted as stopped.

## Fix

It refuses before it changes anything. [Only equal contents prove a copy](sibling-run-passes-for-a-copy.md).

## Test

`tests/cases/check build operator/restore-that-lacked-a-log-never-resumes`.
