# An error in the dynamic loader was taken for a divergence

## How it showed

An independent review of [the fix for short outages](short-outage.md) found it.
A rank with no checkpoint restarted while the file server gave errors. The job halted, and said that replay had diverged.

## Cause

The loader does not try again. It prints a line and exits, before any of Regrow's code is in the process.

## Fix

The daemon knows that line. If a restarted rank prints it before `MPI_Init`, with an error of a file server, the line is dropped and the rank is started
on another machine.

## Cost

A script that sends the line to a file still halts the job, and so does an error on every machine that is tried.

## Test

`faults::outages::a_start_outlasts_an_error_that_the_dynamic_loader_meets`.
An independent review only read this fix. The loader prints that line before any locale is set.
`so_it_does_if_a_script_sends_the_loaders_line_to_a_file` is expected to fail.
