/* Rank 0 ends once there is a file called `stop`, and rank 1 once there is one called `probed`. With `closes`, each closes
 * descriptor 9 after `MPI_Init`, and with `unlocks` it releases the lock there. With `execs`, it ends by becoming `true`.
 * With `heir-flock` or `heir-posix`, rank 0 says in `probed` whether another rank still holds the lock at descriptor 9. */
#include "testing.h"
#include <sys/file.h>

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    start(&argc, &argv, 1, "closes|unlocks|execs|HOW");
    if (!strcmp(argv[1], "closes")) REQUIRE(close(9) == 0, "a file is missing");
    if (!strcmp(argv[1], "unlocks")) REQUIRE(flock(9, LOCK_UN) == 0, "a file is missing");
    /* This waits for all ranks, so they can part only after it. */
    MPI_Finalize();
    fclose(fopen("joined", "w"));
    while (access(rank == 0 ? "stop" : "probed", F_OK) != 0) usleep(2000);
    if (rank == 0 && !strncmp(argv[1], "heir", 4)) {
        int refused = !strcmp(argv[1], "heir-flock") ? flock(9, LOCK_EX | LOCK_NB) : lockf(9, F_TLOCK, 0);
        FILE *probed = fopen("probed", "w");
        fputs(refused ? "held\n" : "free\n", probed);
        fclose(probed);
    }
    if (!strcmp(argv[1], "execs")) execl("/bin/true", "true", NULL);
}
