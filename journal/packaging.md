# Packaging

**Problem.** Installing needed Rust and a checkout. Users of a cluster have neither root nor, often, a recent compiler.

## The wheel

A wheel can hold no link, and an install has 19: seven names of the command, seven of the library, and five for pkg-config.

| For the command's names | Verdict |
|---|---|
| copies | not built: eight times the command's size |
| Python entry points | not built: Python would start before every `mpicc`, and it sets `SIGPIPE` to be ignored, which ranks would inherit |
| shell scripts | not built: `sh` cannot set `argv[0]`, and dash drops exported functions such as `module` |
| a C program of a few lines that runs the `regrow` beside it | chosen. It works in a root that has no shell |

The names that only the linker uses became linker scripts. Those that the loader uses are the empty alias libraries, since a process must not load two copies of MPI.

Hatchling builds the wheel, through a hook that calls `make install`, so there is one layout. Two guesses were wrong. With `bypass-selection`, a directory in
`shared_data` silently gives an empty wheel, so each file is named. And the hook's base class takes one type argument where we gave two, which fails at run time, so the version is pinned.

## Size

With their tables of lines, the command and the library had 81 and 56 MB, and every job kept a copy of both. `scripts/stage` now strips those and keeps the symbols.
The tarball and the wheel have 11 MB each.

## Old C libraries

A build on Debian 12, with glibc 2.36, needs no symbol later than 2.34. So `make dist` checks that and refuses otherwise, and has no sysroot or second linker.
`LIBRARIES=DIR tests/packaging clean_root` passed with the glibc 2.34 of conda-forge's `sysroot_linux-64`.

## Spack

The recipe was tried with a development version of Spack 1.3 on Debian 12, with GCC 12, make and Rust 1.95 as externals. It needed no change.

| Step | Result |
|---|---|
| `spack audit packages regrow`, `spack spec regrow` | pass |
| `spack install`, in an environment | builds in 4 min 38 s, on eight busy cores |
| `spack load regrow`, then `regrow demo` | survives its killed machine |
| a package with `depends_on("mpi")`, and programs in C, C++ and `mpi_f08` | all build. The last two were run, and the C++ one survived a restart |

Spack's downloads were out of reach, so its own `compiler-wrapper` was built from a checkout of that repository, with `spack develop`.
Not tried: a Rust that Spack builds, an earlier Spack, and any real package on top, such as HDF5. Cargo needs its registry or its cache during the build.
