/* numbering SOURCE MOUNT_POINT OFFSET: shows the files of one directory through FUSE, with OFFSET added to each inode number.
 * It stands for a client of a file system that numbers inodes by itself. It knows only the calls that `check` needs. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static char request[1 << 18], data[1 << 18];
static struct fuse_in_header *in = (void *)request;
static int device, nodes[64], node_count = FUSE_ROOT_ID + 1;
static long offset;

static void reply(int error, void *body, size_t length) {
    struct fuse_out_header header = {sizeof header + (error ? 0 : length), -error, in->unique};
    writev(device, (struct iovec[]){{&header, sizeof header}, {body, length}}, error ? 1 : 2);
}

static struct fuse_attr attributes(int file) {
    struct stat it;
    fstat(file, &it);
    return (struct fuse_attr){.ino = it.st_ino + offset, .size = it.st_size, .mode = it.st_mode, .nlink = it.st_nlink, .blksize = 4096,
                              .mtime = it.st_mtime, .mtimensec = it.st_mtim.tv_nsec, .ctime = it.st_ctime, .ctimensec = it.st_ctim.tv_nsec};
}

static void look_up(const char *name) {
    int file = openat(nodes[FUSE_ROOT_ID], name, O_RDWR), node = FUSE_ROOT_ID;
    if (file < 0) return reply(errno, NULL, 0);
    while (node < node_count && attributes(nodes[node]).ino != attributes(file).ino) node++;
    if (node == node_count) nodes[node_count++] = dup(file);
    struct fuse_entry_out entry = {.nodeid = node, .attr = attributes(file)};
    close(file);
    reply(0, &entry, sizeof entry);
}

#define ANSWER(type, ...) reply(0, &(struct type){__VA_ARGS__}, sizeof(struct type)); break

int main(int argc, char **argv) {
    char options[99];
    nodes[FUSE_ROOT_ID] = open(argv[1], O_RDONLY), offset = atol(argv[3]), device = open("/dev/fuse", O_RDWR);
    sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0", device);
    if (mount("numbering", argv[2], "fuse", 0, options)) return 1;
    if (fork()) return 0;
    for (;;) {
        if (read(device, request, sizeof request) < 0) {
            if (errno == ENODEV) return 0;
            continue;
        }
        int file = nodes[in->nodeid];
        struct fuse_read_in *range = (void *)(in + 1);
        switch (in->opcode) {
        case FUSE_INIT: ANSWER(fuse_init_out, .major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION, .max_write = 4096);
        case FUSE_GETATTR: ANSWER(fuse_attr_out, .attr = attributes(file));
        case FUSE_STATFS: ANSWER(fuse_statfs_out, .st.namelen = 255);
        case FUSE_OPEN: case FUSE_OPENDIR: ANSWER(fuse_open_out, .open_flags = FOPEN_DIRECT_IO);
        case FUSE_WRITE: ANSWER(fuse_write_out, .size = pwrite(file, (char *)range + sizeof(struct fuse_write_in), range->size, range->offset));
        case FUSE_READ: reply(0, data, pread(file, data, range->size, range->offset)); break;
        case FUSE_LOOKUP: look_up((char *)(in + 1)); break;
        case FUSE_READDIR: reply(0, NULL, 0); break;
        case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: break;
        default: reply(ENOSYS, NULL, 0);
        }
    }
}
