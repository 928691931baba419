/* The same under GNU's runtime, with the functions by which Regrow knows LLVM's and Intel's. */
#include <omp.h>

void __kmpc_fork_call(void) {}
int __kmpc_global_num_threads(void *location) { return omp_get_num_threads(); }

#include "team_timers.c"
