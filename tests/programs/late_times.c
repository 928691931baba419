/* A file system that stands for one node of GPFS without exact times. It has one file, `input`, with the contents of FILE. It shows
 * that with the times that FILE had when it was last read through here.
 *
 * usage: late_times FILE DIRECTORY */
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <string.h>
#include <unistd.h>

static int file;
static struct stat shown;

static int examine(const char *path, struct stat *status, struct fuse_file_info *opened) {
    *status = strcmp(path, "/") ? shown : (struct stat){.st_mode = S_IFDIR | 0755, .st_nlink = 2};
    return strcmp(path, "/") && strcmp(path, "/input") ? -ENOENT : 0;
}

static int read_at(const char *path, char *bytes, size_t len, off_t at, struct fuse_file_info *opened) {
    fstat(file, &shown);
    return pread(file, bytes, len, at);
}

int main(int argc, char **argv) {
    if (argc != 3 || fstat(file = open(argv[1], O_RDONLY), &shown)) return 2;
    char *options[] = {argv[0], "-s", "-f", "-o", "attr_timeout=0", argv[2]};
    return fuse_main(6, options, (&(struct fuse_operations){.getattr = examine, .read = read_at}), NULL);
}
