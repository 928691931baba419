/* Rank 0 works for 30 s with no call, so it gets no checkpoint, while the others get many. It then sums their parts, and writes
 * the result. No rank calls MPI_Finalize. */
#include <mpi.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* Regrow does not see a call with this mark, so it stands for a computation. */
static void work(struct timespec left) {
  for (long result = -1; result;) {
    result = SYS_nanosleep;
    __asm__ volatile("syscall; nopl 0x77726772(%%rax)" : "+a"(result) : "D"(&left), "S"(&left) : "rcx", "r11", "memory");
  }
}

int main(int argc, char **argv) {
  int me, sum = 0, flag;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  double began = MPI_Wtime();
  if (!me) work((struct timespec){30});
  while (me && MPI_Wtime() < began + 30) usleep(100000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
  MPI_Reduce(&me, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (!me) printf("result %d\n", sum);
}
