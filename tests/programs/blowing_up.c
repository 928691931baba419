/* A ring with most of the habits that replay has to cover. Once there is a file `blow`, rank 1 makes a NaN, which travels
 * on. Rank 3 notices it, and ends in the way that the argument names. Each rank prints what it has got so far. */
#include "testing.h"
#include <fcntl.h>
#include <math.h>
#include <omp.h>

enum { CELLS = 64, FORCING = 3 << 20, RECORD = 256 << 10 };

static double level[CELLS], drain = -1;
static uint64_t digest;

static void step(double inflow) {
#pragma omp parallel for num_threads(2)
    for (int cell = 0; cell < CELLS; cell++) {
        double depth = cell == CELLS - 1 ? 2 - drain : 1;
        level[cell] = (level[cell] + inflow) / 2 + sqrt(depth); /* the first NaN */
    }
}

static void use_files(long round) {
    static unsigned char record[RECORD];
    char name[32];
    int forcing = open("forcing", O_RDONLY);
    REQUIRE(pread(forcing, record, RECORD, round % (FORCING / RECORD) * RECORD) == RECORD, "no forcing");
    close(forcing);
    digest = mix(digest, record[round % RECORD]);
    sprintf(name, "history.%d", rank);
    FILE *history = fopen(name, round % 3 ? "a" : "w"), *scratch = tmpfile();
    REQUIRE(history && scratch, "no file");
    fprintf(history, "%ld\n", round), fprintf(scratch, "%ld\n", round), rewind(scratch);
    digest = mix(digest, fgetc(scratch));
    fclose(history), fclose(scratch);
    if (rank == 3) digest = mix(digest, system("echo >> commands"));
}

static void end(const char *how) {
    FILE *report = fopen("report", "w");
    fprintf(report, "a NaN\n"), fflush(report);
    printf("rank %d has a NaN, after %" PRIx64 "\n", rank, digest), fflush(stdout);
    if (!strcmp(how, "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (!strcmp(how, "crash")) *(volatile int *)0 = 0;
    exit(atoi(how));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "abort|crash|CODE");
    long *count, one = 1, before;
    MPI_Win window;
    MPI_Win_allocate(sizeof *count, sizeof *count, MPI_INFO_NULL, MPI_COMM_WORLD, &count, &window);
    *count = 0;
    if (rank == 0) {
        unsigned char *bytes = malloc(FORCING);
        FILE *forcing = fopen("forcing", "w");
        fill(bytes, FORCING, 1), fwrite(bytes, 1, FORCING, forcing), fclose(forcing), free(bytes);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (long round = 0;; round++) {
        double inflow;
        int has_come = 0;
        MPI_Request sent;
        if (is_told("blow") && rank == 1) drain = 3;
        MPI_Isend(&level[CELLS - 1], 1, MPI_DOUBLE, along(1), 5, MPI_COMM_WORLD, &sent);
        for (int polls = 0; !has_come && polls < 3; polls++, digest++)
            MPI_Iprobe(MPI_ANY_SOURCE, 5, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
        MPI_Recv(&inflow, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 5, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&sent, MPI_STATUS_IGNORE);
        if (rank == 3 && isnan(inflow)) end(argv[1]);
        step(inflow);
        MPI_Win_lock(MPI_LOCK_SHARED, 3, 0, window);
        MPI_Fetch_and_op(&one, &before, MPI_LONG, 3, 0, MPI_SUM, window);
        MPI_Win_unlock(3, window);
        digest = pass_round(mix(mix(digest, before), bits_of(MPI_Wtime())));
        if (round % 8 == 0) {
            use_files(round / 8);
            printf("rank %d round %ld: %" PRIx64 "\n", rank, round, digest), fflush(stdout);
        }
        usleep(2000);
    }
}
