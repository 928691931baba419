/* A load that keeps files, with contents that depend on timing, so that nothing which was undone is ever written again.
 *
 * usage: scribe FOLDER STEPS [PAUSE_MICROSECONDS [BULK_BYTES]]      (8 to 64 ranks)
 *
 * It works in FOLDER/out, and records each change and each reading as `file STEP WHAT NAME ...`, for files.py. Within a
 * step the changes of different ranks commute, apart from the order of their appends to `shared.log`.
 * The last two ranks go into MPI_Finalize after a few steps, and what they sent last is received only at the very end.
 * With $CHILDREN, children append to files too. With $LEAVE_LINKS, files that have two names are left alone.
 * With $WORLDLY, ranks also ask for random numbers, their pid, their machine's name and three clocks.
 * Once FOLDER/errand exists, rank 0 runs it as a shell script, and then waits until it is gone.
 * While FOLDER/hush exists, ranks stop short of their files. While FOLDER/linger does, odd ranks write after MPI_Finalize. */
#include "load.h"
#include <errno.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

enum { TOKEN = 32, STATE = 20000, SLOT = 1000, SLOTS = 64, INPUTS = 100, LEAVERS = 2, LEAVING_STEP = 5 };
enum { MOST_BYTES = 1 << 17, MIB = 1 << 20 };

static long step;
static int stayers;
static FILE *own_log;
static int stream, state, grid, scratch, large;
static mode_t mode = 0644;
static char bytes[MOST_BYTES];

__attribute__((format(printf, 1, 2))) static const char *named(const char *format, ...) {
    static char names[8][64];
    static unsigned next;
    char *name = names[next++ % 8];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(name, sizeof names[0], format, arguments);
    va_end(arguments);
    return name;
}

static void did(int well, const char *what, const char *name, const char *more) {
    if (well) record("file %ld %s %s %s", step, what, name, more);
    else record("file %ld failed %s %s:%d", step, name, what, errno);
}

/* Fills `bytes` with a token that files.py can make again from the record. */
static void fill(int length) {
    char token[2 * TOKEN];
    snprintf(token, sizeof token, "%04d %09ld %016lx\n", rank, step, history);
    for (int i = 0; i < length; i++) bytes[i] = token[i % TOKEN];
}

static int opened(const char *name, int flags) {
    int file = open(name, flags, 0644);
    if (file < 0 || flags & O_CREAT) did(file >= 0, flags & O_TRUNC ? "empty" : "create", name, "-");
    return file;
}

static void put(int file, const char *name, long at, int length) {
    fill(length);
    did(pwrite(file, bytes, length, at) == length, "put", name, named("%ld %d", at, length));
}

static void append(int file, const char *name, int length) {
    fill(length);
    did(write(file, bytes, length) == length, "append", name, named("%d", length));
}

static void look(int file, const char *name, long at, int most) {
    long length = pread(file, bytes, most, at);
    uint32_t low = 1, high = 0; /* Adler-32 */
    for (long i = 0; i < length; i++) low = (low + (uint8_t)bytes[i]) % 65521, high = (high + low) % 65521;
    did(length >= 0, "read", name, named("%ld %d %u", at, most, high << 16 | low));
}

static void read_whole(const char *name) {
    int file = opened(name, O_RDONLY);
    look(file, name, 0, MOST_BYTES);
    close(file);
}

static void make(const char *name, int flags, int length) {
    int file = opened(name, O_WRONLY | O_CREAT | flags);
    append(file, name, length);
    close(file);
}

static void move(const char *from, const char *to) { did(!rename(from, to), "rename", from, to); }

static void erase(const char *name) { did(!remove(name), "remove", name, "-"); }

static void open_files(void) {
    if (chdir(folder) || chdir("out")) MPI_Abort(WORLD, 96);
    own_log = fdopen(opened(named("log.%d", rank), O_WRONLY | O_CREAT | O_APPEND), "a");
    stream = opened(named("stream.%d", rank), O_WRONLY | O_CREAT | O_TRUNC);
    state = opened(named("state.%d", rank), O_RDWR | O_CREAT);
    grid = opened("grid", O_RDWR);
    /* It keeps its name in the record, which says that it is no longer to be seen. */
    scratch = opened(named("scratch.%d", rank), O_RDWR | O_CREAT | O_EXCL);
    did(!unlink(named("scratch.%d", rank)), "hide", named("scratch.%d", rank), "-");
    make(named("restart.%d", rank), O_EXCL, 100);
    fchmod(state, mode);
    large = opened(named("large.%d", rank), O_RDWR | O_CREAT | O_EXCL);
    did(!link(named("large.%d", rank), named("twin.%d", rank)), "link", named("large.%d", rank), named("twin.%d", rank));
    make(named("shape.%d", rank), O_EXCL, 100);
}

