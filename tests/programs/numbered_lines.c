/* Rank 0 prints `line 1`, `line 2` and so on until there is a file `stop`, and then writes how many to `count`. */
#include "testing.h"

static int is_there(const char *name) {
    long number = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(name), "S"(F_OK) : "rcx", "r11", "memory");
    return number == 0;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long count = 0;
    while (!is_told("stop")) {
        if (rank == 0) printf("line %ld\n", ++count), fflush(stdout);
        REQUIRE(!is_told("abort"), "its last words");
        usleep(2000);
        /* Nothing records this look, so the rank cannot be captured meanwhile. */
        for (int turn = 0; is_there("away"); turn++, usleep(2000))
            if (turn == 0) fputs("it is away\n", stderr);
    }
    FILE *file = rank == 0 ? fopen("count", "w") : NULL;
    if (file) fprintf(file, "%ld", count), fclose(file);
    MPI_Finalize();
}
