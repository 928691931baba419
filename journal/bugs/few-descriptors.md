# A rank with a low limit on descriptors never slept

## How it showed

An independent review of commit 7481b8d found it by reading the project's own notes.
A rank lowered `ulimit -n` to 1 after it had been given lanes, and then used a whole core while it waited.

## Cause

`poll` fails at once if it is given more descriptors than the limit, even if all are open. So the rank neither slept nor read its lanes.

## Fix

The rank then sleeps in `select`, which has no such rule, and tries each of its sockets.

## Cost

None for other ranks.

## Test

`faults::lanes::a_rank_that_has_more_lanes_than_it_may_have_descriptors_sleeps_while_it_waits`.
An independent review killed ranks that had lowered their limit to three, and the job went on.
