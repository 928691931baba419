/* One of several programs in a job. Each rank says what it was started with, before and after a held run. */
#include "testing.h"

static void introduce(const char *role) {
    int *appnum, is_set;
    char directory[4096];
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &appnum, &is_set);
    REQUIRE(is_set && getcwd(directory, sizeof directory), "it has no MPI_APPNUM, or no directory");
    printf("rank %d is %d [%s] %s %s in %s\n", rank, *appnum, role, getenv("OWN") ?: "-", getenv("ALL") ?: "-",
           strcmp(directory, "/") ? "the job's" : "the root");
    fflush(stdout);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "ROLE ROUNDS");
    introduce(argv[1]);
    Length length = length_of(argv[2], 1);
    for (long done = 0; has_more(&length, done); done++) {
        REQUIRE(pass_round(done) == mix(done, done), "round %ld went wrong", done);
        usleep(1000);
    }
    introduce(argv[1]);
    return pass("coupled");
}
