/* What orders the ranks: messages, or the file system itself. */

static void order_by_messages(int line) {
    MPI_Comm world = MPI_COMM_WORLD;
    int value = line, has_come = 0;
    if (is("barrier")) MPI_Barrier(world);
    else if (is("allreduce")) MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, world);
    else if (is("bcast")) MPI_Bcast(&value, 1, MPI_INT, number(0), world);
    else if (is("send")) MPI_Send(&value, 1, MPI_INT, number(0), number(1), world);
    else if (is("recv")) MPI_Recv(&value, 1, MPI_INT, number(0), number(1), world, MPI_STATUS_IGNORE);
    else {
        REQUIRE(is("recv_any") || is("recv_polling"), "%s is not known", call);
        while (is("recv_polling") && (MPI_Iprobe(MPI_ANY_SOURCE, number(1), world, &has_come, MPI_STATUS_IGNORE), !has_come))
            usleep(2000);
        MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, number(1), world, MPI_STATUS_IGNORE);
    }
}

#define MUST(condition) REQUIRE(condition, "%s %s: %s: %m", call, words[0], #condition)
#define POLL_UNTIL(condition) while (!(condition)) usleep(2000)

static int is_way(const char *name) { return !strcmp(words[0], name); }

static int open_shared(const char *name, int flags) {
    int descriptor = open(name, O_RDWR | O_CREAT | flags, 0600);
    MUST(descriptor >= 0);
    return descriptor;
}

static long word_in(int descriptor) {
    char text[16] = {0};
    MUST(pread(descriptor, text, sizeof text - 1, 0) >= 0);
    return atol(text);
}

static void set_word(int descriptor, long value) {
    char text[32];
    MUST(pwrite(descriptor, text, sprintf(text, "%8ld\n", value), 0) > 0);
}

/* Closing the descriptor gives the lock back. */
static int take_lock(const char *name) {
    int descriptor = open_shared(name, 0);
    struct flock all = {.l_type = F_WRLCK};
    if (is_way("flock")) MUST(!flock(descriptor, LOCK_EX));
    else if (is_way("setlkw")) MUST(!fcntl(descriptor, F_SETLKW, &all));
    else if (is_way("try-flock")) POLL_UNTIL(!flock(descriptor, LOCK_EX | LOCK_NB));
    else POLL_UNTIL(!fcntl(descriptor, is_way("setlk") ? F_SETLK : F_OFD_SETLK, &all));
    return descriptor;
}

/* Adds one to a counter that all ranks share, under a lock of the given way. */
static void add_one(const char *name, const char *counter) {
    char own[PATH_MAX + 64];
    int lock = -1;
    sprintf(own, "%s.%d", name, rank);
    if (is_way("link")) close(open_shared(own, 0));

    if (is_way("excl")) POLL_UNTIL((lock = open(name, O_WRONLY | O_CREAT | O_EXCL, 0600)) >= 0);
    else if (is_way("mkdir")) POLL_UNTIL(!mkdir(name, 0700));
    else if (is_way("link")) POLL_UNTIL(!link(own, name));
    else if (is_way("symlink")) POLL_UNTIL(!symlink("taken", name));
    else lock = take_lock(name);

    int descriptor = open_shared(counter, 0);
    set_word(descriptor, word_in(descriptor) + 1);
    close(descriptor);

    if (lock >= 0) close(lock);
    if (is_way("excl") || is_way("mkdir") || is_way("link") || is_way("symlink")) MUST(!remove(name));
}

/* The arguments are a way, the number of the file that it uses, and a value. Returns whether the line was one of these.
 *
 *   hold, signal, await   one rank lets another go on. Only the ways that are locks need `hold` beforehand
 *   race                  all ranks count under a lock, or append the same line, `value` times each */
static int order_by_files(const char *top) {
    static int kept[1024];
    if (!is("hold") && !is("signal") && !is("await") && !is("race")) return 0;
    char name[PATH_MAX + 32], other[PATH_MAX + 64];
    sprintf(name, "%s/order/%s.%ld", top, words[0], number(1));
    sprintf(other, "%s.other", name);
    int *descriptor = &kept[number(1)];
    long value = number(2);
    /* The umask is that of whichever program ran last, which must not show. */
    int mask = umask(022);

    if (is("hold")) {
        *descriptor = take_lock(name);
    } else if (is("race") && is_way("append")) {
        int log = open_shared(name, O_APPEND);
        while (value--) MUST(write(log, "one more\n", 9) == 9);
        close(log);
    } else if (is("race")) {
        while (value--) add_one(name, other);
    } else if (is_way("word")) {
        if (!*descriptor) *descriptor = open_shared(name, 0);
        if (is("signal")) set_word(*descriptor, value);
        else POLL_UNTIL(word_in(*descriptor) >= value);
    } else if (is_way("size")) {
        int log = open_shared(name, O_APPEND);
        if (is("signal")) MUST(write(log, "go on\n", 6) == 6);
        else POLL_UNTIL(!fstat(log, &found) && found.st_size);
        close(log);
    } else if (is_way("create") || is_way("rename") || is_way("directory")) {
        if (is("await")) {
            POLL_UNTIL(!access(name, F_OK));
            MUST(!remove(name));
        } else if (is_way("directory")) {
            MUST(!mkdir(name, 0700));
        } else {
            close(open_shared(is_way("create") ? name : other, O_EXCL));
            if (is_way("rename")) MUST(!rename(other, name));
        }
    } else {
        close(is("signal") ? *descriptor : take_lock(name));
    }
    umask(mask);
    return 1;
}
