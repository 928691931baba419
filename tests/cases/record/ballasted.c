/* Ranks with 20 MiB that do not compress pass checked numbers to all others, for as many seconds as the argument says. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile unsigned long ballast[20 << 17];
int main(int argc, char **argv) {
  int me, size, stop = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  unsigned long x = me + 1;
  for (long at = 0; at < 20 << 17; at++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, ballast[at] = x;
  double began = MPI_Wtime();
  for (long step = 0, out[size], in[size]; !stop; step++) {
    for (int to = 0; to < size; to++) out[to] = (step * size + me) * size + to;
    MPI_Alltoall(out, 1, MPI_LONG, in, 1, MPI_LONG, MPI_COMM_WORLD);
    for (int from = 0; from < size; from++)
      if (in[from] != (step * size + from) * size + me) MPI_Abort(MPI_COMM_WORLD, 42);
    usleep(50000);
    stop = !me && MPI_Wtime() > began + atoi(argv[1]);
    MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
