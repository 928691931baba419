/* Rank 1 waits, unrecorded, for a file called `gate`, and then prints why the job must end. Rank 0 makes a file called `heard`,
 * and aborts once there is one called `abort`. */
#include "testing.h"

static int is_open(void) {
    long result = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(result) : "D"("gate"), "S"(F_OK) : "rcx", "r11", "memory");
    return result == 0;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    while (rank == 1 && !is_open()) usleep(5000);
    if (rank == 1) puts("the tide has blown up"), fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        for (fclose(fopen("heard", "w")); access("abort", F_OK);) usleep(5000);
        MPI_Abort(MPI_COMM_WORLD, 3);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}
