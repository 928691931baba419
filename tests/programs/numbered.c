/* Compares what the environment says of this rank with what MPI does, and at the end prints it. Its child is a job of one. */
#include "testing.h"

static int number(const char *name) { return getenv(name) ? atoi(getenv(name)) : -1; }

int main(int argc, char **argv) {
    int is_child = argc == 2 && !strcmp(argv[1], "child");
    while (access("go", F_OK)) usleep(10000);
    start(&argc, &argv, 1, "LENGTH");
    if (is_child) return MPI_Finalize(), size != 1;

    Length length = length_of(argv[1], 1);
    for (long done = 0; has_more(&length, done); done++) {
        REQUIRE(number("REGROW_RANK") == rank && number("REGROW_SIZE") == size, "it is told it is rank %d", number("REGROW_RANK"));
        pass_round(done), usleep(1000);
        report_progress(done + 1, length.least);
    }
    char command[4096];
    snprintf(command, sizeof command, "%s child", argv[0]);
    REQUIRE(system(command) == 0, "its child did not run as a job of one");
    printf("rank %d is %d of %d\n", rank, number("REGROW_LOCAL_RANK"), number("REGROW_LOCAL_SIZE"));
    return MPI_Finalize();
}
