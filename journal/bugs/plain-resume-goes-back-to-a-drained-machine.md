# A plain resume went back to a drained machine

## How it showed

An independent test of the operator's tools found it. It also left out the machine that had joined.

## Cause

It took the last leg's founders.

## Fix

A machine that has joined takes the place of each founder that was drained.

## Test

`between_legs::a_plain_resume_takes_the_machine_that_has_joined_in_the_place_of_one_that_was_drained`
