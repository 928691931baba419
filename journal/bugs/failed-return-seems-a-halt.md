# A daemon that failed to join makes a running job seem halted

## How it showed

An independent test of the core rebooted a lost machine with no network. Its daemon gave up, and left an exit record. During a later silence of 12 s, `status` said that the job had halted, and `attach` gave 70 and advised a resume.
The job ended with 0. While only a daemon that had yet to join answered, `status` also said `starting`.

## Cause

By reading: such a daemon has the roster of version 0, and so has a command that nobody else answers. Nothing compares its record with the job's newer heartbeat (`cli/src/contact/survey.rs` and `cli/src/console/verdict.rs`).

## Still open

There was no time for a fix. Once the job has started, a roster of version 0 should give neither a state nor an end.

## Test

`record/failed-return-makes-a-running-job-seem-halted` is an expected failure.
