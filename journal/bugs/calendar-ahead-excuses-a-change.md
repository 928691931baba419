# A calendar that was ahead could excuse an outsider's change

## How it showed

A review of weakened safety steps found it by reading. A rank could make a name twice, if an outsider had removed it during its failure.

## Cause

Within one tick, two machines' calendars said whether another rank's change had come later, and so explained the directory's time.

## Fix

On a file server it must be 10 s later, and the assumptions say that calendars agree so far. A halt on every tie would strike whenever ranks make files in one directory.

## Test

`an_earlier_change_by_a_machine_whose_calendar_is_ahead_does_not_excuse_a_directorys_time` in `crates/interpose`

## Undone

The allowance was taken back, and its test is an expected failure. With it, another rank's change in the next 10 s may no longer excuse a directory's time.
The emulated case `subtree-check`, whose two ranks rename in one directory, then halted once after a plain loss, and blamed an outsider. That this was the cause is inferred from the code. A fix needs an order that rests on no calendar.
