# A stopped rank stalled the job for good

## How it showed

An independent review stopped a rank with `SIGSTOP`. [The first fix](../crashes-and-stopped-ranks.md) reported that, but a job that nobody watched still waited for ever.

## Cause

Failure detection asks daemons, and this one was well.

## A fix that was undone

After `--wait-for-machines` the daemon killed such a rank, which was then restarted. It spared one whose checkpoint, passing fence or machine's mark would make that a halt or a doubt.

An independent test of the core stopped a rank for longer than that, and then continued it. The job had halted by then, if the rank had a shared mapping, had connected to a server, or stood behind a wrapper that had made a directory.
`SIGCONT` would have saved each job, as 0.2.0 promised.

A longer list was weighed: no fence of any kind, no warning, no child and no second thread. But a rank warns only once in its life, so a successor or a resumed rank does not, and nothing shows a daemon that a rank has sent an unrecorded value.
No list can thus show that a restart is free, and a wrong guess turns a wait that one command ends into the loss of all work since the archive.

## Still open

The job waits, and says for whom. For the same reason no restart was built for a frozen control group.

## Tests

In `open_bugs`: `a_long_stop_of_a_rank_that_could_not_be_replayed_costs_only_time`. `known_issue_a_rank_that_stays_stopped_is_restarted` is expected to fail.
