# Two reasons excused any failure in MPICH's test suite

## How it showed

An independent review of commit 7481b8d found it by reading. The tests listed under "The tool interface" and "Fails under MPICH" could fail only by a panic, though a test is meant to be
excused only if its output shows the reason.

## Cause

Those two headings of `tests/mpich/exceptions.txt` had an empty pattern, which matches any output.

## Fix

Each names the words that its tests print. Seven tests of the tool interface that pass are no longer listed.

## Cost

None.

## Test

`tests/mpich/run` refuses a heading with no pattern.
