# A restore spoiled pending signals, and switched an interval timer off

## How it showed

Signals are blocked during a capture, so a fast timer's is often pending in the checkpoint. After a restore its handler got no `sival_ptr`, and the rank crashed each time.
A periodic `setitimer` never fired again. Queued real-time signals came back as one, without their values.

## Cause

Only the set of pending signals was saved. The kernel sets an expired `ITIMER_REAL` again when its signal is taken, so until then it reads as switched off.

## Fix

The capturing thread takes the real-time signals and those of timers, notes them, and sends them again (`snapshot/src/queued.rs`). An expired interval timer is saved with a whole period to go.

Still open: a signal that waits for one particular thread, other than the capturing one, comes back once and without its value. Only that thread could take it, and it is parked.

## Cost

A periodic POSIX timer whose signal is pending at a capture may deliver one more signal in place of an overrun, and that one is delivered even if the timer is deleted first.
A checkpoint with over 64 such signals cannot be restored. The time was not measured, and none is taken unless one is pending.

## Test

`pending_signals_come_back_in_order_with_their_values` and `an_interval_timer_whose_signal_is_pending_goes_on` in `crates/snapshot/tests/snapshot.rs`.
`a_signal_that_waits_for_another_thread_comes_back_with_its_value` is expected to fail.
