/* The file calls. Each notes what it learnt, leaving out what may differ between two right runs. */
#include <linux/openat2.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

/* Times before this were set by the program. */
enum { MOST_BYTES = 1 << 18, LATEST_STAMP = 1000000 };

static unsigned char buffer[MOST_BYTES];

static uint64_t digest_of(const void *bytes, size_t count) {
    uint64_t digest = 0;
    for (size_t i = 0; i < count; i++) digest = (digest + ((const unsigned char *)bytes)[i] + 1) * 0x9e3779b97f4a7c15u;
    return mix(digest, count);
}

/* Every byte says which line wrote it: "<17><17><17>". */
static void *text_of(int line, size_t count) {
    char word[16];
    size_t length = sprintf(word, "<%d>", line);
    for (size_t i = 0; i < count; i++) buffer[i] = word[i % length];
    return buffer;
}

static struct iovec *halves(size_t count) {
    static struct iovec parts[2];
    parts[0] = (struct iovec){buffer, count / 3};
    parts[1] = (struct iovec){buffer + count / 3, count - count / 3};
    return parts;
}

static long got(const unsigned char *bytes, long count) {
    if (count <= 0) return count;
    note(" ");
    for (long i = 0; i < count && i < 16; i++) note("%c", bytes[i] > ' ' && bytes[i] < 127 ? bytes[i] : '.');
    note(" #%08x", (unsigned)digest_of(bytes, count));
    return count;
}

static long got_path(long count) {
    if (count < 0) return count;
    size_t root = strlen(current->root);
    buffer[count] = 0;
    if (strncmp((char *)buffer, current->root, root)) note(" %s", buffer);
    else note(" $ROOT%s", buffer + root);
    return 0;
}

static long described(long result, unsigned mode, long links, long bytes, long modified) {
    if (result < 0) return result;
    note(" mode %o nlink %ld", mode, links);
    if (S_ISREG(mode)) note(" size %ld", bytes);
    if (modified < LATEST_STAMP) note(" mtime %ld", modified);
    return 0;
}

static struct stat found;

static long got_stat(long result) {
    return described(result, found.st_mode, found.st_nlink, found.st_size, found.st_mtime);
}

static long got_statx(void) {
    struct statx x = {0};
    long result = statx(at(0), path(0), number(1), STATX_BASIC_STATS, &x);
    return described(result, x.stx_mode, x.stx_nlink, x.stx_size, x.stx_mtime.tv_sec);
}

static long is_same_file(void) {
    struct stat other;
    if (fstat(fd(0), &found) || fstatat(at(1), path(1), &other, 0)) return -1;
    return found.st_dev == other.st_dev && found.st_ino == other.st_ino;
}

static long got_attributes(long count) {
    uint64_t names = 0;
    for (char *name = (char *)buffer; name < (char *)buffer + count; name += strlen(name) + 1)
        names += digest_of(name, strlen(name));
    if (count > 0) note(" #%08x", (unsigned)names);
    return count;
}

static long opened(int descriptor) {
    *slot(0) = (struct slot){.fd = descriptor};
    return descriptor < 0 ? -1 : 0;
}

static long opened_stream(FILE *stream) {
    *slot(0) = (struct slot){.fd = stream ? fileno(stream) : -1, .stream = stream};
    return stream ? 0 : -1;
}

static long opened_listing(DIR *listing) {
    *slot(0) = (struct slot){.fd = listing ? dirfd(listing) : -1, .listing = listing};
    return listing ? 0 : -1;
}

/* Programs are expected to fall back on openat. The test checks that a refusal came with a warning. */
static long open_by_openat2(void) {
    struct open_how how = {.flags = number(2)};
    if (how.flags & O_CREAT || (how.flags & O_TMPFILE) == O_TMPFILE) how.mode = number(3);
    int descriptor = syscall(SYS_openat2, at(1), path(1), &how, sizeof how);
    if (descriptor >= 0 || errno != ENOSYS) return opened(descriptor);
    note(" (refused)");
    return opened(openat(at(1), path(1), how.flags, how.mode));
}

static long release(void) {
    struct slot held = *slot(0);
    *slot(0) = (struct slot){.fd = -1};
    if (held.mapping) return munmap(held.mapping, held.mapped);
    if (!held.fd) return errno = EBADF, -1;
    return held.stream ? fclose(held.stream) : held.listing ? closedir(held.listing) : close(held.fd);
}

static void count_entry(const char *name, int type) {
    slot(0)->entries++;
    slot(0)->names += mix(digest_of(name, strlen(name)), type);
}

/* The C library would take a whole directory at once. This leaves the kernel's position in the middle. */
static long list_a_little(void) {
    long count = getdents64(fd(0), buffer, number(1));
    for (long done = 0; done < count; done += ((struct dirent64 *)(buffer + done))->d_reclen)
        count_entry(((struct dirent64 *)(buffer + done))->d_name, ((struct dirent64 *)(buffer + done))->d_type);
    return count < 0 ? -1 : 0;
}

