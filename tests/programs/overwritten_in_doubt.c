/* Writes "old" to `log`, and "new" over that once there is a file `go`. It needs no receipt between, or until there is a file `stop`. */
#include "testing.h"
#include <fcntl.h>

/* A seek lets the rank be captured. */
static void await_unseen(const char *name, int log) {
    for (;; lseek(log, 0, SEEK_SET), usleep(10000)) {
        long result = SYS_access;
        __asm__ volatile(UNSEEN : "+a"(result) : "D"(name), "S"((long)F_OK) : "rcx", "r11", "memory");
        if (result == 0) return;
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int log = open("log", O_CREAT | O_WRONLY, 0644);
    REQUIRE(pwrite(log, "old", 3, 0) == 3, "cannot write");
    puts("begun"), fflush(stdout);
    await_unseen("go", log);
    REQUIRE(pwrite(log, "new", 3, 0) == 3, "cannot write");
    puts("overwritten"), fflush(stdout);
    await_unseen("stop", log);
    REQUIRE(close(log) == 0, "cannot write");
    return MPI_Finalize();
}
