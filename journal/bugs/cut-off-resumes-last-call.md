# A cut-off resume's last call could land unnoticed

## How it showed

A review of the resume's lease found it.

## Cause

The lease stops the next call, but nothing can fence one that a file server's client has begun.

## Fix

A resume that has files to put back on a server leaves a note while it does. One that takes over from another computer keeps that note, and the job ends with a doubt unless the user has deleted it. The call can still land.

## Test

`between_legs::a_resume_that_was_cut_off_on_another_computer_leaves_a_doubt_until_its_note_is_deleted` begins with such a note. No test cuts a link in the middle of a call.
