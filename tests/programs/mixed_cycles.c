/* Compares the cycle counter with what a function shows that is too short to be rewritten, until there is a file called `stop`. */
#include "testing.h"
#include <x86intrin.h>

unsigned low_half(void);
__asm__(".pushsection .text; low_half: .cfi_startproc; rdtsc; ret; .cfi_endproc; .popsection");

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int step = 0; !is_told("stop"); step++, usleep(1000)) {
        unsigned before = low_half() - 10000, between = __rdtsc(), after = low_half() + 10000;
        REQUIRE(between - before <= after - before, "the two readings are of different counters");
        if (step == 50) puts("under way"), fflush(stdout);
    }
    return pass("mixed cycles");
}
