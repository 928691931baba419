# Root's report overwrote any file that a user had linked to

## How it showed

Found by an independent test of the operator's tools. A user made `JOB/report.html` a link to a file of root's, and root's `regrow report JOB` wrote over that file.
`regrow stop` pruned archives with root's rights too.

## Cause

Root was let into any user's job, on the assumption that the commands which "look" write nothing.

## Fix

Before any command reads another user's job, root becomes that user, and keeps only the capability to read (`cli/src/rights.rs`). The kernel then judges every write, so no command needs a check of its own.
A report that goes where the user can see it is made without that capability, since a link could otherwise show the user another job.

| Option | Why not |
|---|---|
| `O_NOFOLLOW` at each write | It misses links in directories, and each new write would need it |
| Refuse root all but `status` | Operators drain and stop users' jobs |
| Give up every right for good | `--output /root/page.html` worked, and so did a look at a backup in a directory that only root may enter |

## Test

The case `operator/report-as-root-overwrites-a-linked-file`, and `other_users::roots_report_...` in the tests of `crates/cli`.
