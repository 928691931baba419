/* The main thread reads a clock in a parallel region, as often as timing says, and sends on the readings that it takes
 * before and after. With the argument `many` it sometimes takes more than can be recorded. A replay that is told anything else halts the job.
 *
 * Once there is a file `fewer` it takes the fewest in each region. Once there is one called `more`, one region surely has more than
 * it had before. It looks for those unrecorded, and goes on until there is a file called `stop`. */
#include "testing.h"
#include <omp.h>

static int is_there(const char *name) {
    long number = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(name), "S"(F_OK) : "rcx", "r11", "memory");
    return number == 0;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "few|thousands|many");
    int is_many = !strcmp(argv[1], "many"), most = strcmp(argv[1], "few") ? 5000 : 40;
    uint64_t digest = 0;
    for (int step = 0; step % 10 || !is_told("stop"); step++) {
        double began = MPI_Wtime();
#pragma omp parallel num_threads(2) if (rank == 0)
        if (omp_in_parallel()) {
            uint64_t chance = mix(real_cycles(), 0);
            int count = is_many ? chance % 2 * 70000 : 1 + chance % most;
            if (step == 5) count = is_there("more") ? most : !is_many;
            if (is_there("fewer")) count = !is_many;
            for (; count > 0; count--) omp_get_wtime();
        }
        double ended = MPI_Wtime();
        digest = pass_round(mix(mix(digest, bits_of(began)), bits_of(ended)));
        if (rank == 0 && step == (most > 40 ? 20 : 300)) puts("under way"), fflush(stdout);
    }
    return pass("team timers");
}
