/* The traffic that was measured in a small case of the ocean model ROMS: four neighbours, first west and east and then south and north,
 * with blocking sends. Nine messages in ten are under 1 KiB, but two thirds of the bytes are in those over 8 KiB, and the mean is 2 KB.
 * Each step is one exchange. Surface fields take most steps, and whole columns of water take a few in a row.
 */
#include "state.h"
#include <unistd.h>

static const char USAGE[] = "usage: ocean [-s steps] [-w work per step] [-m MiB of state] [-p steps between progress lines]\n";

enum { STEPS_OF_TIDE = 140, STEPS_OF_COLUMNS = 10, LONGEST = 32 << 10, WORK_OF_COLUMNS = 8 };

/* The two axes differ, as do the fields that are exchanged together. */
static int words_of(long step, int axis) {
    int turn = step % STEPS_OF_TIDE;
    int bytes = turn < STEPS_OF_COLUMNS ? 9600 * (1 + turn % 3) : 360 + 200 * (turn % 4);
    return (axis ? bytes : bytes * 7 / 8) / 8;
}

int main(int argc, char **argv) {
    long steps = 20000, work = 0, mib = 1, progress = 0;
    int rank, size, dims[2] = {0, 0};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "s:w:m:p:")) != -1;) {
        switch (option) {
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'p': progress = atol(optarg); break;
        default: steps = 0;
        }
    }
    if (steps < 1 || mib < 1) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }

    MPI_Dims_create(size, 2, dims);
    int row = rank / dims[1], column = rank % dims[1];
    int neighbour[2][2] = {{row * dims[1] + (column + dims[1] - 1) % dims[1], row * dims[1] + (column + 1) % dims[1]},
                           {(rank + size - dims[1]) % size, (rank + dims[1]) % size}};
    static uint64_t in[2][LONGEST / 8], out[2][LONGEST / 8];
    struct state state = state_of(mib);
    seed(&state, rank);

    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Wtime();
    for (long step = 0; step < steps; step++) {
        uint64_t received = 0;
        for (int axis = 0; axis < 2; axis++) {
            int words = words_of(step, axis);
            MPI_Request receives[2];
            for (int side = 0; side < 2; side++)
                MPI_Irecv(in[side], words, MPI_UINT64_T, neighbour[axis][side], 2 * axis + !side, MPI_COMM_WORLD, &receives[side]);
            for (int side = 0; side < 2; side++) {
                pack(&state, out[side], words, side);
                MPI_Send(out[side], words, MPI_UINT64_T, neighbour[axis][side], 2 * axis + side, MPI_COMM_WORLD);
            }
            for (int side = 0; side < 2; side++) {
                MPI_Wait(&receives[side], MPI_STATUS_IGNORE);
                received = mix(received + unpack(in[side], words, 0));
            }
        }
        compute(&state, received, step % STEPS_OF_TIDE < STEPS_OF_COLUMNS ? WORK_OF_COLUMNS * work : work);
        if (step % STEPS_OF_TIDE == STEPS_OF_TIDE - 1) reduce(&state);
        if (progress && rank == 0 && step % progress == 0) print_progress(&state, step);
        MPI_Wtime(); /* For stopwatch.c. */
    }
    print_result(&state, "ocean", rank);
    MPI_Finalize();
}
