# Monitors in the background

A wrapper's monitors [are now captured](bugs/filter-or-monitor-halts.md). This entry holds for those that cannot be.

## The problem

A process that ran beside a rank, started by its wrapper or by `system("... &")`, made every capture unfit for an archive. A job with
a monitor could therefore not be stopped, and lost all its work at the end of its allocation.

## Options

| Option | Result |
|---|---|
| Capture it with the script | It is not waiting for the rank, so nothing keeps it still, and its changes to files have no receipts |
| Go on in silence if it has changed no file so far | Wrong for `(until [ -e done ]; do sleep 1; done; cp out final) &` |
| Refuse archives only while it is young | A stop comes before a time limit, and one that is refused loses more than a doubt does |
| Doubt every failure too, in place of a halt | The old process may live on beside the successor, and replay lacks what it did to the rank's pipes |
| **Make the archive, and doubt a resume unless `--trust` names it** | Chosen. Only the user knows whether it has work left |

A shell is now captured though it has other children. Its image expects them for good, so the doubt stays even if they have ended since.
The restored shell's `kill $!` succeeds, or `set -e` would fail the job for a monitor that is already gone.

## What went wrong

A shell that waits for a command of its trap also has another child. At first that counted as being back in its wait, and took down the
fence that the trap had raised. The test of a slow shutdown showed it.

## The rules in full

As of 0.3.0. [The manual](../docs/scripts.md) has the short form.

A checkpoint holds what the wrapper runs beside the rank, as in `./model | grep -v DEBUG >log` or `./monitor & ./model`. A recovery or a resume restores those processes, and `kill $!` and `wait` work as before.
They may read, and print unless their lines mix with those of the rank on stdout. A filter may write on at the end of a file that was opened with `>`, if it writes the same again. Each write to such a filter waits for the loggers, like a change to a file. If it never gets as far as it had before a failure, the job ends with a doubt.
After any other change, such as `>>log`, a failure halts the job until the next checkpoint. The first draws a warning.

A process is captured while it sleeps, or waits for a pipe or a child. No checkpoint holds one that has threads, a lock, a socket or the job's stdin, is watched by another rank, or shares its place in a file with the program, as after `exec 2>log`.
Nor does it hold one that the program has started, as by `system("./monitor &")`. There is a warning at the first checkpoint that finds such a process:

- A failure of that rank halts the job, and the rank cannot be drained.
- Archives and stops work. A resume goes on without that process, and leaves a doubt, since it may have had work left.
- With `--trust monitor` a resume leaves no doubt, and a failure is survived unless the rank has run a command since its checkpoint. The process is not started again. For a loop in a script, give that script's name.
- `--trust` does not cover a process that shares the program's place in a file, since the rank would write over its lines. Give it a log of its own, as in `./monitor >monitor.log 2>&1 &`, or open the common one with `>>`.
