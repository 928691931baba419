# Replay read again what a command had taken from a here-document

## How it showed

Found by an independent test of files, stdin and commands. A wrapper gave the program a here-document, and a command took its first line. After a kill the rank read that line in place of the second, with code 0.

## Cause

What a pipe holds after a command is a receipt, but only for pipes of which the rank had both ends.

## Fix

A pipe that the program has inherited for reading is listed too.

## Test

`tests/cases/files/replay-rereads-what-a-command-took-from-stdin`.
