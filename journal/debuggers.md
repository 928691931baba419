# Symbols in a restored rank, and core files

**Decision:** the restore script runs as the loader of the kept program, and a rank writes its own core file at its last crash.

## Symbols

gdb takes the program from `/proc/PID/exe`, which after a restore was the `regrow` command. It showed only `??`. perf goes by the mappings.

| Option | Outcome |
|---|---|
| `PR_SET_MM_MAP` with a descriptor of the program | Not tried. It needs a privilege |
| Start the program, and restore from the library's constructor | Not tried. It loads every library first, and needs the environment that a script had made |
| **`exec` the kept program, with the script at its loader's descriptor** | Chosen. It needs no privilege, and runs none of the program. The script only has to find the new vdso |

A second fault showed on the way: `gdb ./model core` gave `??` even for a rank that had never been restored. gdb does not relocate a position-independent program whose
headers differ from those in memory, and the kept copy had another `PT_INTERP`. Now the path itself is replaced, and the loader's name is put right at start-up.

## Core files

| Option | Outcome |
|---|---|
| Raise `ulimit -c` for the last attempt, and follow `core_pattern` | Not built. With a pipe there is no file to name. When all ranks crash they share one name, and the job's end kills whichever is still writing |
| Trace the rank from its daemon | Not built. Every trapped system call would stop it, and gdb could not attach |
| **A handler in the rank** | Chosen. It has only the crashing thread's registers |

The handler takes the place of the default action only after two deaths at one point, so other ranks are untouched and a passing fault costs no time.
A small Fortran rank's file had 129 MB, of which 42 MB took room.

Behind a script the daemon often saw such a death as `SIGKILL`, since only the parent learns the signal. That could have taken 50 attempts, each with a core file. The handler now leaves the signal on the board.
