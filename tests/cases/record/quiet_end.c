/* Ranks work alone for 20 s. Rank 0 then sums their parts, and writes the result. No rank calls MPI_Finalize. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int me, sum = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  sleep(20);
  MPI_Reduce(&me, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (!me) printf("result %d\n", sum);
}
