# One `os.popen` left a job unprotected

## How it showed

An independent test of real programs ran `os.popen("uname -r").read()` at the start. Every later failure of that rank halted the job, and `regrow stop` was refused.

## Cause

Python reaps such a child only at its next subprocess. Regrow took in what a child had left only at the wait, and a capture refused any child.

## Fix

Before each send, receive and capture, the rank now looks whether a child has ended, as it did for [one that libgfortran reaps](command-not-waited-for.md). The receipt holds its status, which answers the program's wait later (`children/zombies.rs`).
While a child is running, that costs a system call for each message. A program with its own handler of `SIGCHLD` is left as it was.

## Test

`children::children_that_have_ended_are_waited_for_after_a_failure_and_a_stop`.
