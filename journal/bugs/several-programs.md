# `regrow run` ran only the first of several programs

## How it showed

An independent review of commit 7481b8d found it.
`regrow run -n 1 -- ./ocean : -n 2 ./ice` ran `./ocean` alone, with the rest as its arguments, and exited with 0.
Other launchers take that line for a job of two programs.

## Cause

Only `mpiexec` looked for the `:`.

## Fix

`regrow run`, `init` and `doctor` refuse it too, with code 2, before anything is written.

## Cost

A program can no longer be given a lone `:` as an argument on the command line. A script that starts it can pass one.

## Test

`bad_input::several_programs_in_one_job`, in `crates/cli/tests/command`.
