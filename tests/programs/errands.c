/* Runs the shell scripts `errand.0`, `errand.1` and so on as they appear. After each it deletes `victim`, and says `done`.
 * It ends once there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int done = 0; access("stop", F_OK) != 0; usleep(5000)) {
        char command[32];
        sprintf(command, "sh errand.%d", done);
        if (access(command + 3, F_OK) != 0) continue;
        REQUIRE(system(command) == 0, "%s failed", command);
        unlink("victim");
        printf("done %d\n", done++), fflush(stdout);
    }
    MPI_Finalize();
}
