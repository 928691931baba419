/* In each round every rank appends the same line to one file, and they race to create a name and then to remove it.
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

static void require_one_winner(int has_won, const char *race) {
    MPI_Allreduce(MPI_IN_PLACE, &has_won, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    REQUIRE(has_won == 1, "%d ranks won the race to %s a name", has_won, race);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    mkdir("out", 0777);
    int log = open("out/ticks", O_WRONLY | O_CREAT | O_APPEND, 0666);
    long round = 0;
    for (int goes_on = 1; goes_on; round++) {
        REQUIRE(write(log, "tick\n", 5) == 5, "the log cannot be written");
        char name[32];
        sprintf(name, "out/%ld", round);
        int made = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
        close(made);
        require_one_winner(made >= 0, "create");
        require_one_winner(unlink(name) == 0, "remove");
        usleep(2000);
        goes_on = access("stop", F_OK) != 0;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("RESULT after %ld\n", round);
    MPI_Finalize();
}
