# A drain stood still behind a replay

## How it showed

An independent test saw a drain stand still for a minute while ranks were being killed. Another repeated it with two ranks of a lost machine, of which one replays slowly and the other writes a file.

## Cause

A rank was held at its last checkpoint in the middle of its replay. Its partner's lease was withheld until that replay had been compared, and a rank that waits for a lease cannot be captured.

## Fix

No rank of a machine begins to move while one there is recovering or withholding, as with archives. That time does not count against the drain's patience.

## Test

`a_rank_in_replay_is_not_held_for_a_move_however_long_that_takes`.
