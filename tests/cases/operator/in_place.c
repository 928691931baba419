/* Writes a file of 100 MiB. Once there is a file called `again` it writes over all of it, and then it waits for `end`. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static char block[1 << 20];
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int pass = 0; pass < 2; pass++) {
        int file = open("field", O_WRONLY | O_CREAT, 0644);
        memset(block, 'a' + pass, sizeof block);
        for (int i = 0; i < 100; i++)
            if (write(file, block, sizeof block) != sizeof block) MPI_Abort(MPI_COMM_WORLD, 9);
        close(file), printf("pass %d\n", pass), fflush(stdout);
        while (access(pass ? "end" : "again", F_OK)) usleep(50000), MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
