# A callback that passed an internal procedure crashed

## How it showed

Found by an independent test of programs. A reduction in Fortran ended with 139, with no failure.

## Cause

gfortran puts a trampoline on the stack, and the library's stack was never executable.

## Fix

It is executable if anything that is loaded asks for that, as the rank starts or when it creates an operation.

## Test

`own_calls::small_stacks` in `tests/e2e`.
