/* Preloaded into a daemon, this makes its store hang or crawl when a test says so.
 *
 * $FAULTY_DISK is a directory. A call such as Write blocks for as long as the file of that name there is
 * locked, and leaves Write.reached as a sign. While there is a file named slow, every call takes seconds.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <unistd.h>

#define REAL(function) ((typeof(&function))dlsym(RTLD_NEXT, #function))

static int open_control(const char *name, const char *suffix, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s%s", getenv("FAULTY_DISK"), name, suffix);
    return open(path, flags | O_CLOEXEC, 0600);
}

/* A test that waits for a call to hang means one that the job needs, and not one of the checks in the background. */
static int is_scrubbing(void) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    return strstr(thread, "scrub") != NULL;
}

static void delay(const char *call, const char *path) {
    if (!strstr(path, "/store/")) return;
    int slow = open_control("slow", "", O_RDONLY), gate = open_control(call, "", O_RDONLY);
    if (slow >= 0) {
        close(slow);
        sleep(4);
    }
    if (gate < 0) return;
    if (flock(gate, LOCK_SH | LOCK_NB)) {
        if (!is_scrubbing()) close(open_control(call, ".reached", O_WRONLY | O_CREAT));
        while (flock(gate, LOCK_SH)) continue;
    }
    flock(gate, LOCK_UN);
    close(gate);
}

static void delay_on(const char *call, int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) delay(call, path);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    delay_on("Write", file);
    return REAL(pwrite64)(file, bytes, count, at);
}

int fsync(int file) {
    delay_on("Sync", file);
    return REAL(fsync)(file);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    delay_on("Read", file);
    return REAL(pread64)(file, bytes, count, at);
}

int unlink(const char *path) {
    delay("Remove", path);
    return REAL(unlink)(path);
}

/* A superseded copy is not deleted, but renamed to be written over. */
int rename(const char *from, const char *to) {
    if (strstr(to, ".blank")) delay("Remove", from);
    return REAL(rename)(from, to);
}
