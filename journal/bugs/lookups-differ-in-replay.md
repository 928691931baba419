# Lookups of names differed in replay

## How it showed

Found while trying [the fix for SSSD](sssd-halts-a-recovery.md) against Debian's SSSD 2.8.2, on hosts with namespaces of their own. A program that looked users up throughout its run ended with a doubt about clocks after one loss.

## Cause

A module of the name service reads clocks and looks at files as often as its node's cache decides, and those calls were recorded.

## Fix

No call is recorded while a thread is within one of the C library's functions for users, groups, hosts or services, unless a signal's handler has interrupted it.
That program was then right after a loss before its first checkpoint and after one, and after a loss with Debian's nscd.

## Test

`unrecorded::lookups` in `tests/e2e`.
