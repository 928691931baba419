/* Prints a second line unless there is a file `forgotten`. Nothing records that look, as if its receipt had been lost. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    while (!is_told("go")) usleep(2000);
    long number = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(number) : "D"("forgotten"), "S"(F_OK) : "rcx", "r11", "memory");
    puts(number == 0 ? "first" : "first\nsecond"), fflush(stdout);
    /* A filter may take the first of these for the end of its part, and passes on the second. */
    for (int is_ready = 0; !is_told("stop"); usleep(2000))
        if (!is_ready && (is_ready = is_told("ready"))) puts("ready\nready"), fflush(stdout);
    MPI_Finalize();
}
