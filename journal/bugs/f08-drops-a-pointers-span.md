# `mpi_f08` sent other components from a pointer

Found by an independent test of the fix for `a = pack(...)`. That took the word before an array for the size of its block, and before `cells%salt` that word is another component. It also ended the job for a pointer into three cells.

A size must now be just what `malloc` would give, and must lead from block to block until beyond the array, or to the end of the heap. A program that only gfortran 12 has built is believed.
With another version, both readings can still fit a block of up to 40 bytes, which ends the job.

The tests are `a_pointer_to_a_component_is_right_whatever_the_records_hold_and_however_few_they_are`, and `a_pointer_keeps_its_span_whatever_the_component_before_it_holds` in `span.rs`.
