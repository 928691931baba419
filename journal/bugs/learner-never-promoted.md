# A learner that the leader could not reach kept the voters one short

## How it showed

An independent review of commit 7481b8d found it by reading, and it was then shown on the seeded network. After the loss of a voter, `can_lose` stayed at 1 for good, with other machines that could have voted.

## Cause

The leader kept training the learner that it had chosen. Others could reach that machine, so it never became suspect.

## Fix

A learner that has not been promoted after ten failure timeouts is passed over for ten minutes, by default, if there are enough other machines (`control/src/electing.rs`).

## Cost

None.

## Test

`a_learner_that_only_the_leader_cannot_reach_makes_way_for_another` in `crates/control/tests/network/links.rs`.
An independent review read it.
