/* Preloaded into a daemon, this makes its store, the job directory or the start of a rank hang or crawl when a test says so.
 *
 * $FAULTY_DISK is a directory. A call such as Write blocks for as long as the file of that name there is
 * locked, and leaves Write.reached as a sign. While there is a file named slow, every call takes seconds.
 * JobDirectory is any call on a path in the job directory that contains what its file holds.
 * If there is a file named errors, the next twelve opens of paths that contain what it holds fail, as in an outage.
 * If it holds "the working directory", the calls of chdir that start a rank fail instead.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(function) ((typeof(&function))dlsym(RTLD_NEXT, #function))

static char controls[PATH_MAX / 2];

/* A child has the rank's environment by the time that it starts the program. */
__attribute__((constructor)) static void find_controls(void) {
    snprintf(controls, sizeof controls, "%s", getenv("FAULTY_DISK") ?: "/nonexistent");
}

static int open_control(const char *name, const char *suffix, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s%s", controls, name, suffix);
    return open(path, flags | O_CLOEXEC, 0600);
}

static int is_thread(const char *name) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    return strstr(thread, name) != NULL;
}

/* A test that waits for a call to hang means one that the job needs, and not one of the checks in the background. */
static int is_scrubbing(void) { return is_thread("scrub"); }

static void pass_gate(const char *call, const char *path) {
    char part[NAME_MAX] = "";
    int gate = open_control(call, "", O_RDONLY);
    if (gate < 0) return;
    if (read(gate, part, sizeof part - 1) >= 0 && strstr(path, part) && flock(gate, LOCK_SH | LOCK_NB)) {
        if (!is_scrubbing()) close(open_control(call, ".reached", O_WRONLY | O_CREAT));
        while (flock(gate, LOCK_SH)) continue;
    }
    flock(gate, LOCK_UN);
    close(gate);
}

static void delay_in_job(const char *path) {
    if (strstr(path, "/job/") || !strncmp(path, "job/", 4)) pass_gate("JobDirectory", path);
}

static void delay(const char *call, const char *path) {
    if (!strstr(path, "/store/")) return delay_in_job(path);
    int slow = open_control("slow", "", O_RDONLY);
    if (slow >= 0) {
        close(slow);
        sleep(4);
    }
    pass_gate(call, path);
}

static void delay_on(const char *call, int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) delay(call, path);
}

static int must_fail(const char *path) {
    char part[NAME_MAX] = "";
    int errors = open_control("errors", "", O_RDONLY);
    if (errors < 0) return 0;
    int is_meant = read(errors, part, sizeof part - 1) > 0 && strstr(path, part);
    close(errors);
    if (!is_meant) return 0;
    int made = open_control("errors", ".made", O_WRONLY | O_CREAT | O_APPEND);
    int is_due = write(made, "x", 1) == 1 && lseek(made, 0, SEEK_CUR) <= 12;
    close(made);
    return is_due;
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

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    delay_in_job(path);
    if (must_fail(path)) return errno = EIO, -1;
    return REAL(open64)(path, flags, mode);
}

int chdir(const char *path) {
    if (is_thread("parent") && must_fail("the working directory")) return errno = EIO, -1;
    return REAL(chdir)(path);
}

/* A daemon's stderr is its log, in the job directory. */
ssize_t write(int file, const void *bytes, size_t count) {
    if (file == 2) delay_in_job("job/logs");
    return writev(file, &(struct iovec){(void *)bytes, count}, 1);
}

int execvp(const char *program, char *const arguments[]) {
    pass_gate("Start", program);
    return REAL(execvp)(program, arguments);
}
