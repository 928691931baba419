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
It now fixes what follows the array, and an expected failure has the bad layout. A walk from the heap's start would be a proof, at a cost for each block, and was not built.
