# A failure halts the job after a command that has only inherited an `eventfd`

An independent tester's job halted at one failure, since that rank had run `system` while it held an `eventfd` without `EFD_CLOEXEC`. The answer is never wrong. This bug is open.

**Cause.** Threads use an `eventfd` in an order that timing decides, so its calls [cannot be receipts](../mappings.md). Replay runs no child, and so cannot make up for one that has added to the counter or read it. Comparing the counter before and after the command would prove nothing, since another thread may have taken what the command added.

**Test.** `a_rank_survives_a_failure_after_a_command_that_has_only_inherited_an_eventfd` is expected to fail.
