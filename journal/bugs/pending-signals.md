# A restore spoiled pending signals, and switched an interval timer off

## How it showed

An independent review of commit 7481b8d saw real-time signals become one. Who found the rest was not recorded.
Signals are blocked during a capture, so a fast timer's is often pending in the checkpoint. After a restore its handler got no `sival_ptr`, and the rank crashed each time.
A periodic `setitimer` never fired again. Queued real-time signals came back as one, without their values.

## Cause

Only the set of pending signals was saved. The kernel sets an expired `ITIMER_REAL` again when its signal is taken, so until then it reads as switched off.

## Fix

A capture takes the pending signals, notes them, and sends them again (`snapshot/src/queued.rs`). An expired interval timer is saved with a whole period to go.

Only a thread itself can take a signal that waits for it, or send one with a sender of its choice. So a parked thread runs that as an errand for the capturing
one (`Parked::run_on`). A signal that the process has sent itself names the new process as its sender. Taking a `SIGTERM` shows its sender too, so only another
process's is left out, which would otherwise end every successor of a rank whose machine was shut down.

## Cost

A periodic POSIX timer whose signal is pending at a capture may deliver one more signal in place of an overrun, and that one is delivered even if the timer is deleted first.
A checkpoint with over 64 such signals cannot be restored. The time was not measured, and none is taken unless one is pending.

## Test

`pending_signals_come_back_in_order_with_their_values` and `an_interval_timer_whose_signal_is_pending_goes_on` in `crates/snapshot/tests/snapshot.rs`.
There too: `a_signal_that_waits_for_another_thread_comes_back_with_its_value`, `pending_signals_stay_with_their_threads_and_name_their_sender` and
`a_sigterm_that_the_program_has_sent_itself_is_still_pending_after_a_restore`.
An independent review killed a rank eight times while three threads queued signals for themselves, and checked each value.
