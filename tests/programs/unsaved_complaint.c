/* Two ranks talk until there is a file called `enough`, and rank 0 then makes one called `waiting`. Rank 1 waits, unrecorded,
 * for one called `gate`, prints why the job must end, and tells rank 0, which aborts. */
#include "gate.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    do
        for (int round = 0; round < 100; round++) pass_round(0), usleep(100);
    while (!is_told("enough"));
    pass_round(0);
    if (rank == 0) fclose(fopen("waiting", "w"));
    while (rank == 1 && !is_open()) usleep(5000);
    if (rank == 1) puts("the tide has blown up"), fflush(stdout);
    pass_round(0);
    if (rank == 0) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
}
