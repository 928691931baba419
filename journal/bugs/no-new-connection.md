# One machine that could open no connection halted the job

## How it showed

An independent review of commit 7481b8d found it.
A firewall let one machine keep its connections, and open no new one. The job halted with `its checkpoint cannot be stored`, with a spare idle.

## Cause

Each transfer of a checkpoint makes a new connection, and only failures of data connections were put to the consensus group.

## Fix

If a machine's transfers to live peers keep failing for half of `--wait-for-machines`, and none of its calls is answered, it reports those links as bad (`node/src/links.rs`).
It has the most, so it is replaced, and shunned for an hour. Restarting only the rank was rejected: that would leave the machine looking like a spare, and would go on for ever if every disk were full.
Bad links to spares used to be put up with. They now count for a host that has k of them.

## Cost

If no machine can connect for that long, some are replaced to no avail, ever more seldom.

## Test

`faults::network::a_machine_that_keeps_its_connections_but_can_open_no_new_one_is_the_one_to_go`, and `a_host_that_can_reach_too_few_of_its_replicas_is_lost_though_they_are_spares` in `crates/control/tests/rules`.
An independent review read it, and ran the case again.
