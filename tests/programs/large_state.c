/* Ranks with much memory, of which they check and rewrite a part in each step, until there is a file `stop`.
   While there is a file `flood`, they also fill their sender logs. */
#include "testing.h"

#define PART (1 << 20)
#define GROWTH (32 * PART)

/* Taken once there is a file `grow`. */
unsigned char *growth;

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "MIB");
    long parts = atol(argv[1]), last = -1;
    unsigned char *state = malloc(parts * PART);
    for (long step = 0; step != last; step++) {
        unsigned char *part = state + step % parts * PART;
        if (step >= parts) {
            REQUIRE(is_filled(part, PART, mix(rank, step - parts)), "its memory is wrong in step %ld", step);
            if (last < 0 && is_told("stop")) last = step + parts;
            if (last < 0) usleep(5000);
            pass_round(step);
            if (is_told("flood"))
                MPI_Sendrecv_replace(part, PART, MPI_BYTE, along(1), 1, along(-1), 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            if (!growth && is_told("grow")) fill(growth = malloc(GROWTH), GROWTH, rank);
            if (rank == 0 && step % 10 == 0) printf("step %ld\n", step), fflush(stdout);
        }
        fill(part, PART, mix(rank, step));
    }
    return pass("large_state");
}
