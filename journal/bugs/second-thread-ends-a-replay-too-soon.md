# A second thread ended a replay too soon

## How it showed

An independent check of the promises found it at 917f4ba3. A second thread that went by the calendar made a file call which its predecessor had not come to. The job halted as diverged.

## Cause

After the last receipt, such a call went first once the process had idled for 0.5 s, since the main thread may be waiting for it. That ended replay with sends still owed.

## Fix

While a receiver has more than has been sent again, the main thread is known to get further without that call. The thread then waits as it does
[for any turn](replay-gives-up-on-a-sleeping-thread.md).

## Test

The case `record/second-thread-ends-a-replay-too-soon`.
