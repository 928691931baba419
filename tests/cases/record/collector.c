// Rank 0 collects a row from rank 1 and a number from rank 2 at each step, with MPI_ANY_TAG (or with tag 0 if argv[1] is "0").
// All meet at a barrier every 200 steps. Rank 0 says when it has made argv[2] steps, and all then wait for the file `go`.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int rank, tag = atoi(argv[1]) ? MPI_ANY_TAG : 0, steps = atoi(argv[2]);
  static double data[2][64];
  MPI_Request requests[2];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= steps; step++) {
    if (rank) MPI_Send(data, rank == 1 ? 64 : 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    else {
      for (int i = 0; i < 2; i++) MPI_Irecv(data[i], 64, MPI_DOUBLE, i + 1, tag, MPI_COMM_WORLD, &requests[i]);
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
    if (step % 200 == 0) MPI_Barrier(MPI_COMM_WORLD);
  }
  if (!rank) puts("done"), fflush(stdout);
  while (access("go", F_OK)) usleep(50000);
  MPI_Finalize();
}
