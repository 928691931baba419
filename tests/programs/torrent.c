/* Rank 0 prints far more than its log holds once it is told "go", and makes the file `printed`. It ends when it is told to stop.
 * With an argument, its lines are not the same in replay. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, argc > 1, "[unrepeatable]");
    if (rank == 0) puts("ready"), fflush(stdout);
    while (!is_told("go")) usleep(10000);
    int first = argc > 1 ? real_cycles() % 1000000007 : 0;
    for (int line = 0; rank == 0 && line < 300000; line++) printf("%099d\n", first + line);
    if (rank == 0) fflush(stdout), fclose(fopen("printed", "w"));
    while (!is_told("stop")) usleep(10000);
    return MPI_Finalize();
}
