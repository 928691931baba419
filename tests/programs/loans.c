/* Rank 0 sends rank 1 long messages until there is a file `stop`. Once there is a file `compute` it sends many at once,
 * and rank 1 takes none until there is a file `return`. Every byte is checked. With `fork`, the ranks fork instead. */
#include "testing.h"
#include <sys/wait.h>

enum { LENGTH = 1100000, MANY = 48 };

static void transfer(int count) {
    static unsigned char message[LENGTH];
    static long number;
    for (long end = number + count; number < end; number++) {
        if (rank == 0) {
            fill(message, LENGTH, number);
            MPI_Send(message, LENGTH, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(message, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            REQUIRE(is_filled(message, LENGTH, number), "message %ld is wrong", number);
        }
    }
}

static int count_logs(void) {
    int count = 0;
    for (int number = 0; number < 1024; number++) {
        char path[32], target[64] = "";
        sprintf(path, "/proc/self/fd/%d", number);
        count += readlink(path, target, sizeof target - 1) > 0 && strstr(target, "regrow-link");
    }
    return count;
}

static void fork_and_count_logs(void) {
    int status;
    if (!fork()) _exit(count_logs());
    wait(&status);
    REQUIRE(WEXITSTATUS(status) == 1, "its child has %d logs", WEXITSTATUS(status));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "spill|fork");
    while (!is_told("compute")) transfer(1);
    if (!strcmp(argv[1], "fork")) return fork_and_count_logs(), pass("loans");
    while (rank == 1 && access("return", F_OK)) usleep(10000);
    transfer(MANY);
    while (!is_told("stop")) transfer(1);
    return pass("loans");
}