static void update_in_place(void) {
    const char *name = named("state.%d", rank);
    look(state, name, 0, MOST_BYTES);
    put(state, name, history % STATE, 1 + (history >> 20) % 6000);
    long length = history % STATE;
    if ((history >> 20) % 4 == 0) did(!ftruncate(state, length), "truncate", name, named("%ld", length));
    look(scratch, named("scratch.%d", rank), 0, MOST_BYTES);
    put(scratch, named("scratch.%d", rank), history % 5000, 700);
    struct stat facts;
    did(!fstat(state, &facts) && (facts.st_mode & 0777) == mode && !fchmod(state, mode = 0600 | (history & 077)), "mode",
        name, "-");
}

/* A file with two names is written on both sides of a MiB, and changes places with another while it is open. */
static void shuffle_names(long turn) {
    const char *name = named("twin.%d", rank);
    look(large, name, MIB - 4000, 8000);
    put(large, name, MIB - history % 4000, 4000);
    move(named("large.%d", rank), named("swap.%d", rank));
    move(named("shape.%d", rank), named("large.%d", rank));
    move(named("swap.%d", rank), named("shape.%d", rank));
    if (turn % 2 == 0) return;
    /* The other file is back under its first name, where it is replaced by a directory, or that by a file. */
    erase(name = named("shape.%d", rank));
    if (turn % 4 == 1) did(!mkdir(name, 0755), "mkdir", name, "-");
    else make(name, O_EXCL, 100);
}

static void rotate_restarts(void) {
    read_whole(named("restart.%d", rank));
    make(named("restart.%d.new", rank), O_EXCL, 1 + history % 9000);
    move(named("restart.%d", rank), named("restart.%d.old", rank));
    move(named("restart.%d.new", rank), named("restart.%d", rank));
}

/* A directory is filled, renamed, and two turns later emptied and removed. */
static void keep_directories(long turn) {
    did(!mkdir(named("draft.%d", rank), 0755), "mkdir", named("draft.%d", rank), "-");
    make(named("draft.%d/data", rank), O_EXCL, 500);
    move(named("draft.%d", rank), named("frame.%d.%ld", rank, turn));
    if (turn > 0) erase(named("latest.%d", rank));
    const char *target = named("frame.%d.%ld", rank, turn), *link = named("latest.%d", rank);
    did(!symlink(target, link), "symlink", link, target);
    if (turn < 2) return;
    read_whole(named("frame.%d.%ld/data", rank, turn - 2));
    erase(named("frame.%d.%ld/data", rank, turn - 2));
    erase(named("frame.%d.%ld", rank, turn - 2));
}

static void write_own_files(void) {
    fill(TOKEN);
    did(fwrite(bytes, TOKEN, 1, own_log) == 1 && (step % 7 || !fflush(own_log)), "append", named("log.%d", rank), "32");
    switch ((step + rank) % 6) {
    case 0: update_in_place(); break;
    case 1: rotate_restarts(); break;
    case 2:
        append(stream, named("stream.%d", rank), 1 + history % 300);
        if (rank % 4 == 1 && !getenv("LEAVE_LINKS")) shuffle_names((step - 1) / 6);
        break;
    case 3: keep_directories((step - 1) / 6); break;
    case 4: make(named("summary.%d", rank), O_TRUNC, 1 + history % 5000); break;
    default:
        if (!getenv("CHILDREN") || step % 5) break;
        char command[128];
        fill(TOKEN);
        snprintf(command, sizeof command, "echo '%.*s' >> child.%d", TOKEN - 1, bytes, rank);
        did(!system(command), "append", named("child.%d", rank), "32");
    }
}

/* Each role passes to the next rank at every step, so that undoing these needs the order of changes across machines. */
static void write_shared_files(void) {
    int role = (step + rank) % stayers;
    look(grid, "grid", role * SLOT, SLOT);
    put(grid, "grid", role * SLOT, SLOT);
    if (role % 3 == 0) make("shared.log", O_APPEND, TOKEN);
    if (role == 0) make(named("parcel.%ld", step), O_EXCL, 2000);
    if (role == 2 && step > 1) {
        make(named("parcel.%ld", step - 1), O_APPEND, 100);
        move(named("parcel.%ld", step - 1), named("sent/parcel.%ld", step - 1));
    }
    if (role == 1 && step > 3) read_whole(named("sent/parcel.%ld", step - 3));
    if (role == 1 && step > 3 && step % 10) erase(named("sent/parcel.%ld", step - 3));
    if (role == 3) {
        read_whole("baton");
        make("baton.new", O_TRUNC, 1 + history % 3000);
        move("baton.new", "baton");
    }
    if (role == 1 && step % 10 == 0 && step / 10 < INPUTS) {
        read_whole(named("input.%ld", step / 10));
        erase(named("input.%ld", step / 10));
    }
}

