# A firewall that rejected packets cost a machine at once

## How it showed

An independent review of commit 7481b8d found it by reading the project's own notes.
With `--failure-timeout 30s`, a firewall rejected all that came to one machine for 5 s. The machine was replaced.

## Cause

A refused connection shortened the voters' inquest to three ticks, and a firewall refuses just as a kernel does for a daemon that has died.

## Fix

A daemon that has received nothing for three ticks tells the voters so, on every tick. They then disregard the refusal, and it gets the whole timeout.
A refusal now takes five ticks to count, so that this word comes in time.

Most firewalls reject with an ICMP message, where a kernel sends a reset. `connect` gives one error for both, but only the first is in the socket's queue of errors, so a voter's knock looks there (`transport/src/knock.rs`).
A console that is refused everywhere now believes that only once the heartbeat in the job directory has stopped, which takes it 3 s longer.

If the firewall sends resets, and lets nothing out either, the voters see exactly what they see of a dead daemon. Only giving every killed daemon the whole timeout would cure that.
That was not done: it would lengthen each such recovery by nearly `--failure-timeout`, to save a rare restart.

## Cost

A killed daemon is found two ticks later, which is 0.2 s by default. The protocol has one more message.

## Test

`a_machine_whose_firewall_rejects_what_comes_in_gets_the_whole_failure_timeout` in `crates/control/tests/network/failures.rs`. The one after it is expected to fail.
With a real firewall, `faults::network::a_machine_behind_a_firewall_that_rejects_both_ways_gets_the_whole_failure_timeout` and the next.
An independent review read the first fix, and ran the audit's cuts.
