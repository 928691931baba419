# A file that was never made blocked a resume

## How it showed

An independent test with the habits of real models found it. A rank tried to make a file in a directory that did not exist, on an own disk. The resume after a power cut was refused, since the job had "left" that file.

## Cause

The record comes before the call, and was made whether or not the call could succeed.

## Fix

A name gets none if its directory is missing, or if it is too long. Should the job make the directory just then, that has a record itself.

## Test

`tests/cases/check build models/file-that-was-never-made-blocks-a-resume`.
