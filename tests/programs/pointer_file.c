/* Rank 0 keeps the file `pointer` open, and writes over it once it is told to `go`. With `tcp PORT` or `udp PORT` it also sends
 * a byte to that port of this computer. */
#include "testing.h"
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>

static void wait_for(const char *word) {
    for (int is = 0; !is; usleep(10000)) {
        is = is_told(word);
        MPI_Allreduce(MPI_IN_PLACE, &is, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank > 0) {
        wait_for("go"), MPI_Barrier(MPI_COMM_WORLD), wait_for("stop");
        return MPI_Finalize();
    }
    int pointer = open("pointer", O_WRONLY | O_CREAT, 0644);
    assert(write(pointer, "0\n", 2) == 2);
    puts("ready"), fflush(stdout);
    wait_for("go");
    assert(pwrite(pointer, "1\n", 2, 0) == 2);
    if (argc == 3) {
        struct sockaddr_in to = {AF_INET, htons(atoi(argv[2])), {htonl(INADDR_LOOPBACK)}, {0}};
        int server = socket(AF_INET, strcmp(argv[1], "tcp") ? SOCK_DGRAM : SOCK_STREAM, 0);
        assert(connect(server, (struct sockaddr *)&to, sizeof to) == 0 && write(server, "!", 1) == 1);
        close(server);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    puts("written"), fflush(stdout);
    wait_for("stop");
    return MPI_Finalize();
}
