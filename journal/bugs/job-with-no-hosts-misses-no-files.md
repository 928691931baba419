# A job with no hosts did not miss its files on another computer

## How it showed

A review of the documents found it. Such a job appended to a new, empty file in the place of one that had not been taken along, and ended with 0.

## Cause

To save time, it did not list its changes beside the job directory.

## Fix

It lists them like any others. A rank that arrives on a computer of another name lists those that are not there as lost.

## Test

`between_legs::a_job_with_no_hosts_misses_on_another_computer_what_it_left_beside_its_directory`
