/* Every rank prints numbered lines, in ways that leave a crash to fall in the middle of one: some are
 * written in two pieces with a message between, and some wait in stdio's buffer, which cuts them anywhere.
 */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "LINES");
    Length length = length_of(argv[1], 1);
    static char buffer[1000];
    setvbuf(stdout, buffer, _IOFBF, sizeof buffer);

    for (long line = 0; has_more(&length, line); line++) {
        printf("rank %d ", rank);
        if (line % 200 < 50) fflush(stdout);
        pass_round(line);
        usleep(2000);
        printf("line %ld\n", line);
        if (line % 200 < 100) fflush(stdout);
        if (line % 100 == 0) fprintf(stderr, "rank %d remark %ld\n", rank, line / 100);
    }
    MPI_Finalize();
    printf("rank %d line %ld\n", rank, length.last);
    return 0;
}
