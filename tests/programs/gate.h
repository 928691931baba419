/* Whether there is a file called `gate`. That is not recorded, so a test can hold a replay up by removing it. */
#include "testing.h"

static int is_open(void) {
    long result = SYS_access;
    __asm__ volatile(UNSEEN : "+a"(result) : "D"("gate"), "S"(F_OK) : "rcx", "r11", "memory");
    return result == 0;
}
