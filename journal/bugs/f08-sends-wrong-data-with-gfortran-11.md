# `mpi_f08` sent other memory after `a = pack(...)`

## How it showed

Found by an independent test of the bindings, with gfortran 9 to 11. `tests/programs/arguments.F90` then showed it with 13.4 and 15.3 too. Only 12 is free of it.

## Cause

When an assignment from `pack`, `reshape` or the like allocates an array, gfortran never sets the descriptor's *span*, the unit of its strides. A pointer to a component has a true span
that is longer than its elements, and nothing in the descriptor tells the two apart. Up to version 11 only whole arrays pass the unset word on, and from 13 their sections do too.

## Fix

The library looks at the memory (`mpi/src/abi/span.rs`). A span is not believed if it leads out of mapped memory, or out of a block that `malloc` has made for just this array.
If such a block is so small that both readings fit, or [cannot be proved to be one](../asking-gfortran.md#data-that-looks-like-a-heap), the job ends. This also mends programs that were built with MPICH's module.

| Option | Outcome, with gfortran 8.5, 9.5, 10.4, 11.3, 12.2, 12.4, 13.4, 14 and 15.3 |
|---|---|
| `bind(C)` interfaces | Right up to 11, but from 12 the unset span is multiplied into the distances, so it would have broken the one version that was right. 8 passes its own descriptor all the same |
| `-ftrivial-auto-var-init=zero` | It leaves Fortran's descriptors as they are |
| Arrays of assumed size, which the compiler packs | Its packing ignores the span, which breaks pointers to components. Nonblocking calls would lose sections |

`mpifort` also [has the span set](../asking-gfortran.md) in each call that passes all or part of an allocatable array. With 13.4 and 15.3, `tests/programs/lasting.f90` sent 1, 5, 9 and 13 before that, and now sends 1, 3, 5 and 7.

**Still open** without `mpifort`, or through a dummy of assumed rank: a strided or partial section of such an array, with gfortran 13 or later, if a small number lay on the stack. It does not begin or fill a block.

Under jemalloc a whole array was sent wrongly too, with gfortran 11 and 13, where MPICH was right. Nothing is known of such blocks, so a dense array whose span is longer than its elements now ends the job there, unless gfortran 12 has built it or the span leads out of memory.

## Test

The case `mpi/f08-sends-wrong-data-with-gfortran-11`, `fortran_arguments::`, and the tests in `span.rs`.
