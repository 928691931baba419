/* Stands for a library of another MPI. */
#include <unistd.h>

__attribute__((constructor)) static void refuse(void) { _exit(9); }