static long list_the_rest(void) {
    errno = 0;
    for (struct dirent *entry; (entry = readdir(slot(0)->listing));) count_entry(entry->d_name, entry->d_type);
    if (errno) return -1;
    note(" #%08x", (unsigned)slot(0)->names);
    return slot(0)->entries;
}

/* An empty file is mapped too, but none of it is read. */
static long map(void) {
    *slot(0) = (struct slot){.fd = -1};
    if (fstat(fd(1), &found)) return -1;
    void *mapping = mmap(NULL, found.st_size + !found.st_size, PROT_READ, number(2), fd(1), 0);
    if (mapping == MAP_FAILED) return -1;
    *slot(0) = (struct slot){-1, .mapping = mapping, .mapped = found.st_size + !found.st_size, .entries = found.st_size};
    return found.st_size;
}

/* An offset of -1 stands for the descriptor's own. */
static long copy(void) {
    off_t to = number(1), from = number(3), *to_at = to < 0 ? NULL : &to, *from_at = from < 0 ? NULL : &from;
    long count;
    if (is("sendfile")) {
        count = sendfile(fd(0), fd(2), from_at, number(4));
    } else if (is("copy_file_range")) {
        count = copy_file_range(fd(2), from_at, fd(0), to_at, number(4), 0);
    } else {
        int ends[2];
        REQUIRE(!pipe(ends), "no pipe");
        count = splice(fd(2), from_at, ends[1], NULL, number(4), 0);
        if (count > 0) count = splice(ends[0], NULL, fd(0), to_at, count, 0);
        int error = errno;
        close(ends[0]), close(ends[1]);
        errno = error;
    }
    if (count >= 0) note(" offsets %ld %ld", to, from);
    return count;
}

/* Which of several locks is found in the way is left open, so a query says only whether there is one. */
static long lock_range(void) {
    struct flock range = {.l_type = number(2), .l_start = number(3), .l_len = number(4)};
    if (fcntl(fd(0), number(1), &range)) return -1;
    return strstr(words[1], "GETLK") && range.l_type != F_UNLCK;
}

static long flags_of(int descriptor) {
    int flags = fcntl(descriptor, F_GETFL);
    if (flags < 0) return -1;
    note(" flags %o", flags & (O_ACCMODE | O_APPEND | O_NONBLOCK | O_DSYNC | O_PATH));
    return fcntl(descriptor, F_GETFD);
}

static struct timespec *stamps(long seconds) {
    static struct timespec times[2];
    times[0].tv_sec = times[1].tv_sec = seconds;
    return times;
}

static long moved(long result) {
    current->has_moved |= !result;
    return result;
}

static long use_stream(int line) {
    FILE *stream = slot(0)->stream;
    if (!stream) return errno = EBADF, -1;
    if (is("fwrite")) return fwrite(text_of(line, number(1)), 1, number(1), stream);
    if (is("fread")) return clearerr(stream), got(buffer, fread(buffer, 1, number(1), stream));
    if (is("fseek")) return fseek(stream, number(1), number(2)) ? -1 : ftell(stream);
    return fflush(stream);
}

static long use_listing(void) {
    if (!slot(0)->listing) return errno = EBADF, -1;
    if (is("getdents")) return list_a_little();
    if (is("readdir")) return list_the_rest();
    rewinddir(slot(0)->listing);
    return slot(0)->entries = slot(0)->names = 0;
}

#define CALL(name, ...) if (is(name)) return __VA_ARGS__

