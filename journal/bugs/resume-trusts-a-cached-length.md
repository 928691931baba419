# A resume trusted a cached length

## How it showed

An independent test of files on NFS found it. After `ls -l`, a resume took a log for unchanged, and the job wrote a line twice.

## Cause

The roll-back used `std::fs::metadata`.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used. Clippy refuses the functions of `std::fs` that go round that.

## Test

`tests/cases/check build nfs/resume-trusts-a-cached-length`.
