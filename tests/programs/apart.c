/* Each rank works by itself, and waits for no other, until there is a file `stop`. It computes, or writes to a file in `logs`. */
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "compute|log");
    if (!strcmp(argv[1], "compute")) {
        while (access("stop", F_OK))
            for (volatile int step = 0; step < 5000000; step++) continue;
        return pass("apart");
    }
    char name[32];
    snprintf(name, sizeof name, "logs/%d", rank);
    mkdir("logs", 0777);
    int log = open(name, O_CREAT | O_WRONLY, 0666);
    off_t written = 0;
    for (; access("stop", F_OK); usleep(20000)) written += write(log, "step\n", 5);
    if (lseek(log, 0, SEEK_END) != written) MPI_Abort(MPI_COMM_WORLD, 1);
    return pass("apart");
}
