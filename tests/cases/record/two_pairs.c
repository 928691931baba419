// Ranks 0 and 1 exchange fields, and never talk to ranks 2 and 3. Those exchange argv[1] MiB, and then rank 3 calls nothing for 50 s.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char field[1 << 20];
int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_rank(world, &rank);
  if (rank >= 2) {
    for (int i = 0; i < atoi(argv[1]); i++)
      rank == 2 ? MPI_Send(field, sizeof field, MPI_CHAR, 3, 0, world) : MPI_Recv(field, sizeof field, MPI_CHAR, 2, 0, world, MPI_STATUS_IGNORE);
    for (int i = 0, found; rank == 3 && i < 500; i++) {
      usleep(100000);
      if (atoi(argv[2])) MPI_Iprobe(2, 0, world, &found, MPI_STATUS_IGNORE);
    }
  } else {
    double began = MPI_Wtime(), last = began, longest = 0;
    long steps = 0;
    for (field[0] = 1; field[0]; steps++) {
      if (rank == 0) {
        double now = MPI_Wtime();
        longest = now - last > longest ? now - last : longest, last = now, field[0] = now < began + 45;
        MPI_Send(field, sizeof field, MPI_CHAR, 1, 0, world), MPI_Recv(field, sizeof field, MPI_CHAR, 1, 0, world, MPI_STATUS_IGNORE);
        usleep(atoi(argv[3]));
      } else
        MPI_Recv(field, sizeof field, MPI_CHAR, 0, 0, world, MPI_STATUS_IGNORE), MPI_Send(field, sizeof field, MPI_CHAR, 0, 0, world);
    }
    if (rank == 0) printf("longest %.2f steps %ld\n", longest, steps);
  }
  MPI_Finalize();
}
