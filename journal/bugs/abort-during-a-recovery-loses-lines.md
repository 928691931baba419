# An abort during a recovery lost printed lines

## How it showed

A review of the documents found it. A rank prints why the job must end, its machine fails before a console has that, and another rank aborts.

## Cause

The abort ended the job before the replay had printed the line again.

## Fix

One try had the aborting rank's daemon wait for recoveries. An independent test showed the others running on meanwhile, and a later abort ending the job with 0, so that was undone.

Now the abort is decided first (`control/src/rules/aborts.rs`), and the job ends when every rank has answered (`protocol/src/machine/hosted_rank/aborting.rs`).
To wait only for ranks that are recovering would miss the likeliest case, in which nobody has noticed the loss yet.
A restarted rank answers once a console has what its receipts say was printed, or its replay has printed that, or has ended. A rank that has answered gets no lease on new ground.
It must also have stopped withholding: an independent test of the first version lost a line whose receipt was unsaved, though a later message had left.
Later aborts are void, no archive is made, and a halt or an interrupt ends the job with the abort's code, or with 1 for 0.

That wait needs only what a recovery needs anyway: answers and logged messages from daemons, which give them for a rank that has aborted or been killed since too.
126 real jobs of six ranks each had a fault around the abort, and many a second one after it: the survivors, the successor or the aborter's machine was killed. Each ended with the abort's code and every line.
A replay that never ends now keeps an aborted job from ending too, until it is interrupted.

## Cost

An abort takes one more proposal for each rank, as an exit does. With a silent machine it takes the failure timeout and a whole recovery. The roster has one more field.

## Tests

`output::what_a_rank_had_printed_on_a_lost_machine_outlives_an_abort_during_its_replay`, `output::what_a_rank_had_printed_outlives_an_abort_before_its_machine_is_missed`, `output::a_line_with_no_receipt_outlives_the_abort_that_a_later_message_has_caused`, `aborts` in the tests of `crates/control`, and
`an_abort_waits_for_a_replay_only_while_that_may_print_what_no_console_has`.
