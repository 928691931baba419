# Checkpoints followed other ranks' schedules

## How it showed

Independent checks of the record found two forms. Ranks that exchanged a few bytes were checkpointed three times in one interval, for the full logs of ranks that they never talk to.
And two ranks stood still for 4 s, because a third, which they never talk to, was computing.

## Cause

Any rank joined any round after a quarter of its interval. A late rank with heavy tails kept the round open, and so kept every log from being trimmed.

## Fix

A call says whether it is only for logs. A quiet rank joins such a round only in the last eighth of its interval. If it never did, steady rounds for logs would leave it none to call, and its pauses would not overlap its peers'.
A rank that lacks only the commit, while a sender is stopped, has that passed along the tree, and late ranks then leave the round.
The longest step fell from 4.0 s to 0.5 and 0.6 s, in two runs each on a busy computer. A first try gave late ranks 5 s, and left 2.7 s.

## Still open

A rank that has received 16 MiB joins any round, and a commit needs every machine. So a silent one still stops strangers for 0.3 to 0.5 s (`record/bystanders-stand-still-for-a-silent-machine`).
Two ways were weighed, and not built:

| Way | Why not yet |
|---|---|
| Calls go from peer to peer, and not along the tree | A grid of 4,096 ranks is 128 hops wide. Its ranks would pause in a wave, and a machine could not tell when its own will no longer be called |
| A commit for each group of ranks that depend on each other | Each group must be found anew in each round, and recovery's trust in a provisional checkpoint would rest on that. A mistake there loses messages |

## Tests

`record/checkpoints-follow-other-ranks-schedules` and `record/computing-rank-stalls-strangers`. `known_issue_a_busy_rank_keeps_its_own_schedule_when_a_strangers_log_fills` shows what is open.
