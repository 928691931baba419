#define _GNU_SOURCE
#include "partners.h"
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

const int LOSS_TAKES_COPIES = 1;

enum { COPIES = 3, SLOTS = 2, HEADER = 4096, PART = 1 << 20 };

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

/* The start of a copy's file. `generation` is 0 while the rest is being written. */
struct header {
    _Atomic long generation;
    long step;
    uint64_t digest, cursor;
};

struct transfer {
    struct partners *partners;
    int copy, socket;
};

/* Copy c of a rank is held c machines further on. So `held[0]` is this rank's own, and the rest are others'. */
struct partners {
    int rank, size, ranks_per_machine;
    size_t bytes;
    long generation;
    struct header *held[COPIES][SLOTS];
    int own_files[SLOTS];
    struct transfer outward[COPIES], inward[COPIES];
    atomic_int transfers;
};

static int shifted(const struct partners *p, int rank, int machines) {
    return (rank + machines * p->ranks_per_machine + COPIES * p->size) % p->size;
}

static void in_background(void *(*work)(void *), void *argument) {
    pthread_t thread;
    MUST(pthread_create(&thread, NULL, work, argument) == 0);
    pthread_detach(thread);
}

/* So that checkpoints take no page faults. */
static void *prefault(void *argument) {
    struct partners *p = argument;
    for (int slot = SLOTS - 1; slot >= 0; slot--)
        for (int copy = 0; copy < COPIES; copy++)
            for (size_t at = 0; at + PART <= p->bytes; at += PART)
                madvise((char *)p->held[copy][slot] + at, PART, MADV_POPULATE_WRITE);
    return NULL;
}

static void *ship(void *argument) {
    struct transfer *t = argument;
    struct partners *p = t->partners;
    for (off_t at = sizeof(long); (size_t)at < p->bytes;)
        MUST(sendfile(t->socket, p->own_files[p->generation % SLOTS], &at, p->bytes - at) > 0);
    p->transfers--;
    return NULL;
}

static void *keep(void *argument) {
    struct transfer *t = argument;
    struct partners *p = t->partners;
    struct header *copy = p->held[t->copy][p->generation % SLOTS];
    copy->generation = 0;
    for (size_t at = sizeof(long), got; at < p->bytes; at += got)
        MUST((ssize_t)(got = recv(t->socket, (char *)copy + at, p->bytes - at, 0)) > 0);
    copy->generation = p->generation;
    p->transfers--;
    return NULL;
}

static void connect_copy(struct partners *p, int copy) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(getenv("PARTNERS_ADDRESS") ?: "127.0.0.1")};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), outward = socket(AF_INET, SOCK_STREAM, 0);
    MUST(!bind(listener, &address, length) && !listen(listener, 1) && !getsockname(listener, &address, &length));
    MPI_Sendrecv_replace(&address, length, MPI_BYTE, shifted(p, p->rank, -copy), 0, shifted(p, p->rank, copy), 0,
                         MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MUST(!connect(outward, &address, length));
    p->outward[copy] = (struct transfer){p, copy, outward};
    p->inward[copy] = (struct transfer){p, copy, accept(listener, NULL, NULL)};
    close(listener);
}

struct partners *meet_partners(const char *directory, int ranks_per_machine, const struct state *state) {
    struct partners *p = calloc(1, sizeof *p);
    MPI_Comm_rank(MPI_COMM_WORLD, &p->rank);
    MPI_Comm_size(MPI_COMM_WORLD, &p->size);
    p->ranks_per_machine = ranks_per_machine, p->bytes = HEADER + state->cells * 8;
    char path[4096];
    int stem = snprintf(path, sizeof path - 64, "%s/m%d", directory, p->rank / ranks_per_machine);
    mkdir(path, 0700);
    for (int copy = 0; copy < COPIES; copy++) {
        for (int slot = 0; slot < SLOTS; slot++) {
            sprintf(path + stem, "/%d.%d", shifted(p, p->rank, -copy), slot);
            int file = open(path, O_RDWR | O_CREAT, 0600);
            MUST(file >= 0 && !ftruncate(file, p->bytes));
            p->held[copy][slot] = mmap(NULL, p->bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
            MUST(p->held[copy][slot] != MAP_FAILED);
            if (copy) close(file);
            else p->own_files[slot] = file;
        }
        if (copy) connect_copy(p, copy);
    }
    in_background(prefault, p);
    return p;
}

/* Which copy of `rank` has this generation, or -1. */
static int surviving(const struct partners *p, long held[][COPIES][SLOTS], int rank, long generation) {
    for (int copy = 0; copy < COPIES; copy++)
        if (held[shifted(p, rank, copy)][copy][generation % SLOTS] == generation) return copy;
    return -1;
}

long restore(struct partners *p, struct state *state) {
    long own[COPIES][SLOTS], held[p->size][COPIES][SLOTS];
    for (int copy = 0; copy < COPIES; copy++)
        for (int slot = 0; slot < SLOTS; slot++) own[copy][slot] = p->held[copy][slot]->generation;
    MPI_Allgather(own, COPIES * SLOTS, MPI_LONG, held, COPIES * SLOTS, MPI_LONG, MPI_COMM_WORLD);
    for (int copy = 0; copy < COPIES; copy++)
        for (int slot = 0; slot < SLOTS; slot++) {
            long generation = held[shifted(p, 0, copy)][copy][slot];
            int whole = generation > p->generation;
            for (int rank = 0; whole && rank < p->size; rank++) whole = surviving(p, held, rank, generation) >= 0;
            if (whole) p->generation = generation;
        }

    /* What is left of a later generation must not be mixed with the next one of that number. */
    int slot = p->generation % SLOTS, count = 0;
    for (int copy = 0; copy < COPIES; copy++) p->held[copy][1 - slot]->generation = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    if (!p->generation) return 0;

    MPI_Request requests[COPIES];
    MPI_Status statuses[COPIES];
    struct header *header = p->held[0][slot];
    int source = surviving(p, held, p->rank, p->generation), length = p->bytes - sizeof(long);
    if (source) MPI_Irecv(&header->step, length, MPI_BYTE, shifted(p, p->rank, source), 0, MPI_COMM_WORLD, &requests[count++]);
    for (int copy = 1; copy < COPIES; copy++) {
        int owner = shifted(p, p->rank, -copy);
        if (surviving(p, held, owner, p->generation) == copy)
            MPI_Isend(&p->held[copy][slot]->step, length, MPI_BYTE, owner, 0, MPI_COMM_WORLD, &requests[count++]);
    }
    MPI_Waitall(count, requests, statuses);
    header->generation = p->generation;
    memcpy(state->cell, (char *)header + HEADER, state->cells * 8);
    state->digest = header->digest, state->cursor = header->cursor;
    return header->step;
}

void checkpoint(struct partners *p, const struct state *state, long step) {
    struct header *own = p->held[0][++p->generation % SLOTS];
    own->generation = 0;
    memcpy((char *)own + HEADER, state->cell, state->cells * 8);
    own->step = step, own->digest = state->digest, own->cursor = state->cursor;
    own->generation = p->generation;
    p->transfers = 2 * (COPIES - 1);
    for (int copy = 1; copy < COPIES; copy++) in_background(ship, &p->outward[copy]), in_background(keep, &p->inward[copy]);
}

int is_shipping(struct partners *p) { return p->transfers > 0; }
