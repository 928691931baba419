/* Each rank runs this program again, which prints the size of its own world. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "outer|inner");
    char command[4096];
    snprintf(command, sizeof command, "'%s' inner; exit $?", argv[0]);
    if (!strcmp(argv[1], "inner")) printf("one of %d\n", size);
    else REQUIRE(system(command) == 0, "the inner program failed");
    MPI_Finalize();
}
