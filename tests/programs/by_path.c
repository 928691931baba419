/* Makes no other call than to look for DIRECTORY/own and DIRECTORY/stop, so that each capture falls into one of those. */
#include "testing.h"

int main(int argc, char **argv) {
    char own[1024], stop[1024];
    start(&argc, &argv, 1, "DIRECTORY");
    sprintf(own, "%s/own", argv[1]), sprintf(stop, "%s/stop", argv[1]);
    puts("ready"), fflush(stdout);
    for (; access(stop, F_OK); usleep(5000)) REQUIRE(!access(own, F_OK), "%s is another run's", argv[1]);
    REQUIRE(!unlink(stop), "%s was another run's", stop);
    MPI_Finalize();
}
