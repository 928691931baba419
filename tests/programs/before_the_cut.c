/* Two ranks that wait in commands, so that a test decides in which order a stop captures them. Rank 1 has out/state open.
 * Each waits for a file called goRANK. Rank 0's command then runs the file `change`, before that rank can be captured. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    char text[4] = "";
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    /* Its time is a quarter past a whole second. */
    if (rank == 0 && system("mkdir -p out && echo old text >out/state && touch -d @1000000000.25 out/state")) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    int state = rank == 1 ? open("out/state", O_RDONLY) : -1;
    MPI_Barrier(MPI_COMM_WORLD);
    if (system(rank == 0 ? "touch out/waits0; until [ -e go0 ]; do sleep 0.1; done; . ./change"
                         : "touch out/waits1; until [ -e go1 ]; do sleep 0.1; done; sleep 0.5"))
        abort();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && read(state, text, 3) != 3) abort();
    if (rank == 1) printf("RESULT %s\n", text);
    return MPI_Finalize();
}
