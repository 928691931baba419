/* What the recorded programs share: their options, which are NAME=VALUE, the writing of their record, and their lines of stdout. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include "record.h"

static int argc, world;
static char **argv;
static const char *record_dir;
static State state;

static const char *text_option(const char *name, const char *otherwise) {
    size_t length = strlen(name);
    for (int i = argc - 1; i > 0; i--)
        if (!strncmp(argv[i], name, length) && argv[i][length] == '=') return argv[i] + length + 1;
    return otherwise;
}
static long option(const char *name, long otherwise) { return text_option(name, 0) ? atol(text_option(name, 0)) : otherwise; }

/* The record */

enum { BUFFERED = 512 };
static struct { Batch batch; Event events[BUFFERED]; } pending = {{.magic = MAGIC}};

static long raw(long number, long a, long b, long c) {
    long result;
    __asm__ volatile("syscall; nopl 0x77726772(%%rax)" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return result;
}
static uint64_t nanoseconds(struct timespec t) { return t.tv_sec * 1000000000ull + t.tv_nsec; }
static uint64_t true_time(int clock) {
    struct timespec now;
    raw(SYS_clock_gettime, clock, (long)&now, 0);
    return nanoseconds(now);
}

static void flush(void) {
    static char path[512];
    Batch *batch = &pending.batch;
    if (!batch->count || !record_dir) { batch->count = 0; return; }
    uint32_t pid = raw(SYS_getpid, 0, 0, 0);
    if (pid != batch->pid) {
        batch->parent = batch->pid;
        batch->pid = pid;
        snprintf(path, sizeof path, "%s/%d.%u.%ld", record_dir, world, pid, raw(SYS_getsid, 0, 0, 0));
    }
    batch->time = true_time(CLOCK_MONOTONIC);
    long file = raw(SYS_open, (long)path, O_WRONLY | O_CREAT | O_APPEND, 0644), length = sizeof *batch + batch->count * sizeof(Event);
    if (raw(SYS_write, file, (long)&pending, length) != length) raw(SYS_exit_group, 99, 0, 0);
    raw(SYS_close, file, 0, 0);
    batch->first += batch->count;
    batch->count = 0;
}

static void note(int kind, int channel, int peer, uint32_t number, uint64_t value) {
    Event event = {kind, channel, peer, number, value};
    absorb(&state, event);
    pending.events[pending.batch.count++] = event;
    if (pending.batch.count == BUFFERED) flush();
}
static void choice(uint64_t what) { note(CHOICE, 0, 0, 0, what); }

static uint64_t digest(const uint64_t *words, int count, int tag) {
    uint64_t sum = mix(count + ((uint64_t)tag << 32));
    for (int i = 0; i < count; i++) sum = (sum << 7 | sum >> 57) * 0x9e3779b97f4a7c15 + words[i];
    return sum;
}

static void print(void) {
    static uint32_t number;
    uint64_t value = state.hash;
    note(PRINT, 0, 0, number, value);
    flush();
    printf("rank %d line %u %016lx%*s\n", world, number++, value, value % 64 ? 0 : (int)(value >> 51), "");
    fflush(stdout);
}
