# After an upgrade, daemons were started by a path that could be swapped

The fix of [a swapped job directory](code-from-a-swapped-job-directory.md) left this open. A resume hands over to the job's copy of Regrow, which gave its own path to `ssh` and `srun`, and started local daemons by it.
Whoever may rename a directory above the job's could have another program run as the job's user. Under Slurm that path was used for weeks, for each node that came back.

## Options

| Option | Verdict |
|---|---|
| The guard in the path | Any user can read a command line |
| Start the installed Regrow, which hands over safely | Every later release would have to keep this one's hidden commands, and stay installed |
| A line of shell that opens the job directory, checks its owner and mode, and runs the copy through that descriptor | Chosen |

## Fix

`build::words_to_run` gives the words for every start of the running executable: here, through `ssh`, through `srun`, and by a standby launcher. An installed Regrow is run by its name, as before.
The line needs `/bin/sh` and `find` on each machine, and refuses without them. An independent test resumed with a `PATH` that lacked `find`, so that is now sought in the system's own. A job of an earlier release starts its daemons with its own code, so this cannot reach it.

## Test

`builds::after_an_upgrade_no_daemon_is_run_from_a_directory_that_has_taken_the_place_of_the_jobs` has its `ssh` make the swap.
