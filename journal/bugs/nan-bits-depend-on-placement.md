# The bits of a NaN in a sum depended on placement

## How it showed

An independent review of commit 7481b8d found it.
With no failure, equal sums of NaNs of both signs got different signs, according to each item's place in its rank's share. So the bits changed with
the number of machines.

## Cause

Of two NaNs the processor keeps the first operand. The compiler takes addition and multiplication to commute, and ordered the operands differently in
the vector loop and in its tail.

## Fix

If the left operand is a NaN, it is used for both. The result is then that NaN in either order.

## Cost

A comparison and a blend for each number in a sum or a product, which was not measured.

## Test

`the_bits_of_a_nan_do_not_depend_on_its_place` in `tests/programs/mpi/reductions.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests
beside it.
