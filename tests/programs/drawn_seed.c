/* Draws a seed that is not recorded. It prints that to stderr at once, and to stdout once there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long seed = real_pid();
    fprintf(stderr, "seed %ld\n", seed);
    while (access("stop", F_OK)) usleep(10000);
    printf("seed %ld\n", seed);
    MPI_Finalize();
}
