/* Rank 1 does one thing that tests the limits of replay. Then all pass messages round, until there is
 * a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

static volatile sig_atomic_t syncs;
static void count_sync(int signal) { syncs += signal == SIGSYS; }

static uint64_t digest;
static int held = -1;

static void *write_in_thread(void *unused) {
    REQUIRE(write(held, "t", 1) == 1, "the thread cannot write");
    return unused;
}

static void read_whole(const char *path) {
    static uint64_t words[1 << 20];
    FILE *file = fopen(path, "r");
    REQUIRE(file, "%s cannot be opened", path);
    for (size_t count; (count = fread(words, 8, 1 << 20, file)) > 0;)
        for (size_t at = 0; at < count; at++) digest = mix(digest, words[at]);
    fclose(file);
}

static void begin(const char *what) {
    if (!strcmp(what, "read")) return read_whole("input");
    if (!strcmp(what, "visit")) {
        REQUIRE(mkdir("inside", 0777) == 0 && chdir("inside") == 0, "the directory cannot be entered");
        while (access("../go", F_OK) != 0) usleep(1000);
        REQUIRE(chdir("..") == 0 && rmdir("inside") == 0, "the directory cannot be removed");
    }
    if (!strcmp(what, "leave")) return (void)fclose(fopen("left", "w"));
    if (!strcmp(what, "sweep")) {
        char name[256];
        REQUIRE(mkdir("many", 0777) == 0, "the directory cannot be made");
        for (int at = 0; at < 3000; at++) sprintf(name, "many/%0240d", at), fclose(fopen(name, "w"));
        REQUIRE(system("rm -r many") == 0, "the command has failed");
        return;
    }
/* Runs a program that cannot be watched in another directory. */
#define AWAY "export HERE=$PWD; cd /proc; env -u LD_PRELOAD "
    static const char *const commands[][3] = {
        {"unwatched", "env -u LD_PRELOAD sh -c 'touch left'", "true"},
        {"unwatched-elsewhere", AWAY "sh -c 'touch $HERE/left'", "true"},
        {"small", "mkdir many; cd many; seq 1000 | xargs touch", "ulimit -f 1; rm -r many"},
    };
    for (unsigned i = 0; i < sizeof commands / sizeof *commands; i++) {
        if (strcmp(what, commands[i][0])) continue;
        REQUIRE(system(commands[i][1]) == 0 && system(commands[i][2]) == 0, "a command has failed");
        return;
    }
    if (!strcmp(what, "adopt")) {
        /* This stands for another process of the job, whose files the rank does not know. */
        REQUIRE(system(AWAY "sh -c 'cd $HERE; touch left draft'") == 0, "the command has failed");
        REQUIRE(rename("draft", "left") == 0, "it cannot be changed");
        return;
    }
    if (!strcmp(what, "unwatched-synced")) {
        struct sock_filter rules[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sync, 0, 1),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        };
        signal(SIGSYS, count_sync);
        REQUIRE(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}), "no filter");
        REQUIRE(system("true") == 0 && syncs == 0, "everything is synced for a command that can be watched");
        REQUIRE(system(AWAY "true") == 0 && syncs == 1, "its file system is not synced");
        REQUIRE(system("true") == 0 && syncs == 1, "everything is synced again");
        return;
    }
    if (!strcmp(what, "commands")) {
        static char value[100000];
        long pages[2];
        setenv("LONG", memset(value, 'x', sizeof value - 1), 1);
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 100; i++) REQUIRE(system("true") == 0, "the command has failed");
            FILE *sizes = fopen("/proc/self/statm", "r");
            REQUIRE(fscanf(sizes, "%ld", &pages[round]) == 1 && fclose(sizes) == 0, "the size cannot be read");
        }
        REQUIRE(pages[1] - pages[0] < 1000, "the rank has grown by %ld pages", pages[1] - pages[0]);
        return;
    }
    if (!strcmp(what, "publish")) {
        fclose(fopen("draft", "w"));
        REQUIRE(link("draft", "left") == 0 && unlink("draft") == 0, "the file cannot be given its name");
        return;
    }
    if (!strcmp(what, "name")) {
        char path[32];
        int draft = open(".", O_TMPFILE | O_WRONLY, 0666);
        sprintf(path, "/proc/self/fd/%d", draft);
        REQUIRE(linkat(AT_FDCWD, path, AT_FDCWD, "left", AT_SYMLINK_FOLLOW) == 0, "the file cannot be given its name");
        return (void)close(draft);
    }
    if (!strcmp(what, "rotate")) {
        /* A command has deleted an earlier file of that name. */
        fclose(fopen("left", "w"));
        REQUIRE(system("rm left") == 0, "the command has failed");
        fclose(fopen("left", "w"));
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        REQUIRE(system("true") == 0, "the command has failed");
        return;
    }
    int nests = !strcmp(what, "nest");
    if (nests) REQUIRE(mkdir("a", 0777) == 0 && mkdir("a/b", 0777) == 0, "the directories cannot be made");
    held = open(nests ? "a/b/held" : "held", O_CREAT | O_RDWR, 0666);
    if (!strcmp(what, "map")) {
        REQUIRE(ftruncate(held, 4096) == 0, "the file cannot be extended");
        *(char *)mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, held, 0) = 1;
    } else if (!strcmp(what, "lock") || !strcmp(what, "guard")) {
        REQUIRE(lockf(held, F_LOCK, 0) == 0, "the file cannot be locked");
        if (!strcmp(what, "guard")) held = -1;
    } else if (!strcmp(what, "socket")) {
        struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
        REQUIRE(bind(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address) == 0, "there is no socket");
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "hold|nest|thread|lose|visit|leave|sweep|publish|name|rotate|read|map|lock|guard|socket");
    if (rank == 1) begin(argv[1]);
    if (rank == 0 && !strcmp(argv[1], "rotate")) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        REQUIRE(rename("left", "rotated") == 0, "the file cannot be renamed");
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    if (rank == 1 && !strcmp(argv[1], "lose")) {
        /* It tells nobody of this write, so nothing has made it last. */
        REQUIRE(write(held, "cached", 6) == 6, "the file cannot be written");
        printf("written at %f\n", MPI_Wtime());
        fflush(stdout);
        while (access("stop", F_OK) != 0) usleep(1000);
        held = -1;
    }
    long round = 0;
    for (int goes_on = 1; goes_on; round++) {
        if (held >= 0 && !strcmp(argv[1], "thread")) {
            pthread_t thread;
            pthread_create(&thread, NULL, write_in_thread, NULL);
            pthread_join(thread, NULL);
        } else if (held >= 0) {
            REQUIRE(write(held, "m", 1) == 1, "the file cannot be written");
        }
        digest = pass_round(digest);
        usleep(2000);
        if (rank == 0 && round == 20) puts("under way"), fflush(stdout);
        goes_on = access("stop", F_OK) != 0;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 1 && !strcmp(argv[1], "leave")) read_whole("left");
    if (rank == 0) printf("RESULT after %ld\n", round);
    MPI_Finalize();
}
