# A space in a path left wrappers and commands unwatched

Found by an independent test of the operator's tools. With a space in the install's path, one failure halted a job behind a wrapper.
With one in the job's path, commands preloaded the install's library in place of the kept copy, and failed to once that was deleted.

The loader splits `LD_PRELOAD` at spaces, and has no escape. It does not split `LD_LIBRARY_PATH` there. So such a file is now preloaded by its last part, with its directory first in that list (`code/src/preload.rs`).
Each `execve` puts the directory back, since scripts often set the list anew. Other paths are given as before.

**Still open:** a colon splits both lists. And a command whose `DT_RPATH` leads to another `libmpi.so.12` finds that one first, if the path has a space.

The tests are `tests/cases/check build operator/install-path-with-a-space-halts-a-wrapper` and `operator/job-path-with-a-space-needs-the-install`.
