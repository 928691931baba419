/* Once there is a file called `go`, it prints the sum of the bytes in `state`. Then three children write over those at once,
 * through one descriptor, and so does the rank if there is a file called `rank-too`. It ends once there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    static char bytes[200000];
    start(&argc, &argv, 0, "");
    puts("ready"), fflush(stdout);
    while (access("go", F_OK)) usleep(5000);
    int state = open("state", O_RDWR), sum = 0;
    REQUIRE(pread(state, bytes, sizeof bytes, 0) == sizeof bytes, "no state");
    for (size_t i = 0; i < sizeof bytes; i++) sum += bytes[i];
    for (int child = 0; child < 3; child++) {
        if (fork()) continue;
        for (int i = 0; i < 3000; i++) REQUIRE(write(state, "abcdefg", 7) == 7, "cannot write");
        _exit(0);
    }
    if (!access("rank-too", F_OK))
        for (int i = 0; i < 3000; i++) REQUIRE(write(state, "hij", 3) == 3, "cannot write");
    while (wait(NULL) > 0) continue;
    printf("sum %d\n", sum), fflush(stdout);
    while (access("stop", F_OK)) usleep(5000);
    MPI_Finalize();
}
