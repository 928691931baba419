/* All ranks but the last pass a digest round, with named receives alone. After a quick start, which earns long forecasts, rank 0
 * is so slow that it never waits. It ends the run when it has had SIGUSR1, or else after 3,000 slow steps, which is a failure.
 *
 * The last rank makes a synchronous send once there is a file called `send`. Rank 0 waits for that receive only at the end. */
#include "testing.h"
#include <signal.h>

static volatile sig_atomic_t is_signalled;
static void note(int number) { is_signalled = number > 0; }

int main(int argc, char **argv) {
    signal(SIGUSR1, note);
    start(&argc, &argv, 0, "");
    int ring = size - 1, is_over = 0;
    MPI_Request open = MPI_REQUEST_NULL;
    if (rank == ring) {
        while (access("send", F_OK)) usleep(20000);
        MPI_Ssend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        puts("sent"), fflush(stdout);
        return pass("slowest rank");
    }
    if (rank == 0) MPI_Irecv(NULL, 0, MPI_INT, ring, 0, MPI_COMM_WORLD, &open);
    for (int step = -8000, left = -1; !is_over; step++) {
        if (rank == 0 && step >= 0) printf("step %d\n", step), fflush(stdout), usleep(10000);
        REQUIRE(step < 3000, "the signal has not come");
        /* How many steps are left goes round, so that all end in the same one. */
        if (rank == 0 && is_signalled && left < 0) left = ring;
        int heard;
        MPI_Sendrecv(&left, 1, MPI_INT, (rank + 1) % ring, 0, &heard, 1, MPI_INT, (rank + ring - 1) % ring, 0, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        if (heard > left) left = heard;
        is_over = left >= 0 && left-- == 0;
    }
    MPI_Wait(&open, MPI_STATUS_IGNORE);
    return pass("slowest rank");
}
