# `rack="east"` was two racks

## How it showed

Found by an independent test of the operator's tools. The loss of one rack halted a job whose hosts file had quoted values.

## Cause

Quotes were trimmed from the ends of an entry, so a value kept one or both.

## Fix

Quotes are dropped wherever they stand.

## Test

`quotes_are_no_part_of_a_value_wherever_it_stands` in `crates/cli`.
