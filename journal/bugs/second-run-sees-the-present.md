# A command that was run again saw the present

## How it showed

An independent test of [trails](command-that-had-changed-a-file.md) killed a rank in `t=$(date +%s); cp result keep/new; rm result; ...; find keep -type f ! -newermt @$t -delete`. The job exited with 0, and the result was gone.
A second run that looked through `/dev/fd` or `/proc/self/cwd` also saw the first run's later changes. Before there were trails, both had halted the job.

## Cause

Until it reaches the end of its trail, a second run stands in the past: the changes that it is about to ask for have been made. Only its looks at files were answered from the past, and only if their paths were spelt plainly.
Every other look saw the present, so the run learnt of effects before their causes.

## Fix

**While a second run is behind, what it learns is replayed, or does not depend on when it is asked, or halts the job** (`files/trail/present.rs`).

| What it learns | Rule | Why that is safe |
|---|---|---|
| The date, by `clock_gettime`, `gettimeofday` or `time` | replayed | Each reading lies between the same changes as it did |
| The job's own time, in a child of `fork` | replayed | Likewise, and that clock goes on after a move |
| Files through `/dev/fd`, `/proc/self/fd`, `/proc/self/cwd` or `..`, `getcwd`, `fstatfs` | replayed | As any look |
| Libraries that the loader opened before Regrow's started | compared, as a program is | A program that the first run had started must start again before the next change, or the job halts |
| Its ids, random numbers, processor time | new | A first run could have had those, and they have led to the same changes |
| The kernel's monotonic clocks | new | They tell only how long something took, and stand still on a suspended computer too. Another machine's would jump |
| The operating system's files, and a list of entries in `/proc` about itself and the machine | new | No trail holds a change to those |
| Any other entry in `/proc`, any call with another process's id, `FIONREAD` of a file, `adjtimex` | halts | Another process may have ended because of a change that is yet to be repeated |
| The date, in a traced program | halts | It reads that with no system call, so the first run has no record. The tracer hides the vdso from a program that starts while the run is behind |

Times of files and directories were replayed already. Signals are now held while a call waits to be due, since a handler's looks were not followed.

Two other ways were weighed. To halt at any reading would halt every second run of bash or Python. To stamp each entry, and show the next one's time, needs no record of readings, but two readings around a `sleep` would be equal.

## Regressions

An independent test of that fix ran four `awk`s at once, whose second run halted. All had one key for their readings. One took another's, whose own was not due until after its change, so both waited. Pipelines of bash had always halted in that way, now and then.

Each look now has the *descent* of its process (`files/trail/descent.rs`), and is kept for the one that has the same. If that has not come after 4 s with no progress, as when a pool shares out its tasks otherwise, any process may take any look from then on, as before.
This only chooses among looks that are due, so the argument above stands. The test is `processes_of_one_name_do_not_take_each_others_looks_in_a_second_run`.

A command whose threads read the date under a small soft `ulimit -f` died of `SIGXFSZ`, with no failure. The trail lies beyond that limit, and one thread imposed it again under another's write. Such a write now discards the signal and is tried again (`despite_size_limit`).
The test is `threads_of_a_command_may_read_the_date_under_a_soft_limit_on_files`.

A million readings fill the trail, so that a failure after the next change halts the job. That is open, with an expected failure.

## Cost

A command's reading of the date takes about ten more system calls, until its trail has 32 MiB, and two after that. Each library outside the system's directories is looked at once more as a command starts. This was not measured.
A second run that had recovered halts if it runs `ps` or a traced `date` before a change. One that logs the time now recovers.

## Not covered

`rdtsc`, a program's own use of the vdso and `inotify` are seen by nothing here. Python's caches are left out on purpose.

## Test

In `cut_short`: `a_second_run_is_shown_the_date_as_the_first_read_it` and the tests after it. The second case of `a_second_run_that_asks_for_other_changes_or_for_fewer_halts_the_job_and_makes_none` told the runs apart through `/proc`, which now halts earlier. It uses a cache of Python's instead.
