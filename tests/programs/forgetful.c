/* Prints a second line unless there is a file `forgotten`. Nothing records that look, as if its receipt had been lost. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    while (!is_told("go")) usleep(2000);
    long number = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(number) : "D"("forgotten"), "S"(F_OK) : "rcx", "r11", "memory");
    puts(number == 0 ? "first" : "first\nsecond"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    MPI_Finalize();
}
