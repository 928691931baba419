# A script went up from a linked directory to other input

## How it showed

An independent tester found it, with no failure. A job was started in `home/run`, a symbolic link to `scratch/run`. Its script's `cd ../input` led to `scratch/input`,
where it led to `home/input` under MPICH and in the user's shell. The job exited with 0.

## Cause

A shell takes `..` from `PWD`, and Regrow always set that to the path without links.

## Fix

The user's `PWD` is kept if it names the ranks' directory. That costs nothing.

## Test

`install::a_script_goes_up_from_a_linked_directory_as_the_users_shell_does`.
