# AddressSanitizer died at a checkpoint

## How it showed

An independent test of real programs got a false report from the sanitizer, and code 1, in each run that took checkpoints.

## Cause

A capture copied memory with `memmove`. The sanitizer has its own, which refuses to read its shadow.

## Fix

The capture copies with `rep movsb`.

## Test

`linking::a_program_with_the_address_sanitizer_takes_checkpoints`.
