# Asking gfortran what it passes

A descriptor does not say whether its array is [a copy that ends with the call](bugs/f08-irecv-into-a-component-section-is-lost.md), nor whether [its span was ever set](bugs/f08-sends-wrong-data-with-gfortran-11.md). The compiler knows both.

| Option | Outcome |
|---|---|
| `bind(C)` interfaces, tried again with 11, 12 and 15 | Worse than was thought. For `cells%salt` of an allocatable array each passes the *first* component's address, with no sign of that |
| A pass of its own with `-fsyntax-only` | Not built. `mpifort` would have to understand the command line, and could mend nothing |
| **GCC's `-wrapper`, and the compiler's dumps** | Chosen. It is one compilation for most files, with the build's own flags |
| Refuse every copy in the first dump | That has dead code, such as the branch for `MPI_SUBARRAYS_SUPPORTED`. The dump `cfg` has none |
| Mend all of a file's calls of one procedure, or refuse | It refused a file that passes both a pointer and an allocatable array, which had worked |
| **Mend each line's calls,** found by `-fverbose-asm` in a second compilation | Chosen. It was right with 13.4 and 15.3 at `-O0`, at `-O3 -g` and with `-flto` |

The dumps have no promised format. What is not recognized is left to the library's own checks.

An independent test found that CMake did not recognize a wrapped linker in the output of `-v`, and that the dumps' random path was in `compiler_options()`. A command that only links is not wrapped, and the path is a descriptor's.

## Data that looks like a heap

A unit test of the library's own check began to fail in most runs, with no change to that code. Its ten records all held 97 before the component, which is the size word of a block of ten reals.
The walk from that false block left the array, and came down on a true block, whenever one of 64 bytes followed. So the pointer was taken for an array with an unset span. The test had passed by the heap's layout.
It now fixes what follows the array.

Such a look at the heap no longer overrules a span. It only raises the suspicion, and one of two proofs must follow, or the job ends:

- The sizes lead to the array from the first block of the main heap, and the records would not fit its block. That reads one word for each earlier block, in each call that is under suspicion.
- There is an unmapped page among the supposed records.

| Option | Outcome |
|---|---|
| Refuse whatever looks like a block | It would refuse `a = pack(...)` of any size under gfortran 11, whenever a small number lay on the stack |
| Decide by the compiler's version | Only 12 sets every span, and that is used already |
| Walk from the start of a thread's heap, or of a mapping | The first depends on the C library's version. The second may begin in the program's own data |
| Raise `malloc`'s threshold, so that large arrays are in the main heap | Not built. It changes every such program's use of memory |

So a block with a mapping of its own, or in a thread's heap, is now refused if its stray span is small enough to stay within mapped memory. With a descriptor that was written out, 400,000 integers were refused for spans of 8 and 64, and right for 1,000.
`tests/cases/mpi/wet_points.f90` was right under gfortran 11 with 6 to 3,000,000 points and 16, 64 or 1,000 on the stack, in all 18 runs.
