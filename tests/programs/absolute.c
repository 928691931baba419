/* Knows its first directory by its absolute path. In each round it, and then a command, appends `name` there to a file.
 * It ends once there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    char home[512], text[2048], name[64];
    start(&argc, &argv, 0, "");
    REQUIRE(getcwd(home, sizeof home), "no directory");
    while (access("stop", F_OK) != 0) {
        sprintf(text, "%s/name", home);
        FILE *from = fopen(text, "r");
        sprintf(text, "%s/by-rank", home);
        FILE *to = fopen(text, "a");
        REQUIRE(from && to && fgets(name, sizeof name, from), "%s is gone", home);
        fputs(name, to), fclose(from), fclose(to);
        sprintf(text, "cat %s/name >>%s/by-command", home, home);
        REQUIRE(system(text) == 0, "%s failed", text);
        puts("round"), fflush(stdout);
        for (int i = 0; i < 10; i++) usleep(5000), MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
