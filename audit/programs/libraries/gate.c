/* Preloaded into the daemons, this stops a round of checkpoints, or an archive, at a chosen point.
 *
 * While $GATES/write, sync or retire is a link, each such call on a store's or an archive's file waits, if its path
 * matches the pattern that the link holds. It leaves $GATES/reached as a sign. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((typeof(&function))dlsym(RTLD_NEXT, #function))

static void pass(const char *gate, const char *path) {
    if (!strstr(path, "/store/") && !strstr(path, "/archives/")) return;
    char link[PATH_MAX], sign[PATH_MAX], pattern[256];
    snprintf(link, sizeof link, "%s/%s", getenv("GATES"), gate);
    snprintf(sign, sizeof sign, "%s/reached", getenv("GATES"));
    for (ssize_t length, waited = 0; (length = readlink(link, pattern, sizeof pattern - 1)) > 0; waited = 1) {
        pattern[length] = 0;
        if (fnmatch(pattern, path, 0)) return;
        if (!waited) close(open(sign, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
        usleep(1000);
    }
}

static void pass_with(const char *gate, int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) pass(gate, path);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    pass_with("write", file);
    return REAL(pwrite64)(file, bytes, count, at);
}

int fsync(int file) {
    pass_with("sync", file);
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    pass_with("sync", file);
    return REAL(fdatasync)(file);
}

int rename(const char *from, const char *to) {
    if (strstr(from, ".checkpoint")) pass("retire", from);
    return REAL(rename)(from, to);
}

int unlink(const char *path) {
    if (strstr(path, ".checkpoint")) pass("retire", path);
    return REAL(unlink)(path);
}
