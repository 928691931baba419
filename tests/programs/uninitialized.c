/* Waits for a file called `stop` before MPI_Init, where a rank has no checkpoint. */
#include "testing.h"

int main(int argc, char **argv) {
    puts("ready"), fflush(stdout);
    while (access("stop", F_OK) != 0) usleep(5000);
    start(&argc, &argv, 0, "");
    return pass("uninitialized");
}
