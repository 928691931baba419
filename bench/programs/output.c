/* What output adds to a step of a halo exchange.
 *
 *     mpicc -O2 bench/programs/output.c -o output -lnetcdf
 *     regrow run -n 5 --machines 5 [--protection off] -- ./output DIRECTORY [STEPS [KIND...]]
 *
 * Each kind of output is timed for STEPS steps, with its files in DIRECTORY. Rank 0 prints to stderr the mean and the
 * median of its steps, in microseconds. They are timed by the processor's counter, which no MPI library can touch.
 */
#include "cycles.h"
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { CELLS = 8192, HALO = 118, PROBES = 16, STEPS_IN_A_RECORD = 100 };
enum kind { NONE, STDOUT, LOG, LOGS, APPEND, STATUS, COLLECTIVE, NETCDF, KINDS };

static const char *const NAMES[KINDS] = {
    [NONE] = "none",
    [STDOUT] = "stdout",         /* rank 0 prints a line in each step, and flushes it */
    [LOG] = "log",               /* the same to a file */
    [LOGS] = "logs",             /* every rank does, to a file of its own */
    [APPEND] = "append",         /* rank 0 does, to a file that it opened for appending */
    [STATUS] = "status",         /* rank 0 writes each line over the last */
    [COLLECTIVE] = "collective", /* MPI_File_write_at_all of 128 bytes a rank in each step */
    [NETCDF] = "netcdf",         /* rank 0 gathers the field, and writes and syncs a record, every 100 steps */
};

static int rank, ranks;
static double field[CELLS + 2 * HALO], next[CELLS + 2 * HALO];

static void advance(void) {
    int left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
    MPI_Request requests[4];
    MPI_Irecv(field, HALO, MPI_DOUBLE, left, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(field + HALO + CELLS, HALO, MPI_DOUBLE, right, 1, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(field + CELLS, HALO, MPI_DOUBLE, right, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Isend(field + HALO, HALO, MPI_DOUBLE, left, 1, MPI_COMM_WORLD, &requests[3]);
    MPI_Status statuses[4];
    MPI_Waitall(4, requests, statuses);
    for (int sweep = 0; sweep < 16; sweep++) {
        for (int cell = HALO; cell < HALO + CELLS; cell++)
            next[cell] = (field[cell - 1] + 2 * field[cell] + field[cell + 1]) / 4;
        memcpy(field + HALO, next + HALO, CELLS * sizeof *field);
    }
}

static void require(int holds, const char *path) {
    if (holds) return;
    fprintf(stderr, "%s cannot be written\n", path);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static int create_history(const char *path, int *variable) {
    int history, dimensions[2];
    require(!nc_create(path, NC_CLOBBER | NC_64BIT_OFFSET, &history), path);
    nc_def_dim(history, "time", NC_UNLIMITED, &dimensions[0]);
    nc_def_dim(history, "cell", (size_t)ranks * CELLS, &dimensions[1]);
    nc_def_var(history, "height", NC_DOUBLE, 2, dimensions, variable);
    require(!nc_enddef(history), path);
    return history;
}

static int compare(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static void measure(enum kind kind, const char *directory, int steps, double ticks_in_a_microsecond) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s.%d", directory, NAMES[kind], kind == LOGS ? rank : 0);
    double *times = malloc(steps * sizeof *times), *whole = malloc(ranks * CELLS * sizeof *whole), total = 0;
    FILE *log = kind == STDOUT && rank == 0 ? stdout : NULL;
    MPI_File shared = MPI_FILE_NULL;
    int history = -1, variable = -1;
    if (kind == LOGS || (rank == 0 && (kind == LOG || kind == APPEND || kind == STATUS)))
        require((log = fopen(path, kind == APPEND ? "a" : "w")) != NULL, path);
    if (kind == COLLECTIVE)
        require(!MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &shared), path);
    if (kind == NETCDF && rank == 0) history = create_history(path, &variable);

    MPI_Barrier(MPI_COMM_WORLD);
    for (int step = 0; step < steps; step++) {
        unsigned long long start = real_cycles();
        advance();
        if (log) {
            if (kind == STATUS) rewind(log);
            fprintf(log, "step %8d height %24.17e\n", step, field[HALO]);
            fflush(log);
        } else if (kind == COLLECTIVE) {
            MPI_Offset offset = ((MPI_Offset)step * ranks + rank) * PROBES * sizeof *field;
            require(!MPI_File_write_at_all(shared, offset, field + HALO, PROBES, MPI_DOUBLE, MPI_STATUS_IGNORE), path);
        } else if (kind == NETCDF && step % STEPS_IN_A_RECORD == 0) {
            size_t corner[2] = {step / STEPS_IN_A_RECORD, 0}, edges[2] = {1, (size_t)ranks * CELLS};
            MPI_Gather(field + HALO, CELLS, MPI_DOUBLE, whole, CELLS, MPI_DOUBLE, 0, MPI_COMM_WORLD);
            require(rank != 0 || !(nc_put_vara_double(history, variable, corner, edges, whole) || nc_sync(history)), path);
        }
        total += times[step] = (real_cycles() - start) / ticks_in_a_microsecond;
    }

    if (log && log != stdout) fclose(log);
    if (kind == COLLECTIVE) MPI_File_close(&shared);
    if (history >= 0) nc_close(history);
    if (kind != NONE && kind != STDOUT && (rank == 0 || kind == LOGS)) unlink(path);
    qsort(times, steps, sizeof *times, compare);
    if (rank == 0) fprintf(stderr, "%-10s mean %8.1f median %8.1f\n", NAMES[kind], total / steps, times[steps / 2]);
    free(times), free(whole);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const char *directory = argc > 1 ? argv[1] : ".";
    int steps = argc > 2 ? atoi(argv[2]) : 5000;
    for (int cell = 0; cell < CELLS; cell++) field[HALO + cell] = 1 + rank + cell % 7;

    double began = MPI_Wtime(), first_tick = real_cycles();
    usleep(200000);
    double rate = (real_cycles() - first_tick) / (MPI_Wtime() - began) / 1e6;
    for (int step = 0; step < steps; step++) advance();
    for (enum kind kind = 0; kind < KINDS; kind++) {
        int is_wanted = argc <= 3;
        for (int index = 3; index < argc; index++) is_wanted |= !strcmp(argv[index], NAMES[kind]);
        if (is_wanted) measure(kind, directory, steps, rate);
    }
    MPI_Finalize();
}
