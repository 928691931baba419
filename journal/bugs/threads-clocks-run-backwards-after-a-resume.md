# Threads' clocks ran backwards at a restore

## How it showed

Found by an independent test of the state of restored processes. The main thread read the processor time of OpenMP's other threads, which fell to zero at a resume.

## Cause

Another thread's clock was shown as the kernel had it. A thread's own went on only from its latest reading.

## Fix

Each thread reads its times as it is captured, and they are added to every later reading, by whichever thread.

## Test

`tests/cases/process/threads-clocks-run-backwards-after-a-resume`.
