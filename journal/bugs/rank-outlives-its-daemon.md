# A rank outlived its daemon

## How it showed

An independent review of commit 7481b8d found it.
Under two levels of script, a daemon that was killed left the inner shell and the rank running, with their memory and locks.

## Cause

Only the first process and the rank asked to die with their parents.

## Fix

Each process above the rank asks that when it is captured, and again when it is restored.

The kernel sends that signal when the parent's *thread* ends. An independent review found that a rank then died, and went on dying, under a Python driver that had started it
from a short-lived thread. So a process asks for the signal only if its parent's main thread has started it.

## Cost

An inner script now dies with an outer one that exits without waiting for it, as a rank always has. What another thread has started still outlives a daemon that is killed, but changes no file.

## Test

`scripts::a_rank_under_two_scripts_ends_with_its_daemon` and `a_rank_outlives_the_thread_that_has_started_it_or_its_script`.