static long nanoseconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void ask_the_world(void) {
    uint64_t drawn[2] = {0};
    char host[65] = {0};
    int device = open("/dev/urandom", O_RDONLY);
    if (getrandom(&drawn[0], 8, 0) != 8 || read(device, &drawn[1], 8) != 8 || gethostname(host, 64)) MPI_Abort(WORLD, 94);
    close(device);
    void *block = malloc(1 + drawn[0] % 5000);
    record("chose world %lx %lx %d %s %p", drawn[0], drawn[1], getpid(), host, block);
    free(block);
    record("chose clocks %ld %ld %ld", nanoseconds(CLOCK_REALTIME), nanoseconds(CLOCK_MONOTONIC),
           nanoseconds(CLOCK_PROCESS_CPUTIME_ID));
}

static void run_errand(void) {
    record("errand %d", system("cd .. && sh -e errand"));
    while (signalled("errand")) nap(10000);
}

static void exchange(uint64_t *bulk, int bulk_words) {
    int left = (rank + stayers - 1) % stayers, right = (rank + 1) % stayers;
    MPI_Status status;
    post(small[0], 118, left, HALO, field[1]);
    post(small[0], 118, right, HALO, field[CELLS - 2]);
    for (int i = 0; i < 2; i++) {
        MPI_Recv(small[0], SMALL, MPI_UINT64_T, MPI_ANY_SOURCE, HALO, WORLD, &status);
        got(small[0], &status);
        memcpy(&field[status.MPI_SOURCE == left ? 0 : CELLS - 1], &small[0][3], 8);
    }
    relax(CELLS);
    /* These are received three steps late, so every cut has some on their way. */
    post(small[0], HEAD + history % 400, (rank + step) % stayers, LATE, 0);
    if (step > 3) receive(small[0], SMALL, MPI_ANY_SOURCE, LATE);
    if (bulk_words < HEAD) return;
    post(bulk, bulk_words, (rank + 3) % stayers, BULK, 0);
    receive(bulk, bulk_words, MPI_ANY_SOURCE, BULK);
}

static void stay(MPI_Comm staying, long steps, long pause, int bulk_words) {
    uint64_t *bulk = malloc(8 * (size_t)bulk_words + 8);
    for (int last = 0; !last;) {
        step++;
        record("chose wtime %a", MPI_Wtime());
        exchange(bulk, bulk_words);
        while (signalled("hush")) nap(10000);
        if (rank == 0 && signalled("errand")) run_errand();
        if (getenv("WORLDLY")) ask_the_world();
        write_own_files();
        write_shared_files();
        record("step %ld %lx", step, digest(field, CELLS));
        if ((step + rank) % 3 == 0) say();
        if (pause) nap(pause);
        if (rank == 0) last = steps ? step == steps : told("finish", step);
        MPI_Allreduce(MPI_IN_PLACE, &last, 1, MPI_INT, MPI_MAX, staying);
    }
    for (int late = 0; late < 3; late++) receive(small[0], SMALL, MPI_ANY_SOURCE, LATE);
    for (int leaver = stayers; leaver < ranks; leaver++) receive(small[0], SMALL, MPI_ANY_SOURCE, PROMPT);
    MPI_Barrier(staying);
    int extra;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &extra, MPI_STATUS_IGNORE);
    if (extra) receive((uint64_t *)bytes, MOST_BYTES / 8, MPI_ANY_SOURCE, MPI_ANY_TAG);
}

static void leave(void) {
    for (step = 1; step <= LEAVING_STEP; step++) record("chose wtime %a", MPI_Wtime()), write_own_files();
    for (int to = 0; to < stayers; to++) post(small[0], SMALL, to, PROMPT, 0);
    step--;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    stayers = ranks - LEAVERS;
    if (argc < 3 || stayers < 6 || ranks > SLOTS) {
        fprintf(stderr, "usage: scribe FOLDER STEPS [PAUSE_MICROSECONDS [BULK_BYTES]], on 8 to 64 ranks\n");
        MPI_Abort(WORLD, 2);
    }
    folder = argv[1];
    MPI_Comm staying;
    MPI_Comm_split(WORLD, rank < stayers, rank, &staying);
    for (int i = 0; i < CELLS; i++) field[i] = (mix(rank, i) % 1000 + 1) / 1002.0;
    record("start %d", ranks);
    open_files();
    if (rank < stayers) stay(staying, atol(argv[2]), argc > 3 ? atol(argv[3]) : 0, argc > 4 ? atol(argv[4]) / 8 : 0);
    else leave();
    MPI_Finalize();
    record("finalized");
    /* Asking through the C library makes the answer a receipt. */
    while (rank % 2 && rank < stayers && !access("../linger", F_OK)) step++, write_own_files(), nap(20000);
    if (fclose(own_log)) return 95;
    say();
    record("end");
    return 0;
}
