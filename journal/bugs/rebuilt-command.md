# A command that is rebuilt runs as the new build

## How it showed

The known issues admit it. A tool that a rank runs with `system` was replaced during a stop, and the resumed job ran the new one.

## Cause

Regrow [keeps](../kept-code.md) the code that a restart needs again, which is the rank's and its script's. A command is run from its path.

## Why it is left

No recovery changes which build runs. Replay does not run a command again, and a [second run](command-that-had-changed-a-file.md) halts if the program or one of its libraries is another. So the result is that of a job under MPICH which was paused while the tool was rebuilt.

To keep commands too would differ from MPICH with no failure. A user who mends a broken post-processor during a three-week run, and one who rebuilds it by accident, make the same calls, so no rule can serve both. It was not built.

## Test

`known_issue_a_command_that_is_rebuilt_during_a_stop_stays_the_build_that_the_job_began_with` is expected to fail.
