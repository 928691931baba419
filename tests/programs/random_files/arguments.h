/* The state of one program, and the arguments of the line in hand.
 *
 *   f2              the descriptor, stream, listing or mapping in slot 2
 *   O_RDWR|O_CREAT  a number
 *   f2:a/b          a path relative to that descriptor
 *   $ROOT, $PID, $2 within a path: the program's directory, the process, and the descriptor in slot 2 */
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>

enum { MOST_PROGRAMS = 1024, MOST_ARGUMENTS = 6, SLOTS = 8 };

struct slot {
    int fd;
    FILE *stream;
    DIR *listing;
    /* The number of entries that have been listed, and a digest that does not depend on their order. */
    uint64_t entries, names;
    unsigned char *mapping;
    size_t mapped;
};

static struct program {
    char *root;
    int directory, has_moved, is_lost, umask;
    struct slot slots[SLOTS];
} *current;

static const char *call, *words[MOST_ARGUMENTS];
static FILE *notes;

#define note(...) fprintf(notes, __VA_ARGS__)
#define NAMED(constant) {#constant, constant}

static const struct {
    const char *name;
    long value;
} constants[] = {
    NAMED(O_RDONLY), NAMED(O_WRONLY), NAMED(O_RDWR), NAMED(O_CREAT), NAMED(O_EXCL), NAMED(O_TRUNC), NAMED(O_APPEND),
    NAMED(O_TMPFILE), NAMED(O_PATH), NAMED(O_DIRECTORY), NAMED(O_NOFOLLOW), NAMED(O_CLOEXEC), NAMED(O_NONBLOCK),
    NAMED(O_DSYNC), NAMED(SEEK_SET), NAMED(SEEK_CUR), NAMED(SEEK_END), NAMED(RWF_APPEND), NAMED(RWF_DSYNC),
    NAMED(F_DUPFD), NAMED(F_DUPFD_CLOEXEC), NAMED(FD_CLOEXEC), NAMED(F_SETLK), NAMED(F_SETLKW), NAMED(F_GETLK),
    NAMED(F_OFD_SETLK), NAMED(F_OFD_SETLKW), NAMED(F_OFD_GETLK), NAMED(F_RDLCK), NAMED(F_WRLCK), NAMED(F_UNLCK),
    NAMED(LOCK_SH), NAMED(LOCK_EX), NAMED(LOCK_UN), NAMED(LOCK_NB), NAMED(FALLOC_FL_KEEP_SIZE),
    NAMED(FALLOC_FL_PUNCH_HOLE), NAMED(FALLOC_FL_ZERO_RANGE), NAMED(FALLOC_FL_COLLAPSE_RANGE),
    NAMED(FALLOC_FL_INSERT_RANGE), NAMED(RENAME_NOREPLACE), NAMED(RENAME_EXCHANGE), NAMED(AT_SYMLINK_FOLLOW),
    NAMED(AT_SYMLINK_NOFOLLOW), NAMED(AT_REMOVEDIR), NAMED(XATTR_CREATE), NAMED(XATTR_REPLACE), NAMED(MAP_SHARED),
    NAMED(MAP_PRIVATE),
};

static int is(const char *name) { return !strcmp(call, name); }

static long number(int i) {
    long all = 0;
    for (const char *word = words[i]; *word; word += *word == '|') {
        size_t length = strcspn(word, "|"), known = 0, count = sizeof constants / sizeof *constants;
        if (*word < 'A') return strtol(word, NULL, 0);
        while (known < count && (strncmp(constants[known].name, word, length) || constants[known].name[length])) known++;
        REQUIRE(known < count, "%s is not known", word);
        all |= constants[known].value;
        word += length;
    }
    return all;
}

static struct slot *slot(int i) { return &current->slots[words[i][1] - '0']; }

static int fd(int i) { return slot(i)->fd; }

static int at(int i) { return strchr(words[i], ':') ? fd(i) : AT_FDCWD; }

static const char *path(int i) {
    static char paths[MOST_ARGUMENTS][PATH_MAX];
    const char *from = words[i] + (strchr(words[i], ':') ? 3 : 0);
    char *to = paths[i];
    while (*from) {
        if (*from != '$') *to++ = *from++;
        else if (from[1] == 'R') to += sprintf(to, "%s", current->root), from += strlen("$ROOT");
        else if (from[1] == 'P') to += sprintf(to, "%d", getpid()), from += strlen("$PID");
        else to += sprintf(to, "%d", current->slots[from[1] - '0'].fd), from += 2;
    }
    *to = 0;
    return paths[i];
}
