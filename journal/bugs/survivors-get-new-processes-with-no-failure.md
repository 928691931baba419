# Healthy ranks were restarted with default settings

## How it showed

On 64 and on 500 real machines, the check that no survivor restarts failed, because a machine was judged slow. An independent test showed the same for packed ranks whose machine returned.

## Cause

`--rebalance-after` was 15 s by default, and a move is a restart.

## Fix

The default is `never`. That used to switch off the reviews of the balance altogether. They now run in every protected job, so a slow machine is still named, and copies are still spread.
Where a move would relieve crowded machines, the console names them once, and says what to do.

## Cost

A job with no spare stays at the pace of its crowded machines until it is stopped and resumed. [That was measured](../rebalancing.md#speed-after-a-return) at about half its speed.

## Test

`record/survivors-get-new-processes-with-no-failure`, and `unless_moves_are_asked_for_crowded_and_slow_machines_are_only_named`.
The simulator's checker `survivors` excuses a move only in a job that asked for it, and catches the deliberate bug `MoveUnasked`.
