/* Asks in every way what it is called and how large its computer is, before and after the test has moved it. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <glob.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>

enum { ROOM = 4096 };
static pthread_barrier_t moved;
static __thread volatile int signals;

static void count(int signal) { signals++; }

static void describe_thread(char *text) {
    char machine[MPI_MAX_PROCESSOR_NAME], host[99], link[99] = "", path[99];
    int length;
    cpu_set_t cpus;
    MPI_Get_processor_name(machine, &length);
    sprintf(path, "/proc/%d/task/%d/stat", getpid(), gettid());
    REQUIRE(!gethostname(host, 99) && readlink("/proc/thread-self", link, 98) > 0 && !access(path, R_OK), "it is unknown");
    REQUIRE(!sched_getaffinity(gettid(), sizeof cpus, &cpus) && sched_getscheduler(gettid()) >= 0, "its id is refused");
    signals = 0, tgkill(getpid(), gettid(), SIGWINCH), pthread_kill(pthread_self(), SIGWINCH);
    REQUIRE(signals == 2, "it has got %d of its own signals", signals);
    glob_t found;
    sprintf(path, "/proc/self/task/%d*", gettid());
    REQUIRE(!glob(path, 0, NULL, &found), "it is not listed");
    sprintf(path, "/proc/%d/comm", gettid());
    REQUIRE(!access(path, R_OK) && !fcntl(1, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()}), "its id is unknown");
    sprintf(text, "%s %s %s %ld %ld %lx %ld %ld\n", machine, host, link, syscall(SYS_getpid), syscall(SYS_gettid), cpus.__bits[0],
            sysconf(_SC_NPROCESSORS_ONLN), sysconf(_SC_NPROCESSORS_CONF));
}

static void describe(char *text) {
    char command[ROOM];
    describe_thread(text);
    sprintf(command, "p=%d; hostname; cat /proc/sys/kernel/hostname; nproc; getconf _NPROCESSORS_ONLN; echo $PPID; kill -0 $p;"
                     "ps -o pid=,comm= $PS $p; ps -o ppid= $PS $$; grep ^Pid /proc/$p/status", getpid());
    FILE *answers = popen(command, "r");
    REQUIRE(fread(text + strlen(text), 1, ROOM / 2, answers) > 0 && pclose(answers) == 0, "a command has failed:\n%s", text);
}

static void *bind_and_compare(void *unused) {
    char before[ROOM], after[ROOM];
    cpu_set_t cpus;
    sched_getaffinity(0, sizeof cpus, &cpus);
    for (int cpu = 0; CPU_COUNT(&cpus) > 1; cpu++) CPU_CLR(cpu, &cpus);
    REQUIRE(!sched_setaffinity(0, sizeof cpus, &cpus), "it cannot bind a thread");
    describe_thread(before);
    pthread_barrier_wait(&moved), pthread_barrier_wait(&moved);
    describe_thread(after);
    REQUIRE(!strcmp(before, after), "a thread was told\n%sand then\n%s", before, after);
    pthread_barrier_wait(&moved);
    for (;;) pause();
}

int main(int argc, char **argv) {
    char before[ROOM] = "", after[ROOM] = "";
    pthread_t thread;
    start(&argc, &argv, argc - 1, "");
    signal(SIGWINCH, count);
    pthread_barrier_init(&moved, NULL, 2), pthread_create(&thread, NULL, bind_and_compare, NULL), pthread_barrier_wait(&moved);
    describe(before);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("waiting for go"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    describe(after);
    REQUIRE(!strcmp(before, after), "it was told\n%sand then\n%s", before, after);
    pthread_barrier_wait(&moved), pthread_barrier_wait(&moved);
    REQUIRE(!pthread_cancel(thread) && !pthread_join(thread, NULL), "it cannot cancel a thread");
    MPI_Finalize();
}
