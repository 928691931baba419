# A filter that printed halted a second recovery

## How it showed

An independent test of wrappers killed ranks again and again under `./model | tee raw | grep 0 | cat -n`. Nine of ten jobs halted, saying that what the rank printed differed. So did a job whose monitor printed beside the model.

## Cause

A replay must have printed all lines that have a *place* among the rank's calls before it gets a lease. The lines of a rank with a script have none, but a restored rank's board does not say that it has one. So it placed its companions' lines.
Its own successor's `tee` then waited for a lease before it passed them on, and the lease waited for the lines.

## Fix

A rank that restores companions says that its output has no places, as its first incarnation did. Every byte is still compared.

## Still open

A monitor and a rank that both print to stdout share one stream, and a replay mixes their lines otherwise. That halts the job. Each would need a stream of its own.

## Test

`companions::a_filter_that_writes_a_file_and_prints_is_restored_again_and_again`. `known_issue_a_rank_survives_a_failure_after_a_monitor_has_printed_among_its_lines` is expected to fail.
