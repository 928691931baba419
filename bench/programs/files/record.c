#include "record.h"
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rank, ranks, records;
long bytes;
static char *chosen;
static int is_syncing;
static double began;
static uint64_t digest;

void begin(const char *way, int count, long size, int syncs) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    chosen = strdup(way), records = count, bytes = size, is_syncing = syncs;
    MPI_Barrier(MPI_COMM_WORLD);
    began = MPI_Wtime();
}

void begin_with(int argc, char **argv) {
    if (argc < 4) fprintf(stderr, "usage: %s WAY RECORDS BYTES [sync]\n", argv[0]), exit(2);
    begin(argv[1], atoi(argv[2]), atol(argv[3]), argc > 4);
}

int is_way(const char *name) { return !strcmp(chosen, name); }

void require(int is_true, const char *what) {
    if (!is_true) fprintf(stderr, "rank %d failed: %s\n", rank, what), MPI_Abort(MPI_COMM_WORLD, 1);
}

void fill(float *values, long count, int record) {
    for (long i = 0; i < count; i++) values[i] = 0.37f * (int)i + 1.1f * record + rank;
}

void absorb(const void *data, long len) {
    uint64_t sum = 0, word;
    for (long at = 0; at + 8 <= len; at += 8) memcpy(&word, (const char *)data + at, 8), sum += word ^ at;
    digest = digest * 1000003 + sum;
}

void end_record(const char *path) {
    if (is_syncing && path && *path) {
        int file = open(path, O_RDONLY);
        REQUIRE(file >= 0 && !fsync(file) && !close(file));
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

void finish(void) {
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (!rank) printf("SECONDS %.6f\nRESULT %016lx\n", MPI_Wtime() - began, digest), fflush(stdout);
    MPI_Finalize();
}
