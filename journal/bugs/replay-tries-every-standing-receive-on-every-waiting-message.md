# Replay tried every standing receive on every waiting message

## How it showed

An independent test of the core found it. With 300 standing receives and 1,000 waiting messages, replay took 15 times the CPU of the first run.

## Cause

The check that no earlier receive is in the way of a match forgot what it had found.

## Fix

Each message remembers up to which receive none accepts it.

## Test

`record/replay-tries-every-standing-receive-on-every-waiting-message`.
