# A test could not run the program that it had just copied

## How it showed

The project's own tests found it. `near_the_time_limit_the_job_stops_and_is_requeued` failed once on a busy computer with "Text file busy", after the job itself had ended well.

## Cause

The tests are threads of one process. One had the copy open for writing while another started a child, which kept that descriptor until its `exec`. The kernel runs no file that is open for writing.

## Fix

`cp` writes such copies (`Program::copy_to`), so the tests' process never has them open. No check, limit or workload has changed, and neither has Regrow.

## Test

The race was seen once, and has no test of its own. `batch::` and `doctor::` use the copies.

An independent review found that only the way of copying has changed, and that a failed copy still fails the test.
