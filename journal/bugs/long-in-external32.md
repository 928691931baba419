# A view of `MPI_LONG` in `external32` failed unnoticed, and writes went astray

An independent tester set a view of `MPI_LONG` in `external32`. The call failed with no warning, later writes went through the former view, and the job exited with 0.

**Cause.** That representation gives a `long` four bytes, and Regrow works out a view's offsets from sizes in memory. So it returned an error. Errors on files are returned by default, and few programs look at them.

**Fix.** At first such a view ended the job. Now its datatypes are made again from elements of the file's sizes (`mpi/src/datatype/portable.rs`), as the standard says.
MPICH is no guide: it writes four bytes for each `long` but counts eight, so its files have holes and stray bytes, and four values that it had written in two calls were not read back.

**Test.** `a_long_is_written_in_external32`, and `longs_in_external32_make_the_file_that_integers_of_32_bits_would_through_any_view`, which has replaced the test that demanded the end of the job.
