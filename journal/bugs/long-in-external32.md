# A view of `MPI_LONG` in `external32` failed unnoticed, and writes went astray

An independent tester set a view of `MPI_LONG` in `external32`. The call failed with no warning, later writes went through the former view, and the job exited with 0.

**Cause.** That representation gives a `long` four bytes, and Regrow works out a view's offsets from sizes in memory. So it returned an error. Errors on files are returned by default, and few programs look at them.

**Fix.** Such a view, transfer or query ends the job with `MPI_ERR_CONVERSION` (23) and a line that says what to use instead, whatever the handler.

**Cost.** A program can no longer catch that error and try another type. MPICH gives no error there.

**Test.** `a_view_that_cannot_be_set_for_its_longs_ends_the_job_before_a_write_goes_astray`.

## Still open

The standard's answer needs every datatype to be built again with the file's sizes, which has not been done. MPICH is no guide: it writes four bytes for each `long` but counts eight, so its files have holes and stray bytes, and four values that it had written in two calls were not read back.
The test is `a_long_is_written_in_external32`.
