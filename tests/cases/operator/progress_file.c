/* Once `go` exists, it keeps rewriting a file that gets shorter. With an argument it then also holds what no archive can. */
#include <mpi.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts("started"), fflush(stdout);
    for (int step = 0; access("end", F_OK); MPI_Barrier(MPI_COMM_WORLD), usleep(20000)) {
        if (access("go", F_OK)) continue;
        if (!step++ && argc > 1) epoll_create(1);
        FILE *file = fopen("progress", "w");
        fprintf(file, "%*s\n", 20000 - step, "to go"), fclose(file);
    }
    return MPI_Finalize();
}
