/* Appends to `log` by an instruction of its own, in circumstances that make a trap hard. It goes on until there is a file `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

static int file, ends[2];
static volatile int handled, cleaned;
static sem_t never;

static void append(int unused) { REQUIRE(raw(SYS_write, file, (long)"x", 1) == 1, "the write has failed"); }
static void count(int unused) { handled++; }
static void clean(void *unused) { cleaned++; }
static void *append_in_thread(void *unused) { return append(0), NULL; }

static void *append_when_woken(void *unused) { return sem_wait(&never), append(0), NULL; }

static void *wait_for_ever(void *how) {
    char byte;
    pthread_cleanup_push(clean, NULL);
    if (how == (void *)0) read(ends[0], &byte, 1);
    if (how == (void *)1) sem_wait(&never);
    if (how == (void *)2) sleep(1000);
    if (how == (void *)3) poll(NULL, 0, -1);
    pthread_cleanup_pop(0);
    return NULL;
}

/* Runs `mov $SYS_write, %eax; syscall; ret` from the very end of a page that cannot be read. */
static void append_from_generated_code(void) {
    char *page = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long (*function)(long, const char *, long) = memcpy(page + 4096 - 8, "\xb8\1\0\0\0\x0f\x05\xc3", 8);
    mprotect(page, 4096, PROT_EXEC), mprotect(page + 4096, 4096, PROT_NONE);
    REQUIRE(function(file, "x", 1) == 1, "the write has failed");
    munmap(page, 8192);
}

#define IS(name) (!strcmp(argv[1], name))

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    file = open("log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    sem_init(&never, 0, 0);
    pthread_t thread;
    sigset_t all;
    sigfillset(&all);
    if (IS("restored")) pthread_create(&thread, NULL, append_when_woken, NULL);
    while (!is_told("go")) usleep(2000);

    if (IS("plain")) append(0);
    if (IS("generated")) append_from_generated_code();
    if (IS("thread")) pthread_create(&thread, NULL, append_in_thread, NULL), pthread_join(thread, NULL);
    if (IS("restored")) sem_post(&never), pthread_join(thread, NULL);
    if (IS("blocked")) sigprocmask(SIG_BLOCK, &all, NULL), append(0);
    if (IS("handler")) sigaction(SIGUSR1, &(struct sigaction){.sa_handler = append, .sa_mask = all}, NULL), raise(SIGUSR1);
    if (IS("sigsys")) {
        struct sigaction action = {.sa_handler = count, .sa_flags = SA_RESETHAND};
        sigaction(SIGSYS, &action, NULL), append(0), raise(SIGSYS), sigaction(SIGSYS, NULL, &action);
        REQUIRE(handled == 1 && action.sa_handler == SIG_DFL, "its handler of SIGSYS has run %d times", handled);
    }
    if (IS("probe")) {
        REQUIRE(syscall(SYS_rt_sigprocmask, ~0, 8, NULL, 8) == -1 && errno == EFAULT, "a bad address has been taken");
        append(0);
    }
    if (IS("cancel")) {
        pipe(ends);
        for (long how = 0; how < 4; how++) {
            void *result;
            pthread_create(&thread, NULL, wait_for_ever, (void *)how), usleep(100000);
            pthread_cancel(thread), pthread_join(thread, &result);
            REQUIRE(result == PTHREAD_CANCELED && cleaned == how + 1, "wait %ld was not cancelled", how);
        }
        append(0);
    }
    if (IS("random")) {
        long own, sent;
        getrandom(&own, sizeof own, 0), pwrite(open("random", O_CREAT | O_WRONLY, 0644), &own, sizeof own, 0);
        REQUIRE(read(open("random", O_RDONLY), &sent, sizeof sent) == sizeof sent && sent == own, "the number differs");
        append(0);
    }
    if (IS("fork") && raw(SYS_fork, 0, 0, 0) == 0) raw(SYS_exit, 0, 0, 0);
    if (IS("fork")) wait(NULL), append(0);
    if (IS("stack")) raw(SYS_sigaltstack, (long)&(stack_t){.ss_flags = SS_DISABLE}, 0, 0), append(0);

    puts("done"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    return MPI_Finalize();
}
