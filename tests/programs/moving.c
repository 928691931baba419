/* Each rank keeps one file open, and in every round moves it to the other of two directories and adds a line to it.
 * In the end `here/RANK` or `there/RANK` counts the rounds from 1. */
#include "testing.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    char names[2][32];
    sprintf(names[0], "here/%d", rank);
    sprintf(names[1], "there/%d", rank);
    int file = open(names[0], O_WRONLY | O_CREAT | O_EXCL, 0666);
    Length length = length_of(argv[1], 1);
    for (long round = 0; has_more(&length, round); round++) {
        REQUIRE(!rename(names[round % 2], names[1 - round % 2]), "%s cannot be moved", names[round % 2]);
        REQUIRE(dprintf(file, "%ld\n", round + 1) > 0, "it cannot be written");
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("round %ld\n", round + 1), fflush(stdout);
        usleep(200000);
    }
    return pass("moving");
}
