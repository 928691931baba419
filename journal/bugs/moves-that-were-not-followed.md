# A moved run still reached the run that had taken its place

Moves [are no longer followed](../paths.md#directories), and the tests that this names have been replaced.

## How it showed

Found by an independent test of the operator's tools. A job was stopped, its directory renamed, and another run made at the old path. Each of these gave 0, with no failure.

| The job | Cause | Fix |
|---|---|---|
| wrote into the other run, if its ranks had changed to subdirectories | only the directories above the first working directory were known | an archive marks those above every open one |
| did so as a copy that was resumed where it lay, instead of being refused | only open directories were asked whether they had held the job directory | so is one that was copied with an open one in it |
| did so after a second move within a first | the two moves were joined only if the second held the first | `Moves::then` joins them both ways |
| kept a detour after its parent was moved back, with no archive between | the earlier resume's entry was kept unless an open directory had that very path | a resume looks for moves from where the earlier ones lead |
| wrote there once a link at the old path had given way to it | the directory was found through the link, so no move was noted | a link on the same file system counts as a move |
| loaded the other run's library in a rank or its script | the daemon resolves the loader's paths, and knew nothing of moves | it seeks the file where the path leads now. Pins keep the path that the program uses |
| made directories in the other run with `mkdir -p`, which walks down by relative steps. This was known | relative paths were not followed | a relative path means what its absolute spelling means |

**Made safe, and still open.** A traced command opens files, changes directory and starts programs itself, with its own path. Another path would have to be put in its memory, and no place there is known to be free: Go's stacks lie side by side.
A command's loader is the system's, whose calls are not seen. Both wrote or loaded the other run's files. Now the first halts the job before its call, unless both paths lead to one file, and the second as the command leaves.
That misses a library which the command has closed by then. Giving commands the diverted loader would mend both, and was too large a change to try.

In a moved job, each relative path now costs a `readlink` for its start, and one for each part. Other jobs make no more calls for it.

An independent test of this fix found three new bugs and a gap in its relative paths:

- After `study/ocean` had become `study`, the run's own `ocean/series` was taken for an old path. After `study` had become `study/first`, `mkdir -p` of the new path made `first/first`.
  One step of a walk does not say which path is meant, so relative paths are no longer followed in such a job. **That case stays open.**
- Replay halted once a link to the old path had changed, since a call was compared by where its path had led. It is now compared by the program's own path.
- A restored rank's first relative path started from the old working directory, where it had gone by name until its files were opened again.

## Test

`between_legs::moves`, and `every_path_that_a_directory_has_had_leads_to_it_after_several_moves` in `regrow-undo`.
