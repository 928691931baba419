/* Once there is a file called `stop`, the main thread ends after MPI_Finalize, and another a moment later. */
#include "testing.h"
#include <pthread.h>

static void *linger(void *unused) {
    usleep(500000);
    return unused;
}

int main(int argc, char **argv) {
    pthread_t thread;
    start(&argc, &argv, argc - 1, "");
    while (!is_told("stop")) usleep(10000);
    MPI_Finalize();
    pthread_create(&thread, NULL, linger, NULL);
    pthread_exit(NULL);
}
