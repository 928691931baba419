/* Prints a value that no replay would have again, and passes once there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    printf("drawn %ld\n", real_pid());
    while (!is_told("stop")) usleep(10000);
    return pass("unrecorded_line");
}
