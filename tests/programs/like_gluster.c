/* A file system that stands for one client of GlusterFS, whose cache never hears of the others. It has one short file, `f`.
 *
 * usage: like_gluster DIRECTORY */
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <string.h>

static char held[2] = "-\n";

static int examine(const char *path, struct stat *status, struct fuse_file_info *opened) {
    int is_top = !strcmp(path, "/");
    *status = (struct stat){.st_mode = is_top ? S_IFDIR | 0755 : S_IFREG | 0644, .st_nlink = 1, .st_size = sizeof held};
    return is_top || !strcmp(path, "/f") ? 0 : -ENOENT;
}

static int read_at(const char *path, char *bytes, size_t len, off_t at, struct fuse_file_info *opened) {
    len = at ? 0 : len < sizeof held ? len : sizeof held;
    return memcpy(bytes, held, len), len;
}

static int write_at(const char *path, const char *bytes, size_t len, off_t at, struct fuse_file_info *opened) {
    return at + len > sizeof held ? -ENOSPC : (memcpy(held + at, bytes, len), (int)len);
}

static int attribute(const char *path, const char *name, char *value, size_t len) {
    return strcmp(name, "glusterfs.gfid") ? -ENODATA : (strncpy(value, path, len < 16 ? len : 16), 16);
}

int main(int argc, char **argv) {
    struct fuse_operations calls = {.getattr = examine, .read = read_at, .write = write_at, .getxattr = attribute};
    return fuse_main(argc, argv, &calls, NULL);
}
