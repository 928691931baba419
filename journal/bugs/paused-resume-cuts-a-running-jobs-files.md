# A paused resume cut a running job's files

## How it showed

An independent test of the operator's tools found it. A resume was paused after it had begun its leg, and another took over. The first woke, and took the files back under the running job, which ended with 0.

## Cause

Only a lock kept resumes apart, and that can be deleted, lapse or be local.

## Fix

A resume changes files under a lease of 1 s, and the next waits 2.5 s. A timer interrupts it when the lease runs out, and the handler ends the process unless its leg is still the latest. The kernel runs that handler before a process that wakes makes another call, which a look before each change could not promise.

**Still open:** one call that is already in the kernel of a machine which is cut off can land later.

## Test

`tests/cases/check build operator/paused-resume-cuts-a-running-jobs-files`.
