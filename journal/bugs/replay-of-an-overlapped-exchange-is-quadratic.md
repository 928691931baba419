# The replay of an overlapped exchange was quadratic

## How it showed

An independent test of the core found it. With 8,000 receives in each step, 1.9 s of work were 61% replayed after 25 s.

## Cause

The search for each message's receive walked all receives and messages. And the message of the reduction behind them was sought anew after each match.

## Fix

The search begins after the receive of the message before, and is left out if the copy costs less. With only that, replay took 3.2 s of CPU for 0.8 s of work.
A receive that others are in the way of now keeps its place until they are done.

## Test

`record/replay-of-an-overlapped-exchange-is-quadratic`.
