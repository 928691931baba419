/* Another function jumps to just after an `rdtsc`, as the cold part that a compiler has split off may. */
#include "testing.h"

unsigned cold_part(void);
__asm__(".pushsection .text; hot_part: .cfi_startproc; rdtsc; 1: add $1000, %eax; ret; .cfi_endproc;"
        "cold_part: .cfi_startproc; mov $7, %eax; .byte 0xe9; .long 1b - . - 4; .cfi_endproc; .popsection");

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    REQUIRE(cold_part() == 1007, "the jump has gone astray");
    return pass("cold cycles");
}
