/* A tightly coupled job that times its steps, for bench/checkpoints.
 *
 *     dips noise|model MIB SECONDS SPREAD
 *
 * Ranks exchange halos in a ring, compute for about 0.15 ms, and change a part of their state. With `noise` that is all of
 * it. Of a `model`, half is smooth fields that change, a sixth is constant grids, and a third is zero, as are the third of the
 * fields' cells that are land. Ranks' sizes lie evenly within SPREAD times MIB on either side of MIB.
 * At the end rank 0 prints a line for each batch of steps, with its seconds and those of its longest step.
 *
 * Times come from the processor's counter, which no replay can repeat, so this is for runs without failures.
 */
#include "cycles.h"
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { HALO = 118, WORK = 100000, BATCH = 100, MOST_BATCHES = 100000, STRIDE = 4099 };

static uint64_t mix(uint64_t word) { return (word ^ word >> 29) * 0x9e3779b97f4a7c15u + 1; }

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argc != 5) fputs("usage: dips noise|model MIB SECONDS SPREAD\n", stderr), MPI_Abort(MPI_COMM_WORLD, 2);
    /* The stride mixes large and small ranks on each machine. */
    double place = size > 1 ? 2.0 * (rank * 7919L % size) / (size - 1) - 1 : 0;
    long words = (atol(argv[2]) << 17) * (1 + place * atof(argv[4])), batches = MOST_BATCHES, at = 0;
    int is_model = !strcmp(argv[1], "model");
    long changing = is_model ? words / 2 : words;
    union { double real; uint64_t bits; } volatile *state = malloc(words * 8);
    uint64_t word = rank, out[HALO] = {0}, in[2][HALO];
    for (long i = 0; i < words; i++)
        if (!is_model) state[i].bits = word = mix(word);
        else if (i < changing ? i % 1500 >= 1000 : i >= words / 3 * 2) state[i].real = 0;
        else state[i].real = 15 + sin(i % 1500 / 300.0 + rank) * cos(i / 1500 / 200.0);

    double *times = calloc(batches, 8), *longest = calloc(batches, 8);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    uint64_t first = real_cycles(), last = first;
    for (long step = 0; step < batches * BATCH; step++) {
        MPI_Request requests[4];
        for (int side = 0; side < 2; side++) {
            int neighbour = (rank + (side ? 1 : size - 1)) % size;
            MPI_Irecv(in[side], HALO, MPI_UINT64_T, neighbour, !side, MPI_COMM_WORLD, requests + side);
            MPI_Isend(out, HALO, MPI_UINT64_T, neighbour, side, MPI_COMM_WORLD, requests + 2 + side);
        }
        MPI_Waitall(4, requests, (MPI_Status[4]){0});
        for (int i = 0; i < WORK; i++) word = mix(word);
        for (int i = 0; i < 8; i++) state[at = (at + STRIDE) % changing].bits ^= (word & 0xffff) | 1;
        uint64_t now = real_cycles();
        times[step / BATCH] += now - last, longest[step / BATCH] = fmax(longest[step / BATCH], now - last), last = now;
        if (step % (10 * BATCH)) continue;
        if (rank == 0 && MPI_Wtime() - began > atol(argv[3])) batches = step / BATCH + 1;
        MPI_Bcast(&batches, 1, MPI_LONG, 0, MPI_COMM_WORLD);
    }
    double tick = (MPI_Wtime() - began) / (last - first);
    for (long batch = 0; rank == 0 && batch < batches; batch++) printf("%f %f\n", times[batch] * tick, longest[batch] * tick);
    MPI_Finalize();
    return 0;
}
