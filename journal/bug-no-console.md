# With no console, a rank blocked once its output had filled its log

## How it showed

After `regrow run` had been killed, a rank that had printed as much as `--log-spill` waited for good, while `regrow status` said that the job was running.

## Cause

Only a console could let a daemon free output. Without one, output was left in the job directory only at an exit.

## Fix

A daemon also leaves it there when it has no room for more and no console, and then frees it (`Outgoing::make_room`). A later console takes those pieces first.
An archive no longer holds them, so `regrow resume` carries them over with the journal.

## Cost

The job directory keeps such pieces beside the journal, so that output takes twice its room. As at an exit, a machine that has only a copy of the job directory leaves them in
that copy, and a console elsewhere reports them missing. And as there, what a restarted rank prints is compared with the first time only if a console is there. Speed was not measured.

## Test

`output::a_rank_goes_on_without_a_console_when_its_log_is_full_and_can_be_restarted`, and the test after it.
