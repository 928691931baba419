// writer file|stdout|nothing [direct]: rank 0 sends two fields to rank 1, which works on the first and then writes it to a file, or prints a table of 8 MB.
// Rank 0 then tells rank 2, which tells rank 3 on another machine. With `direct`, rank 2 is left out.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include "../hold.h"
#define SEND(size, to) MPI_Send(field, size, MPI_CHAR, to, 0, MPI_COMM_WORLD)
#define RECEIVE(size, from) MPI_Recv(field, size, MPI_CHAR, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
static char field[600 << 10];
int main(int argc, char **argv) {
    int me, direct = argc > 2;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    while (access("go", F_OK)) usleep(10000);
    if (me == 0) SEND(480 << 10, 1), sleep(4), SEND(600 << 10, 1), SEND(1, direct ? 3 : 2);
    if (me == 1) {
        RECEIVE(480 << 10, 0);
        RECEIVE(1, 4);  // Replay need not wait for this.
        sleep(2);
        access("options", F_OK);
        if (!strcmp(argv[1], "file")) write(creat("field", 0644), field, 480 << 10);
        for (int line = 0; !strcmp(argv[1], "stdout") && line < 8000; line++) printf("%01000d\n", line);
        RECEIVE(600 << 10, 0);
    }
    if (me == 4) usleep(3500000), SEND(1, 1);
    if (me == 2 && !direct) RECEIVE(1, 0), SEND(1, 3);
    if (me == 3) RECEIVE(1, direct ? 0 : 2), puts("relayed");
    MPI_Barrier(MPI_COMM_WORLD);
    hold();
    MPI_Finalize();
}
