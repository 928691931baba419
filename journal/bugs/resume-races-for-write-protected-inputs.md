# A resume left write-protected inputs writable

## How it showed

An independent test with the habits of real models found it. Twenty ranks had the same inputs open for reading and writing. Those were write-protected during a stop, and some were writable after the resume.

## Cause

A rank lifts a file's mode for a moment to open it again. Another could read the mode in that moment, and put that back.

## Fix

A mode that lets the owner read and write cannot have refused the rank, so it is never put back. A rank whose lift another has undone tries again.

## Test

`tests/cases/check build models/resume-races-for-write-protected-inputs`.
