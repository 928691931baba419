# Two daemons with one name ousted each other for ever

## How it showed

An independent review of commit 7481b8d found it.
A paused machine was replaced under its name at another address, and then woke. Each daemon ousted the other 30 times a second. The next failure put ranks on that name, and they never recovered.

## Cause

A joiner had any namesake declared lost. That one started again with a later time of birth, and did the same.

## Fix

Only a namesake at the same address is ousted at once, since the joiner has its port. One elsewhere must be suspect, and must not hold a rank's last copies (`control/src/rules/machines.rs`).
Until then the joiner keeps saying hello. It leaves with the job.

## Cost

A machine that comes back at a new address before it is missed joins about two seconds later.

## Test

`a_daemon_at_another_address_gets_a_name_only_once_its_holder_is_silent` in `crates/control/tests/rules/placing.rs`.
An independent review read it, and ran the case again.
