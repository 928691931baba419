/* Each rank keeps a lock on its own number in `records`, and counts there at its own pace until there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long count = 0, found = 0;
    struct flock own = {.l_type = F_WRLCK, .l_start = rank * sizeof count, .l_len = sizeof count};
    int file = open("records", O_CREAT | O_RDWR, 0644);
    REQUIRE(fcntl(file, F_SETLKW, &own) == 0, "the range cannot be locked");
    while (access("stop", F_OK) != 0) {
        REQUIRE(pread(file, &found, sizeof found, own.l_start) >= 0 && found == count, "%ld is not %ld", found, count);
        count++;
        REQUIRE(pwrite(file, &count, sizeof count, own.l_start) == sizeof count, "the range cannot be written");
        usleep(500 * rank);
    }
    return pass("locked ranges");
}
