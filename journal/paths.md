# A path means what is there now

**Decision:** Regrow no longer gives a running program anything other than what a path leads to. A replaced library is loaded as it is, and a resume refuses while a moved directory
is not at its old path. The code is `crates/code/src/resolver.rs` and `crates/undo/src/copies/moved.rs`.

## Libraries

### The problem

A program loaded a library that was older than the job, closed it, put another in its place, and loaded it again. MPICH gave it the old and then the new one. Regrow gave it the old one twice, with a warning and code 0, and with no failure at all.
The [pin](kept-code.md) was meant for a user who rebuilds during a job. Nothing tells that from a job which does so itself: the change may be another rank's, or a command's.

### Options

| Option | Verdict |
|---|---|
| Halt if a pinned library has changed | Safe, but it ends a job that works under every other MPI |
| Ask the claims who has changed the file | They are trimmed, and unwatched programs leave none |
| Ignore the pin if the file is newer than the job | The first plan. It misses `mv new lib`, after which the file has an old time, and a library that the job has deleted. A file server's clock may also lag |
| Always read the file | Right, but a site's upgrade would put new system libraries beside the kept C library, and each rank would read each file |
| **Compare contents, if the user may change the file or a directory above it** | Chosen. A daemon reads each old file once |

A pin still binds a start that has changed no file, since that may be run again with no receipts. The same rule now covers a wrapper's last lines, which had run the old build of a tool that the program had replaced.
Regrow's own library is exempt. Replay gets the recorded build, from its kept copy.

### Cost

A plugin that the user rebuilds or deletes is now new or gone for a rank that loads it afterwards, as under MPICH. The rank warns. Each machine reads the user's own plugins once more. That was not timed.

## Directories

### The problem

A run was stopped, its directory was moved, and the next experiment took the old path. A model that knew its directory by `$PWD` then wrote into the other run. Paths were therefore led to the new place, call by call.
That was mended three times ([1](bugs/absolute-paths-lead-into-a-sibling-run.md), [2](bugs/moved-run-writes-into-another.md), [3](bugs/moves-that-were-not-followed.md)), and independent tests still gave wrong results with code 0:
a command's loader is not seen, and one step of `mkdir -p` does not say which of two nested places it means.

### Options

| Option | Verdict |
|---|---|
| Give commands the diverted loader, and rewrite a traced program's paths | More emulation, and nested moves stay ambiguous |
| A bind mount at the old path | It needs user namespaces, which many clusters turn off |
| Have the resume make the link | It would write outside the job's directories unasked, and cannot if another run is there |
| Refuse only if something else has the old path | `mkdir -p` makes the old path anew, and the output is then in two places |
| **Refuse until the old path leads there, and print the `ln -s`** | Chosen. The kernel then follows it, for every process |

The archive's own paths are not enough, for two reasons that were found by reading the old tests:

- A rank notes the new path at its next capture. If the link gives way to another run after that, the program's old path leads there. So each link that a resume has relied on is noted, and every later resume checks it, also in a copy.
- A directory that is moved while the job runs has its new path in the archive. So the directories in which the programs were started are noted too.

An independent test then started a job through a link `current`, pointed that at the next run during a stop, and got the output there with code 0. So each spelling of the first directory in `PWD` or in an argument is noted as well.
A link that only a wrapper or an input file names is out of reach.

While a job runs, nothing is refused: an old absolute path then leads where it would under MPICH.
A job that renames the directory in which it was started cannot be told from a user who does, so its resume asks for the link too.

The stand-in for a `TMPDIR` that cannot be made again is still reached by a prefix, since no link can be put there either. Relative steps are followed for it, for the sake of `mkdir -p`, and symbolic links are not.

## Tests

`builds::a_library_that_the_job_replaces_is_loaded_as_it_is_each_time_and_replayed_as_it_was`, the two tests after it, and `between_legs::moves`, most of which run the command that the refusal prints.

## A moved run, as built

A directory that has been moved into its own old place must be moved back before a resume.
While the job runs, its working directories follow a move, and old absolute paths lead where they would under MPICH. The next resume asks for the link.
