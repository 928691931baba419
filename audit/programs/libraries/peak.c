/* Preloaded into the daemons, this keeps in $PEAKS/PID the most descriptors that each has had.
 *
 * A peak lasts until something is closed, so counting before each `close` misses none, however brief. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static long daemon_pid;
static atomic_int peak;

__attribute__((constructor)) static void notice(int count, char **arguments) {
    if (count > 1 && !strcmp(arguments[1], "node")) daemon_pid = getpid();
}

static int descriptors(void) {
    char entries[8192];
    int folder = open("/proc/self/fd", O_RDONLY | O_CLOEXEC), count = -3; /* ".", ".." and this one */
    if (folder < 0) return INT_MAX;
    for (long length; (length = getdents64(folder, entries, sizeof entries)) > 0;)
        for (long at = 0; at < length; at += ((struct dirent64 *)(entries + at))->d_reclen) count++;
    syscall(SYS_close, folder);
    return count;
}

int close(int file) {
    int count = daemon_pid == getpid() ? descriptors() : 0, known = peak;
    while (count > known && !atomic_compare_exchange_weak(&peak, &known, count)) {}
    if (count > known) {
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/%ld", getenv("PEAKS"), daemon_pid);
        int peaks = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
        dprintf(peaks, "%d\n", count);
        syscall(SYS_close, peaks);
    }
    return syscall(SYS_close, file);
}
