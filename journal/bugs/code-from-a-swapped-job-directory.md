# A daemon ran code from a directory that had taken its job's place

An independent review found it in the manual, which admitted it. In a group's project directory, any member can rename a running job's directory and put another there.
A pin in that decided which plugin the ranks loaded next. A daemon that started again also read its description, and perhaps its own program, by a path that it had checked a moment before.

## Options

| Option | Verdict |
|---|---|
| Refuse a job below a directory that others may write in | That is where most clusters' users must work |
| Check the directory before each answer | A rank opens the path later, and a swap can come in between |
| Hand ranks a path through the daemon's descriptor | A rank in another user namespace may not use that, and it goes stale when the file system is mounted again |
| A secret part in the path | Chosen |

## Fix

Each leg has a directory whose name follows from its key, and daemons reach the code as `JOB/guard-SECRET/../code`. Only the job's user can list that name, so in any other directory the path leads nowhere, whenever it is used.
The job then does without its copies, as when they are gone. The kernel shows the plain path, so checkpoints have no guard in their mappings.

Before the key is known, the directory is opened first, then checked, and then read through that descriptor. A checkpoint in an archive must be the user's own file.

A command line cannot hold a secret, so [the job's copy of Regrow](copy-of-regrow-run-by-name.md) is started in another way.

## Test

`builds::no_code_is_run_from_a_directory_that_has_taken_the_place_of_the_jobs` plants another build of a plugin. It replaces an expected failure that asked for the first option.
