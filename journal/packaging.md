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

Spack loads the recipe, and `spack spec regrow` solves it. `spack install` has not been tried to its end, since it could not download Spack's own compiler wrapper.