/* Returns -1 with errno set, or what the call returned. A descriptor's number is given as 0. */
static long make_call(int line) {
    CALL("open", opened(open(path(1), number(2), number(3))));
    CALL("openat", opened(openat(at(1), path(1), number(2), number(3))));
    CALL("openat2", open_by_openat2());
    CALL("creat", opened(creat(path(1), number(2))));
    CALL("fopen", opened_stream(fopen(path(1), words[2])));
    CALL("opendir", opened_listing(opendir(path(1))));
    CALL("mmap", map());
    CALL("close", release());
    CALL("dup", opened(dup(fd(1))));
    CALL("dupfd", opened(fcntl(fd(1), number(2), number(3))));
    CALL("dup2", opened(dup2(fd(1), fd(0))));
    CALL("dup3", opened(dup3(fd(1), fd(0), O_CLOEXEC)));
    CALL("getfl", flags_of(fd(0)));
    CALL("setfl", fcntl(fd(0), F_SETFL, number(1)));
    CALL("setfd", fcntl(fd(0), F_SETFD, number(1)));

    CALL("read", got(buffer, read(fd(0), buffer, number(1))));
    CALL("readv", got(buffer, readv(fd(0), halves(number(1)), 2)));
    CALL("pread", got(buffer, pread(fd(0), buffer, number(1), number(2))));
    CALL("preadv", got(buffer, preadv(fd(0), halves(number(1)), 2, number(2))));
    CALL("preadv2", got(buffer, preadv2(fd(0), halves(number(1)), 2, number(2), 0)));
    CALL("peek", got(slot(0)->mapping, slot(0)->entries));
    if (strstr(call, "write")) text_of(line, number(1));
    CALL("write", write(fd(0), buffer, number(1)));
    CALL("writev", writev(fd(0), halves(number(1)), 2));
    CALL("pwrite", pwrite(fd(0), buffer, number(1), number(2)));
    CALL("pwritev", pwritev(fd(0), halves(number(1)), 2, number(2)));
    CALL("pwritev2", pwritev2(fd(0), halves(number(1)), 2, number(2), number(3)));
    CALL("lseek", lseek(fd(0), number(1), number(2)));
    CALL("fsync", fsync(fd(0)));
    CALL("fdatasync", fdatasync(fd(0)));
    CALL("ftruncate", ftruncate(fd(0), number(1)));
    CALL("truncate", truncate(path(0), number(1)));
    CALL("fallocate", fallocate(fd(0), number(1), number(2), number(3)));
    if (is("sendfile") || is("copy_file_range") || is("splice")) return copy();
    if (is("fwrite") || is("fread") || is("fseek") || is("fflush")) return use_stream(line);
    if (is("getdents") || is("readdir") || is("rewinddir")) return use_listing();
    CALL("flock", flock(fd(0), number(1)));
    CALL("fcntl", lock_range());

    CALL("mkdir", mkdir(path(0), number(1)));
    CALL("mkdirat", mkdirat(at(0), path(0), number(1)));
    CALL("rmdir", rmdir(path(0)));
    CALL("unlink", unlink(path(0)));
    CALL("unlinkat", unlinkat(at(0), path(0), number(1)));
    CALL("rename", rename(path(0), path(1)));
    CALL("renameat", renameat(at(0), path(0), at(1), path(1)));
    CALL("renameat2", renameat2(at(0), path(0), at(1), path(1), number(2)));
    CALL("link", link(path(0), path(1)));
    CALL("linkat", linkat(at(0), path(0), at(1), path(1), number(2)));
    CALL("symlink", symlink(path(0), path(1)));
    CALL("symlinkat", symlinkat(path(0), at(1), path(1)));
    CALL("chdir", moved(chdir(path(0))));
    CALL("fchdir", moved(fchdir(fd(0))));
    CALL("getcwd", got_path(getcwd((char *)buffer, PATH_MAX) ? (long)strlen((char *)buffer) : -1));
    CALL("readlink", got_path(readlink(path(0), (char *)buffer, PATH_MAX)));
    CALL("readlinkat", got_path(readlinkat(at(0), path(0), (char *)buffer, PATH_MAX)));

    CALL("stat", got_stat(stat(path(0), &found)));
    CALL("lstat", got_stat(lstat(path(0), &found)));
    CALL("fstat", got_stat(fstat(fd(0), &found)));
    CALL("fstatat", got_stat(fstatat(at(0), path(0), &found, number(1))));
    CALL("statx", got_statx());
    CALL("is_same_file", is_same_file());
    CALL("access", access(path(0), R_OK));
    CALL("faccessat", faccessat(at(0), path(0), R_OK, 0));
    CALL("umask", umask(current->umask = number(0)));
    CALL("chmod", chmod(path(0), number(1)));
    CALL("fchmod", fchmod(fd(0), number(1)));
    CALL("fchmodat", fchmodat(at(0), path(0), number(1), 0));
    CALL("futimens", futimens(fd(0), stamps(number(1))));
    CALL("utimensat", utimensat(at(0), path(0), stamps(number(1)), number(2)));
    CALL("setxattr", setxattr(path(0), words[1], text_of(line, 12), 12, number(2)));
    CALL("fsetxattr", fsetxattr(fd(0), words[1], text_of(line, 12), 12, number(2)));
    CALL("getxattr", got(buffer, getxattr(path(0), words[1], buffer, 64)));
    CALL("fgetxattr", got(buffer, fgetxattr(fd(0), words[1], buffer, 64)));
    CALL("removexattr", removexattr(path(0), words[1]));
    CALL("fremovexattr", fremovexattr(fd(0), words[1]));
    CALL("listxattr", got_attributes(listxattr(path(0), (char *)buffer, 1024)));
    CALL("flistxattr", got_attributes(flistxattr(fd(0), (char *)buffer, 1024)));
    REQUIRE(0, "%s is not known", call);
    return -1;
}
