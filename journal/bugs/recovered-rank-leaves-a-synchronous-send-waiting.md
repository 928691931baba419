# A recovered rank left a synchronous send waiting

## How it showed

An independent test of the core found it at 917f4ba3. A survivor's `MPI_Ssend` to a posted receive took 53 s, while the receiver made ten new steps a second.

## Cause

A restarted rank [follows its forecasts](../forecasts.md#how-far-were-the-forecasts-true) until it is proved that no predecessor got further, and acknowledges nothing meanwhile.
That proof was sought only for a wait that lasted 20 ms. The slowest rank never waits, so it stayed in replay for up to 12,500 receives.

## Fix

Once its receipts have ended, its daemon asks each source where its stream ends (`machine/overtaking.rs`). The source answers on the conditions of the wait-for probe.
No predecessor had a later message, so the rank breaks new ground as soon as it needs one, even if that has arrived.

## Still open

If all its sources were restarted too, and theirs, none can answer. A source that was thousands of messages ahead answers with an end that is as far away.

To end replay once all receivers have been sent what they had would cover both. It was not built, since writes to files have no receipts that would show how far they got.

## Test

`replaying::a_recovered_rank_that_never_waits_acknowledges_a_synchronous_send_and_takes_a_signal`. The simulator's checker of new ground holds the rule to be safe.
`replaying::known_issue_a_recovered_rank_acknowledges_a_synchronous_send_though_all_its_sources_were_restarted_too` shows what is open.
