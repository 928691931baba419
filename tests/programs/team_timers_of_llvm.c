/* The same under GNU's runtime, with the functions by which Regrow knows LLVM's and Intel's.
 * Like those, it writes to shared memory as it starts. */
#include <fcntl.h>
#include <omp.h>
#include <sys/mman.h>

void __kmpc_fork_call(void) {}
int __kmpc_global_num_threads(void *location) { return omp_get_num_threads(); }

#include "team_timers.c"

__attribute__((constructor)) static void register_runtime(void) {
    char name[64];
    sprintf(name, "/__KMP_REGISTERED_LIB_%d_%d", getpid(), getuid());
    int file = shm_open(name, O_CREAT | O_RDWR, 0600);
    if (ftruncate(file, 1024)) abort();
    char *text = mmap(NULL, 1024, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    strcpy(text, "here"), munmap(text, 1024), close(file), shm_unlink(name);
}
