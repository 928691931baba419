/* Preloaded into Regrow's own processes, to make a disk hang or fail.
 *
 * The file $SICK_DISK holds a letter and then a part of a path. While the letter is `h`, reads, writes and syncs of each file
 * whose path has that part wait. While it is `f`, writes to those fail for want of room. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

static const volatile char *order = "";

__attribute__((constructor)) static void find_order(void) {
    int file = open(getenv("SICK_DISK") ?: "", O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    void *page = mmap(0, PATH_MAX, PROT_READ, MAP_SHARED, file, 0);
    if (page != MAP_FAILED) order = page;
    close(file);
}

static int fails(int file, int writes) {
    char link[32], path[PATH_MAX] = "";
    if (!*order) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, (const char *)order + 1)) return 0;
    while (*order == 'h') usleep(20000);
    return writes && *order == 'f';
}

#define WATCH(writes, Result, name, parameters, ...) \
    Result name parameters { \
        static typeof(&name) real; \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        return fails(file, writes) ? (errno = ENOSPC, -1) : real(__VA_ARGS__); \
    }

WATCH(0, ssize_t, read, (int file, void *bytes, size_t count), file, bytes, count)
WATCH(0, ssize_t, pread64, (int file, void *bytes, size_t count, off64_t at), file, bytes, count, at)
WATCH(0, int, fsync, (int file), file)
WATCH(0, int, fdatasync, (int file), file)
WATCH(1, ssize_t, write, (int file, const void *bytes, size_t count), file, bytes, count)
WATCH(1, ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t at), file, bytes, count, at)
WATCH(1, ssize_t, writev, (int file, const struct iovec *vector, int parts), file, vector, parts)
WATCH(1, ssize_t, pwritev64, (int file, const struct iovec *vector, int parts, off64_t at), file, vector, parts, at)
