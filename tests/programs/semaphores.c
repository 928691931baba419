/* Counts in a named semaphore that rank 0 unlinks at once, as Python's `multiprocessing.Lock` does. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static const char *way;
static char name[64];
static sem_t *counter, *gate;
static int is(const char *other) { return !strcmp(way, other); }

static sem_t *make(void) {
    snprintf(name, sizeof name, "/regrow-test-%d-%ld", getpid(), (long)(MPI_Wtime() * 1e9));
    sem_t *made = sem_open(name, O_CREAT | O_EXCL, 0600, 0);
    REQUIRE(made != SEM_FAILED && sem_open(name, O_CREAT | O_EXCL, 0600, 0) == SEM_FAILED, "it cannot be made once");
    return made;
}

static sem_t *make_nameless(void) {
    sem_t *made = make();
    sem_unlink(name);
    return made;
}

static void await(const char *word) {
    if (rank == 0) printf("awaiting %s\n", word), fflush(stdout);
    while (!is_told(word)) usleep(2000);
}

static void post_in_child(sem_t *semaphore) {
    pid_t child = fork();
    if (child == 0) sem_post(semaphore), _exit(0);
    waitpid(child, NULL, 0);
}

static void *post_after_gate(void *unused) {
    while (sem_wait(gate)) continue;
    sem_post(counter);
    return unused;
}

/* Another rank opens it before its name goes, and posts to it afterwards, or at once. */
static void share(void) {
    if (rank == 0) counter = make();
    MPI_Bcast(name, sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD);
    if (rank == 1) counter = sem_open(name, 0);
    if (rank == 1 && !is("held")) sem_post(counter), sem_close(counter);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && is("taken")) sem_trywait(counter);
    if (rank == 0) sem_unlink(name);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && is("held")) sem_post(counter);
}

/* Rank 1 stays inside its `open` of the name, since that is a named pipe's at first. */
static void make_beside_opener(void) {
    char path[96];
    int id = getpid();
    MPI_Bcast(&id, 1, MPI_INT, 0, MPI_COMM_WORLD);
    snprintf(name, sizeof name, "/regrow-test-%d", id), snprintf(path, sizeof path, "/dev/shm/sem.%s", name + 1);
    if (rank == 0) mkfifo(path, 0600);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) printf("opening\n"), fflush(stdout), open(path, O_RDONLY);
    while (access("unlink", F_OK)) usleep(2000);
    unlink(path), counter = sem_open(name, O_CREAT | O_EXCL, 0600, 0), sem_unlink(name), sem_post(counter);
    puts("posted"), fflush(stdout), pause();
}

/* As a kernel does whose `fs.leases-enable` is 0. */
static void refuse_leases(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fcntl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, F_SETLEASE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    REQUIRE(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "there is no filter");
}

int main(int argc, char **argv) {
    way = argv[1];
    if (is("early") || is("doomed")) {
        snprintf(name, sizeof name, "/regrow-test-%d", getpid());
        counter = sem_open(name, O_CREAT | O_EXCL, 0600, 0), sem_unlink(name);
        post_in_child(counter);
        if (is("doomed")) raise(SIGKILL);
    }
    start(&argc, &argv, 1, "WAY");
    pthread_t thread;
    int count = 0, is_own = rank == 0 && (is("own") || is("child"));
    if (is("held") || is("posted") || is("taken")) share();
    if (is("opening")) make_beside_opener();
    sigset_t all;
    sigfillset(&all);
    if (is("masked") || is("masked-own")) sigprocmask(SIG_BLOCK, &all, NULL);
    if (is("masked-own") && rank == 0) counter = make_nameless();
    if (is("masked-later") && rank == 0) counter = make(), sigprocmask(SIG_BLOCK, &all, NULL), sem_post(counter), sem_unlink(name);
    char path[96];
    if (is("handle") && rank == 0) {
        counter = make(), snprintf(path, sizeof path, "/dev/shm/sem.%s", name + 1);
        int handle = open(path, O_PATH);
        sem_unlink(name), snprintf(path, sizeof path, "/proc/self/fd/%d", handle);
    }
    if ((is("named") || is("masked")) && rank == 0) counter = make(), sem_post(counter), sem_unlink(name);
    if (is("no-leases") && rank == 0) refuse_leases(), counter = make_nameless(), sem_post(counter);
    if (is("slow")) {
        if (rank == 0) counter = make(), printf("made %s\n", name + 1);
        await("unlink");
        if (rank == 0) sem_unlink(name);
    }
    if (is_own) {
        sem_close(make_nameless());
        counter = make_nameless(), gate = make_nameless();
        sem_post(counter);
        if (is("child")) post_in_child(counter);
        pthread_create(&thread, NULL, post_after_gate, NULL);
    }
    await("again");
    if (is_own) sem_post(counter), sem_close(make_nameless());
    await("stop");
    if (is_own) sem_post(gate), pthread_join(thread, NULL), post_in_child(counter);
    if (is("handle") && rank == 0) pwrite(open(path, O_RDWR), &(int){1}, sizeof(int), 0);
    REQUIRE(signal(SIGSEGV, SIG_DFL) == SIG_DFL, "a handler has been left");
    if (rank == 0) sem_getvalue(counter, &count), printf("count %d\n", count);
    return MPI_Finalize();
}
