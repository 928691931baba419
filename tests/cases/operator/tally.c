/* Adds the number in DIR/namelist to that in DIR/state, 100 times. It takes SIGTERM as a mere notice. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void notice(int signal) {}

static FILE *open_in(const char *directory, const char *name, const char *how) {
    char path[99];
    sprintf(path, "%s/%s", directory, name);
    return fopen(path, how);
}

int main(int argc, char **argv) {
    int rank, rate, total = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    signal(SIGTERM, notice);
    for (int step = 1; step <= 100; step++) {
        if (!rank) {
            FILE *in = open_in(argv[1], "namelist", "r"), *state = open_in(argv[1], "state", "r+");
            if (fscanf(in, "%d", &rate) + fscanf(state, "%d", &total) != 2) return 9;
            rewind(state), fprintf(state, "%09d\n", total += rate), fclose(state), fclose(in);
            printf("step %d total %d\n", step, total), fflush(stdout);
        }
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(60000);
    }
    return MPI_Finalize();
}
