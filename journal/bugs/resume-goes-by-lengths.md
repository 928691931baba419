# A resume took other files of the right lengths

## How it showed

An independent test of the operator's tools found it. A job directory that had been moved to another file system went on in another run's directory, or with a new version of its input. A backup that `cp` had put over a job gave a log with a hole, or a wrong total.

## Cause

What the stop had seen was compared only on some paths through the resume: contents if the job directory was no copy, and lengths and the latest archive if it was.

## Fix

A copied job's files are compared by contents too, and its working directory must still have the job directory in it. Any job is refused if an output or the note of its latest archive has gone back in time.

## Test

Three tests in `between_legs::`, beginning with `a_copied_job_takes_no_file_of_the_right_length_and_other_contents`.
