# A receive into a function's pointer ended the job

Found by an independent test of the check for gfortran's copies. A pointer that a function returns keeps its own bounds, so one that is counted from 0 looks like a copy.

`mpifort` [sees that it is none](../asking-gfortran.md), and sends that call to a name that does not check. A file that is compiled without `mpifort` is still refused when it runs.

The tests are the case of this name, and `fortran_arguments::mpifort_takes_a_functions_pointer_and_a_copy_that_is_never_passed`.
