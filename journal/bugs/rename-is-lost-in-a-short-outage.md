# A rename was lost in a short outage

## How it showed

An independent check of suspected bugs found it. The old restart file stayed, with exit code 0.

## Cause

Only the look before the call was tried again, and the program ignored the error.

## Fix

A change that fails in an outage is in doubt, as after a failure. The rank judges whether it was made, and makes it again if not. That covers names, creations, truncations and attributes.

## Test

`tests/cases/check build suspected/rename-is-lost-in-a-short-outage`.
