# A console exited with 0 though output was missing or doubled

## How it showed

An independent review of commit 7481b8d found it.
`regrow run` or `regrow attach` exited with 0 after printing too little or too much:

- `attach` while the console that had the lock was paused;
- `run`, after an `attach` on a copy of the job directory, or where `flock` is local to each machine;
- `run`, after `output.journal` was removed;
- `attach` on a journal with one wrong bit, which it also cut off at that place.

## Cause

A console took the end of the journal for the end of the output. Any new console ousted the one that the daemons had. Records did not say
where they belong, and the first unsound one was taken for a torn tail.

## Fix

- Each exit carries the lengths of the rank's stdout and stderr, and the last roster has them. The printer compares them with what it has
  printed. If anything is lacking, its last line says what, and a code of 0 becomes 1. So it does if the program's stderr cannot be written.
- A daemon turns a second console away for as long as the first is there.
- Each record has the job's tag and its position. Readers pass over what is unsound, drop what they have had, and read on in a journal that has been
  removed. Nothing is ever cut off.
- At the end, a console prints what ranks have left in the job directory even if it cannot write the journal. Those pieces now have checksums.

What was damaged or removed is reported, and not brought back: the journal is its only copy.

## Cost

The job directory has format 3, and `Exited`, `Abort`, the roster and the console's replies have changed. A record is about 12 bytes longer.
A console that follows one that was killed gets new output after up to 2 s, or 10 s through relays, and not at once. One that passes over
a torn record waits 3 s first. Speed was not measured.

## Test

In `crates/cli/tests/command/console.rs`: `output_that_ends_too_soon_is_no_success`, `a_stderr_that_cannot_be_written_is_no_success`,
`a_damaged_journal_is_reported_and_kept` and
`a_console_that_cannot_get_the_lock_prints_what_the_ranks_have_left`. The unit tests of `console/journal.rs`.
`output::when_the_journal_is_removed` and `output::when_a_second_console_has_a_copy_of_the_directory`.
An independent review tried a paused console, two that race on copies, a journal that is emptied, replaced or deleted between legs, a directory that is moved or removed,
and stops and crashes with no console or with ranks that have exited. The code was 0 only with every line printed once.
