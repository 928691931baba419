/* A client whose every message holds its latest readings of four clocks and its count of polls. It never sleeps, so that its streams get lanes.
 * What it has observed also decides how long each message is, and how many there are. Options are NAME=VALUE; see main. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
#include "client.h"

enum { PEERS = 4, PADDING = 1 << 14, PIECES = 64 };
enum Channel { USUAL, EXTRA };
enum Fact { SIGNALS = 1 << 30, PROGRAM, VARIABLE, DIRECTORY, BUILD }; /* the numbers of READ events that are about no file */

typedef struct { uint64_t number, clocks[CLOCKS], polls, hash, more; double cell; uint64_t padding[PADDING]; } Message;
enum { WORDS = sizeof(Message) / 8 };

static int size, tag;
static uint64_t seed, step, polls, shown[CLOCKS], long_every;
static double cell; /* depends on the number of steps alone */
static Message out[PEERS], in[PEERS];
static MPI_Comm comms[2];
static volatile sig_atomic_t signals;
static volatile char build[] = "BUILD=0"; /* a copy with another digit is another program */

static int due(long every) { return every && step % every == 0; }

static void observe(int which) {
    struct timespec now;
    struct timeval day;
    if (which == WTIME) shown[which] = MPI_Wtime() * 1e9;
    else if (which == CALENDAR) gettimeofday(&day, 0), shown[which] = day.tv_sec * 1000000000ull + day.tv_usec * 1000;
    else clock_gettime(which == MONOTONIC ? CLOCK_MONOTONIC : CLOCK_PROCESS_CPUTIME_ID, &now), shown[which] = nanoseconds(now);
    note(CLOCK, which, 0, 0, shown[which]);
}

static void post(Message *message, int to, int channel, int more, MPI_Request *request) {
    static uint32_t sent[MOST_RANKS][2];
    observe(state.hash % CLOCKS);
    int padding = state.hash % (due(long_every) ? PADDING : 16), words = WORDS - PADDING + padding;
    message->number = sent[to][channel]++, message->polls = polls, message->hash = state.hash, message->more = more, message->cell = cell;
    memcpy(message->clocks, shown, sizeof shown);
    for (int i = 0; i < padding; i++) message->padding[i] = state.hash * (2 * i + 1);
    note(SEND, channel, to, message->number, digest((uint64_t *)message, words, tag));
    flush();
    (state.hash % 512 ? MPI_Isend : MPI_Issend)(message, words, MPI_UINT64_T, to, tag, comms[channel], request);
}

static void take(const Message *message, const MPI_Status *status, int channel) {
    int words;
    MPI_Get_count(status, MPI_UINT64_T, &words);
    note(RECEIVE, channel, status->MPI_SOURCE, message->number, digest((const uint64_t *)message, words, status->MPI_TAG));
    choice(polls);
}

/* Gets a message from each of `from`, in the way that `how` names. A capital has MPI_ANY_SOURCE. */
static void collect(char how, int count, const int *from, MPI_Status *statuses) {
    MPI_Request requests[PEERS];
    MPI_Status some[PEERS];
    int is_wild = how < 'a', which[PEERS];
    how |= 'a' - 'A';
    for (int i = 0; i < count && how != 'i'; i++) MPI_Irecv(&in[i], WORDS, MPI_UINT64_T, is_wild ? MPI_ANY_SOURCE : from[i], tag, comms[USUAL], &requests[i]);
    for (int done = 0, got; done < count; done += got, polls++) {
        got = 1, which[0] = done;
        switch (how) {
        case 'n': MPI_Wait(&requests[done], some); break;
        case 'a': MPI_Waitany(count, requests, which, some); break;
        case 's': MPI_Waitsome(count, requests, &got, which, some); break;
        case 'c': if (polls % 8 == 0) observe(WTIME); /* falls through: a poll with a time limit */
        case 't': MPI_Test(&requests[done], &got, some); break;
        case 'u': MPI_Testany(count, requests, which, &got, some); break;
        case 'v': MPI_Testsome(count, requests, &got, which, some); break;
        case 'i':
            MPI_Iprobe(is_wild ? MPI_ANY_SOURCE : from[done], tag, comms[USUAL], &got, some);
            if (got) MPI_Recv(&in[done], WORDS, MPI_UINT64_T, some->MPI_SOURCE, tag, comms[USUAL], some);
        }
        for (int i = 0; i < got; i++) statuses[which[i]] = some[i], choice(which[i] + 16 * got), take(&in[which[i]], &some[i], USUAL);
    }
}

