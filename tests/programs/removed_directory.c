/* Goes on listing a directory that it has removed. */
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    char entries[32];
    REQUIRE(mkdir("gone", 0755) == 0, "the directory cannot be made");
    int directory = open("gone", O_RDONLY);
    REQUIRE(syscall(SYS_getdents64, directory, entries, sizeof entries) > 0 && rmdir("gone") == 0, "it cannot be listed");
    REQUIRE(syscall(SYS_getdents64, directory, entries, sizeof entries) < 0 && errno == ENOENT, "it is still listed");
    return pass("removed_directory");
}
