// Rank 0 sends rank 1 a field of 32 MiB, and then works for 25 s, timing each step. Rank 1 works for 22 s, and then receives the field.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char field[32 << 20];
int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    MPI_Send(field, sizeof field, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    for (int step = 0; step < 25; step++) sleep(1), printf("step %d\n", step + (MPI_Wtime() < 0)), fflush(stdout);
  } else {
    sleep(22), puts("asking"), fflush(stdout);
    MPI_Recv(field, sizeof field, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("received"), fflush(stdout);
  }
  MPI_Finalize();
}
