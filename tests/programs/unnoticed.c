/* Makes files, and says `ready`. Once there is a file called `go` it changes them, and prints all that it can see of
 * the consequences. None of that may depend on whether the job has an archive. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#define DO(call) REQUIRE((call) >= 0, "%s: %s", #call, strerror(errno))

static int make(const char *name) {
    const struct timespec long_ago[] = {{1, 0}, {2, 0}};
    int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0666);
    DO(write(file, "contents", 8));
    DO(futimens(file, long_ago));
    return file;
}

static struct stat status_of(const char *name) {
    struct stat status;
    DO(stat(name, &status));
    return status;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    DO(mkdir("directory", 0777) | mkdir("full", 0777));
    const char *names[] = {"first", "overwritten", "directory/inner", "full/inner", "last", "shared"};
    for (size_t index = 0; index < sizeof names / sizeof *names; index++) DO(close(make(names[index])));
    DO(link("first", "second") | link("shared", "also shared"));
    int deleted = make("deleted"), locked = make("locked");
    puts("ready"), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(5000);

    umask(0777);
    struct stat status;
    DO(unlink("first") | unlink("deleted") | fstat(deleted, &status));
    printf("seen: %ld and %ld links\n", (long)status_of("second").st_nlink, (long)status.st_nlink);

    struct stat before = status_of("full/inner");
    int failed = rename("absent", "full/inner") + rename("directory", "full") + rmdir("full/inner");
    status = status_of("full/inner");
    printf("seen: %d calls failed, %ld links, status %s\n", -failed, (long)status.st_nlink,
           memcmp(&before.st_ctim, &status.st_ctim, sizeof status.st_ctim) ? "changed" : "unchanged");

    int file = open("overwritten", O_WRONLY);
    DO(write(file, "new", 3));
    /* Only now, since a rank of another job that searches for a file may have listed it. */
    DO(utimensat(AT_FDCWD, "directory", (struct timespec[]){{1, 0}, {2, 0}}, 0));
    DO(close(file) | rename("directory", "moved"));
    printf("seen: read at %ld and %ld\n", (long)status_of("overwritten").st_atime, (long)status_of("moved").st_atime);

    DO(lockf(locked, F_LOCK, 0));
    DO(pwrite(locked, "new", 3, 0));
    struct flock lock = {.l_type = F_WRLCK};
    DO(fcntl(open("locked", O_RDWR), F_OFD_GETLK, &lock));
    printf("seen: %s, umask %o\n", lock.l_type == F_UNLCK ? "unlocked" : "locked", umask(022)), fflush(stdout);

    DO(system("rm shared; echo seen: $(stat -c %h 'also shared') link, descriptors $(ls /proc/self/fd)"));
    /* The child has no descriptor to spare. */
    DO(system("python3 -c 'import os, resource; resource.setrlimit(resource.RLIMIT_NOFILE, (8, 8)); "
              "[os.dup2(0, number) for number in range(3, 8)]; os.unlink(\"last\"); print(\"seen: deleted\")'"));
    MPI_Finalize();
}
