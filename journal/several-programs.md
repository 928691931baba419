# Several programs in one job

## The problem

Couplers and I/O servers are launched as `mpiexec a : b`, which was refused. The protocol needs nothing for it. What had to be decided is which words are whose.

## What the real launchers do

Tried with Debian's MPICH and Open MPI.

| | MPICH | Open MPI | Regrow |
|---|---|---|---|
| `-wdir` before the first program | for that one, though its help lists it as global | for that one | for that one |
| `-env`, `-x` | for that one, over `-genv` | for that one | likewise |
| `-genv` after a colon | for all | | for all |
| no `-n`, and no hosts | one rank | | one rank |
| quotes in a `-configfile` | are part of the arguments | | are a shell's, since there is no other way to pass a space |
| `-envnone`, `-envlist` | local ranks got the whole environment anyway | | a warning |

## Options

| Choice | Other way | Why |
|---|---|---|
| One environment for the job, and what each program adds | a whole one for each | A file may have a line for each of 4,096 ranks. That would be some 40 MB of `job.json` (calculated) |
| One translator of flags, for both commands | a second syntax for `regrow run` | A line that works after `mpiexec` can be pasted after `--` |
| Each program's `-host` becomes slots in one list | any placement of ranks | All else assumes that a machine starts with one block of ranks. Lists that cannot be that are refused |

## The flags, as built

| | For one program | For all |
|---|---|---|
| `mpiexec` | `-n`, `-env`, `-x`, `-wdir`; binding after a `:` | `-genv`, `-gwdir`; binding before the first program |
| `regrow run` | `-n`; any of those flags after a `:`, or right after `--` | `--env`, `--cwd` and binding before `--` |

- With `mpiexec`, every program may have its own `-host LIST`.
- `-configfile FILE`, `--configfile` or `--app` reads one program from each line. Quotes, `\` and `#` work as in a shell, and nothing is expanded.
