/* Names each call that has left anything but zeroes on the stack, beyond the frames of the C library. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/utsname.h>

enum { DEPTH = 1 << 16, OF_LIBRARY = 1024 };

static __attribute__((noinline)) int take_leavings(void) {
    volatile char *bytes = (char *)__builtin_frame_address(0) - DEPTH;
    int count = 0;
    for (int at = DEPTH - OF_LIBRARY; at >= 0; at--) count += bytes[at] != 0, bytes[at] = 0;
    return count;
}

/* The first time binds the function. */
#define TRY(call) for (int is_second = 0; is_second < 2; is_second++) if (call, take_leavings() && is_second) puts(#call)

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    static cpu_set_t cpus;
    static struct utsname names;
    static struct stat status;
    TRY(sched_getaffinity(0, sizeof cpus, &cpus));
    TRY(uname(&names));
    TRY(kill(getpid(), 0));
    TRY(stat("/proc/self/exe", &status));
    TRY(close(open("/dev/null", O_RDONLY)));
    TRY(close(open("file", O_CREAT | O_WRONLY, 0600)));
    TRY(usleep(1));
    MPI_Finalize();
}
