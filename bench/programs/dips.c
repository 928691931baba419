/* The time that a tightly coupled job loses at each checkpoint.
 *
 *     regrow run -n 20 --machines 5 --checkpoint-every 8s -- ./dips noise|model MIB SECONDS
 *
 * Ranks exchange halos in a ring, compute for about 0.15 ms, and change a part of their state. With `noise` that is all of
 * it. Of a `model`, a third is constant grids, a sixth is zero, and half is smooth fields that change. A checkpoint begins
 * with a step of over 15 ms, after at least six seconds without the beginning of another. Its cost is all the time from there
 * to the next that is beyond the pace of the last second before a checkpoint. Rank 0 prints
 *
 *     DIPS step_us=171 pauses_ms=260,151,149 lost_ms=690,410,402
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

enum { HALO = 118, WORK = 100000, BATCH = 100, QUIET = 50, MOST_BATCHES = 100000, STRIDE = 4099 };

static uint64_t mix(uint64_t word) { return (word ^ word >> 29) * 0x9e3779b97f4a7c15u + 1; }

/* Each batch of steps has its time, and that of its longest step, in ms. */
static void report(const double *times, const double *longest, long batches) {
    double since = INFINITY, usual = 0, *pauses = calloc(batches, 8), *totals = calloc(batches, 8);
    long count = 0, *starts = calloc(batches + 1, sizeof(long));
    for (long batch = QUIET; batch < batches; since += times[batch++]) {
        if (longest[batch] > 15 && since > 6000) starts[count++] = batch, since = 0;
        if (count) pauses[count - 1] = fmax(pauses[count - 1], longest[batch]), totals[count - 1] += times[batch];
    }
    starts[count] = batches;
    for (long i = 1; i < count; i++)
        for (long batch = starts[i] - QUIET; batch < starts[i]; batch++) usual += times[batch] / QUIET / (count - 1);
    printf("DIPS step_us=%.0f", usual * 1000 / BATCH);
    for (long i = 0; i < count; i++) printf("%s%.0f", i ? "," : " pauses_ms=", pauses[i]);
    for (long i = 0; i < count; i++) printf("%s%.0f", i ? "," : " lost_ms=", totals[i] - usual * (starts[i + 1] - starts[i]));
    puts("");
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argc != 4) fputs("usage: dips noise|model MIB SECONDS\n", stderr), MPI_Abort(MPI_COMM_WORLD, 2);
    long words = atol(argv[2]) << 17, batches = MOST_BATCHES, at = 0;
    int is_model = !strcmp(argv[1], "model");
    long changing = is_model ? words / 2 : words;
    union { double real; uint64_t bits; } volatile *state = malloc(words * 8);
    uint64_t word = rank, out[HALO] = {0}, in[2][HALO];
    for (long i = 0; i < words; i++)
        if (!is_model) state[i].bits = word = mix(word);
        else state[i].real = i < words / 6 * 5 ? 15 + sin(i % 1500 / 300.0 + rank) * cos(i / 1500 / 200.0) : 0;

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
    double tick_ms = (MPI_Wtime() - began) * 1000 / (last - first);
    for (long batch = 0; batch < batches; batch++) times[batch] *= tick_ms, longest[batch] *= tick_ms;
    if (rank == 0) report(times, longest, batches);
    MPI_Finalize();
    return 0;
}
