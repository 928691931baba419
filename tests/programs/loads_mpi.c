/* Loads MPI with dlopen, as R and Java do. It looks for `joined` first, and makes that after `MPI_Init`. It ends once
 * there is a file called `stop`. */
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int has_seen = access("joined", F_OK) == 0;
    void *mpi = dlopen("libmpich.so.12", RTLD_NOW | RTLD_GLOBAL);
    ((int (*)(void *, void *))dlsym(mpi, "MPI_Init"))(NULL, NULL);
    fclose(fopen("joined", "w"));
    while (access("stop", F_OK) != 0) usleep(2000);
    printf("seen %d\n", has_seen);
    return ((int (*)(void))dlsym(mpi, "MPI_Finalize"))();
}
