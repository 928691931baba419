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
