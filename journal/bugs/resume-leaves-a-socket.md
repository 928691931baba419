# A resume left a local socket's file

## How it showed

An independent test bound a socket to a path after an archive, and cut the power. After the resume, `bind` failed with `EADDRINUSE`.

## Cause

`bind` was not among the calls that make a name.

## Fix

It is now, for ranks, scripts and commands alike (`undoing/calls.rs`).

## Test

`odd_files::a_resume_takes_back_the_file_of_a_local_socket`.