/* Sends to the ranks that are `hops` ahead, and hears from those that are as far behind. A clock decides who gets a second message. */
static void exchange(char how, int count, const int *hops) {
    static Message extra[PEERS];
    MPI_Request requests[2 * PEERS];
    MPI_Status statuses[2 * PEERS];
    int from[PEERS], posted = 0;
    double cells[MOST_RANKS], sum = 0;
    for (int i = 0; i < count; i++) {
        int to = (world + size + hops[i]) % size, more = state.hash % 64 == 0;
        from[i] = (world + size - hops[i]) % size;
        post(&out[i], to, USUAL, more, &requests[posted++]);
        if (more) post(&extra[i], to, EXTRA, 0, &requests[posted++]);
    }
    collect(how, count, from, statuses);
    for (int i = 0; i < count; i++) {
        cells[statuses[i].MPI_SOURCE] = in[i].cell;
        if (!in[i].more) continue;
        MPI_Recv(&in[i], WORDS, MPI_UINT64_T, statuses[i].MPI_SOURCE, tag, comms[EXTRA], &statuses[i]);
        take(&in[i], &statuses[i], EXTRA);
    }
    MPI_Waitall(posted, requests, statuses);
    for (int i = 0; i < count; i++) sum += cells[from[i]];
    cell = 0.9 * 3.9 * cell * (1 - cell) + 0.1 * sum / count;
}

