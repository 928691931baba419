/* The yardstick as coastal models write it: receives name their source, and are completed by MPI_Waitany,
 * MPI_Waitsome or a loop of tests. It prints the same RESULT as ../halo.c with the same -s, -w and -m.
 */
#include "grid.h"
#include <string.h>
#include <unistd.h>

static const char USAGE[] = "usage: edges [-s steps] [-w work per step] [-m MiB of state] [-p steps between progress lines]\n"
                            "             [-c waitany|waitsome|testall|testany|testsome]\n";
static const char *const NAMES[COMPLETIONS] = {"", "waitany", "waitsome", "testall", "testany", "testsome"};

int main(int argc, char **argv) {
    long steps = 20000, work = 0, mib = 1, progress = 0;
    enum completion completion = WAITANY;
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "s:w:m:c:p:")) != -1;) {
        switch (option) {
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'p': progress = atol(optarg); break;
        case 'c':
            for (completion = COMPLETIONS - 1; completion != WAITALL && strcmp(optarg, NAMES[completion]);) completion--;
            break;
        default: steps = 0;
        }
    }
    if (steps < 1 || mib < 1 || completion == WAITALL) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }

    static struct grid grid;
    find_neighbours(&grid, rank, size);
    struct state state = state_of(mib);
    seed(&state, rank);

    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Wtime();
    for (long step = 0; step < steps; step++) {
        compute(&state, exchange(&grid, &state, completion), work);
        if (step % STEPS_PER_REDUCTION == STEPS_PER_REDUCTION - 1) reduce(&state);
        if (progress && rank == 0 && step % progress == 0) print_progress(&state, step);
        MPI_Wtime(); /* As the yardstick does, and for stopwatch.c. */
    }
    print_result(&state, "halo", rank);
    MPI_Finalize();
}
