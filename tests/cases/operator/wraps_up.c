/* It runs until there is a file called `end`. After SIGTERM it finishes its period, which takes 25 s, and ends early. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_told;
static void tell(int number) { is_told = 1; }

int main(int argc, char **argv) {
    int rank, left = 250;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    signal(SIGTERM, tell);
    while (left > 0) {
        usleep(100000);
        if (rank == 0) left = access("end", F_OK) == 0 ? 0 : left - is_told;
        MPI_Bcast(&left, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
