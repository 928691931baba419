# The file that a filter writes

**Decision:** what a rank prints to a filter that writes a file is a change, and waits for the rank's receipts. After a restore, that file counts as wrong until the filter has got as far as before.
The code is `crates/interpose/src/script/companions/feeding.rs` and `crates/node/src/companions/unconfirmed.rs`.

## The problem

Under `./model | filter >log`, a lost rank [could leave lines](bugs/filter-keeps-a-lost-ranks-lines.md) that its successor never printed. The first fix had the filter ask, as it closed its file, whether it had come to the end.
A shell's loop closes its file by `dup2`, and a filter that is killed closes nothing. Both gave a stale line and code 0.

There are two causes. The line may rest on receipts that were lost with the machine, so that a faithful successor prints less. Or the successor is not faithful, because something was not recorded.

## Options

| Option | Verdict |
|---|---|
| Ask at more calls | A filter that is killed makes none |
| Cut the file back at a restore | Others may have read those lines, and would see the file shrink |
| A receipt with a digest for each write to the pipe, and a halt if replay writes less | The first plan. It covers only the rank's main thread: not a handler, another thread, or a monitor that feeds the filter. And a program whose threads print in any order would halt, where it now survives |
| Have the restored rank measure the file | It must first outwait its predecessor's lease, and would stand still for that long. A lease is also withheld on new ground |
| **The keeper watches the offsets** | Chosen for the second cause. It shares each file's description, so it needs nothing from the filter |
| **The rank waits for its receipts, and makes none** | Chosen for the first cause. Replay does not depend on it, so it may be left out where it cannot be done |

The keeper lists the files on the board before any filter runs, and strikes each off once its offset has come to the length that it had when the predecessor's lease was over.
The daemon makes a doubt of what is left as the rank exits. A checkpoint has the list too, since a filter may close its file before the next failure.

Only a file that was opened as by `>` is watched, since one that is also read may rightly be left in the middle. So a filter's write to any other raises the fence.

The wait costs one round trip to the loggers for each such write that follows a new receipt, as for a change to a file. It was not timed.
Before it, a job that was told to end just after a machine's loss gave a doubt in the one run that was tried. It now ends with 0 and the right file.

## A trusted monitor

After `exec >log; ./monitor & ./model`, the two share one offset. A restored rank went back to its own last write, and wrote over the monitor's later lines.
It cannot go on at the end instead: a run of its writes has no receipts, so those bytes may be its own. To fence the monitor's writes would miss one that is unwatched, which is what `--trust` is for.
So `--trust` no longer covers such a process. The first checkpoint warns of it, and says how to give it a log of its own. That also halts a job whose monitor would never have written there.

## Tests

`companions::a_filter_that_writes_a_file_gets_no_line_before_the_ranks_receipts_are_saved` and the tests after it, and `companions::a_failure_halts_the_job_if_a_trusted_helper_shares_the_ranks_place_in_its_log`.