static void send_one(int to) {
    MPI_Request request;
    post(&out[0], to, USUAL, 0, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int collect_one(char how, int from) {
    MPI_Status status;
    collect(how, 1, &from, &status);
    return status.MPI_SOURCE;
}

/* The holder of the token looks at a common file, counts on in it, and sometimes replaces it. A wrong finding records a state that the judge refuses. */
static void pass_baton(void) {
    static uint64_t laps;
    uint64_t turn = laps++ * size + world, count = 0;
    struct stat about = {0};
    int is_wrong = !stat("baton", &about) != (turn > 0), file = open("baton", O_RDWR | O_CREAT, 0644);
    choice(about.st_mtim.tv_nsec);
    is_wrong |= pread(file, &count, 8, 0) != about.st_size || count++ != turn;
    if (turn % 7 == 3) is_wrong |= close(file) || unlink("baton") || (file = open("baton", O_WRONLY | O_CREAT | O_EXCL, 0644)) < 0;
    is_wrong |= pwrite(file, &count, 8, 0) != 8 || close(file);
    is_wrong |= turn % 2 ? rmdir("flag") : mkdir("flag", 0755);
    is_wrong |= !access("flag", F_OK) == turn % 2;
    if (is_wrong) note(STATE, 0, 0, turn, count);
}

/* One message goes round, so each rank depends on ranks that it never hears from. */
static void token(char how, int has_baton) {
    if (world) collect_one(how, world - 1);
    if (has_baton) pass_baton();
    send_one((world + 1) % size);
    if (!world) collect_one(how, size - 1);
}

/* Rank 0 answers the others in the order in which they ask. No forecast gets that right, so its answers wait for its loggers. */
static void master(char how) {
    if (world) send_one(0), collect_one(how, 0);
    for (int i = 1; !world && i < size; i++) send_one(collect_one(how & ~('a' - 'A'), 0));
}

static void communicate(char shape, char how) {
    int row = size / 3 < 2 ? 2 : size / 3;
    switch (shape) {
    case 'h': return exchange(how, 4, (int[]){1, -1, row, -row});
    case 'r': return exchange(how, 2, (int[]){1, -1});
    case 'o': return exchange(how, 1, (int[]){1});
    case 't': case 'b': return token(how, shape == 'b');
    case 'f': return choice(access("flag", F_OK)), exchange(how, 2, (int[]){1, -1});
    case 'm': return master(how);
    }
}

/* Shows the words of one rank, which alternate with those of all others. */
static void view(MPI_File file, int rank) {
    MPI_Datatype spread;
    MPI_Type_create_resized(MPI_UINT64_T, 0, size * 8, &spread);
    MPI_Type_commit(&spread);
    MPI_File_set_view(file, rank * 8, MPI_UINT64_T, spread, "native", MPI_INFO_NULL);
    MPI_Type_free(&spread);
}

/* All ranks write a frame together, over the first and at the end. Each then reads the next rank's part of the first. */
static void write_frame(MPI_File file) {
    static uint32_t number;
    uint64_t value = state.hash, words[PIECES], sum = 0;
    note(WRITE, 0, 0, number, value);
    flush();
    for (int i = 0; i < PIECES; i++) words[i] = value + i;
    view(file, world);
    MPI_File_write_at_all(file, 0, words, PIECES, MPI_UINT64_T, MPI_STATUS_IGNORE);
    MPI_File_write_at_all(file, (number + 1) * PIECES, words, PIECES, MPI_UINT64_T, MPI_STATUS_IGNORE);
    MPI_File_sync(file), MPI_Barrier(MPI_COMM_WORLD), MPI_File_sync(file);
    view(file, (world + 1) % size);
    MPI_File_read_at_all(file, 0, words, PIECES, MPI_UINT64_T, MPI_STATUS_IGNORE);
    MPI_File_sync(file), MPI_Barrier(MPI_COMM_WORLD), MPI_File_sync(file);
    for (int i = 0; i < PIECES; i++) sum += words[i];
    note(READ, 0, 0, number++, sum);
}

static void count_signal(int number) { signals += number == SIGUSR1 ? 1 : 1000; }

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    argc = count, argv = arguments;
    const char *shapes = text_option("shapes", "h"), *ways = text_option("ways", "n"), *finish = text_option("finish", 0);
    long steps = option("steps", 1L << 60), burst = option("burst", 300), print_every = option("print", 0), frame_every = option("frames", 0);
    long flood_every = option("flood", 0);
    record_dir = text_option("record", 0), seed = option("seed", 1), long_every = option("long", 0);
    state.words = option("kib", 256) * 128, state.field = calloc(state.words, 8);
    signal(SIGUSR1, count_signal), signal(SIGUSR2, count_signal);

    MPI_File file;
    MPI_Comm_rank(MPI_COMM_WORLD, &world);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int i = 0; i < 2; i++) MPI_Comm_dup(MPI_COMM_WORLD, &comms[i]);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    if (frame_every) MPI_File_open(MPI_COMM_WORLD, "frames", MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    cell = (mix(seed + world) % 999 + 1) / 1001.0;
    choice(world);

    for (int finished = 0; step < (uint64_t)steps && !finished; step++) {
        uint64_t draw = mix(seed + step / burst);
        tag = step % 32000;
        choice(signals);
        /* Up to more readings than one message may carry. */
        for (int left = flood_every && (step + 97 * world) % flood_every == 0 ? state.hash % 3000 : 0; left; left--) observe(MONOTONIC);
        communicate(shapes[draw % strlen(shapes)], ways[(draw >> 32) % strlen(ways)]);
        if (print_every && (step + world) % print_every == 0) print();
        if (due(frame_every)) write_frame(file);
        if (due(8192)) note(STATE, 0, 0, 0, state_digest(&state));
        if (finish && due(256)) {
            finished = world == 0 && !access(finish, F_OK);
            MPI_Bcast(&finished, 1, MPI_INT, 0, MPI_COMM_WORLD);
        }
    }
    if (frame_every) MPI_File_close(&file);
    int *program, has_program;
    uint64_t answer;
    struct stat part;
    memcpy(&answer, &cell, 8);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &program, &has_program);
    note(READ, 0, 0, SIGNALS, signals);
    note(READ, 0, 0, PROGRAM, has_program ? *program : -1);
    note(READ, 0, 0, VARIABLE, getenv("PART") ? atoi(getenv("PART")) : 0);
    note(READ, 0, 0, DIRECTORY, stat("part", &part) ? 0 : part.st_size);
    note(READ, 0, 0, BUILD, build[6] - '0');
    note(ANSWER, 0, 0, step, answer);
    note(STATE, 0, 0, 0, state_digest(&state));
    note(END, 0, 0, 0, state.hash);
    flush();
    printf("rank %d answer %lu %016lx\n", world, step, answer);
    MPI_Finalize();
}
